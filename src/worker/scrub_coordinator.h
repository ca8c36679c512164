#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "worker/damage_handler.h"
#include "worker/replica_set.h"
#include "worker/scrub_messages.h"

namespace tandemkv {

using ScrubReplies = std::map<NodeId, ScrubReply>;

// D3: the leader's part of a scrub. It scrubs the shards that this node leads, one at a time.
class ScrubCoordinator {
 public:
  ScrubCoordinator(const ShardEnvironment& environment, const ReplicaSet& replicas,
                   DamageHandler& damage_handler)
      : environment_(environment),
        replicas_(replicas),
        damage_handler_(damage_handler),
        start_time_(environment.clock.get_time()) {}

  void run_timers();
  void handle_reply(NodeId sender, const ScrubReply& reply);

 private:
  using Conditions = std::map<NodeId, CellCondition>;
  struct Scrub {
    ScrubRequest request;
    Conditions conditions;      // At the start.
    ScrubReplies replies;       // The latest of each replica that still takes part.
    LogIndex marker_index = 0;  // 0 until the marker is appended.
    bool is_awaited_by_move = false;
  };
  // Of a shard that this node has scrubbed.
  struct History {
    Instant retry_time;
    Duration retry_delay{};
    // Set if the last scrub had no verdict. A change of them ends the delay.
    std::optional<Conditions> failed_conditions;
  };

  // Of the members that can take part in a scrub.
  [[nodiscard]] Conditions get_conditions(const Replica& replica) const;
  [[nodiscard]] bool is_delayed(const Replica& replica);
  [[nodiscard]] bool needs_confirmation(const Replica& replica) const;
  // D4: the promotion of a learner waits for the scrub.
  [[nodiscard]] bool is_awaited_by_move(const Replica& replica) const;
  [[nodiscard]] bool is_interval_over(const Replica& replica) const;
  // Replaces a running scrub only by one that a move awaits.
  void start_next_scrub();
  void advance_scrub();
  // Returns false if there is no verdict.
  bool choose_verdict(Scrub& scrub, Replica& replica);
  void schedule_retry(const Scrub& scrub, bool is_agreed);
  void send_requests(const Scrub& scrub);

  const ShardEnvironment& environment_;
  const ReplicaSet& replicas_;
  DamageHandler& damage_handler_;
  const Instant start_time_;
  Instant next_timer_time_;
  std::uint64_t last_sequence_ = 0;
  std::size_t replica_cursor_ = 0;
  std::optional<Scrub> scrub_;
  std::map<ShardId, History> histories_;
};

}  // namespace tandemkv
