#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"
#include "simulator/collection_requests.h"

namespace tandemkv::simulator {

// Reads and writes the collections of one record, with both consistencies and in transactions. Each
// write also appends its number to a journal, whose length each read returns. The final journal is
// therefore the serial order, in which checker::CollectionModel must reproduce every result.
class CollectionWorkload {
 public:
  // clients holds the running clients at any time. Requests start at most max_interval apart.
  CollectionWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
                     Duration max_interval, Duration request_timeout);

  // Stops the traffic, reads the journal and the collections, and compares all results.
  void check_results(Duration timeout);
  void stop_traffic() { is_active_ = false; }

 private:
  struct Call {
    Request request;  // Without the operations on other records, which follow its own.
    bool is_write = false;
    std::optional<Reply> reply;
  };

  void start_call();
  void submit_call(Call& call, Request request, Duration timeout);
  void compare_results(const std::vector<const Call*>& answered_calls,
                       const std::vector<std::string>& journal);

  SimulatedCluster& cluster_;
  Random& random_;
  const std::vector<SimulatedClient*>& clients_;
  Duration request_timeout_;
  CollectionRequests generator_;
  std::deque<Call> calls_;
  bool is_active_ = true;
};

}  // namespace tandemkv::simulator
