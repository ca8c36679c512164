#pragma once

#include <vector>

#include "simulator/cluster/simulated_cluster.h"
#include "simulator/collection_requests.h"

namespace tandemkv::simulator {

// Sends strong writes right behind other sessions' writes to the same records, whose entries are
// then pending. The check is that of each fast reply (cluster/replay_oracle.cc). Each round has new
// records, since clients skip the witnesses for contended ones.
class ReplayWorkload {
 public:
  // clients may change, and must outlive the workload.
  ReplayWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
                 Duration max_interval);

  void start_round();
  void stop_traffic() { is_active_ = false; }

 private:
  // Submits request, and after its reply step_count further writes, one at a time.
  void run_steps(const std::string& key_prefix, const Request& request, int step_count);
  // K4: locks all keys with key_prefix in a transaction, and names only one of them.
  void lock_key_prefix(const std::string& key_prefix, int step_count);
  CollectionRequests draw_record(const std::string& key_prefix);
  void add_write(Request& request, const std::string& key_prefix);

  Random& random_;
  const std::vector<SimulatedClient*>& clients_;
  int round_count_ = 0;
  bool is_active_ = true;
};

}  // namespace tandemkv::simulator
