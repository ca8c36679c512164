#pragma once

#include <memory>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Rolls a key prefix back as `restore --prefix` does (K3 to K5), while other clients move one item
// between its records. Each record exists only while it has the item. A read of all possible keys
// must find the item once. Its sessions are not in the history.
class RollbackWorkload {
 public:
  // clients holds the running clients at any time. Steps start at most max_interval apart.
  RollbackWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
                   Duration max_interval);

  // Starts a rollback and, beside it, some moves.
  void start_step();
  void stop_traffic() { is_active_ = false; }

 private:
  struct Rollback {
    SimulatedClient* client = nullptr;
    SessionId session = 0;
    std::int64_t lease_id = 0;  // 0 in half of them, since a lease hides faults of the versions.
    ShardTable shards;          // Of the client, at the start.
    std::vector<std::string> shard_keys;  // Each selects one of them.
    Request transaction{Consistency::Strong};
  };

  void check_item();
  void move_item(const std::string& source_key, std::int64_t move_count);
  void read_version(const std::shared_ptr<Rollback>& rollback, std::size_t shard_index);
  void read_page(const std::shared_ptr<Rollback>& rollback, std::string_view cursor);

  SimulatedCluster& cluster_;
  Random& random_;
  const std::vector<SimulatedClient*>& clients_;
  std::vector<std::string> keys_;
  bool has_item_ = false;  // A rollback has succeeded.
  bool is_active_ = true;
};

}  // namespace tandemkv::simulator
