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
  ClockSources sources;
  // On a single machine each node counts, so that a restarted node adopts the time of the others.
  if (absl::c_any_of(nodes, [&](const MapNode* node) {
        return normalize_host(node->host) != normalize_host(nodes[0]->host);
      })) {
    std::map<std::string, NodeId> clock_by_host;
    for (const MapNode& node : map_.nodes) {
      if (!node.host.empty()) {
        sources.clock_by_node[node.id] =
            clock_by_host.try_emplace(normalize_host(node.host), node.id).first->second;
      }
    }
  }
  sources.own_clock = sources.get_clock(node_id_);
  absl::c_rotate(nodes, absl::c_find_if(nodes, [&](auto* node) { return node->id > node_id_; }));
  std::set<NodeId> clocks{sources.own_clock};
  clock_peers_.clear();
  for (const MapNode* node : nodes) {
    if (clocks.insert(sources.get_clock(node->id)).second) {
      clock_peers_.push_back(node->id);
    }
  }
  constexpr std::size_t max_clock_peer_count = 4;
  const bool needs_links = config_.replica_count == 1 || clocks.size() < config_.replica_count;
  clock_peers_.resize(std::min(clock_peers_.size(), needs_links ? max_clock_peer_count : 0));
  sources.clock_count = clocks.size();
  cluster_clock_.set_sources(std::move(sources));
}

}  // namespace tandemkv
