#include "cli/split_command.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "cli/admin_support.h"
#include "cluster/admin/cluster_status.h"
#include "cluster/admin/map_client.h"
#include "cluster/admin/split_planner.h"
#include "common/check.h"
#include "common/config_keys.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

constexpr Duration split_poll_interval = 20ms;
constexpr Duration split_status_interval = 2s;
// A node keeps its last 512 samples, which span this at 300,000 requests/s.
constexpr Duration split_sample_interval = 100ms;
constexpr int min_sample_round_count = 20;
constexpr int max_sample_round_count = 200;

struct SplitOptions {
  std::optional<std::uint32_t> shard;
  std::optional<KeyHash> first_hash;
  std::optional<std::uint32_t> shard_count;
  bool is_cancellation = false;
  std::uint32_t timeout_seconds = 120;
};

class SplitCommand {
 public:
  SplitCommand(AdminClient& admin, const SplitOptions& options)
      : admin_(admin), options_(options), map_client_(admin) {}

  Status run_steps() {
    if (!options_.shard && !options_.shard_count && !options_.is_cancellation) {
      return {ErrorCode::InvalidArgument, "expected SHARD, --to or --cancel"};
    }
    // A change without an effect reads the latest map, and fences an interrupted command's change.
    if (Status status = take_map(map_client_.change_map({})); !status.is_ok()) {
      return status;
    }
    return options_.is_cancellation ? cancel_split()
           : options_.shard_count   ? grow_cluster(*options_.shard_count)
                                    : split_one_shard(ShardId{*options_.shard});
  }

 private:
  Status take_map(Result<ClusterMap> map) {
    if (map.is_ok() && map->version >= map_.version) {
      map_ = std::move(*map);
    }
    return map.get_status();
  }

  [[nodiscard]] bool has_split(KeyHash first_hash) const {
    return std::ranges::count(map_.split_hashes, first_hash) > 0;
  }
  [[nodiscard]] std::size_t count_shards() const { return map_.placement.size() - 1; }

  // Otherwise a node reads an idle map only every second.
  Status change_map(const MapChange& change) {
    Status status = take_map(map_client_.change_map({change}));
    if (status.is_ok()) {
      admin_.execute_on_all("poll_map", nlohmann::json::object(), 200ms);
    }
    return status;
  }

  Status poll_map() {
    std::this_thread::sleep_for(split_poll_interval);
    return take_map(map_client_.fetch_map());
  }

  void print_split(KeyHash first_hash) const {
    const ShardTable table = map_.make_shard_table();
    const ShardId child = table.get_hash_shard(first_hash);
    fmt::print("Split shard {} at hash {} into shard {}. The cluster has {} shards.\n",
               table.get_parent(child), first_hash, child, count_shards());
    std::fflush(stdout);
  }

  std::string describe_delay(const SplitIntent& intent) {
    const Result<ClusterStatus> status = fetch_cluster_status(admin_);
    if (!status.is_ok()) {
      return status.get_status().message;
    }
    for (const ShardStatus* shard :
         {&status->get_shard(intent.shard), &status->shards.back(), &status->metadata_shard}) {
      if (!shard->is_available) {
        return fmt::format("shard {} is unavailable: {}", shard->shard, shard->problem);
      }
    }
    return status->splits.empty() || status->splits.front().problem.empty()
               ? "its leader has not reported it"
               : status->splits.front().problem;
  }

  // Waits until the map no longer has intent. Cancels it at the timeout, and then waits once more.
  Status wait_for_intent(const SplitIntent intent) {
    const auto start_time = std::chrono::steady_clock::now();
    const std::chrono::seconds timeout(options_.timeout_seconds);
    auto status_time = start_time + std::min<Duration>(split_status_interval, timeout);
    std::string reason = "a replica must move, or another command has cancelled it";
    while (map_.split.version == intent.version) {
      const auto time = std::chrono::steady_clock::now();
      if (time >= status_time && !map_.split.is_cancelled) {
        status_time = time + split_status_interval;
        const std::string delay = describe_delay(intent);
        print_progress_(fmt::format("The split of shard {} waits: {}", intent.shard, delay));
        if (time >= start_time + timeout) {
          reason = fmt::format("it has waited for {} s: {}", timeout.count(), delay);
          if (Status status =
                  change_map({.kind = MapChangeKind::CancelSplit, .first_hash = intent.first_hash});
              !status.is_ok()) {
            return status;
          }
        }
      } else if (time >= start_time + 2 * timeout + 5 * split_status_interval) {
        return make_error(ErrorCode::Indeterminate,
                          "the split of shard {} is cancelled, but may have happened: {}",
                          intent.shard, describe_delay(intent));
      }
      if (Status status = poll_map(); !status.is_ok()) {
        return status;
      }
    }
    if (!has_split(intent.first_hash)) {
      return make_error(ErrorCode::Unavailable, "the split of shard {} was cancelled, since {}",
                        intent.shard, reason);
    }
    print_split(intent.first_hash);
    return {};
  }

  Status split_at(ShardId shard, KeyHash first_hash) {
    const Status status =
        change_map({.kind = MapChangeKind::SplitShard, .shard = shard, .first_hash = first_hash});
    if (status.is_ok() && has_split(first_hash)) {
      print_split(first_hash);
      return {};
    }
    return status.is_ok() ? wait_for_intent(map_.split) : status;
  }

  std::vector<KeyHash> sample_hashes(ShardId shard) {
    std::vector<AdminCall> calls;
    for (const NodeId node : map_.placement[to_integer(shard)]) {
      calls.push_back(
          {node, "sample_hashes", {{"shard", shard}, {"age_us", split_sample_interval.count()}}});
    }
    std::vector<KeyHash> hashes;
    // It goes on for as long as the samples so far promise enough by the last round.
    for (int round = 0; round < min_sample_round_count ||
                        (hashes.size() < min_split_sample_count &&
                         hashes.size() * max_sample_round_count >= min_split_sample_count * round);
         ++round) {
      for (const Result<std::string>& body : admin_.execute_calls(calls, split_sample_interval)) {
        if (const Result<nlohmann::json> reply = parse_admin_reply(body); reply.is_ok()) {
          std::ranges::copy(reply->at("hashes").get<std::vector<KeyHash>>(),
                            std::back_inserter(hashes));
        }
      }
      std::this_thread::sleep_for(split_sample_interval);
    }
    return hashes;
  }

  Status split_one_shard(ShardId shard) {
    const ShardTable table = map_.make_shard_table();
    if (!table.has_data_shard(shard)) {
      return make_error(ErrorCode::InvalidArgument, "shard={} is no data shard", shard);
    }
    if (options_.first_hash) {
      return split_at(shard, *options_.first_hash);
    }
    if (map_.split.is_set() && map_.split.shard == shard) {
      return wait_for_intent(map_.split);
    }
    return split_at(shard, choose_split_hash(table.get_range(shard), sample_hashes(shard)));
  }

  Status grow_cluster(std::size_t shard_count) {
    if (count_shards() > shard_count) {
      return make_error(ErrorCode::InvalidArgument, "the cluster has {} shards, and none can merge",
                        count_shards());
    }
    while (count_shards() < shard_count || (!map_.moves.empty() && !map_.split.is_set())) {
      const std::optional<ShardId> shard =
          count_shards() < shard_count ? choose_widest_shard(map_) : std::nullopt;
      Status status;
      if (map_.split.is_set()) {
        status = wait_for_intent(map_.split);
      } else if (shard) {
        const std::uint64_t version = map_.version;
        status = split_at(*shard, choose_split_hash(map_.make_shard_table().get_range(*shard)));
        // The planner may have begun to move the shard since this map.
        if (status.code == ErrorCode::InvalidArgument &&
            take_map(map_client_.change_map({})).is_ok() && map_.version != version) {
          status = {};
        }
      } else if (map_.moves.empty()) {
        status = {ErrorCode::Unavailable,
                  "the largest shards have replicas on nodes that are lost or drained, which no "
                  "other node can take"};
      } else {
        print_progress_(fmt::format("{} of {} shards. Waiting for {} moves of replicas",
                                    count_shards(), shard_count, map_.moves.size()));
        std::this_thread::sleep_for(10 * split_poll_interval);
        status = poll_map();
      }
      if (!status.is_ok()) {
        return make_error(status.code,
                          "{}; the cluster has {} shards, and the command can be repeated",
                          status.message, count_shards());
      }
    }
    fmt::print("The cluster has {} shards, and no replica is moving.\n", count_shards());
    return {};
  }

  Status cancel_split() {
    const SplitIntent intent = map_.split;
    if (!intent.is_set()) {
      fmt::print("No split is in progress.\n");
      return {};
    }
    Status status =
        change_map({.kind = MapChangeKind::CancelSplit, .first_hash = intent.first_hash});
    status = status.is_ok() ? wait_for_intent(intent) : status;
    if (map_.split.version == intent.version || has_split(intent.first_hash)) {
      return status;
    }
    fmt::print("Cancelled the split of shard {}.\n", intent.shard);
    return {};
  }

  AdminClient& admin_;
  const SplitOptions& options_;
  MapClient map_client_;
  ClusterMap map_;
  ProgressPrinter print_progress_;
};

}  // namespace

void add_split_command(CLI::App& family) {
  auto options = std::make_shared<SplitOptions>();
  CLI::App& command = add_admin_command(
      family, "split", "Split one shard, or grow the shard count, while the cluster serves",
      [options](AdminClient& admin, const auto&) {
        return SplitCommand(admin, *options).run_steps();
      });
  CLI::Option* const shard = command.add_option("SHARD", options->shard);
  command
      .add_option("--at", options->first_hash,
                  "The first hash of the new shard. Default: the median of the requests")
      ->needs(shard);
  CLI::Option* const count =
      command
          .add_option("--to", options->shard_count,
                      "Instead of SHARD: halve the widest shards until there are this many")
          ->check(CLI::Range(std::int64_t{1}, max_shard_count))
          ->excludes(shard);
  command.add_flag("--cancel", options->is_cancellation, "Cancel the split in progress")
      ->excludes(shard, count);
  command
      .add_option("--timeout", options->timeout_seconds,
                  "Seconds after which a split that still waits is cancelled")
      ->capture_default_str();
}

}  // namespace tandemkv
