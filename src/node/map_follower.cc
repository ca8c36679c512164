#include "node/map_follower.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <set>

#include "common/name_normalization.h"

namespace tandemkv {

void MapFollower::follow_map(ClusterMap map) {
  if (map.settings.version != map_.settings.version) {
    if (map_.settings.version == 0) {
      for (const std::string& difference : describe_differences(map.settings, config_)) {
        spdlog::warn("{}; the cluster's value applies, and `tandemkv config set` changes it",
                     difference);
      }
    }
    apply_stored_settings(map.settings, config_);
    cluster_clock_.set_failure_timeout(config_.settings.failure_timeout);
  }
  map_ = std::move(map);
  const auto set_address = [&](NodeId node, const std::string& address) {
    addresses_.set_address(node, address);
    client_.set_node_address(node, address);
  };
  for (const MapNode& node : map_.nodes) {
    if (config_.find_node(node.id) == nullptr) {
      set_address(node.id, node.address);
    }
  }
  // The configuration wins, so that an operator can change an address by editing it.
  for (const NodeConfig& node : config_.nodes) {
    set_address(node.id, node.address);
  }
  client_.set_cluster_id(map_.cluster_id);
  replicas_.follow_placement();
  update_clock_sources();
}

void MapFollower::update_clock_sources() {
  std::vector<const MapNode*> nodes;
  for (const MapNode& node : map_.nodes) {
    const Evacuation* evacuation = map_.find_evacuation(node.id);
    if (evacuation == nullptr || evacuation->reason != EvacuationReason::Drained) {
      nodes.push_back(&node);
    }
  }
  // On a single machine each node counts, so that a restarted node adopts the time of the others.
  const bool has_several_hosts = absl::c_any_of(nodes, [&](const MapNode* node) {
    return normalize_host(node->host) != normalize_host(nodes[0]->host);
  });
  std::map<NodeId, NodeId> clock_by_node{{node_id_, node_id_}};
  std::map<std::string, NodeId> clock_by_host;
  for (const MapNode& node : map_.nodes) {
    clock_by_node[node.id] =
        has_several_hosts && !node.host.empty()
            ? clock_by_host.try_emplace(normalize_host(node.host), node.id).first->second
            : node.id;
  }
  std::set<NodeId> shard_peers;
  for (const std::vector<NodeId>& members : map_.placement) {
    if (absl::c_linear_search(members, node_id_)) {
      shard_peers.insert(members.begin(), members.end());
    }
  }
  absl::c_rotate(nodes, absl::c_find_if(nodes, [&](auto* node) { return node->id > node_id_; }));
  absl::c_stable_partition(nodes, [&](auto* node) { return shard_peers.contains(node->id); });
  // The clocks of all shard peers count, and those of other nodes up to this total.
  constexpr std::size_t min_clock_count = 15;
  const NodeId own_clock = clock_by_node.at(node_id_);
  std::set<NodeId> clocks{own_clock};
  clock_peers_.clear();
  for (const MapNode* node : nodes) {
    const NodeId clock = clock_by_node.at(node->id);
    const std::size_t count = clocks.contains(clock) ? clock_peers_.size() : clocks.size();
    if (clock != own_clock && (shard_peers.contains(node->id) || count < min_clock_count)) {
      clocks.insert(clock);
      clock_peers_.push_back(node->id);
    }
  }
  std::erase_if(clock_by_node, [&](const auto& item) {
    return item.second == own_clock || !clocks.contains(item.second);
  });
  cluster_clock_.set_sources({std::move(clock_by_node), clocks.size()});
}

}  // namespace tandemkv
