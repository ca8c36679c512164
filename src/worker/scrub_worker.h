#pragma once

#include <map>
#include <memory>
#include <string_view>

#include "worker/damage_handler.h"
#include "worker/frozen_shard.h"
#include "worker/scrub_messages.h"

namespace tandemkv {

// D3: the part of a scrub that every replica runs. It hashes the replica at the scrub's marker
// entry, at scrub_bytes_per_second for the whole node, and applies the leader's verdict.
class ScrubWorker {
 public:
  ScrubWorker(const ShardEnvironment& environment, ReplicaSet& replicas,
              DamageHandler& damage_handler)
      : environment_(environment), replicas_(replicas), damage_handler_(damage_handler) {}

  void handle_request(NodeId sender, const ScrubRequest& request);
  [[nodiscard]] bool is_awaiting_marker(ShardId shard, std::string_view label) const;
  void handle_frozen_shard(const FrozenShard& frozen);
  void run_pending_work();

 private:
  struct Job {
    Replica* replica = nullptr;
    std::uint32_t generation = 0;
    NodeId leader = NodeId::None;
    ScrubReply reply;
    Instant start_time;
    DiskBudget initial_disk_budget;
    Instant expiry_time;
    std::shared_ptr<ShardHasher> hasher;  // In the stage Hashing.
    LogIndex marker_index = 0;            // From that stage on.
  };

  void start_job(Replica& replica, NodeId leader, ScrubId id);
  [[nodiscard]] bool must_end(const Job& job) const;
  void enter_stage(Job& job, ScrubStage stage);
  void hash_next_chunk(const Job& job);

  const ShardEnvironment& environment_;
  ReplicaSet& replicas_;
  DamageHandler& damage_handler_;
  std::map<ShardId, Job> jobs_;
  bool is_reading_ = false;
  ShardId read_shard_{};  // Of the last read.
  Instant read_start_time_;
};

}  // namespace tandemkv
