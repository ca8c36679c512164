#include "cluster/cluster_map.h"

#include <algorithm>
#include <iterator>
#include <string_view>

namespace tandemkv {

const MapNode* ClusterMap::find_node(NodeId id) const {
  const auto node = std::ranges::lower_bound(nodes, id, {}, &MapNode::id);
  return node == nodes.end() || node->id != id ? nullptr : &*node;
}

const Evacuation* ClusterMap::find_evacuation(NodeId id) const {
  const auto evacuation = std::ranges::find(evacuations, id, &Evacuation::node);
  return evacuation == evacuations.end() ? nullptr : &*evacuation;
}

const ReplicaMove* ClusterMap::find_move(ShardId shard) const {
  const auto move = std::ranges::find(moves.rbegin(), moves.rend(), shard, &ReplicaMove::shard);
  return move == moves.rend() ? nullptr : &*move;
}

bool ClusterMap::has_shards_of(const ShardTable& shards) const {
  return placement.size() > split_hashes.size() &&
         get_metadata_shard() == shards.get_metadata_shard() &&
         std::ranges::mismatch(split_hashes, shards.get_split_hashes()).in1 == split_hashes.end();
}

const std::vector<NodeId>& ClusterMap::get_placement(ShardId shard,
                                                     const ShardTable& shards) const {
  while (to_integer(shard) >= placement.size()) {
    shard = shards.get_parent(shard);
  }
  return placement[to_integer(shard)];
}

std::uint64_t ClusterMap::get_move_version(ShardId shard) const {
  return to_integer(shard) < move_versions.size() ? move_versions[to_integer(shard)] : version;
}

void ClusterMap::record_move_change(ShardId shard) {
  if (cluster_version >= 4) {
    move_versions.resize(placement.size(), version);
    move_versions[to_integer(shard)] = version + 1;
  }
}

bool ClusterMap::is_move_source(ShardId shard, NodeId node) const {
  return std::ranges::any_of(
      moves, [&](const ReplicaMove& move) { return move.shard == shard && move.source == node; });
}

std::vector<NodeId> ClusterMap::list_outdated_nodes() const {
  std::vector<NodeId> outdated_nodes;
  for (const MapNode& node : nodes) {
    if (cluster_version < current_cluster_version &&
        std::ranges::count(upgraded_nodes, node.id) == 0) {
      outdated_nodes.push_back(node.id);
    }
  }
  return outdated_nodes;
}

// Only a cluster that release 0.1 has created lacks founding_disks, and can have such keys.
std::vector<ShardId> ClusterMap::list_unsearched_shards() const {
  std::vector<ShardId> shards;
  if (cluster_version < current_cluster_version && founding_disks.empty()) {
    for (std::uint32_t shard = 0; ShardId{shard} < get_metadata_shard(); ++shard) {
      if (!std::ranges::binary_search(searched_shards, ShardId{shard})) {
        shards.push_back(ShardId{shard});
      }
    }
  }
  return shards;
}

std::vector<ShardId> ClusterMap::list_awaited_conversions() const {
  std::vector<ShardId> shards;
  std::ranges::set_union(unconverted_shards, list_unsearched_shards(), std::back_inserter(shards));
  return shards;
}

bool ClusterMap::is_legacy_node(NodeId node) const {
  return std::find(legacy_nodes.begin(), legacy_nodes.end(), node) != legacy_nodes.end();
}

bool ClusterMap::accepts_node(NodeId node, ClusterId node_cluster_id) const {
  return node_cluster_id == cluster_id ||
         (node_cluster_id == ClusterId::Legacy && is_legacy_node(node));
}

MapNode make_map_node(const NodeConfig& node) {
  const std::string host = node.address.substr(0, node.address.rfind(':'));
  const bool is_loopback = host.starts_with("127.") || host == "localhost" || host == "[::1]";
  return {node.id, node.address, node.zone, node.host.empty() && !is_loopback ? host : node.host};
}

}  // namespace tandemkv
