#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "client/interruption.h"
#include "client/request_plan.h"
#include "client/slot_pool.h"
#include "client/transaction_coordinator.h"
#include "client/write_tracker.h"

namespace tandemkv {

// Runs the requests of each session in order, behind the waits of R4 and R5, and reports lost
// writes (L1, L2). A session has state only while it has a request, an unconfirmed write, an
// unreported loss or an undelivered interruption, so idle sessions cost no memory.
class SessionScheduler final : private WriteListener {
 public:
  SessionScheduler(ClientContext& context, ShardRouter& router, ShardCaller& caller,
                   RequestIds& ids);

  WriteTracker& get_write_tracker() { return tracker_; }

  // fixed_shard, if set, is the shard of every key.
  void submit_request(SessionId session, RequestNumber number, Request request,
                      std::optional<ShardId> fixed_shard, ReplyCallback callback, Delivery delivery,
                      const PlanOptions& options = {});
  void submit_flush(SessionId session, RequestNumber number, ReplyCallback callback,
                    Delivery delivery);
  void refuse_request(SessionId session, RequestNumber number, Status error, ReplyCallback callback,
                      Delivery delivery);
  // N6: no request of the session starts until the cluster shows served. Replaces an earlier one.
  void require_term(SessionId id, const ServedTerm& served);
  void acknowledge_reply(SessionId id, RequestNumber number);
  void close_session(SessionId id);
  // Makes every request that has no call in flight run at the next opportunity.
  void wake_waiting_tasks();
  [[nodiscard]] bool has_unresolved_write(SessionId id) const {
    const auto found = sessions_.find(id);
    return found != sessions_.end() && found->second->unresolved_task != nullptr;
  }
  [[nodiscard]] bool has_unanswered_request() const { return unanswered_count_ != 0; }
  [[nodiscard]] std::size_t get_running_count() const { return unanswered_count_ - queued_count_; }
  [[nodiscard]] bool has_queued_request() const { return queued_count_ != 0; }
  [[nodiscard]] std::size_t get_unanswered_count() const { return unanswered_count_; }

 private:
  struct SessionState;

  // Of a plan with validates_versions.
  struct ReadValidation {
    std::vector<RequestPart> parts;  // Of the present round.
    bool is_second_round = false;
    bool has_version_changed = false;
    std::uint32_t failure_count = 0;
  };

  // One submitted request or flush.
  struct Task : ListHook {
    SessionState* session = nullptr;
    RequestNumber number = 0;
    Request request;
    RequestPlan plan;
    ReplyCallback callback;  // Empty once the caller has its answer.
    Reply reply;             // An error here before the task starts is its answer.
    Instant submission_time;
    Instant deadline;
    Instant retry_deadline;  // A later transaction attempt would risk an indeterminate outcome.
    Position dependency;     // As sent to the session's dependency_shard.
    std::uint32_t call_count = 0;  // Calls in flight. With none, timer is scheduled.
    bool is_admitted = false;
    bool is_indeterminate = false;  // R12: the caller has that answer, and a call is unresolved.
    std::optional<Reservation> reservation;  // Of the results in reply, until the last part's.
    AttemptHistory attempts;
    std::unique_ptr<ReadValidation> validation;
    // B2: the parts of a causal read that are repeated one at a time, after all have answered.
    std::vector<const RequestPart*> refused_parts;
    bool is_repeating_parts = false;
    std::size_t part_result_bytes = 0;  // Of the parts that have answered.
    std::uint32_t refusal_count = 0;    // Of the part that is being repeated.
    Delivery delivery = Delivery::AtCallback;
    QueuedTimer timer;
  };

  struct SessionState {
    SessionId id = 0;
    IntrusiveList<Task> tasks;  // Only the first may run.
    ShardId dependency_shard{};
    ShardId fast_completion_shard{};
    Position dependency;
    std::size_t dependency_split_count = 0;  // Of the plan of that write.
    Position fast_completion;                // C3: the next request reports it to the leader.
    const Task* unresolved_task = nullptr;   // R5: a write whose outcome is unknown.
    std::vector<RequestNumber> lost_writes;
    std::vector<Interruption> undelivered_interruptions;  // While there is one, new tasks fail.
    bool is_closed = false;
  };

  SessionState& get_session(SessionId id);
  void release_if_idle(SessionState& session);
  void wake_first_task(SessionState& session);

  Task& create_task(SessionId session, RequestNumber number, ReplyCallback callback,
                    Delivery delivery, std::chrono::milliseconds timeout);
  void enqueue_task(Task& task);
  void advance_task(Task& task);
  [[nodiscard]] bool has_outdated_plan(const Task& task) const {
    return task.plan.split_count != context_.shards.get_split_count() &&
           task.plan.kind != RequestKind::Flush &&
           task.plan.shard != context_.shards.get_metadata_shard();
  }
  // Returns false if it has failed or postponed task.
  bool verify_required_term(Task& task);
  void plan_task_again(Task& task);
  bool admit_task(Task& task);
  [[nodiscard]] static bool needs_resolution(const Task& task);
  [[nodiscard]] bool needs_barrier(const Task& task) const;
  void await_resolution(Task& task);
  void start_barrier(Task& task);
  void start_calls(Task& task);
  void start_part(Task& task, ShardId shard, std::string_view operations, const RequestPart* part);

  // Returns true if it has started a call.
  bool repeat_refused_part(Task& task);
  // Returns true if it has scheduled another repetition of part, which was refused again.
  bool postpone_refused_part(Task& task, const RequestPart& part);
  void handle_result(Task& task, const RequestPart* part, const CallResult& result);
  void track_write(Task& task, const ClientReply& reply);
  // Returns true if it has scheduled another round of a validated read.
  bool continue_validation(Task& task);
  // After a conflict, which includes a key that has moved.
  bool retry_task(Task& task);
  void finish_task(Task& task);
  void fail_task(Task& task, Status status);
  void record_reply(const Task& task, const Reply& reply);
  void answer_caller(Task& task, Reply reply);
  void interrupt_session(Task& task, ErrorCode code);
  static void mark_follower(Task& task, const Interruption& interruption);
  void release_task(Task& task);

  void handle_confirmed_write(ShardId shard, const UnconfirmedWrite& write) override;
  void handle_lost_writes(SessionId id, const std::vector<RequestNumber>& numbers) override;

  ClientContext& context_;
  ShardRouter& router_;
  ShardCaller& caller_;
  RequestPlanner planner_;
  WriteTracker tracker_;
  TransactionCoordinator coordinator_;
  absl::flat_hash_map<SessionId, SessionState*> sessions_;
  absl::flat_hash_map<SessionId, ServedTerm> required_terms_;  // Those that are not verified.
  SlotPool<SessionState> session_pool_;
  SlotPool<Task> task_pool_;
  std::size_t unanswered_count_ = 0;
  std::size_t queued_count_ = 0;  // Tasks that are not the first of their session.
};

}  // namespace tandemkv
