#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Does what a Redis client does with two gateways (R10). After a write of a fenceable client is
// indeterminate, any client fences all shards and reads the write's records. They must never change
// afterwards. Its fences also meet the requests of the other workloads. Its sessions are not in the
// history.
class FenceWorkload {
 public:
  // clients holds the running clients at any time. Writes start at most max_interval apart.
  FenceWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
                Duration max_interval);

  void start_write();
  void stop_traffic() { is_active_ = false; }
  // Call when all requests are resolved.
  void check_records(Duration timeout);

 private:
  struct Write {
    Request read{Consistency::Strong};  // Of its fields, which no other request writes.
    std::optional<std::vector<OperationResult>> fenced_results;
  };

  void fence_write(Write& write);

  SimulatedCluster& cluster_;
  Random& random_;
  const std::vector<SimulatedClient*>& clients_;
  std::vector<ShardId> shards_;
  std::deque<Write> writes_;
  bool is_active_ = true;
};

}  // namespace tandemkv::simulator
