#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <vector>

#include "simulator/addition_workload.h"
#include "simulator/cluster/simulated_cluster.h"
#include "simulator/collection_workload.h"
#include "simulator/cut_workload.h"
#include "simulator/fence_workload.h"
#include "simulator/idempotency_workload.h"
#include "simulator/key_expiry_workload.h"
#include "simulator/replay_workload.h"
#include "simulator/request_generator.h"
#include "simulator/rollback_workload.h"
#include "simulator/scan_workload.h"
#include "simulator/subscription_workload.h"

namespace tandemkv::simulator {

// The clients and sessions of a seeded simulation. Sessions send requests mostly in short bursts,
// so that a fault can meet many requests in flight at a low total cost. Some wait for each reply,
// and others submit without waiting, as a game loop does.
class Workload {
 public:
  // Outside of bursts, the sessions together start a few hundred requests per period.
  Workload(SimulatedCluster& cluster, Duration period);

  // Every idle session sends a few requests in quick succession.
  void start_burst();
  // Starts one more burst after check_liveness.
  void restart_traffic();
  // Replaces a random client by a new one.
  void crash_client();
  [[nodiscard]] const std::vector<SimulatedClient*>& get_clients() const { return clients_; }

  // Stops the traffic, then requires that every request is resolved, every kind of request
  // succeeds, and the audit passes. Reports a violation to the cluster otherwise.
  void check_liveness(Duration timeout);
  void record_change_history(Duration timeout) {
    if (subscriptions_) {
      subscriptions_->record_change_history(timeout);
    }
  }

 private:
  struct Player {
    SimulatedClient* client = nullptr;
    SessionId session = 0;
    ShardId home_shard{};
    std::size_t outstanding_count = 0;
    std::size_t burst_request_count = 0;  // Remaining in the current burst.
    std::size_t max_outstanding_count = 1;
    bool is_exporting = false;

    [[nodiscard]] bool can_submit() const {
      return outstanding_count < max_outstanding_count && !is_exporting;
    }
  };

  SimulatedClient* create_client();
  void open_session(Player& player);
  void schedule_background_request(Player& player);
  void run_step(Player& player);
  void submit_request(Player& player, Request request, ReplyCallback callback);
  void finish_step(Player& player);
  void move_session(Player& player);
  void require_success(Player& player, const Request& request, Duration timeout);

  SimulatedCluster& cluster_;
  Random& random_;
  RequestGenerator generator_;
  std::vector<SimulatedClient*> clients_;
  std::deque<Player> players_;
  std::optional<IdempotencyWorkload> orders_;
  std::optional<KeyExpiryWorkload> payments_;
  std::optional<CollectionWorkload> collections_;
  std::optional<ScanWorkload> scans_;
  std::optional<RollbackWorkload> rollbacks_;
  std::optional<FenceWorkload> fences_;
  std::optional<AdditionWorkload> additions_;
  std::optional<CutWorkload> cuts_;
  std::optional<ReplayWorkload> replays_;
  std::optional<SubscriptionWorkload> subscriptions_;
  Duration max_background_interval_;
  Duration max_burst_interval_;
  Duration request_timeout_;
  double flush_probability_;
  double move_probability_;
  double abandon_probability_;
  double open_loop_probability_;
  bool is_active_ = true;
};

}  // namespace tandemkv::simulator
