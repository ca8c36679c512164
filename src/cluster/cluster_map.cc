#include "cluster/cluster_map.h"

#include <algorithm>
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
  if (placement.size() <= split_hashes.size() ||
      get_metadata_shard() != shards.get_metadata_shard() ||
      (split.is_set() && to_integer(split.shard) >= placement.size())) {
    return false;
  }
  const auto [new_hash, other_hash] =
      std::ranges::mismatch(split_hashes, shards.get_split_hashes());
  return new_hash == split_hashes.end() ||
         (other_hash == shards.get_split_hashes().end() &&
          std::all_of(new_hash, split_hashes.end(), [table = shards](KeyHash hash) mutable {
            return table.add_split(hash).has_value();
          }));
}

ShardTable ClusterMap::make_shard_table() const {
  ShardTable table(to_integer(get_metadata_shard()));
  for (const KeyHash hash : split_hashes) {
    table.add_split(hash);
  }
  return table;
}

void ClusterMap::complete_split() {
  placement.push_back(placement[to_integer(split.shard)]);
  split_hashes.push_back(split.first_hash);
  split = {};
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
  move_versions.resize(placement.size(), version);
  move_versions[to_integer(shard)] = version + 1;
}

bool ClusterMap::is_move_source(ShardId shard, NodeId node) const {
  return std::ranges::any_of(
      moves, [&](const ReplicaMove& move) { return move.shard == shard && move.source == node; });
}

bool ClusterMap::has_evacuated_member(ShardId shard) const {
  return std::ranges::any_of(placement[to_integer(shard)],
                             [&](NodeId node) { return find_evacuation(node) != nullptr; });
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
