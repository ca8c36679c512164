#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Payments that only add to one record per shard (T11). Each adds its own bit to a field, so a read
// shows exactly which payments it contains. Each also adds a huge amount to a second field, which
// therefore is often near an overflow. Its sessions are not in the history.
class AdditionWorkload {
 public:
  // clients holds the running clients at any time. Steps start at most max_interval apart.
  AdditionWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
                   Duration max_interval, Duration request_timeout);

  // Starts a few payments and reads.
  void start_step();
  void stop_traffic() { is_active_ = false; }
  // Call when all requests are resolved.
  void check_records(Duration timeout);

 private:
  // The payments into one set of records. A mask has one bit per payment.
  struct Round {
    std::vector<std::string> keys;
    std::vector<std::int64_t> amounts;  // By bit.
    std::uint64_t applied_mask = 0;     // Of those that a reply has shown to have taken effect.
    std::uint64_t refused_mask = 0;
  };

  void submit_payment(Round& round);
  void submit_read(Round& round, ReplyCallback callback);
  // Returns a description of the violation, or an empty string.
  static std::string check_read(Round& round, std::uint64_t required_mask, const Reply& reply);

  SimulatedCluster& cluster_;
  Random& random_;
  const std::vector<SimulatedClient*>& clients_;
  Duration request_timeout_;
  std::deque<Round> rounds_;
  bool is_active_ = true;
};

}  // namespace tandemkv::simulator
