#include <unistd.h>

#include <algorithm>
#include <thread>

#include "cli/admin_support.h"
#include "cli/status_text.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_top_rows = 10;

struct StatusOptions {
  bool prints_json = false;
  bool prints_tables = false;
  bool requires_health = false;
  double interval_seconds = 1;
  std::uint64_t update_count = 0;
};

Status run_status(AdminClient& admin, const StatusOptions& options) {
  const Result<ClusterStatus> status = fetch_cluster_status(admin);
  if (!status.is_ok()) {
    return status.get_status();
  }
  if (options.prints_json) {
    fmt::print("{}\n", nlohmann::json(*status).dump(-1, ' ', /*ensure_ascii=*/false,
                                                    nlohmann::json::error_handler_t::replace));
  } else {
    fmt::print("{}{}", format_status(*status),
               options.prints_tables ? '\n' + format_status_tables(*status) : "");
  }
  if (options.requires_health && !status->is_healthy) {
    return {ErrorCode::Unavailable, "the cluster is not healthy"};
  }
  return {};
}

struct TopSample {
  std::chrono::steady_clock::time_point time;
  ClusterStatus status;
  std::map<NodeId, ProcessUsage> usage;
};

// Rows with a sort key, of which the greatest are printed.
using RankedRows = std::vector<std::pair<double, std::string>>;

void print_table(const std::string& header, RankedRows rows) {
  std::stable_sort(rows.begin(), rows.end(),
                   [](const auto& left, const auto& right) { return left.first > right.first; });
  rows.resize(std::min(rows.size(), max_top_rows));
  fmt::print("\n{}\n", header);
  for (const auto& [rank, row] : rows) {
    fmt::print("{}\n", row);
  }
}

void print_top(const TopSample& previous, const TopSample& current) {
  const double seconds = std::chrono::duration<double>(current.time - previous.time).count();
  const auto get_rate = [&](auto before, auto after) {
    return after > before ? static_cast<double>(after - before) / seconds : 0;
  };
  std::map<NodeId, std::uint64_t> request_counts;
  for (const NodeStatus& node : previous.status.nodes) {
    request_counts[node.id] = node.request_count;
  }
  double total_rate = 0;
  RankedRows nodes;
  for (const NodeStatus& node : current.status.nodes) {
    if (previous.usage.contains(node.id) && current.usage.contains(node.id)) {
      const ProcessUsage& before = previous.usage.at(node.id);
      const ProcessUsage& after = current.usage.at(node.id);
      const double rate = get_rate(request_counts[node.id], node.request_count);
      const double cores = get_rate(before.cpu_seconds, after.cpu_seconds);
      total_rate += rate;
      nodes.emplace_back(
          cores,
          fmt::format("{:>5} {:>11.0f} {:>6.0f} {:>8} {:>12} {:>8}", node.id, rate, 100 * cores,
                      after.resident_bytes / mebibyte,
                      after.wal_sync_latency.get_quantile(0.99, before.wal_sync_latency).count(),
                      node.leader_count));
    }
  }
  RankedRows shards;
  for (const ShardStatus& shard : current.status.shards) {
    const bool is_new = to_integer(shard.shard) >= previous.status.map.placement.size();
    const LogIndex before = is_new ? 0 : previous.status.get_shard(shard.shard).commit_index;
    const double rate = before == 0 ? 0 : get_rate(before, shard.commit_index);
    shards.emplace_back(rate, fmt::format("{:>5} {:>11.0f} {:>6} {:>8} {:>12} {:>8}", shard.shard,
                                          rate, shard.leader, shard.pending_entry_count,
                                          shard.max_follower_lag, shard.waiting_request_count));
  }
  fmt::print("{}Load     {:.0f} requests/s\n{}",
             ::isatty(STDOUT_FILENO) != 0 ? "\x1B[H\x1B[2J" : "", total_rate,
             format_status(current.status));
  print_table(" NODE  REQUESTS/S  CPU %  RSS MiB  SYNC P99 US  LEADERS", std::move(nodes));
  print_table("SHARD   COMMITS/S LEADER  PENDING          LAG  WAITING", std::move(shards));
  std::fflush(stdout);
}

Status run_top(AdminClient& admin, const StatusOptions& options) {
  TopSample previous;
  for (std::uint64_t index = 0; options.update_count == 0 || index <= options.update_count;
       ++index) {
    std::this_thread::sleep_until(previous.time +
                                  std::chrono::duration<double>(options.interval_seconds));
    const auto time = std::chrono::steady_clock::now();
    Result<ClusterStatus> status = fetch_cluster_status(admin);
    if (!status.is_ok()) {
      return status.get_status();
    }
    TopSample current{time, std::move(*status), admin.get_process_usage(std::chrono::seconds(1))};
    if (index > 0) {
      print_top(previous, current);
    }
    previous = std::move(current);
  }
  return {};
}

void add_status_commands(CLI::App& program) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App& status = add_admin_command(
      program, "status", "Show nodes, leaders, lag, hot keys, and why a shard is unavailable",
      [options](AdminClient& admin, const auto&) { return run_status(admin, *options); },
      IdRequirement::Optional);
  status.add_flag("--json", options->prints_json, "Print everything as one JSON object");
  status.add_flag("--all", options->prints_tables, "Add a row for each node and each shard");
  status.add_flag("--check", options->requires_health, "Exit with 1 unless the cluster is healthy");

  CLI::App& top = add_admin_command(
      program, "top", "Show the busiest nodes, shards and keys continuously",
      [options](AdminClient& admin, const auto&) { return run_top(admin, *options); },
      IdRequirement::Optional);
  top.add_option("--interval", options->interval_seconds, "Seconds between updates")
      ->capture_default_str()
      ->check(CLI::Range(0.1, 3600.0));
  top.add_option("--count", options->update_count, "Exit after this many updates");
}

const CommandFamily status_family(add_status_commands);

}  // namespace
}  // namespace tandemkv
