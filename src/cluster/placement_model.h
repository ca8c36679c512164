#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <compare>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <utility>
#include <vector>

#include "cluster/cluster_map.h"

namespace tandemkv {

// An index into ClusterMap::nodes.
using NodeIndex = std::size_t;
inline constexpr NodeIndex no_node_index = std::numeric_limits<NodeIndex>::max();

// Numbers of replicas of one shard on a host and in a zone.
struct DomainCounts {
  std::size_t host = 0;
  std::size_t zone = 0;

  auto operator<=>(const DomainCounts&) const = default;
};

// A node as the location of one replica. Fields are in order of priority, and less is better.
struct Candidate {
  DomainCounts excess;  // Beyond the even share of the node's host and zone.
  std::size_t replica_count = 0;
  std::size_t new_peer_count = 0;  // Members of the shard that share no shard with the node.
  std::size_t rank = 0;
  NodeIndex node = no_node_index;

  auto operator<=>(const Candidate&) const = default;
};

// Hosts and zones are numbered below the number of nodes.
struct NodeLocation {
  std::uint32_t host = 0;
  std::uint32_t zone = 0;
  bool is_active = true;  // It is not evacuated.
};

// A mutable placement with the indexes that initial placement and move planning share.
// A change to its choices changes the initial placement, on which all nodes must agree.
class PlacementModel {
 public:
  // With normalizes_names, all spellings of a zone or host are one failure domain.
  PlacementModel(const ClusterMap& map, std::size_t replica_count, bool normalizes_names = true);

  [[nodiscard]] NodeIndex get_node_index(NodeId id) const;
  [[nodiscard]] NodeId get_node_id(NodeIndex node) const { return nodes_[node].id; }
  [[nodiscard]] std::size_t get_node_count() const { return nodes_.size(); }
  [[nodiscard]] const std::vector<std::size_t>& get_data_shards() const { return data_shards_; }
  [[nodiscard]] const NodeLocation& get_location(NodeIndex node) const { return locations_[node]; }
  [[nodiscard]] bool is_active(NodeIndex node) const { return locations_[node].is_active; }
  [[nodiscard]] bool accepts_replicas(NodeIndex node) const {
    return is_active(node) && !nodes_[node].is_full;
  }
  [[nodiscard]] const std::vector<std::size_t>& get_shards(NodeIndex node) const {
    return nodes_[node].shards;
  }
  [[nodiscard]] const std::vector<NodeIndex>& get_members(std::size_t shard) const {
    return members_[shard];
  }
  [[nodiscard]] bool is_member(std::size_t shard, NodeIndex node) const;
  // Counts the active members of shard, except ignored, that share the host or zone of node.
  [[nodiscard]] DomainCounts count_neighbors(std::size_t shard, NodeIndex ignored,
                                             NodeIndex node) const;
  [[nodiscard]] Placement get_placement() const;

  // Rates node as a member of shard in place of source, which may be no_node_index.
  [[nodiscard]] DomainCounts get_excess(std::size_t shard, NodeIndex source, NodeIndex node) const;
  [[nodiscard]] Candidate rate_target(std::size_t shard, NodeIndex source, NodeIndex node) const;
  // Returns the best node that accepts a replica of shard, or else one with no_node_index.
  [[nodiscard]] Candidate choose_target(std::size_t shard, NodeIndex source) const;
  // Much cheaper than choose_target, with the same excess and replica_count. It ignores peers.
  [[nodiscard]] Candidate find_lightest_target(std::size_t shard, NodeIndex source) const;
  // Over the nodes that accept replicas. Returns SIZE_MAX if there is none.
  [[nodiscard]] std::size_t get_min_replica_count() const;

  void add_replica(std::size_t shard, NodeIndex node);
  void move_replica(std::size_t shard, NodeIndex source, NodeIndex target);
  // Precondition: node is a member of shard.
  void set_leader(std::size_t shard, NodeIndex node);

 private:
  struct ModelNode {
    NodeId id = NodeId::None;
    std::size_t rank = 0;  // In an order in which neighbors differ in zone and host.
    bool is_full = false;
    std::vector<std::size_t> shards;
    absl::flat_hash_map<NodeIndex, int> shared_shard_counts;  // By peer. None is 0.
  };
  // The replica count and the rank of a node.
  using LoadKey = std::pair<std::uint32_t, std::uint32_t>;

  void assign_ranks();
  [[nodiscard]] LoadKey get_load_key(NodeIndex node) const;
  void update_shared_counts(std::size_t shard, NodeIndex node, int change);
  void attach_shard(std::size_t shard, NodeIndex node);
  void reorder_target(NodeIndex node, LoadKey previous_key);

  std::vector<ModelNode> nodes_;
  std::vector<NodeLocation> locations_;  // Apart from nodes_, so that they stay in the CPU cache.
  std::vector<NodeIndex> nodes_by_rank_;
  std::vector<std::vector<NodeIndex>> members_;
  std::vector<std::size_t> data_shards_;
  std::vector<absl::btree_set<LoadKey>> targets_by_zone_;  // The nodes that accept replicas.
  // The even share of one shard's replicas per host and per zone with an active node, rounded up.
  std::size_t host_share_ = 1;
  std::size_t zone_share_ = 1;
};

}  // namespace tandemkv
