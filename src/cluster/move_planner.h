#pragma once

#include <cstddef>
#include <vector>

#include "cluster/cluster_map.h"

namespace tandemkv {

// Returns the first max_move_count moves, most urgent first, that repair lost nodes, empty drained
// nodes, spread each shard over hosts and zones, and even out the replicas per node.
// A shard may occur more than once. It gives no move that the shard has no majority for, and only a
// drain may put more replicas of a shard on one host than there were.
std::vector<ReplicaMove> plan_moves(const ClusterMap& map, std::size_t max_move_count);

// Replaces move, which is the last of its shard, by a move back to its source.
void cancel_move(ClusterMap& map, ReplicaMove move);

// Redirects moves to evacuated nodes, then adds planned moves to map.placement and map.moves while
// no node sends or receives more than max_moves_per_node. Its work is bounded, so a further call
// may start more.
void start_moves(ClusterMap& map, std::size_t max_moves_per_node);

}  // namespace tandemkv
