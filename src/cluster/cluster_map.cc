#include "cluster/cluster_map.h"

#include <algorithm>
#include <string_view>

#include "cluster/placement_model.h"
#include "common/check.h"

namespace tandemkv {
namespace {

template <typename Item, typename Key>
const Item* find_item(const std::vector<Item>& items, Key Item::*member, Key key) {
  const auto found = std::find_if(items.begin(), items.end(),
                                  [&](const Item& item) { return item.*member == key; });
  return found == items.end() ? nullptr : &*found;
}

}  // namespace

const MapNode* ClusterMap::find_node(NodeId id) const { return find_item(nodes, &MapNode::id, id); }

const Evacuation* ClusterMap::find_evacuation(NodeId id) const {
  return find_item(evacuations, &Evacuation::node, id);
}

const ReplicaMove* ClusterMap::find_move(ShardId shard) const {
  return find_item(moves, &ReplicaMove::shard, shard);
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

ClusterMap make_initial_map(const ClusterConfig& config) {
  ClusterMap map;
  for (const NodeConfig& node : config.nodes) {
    if (node.is_founder) {
      map.nodes.push_back(make_map_node(node));
    }
  }
  CHECK_INVARIANT(map.nodes.size() >= config.replica_count,
                  "founder_count={} is less than replica_count={}", map.nodes.size(),
                  config.replica_count);
  std::sort(map.nodes.begin(), map.nodes.end(),
            [](const MapNode& left, const MapNode& right) { return left.id < right.id; });
  map.placement.resize(config.shard_count + 1);

  // Data directories depend on this placement, which release 0.1.0 computed from the exact names.
  // plan_creation refuses a new cluster in which that would make a difference.
  PlacementModel model(map, config.replica_count, /*normalizes_names=*/false);
  for (std::size_t shard = 0; shard < map.placement.size(); ++shard) {
    for (std::size_t count = 0; count < config.replica_count; ++count) {
      model.add_replica(shard, model.choose_target(shard, no_node_index).node);
    }
  }
  model.balance_leaders();
  map.placement = model.get_placement();
  return map;
}

}  // namespace tandemkv
