#include <spdlog/spdlog.h>

#include <thread>

#include "archive/catalog/manifest_search.h"
#include "archive/standby/standby_applier.h"
#include "archive/standby/standby_promotion.h"
#include "archive/writer/archiver_state.h"
#include "archive/writer/task_group.h"
#include "cli/part_option.h"
#include "cli/service_loop.h"
#include "cli/transfer_support.h"
#include "cluster/admin/map_client.h"

namespace tandemkv {
namespace {

struct StandbyArguments : TransferOptions {
  std::string url;
  BackupPart part;
  std::string metrics_address;
  bool reloads_after_gap = false;
  bool is_planned = false;
  bool is_drill = false;
  bool is_primary_down = false;
};

Result<ArchiveCatalog> open_followed_archive(AdminClient& admin, const std::string& url) {
  // This also makes admin reach the nodes that are not in the configuration.
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  const Status status = map.is_ok() ? check_replica_count(admin, *map) : map.get_status();
  return status.is_ok() ? ArchiveCatalog::open_archive(url) : status;
}

Status run_applier(AdminClient& admin, const StandbyArguments& arguments) {
  const Result<ArchiveCatalog> catalog = open_followed_archive(admin, arguments.url);
  if (!catalog.is_ok()) {
    return catalog.get_status();
  }
  CatalogPool pool(*catalog, arguments.job_count);
  StandbyApplier applier(admin, pool, arguments.part, arguments.reloads_after_gap,
                         ProgressPrinter());
  const std::int64_t start_time_ms = read_unix_time_ms();
  TaskGroup tasks;
  const auto start_threads = [&] {
    tasks.start_thread([&] {
      tasks.repeat_step("follow the archive", std::chrono::milliseconds(100),
                        [&] { return applier.run_step(); });
    });
    return Status();
  };
  const auto add_metrics = [&](MetricList& list) {
    const std::int64_t time_ms = applier.get_cut_time_ms();
    list.add_gauge("standby_lag_seconds",
                   "Age of the earliest cut of this part, or of the process while it loads.",
                   to_seconds(std::chrono::milliseconds(read_unix_time_ms() -
                                                        (time_ms != 0 ? time_ms : start_time_ms))));
    list.add_counter("standby_errors_total", "Failed steps, which are repeated.",
                     tasks.get_error_count());
  };
  const auto find_result = [&]() -> std::optional<Status> {
    if (applier.is_finished()) {
      spdlog::info("the standby is being promoted, or has been");
    }
    const Status status = tasks.get_status();
    return applier.is_finished() || !status.is_ok() ? std::optional(status) : std::nullopt;
  };
  return run_service(admin, arguments.metrics_address, {start_threads, add_metrics, find_result});
}

std::string describe_cursor(const StandbyCursor& cursor) {
  return fmt::format("{} (cut:{})", format_archive_time(cursor.time_ms), cursor.manifest_number);
}

Status run_promotion(AdminClient& admin, const StandbyArguments& arguments) {
  const Result<ArchiveCatalog> catalog = open_followed_archive(admin, arguments.url);
  if (!catalog.is_ok()) {
    return catalog.get_status();
  }
  CatalogPool pool(*catalog, arguments.job_count);
  StandbyShards standby(admin, pool);
  const PromotionKind kind = arguments.is_planned ? PromotionKind::Switchover
                             : arguments.is_drill ? PromotionKind::Drill
                                                  : PromotionKind::Failover;
  const Result<StandbyCursor> result =
      promote_standby(standby, {kind, arguments.is_primary_down}, ProgressPrinter());
  if (!result.is_ok()) {
    return result.get_status();
  }
  fmt::print(
      "Promoted, with the records of cluster {} as of {}.\n",
      format_name_and_id(catalog->get_identity().cluster_name, catalog->get_identity().cluster_id),
      describe_cursor(*result));
  return {};
}

// The map lacks a split for a moment after its shard has it, and that gives Conflict.
Status repeat_after_split(const std::function<Status()>& run_attempt) {
  using namespace std::chrono_literals;
  for (const auto deadline = std::chrono::steady_clock::now() + 10s;;
       std::this_thread::sleep_for(20ms)) {
    if (Status status = run_attempt();
        status.code != ErrorCode::Conflict || std::chrono::steady_clock::now() > deadline) {
      return status;
    }
  }
}

Status try_print_roles(AdminClient& admin) {
  constexpr std::array stage_names = {"",          "claimed",   "loading", "following",
                                      "promoting", "promoting", "promoted"};
  RoleClient client(admin, default_admin_timeout);
  const Result<ShardTable> table = client.fetch_shard_table();
  if (!table.is_ok()) {
    return table.get_status();
  }
  // For each description, the number of shards and their earliest cursor.
  std::map<std::string, std::pair<std::size_t, StandbyCursor>> groups;
  for (const ShardId shard : table->list_data_shards()) {
    const Result<RoleState> state = client.read_role(*table, shard);
    if (!state.is_ok()) {
      return state.get_status();
    }
    const StandbyCursor cursor =
        decode_standby_cursor(state->detail.cursor).value_or(StandbyCursor());
    auto& [count, earliest] = groups[fmt::format("{}{}{}", get_role_name(state->detail.role),
                                                 cursor.stage == StandbyStage::None ? "" : ", ",
                                                 stage_names.at(to_integer(cursor.stage)))];
    if (++count == 1 || cursor.manifest_number < earliest.manifest_number) {
      earliest = cursor;
    }
  }
  for (const auto& [description, group] : groups) {
    const auto& [count, earliest] = group;
    fmt::print("{} shards: {}{}\n", count, description,
               earliest.manifest_number == 0 ? "" : " at " + describe_cursor(earliest));
  }
  return {};
}

Status print_roles(AdminClient& admin) {
  return repeat_after_split([&] { return try_print_roles(admin); });
}

Status change_cluster_role(AdminClient& admin, ShardRole role) {
  RoleClient client(admin);
  const Status status =
      repeat_after_split([&] { return set_cluster_role(client, role).get_status(); });
  return status.is_ok() ? print_roles(admin) : status;
}

void add_standby_commands(CLI::App& program) {
  const auto arguments = std::make_shared<StandbyArguments>();
  CLI::App& standby =
      *program.add_subcommand("standby", "Keep a second cluster current from an archive")
           ->require_subcommand(1);
  CLI::App& follow = add_admin_command(
      standby, "follow", "Make an empty cluster follow the archive, until its promotion",
      [arguments](AdminClient& admin, const auto&) { return run_applier(admin, *arguments); });
  CLI::App& promote = add_admin_command(
      standby, "promote", "Fence the primary through its archivers, and make the standby serve",
      [arguments](AdminClient& admin, const auto&) { return run_promotion(admin, *arguments); });
  for (CLI::App* command : {&follow, &promote}) {
    command->add_option("URL", arguments->url, "file:///PATH or s3://BUCKET/PREFIX")->required();
    add_jobs_option(*command, *arguments);
  }
  add_part_option(follow, arguments->part, "Write only this share of the standby's shards");
  follow.add_flag("--reload-after-gap", arguments->reloads_after_gap,
                  "At a gap, replace the standby's records instead of keeping its cut");
  add_metrics_address_option(follow, arguments->metrics_address);
  promote.add_flag("--planned", arguments->is_planned, "Lose no write, or else fail")
      ->excludes(promote.add_flag("--drill", arguments->is_drill, "Leave the primary serving"))
      ->excludes(promote.add_flag("--primary-is-down", arguments->is_primary_down,
                                  "Serve without a confirmed fence; the primary must not serve"));
  add_admin_command(standby, "status", "Print the role of the cluster, and its cut",
                    [](AdminClient& admin, const auto&) { return print_roles(admin); });
  add_admin_command(standby, "fence", "Make a primary refuse its clients",
                    [](AdminClient& admin, const auto&) {
                      return change_cluster_role(admin, ShardRole::Fenced);
                    });
  add_admin_command(standby, "unfence", "Make a fenced cluster serve again",
                    [](AdminClient& admin, const auto&) {
                      return change_cluster_role(admin, ShardRole::Primary);
                    });
}

const CommandFamily standby_family(add_standby_commands);

}  // namespace
}  // namespace tandemkv
