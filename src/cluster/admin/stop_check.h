#pragma once

// Whether nodes can stop together, for `tandemkv node check-stop`.

#include <set>
#include <string>
#include <vector>

#include "cluster/admin/cluster_status.h"

namespace tandemkv {

// Returns nodes and the nodes of zones. Fails if the map lacks one of either.
Result<std::set<NodeId>> select_nodes(const ClusterMap& map, const std::vector<NodeId>& nodes,
                                      const std::vector<std::string>& zones);

// Returns a line for each shard of stopping_nodes that would lack a healthy majority without them,
// and for each other node with replicas that would lose its clock quorum.
std::vector<std::string> list_stop_obstacles(const ClusterStatus& status,
                                             const std::set<NodeId>& stopping_nodes);

}  // namespace tandemkv
