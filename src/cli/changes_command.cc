#include <absl/strings/escaping.h>
#include <absl/time/time.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <memory>
#include <thread>

#include "cli/admin_support.h"
#include "cli/change_json.h"
#include "cli/part_option.h"
#include "cluster/admin/change_round.h"
#include "cluster/admin/cluster_time.h"
#include "cluster/admin/map_client.h"
#include "cluster/change_feed.h"
#include "common/file_error.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

constexpr Duration poll_interval = std::chrono::milliseconds(20);
constexpr Duration cursor_interval = std::chrono::seconds(1);
constexpr Duration max_outage = std::chrono::seconds(10);
constexpr int gap_exit_status = 3;
constexpr std::uint32_t cursor_version = 2;  // Version 1 has no anchors.

volatile std::sig_atomic_t is_stop_requested = 0;

struct ChangesArguments {
  std::optional<std::string> key;
  std::string prefix;
  std::optional<std::string> since;
  std::optional<std::string> cursor;
  bool follows_log = false;
  BackupPart part;
  std::vector<std::string> fields;
  std::optional<WriteSource> source;
};

// The contents of a printed cursor.
struct FeedPosition {
  std::uint32_t version = cursor_version;
  ClusterId cluster_id = ClusterId::None;
  ChangeFilter filter;
  std::vector<ChangeCursor> cursors;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.version, self.cluster_id, self.filter, self.cursors);
    if (self.version > 1) {
      for (auto& cursor : self.cursors) {
        visit(cursor.anchor);
      }
    }
  }
};

std::string encode_position(const FeedPosition& position) {
  return absl::WebSafeBase64Escape(encode_to_string(
      position, static_cast<std::uint32_t>(hash_bytes(encode_to_string(position)))));
}

Result<std::int64_t> parse_start_time(AdminClient& admin, const std::string& text) {
  if (absl::Duration age;
      text == "now" || (absl::ParseDuration(text, &age) && age >= absl::ZeroDuration())) {
    const Result<std::int64_t> time_ms = fetch_cluster_time_ms(admin, max_outage);
    return time_ms.is_ok() ? absl::ToUnixMillis(absl::FromUnixMillis(*time_ms) - age) : time_ms;
  }
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    return make_error(ErrorCode::InvalidArgument,
                      "--since is {}; expected a time such as 2027-01-31T18:00:00Z, an age such as "
                      "90m, or now",
                      quote_bytes(text));
  }
  return absl::ToUnixMillis(time);
}

// Returns write with only the selected changes, or nothing if none remains. A change of the whole
// record concerns every field.
std::optional<LoggedWrite> select_changes(const ChangesArguments& arguments, LoggedWrite write) {
  std::erase_if(write.changes, [&](const ChangeView& change) {
    return !arguments.fields.empty() && change.kind != ChangeKind::DeleteRecord &&
           change.kind != ChangeKind::ExpireRecord &&
           (change.kind == ChangeKind::SetExpiry ||
            std::ranges::none_of(arguments.fields, [&](std::string_view field) {
              return field.ends_with('*')
                         ? change.field.starts_with(field.substr(0, field.size() - 1))
                         : change.field == field;
            }));
  });
  return write.source == arguments.source.value_or(write.source) &&
                 (arguments.fields.empty() || !write.changes.empty())
             ? std::optional(std::move(write))
             : std::nullopt;
}

// shards has only the founding shards. The feed adds their children, so that one process prints a
// key's writes in order.
Result<FeedPosition> make_start_position(AdminClient& admin, const ChangesArguments& arguments,
                                         ClusterId cluster_id, const ShardTable& shards) {
  if (const std::uint32_t founding_count = to_integer(shards.get_metadata_shard());
      arguments.part.count > founding_count) {
    return make_error(ErrorCode::InvalidArgument,
                      "--part has COUNT={}, but the cluster was created with shard_count={}",
                      arguments.part.count, founding_count);
  }
  FeedPosition position{
      .cluster_id = cluster_id,
      .filter = {arguments.key.value_or(arguments.prefix), arguments.key.has_value()}};
  for (const ShardId shard : shards.list_data_shards()) {
    if (arguments.key ? shards.get_key_shard(*arguments.key) == shard
                      : arguments.part.has_shard(shard)) {
      position.cursors.push_back({shard, arguments.since ? 0U : 1U});
    }
  }
  if (arguments.since) {
    const Result<std::int64_t> time_ms = parse_start_time(admin, *arguments.since);
    if (!time_ms.is_ok()) {
      return time_ms.get_status();
    }
    position.filter.start_time_ms = *time_ms;
  }
  if (!arguments.cursor) {
    return position;
  }
  std::string bytes;
  absl::WebSafeBase64Unescape(*arguments.cursor, &bytes);
  FeedPosition stored;
  Decoder{bytes}(stored);
  if (stored.version > cursor_version || encode_position(stored) != *arguments.cursor) {
    return make_error(ErrorCode::InvalidArgument, "--cursor {} is damaged, or is no cursor",
                      quote_bytes(*arguments.cursor));
  }
  if (stored.cluster_id != cluster_id) {
    return make_error(ErrorCode::InvalidArgument, "--cursor is of another cluster");
  }
  if (stored.filter.key_prefix != position.filter.key_prefix ||
      stored.filter.is_whole_key != position.filter.is_whole_key) {
    return make_error(ErrorCode::InvalidArgument, "--cursor was printed with {} {}; repeat that",
                      stored.filter.is_whole_key ? "--key" : "--prefix",
                      quote_bytes(stored.filter.key_prefix));
  }
  for (ShardId shard{}; !arguments.key && shard < shards.get_metadata_shard();
       shard = get_successor(shard)) {
    if (arguments.part.has_shard(shard) !=
        (std::ranges::count(stored.cursors, shard, &ChangeCursor::shard) > 0)) {
      return make_error(ErrorCode::InvalidArgument,
                        "--cursor was not printed with --part {}/{}; repeat its --part",
                        arguments.part.number, arguments.part.count);
    }
  }
  stored.version = cursor_version;
  return stored;
}

// Returns an error that no retry will remove.
Status run_round(AdminClient& admin, ChangeFeed& feed, std::map<NodeId, ChangeQuery>& queries,
                 Status& last_error) {
  if (Status status = run_change_round(admin, feed, queries, last_error); !status.is_ok()) {
    return status;
  }
  if (const std::optional<ShardId> shard = feed.find_replaced_shard()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the cluster was replaced by an earlier copy of itself: shard {} lacks "
                      "entries that the cursor has passed, so printed writes may be undone; read "
                      "the records again, and continue with --since",
                      *shard);
  }
  return std::fflush(stdout) == 0 && std::ferror(stdout) == 0
             ? Status{}
             : make_file_error("cannot write to", "standard output");
}

Status run_feed(AdminClient& admin, ClusterMap map, ChangeFeed& feed, bool follows_log,
                const std::function<void()>& print_cursor) {
  using std::chrono::steady_clock;
  auto available_time = steady_clock::now();
  auto cursor_time = available_time;
  // Only the pauses between rounds count, since a slow reader of the output can block any round.
  Duration undecided_duration{};
  ProgressPrinter print_warning;
  Status last_error;
  while (is_stop_requested == 0) {
    std::map<NodeId, ChangeQuery> queries = feed.make_queries(map.placement);
    if (Status status = run_round(admin, feed, queries, last_error);
        !status.is_ok() || queries.empty()) {
      return status;
    }
    const auto now = steady_clock::now();
    const std::optional<ShardId> shard = feed.find_unavailable_shard();
    if (!shard || (feed.has_progress() && !follows_log)) {
      available_time = now;
    } else if (now - available_time > max_outage) {
      Status error = make_error(
          ErrorCode::Unavailable,
          "shard {} has no reachable leader, or its replicas differ, so its latest writes may be "
          "missing; the last error was {}",
          *shard, last_error.is_ok() ? "none" : last_error.message);
      if (!follows_log) {
        return error;
      }
      print_warning("tandemkv: " + error.message);
    }
    if (const std::optional<ShardId> locked_shard = feed.find_undecided_shard(); !locked_shard) {
      undecided_duration = {};
    } else if (undecided_duration > max_outage + 4 * admin.get_config().settings.lock_timeout) {
      return make_error(ErrorCode::Unavailable,
                        "shard {} has an undecided transaction, whose writes may be missing; "
                        "`tandemkv status` lists the shards that do not serve",
                        *locked_shard);
    }
    if (now - cursor_time >= cursor_interval) {
      cursor_time = now;
      print_cursor();
      if (const Result<ClusterMap> latest = shard ? MapClient(admin).fetch_map() : map;
          latest.is_ok()) {
        map = *latest;
      }
    }
    if (!feed.has_progress()) {
      std::this_thread::sleep_for(poll_interval);
      undecided_duration += poll_interval;
    }
  }
  return follows_log ? Status{} : Status{ErrorCode::Unavailable, "interrupted by a signal"};
}

Status run_changes(AdminClient& admin, const ChangesArguments& arguments) {
  if (Status status = arguments.key ? validate_subscription_key(*arguments.key) : Status{};
      !status.is_ok()) {
    return status;
  }
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  Result<FeedPosition> position =
      map.is_ok() ? make_start_position(admin, arguments, map->cluster_id,
                                        ShardTable(admin.get_config().shard_count))
                  : map.get_status();
  if (!position.is_ok()) {
    return position.get_status();
  }
  const auto print_line = [](const std::string& line) {
    std::ignore = std::fwrite(line.data(), 1, line.size(), stdout);  // run_round tests for errors.
  };
  std::size_t gap_count = 0;
  ChangeFeed feed(
      position->filter, position->cursors, arguments.follows_log,
      [&](const LoggedWrite& write) {
        if (const std::optional<LoggedWrite> selected = select_changes(arguments, write)) {
          print_line(format_write(*selected));
        }
      },
      [&](ShardId shard, const HistoryGap& gap) {
        ++gap_count;
        print_line(format_gap(shard, gap));
      });
  std::string last_cursor;
  const auto print_cursor = [&] {
    position->cursors = feed.list_cursors();
    if (const std::string cursor = encode_position(*position);
        std::exchange(last_cursor, cursor) != cursor) {
      print_line(R"({"type":"cursor","cursor":")" + cursor + "\"}\n");
    }
  };
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::ignore = std::signal(signal_number, [](int number) {
      is_stop_requested = 1;
      std::ignore = std::signal(number, SIG_DFL);
    });
  }
  Status status = run_feed(admin, *map, feed, arguments.follows_log, print_cursor);
  print_cursor();
  if (gap_count > 0) {
    print_diagnostic(
        "tandemkv: the output has {} gaps, for entries that no reachable replica retains; "
        "see history_retention and history_bytes, and --since for a later start\n",
        gap_count);
    if (status.is_ok()) {
      throw CLI::RuntimeError(gap_exit_status);
    }
  }
  return status;
}

void add_changes_command(CLI::App& program) {
  auto arguments = std::make_shared<ChangesArguments>();
  CLI::App& command =
      add_admin_command(program, "changes", "Print the history of committed writes as JSON Lines",
                        [arguments](AdminClient& admin, const ConnectionOptions& /*options*/) {
                          return run_changes(admin, *arguments);
                        });
  CLI::Option* const key = command.add_option("--key", arguments->key, "Only this record");
  command.add_option("--prefix", arguments->prefix, "Only keys with this prefix")->excludes(key);
  CLI::Option* const since =
      command
          .add_option("--since", arguments->since,
                      "Start at an RFC 3339 time, at an age such as 90m, or now")
          ->type_name("TIME");
  command.add_option("--cursor", arguments->cursor, "Continue after a printed cursor")
      ->excludes(since);
  add_part_option(command, arguments->part, "Only this share of the shards")->excludes(key);
  command.add_option("--field", arguments->fields, "Only this field, or these if it ends with *")
      ->allow_extra_args(false);
  command
      .add_option_function<std::string>(
          "--consistency",
          [arguments](const std::string& name) {
            arguments->source = name == "causal" ? WriteSource::Causal : WriteSource::Strong;
          },
          "Only the writes of such requests")
      ->check(CLI::IsMember({"causal", "strong"}));
  command.add_flag("--follow", arguments->follows_log, "Print later writes too, until a signal");
}

const CommandFamily changes_family(add_changes_command);

}  // namespace
}  // namespace tandemkv
