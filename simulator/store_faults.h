#pragma once

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Makes a key of the node's replica of shard unreadable: a cell, the gap before one, or metadata.
// Precondition: the node runs such a replica.
void damage_replica(SimulatedCluster& cluster, SimulatedNode& node, ShardId shard);
// Makes each stored cell unreadable with probability, restarts node so that its cache is cold, and
// ends all of its read errors after duration.
void damage_cells_temporarily(SimulatedCluster& cluster, SimulatedNode& node, ShardId shard,
                              double probability, Duration duration);
// True if a read of one of the node's replicas would fail, or has. Precondition: the node runs.
bool has_damaged_cells(SimulatedNode& node);

// Silently removes a cell of one replica, and requires that the replicas converge with that cell.
// Precondition: they have converged, and no client runs. Only a scrub can find such a loss.
void check_repair_of_lost_cell(SimulatedCluster& cluster, Duration timeout);

}  // namespace tandemkv::simulator
