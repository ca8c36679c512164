#pragma once

// The reports of all nodes, merged. docs/operations.md describes the JSON form.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/admin/admin_client.h"
#include "cluster/admin/map_json.h"
#include "cluster/admin/node_report.h"

namespace tandemkv {

struct NodeStatus {
  NodeId id = NodeId::None;
  std::string address;
  std::string zone;
  bool is_up = false;
  std::string error;  // Why it is not up.
  std::uint64_t replica_count = 0;
  std::uint64_t leader_count = 0;
  std::uint64_t request_count = 0;
  std::string old_disk_evidence;  // V7. Empty unless a peer knows that the disk is old.
  // As in ProcessReport.
  std::string version;
  std::int64_t certificate_expiry_time = 0;
  std::string certificate_warning;
  ClusterVersion feature_level = 0;
  std::string disk_problem;   // Empty while space is ample.
  std::string clock_problem;  // Empty if its clock agrees with the cluster time.
  std::string fitness;
  std::string fitness_problem;  // Why it avoids leaderships, or empty.
  std::string load_problem;     // Empty unless its event loop is saturated.
  std::string identity_problem;
  // Not in the JSON form.
  BootId boot_id = BootId::None;
  bool is_faulty = false;                      // It is unfit to lead, or its disk is full.
  std::optional<std::set<NodeId>> live_peers;  // Absent unless it is up.
};

struct ShardStatus {
  ShardId shard{};
  bool is_available = false;
  NodeId leader = NodeId::None;        // None unless the leader has answered.
  bool has_undamaged_leader = false;   // Not in the JSON form.
  bool has_unlogged_settings = false;  // As in ReplicaReport. Not in the JSON form.
  Term term = Term::None;
  std::vector<NodeId> voters;
  // Those that respond, are verified and undamaged, and have caught up. Not in the JSON form.
  std::vector<NodeId> healthy_voters;
  LogIndex commit_index = 0;
  std::uint64_t pending_entry_count = 0;
  std::uint64_t max_follower_lag = 0;  // In entries, over the followers that respond.
  std::uint64_t waiting_request_count = 0;
  std::int64_t scrub_time_ms = 0;  // The Unix time of its last scrub, or 0.
  // Why the shard is unavailable or lacks a replica. Empty if it is healthy.
  std::string problem;
  // If the shard waits for a voter that is down or excluded: the unverified replicas with the
  // latest logs that would complete a verified majority. Empty if too few of them are not known to
  // be old.
  std::vector<NodeId> vouchable_nodes;
  KeyHash first_hash = 0;  // These two are 0 for the metadata shard.
  KeyHash last_hash = 0;
  std::uint64_t requests_per_second = 0;
  std::uint64_t stored_bytes = 0;  // Of its leader, estimated.
  std::string split_advice;        // Why it should be split, or empty.
};

struct SplitStatus {
  ShardId shard{};
  KeyHash first_hash = 0;
  bool is_cancelled = false;
  std::string problem;  // Why it has not begun, if its leader tells.
};

struct ClusterStatus {
  // No shard is fenced, no shard or clock has a problem, every node that is not evacuated is up,
  // and the cluster version is the highest that the running nodes permit.
  bool is_healthy = false;
  ClusterId cluster_id = ClusterId::None;
  // N5: the nodes from which some node still accepts a data directory of version 0.1.0.
  std::set<NodeId> legacy_nodes;
  std::uint64_t unconverted_shard_count = 0;  // I6: the highest of any node.
  std::uint64_t map_version = 0;
  ClusterVersion cluster_version = min_cluster_version;
  std::vector<NodeId> outdated_nodes;  // They keep cluster_version below that of this program.
  std::vector<NodeStatus> nodes;
  std::vector<ShardStatus> shards;
  ShardStatus metadata_shard;
  std::vector<HotKey> hot_keys;  // The busiest first.
  std::vector<Evacuation> evacuations;
  std::vector<ReplicaMove> moves;
  std::uint64_t waiting_move_count = 0;
  std::uint64_t fenced_shard_count = 0;  // CB14: their leaders refuse all clients.
  std::vector<SplitStatus> splits;       // At most one.
  ClusterMap map;  // With the child of its intent, if a node has that. Not in the JSON form.

  // Precondition: shard is a data shard or the metadata shard.
  [[nodiscard]] const ShardStatus& get_shard(ShardId shard) const {
    if (shard == metadata_shard.shard) {
      return metadata_shard;
    }
    return shards[to_integer(shard) - (shard > metadata_shard.shard ? 1 : 0)];
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeStatus, id, address, zone, version, certificate_expiry_time,
                                   certificate_warning, feature_level, is_up, error, replica_count,
                                   leader_count, request_count, old_disk_evidence, clock_problem,
                                   fitness, fitness_problem, load_problem, disk_problem,
                                   identity_problem)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardStatus, shard, is_available, leader, term, voters,
                                   commit_index, pending_entry_count, max_follower_lag,
                                   waiting_request_count, scrub_time_ms, problem, vouchable_nodes,
                                   first_hash, last_hash, requests_per_second, stored_bytes,
                                   split_advice)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SplitStatus, shard, first_hash, is_cancelled, problem)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterStatus, is_healthy, cluster_id, legacy_nodes, map_version,
                                   nodes, shards, metadata_shard, hot_keys, evacuations, moves,
                                   waiting_move_count, cluster_version, outdated_nodes, splits,
                                   fenced_shard_count)

// False if the shard refuses or cannot commit writes. leader is the report of its leader.
bool is_shard_available(const ReplicaReport& leader);

// Returns why shard should be split, or "". status needs its nodes, shards and hot keys.
std::string advise_split(const ClusterStatus& status, const ShardStatus& shard);

using NodeReports = std::map<NodeId, Result<NodeReport>>;

// Precondition: reports has an item for each node of map.
ClusterStatus merge_reports(ClusterMap map, const NodeReports& reports);

// Needs no majority. Fails only if no node answers.
Result<ClusterStatus> fetch_cluster_status(AdminClient& admin,
                                           Duration timeout = std::chrono::seconds(1));

}  // namespace tandemkv
