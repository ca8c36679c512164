#include "node/admin/report_builder.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <map>

#include "common/keys.h"

namespace tandemkv {
namespace {

constexpr Duration max_sample_age = std::chrono::seconds(5);
constexpr std::size_t max_hot_key_count = 5;
constexpr std::uint64_t min_hot_sample_count = 5;

struct KeyRate {
  std::uint64_t sample_count = 0;
  std::uint64_t per_second = 0;
};

// get_weight(sample) is the amount that the sample stands for.
std::map<std::string_view, KeyRate> estimate_rates(const auto& samples, Instant now,
                                                   const auto& get_weight) {
  std::map<std::string_view, KeyRate> rates;
  Duration window = std::chrono::milliseconds(1);
  for (const auto& sample : samples) {
    const Duration age = sample.key.empty() ? Duration::max() : now - sample.time;
    window = std::max(window, std::min(age, max_sample_age));
    if (age <= max_sample_age && get_weight(sample) > 0) {
      ++rates[sample.key].sample_count;
      rates[sample.key].per_second += get_weight(sample);
    }
  }
  for (auto& [key, rate] : rates) {
    rate.per_second = rate.per_second * 1000000 / window.count();
  }
  return rates;
}

std::vector<HotKey> find_hot_keys(const Node& node) {
  constexpr std::uint64_t request_work = 64;  // Besides that of its evaluation.
  const Counters& counters = node.get_counters();
  auto request_rates = estimate_rates(counters.key_samples, node.get_time(),
                                      [](const KeySample&) { return Counters::key_sample_period; });
  auto work_rates =
      estimate_rates(counters.work_samples, node.get_time(), [&](const WorkSample& sample) {
        return sample.shard != node.get_config().get_metadata_shard() ? sample.work : 0;
      });
  for (const auto& [key, rate] : request_rates) {
    work_rates.try_emplace(key);
  }
  std::vector<HotKey> keys;
  for (const auto& [key, work] : work_rates) {
    if (const KeyRate requests = request_rates[key];
        std::max(requests.sample_count, work.sample_count) >= min_hot_sample_count) {
      keys.push_back({absl::CHexEscape({key.data(), key.size()}),
                      node.get_shard_table().get_key_shard(key), requests.per_second,
                      (work.per_second + requests.per_second * request_work) *
                          nanoseconds_per_work_unit / 1000});
    }
  }
  keep_hottest_keys(keys, max_hot_key_count);
  return keys;
}

ReplicaReport build_replica_report(const Node& node, Replica& replica) {
  const RaftState& state = replica.get_raft_state();
  ReplicaReport report{.shard = replica.get_shard(),
                       .term = replica.get_term(),
                       .leader = replica.get_raft_state().get_leader_node(),
                       .trust = state.get_durable_trust(),
                       .commit_index = state.get_commit_index(),
                       .last_index = state.get_log().get_last_index(),
                       .last_term = state.get_log().get_last_position().term,
                       .view_index = state.get_last_view().position.index};
  report.voters = state.get_last_view().get_voters();
  for (const StoredIndex& member : state.get_hard_state().stored_indexes) {
    report.stored_indexes[member.node] = member.index;
  }
  report.condition = replica.get_integrity().get_condition();
  report.scrub_time_ms = replica.get_integrity().get_scrub_time_ms();
  report.is_suspended = replica.get_raft().is_suspended();
  report.is_exclusion_revocable = state.get_hard_state().is_exclusion_revocable;
  report.is_vouch_pending = node.get_disk_voucher().is_vouch_pending(replica.get_shard());
  report.has_log_conflict = !state.get_log_conflicts().empty();
  if (const ShardLeader* leader = replica.get_leader()) {
    report.hash_mismatch = replica.get_committed_mismatch().description;
    report.unreplayed_count = leader->get_unreplayed_count();
    report.has_unlogged_settings =
        leader->has_unlogged_settings(replica.get_state().get_committed());
    report.is_fenced = leader->get_latest().get_role().role == ShardRole::Fenced;
    report.is_serving = replica.get_raft_leader()->is_serving();
    report.waiting_request_count = leader->get_waiting_count();
    report.request_rate = node.get_worker().get_balancer().get_request_rate(replica.get_shard());
    report.stored_bytes = replica.get_state().estimate_stored_bytes();
    const ProgressTracker& progress = replica.get_raft_leader()->get_progress();
    for (const FollowerLink& link : progress.get_links()) {
      if (link.node != node.get_id()) {
        report.followers.push_back({link.node, link.trust, link.match_index, link.is_responsive(),
                                    link.needs_snapshot(), link.condition,
                                    progress.is_lagging(link)});
      }
    }
  }
  return report;
}

}  // namespace

std::vector<KeyHash> list_sampled_hashes(const Node& node, ShardId shard, Duration max_age) {
  std::vector<KeyHash> hashes;
  for (const KeySample& sample : node.get_counters().key_samples) {
    if (!sample.key.empty() && node.get_time() - sample.time <= max_age &&
        node.get_shard_table().get_key_shard(sample.key) == shard) {
      hashes.push_back(get_key_hash(sample.key));
    }
  }
  return hashes;
}

NodeReport build_node_report(const Node& node, bool is_summary) {
  NodeReport report{.boot_id = node.get_boot_id(),
                    .map_version = node.get_cluster_map().version,
                    .legacy_nodes = node.get_cluster_map().legacy_nodes,
                    .unconverted_shard_count = node.get_cluster_map().unconverted_shards.size(),
                    .request_count = node.get_counters().keyed_requests};
  for (Replica* replica : node.get_replicas()) {
    if (replica->get_raft_state().is_inactive()) {
      continue;
    }
    if (!is_summary) {
      report.replicas.push_back(build_replica_report(node, *replica));
    }
    if (replica->get_shard() == node.get_config().get_metadata_shard()) {
      continue;
    }
    ++report.replica_count;
    report.leaderless_count += replica->get_raft_state().get_leader_node() == NodeId::None ? 1 : 0;
    if (replica->get_leader() != nullptr) {
      ++report.leader_count;
      report.pending_entry_count += replica->get_raft_state().get_log().get_last_index() -
                                    replica->get_raft_state().get_commit_index();
    }
  }
  const DiskLimiter& disk = node.get_worker().get_disk_limiter();
  report.disk_problem = disk.describe_problem();
  // A node without replicas has no links with which to compare clocks.
  if (report.replica_count > 0) {
    report.is_disk_full = disk.get_condition() >= DiskCondition::Full;
    report.clock_problem = node.get_cluster_clock().describe_problem();
  }
  const FitnessMonitor& monitor = node.get_fitness_monitor();
  report.fitness = fitness_names.at(to_integer(monitor.get_fitness()));
  report.fitness_problem = monitor.describe_problem();
  report.load_problem = monitor.describe_saturation();
  report.is_faulty = is_faulty(monitor.get_fitness());
  report.unreachable_peers = node.get_links().list_unreachable_peers();
  report.identity_problem = node.get_identity_poll().describe_problem();
  report.live_peers = node.get_links().list_live_peers();
  if (!is_summary) {
    report.hot_keys = find_hot_keys(node);
  }
  return report;
}

}  // namespace tandemkv
