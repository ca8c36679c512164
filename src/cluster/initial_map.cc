#include "cluster/initial_map.h"

#include <algorithm>

#include "cluster/placement_model.h"
#include "cluster/preferred_leaders.h"
#include "common/check.h"

namespace tandemkv {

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
  choose_initial_leaders(model);
  map.placement = model.get_placement();
  return map;
}

}  // namespace tandemkv
