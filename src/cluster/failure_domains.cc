#include "cluster/failure_domains.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

#include "common/check.h"
#include "common/keys.h"
#include "common/name_normalization.h"

namespace tandemkv {
namespace {

// Whether a placement exists in which no single machine, and no single zone, has a majority.
struct Tolerance {
  bool survives_host = false;
  bool survives_zone = false;
};

enum class NodeSelection { All, Undrained, Active };

bool is_selected(const ClusterMap& map, NodeId node, NodeSelection selection) {
  const Evacuation* evacuation = map.find_evacuation(node);
  return selection == NodeSelection::All || evacuation == nullptr ||
         (selection == NodeSelection::Undrained && evacuation->reason != EvacuationReason::Drained);
}

Tolerance find_tolerance(const ClusterMap& map, NodeSelection selection) {
  struct Host {
    std::string zone;
    std::size_t node_count = 0;
  };
  // A node without a host label is a machine of its own.
  std::map<std::pair<std::string, NodeId>, Host> hosts;
  for (const MapNode& node : map.nodes) {
    if (is_selected(map, node.id, selection)) {
      Host& host = hosts[{normalize_host(node.host), node.host.empty() ? node.id : NodeId::None}];
      host.zone = normalize_zone(node.zone);
      ++host.node_count;
    }
  }
  if (hosts.empty() || map.placement.empty()) {
    return {};
  }
  const std::size_t replica_count = map.placement.front().size();
  const std::size_t minority = replica_count / 2;
  // Placement spreads over machines first, so it never gives one more than its even share.
  const std::size_t host_share = (replica_count + hosts.size() - 1) / hosts.size();
  std::size_t host_capacity = 0;
  std::map<std::string, std::size_t> zone_sizes;
  for (const auto& [name, host] : hosts) {
    host_capacity += std::min(host.node_count, minority);
    zone_sizes[host.zone] += std::min(host.node_count, host_share);
  }
  std::size_t zone_capacity = 0;
  for (const auto& [name, size] : zone_sizes) {
    zone_capacity += std::min(size, minority);
  }
  return {host_capacity >= replica_count, zone_capacity >= replica_count};
}

// Returns the label that a majority of members share, or null.
const std::string* find_majority_label(const ClusterMap& map, const std::vector<NodeId>& members,
                                       std::string MapNode::*label,
                                       std::string (*normalize_name)(std::string_view)) {
  std::map<std::string, std::size_t> counts;
  for (const NodeId member : members) {
    if (const MapNode* node = map.find_node(member);
        node != nullptr && ++counts[normalize_name((*node).*label)] > members.size() / 2) {
      return &((*node).*label);
    }
  }
  return nullptr;
}

}  // namespace

FailureDomains::FailureDomains(const ClusterMap& map) : map_(map) {
  const Tolerance tolerance = find_tolerance(map, NodeSelection::All);
  can_spread_over_hosts_ = tolerance.survives_host;
  can_spread_over_zones_ = tolerance.survives_zone;
}

std::string FailureDomains::describe_concentration(const std::vector<NodeId>& members) const {
  if (const std::string* host = find_majority_label(map_, members, &MapNode::host, normalize_host);
      can_spread_over_hosts_ && host != nullptr && !host->empty()) {
    return "a majority of the voters is on machine " + quote_bytes(*host);
  }
  if (const std::string* zone = find_majority_label(map_, members, &MapNode::zone, normalize_zone);
      can_spread_over_zones_ && zone != nullptr) {
    return "a majority of the voters is in zone " + quote_bytes(*zone);
  }
  return {};
}

std::size_t FailureDomains::count_concentrated_shards() const {
  return absl::c_count_if(map_.placement, [&](const std::vector<NodeId>& members) {
    return !describe_concentration(members).empty();
  });
}

Status check_remaining_tolerance(const ClusterMap& previous_map, const ClusterMap& map) {
  for (const NodeSelection selection : {NodeSelection::Undrained, NodeSelection::Active}) {
    // Without enough active nodes, the replicas stay where they are.
    if (selection == NodeSelection::Active &&
        map.nodes.size() - map.evacuations.size() < map.placement.front().size()) {
      break;
    }
    const Tolerance before = find_tolerance(previous_map, selection);
    const Tolerance after = find_tolerance(map, selection);
    const bool loses_host = before.survives_host && !after.survives_host;
    if (loses_host || (before.survives_zone && !after.survives_zone)) {
      return make_error(
          ErrorCode::InvalidArgument,
          "one {0} would get a majority of each shard's replicas, so the loss of that {0} "
          "would stop the shard; add nodes in other {0}s, or pass --allow-reduced-tolerance",
          loses_host ? "machine" : "zone");
    }
  }
  return {};
}

}  // namespace tandemkv
