#include "cluster/map_change.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "cluster/failure_domains.h"
#include "cluster/move_planner.h"
#include "cluster/preferred_leaders.h"
#include "common/check.h"
#include "common/config_keys.h"
#include "common/keys.h"
#include "common/name_normalization.h"

namespace tandemkv {
namespace {

void erase_evacuation(ClusterMap& map, NodeId node) {
  std::erase_if(map.evacuations, [&](const Evacuation& item) { return item.node == node; });
}

// Call after all changes, since nodes may have exchanged their addresses.
Status check_addresses(const ClusterMap& map, const std::vector<MapChange>& changes) {
  absl::flat_hash_map<std::string, std::vector<NodeId>> new_nodes;
  for (const MapChange& change : changes) {
    if (change.new_node.id != NodeId::None) {
      new_nodes[normalize_address(change.new_node.address)].push_back(change.new_node.id);
    }
  }
  if (new_nodes.empty()) {
    return {};
  }
  for (const MapNode& node : map.nodes) {
    if (const auto item = new_nodes.find(normalize_address(node.address));
        item != new_nodes.end() &&
        std::ranges::any_of(item->second, [&](NodeId id) { return id != node.id; })) {
      return make_error(ErrorCode::InvalidArgument, "node {} already has address {}", node.id,
                        quote_bytes(node.address));
    }
  }
  return {};
}

void add_node(ClusterMap& map, const MapNode& new_node) {
  std::erase_if(map.nodes, [&](const MapNode& node) { return node.id == new_node.id; });
  map.nodes.insert(std::partition_point(map.nodes.begin(), map.nodes.end(),
                                        [&](const MapNode& node) { return node.id < new_node.id; }),
                   new_node);
}

Status drain_node(ClusterMap& map, NodeId node, const MapNode& successor) {
  if (successor.id == node) {
    return make_error(ErrorCode::InvalidArgument, "node {} cannot replace itself", node);
  }
  if (const Evacuation* evacuation = map.find_evacuation(successor.id);
      evacuation != nullptr && evacuation->reason == EvacuationReason::Drained) {
    return make_error(ErrorCode::InvalidArgument,
                      "node {0} is drained; run `tandemkv node undrain {0}`", successor.id);
  }
  if (successor.id != NodeId::None) {
    add_node(map, successor);
  }
  map.evacuations.push_back({node, EvacuationReason::Drained, successor.id});
  // Lost nodes count: each stays until there is a node to take its replicas.
  const std::size_t remaining_count =
      map.nodes.size() -
      std::count_if(map.evacuations.begin(), map.evacuations.end(),
                    [](const Evacuation& item) { return item.reason != EvacuationReason::Lost; });
  if (remaining_count < map.placement.front().size()) {
    return make_error(
        ErrorCode::InvalidArgument,
        "without node {} there would be {} nodes for replica_count={}; add a node first", node,
        remaining_count, map.placement.front().size());
  }
  return {};
}

Status remove_node(ClusterMap& map, NodeId node) {
  if (const std::size_t replica_count = count_replicas(map, node); replica_count > 0) {
    return make_error(ErrorCode::InvalidArgument, "node {} still has {} replicas; drain it first",
                      node, replica_count);
  }
  erase_evacuation(map, node);
  std::erase(map.legacy_nodes, node);
  std::erase(map.full_nodes, node);
  std::erase(map.upgraded_nodes, node);
  std::erase_if(map.nodes, [&](const MapNode& item) { return item.id == node; });
  return {};
}

Status prefer_leader(ClusterMap& map, ShardId shard, NodeId node) {
  if (to_integer(shard) >= map.placement.size()) {
    return make_error(ErrorCode::InvalidArgument, "shard={} exceeds the last shard, {}", shard,
                      map.placement.size() - 1);
  }
  std::vector<NodeId>& members = map.placement[to_integer(shard)];
  const auto position = std::find(members.begin(), members.end(), node);
  if (position == members.end()) {
    return make_error(ErrorCode::InvalidArgument, "node {} has no replica of shard {}", node,
                      shard);
  }
  std::iter_swap(members.begin(), position);
  return {};
}

void assign_id(ClusterMap& map, ClusterId cluster_id) {
  if (map.cluster_id != ClusterId::Legacy || cluster_id <= ClusterId::Legacy) {
    return;
  }
  map.cluster_id = cluster_id;
  for (const MapNode& node : map.nodes) {
    map.legacy_nodes.push_back(node.id);
  }
  for (std::uint32_t shard = 0; ShardId{shard} < map.get_metadata_shard(); ++shard) {
    map.unconverted_shards.push_back(ShardId{shard});
  }
}

void record_version_report(ClusterMap& map, NodeId node) {
  if (std::ranges::count(map.list_outdated_nodes(), node) > 0) {
    map.upgraded_nodes.push_back(node);
  }
  if (map.list_outdated_nodes().empty()) {
    map.cluster_version = std::max(map.cluster_version, current_cluster_version);
    map.upgraded_nodes.clear();
  }
}

Status add_split_intent(ClusterMap& map, ShardId shard, KeyHash first_hash) {
  constexpr ErrorCode invalid = ErrorCode::InvalidArgument;
  if (std::ranges::count(map.split_hashes, first_hash) > 0 ||
      (map.split.is_set() && map.split.first_hash == first_hash && !map.split.is_cancelled)) {
    return {};
  }
  const ShardTable table = map.make_shard_table();
  if (!map.unconverted_shards.empty()) {
    return {invalid, "a split needs a complete upgrade; see `tandemkv status`"};
  }
  if (!table.has_data_shard(shard)) {
    return make_error(invalid, "shard={} is no data shard", shard);
  }
  if (const HashRange range = table.get_range(shard);
      !range.has_hash(first_hash) || first_hash - range.first < min_shard_hash_count ||
      range.last - first_hash < min_shard_hash_count - 1) {
    return make_error(invalid,
                      "shard {} has the hashes {} to {}, and a split at {} would not leave {} of "
                      "them on each side",
                      shard, range.first, range.last, first_hash, min_shard_hash_count);
  }
  if (table.get_data_shard_count() >= max_shard_count) {
    return make_error(invalid, "the cluster has the maximum of {} shards", max_shard_count);
  }
  if (map.split.is_set()) {
    return make_error(invalid, "the split of shard {} has not ended", map.split.shard);
  }
  if (!map.is_stationary(shard)) {
    return make_error(invalid, "a replica of shard {} is moving, or waits to move", shard);
  }
  map.split = {map.version + 1, shard, first_hash};
  return {};
}

Status edit_map(ClusterMap& map, const MapChange& change) {
  const Evacuation* evacuation = map.find_evacuation(change.node);
  switch (change.kind) {
    case MapChangeKind::AddNode:
      add_node(map, change.new_node);
      break;
    case MapChangeKind::DrainNode:
    case MapChangeKind::UndrainNode:
      if (map.find_node(change.node) == nullptr) {
        return make_error(ErrorCode::InvalidArgument, "node {} is not in the cluster map",
                          change.node);
      }
      erase_evacuation(map, change.node);
      return change.kind == MapChangeKind::DrainNode ? drain_node(map, change.node, change.new_node)
                                                     : Status{};
    case MapChangeKind::RemoveNode:
      return remove_node(map, change.node);
    case MapChangeKind::PreferLeader:
      return prefer_leader(map, change.shard, change.node);
    case MapChangeKind::Rebalance:
      map.full_nodes.clear();
      balance_leaders(map);
      break;
    case MapChangeKind::BalanceFirstLeaders:
      if (map.version == 0) {
        balance_leaders(map);
      }
      break;
    case MapChangeKind::ReportLost:
      if (can_report_lost(map, change.node)) {
        map.evacuations.push_back({change.node, EvacuationReason::Lost});
      }
      break;
    case MapChangeKind::ReportReturned:
      if (evacuation != nullptr && evacuation->reason == EvacuationReason::Lost) {
        erase_evacuation(map, change.node);
      }
      break;
    case MapChangeKind::AssignId:
      assign_id(map, change.cluster_id);
      return map.settings.version == 0 ? change_stored_settings(map.settings, change.assignments)
                                       : Status{};
    case MapChangeKind::ChangeSettings:
      return change_stored_settings(map.settings, change.assignments);
    case MapChangeKind::ReportUpgraded:
      std::erase(map.legacy_nodes, change.node);
      break;
    case MapChangeKind::ReportFull:
      if (const ReplicaMove* move = map.find_move(change.shard);
          move != nullptr && move->target == change.node) {
        cancel_move(map, *move);
        std::erase(map.full_nodes, change.node);
        map.full_nodes.push_back(change.node);
      }
      break;
    case MapChangeKind::ReportSpace:
      std::erase(map.full_nodes, change.node);
      break;
    case MapChangeKind::ReportConverted:
      std::erase(map.unconverted_shards, change.shard);
      break;
    case MapChangeKind::ReportVersion:
      record_version_report(map, change.node);
      break;
    case MapChangeKind::SplitShard:
      return add_split_intent(map, change.shard, change.first_hash);
    case MapChangeKind::CancelSplit:
      map.split.is_cancelled |= map.split.is_set() && map.split.first_hash == change.first_hash;
      break;
    case MapChangeKind::ReportSplit:
      if (map.split.is_set() && map.split.version == change.map_version) {
        map.complete_split();
      }
      break;
    case MapChangeKind::ReportNoSplit:
      if (map.split.is_cancelled && map.split.version == change.map_version) {
        map.split = {};
      }
      break;
    case MapChangeKind::CompleteMove:
      if (change.map_version >= map.get_move_version(change.shard) &&
          map.find_move(change.shard) != nullptr &&
          has_same_members(map.placement[to_integer(change.shard)], change.members)) {
        std::erase_if(map.moves,
                      [&](const ReplicaMove& move) { return move.shard == change.shard; });
        map.record_move_change(change.shard);
      }
      break;
  }
  return {};
}

}  // namespace

const char* get_map_change_name(MapChangeKind kind) {
  switch (kind) {
    case MapChangeKind::AddNode:
      return "add_node";
    case MapChangeKind::DrainNode:
      return "drain_node";
    case MapChangeKind::UndrainNode:
      return "undrain_node";
    case MapChangeKind::RemoveNode:
      return "remove_node";
    case MapChangeKind::PreferLeader:
      return "prefer_leader";
    case MapChangeKind::Rebalance:
      return "rebalance";
    case MapChangeKind::ChangeSettings:
      return "change_settings";
    case MapChangeKind::ReportLost:
      return "report_lost";
    case MapChangeKind::ReportReturned:
      return "report_returned";
    case MapChangeKind::CompleteMove:
      return "complete_move";
    case MapChangeKind::AssignId:
      return "assign_id";
    case MapChangeKind::ReportUpgraded:
      return "report_upgraded";
    case MapChangeKind::ReportFull:
      return "report_full";
    case MapChangeKind::ReportSpace:
      return "report_space";
    case MapChangeKind::ReportConverted:
      return "report_converted";
    case MapChangeKind::ReportVersion:
      return "report_version";
    case MapChangeKind::BalanceFirstLeaders:
      return "balance_first_leaders";
    case MapChangeKind::SplitShard:
      return "split_shard";
    case MapChangeKind::CancelSplit:
      return "cancel_split";
    case MapChangeKind::ReportSplit:
      return "report_split";
    case MapChangeKind::ReportNoSplit:
      return "report_no_split";
  }
  return "";
}

Status apply_map_changes(ClusterMap& map, const std::vector<MapChange>& changes,
                         const Settings& settings) {
  const ClusterMap previous_map = map;
  for (const MapChange& change : changes) {
    if (Status status = edit_map(map, change); !status.is_ok()) {
      return status;
    }
  }
  if (Status status = check_addresses(map, changes); !status.is_ok()) {
    return status;
  }
  const bool keeps_tolerance =
      std::any_of(changes.begin(), changes.end(), [](const MapChange& change) {
        return (change.kind == MapChangeKind::AddNode || change.kind == MapChangeKind::DrainNode ||
                change.kind == MapChangeKind::UndrainNode) &&
               !change.allows_reduced_tolerance;
      });
  if (Status status = keeps_tolerance ? check_remaining_tolerance(previous_map, map) : Status();
      !status.is_ok()) {
    return status;
  }
  for (const ReplicaMove& move : std::vector(map.moves)) {
    if (map.find_evacuation(move.target) != nullptr &&
        previous_map.find_evacuation(move.target) == nullptr &&
        move == *map.find_move(move.shard)) {
      cancel_move(map, move);
    }
  }
  // SP1: the split would wait for that member, and the member's move for the split.
  map.split.is_cancelled |= map.split.is_set() && map.has_evacuated_member(map.split.shard);
  start_moves(map, settings.max_moves_per_node);
  if ((!previous_map.moves.empty() || map.split_hashes != previous_map.split_hashes) &&
      map.moves.empty()) {
    balance_leaders(map);
  }
  return {};
}

// Beyond a third of the nodes the cause is more likely an outage than a loss, and a repair would
// grow the data of every other node by more than half. The minority of one shard is always allowed.
bool can_report_lost(const ClusterMap& map, NodeId node) {
  const std::size_t lost_count =
      std::count_if(map.evacuations.begin(), map.evacuations.end(),
                    [](const Evacuation& item) { return item.reason == EvacuationReason::Lost; });
  return map.find_node(node) != nullptr && map.find_evacuation(node) == nullptr &&
         lost_count < std::max(map.nodes.size() / 3, map.placement.front().size() / 2);
}

std::size_t count_replicas(const ClusterMap& map, NodeId node) {
  std::size_t count = std::count_if(map.moves.begin(), map.moves.end(),
                                    [&](const ReplicaMove& move) { return move.source == node; });
  for (const std::vector<NodeId>& members : map.placement) {
    count += std::count(members.begin(), members.end(), node);
  }
  return count;
}

bool has_same_members(const std::vector<NodeId>& left, const std::vector<NodeId>& right) {
  return std::is_permutation(left.begin(), left.end(), right.begin(), right.end());
}

}  // namespace tandemkv
