#pragma once

// The reply to the admin command "status".

#include <algorithm>
#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "common/cell_condition.h"
#include "common/quorum.h"
#include "common/types.h"
#include "wire/cluster_version.h"

namespace tandemkv {

// What a leader knows of another member.
struct FollowerReport {
  NodeId node = NodeId::None;
  Trust trust = Trust::Excluded;
  LogIndex match_index = 0;
  bool is_responsive = false;
  bool needs_snapshot = false;
  CellCondition condition = CellCondition::Intact;
  bool is_lagging = false;  // It lacks entries that were committed a while ago.
};

struct ReplicaReport {
  ShardId shard{};
  Term term = Term::None;
  NodeId leader = NodeId::None;
  bool is_serving = false;  // This replica leads, and has completed its failover.
  Trust trust = Trust::Excluded;
  LogIndex commit_index = 0;
  LogIndex last_index = 0;
  Term last_term = Term::None;
  LogIndex view_index = 0;
  std::vector<NodeId> voters;
  std::map<NodeId, LogIndex> stored_indexes;  // V7: what each member is known to have stored.
  CellCondition condition = CellCondition::Intact;
  std::int64_t scrub_time_ms = 0;
  bool is_suspended = false;            // V8
  bool has_log_conflict = false;        // V12
  bool is_exclusion_revocable = false;  // V4
  bool is_vouch_pending = false;        // V10
  // Of a leader only.
  std::vector<FollowerReport> followers;
  std::uint64_t waiting_request_count = 0;
  std::string hash_mismatch;  // D4: the versions among which the last scrub could not choose.
  std::uint64_t unreplayed_count = 0;  // D7
  // R13: the committed log lacks the version of this leader's settings.
  bool has_unlogged_settings = false;
  std::uint64_t request_rate = 0;  // Per second.
  std::uint64_t stored_bytes = 0;
  bool is_fenced = false;  // CB14
};

struct HotKey {
  std::string key;  // C-escaped, which makes it ASCII.
  ShardId shard{};
  // Both are estimated from samples.
  std::uint64_t requests_per_second = 0;
  std::uint64_t busy_us_per_second = 0;  // Of the leader's event loop.
};

inline void keep_hottest_keys(std::vector<HotKey>& keys, std::size_t max_count) {
  std::stable_sort(keys.begin(), keys.end(), [](const HotKey& left, const HotKey& right) {
    return left.busy_us_per_second > right.busy_us_per_second;
  });
  keys.resize(std::min(keys.size(), max_count));
}

struct ProcessReport {
  std::string version;
  ClusterVersion feature_level = current_cluster_version;  // The highest that its program knows.
  std::int64_t certificate_expiry_time = 0;                // Unix time in seconds. 0 without TLS.
  std::string certificate_warning;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessReport, version, feature_level, certificate_expiry_time,
                                   certificate_warning)

// The counts leave out the metadata shard.
struct NodeReport {
  BootId boot_id = BootId::None;
  std::uint64_t map_version = 0;
  std::vector<NodeId> legacy_nodes;           // Of that map.
  std::uint64_t unconverted_shard_count = 0;  // Likewise.
  std::uint64_t replica_count = 0;
  std::uint64_t leader_count = 0;
  std::uint64_t leaderless_count = 0;     // Replicas that know no leader.
  std::uint64_t pending_entry_count = 0;  // Uncommitted, in the shards that the node leads.
  std::uint64_t request_count = 0;        // Reads and writes received since the start.
  std::string clock_problem;              // Empty if its clock agrees with the cluster time.
  std::string fitness;                    // One of fitness_names.
  std::string fitness_problem;            // Why it avoids leaderships, or empty.
  bool is_faulty = false;                 // That cause has not ended.
  std::vector<NodeId> unreachable_peers;  // They cannot tell an operator themselves.
  std::vector<NodeId> live_peers;
  std::string load_problem;      // Empty unless its event loop is saturated.
  std::string identity_problem;  // N7: empty unless it expects another cluster.
  bool is_disk_full = false;
  std::string disk_problem;   // Empty while space is ample.
  std::string split_problem;  // SP2: why a shard that it leads has not begun its split, or empty.
  ProcessReport process;
  // Both are empty in a summary.
  std::vector<HotKey> hot_keys;
  std::vector<ReplicaReport> replicas;
};

NLOHMANN_JSON_SERIALIZE_ENUM(Trust, {{Trust::Excluded, "excluded"},
                                     {Trust::Unverified, "unverified"},
                                     {Trust::Verified, "verified"}})
NLOHMANN_JSON_SERIALIZE_ENUM(CellCondition, {{CellCondition::Intact, "intact"},
                                             {CellCondition::Unconfirmed, "unconfirmed"},
                                             {CellCondition::Unreadable, "unreadable"},
                                             {CellCondition::Diverged, "diverged"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FollowerReport, node, trust, match_index,
                                                is_responsive, needs_snapshot, condition,
                                                is_lagging)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    ReplicaReport, shard, term, leader, is_serving, trust, commit_index, last_index, last_term,
    view_index, voters, stored_indexes, followers, waiting_request_count, condition, scrub_time_ms,
    hash_mismatch, is_suspended, has_log_conflict, is_exclusion_revocable, is_vouch_pending,
    unreplayed_count, has_unlogged_settings, request_rate, stored_bytes, is_fenced)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HotKey, key, shard, requests_per_second, busy_us_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    NodeReport, legacy_nodes, process, map_version, replica_count, leader_count, leaderless_count,
    pending_entry_count, request_count, clock_problem, is_disk_full, disk_problem, fitness,
    fitness_problem, is_faulty, load_problem, unreachable_peers, hot_keys, replicas, boot_id,
    unconverted_shard_count, live_peers, identity_problem, split_problem)

}  // namespace tandemkv
