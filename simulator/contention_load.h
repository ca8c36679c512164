#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

struct ContentionOptions {
  std::string workload = "pay_two";  // One of ContentionLoad::list_workloads.
  std::uint32_t player_count = 500;
  std::uint32_t client_count = 8;
  std::uint32_t round_trip_us = 1500;
  std::uint32_t sync_us = 200;
  std::uint32_t think_time_us = 0;  // The mean delay between a reply and the player's next request.
  std::uint32_t warm_up_ms = 3000;
  std::uint32_t duration_ms = 3000;
  bool uses_keys = true;
  // The workload "subset" changes subset_size of record_count records, and none of its player.
  std::uint32_t record_count = 8;
  std::uint32_t subset_size = 2;
};

struct ContentionReport {
  double rate = 0;  // Of requests per second that have succeeded, or whose condition has failed.
  std::uint64_t warm_up_error_count = 0;                 // Replies with any other status.
  std::map<ErrorCode, std::vector<Duration>> latencies;  // After the warm-up, and sorted.

  [[nodiscard]] Duration get_latency(ErrorCode code, double quantile) const;
};

// Players who each repeat one kind of transaction on shared records, with a fixed round trip and a
// fixed sync time. Processing takes no time, so the rates are those that the locks permit.
class ContentionLoad {
 public:
  static std::vector<std::string> list_workloads();

  // Precondition: cluster has at least 3 shards, and has converged.
  ContentionLoad(SimulatedCluster& cluster, ContentionOptions options);
  // Returns when all requests have their replies.
  ContentionReport measure_workload();

 private:
  struct Player {
    SimulatedClient* client = nullptr;
    SessionId session = 0;
    std::string key;
  };

  Request make_request(const Player& player);
  void schedule_request(const Player& player);
  void submit_request(const Player& player);

  SimulatedCluster& cluster_;
  const ContentionOptions options_;
  std::mt19937_64 random_;  // Separate from the cluster's, so every design gets the same load.
  std::vector<Player> players_;
  std::uint64_t request_count_ = 0;
  std::size_t active_player_count_ = 0;
  Instant start_time_;
  Instant end_time_;
  ContentionReport report_;
};

}  // namespace tandemkv::simulator
