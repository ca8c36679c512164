#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/config.h"
#include "common/shard_table.h"
#include "common/stored_settings.h"
#include "common/types.h"
#include "wire/cluster_version.h"

namespace tandemkv {

struct MapNode {
  NodeId id = NodeId::None;
  std::string address;
  std::string zone;
  std::string host;  // Nodes with equal hosts share a machine. Empty: a machine of its own.

  bool operator==(const MapNode&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.id, self.address, self.zone, self.host);
  }
};

enum class EvacuationReason : std::uint8_t {
  Drained = 1,  // By an operator.
  Lost = 2,     // Silent for repair_delay. The node revokes this when it returns.
};

// A node that gets no new replica, and whose replicas move to other nodes.
struct Evacuation {
  NodeId node = NodeId::None;
  EvacuationReason reason = EvacuationReason::Drained;
  NodeId successor = NodeId::None;  // If set, the target for every shard that it is not in.

  bool operator==(const Evacuation&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.node, self.reason, self.successor);
  }
};

struct ReplicaMove {
  ShardId shard{};
  NodeId source = NodeId::None;
  NodeId target = NodeId::None;

  bool operator==(const ReplicaMove&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.shard, self.source, self.target); }
};

// SP1: a split whose outcome the shard's leader has not yet reported.
struct SplitIntent {
  std::uint64_t version = 0;  // Of the map that added it, or 0 if there is no intent.
  ShardId shard{};
  KeyHash first_hash = 0;  // Of the child.
  bool is_cancelled = false;

  [[nodiscard]] bool is_set() const { return version != 0; }
  bool operator==(const SplitIntent&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.version, self.shard, self.first_hash, self.is_cancelled);
  }
};

// Indexed by shard, the metadata shard included. The first node of each is the preferred leader.
using Placement = std::vector<std::vector<NodeId>>;

// Where replicas should be. Each shard's leader moves its view toward this, one voter at a time.
struct ClusterMap {
  std::uint64_t version = 0;   // 0 for the initial map.
  std::vector<MapNode> nodes;  // Sorted by id.
  Placement placement;
  std::vector<Evacuation> evacuations;
  // Moves that placement includes, and whose completion the shard's leader has not yet reported.
  // V13: a shard has several if one was redirected. The last names the placed target, and every
  // source may still be a voter.
  std::vector<ReplicaMove> moves;
  ClusterId cluster_id = ClusterId::None;
  // N1: the disks on which the cluster was created. Never changes.
  std::vector<DiskId> founding_disks;
  // N5: the nodes that may still hold a disk of this cluster that lacks cluster_id.
  std::vector<NodeId> legacy_nodes;
  // In a node's map they may be newer than the rest, since peers also exchange them directly.
  StoredSettings settings;
  // W4: they get no new replica, since the last one did not fit.
  std::vector<NodeId> full_nodes;
  // I6: the shards that may have idempotency keys in the format of release 0.1 only.
  std::vector<ShardId> unconverted_shards;
  // J1. Like the settings, it may be newer than the rest of a node's map.
  ClusterVersion cluster_version = min_cluster_version;
  std::vector<NodeId> upgraded_nodes;  // They have reported a later cluster version.
  std::vector<ShardId> unused_shards;  // Only 0.4.0 below cluster version 4 has listed any.
  // V13, by shard: no later map has changed its moves. Empty before the first move.
  std::vector<std::uint64_t> move_versions;
  // As in ShardTable. The children are the last items of placement.
  std::vector<KeyHash> split_hashes;
  SplitIntent split;

  [[nodiscard]] bool has_splits() const { return !split_hashes.empty() || split.is_set(); }
  // Precondition: has_shards_of holds for some table.
  [[nodiscard]] ShardTable make_shard_table() const;
  // Replaces split by its child, which starts on the nodes of its parent.
  void complete_split();
  [[nodiscard]] ShardId get_metadata_shard() const {
    return ShardId{static_cast<std::uint32_t>(placement.size() - split_hashes.size() - 1)};
  }
  // Either may lack the last splits of the other, since a node also learns them from its replicas.
  [[nodiscard]] bool has_shards_of(const ShardTable& shards) const;
  // A child that the map lacks is where its parent is.
  [[nodiscard]] const std::vector<NodeId>& get_placement(ShardId shard,
                                                         const ShardTable& shards) const;

  // These return null if there is no such item.
  [[nodiscard]] const MapNode* find_node(NodeId id) const;
  [[nodiscard]] const Evacuation* find_evacuation(NodeId id) const;
  [[nodiscard]] const ReplicaMove* find_move(ShardId shard) const;  // Its last one.

  // Every map from this version on has the present members and moves of shard.
  [[nodiscard]] std::uint64_t get_move_version(ShardId shard) const;
  // Call when the next version changes the moves of shard.
  void record_move_change(ShardId shard);

  [[nodiscard]] bool is_move_source(ShardId shard, NodeId node) const;
  [[nodiscard]] bool has_evacuated_member(ShardId shard) const;
  // No replica of shard is moving, or has to move.
  [[nodiscard]] bool is_stationary(ShardId shard) const {
    return find_move(shard) == nullptr && !has_evacuated_member(shard);
  }
  // The nodes that keep cluster_version below current_cluster_version.
  [[nodiscard]] std::vector<NodeId> list_outdated_nodes() const;
  [[nodiscard]] bool is_legacy_node(NodeId node) const;
  // True if a disk of node that has node_cluster_id is a disk of this cluster.
  [[nodiscard]] bool accepts_node(NodeId node, ClusterId node_cluster_id) const;

  bool operator==(const ClusterMap&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.version, self.nodes, self.placement, self.evacuations, self.moves);
    visit.visit_added(self.cluster_id, self.founding_disks, self.legacy_nodes, self.settings);
    visit.visit_added(self.full_nodes);
    visit.visit_added(self.unconverted_shards);
    visit.visit_added(self.cluster_version, self.upgraded_nodes, self.unused_shards);
    visit.visit_added(self.move_versions);
    visit.visit_added_if(self.has_splits(), self.split_hashes, self.split);
  }
};

MapNode make_map_node(const NodeConfig& node);

}  // namespace tandemkv
