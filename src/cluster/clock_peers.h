#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <vector>

#include "cluster/cluster_map.h"

namespace tandemkv {

// X2: the clocks of which a node needs a majority. A clock is identified by one of its nodes.
struct ClockPeers {
  std::vector<NodeId> linked_nodes;        // The node keeps links to them, to compare clocks.
  std::map<NodeId, NodeId> clock_by_node;  // For every node of those clocks but the node's own.
  std::size_t clock_count = 0;             // Its own included.
  std::set<NodeId> zone_clocks;            // Those of its zone, unless that is the only zone.
  bool has_one_machine = false;            // All nodes have the same host label, or none.
};

ClockPeers choose_clock_peers(const ClusterMap& map, NodeId node_id);

}  // namespace tandemkv
