#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "cluster/cluster_map.h"

namespace tandemkv {

struct Topology {
  std::size_t host_count = 5;
  std::size_t nodes_per_host = 1;
  std::size_t zone_count = 1;
  std::uint32_t shard_count = 400;
};

inline ClusterConfig make_config(const Topology& topology) {
  ClusterConfig config{.shard_count = topology.shard_count};
  for (std::size_t host = 0; host < topology.host_count; ++host) {
    for (std::size_t index = 0; index < topology.nodes_per_host; ++index) {
      config.nodes.push_back({.id = static_cast<NodeId>(config.nodes.size() + 1),
                              .address = fmt::format("host{}:{}", host, 7400 + index),
                              .zone = fmt::format("zone{}", host % topology.zone_count)});
    }
  }
  return config;
}

// Extremes over the nodes that are not evacuated, and over all shards.
struct PlacementSummary {
  std::size_t replica_spread = 0;
  std::size_t leader_spread = 0;
  std::size_t max_peer_count = 0;
  std::size_t max_per_host = 0;
  std::size_t max_per_zone = 0;
};

inline PlacementSummary summarize_placement(const ClusterMap& map) {
  PlacementSummary summary;
  std::map<NodeId, std::size_t> replica_counts;
  std::map<NodeId, std::size_t> leader_counts;
  std::map<NodeId, std::set<NodeId>> groups;
  for (const std::vector<NodeId>& members : map.placement) {
    std::map<std::string, std::size_t> host_counts;
    std::map<std::string, std::size_t> zone_counts;
    leader_counts[members.front()] += &members == &map.placement.back() ? 0 : 1;
    for (const NodeId id : members) {
      const MapNode& node = *map.find_node(id);
      ++replica_counts[id];
      groups[id].insert(members.begin(), members.end());
      summary.max_peer_count = std::max(summary.max_peer_count, groups[id].size() - 1);
      summary.max_per_host = std::max(summary.max_per_host, ++host_counts[node.host]);
      summary.max_per_zone = std::max(summary.max_per_zone, ++zone_counts[node.zone]);
    }
  }
  const auto get_spread = [&](std::map<NodeId, std::size_t>& counts) {
    std::set<std::size_t> values;
    for (const MapNode& node : map.nodes) {
      if (map.find_evacuation(node.id) == nullptr) {
        values.insert(counts[node.id]);
      }
    }
    return *values.rbegin() - *values.begin();
  };
  summary.replica_spread = get_spread(replica_counts);
  summary.leader_spread = get_spread(leader_counts);
  return summary;
}

}  // namespace tandemkv
