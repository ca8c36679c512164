#include "node/map_follower.h"

#include <spdlog/spdlog.h>

#include "cluster/clock_peers.h"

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
  const bool is_version_new = map.cluster_version != map_.cluster_version;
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
  if (is_version_new) {
    handle_version_change_();
  }
  replicas_.follow_placement();
  update_clock_sources();
}

void MapFollower::update_clock_sources() {
  ClockPeers peers = choose_clock_peers(map_, node_id_);
  clock_peers_ = std::move(peers.linked_nodes);
  cluster_clock_.set_sources({std::move(peers.clock_by_node), peers.clock_count,
                              std::move(peers.zone_clocks), peers.has_one_machine});
}

}  // namespace tandemkv
