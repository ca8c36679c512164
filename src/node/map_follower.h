#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "client/client_core.h"
#include "cluster/address_book.h"
#include "cluster/cluster_map.h"
#include "shard/time/cluster_clock.h"
#include "worker/replica_set.h"

namespace tandemkv {

// The only writer of a node's cluster map. It updates everything that is derived from the map.
class MapFollower {
 public:
  MapFollower(NodeId node_id, ClusterConfig& config, ClusterMap& map, AddressBook& addresses,
              ClientCore& client, ClusterClock& cluster_clock, ReplicaSet& replicas,
              std::function<void()> handle_version_change)
      : node_id_(node_id),
        config_(config),
        map_(map),
        addresses_(addresses),
        client_(client),
        cluster_clock_(cluster_clock),
        replicas_(replicas),
        handle_version_change_(std::move(handle_version_change)) {}

  void follow_map(ClusterMap map);
  // X2: the nodes to which this node keeps links in order to compare clocks.
  [[nodiscard]] const std::vector<NodeId>& get_clock_peers() const { return clock_peers_; }

 private:
  void update_clock_sources();

  const NodeId node_id_;
  ClusterConfig& config_;
  ClusterMap& map_;
  AddressBook& addresses_;
  ClientCore& client_;
  ClusterClock& cluster_clock_;
  ReplicaSet& replicas_;
  const std::function<void()> handle_version_change_;  // Runs before any replica uses the version.
  std::vector<NodeId> clock_peers_;
};

}  // namespace tandemkv
