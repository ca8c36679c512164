#pragma once

#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// The network faults of a seeded simulation. Each lasts for the given duration, except that the
// end of one partition heals all.
class NetworkFaults {
 public:
  // Also sets seed-chosen latencies and rates of loss, duplication, reordering, stalls and resets.
  NetworkFaults(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients);

  void inject_fault(Duration duration);
  // Cuts node off from the other nodes, in one direction or both. Most clients still reach it.
  void isolate_node(const SimulatedNode& node, Duration duration);
  // Like isolate_node, but the other nodes see their connections close and node does not.
  void disconnect_silently(const SimulatedNode& node, Duration duration);
  // Loses the Appends of leader to most followers, while all its other frames pass.
  void withhold_appends(const SimulatedNode& leader, Duration duration);
  // Gives each route from a client its own latency, so that witnesses see different orders.
  void skew_client_routes(Duration duration);
  // The node still reaches its peers.
  void isolate_from_clients(const SimulatedNode& node, Duration duration);
  void limit_replication_bandwidth(const SimulatedNode& node, Duration duration);

 private:
  void split_hosts();
  void filter_message_type(Duration duration);
  void add_filter(FrameFilter filter, Duration duration);
  void schedule_healing(Duration duration);
  [[nodiscard]] std::vector<const Host*> get_hosts() const;
  // Returns each node's host with the given probability.
  std::vector<const Host*> draw_node_hosts(double probability);

  SimulatedCluster& cluster_;
  Network& network_;
  Random& random_;
  const std::vector<SimulatedClient*>& clients_;
};

}  // namespace tandemkv::simulator
