#pragma once

#include <list>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Subscribes the workload's clients to its records at random, cancels subscriptions, and reads
// after some notifications. The checker judges the recorded notifications.
class SubscriptionWorkload {
 public:
  // clients may change, and must outlive this object.
  SubscriptionWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
                       std::vector<std::string> keys, Duration max_interval);

  // No subscription changes, and no read starts, after this call.
  void stop_traffic() { is_active_ = false; }
  // Writes each record with run_request, and requires that every subscription of a running client
  // learns of that write.
  void check_liveness(const std::function<void(const Request&)>& run_request, Duration timeout);
  // Records what `tandemkv changes` prints as one more subscription to each key.
  void record_change_history(Duration timeout);

 private:
  struct Subscriber {
    SimulatedClient* client = nullptr;
    SubscriptionId id = 0;
    SessionId session = 0;
    bool is_subscribed = false;
    bool has_ended = false;
    bool is_reading = false;
    bool has_last_write = false;  // Of check_liveness, or a gap that may hide it.
  };

  void schedule_change();
  void add_subscriber();
  void handle_notification(Subscriber& subscriber, const Notification& notification);
  void require_all(bool Subscriber::*flag, std::string_view description, Duration timeout);

  SimulatedCluster& cluster_;
  const std::vector<SimulatedClient*>& clients_;
  const std::vector<std::string> keys_;
  const Duration max_interval_;
  const double read_probability_;
  std::list<Subscriber> subscribers_;
  std::string last_value_ = "last";
  bool is_active_ = true;
};

}  // namespace tandemkv::simulator
