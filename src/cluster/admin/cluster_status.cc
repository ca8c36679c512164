#include "cluster/admin/cluster_status.h"

#include <algorithm>
#include <limits>
#include <tuple>

#include "cluster/admin/map_client.h"
#include "cluster/admin/old_disks.h"
#include "cluster/failure_domains.h"
#include "cluster/leader_placement.h"
#include "cluster/move_planner.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "common/fitness.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_hot_key_count = 10;
// Twice the recommended size, so that both halves still have that.
constexpr std::uint64_t max_advised_shard_bytes = 20'000'000'000;
// For a node that has not answered in time, although its peers hear it.
constexpr Duration slow_node_timeout = std::chrono::seconds(5);

// Collects the nodes to which each condition applies.
class ProblemList {
 public:
  void add_node(std::string_view condition, NodeId node) { nodes_[condition].push_back(node); }

  [[nodiscard]] std::string format_problems() const {
    std::vector<std::string> parts;
    for (auto [condition, nodes] : nodes_) {
      std::sort(nodes.begin(), nodes.end());
      parts.push_back(fmt::format("{}: node {}", condition, fmt::join(nodes, ", ")));
    }
    return fmt::format("{}", fmt::join(parts, "; "));
  }

 private:
  std::map<std::string_view, std::vector<NodeId>> nodes_;
};

std::string_view describe_trust(Trust trust) {
  return trust == Trust::Excluded ? "empty or damaged disk" : "unverified disk";
}

std::string explain_outage(const ReplicaReport& newest, const ShardStatus& status,
                           const ReplicaReports& replicas, const OldDisks& old_disks) {
  const std::vector<NodeId>& voters = status.voters;
  ProblemList problems;
  QuorumCounter quorum;
  std::size_t up_count = 0;
  std::size_t excluded_count = 0;
  std::string vouch_advice;
  for (const NodeId voter : voters) {
    const auto replica = replicas.find(voter);
    if (replica == replicas.end()) {
      problems.add_node("down", voter);
      continue;
    }
    ++up_count;
    excluded_count += replica->second->trust == Trust::Excluded ? 1 : 0;
    if (replica->second->is_vouch_pending) {
      problems.add_node(
          "vouch takes effect 150 s after the node's start, or with --former-machine-is-reset",
          voter);
    }
    const bool is_flagged = replica->second->is_exclusion_revocable;
    if (is_flagged && !old_disks.contains(voter)) {
      vouch_advice += fmt::format(
          "; `tandemkv shard vouch {} --disk-is-current` accepts the present disk of that node, "
          "and the loss of any write that it lacks",
          voter);
    }
    if (replica->second->is_suspended && replica->second->trust != Trust::Excluded) {
      problems.add_node("not confirmed by the cluster map", voter);
      continue;
    }
    quorum.add_voter(replica->second->trust);
    if (replica->second->trust != Trust::Verified) {
      problems.add_node(is_flagged || old_disks.contains(voter)
                            ? "old disk"
                            : describe_trust(replica->second->trust),
                        voter);
    }
  }
  std::string reason = "electing a leader, or the voters cannot reach each other";
  if (voters.size() - excluded_count <= voters.size() / 2) {
    reason =
        "most voters have lost their data; start them on their own disks, or restore a backup into "
        "a new cluster, and keep the remaining disks" +
        vouch_advice;
  } else if (up_count <= voters.size() / 2) {
    reason = fmt::format("no majority, with {} of {} voters up", up_count, voters.size());
  } else if (voters.size() == 1 && !status.vouchable_nodes.empty()) {
    reason =
        "its only replica cannot tell whether its disk is an old copy; if it is current, run "
        "`tandemkv shard vouch --all --disk-is-current`";
  } else if (!quorum.has_quorum(voters.size())) {
    reason = fmt::format("too few disks are known to be current; start the other voters{}",
                         excluded_count > 0 ? " on their own disks" : "");
    if (!status.vouchable_nodes.empty()) {
      reason += ", or run `tandemkv shard vouch --all --disk-is-current`";
    }
  } else if (!newest.hash_mismatch.empty()) {
    reason = fmt::format("replicas differ, see `shard rebuild` ({})", newest.hash_mismatch);
  } else if (newest.leader != NodeId::None) {
    reason = fmt::format(replicas.contains(newest.leader)
                             ? fmt::runtime("leader {} cannot commit yet")
                             : fmt::runtime("leader {} does not answer this command"),
                         newest.leader);
  }
  const std::string details = problems.format_problems();
  return details.empty() ? reason : fmt::format("{} ({})", reason, details);
}

void add_leader_report(ShardStatus& status, const ReplicaReport& leader,
                       const ReplicaReports& replicas) {
  status.leader = leader.leader;
  status.has_undamaged_leader = !is_damaged(leader.condition);
  status.has_unlogged_settings = leader.has_unlogged_settings;
  status.pending_entry_count = leader.last_index - leader.commit_index;
  status.waiting_request_count = leader.waiting_request_count;
  status.requests_per_second = leader.request_rate;
  status.stored_bytes = leader.stored_bytes;
  ProblemList problems;
  if (is_damaged(leader.condition)) {
    problems.add_node("damaged data", leader.leader);
  } else {
    status.healthy_voters.push_back(leader.leader);
  }
  if (leader.unreplayed_count > 0) {
    problems.add_node("writes that wait for a readable copy of their records", leader.leader);
  }
  for (const FollowerReport& follower : leader.followers) {
    if (!follower.is_responsive) {
      problems.add_node("silent", follower.node);
      continue;
    }
    status.max_follower_lag =
        std::max(status.max_follower_lag, leader.last_index - follower.match_index);
    if (std::count(leader.voters.begin(), leader.voters.end(), follower.node) == 0) {
      continue;
    }
    if (is_damaged(follower.condition)) {
      problems.add_node("damaged data", follower.node);
    }
    // The leader knows only the previous boot of a follower until that has replied.
    const auto own_report = replicas.find(follower.node);
    const bool is_verified =
        follower.trust == Trust::Verified &&
        (own_report == replicas.end() || own_report->second->trust == Trust::Verified);
    if (follower.needs_snapshot) {
      problems.add_node("rebuilding", follower.node);
    } else if (!is_verified || follower.is_lagging) {
      problems.add_node("catching up", follower.node);
    } else if (!is_damaged(follower.condition)) {
      status.healthy_voters.push_back(follower.node);
    }
  }
  status.is_available = is_shard_available(leader);
  status.problem = problems.format_problems();
}

// The next election counts the voters of the latest log that may stand. The view of newest can be a
// pending one that only an excluded replica or an overruled log has.
const std::vector<NodeId>& get_election_voters(const ReplicaReport& newest,
                                               const ReplicaReports& replicas) {
  const ReplicaReport* candidate = nullptr;
  for (const auto& [node, replica] : replicas) {
    if (replica->trust != Trust::Excluded && !replica->is_suspended &&
        replica->last_index >= newest.commit_index &&
        (candidate == nullptr || std::tuple(replica->last_term, replica->last_index) >
                                     std::tuple(candidate->last_term, candidate->last_index))) {
      candidate = replica;
    }
  }
  return candidate == nullptr ? newest.voters : candidate->voters;
}

void append_problem(ShardStatus& status, const std::string& problem) {
  status.problem += (status.problem.empty() || problem.empty() ? "" : "; ") + problem;
}

ShardStatus merge_replicas(ShardId shard, const std::vector<NodeId>& placement,
                           const ReplicaReports& replicas, const OldDisks& old_disks) {
  const ReplicaReport absent{.voters = placement};
  const ReplicaReport* newest = &absent;
  const auto get_order = [](const ReplicaReport& replica) {
    return std::tuple(replica.term, replica.is_serving, replica.view_index);
  };
  for (const auto& [node, replica] : replicas) {
    newest = get_order(*replica) > get_order(*newest) ? replica : newest;
  }
  ShardStatus status{
      .shard = shard,
      .term = newest->term,
      .voters = newest->is_serving ? newest->voters : get_election_voters(*newest, replicas),
      .commit_index = newest->commit_index};
  for (const auto& [node, replica] : replicas) {
    status.scrub_time_ms = std::max(status.scrub_time_ms, replica->scrub_time_ms);
  }
  if (newest->is_serving) {
    add_leader_report(status, *newest, replicas);
  }
  if (!status.is_available) {
    status.vouchable_nodes = select_vouchable_nodes(status.voters, replicas, old_disks);
    status.problem = explain_outage(*newest, status, replicas, old_disks);
  }
  ProblemList conflicts;
  for (const auto& [node, replica] : replicas) {
    if (replica->has_log_conflict) {
      conflicts.add_node("committed writes that the leader lacks, see `shard rebuild`", node);
    }
  }
  append_problem(status, conflicts.format_problems());
  return status;
}

SplitStatus describe_split(const SplitIntent& intent, const NodeReports& reports) {
  SplitStatus status{intent.shard, intent.first_hash, intent.is_cancelled};
  for (const auto& [node, report] : reports) {
    if (report.is_ok() && !report->split_problem.empty()) {
      status.problem = report->split_problem;
    }
  }
  return status;
}

bool has_replica(const NodeReports& reports, ShardId shard) {
  return std::ranges::any_of(reports, [&](const auto& item) {
    return item.second.is_ok() &&
           std::ranges::count(item.second->replicas, shard, &ReplicaReport::shard) > 0;
  });
}

void add_reports(AdminClient& admin, Duration timeout, NodeReports& reports) {
  std::vector<AdminCall> calls;
  for (const auto& [node, address] : admin.get_addresses()) {
    if (!reports.contains(node)) {
      calls.push_back({node, "status"});
    }
  }
  const std::vector<Result<std::string>> bodies = admin.execute_calls(calls, timeout);
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const Result<nlohmann::json> reply = parse_admin_reply(bodies[index]);
    reports.emplace(calls[index].node, reply.is_ok() ? Result<NodeReport>(reply->get<NodeReport>())
                                                     : reply.get_status());
  }
}

bool is_reported_unreachable(NodeId node, const NodeReports& reports) {
  return std::ranges::any_of(reports, [&](const auto& item) {
    return item.second.is_ok() && std::ranges::count(item.second->unreachable_peers, node) != 0;
  });
}

bool has_timed_out(const Result<NodeReport>& report) {
  return report.get_status().message.find(admin_timeout_message) != std::string::npos;
}

bool is_reported_alive(NodeId node, const NodeReports& reports) {
  return !is_reported_unreachable(node, reports) &&
         std::ranges::any_of(reports, [&](const auto& item) {
           return item.second.is_ok() && std::ranges::count(item.second->live_peers, node) != 0;
         });
}

// Asks the nodes again that have timed out, unless their peers do not hear them either.
void add_slow_reports(AdminClient& admin, Duration timeout, NodeReports& reports) {
  const auto is_slow = [](const auto& item, const NodeReports& peer_reports) {
    return has_timed_out(item.second) && is_reported_alive(item.first, peer_reports);
  };
  if (std::ranges::none_of(reports, [&](const auto& item) { return is_slow(item, reports); })) {
    return;
  }
  // The first reports may precede the detection of a failure.
  NodeReports later_reports = reports;
  std::erase_if(later_reports, [](const auto& item) { return item.second.is_ok(); });
  add_reports(admin, timeout, later_reports);
  std::erase_if(reports, [&](const auto& item) { return is_slow(item, later_reports); });
  add_reports(admin, slow_node_timeout, reports);
}

}  // namespace

bool is_shard_available(const ReplicaReport& leader) {
  QuorumCounter quorum;
  quorum.add_voter(leader.trust);
  for (const FollowerReport& follower : leader.followers) {
    if (follower.is_responsive && std::ranges::count(leader.voters, follower.node) > 0) {
      quorum.add_voter(follower.trust);
    }
  }
  // D4: a leader with a hash conflict refuses every request for records.
  return leader.is_serving && quorum.has_quorum(leader.voters.size()) &&
         leader.hash_mismatch.empty();
}

std::string advise_split(const ClusterStatus& status, const ShardStatus& shard) {
  if (shard.stored_bytes > max_advised_shard_bytes) {
    return fmt::format("it stores {} GB, and moves and is rebuilt as a whole",
                       shard.stored_bytes / 1'000'000'000);
  }
  const auto leader = std::ranges::find(status.nodes, shard.leader, &NodeStatus::id);
  if (leader == status.nodes.end() || leader->load_problem.empty()) {
    return {};
  }
  // A transfer relieves a node whose load has many shards, and nothing divides a key's.
  std::uint64_t node_rate = 0;
  for (const ShardStatus& other : status.shards) {
    node_rate += other.leader == shard.leader ? other.requests_per_second : 0;
  }
  const bool has_dominant_key = std::ranges::any_of(status.hot_keys, [&](const HotKey& key) {
    return key.shard == shard.shard && key.requests_per_second > shard.requests_per_second / 4 * 3;
  });
  return shard.requests_per_second > std::max(node_rate / 2, min_shard_load) && !has_dominant_key
             ? fmt::format("its {} requests/s saturate node {}", shard.requests_per_second,
                           shard.leader)
             : "";
}

ClusterStatus merge_reports(ClusterMap map, const NodeReports& reports) {
  std::vector<SplitStatus> splits;
  if (map.split.is_set()) {
    splits.push_back(describe_split(map.split, reports));
    // The report of the split waits for its child, which may need an operator's help.
    if (has_replica(reports, static_cast<ShardId>(map.placement.size()))) {
      map.complete_split();
    }
  }
  ClusterStatus status{
      .cluster_id = map.cluster_id,
      .map_version = map.version,
      .cluster_version = map.cluster_version,
      .outdated_nodes = map.list_outdated_nodes(),
      .evacuations = map.evacuations,
      .moves = map.moves,
      .waiting_move_count = plan_moves(map, std::numeric_limits<std::size_t>::max()).size(),
      .splits = std::move(splits),
      .map = map};
  // After the last running node's upgrade, the operator must wait for the version to rise. A node
  // that is down prevents that even if it is evacuated.
  status.is_healthy = std::ranges::any_of(map.nodes, [&](const MapNode& node) {
    const Result<NodeReport>& report = reports.at(node.id);
    return report.is_ok() && report->process.feature_level <= map.cluster_version;
  });
  std::vector<ReplicaReports> replicas(map.placement.size());
  const ReplicaReport empty_replica;
  for (const MapNode& node : map.nodes) {
    const Result<NodeReport>& report = reports.at(node.id);
    NodeStatus& item = status.nodes.emplace_back(
        NodeStatus{node.id, node.address, node.zone, report.is_ok(), report.get_status().message});
    if (!report.is_ok()) {
      status.is_healthy &= map.find_evacuation(node.id) != nullptr;
      // Such a node runs, but has not joined (N2).
      if (item.error.find(empty_node_message) != std::string::npos) {
        for (ReplicaReports& shard_replicas : replicas) {
          shard_replicas[node.id] = &empty_replica;
        }
      }
      if (is_reported_unreachable(node.id, reports)) {
        item.fitness = fitness_names[to_integer(Fitness::Unreachable)];
        item.fitness_problem = unreachable_node_message;
      }
      continue;
    }
    item.boot_id = report->boot_id;
    item.live_peers.emplace(report->live_peers.begin(), report->live_peers.end());
    item.version = report->process.version;
    item.certificate_expiry_time = report->process.certificate_expiry_time;
    item.feature_level = report->process.feature_level;
    item.certificate_warning = report->process.certificate_warning;
    status.legacy_nodes.insert(report->legacy_nodes.begin(), report->legacy_nodes.end());
    status.unconverted_shard_count =
        std::max(status.unconverted_shard_count, report->unconverted_shard_count);
    status.is_healthy &= report->unconverted_shard_count == 0;
    item.replica_count = report->replica_count;
    item.leader_count = report->leader_count;
    item.request_count = report->request_count;
    item.clock_problem = report->clock_problem;
    status.is_healthy &= item.clock_problem.empty();
    item.identity_problem = report->identity_problem;
    status.is_healthy &= item.identity_problem.empty();
    item.fitness = report->fitness;
    item.fitness_problem = report->fitness_problem;
    item.is_faulty = report->is_faulty || report->is_disk_full;
    status.is_healthy &= !item.is_faulty;
    item.load_problem = report->load_problem;
    item.disk_problem = report->disk_problem;
    if (item.disk_problem.empty() && std::ranges::count(map.full_nodes, item.id) > 0) {
      item.disk_problem = "the disk has no space for another replica";
    }
    status.hot_keys.insert(status.hot_keys.end(), report->hot_keys.begin(), report->hot_keys.end());
    for (const ReplicaReport& replica : report->replicas) {
      // A node may have a later map.
      if (to_integer(replica.shard) < replicas.size()) {
        replicas[to_integer(replica.shard)][node.id] = &replica;
      }
    }
  }
  for (std::size_t shard = 0; shard < replicas.size(); ++shard) {
    for (const NodeId node : map.placement[shard]) {
      if (const auto report = reports.find(node);
          report != reports.end() && report->second.is_ok()) {
        replicas[shard].try_emplace(node, &empty_replica);
      }
    }
  }
  const OldDisks old_disks = find_old_disks(replicas);
  for (NodeStatus& node : status.nodes) {
    node.old_disk_evidence = old_disks.contains(node.id) ? old_disks.at(node.id) : "";
  }
  const FailureDomains domains(map);
  for (std::uint32_t shard = 0; shard < replicas.size(); ++shard) {
    status.shards.push_back(
        merge_replicas(ShardId{shard}, map.placement[shard], replicas[shard], old_disks));
    if (ShardStatus& item = status.shards.back(); item.problem.empty()) {
      item.problem = domains.describe_concentration(item.voters);
    }
    const auto leader = replicas[shard].find(status.shards.back().leader);
    const bool is_fenced = leader != replicas[shard].end() && leader->second->is_fenced;
    status.fenced_shard_count += is_fenced ? 1 : 0;
    status.is_healthy &= status.shards.back().problem.empty() && !is_fenced;
  }
  const auto metadata_shard = status.shards.begin() + to_integer(map.get_metadata_shard());
  status.metadata_shard = std::move(*metadata_shard);
  status.shards.erase(metadata_shard);
  keep_hottest_keys(status.hot_keys, max_hot_key_count);
  const ShardTable table = map.make_shard_table();
  for (ShardStatus& shard : status.shards) {
    shard.first_hash = table.get_range(shard.shard).first;
    shard.last_hash = table.get_range(shard.shard).last;
    shard.split_advice = advise_split(status, shard);
  }
  return status;
}

Result<ClusterStatus> fetch_cluster_status(AdminClient& admin, Duration timeout) {
  NodeReports reports;
  add_reports(admin, timeout, reports);
  // The network of this machine may be slow.
  if (std::ranges::none_of(reports, [](const auto& item) { return item.second.is_ok(); })) {
    std::erase_if(reports, [](const auto& item) { return has_timed_out(item.second); });
    add_reports(admin, slow_node_timeout, reports);
  }
  const auto newest = std::ranges::max_element(reports, [&](auto& left, auto& right) {
    return right.second.is_ok() &&
           (!left.second.is_ok() || left.second->map_version < right.second->map_version);
  });
  if (const Status& error = newest->second.get_status(); !error.is_ok()) {
    return make_error(error.code, "no node answers; {}", error.message);
  }
  const Result<ClusterMap> map = MapClient(admin).fetch_map(newest->first);
  if (!map.is_ok()) {
    return map.get_status();
  }
  // Reports from before the map's last change would miss the legacy nodes that it has added.
  if (map->version != newest->second->map_version) {
    std::erase_if(reports, [](const auto& item) { return item.second.is_ok(); });
  }
  add_reports(admin, timeout, reports);
  add_slow_reports(admin, timeout, reports);
  ClusterStatus status = merge_reports(*map, reports);
  // The address in the configuration replaces that in the map.
  for (NodeStatus& node : status.nodes) {
    node.address = admin.get_addresses().at(node.id);
  }
  return status;
}

}  // namespace tandemkv
