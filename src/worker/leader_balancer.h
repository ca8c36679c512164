#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "cluster/leader_placement.h"
#include "worker/cache_warmer.h"
#include "worker/succession_planner.h"

namespace tandemkv {

// H7: measures the load of this node's leaders, keeps their successors warm, and makes every
// transfer of a leadership that can wait for its target to be warmed.
class LeaderBalancer {
 public:
  LeaderBalancer(const ShardEnvironment& environment, ReplicaSet& replicas)
      : environment_(environment),
        replicas_(replicas),
        warmer_(environment, replicas),
        planner_(environment, replicas, warmer_) {}

  // Call once per tick.
  void run_timers();
  Instant start_due_loads() { return warmer_.start_due_loads(); }
  void handle_message(NodeId sender, const WarmRequest& request);
  void handle_message(NodeId sender, const WarmReply& reply) {
    warmer_.handle_reply(sender, reply);
  }
  void handle_message(NodeId sender, const SuccessionNotice& notice) {
    planner_.handle_notice(sender, notice);
  }
  // For an operator: warms target and hands over, whatever the load. Precondition: replica leads.
  void request_transfer(const Replica& replica, NodeId target);
  // Per second, of a shard that this node leads.
  [[nodiscard]] std::uint64_t get_request_rate(ShardId shard) const {
    const auto record = shards_.find(shard);
    return record != shards_.end() ? record->second.request_rate : 0;
  }

 private:
  struct ShardRecord {
    std::uint64_t request_count = 0;  // At the last measurement.
    std::uint64_t request_rate = 0;   // Per second. A follower has the last that it was told.
    Instant next_move_time;
  };

  [[nodiscard]] ShardRecord& get_record(const Replica& replica) {
    return shards_[replica.get_shard()];
  }
  // Also fills leaders_.
  void measure_load();
  [[nodiscard]] LeaderChoice choose_target(const Replica& replica);
  void start_moves();
  void start_move(const Replica& replica, NodeId target, bool is_requested);
  [[nodiscard]] WarmRequest make_request(const Replica& replica, bool precedes_transfer);

  const ShardEnvironment& environment_;
  ReplicaSet& replicas_;
  CacheWarmer warmer_;
  SuccessionPlanner planner_;
  absl::node_hash_map<ShardId, ShardRecord> shards_;
  std::vector<const Replica*> leaders_;
  std::uint64_t won_election_count_ = 0;
  Instant measurement_time_;
  Instant change_time_;    // When this node last won or handed over a leadership.
  Instant balanced_time_;  // When it last had no load to shed.
};

}  // namespace tandemkv
