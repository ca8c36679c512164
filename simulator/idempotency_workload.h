#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Sends each order several times under the same idempotency keys, from any client, both
// concurrently and much later. It requires equal outcomes and at most one effect (I1 to I4). Its
// records are its own and its sessions are not in the history, where every request is a new one.
class IdempotencyWorkload {
 public:
  // clients holds the running clients at any time. Orders start at most max_interval apart.
  IdempotencyWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
                      Duration max_interval, Duration request_timeout);

  void start_order();
  // Stops the traffic, repeats every order until it has an outcome, and compares the records.
  void check_orders(Duration timeout);
  void stop_traffic() { is_active_ = false; }

 private:
  using StepCallback = std::function<void(bool)>;  // Gets false after a transient error.

  struct Order {
    std::string key;  // The field to which it adds its amount in each of its wallets.
    // Of the attempts with the usual and with the other amount. They have at least one in common.
    std::vector<IdempotencyKey> usual_keys;
    std::vector<IdempotencyKey> other_keys;
    std::vector<std::string> wallets;
    Request conditions{Consistency::Strong};
    bool uses_additions = false;
    // Of the attempt that claimed the key, as far as replies have shown them.
    std::optional<std::int64_t> amount;
    bool is_applied = false;
    std::optional<Reply> outcome;
    bool has_original_reply = false;
  };

  void draw_keys(Order& order);
  // Attempts with different amounts have different operations.
  void submit_attempt(Order& order, std::int64_t amount, Duration timeout, StepCallback callback);
  // Returns how reply contradicts the earlier replies for order, or "".
  static std::string_view record_outcome(Order& order, std::int64_t amount, const Reply& reply);
  void check_wallets(const Order& order, SimulatedClient& client, SessionId session,
                     Consistency consistency, StepCallback callback);
  void require_success(const Order& order, Duration timeout,
                       const std::function<void(StepCallback)>& start_step);

  SimulatedCluster& cluster_;
  Random& random_;
  const std::vector<SimulatedClient*>& clients_;
  Duration max_interval_;
  Duration request_timeout_;
  std::deque<Order> orders_;
  bool is_active_ = true;
};

}  // namespace tandemkv::simulator
