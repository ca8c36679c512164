#pragma once

#include <cstdint>
#include <vector>

#include "cluster/cluster_map.h"
#include "tandemkv/status.h"

namespace tandemkv {

enum class MapChangeKind : std::uint8_t {
  AddNode,         // Adds new_node, or updates its address and labels.
  DrainNode,       // Evacuates node. If new_node has an id, adds it as the successor.
  UndrainNode,     // Revokes any evacuation of node.
  RemoveNode,      // Deletes node, which must have no replica.
  PreferLeader,    // Makes node the preferred leader of shard.
  Rebalance,       // Restores even preferred leaders, and tries full nodes again.
  ChangeSettings,  // Applies assignments to the stored settings.
  SplitShard,      // SP1: adds the intent to give the hashes from first_hash on to a child.
  CancelSplit,     // Marks that intent, unless its split is complete.
  // Reports from nodes.
  ReportLost,           // node has been silent for repair_delay.
  ReportReturned,       // node is running.
  CompleteMove,         // The voters of shard are members.
  AssignId,             // N5: gives cluster_id and assignments to a cluster that has no id.
  ReportUpgraded,       // node has stored the id.
  ReportFull,           // The move of shard does not fit on node.
  ReportSpace,          // node has space for a move again.
  ReportConverted,      // I6: the idempotency keys of shard have the present format.
  ReportVersion,        // J1: the program of node has current_cluster_version.
  BalanceFirstLeaders,  // Spreads the leaders of the initial map over the zones.
  ReportSplit,          // SP1: the child of the intent with map_version has had a leader.
  ReportNoSplit,        // That intent is cancelled, and its split can no longer happen.
};

// True for the reports that cannot fail, and need no arguments but node, shard, members and
// map_version.
inline bool is_plain_report(MapChangeKind kind) {
  return kind >= MapChangeKind::ReportLost && kind != MapChangeKind::AssignId;
}

// Returns an empty string for a value that is no kind.
const char* get_map_change_name(MapChangeKind kind);

struct MapChange {
  MapChangeKind kind = MapChangeKind::Rebalance;
  NodeId node = NodeId::None;
  ShardId shard{};
  MapNode new_node;
  std::vector<NodeId> members;
  bool allows_reduced_tolerance = false;  // See check_remaining_tolerance.
  ClusterId cluster_id = ClusterId::None;
  std::vector<std::string> assignments;
  // Of CompleteMove, which is ignored if a later map has changed the shard's moves (V13).
  std::uint64_t map_version = 0;
  KeyHash first_hash = 0;
};

// Tools find a key of each shard by trial, which takes about 2^32 hashes divided by its size.
inline constexpr KeyHash min_shard_hash_count = 1 << 16;

// Applies changes and starts the moves that the limits allow; does not advance map.version. Every
// change is idempotent. After an error, which is always InvalidArgument, map must be discarded.
Status apply_map_changes(ClusterMap& map, const std::vector<MapChange>& changes,
                         const Settings& settings);

// False if a report that node is lost would be ignored.
bool can_report_lost(const ClusterMap& map, NodeId node);

// Counts the replicas that are placed on node or are still moving away from it.
std::size_t count_replicas(const ClusterMap& map, NodeId node);

bool has_same_members(const std::vector<NodeId>& left, const std::vector<NodeId>& right);

}  // namespace tandemkv
