#include "cli/status_text.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace tandemkv {
namespace {

constexpr std::size_t max_section_lines = 12;
constexpr std::size_t max_range_count = 8;
constexpr std::uint64_t min_reported_lag = 10000;

using Lines = std::vector<std::string>;

// Turns ascending numbers into text such as "0-3, 7".
std::string format_ranges(const std::vector<std::uint32_t>& numbers) {
  Lines ranges;
  for (std::size_t first = 0, end = 1; first < numbers.size(); first = end++) {
    if (ranges.size() == max_range_count) {
      ranges.push_back(fmt::format("and {} more", numbers.size() - first));
      break;
    }
    while (end < numbers.size() && numbers[end] == numbers[end - 1] + 1) {
      ++end;
    }
    ranges.push_back(end == first + 1 ? std::to_string(numbers[first])
                                      : fmt::format("{}-{}", numbers[first], numbers[end - 1]));
  }
  return fmt::format("{}", fmt::join(ranges, ", "));
}

void append_section(std::string& text, std::string_view title, Lines lines) {
  if (lines.size() > max_section_lines) {
    lines[max_section_lines - 1] =
        fmt::format("and {} more; see --json", lines.size() - max_section_lines + 1);
    lines.resize(max_section_lines);
  }
  if (!lines.empty()) {
    text += fmt::format("\n{}:\n  {}\n", title, fmt::join(lines, "\n  "));
  }
}

Lines list_shard_problems(const ClusterStatus& status, bool is_available) {
  std::map<std::string_view, std::vector<std::uint32_t>> shards_by_problem;
  for (const ShardStatus& shard : status.shards) {
    if (shard.is_available == is_available && !shard.problem.empty()) {
      shards_by_problem[shard.problem].push_back(to_integer(shard.shard));
    }
  }
  Lines lines;
  if (const ShardStatus& shard = status.metadata_shard;
      shard.is_available == is_available && !shard.problem.empty()) {
    lines.push_back("metadata shard: " + shard.problem);
  }
  for (const auto& [problem, shards] : shards_by_problem) {
    lines.push_back(fmt::format("shard {}: {}", format_ranges(shards), problem));
  }
  return lines;
}

std::string format_summary(const ClusterStatus& status) {
  std::vector<std::uint64_t> leader_counts;
  for (const NodeStatus& node : status.nodes) {
    if (node.is_up) {
      leader_counts.push_back(node.leader_count);
    }
  }
  std::sort(leader_counts.begin(), leader_counts.end());
  std::size_t available_count = 0;
  std::uint64_t pending_count = 0;
  std::uint64_t max_lag = 0;
  for (const ShardStatus& shard : status.shards) {
    available_count += shard.is_available ? 1 : 0;
    pending_count += shard.pending_entry_count;
    max_lag = std::max(max_lag, shard.max_follower_lag);
  }
  const auto is_saturated = [](const NodeStatus& node) { return !node.load_problem.empty(); };
  const char* healthy_name =
      std::ranges::any_of(status.nodes, is_saturated) ? "OVERLOADED" : "healthy";
  const char* fault_name = status.fenced_shard_count > 0            ? "FENCED"
                           : available_count < status.shards.size() ? "UNAVAILABLE"
                                                                    : "DEGRADED";
  return fmt::format(
      "Cluster  {}, map version {}, id {}\nNodes    {} of {} up, each leading {} to {} shards\n"
      "Shards   {} of {} available\nLag      {} pending entries, slowest follower {} behind\n",
      status.is_healthy ? healthy_name : fault_name, status.map_version,
      format_cluster_id(status.cluster_id), leader_counts.size(), status.nodes.size(),
      leader_counts.empty() ? 0 : leader_counts.front(),
      leader_counts.empty() ? 0 : leader_counts.back(), available_count, status.shards.size(),
      pending_count, max_lag);
}

Lines list_node_problems(const ClusterStatus& status, std::string NodeStatus::*problem) {
  Lines lines;
  for (const NodeStatus& node : status.nodes) {
    if (!(node.*problem).empty()) {
      lines.push_back(fmt::format("node {}: {}", node.id, node.*problem));
    }
  }
  return lines;
}

// Returns one line for each value of member that is not empty, with the nodes that have it.
Lines group_nodes(const ClusterStatus& status, std::string NodeStatus::*member) {
  std::map<std::string_view, std::vector<std::uint32_t>> nodes_by_text;
  for (const NodeStatus& node : status.nodes) {
    nodes_by_text[node.*member].push_back(to_integer(node.id));
  }
  nodes_by_text.erase("");
  Lines lines;
  for (const auto& [text, nodes] : nodes_by_text) {
    lines.push_back(fmt::format("{} (node {})", text, format_ranges(nodes)));
  }
  return lines;
}

std::string format_version_line(const ClusterStatus& status) {
  std::vector<std::uint32_t> nodes;
  for (const NodeId node : status.outdated_nodes) {
    nodes.push_back(to_integer(node));
  }
  std::string condition;
  if (!nodes.empty()) {
    condition = fmt::format(", until node {} has been upgraded or removed", format_ranges(nodes));
  }
  return fmt::format("Version  {}; cluster version {}{}\n",
                     fmt::join(group_nodes(status, &NodeStatus::version), ", "),
                     status.cluster_version, condition);
}

std::string format_scrub_line(const ClusterStatus& status) {
  std::int64_t oldest_time_ms = INT64_MAX;
  std::size_t unscrubbed_count = 0;
  for (const ShardStatus& shard : status.shards) {
    oldest_time_ms = std::min(oldest_time_ms, shard.scrub_time_ms);
    unscrubbed_count += shard.scrub_time_ms == 0 ? 1 : 0;
  }
  if (unscrubbed_count > 0) {
    return fmt::format("Scrub    not yet finished for {} shards\n", unscrubbed_count);
  }
  return fmt::format(
      "Scrub    finished for every shard since {}\n",
      absl::FormatTime("%F %T UTC", absl::FromUnixMillis(oldest_time_ms), absl::UTCTimeZone()));
}

Lines list_moves(const ClusterStatus& status) {
  Lines lines;
  if (!status.moves.empty() || status.waiting_move_count > 0) {
    lines.push_back(fmt::format("{} replicas moving, {} waiting", status.moves.size(),
                                status.waiting_move_count));
  }
  for (const Evacuation& evacuation : status.evacuations) {
    const auto voter_count =
        std::count_if(status.shards.begin(), status.shards.end(), [&](const ShardStatus& shard) {
          return std::count(shard.voters.begin(), shard.voters.end(), evacuation.node) > 0;
        });
    lines.push_back(fmt::format("node {} is {}, and still votes in {} shards", evacuation.node,
                                nlohmann::json(evacuation.reason).get<std::string>(), voter_count));
  }
  if (!status.legacy_nodes.empty()) {
    lines.push_back(fmt::format("not upgraded from version 0.1.0 yet: node {}",
                                fmt::join(status.legacy_nodes, ", ")));
  }
  if (status.unconverted_shard_count > 0) {
    lines.push_back(fmt::format(
        "requests with an idempotency key are refused until {} shards have converted their keys",
        status.unconverted_shard_count));
  }
  for (const ReplicaMove& move : status.moves) {
    lines.push_back(
        fmt::format("shard {}: from node {} to node {}", move.shard, move.source, move.target));
  }
  return lines;
}

Lines list_splits(const ClusterStatus& status) {
  Lines lines;
  for (const SplitStatus& split : status.splits) {
    lines.push_back(fmt::format("shard {} at hash {}: {}", split.shard, split.first_hash,
                                split.is_cancelled      ? "being cancelled"
                                : split.problem.empty() ? "in progress"
                                                        : split.problem));
  }
  for (const ShardStatus& shard : status.shards) {
    if (!shard.split_advice.empty()) {
      lines.push_back(fmt::format("shard {0}: {1}; run `tandemkv shard split {0}`", shard.shard,
                                  shard.split_advice));
    }
  }
  return lines;
}

}  // namespace

std::string format_status(const ClusterStatus& status) {
  Lines down_nodes;
  for (const NodeStatus& node : status.nodes) {
    if (!node.is_up) {
      down_nodes.push_back(fmt::format("{} ({})", node.error, node.address));
    }
  }
  Lines lagging_shards;
  for (const ShardStatus& shard : status.shards) {
    if (std::max(shard.pending_entry_count, shard.max_follower_lag) >= min_reported_lag) {
      lagging_shards.push_back(fmt::format(
          "shard {}: {} pending entries, slowest follower {} behind, {} requests waiting",
          shard.shard, shard.pending_entry_count, shard.max_follower_lag,
          shard.waiting_request_count));
    }
  }
  Lines hot_keys;
  for (const HotKey& key : status.hot_keys) {
    hot_keys.push_back(
        fmt::format("{:>8} requests/s {:>5.1f}% busy  shard {:<4} {}", key.requests_per_second,
                    static_cast<double>(key.busy_us_per_second) / 1e4, key.shard, key.key));
  }
  std::string text =
      format_summary(status) + format_scrub_line(status) + format_version_line(status);
  append_section(text, "Wrong cluster ids",
                 list_node_problems(status, &NodeStatus::identity_problem));
  append_section(text, "Wrong clocks", list_node_problems(status, &NodeStatus::clock_problem));
  append_section(text, "Unfit to lead", list_node_problems(status, &NodeStatus::fitness_problem));
  append_section(text, "Saturated nodes", list_node_problems(status, &NodeStatus::load_problem));
  append_section(text, "Nodes down", down_nodes);
  append_section(text, "Unavailable shards", list_shard_problems(status, false));
  append_section(text, "Degraded shards", list_shard_problems(status, true));
  append_section(text, "Lagging shards", lagging_shards);
  append_section(text, "Repair and rebalancing", list_moves(status));
  append_section(text, "Splits", list_splits(status));
  append_section(text, "Disk space", group_nodes(status, &NodeStatus::disk_problem));
  append_section(text, "Certificates", group_nodes(status, &NodeStatus::certificate_warning));
  append_section(text, "Hot keys", hot_keys);
  return text;
}

std::string format_status_tables(const ClusterStatus& status) {
  constexpr std::string_view node_row = "{:>5}  {:<5} {:>8} {:>7}  {:<24} {}\n";
  constexpr std::string_view shard_row = "{:>5} {:>6} {:>5} {:>12} {:>8} {:>8}  {}\n";
  std::string text =
      fmt::format(node_row, "NODE", "STATE", "REPLICAS", "LEADERS", "ADDRESS", "ZONE");
  for (const NodeStatus& node : status.nodes) {
    text += fmt::format(node_row, node.id, node.is_up ? "up" : "down", node.replica_count,
                        node.leader_count, node.address, absl::Utf8SafeCHexEscape(node.zone));
  }
  text += '\n' +
          fmt::format(shard_row, "SHARD", "LEADER", "TERM", "COMMIT", "PENDING", "LAG", "VOTERS");
  for (const ShardStatus& shard : status.shards) {
    text += fmt::format(shard_row, shard.shard, shard.leader, shard.term, shard.commit_index,
                        shard.pending_entry_count, shard.max_follower_lag,
                        fmt::join(shard.voters, ","));
  }
  return text;
}

}  // namespace tandemkv
