#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Repeats a few payments for ever under idempotency keys that live for a short time. It requires
// that a payment applies again only after that time, and that each key does expire (X8). Its
// records are its own and its sessions are not in the history.
class KeyExpiryWorkload {
 public:
  // clients holds the running clients at any time. Attempts start at most max_interval apart.
  KeyExpiryWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
                    Duration max_interval);

  void start_attempt() { submit_payment(payments_[random_.draw_index(payments_.size())]); }
  // Stops the traffic. It checks nothing if more clocks were wrong than X2 tolerates.
  void check_payments(Duration timeout);

 private:
  // The true times of one application of a payment.
  struct Application {
    std::optional<Instant> submission_time;  // Of the attempt whose reply lacked is_repeat.
    Instant first_reply_time;
  };
  struct Payment {
    std::string key;
    std::string wallet;
    std::chrono::milliseconds time_to_live{};
    std::map<std::int64_t, Application> applications;  // By the count that they returned.
  };

  void submit_payment(Payment& payment);
  void check_lifetimes(const Payment& payment, Duration max_error);
  void require_expiry(Payment& payment, Duration timeout);

  SimulatedCluster& cluster_;
  Random& random_;
  const std::vector<SimulatedClient*>& clients_;
  std::vector<Payment> payments_;
  bool is_active_ = true;
};

}  // namespace tandemkv::simulator
