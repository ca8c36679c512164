#pragma once

#include <functional>
#include <vector>

#include "shard/recovery/witness.h"
#include "shard/request/request_gate.h"

namespace tandemkv {

// When a leader executes each kind of request, on which state, and when it replies.
class RequestRules {
 public:
  RequestRules(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
               const ShardState& state, Witness& witness, Executor& executor, WaitQueues& queues,
               LockManager& locks, ReplyQueue& replies, RequestGate& gate,
               std::function<void(const Attempt&)> handle_subscription)
      : environment_(environment),
        raft_(raft),
        log_(raft.get_log()),
        leader_(leader),
        committed_(state.get_committed()),
        latest_(executor.get_latest()),
        witness_(witness),
        executor_(executor),
        queues_(queues),
        locks_(locks),
        replies_(replies),
        gate_(gate),

        handle_subscription_(std::move(handle_subscription)) {}

  // Precondition: the request is valid, and names the leader's term.
  void run_attempt(Attempt& attempt);
  void handle_commit();
  void run_timers();
  // SP2: call while a lock keeps the hashes from first_hash on from moving. New locks of such keys
  // could overlap for ever, so their prepares wait for a short time, at long intervals.
  void hold_prepares(KeyHash first_hash);
  void release_prepares();
  // S4: a witness has held the record of id for a long time.
  void cancel_stale_record(const RequestId& id);
  // SP10: the cluster has split this shard, and its log, that of an old disk, lacks the entry.
  [[nodiscard]] bool has_lost_split() const;

 private:
  bool refuse_for_role(Attempt& attempt);
  bool refuse_for_lost_split(Attempt& attempt);
  // Returns true if it has answered or queued the attempt.
  bool refuse_moved_keys(Attempt& attempt);
  void answer_moved(Attempt& attempt);
  // As RequestGate::open_records and evaluate_attempt, also for a key scan.
  bool open_read(Attempt& attempt);
  std::optional<Evaluation> evaluate_read(Attempt& attempt, ReadPoint point = {});
  void run_causal_read(Attempt& attempt);
  // Returns true if the read waits. Otherwise adds to point the fast entries that it must see.
  bool await_fast_entries(Attempt& attempt, ReadPoint& point);
  void run_strong_read(Attempt& attempt);
  void run_write(Attempt& attempt);
  // Returns true if it has refused a write that the present strong_only_fields do not permit.
  bool refuse_outdated_write(const Attempt& attempt);
  void answer_strong_write(const Attempt& attempt, const Evaluation& evaluation);
  // Without is_urgent, a reply that waits for a commit leaves that to the batch window.
  void answer_known_request(Attempt& attempt, const RequestLookup& lookup, bool is_urgent);
  void answer_from_result_record(Attempt& attempt, const Completion& completion);
  void run_flush(Attempt& attempt);
  void run_cancel(Attempt& attempt);
  void run_fence(Attempt& attempt);
  void run_decision(Attempt& attempt);
  void run_confirmation(Attempt& attempt);
  void run_discard(Attempt& attempt);
  // Has no effect unless the first queued discard has min_age.
  void append_old_discards(Duration min_age);
  void append_discards();
  [[nodiscard]] bool can_append_control_entry() const;

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  const Log& log_;
  RaftLeader& leader_;
  const ControlState& committed_;
  const ControlState& latest_;
  Witness& witness_;
  Executor& executor_;
  WaitQueues& queues_;
  LockManager& locks_;
  ReplyQueue& replies_;
  RequestGate& gate_;
  std::vector<LogIndex> completed_indexes_;  // C3: pending fast entries reported as complete.
  std::vector<LogIndex> visible_indexes_;    // Those of them that the current read sees.
  std::vector<RequestId> queued_discards_;
  Instant first_discard_time_;  // Of the first of them.
  Instant next_fence_time_;
  std::optional<KeyHash> first_held_hash_;  // The prepares are in the admission queue.
  std::optional<Instant> hold_start_time_;  // Of the last such wait.
  bool has_fence_waiter_ = false;           // In the admission queue, until next_fence_time_.
  std::function<void(const Attempt&)> handle_subscription_;
};

}  // namespace tandemkv
