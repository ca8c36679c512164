#include "node/map_follower.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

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
  if (config_.replica_count == 1) {
    select_clock_peers();
  }
}

void MapFollower::select_clock_peers() {
  constexpr std::size_t max_clock_peer_count = 4;
  clock_peers_.clear();
  for (const MapNode& node : map_.nodes) {
    const Evacuation* evacuation = map_.find_evacuation(node.id);
    if (node.id != node_id_ &&
        (evacuation == nullptr || evacuation->reason != EvacuationReason::Drained)) {
      clock_peers_.push_back(node.id);
    }
  }
  absl::c_rotate(clock_peers_, absl::c_upper_bound(clock_peers_, node_id_));
  clock_peers_.resize(std::min(clock_peers_.size(), max_clock_peer_count));
  cluster_clock_.set_single_node(clock_peers_.empty());
}

}  // namespace tandemkv
