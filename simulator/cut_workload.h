#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Chains of reads and writes across shards. Each write names those that it follows, for the
// CutChecker. Its sessions are not in the history.
class CutWorkload {
 public:
  // clients holds the running clients at any time. Chains start at most max_interval apart.
  CutWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
              Duration max_interval);

  void start_chain();
  void stop_traffic() { is_active_ = false; }

 private:
  struct Chain {
    SimulatedClient* client = nullptr;
    SessionId session{};
    std::int64_t remaining_count = 0;
    std::vector<std::uint64_t> causes;
  };

  void continue_chain(Chain chain);

  Random& random_;
  const std::vector<SimulatedClient*>& clients_;
  std::uint64_t write_count_ = 0;
  bool is_active_ = true;
};

}  // namespace tandemkv::simulator
