#include "cluster/clock_peers.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <set>
#include <string>

#include "common/keys.h"
#include "common/name_normalization.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

// In a smaller cluster, all clocks count.
constexpr std::size_t min_clock_count = 15;
// So the loss of the largest zone leaves a majority with some reserve, if there are three zones.
constexpr std::size_t max_zone_percent = 40;
// Likewise for the two largest, if there are five zones and shards survive the loss of two.
constexpr std::size_t max_zone_pair_percent = 45;

std::vector<const MapNode*> list_undrained_nodes(const ClusterMap& map) {
  std::vector<const MapNode*> nodes;
  for (const MapNode& node : map.nodes) {
    const Evacuation* evacuation = map.find_evacuation(node.id);
    if (evacuation == nullptr || evacuation->reason != EvacuationReason::Drained) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

// On a single machine each node counts, so that a restarted node adopts the time of the others.
std::map<NodeId, NodeId> assign_clocks(const ClusterMap& map, bool has_several_hosts) {
  std::map<NodeId, NodeId> clock_by_node;
  std::map<std::string, NodeId> clock_by_host;
  for (const MapNode& node : map.nodes) {
    clock_by_node[node.id] =
        has_several_hosts && !node.host.empty()
            ? clock_by_host.try_emplace(normalize_host(node.host), node.id).first->second
            : node.id;
  }
  return clock_by_node;
}

std::set<NodeId> list_shard_peers(const ClusterMap& map, NodeId node_id) {
  std::set<NodeId> peers;
  for (const std::vector<NodeId>& members : map.placement) {
    if (absl::c_linear_search(members, node_id)) {
      peers.insert(members.begin(), members.end());
    }
  }
  return peers;
}

bool depends_on_few_zones(const std::map<std::string, std::size_t>& count_by_zone,
                          std::size_t clock_count, std::size_t replica_count) {
  std::size_t largest = 0;
  std::size_t second_largest = 0;
  for (const auto& [zone, count] : count_by_zone) {
    second_largest = std::max(second_largest, std::min(largest, count));
    largest = std::max(largest, count);
  }
  return 100 * largest > max_zone_percent * clock_count ||
         (std::min(count_by_zone.size(), replica_count) >= 5 &&
          100 * (largest + second_largest) > max_zone_pair_percent * clock_count);
}

}  // namespace

ClockPeers choose_clock_peers(const ClusterMap& map, NodeId node_id) {
  std::vector<const MapNode*> nodes = list_undrained_nodes(map);
  const bool has_several_hosts = absl::c_any_of(nodes, [&](const MapNode* node) {
    return normalize_host(node->host) != normalize_host(nodes[0]->host);
  });
  ClockPeers peers{.clock_by_node = assign_clocks(map, has_several_hosts),
                   .has_one_machine = !has_several_hosts};
  const NodeId own_clock = peers.clock_by_node.try_emplace(node_id, node_id).first->second;
  const auto get_clock = [&](const MapNode* node) { return peers.clock_by_node.at(node->id); };
  // Nodes with neighboring ids are likely to fail together. Both nodes of a pair give it the same
  // hash, so most choices are mutual, and share a link.
  std::vector<std::pair<std::uint64_t, const MapNode*>> order;
  order.reserve(nodes.size());
  for (const MapNode* node : nodes) {
    const auto [low_id, high_id] = std::minmax(node_id, node->id);
    order.emplace_back(hash_bytes(encode_to_string(low_id, high_id)), node);
  }
  absl::c_sort(order);  // The nodes of the map are in the order of their ids.
  std::map<std::string, std::size_t> count_by_zone;
  std::vector<std::size_t*> zone_counts;  // Of each of nodes.
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index] = order[index].second;
    zone_counts.push_back(&count_by_zone[normalize_zone(nodes[index]->zone)]);
  }
  std::set<NodeId> clocks;
  std::set<NodeId> linked_nodes;
  std::size_t max_zone_count = 0;
  const auto add_node = [&](std::size_t index) {
    if (clocks.insert(get_clock(nodes[index])).second) {
      max_zone_count = std::max(max_zone_count, ++*zone_counts[index]);
    }
    if (get_clock(nodes[index]) != own_clock) {
      linked_nodes.insert(nodes[index]->id);
    }
  };
  const std::set<NodeId> shard_peers = list_shard_peers(map, node_id);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (shard_peers.contains(nodes[index]->id) || get_clock(nodes[index]) == own_clock) {
      add_node(index);
    }
  }
  clocks.insert(own_clock);  // The node may be drained.
  // Each further clock is of the zone that has the fewest.
  while (clocks.size() < min_clock_count ||
         depends_on_few_zones(count_by_zone, clocks.size(), map.placement.front().size())) {
    std::size_t best_index = nodes.size();
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      if ((best_index == nodes.size() || *zone_counts[index] < *zone_counts[best_index]) &&
          !clocks.contains(get_clock(nodes[index]))) {
        best_index = index;
      }
    }
    if (best_index == nodes.size() ||
        (clocks.size() >= min_clock_count && *zone_counts[best_index] >= max_zone_count)) {
      break;
    }
    add_node(best_index);
  }
  // A second node of a machine reports its clock while the first is down.
  for (std::size_t index = 0; index < nodes.size() && linked_nodes.size() < min_clock_count;
       ++index) {
    if (clocks.contains(get_clock(nodes[index]))) {
      add_node(index);
    }
  }
  if (const MapNode* self = map.find_node(node_id); self != nullptr && count_by_zone.size() > 1) {
    const std::size_t* const own_zone_count = &count_by_zone[normalize_zone(self->zone)];
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      if (zone_counts[index] == own_zone_count) {
        peers.zone_clocks.insert(get_clock(nodes[index]));
      }
    }
  }
  std::erase_if(peers.clock_by_node, [&](const auto& item) {
    return item.second == own_clock || !clocks.contains(item.second);
  });
  peers.linked_nodes.assign(linked_nodes.begin(), linked_nodes.end());
  peers.clock_count = clocks.size();
  return peers;
}

}  // namespace tandemkv
