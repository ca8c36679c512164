#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/failure_confirmation.h"
#include "client/shard_caller.h"
#include "client/transaction_planner.h"
#include "client/vote_collector.h"
#include "wire/idempotency_record.h"

namespace tandemkv {

// The references must stay valid until the attempt's final result.
struct TransactionAttempt {
  const RequestPlan& plan;
  Reply& reply;
  AttemptHistory& history;
  Instant deadline;
  const bool& is_task_indeterminate;  // See CallOptions.
  ShardId dependency_shard{};
  Position dependency;  // Unset, unless TransactionCoordinator::can_carry_dependency holds.
};

// Runs single attempts of cross-shard transactions (T1, T2, T6, T8, I1 to I7), and releases their
// locks and results.
class TransactionCoordinator {
 public:
  TransactionCoordinator(ClientContext& context, const ShardRouter& router, ShardCaller& caller,
                         RequestIds& ids);

  // T1: true if an attempt that starts now needs no barrier for a dependency on shard.
  [[nodiscard]] bool can_carry_dependency(const RequestPlan& plan, const AttemptHistory& history,
                                          ShardId shard) const {
    return plan.refusal.is_ok() && plan.uses_shard(shard) && planner_.is_parallel(plan, history);
  }
  // Merges the results of all parts into attempt.reply. callback gets the status and position of
  // the write that ends the attempt, or the failure of the part with the dependency, or else no
  // position. As with a call, an indeterminate result can precede the final one.
  void start_transaction(const TransactionAttempt& attempt, CallCallback callback);

 private:
  enum class Vote : std::uint8_t {
    Unsent,
    Awaited,
    Yes,
    No,          // Or any other answer after which the transaction cannot commit.
    Cancelling,  // R5.
    Unknowable,  // R7.
  };

  struct Part {
    RequestId id;  // Unset if no other request names it.
    Vote vote = Vote::Unsent;
    bool may_hold_lock = false;
    std::string part_outcomes;                  // Of its request.
    std::uint32_t leading_operation_count = 0;  // Of its request.
  };

  // What the attempt that confirms a failure (T8), or stores it (I3), refers to.
  struct NestedRequest {
    RequestPlan plan;
    Reply reply;
    AttemptHistory history;
    std::optional<OperationFailure> failure;  // That of the attempt, at its end.
  };

  struct Transaction : TransactionAttempt {
    CallCallback callback;
    AttemptPlan order;
    Instant start_time;                  // When its first part was sent.
    QueuedTimer deferral_timer;          // T10: for the next renewal.
    absl::InlinedVector<Part, 4> parts;  // As in plan.
    // The parts that keep their results (T4): the decider's, or all. The first is the transaction's
    // id.
    std::vector<TransactionId> listed_parts;
    std::size_t sent_count = 0;
    std::size_t unanswered_count = 0;  // Of the waits for leaders, and later of decisions.
    std::size_t fast_count = 0;
    bool is_decided = false;
    bool is_indeterminate = false;                // callback has been told so.
    Status timeout_status;                        // Of a part that is Cancelling.
    CallResult result;                            // For callback, without the reply's result.
    std::optional<OperationFailure> failure;      // Of the earliest failed operation.
    std::shared_ptr<NestedRequest> confirmation;  // Set if this attempt is one.
    std::optional<Reservation> reservation;       // Of the results in reply, until the decision.
    // The remaining fields are used only with an idempotency key.
    VoteCollector votes;
    Status refusal;  // Of a part that its leader has found invalid without evaluating it.
    std::string key_operations;  // Of the latest call that tests or stores a key.
    // I7: the part with the request's first operation, if the votes can store its failure.
    std::optional<std::size_t> leading_part_index;
    TransactionId leading_part_id;
    bool has_leading_failure = false;
    bool has_used_key = false;
    // I1: the highest state of its keys, and the result of the call that has found it.
    KeyState key_state = KeyState::Unused;
    std::string stored_outcome;

    [[nodiscard]] bool has_vote(Vote vote) const {
      return std::ranges::count(parts, vote, &Part::vote) > 0;
    }
    [[nodiscard]] bool is_decider(std::size_t part_index) const {
      return order.has_decider && part_index == order.part_indexes.back();
    }
    // T2, T6: the outcome of the part can commit the transaction.
    [[nodiscard]] bool is_decisive(std::size_t part_index) const {
      return (is_decider(part_index) && !confirmation) || !order.has_decider;
    }
    [[nodiscard]] bool prepares_key() const { return plan.has_idempotency_key && !is_decider(0); }
    // I7: returns Yes if the votes store a failure under the key, No if they never will, and
    // otherwise the state of a vote on which that depends.
    [[nodiscard]] Vote get_failure_vote() const;
  };
  using TransactionPointer = std::shared_ptr<Transaction>;

  void await_leaders(const TransactionPointer& transaction);
  void begin_attempt(const TransactionPointer& transaction);
  void find_leading_part(Transaction& transaction) const;
  void defer_cancellation(Transaction& transaction);
  void advance_attempt(const TransactionPointer& transaction);
  void send_next_parts(const TransactionPointer& transaction);
  void send_part(const TransactionPointer& transaction, std::size_t position);
  void handle_vote(const TransactionPointer& transaction, std::size_t part_index,
                   const CallResult& result);
  void record_contention(Transaction& transaction, std::size_t part_index,
                         const CallResult& result);
  static void merge_vote(Transaction& transaction, std::size_t part_index,
                         const CallResult& result);
  void reserve_results(Transaction& transaction, std::size_t part_index);
  void decide_attempt(const TransactionPointer& transaction);
  void abort_attempt(const TransactionPointer& transaction);
  void report_leading_failure(const TransactionPointer& transaction);
  void finish_abort(const TransactionPointer& transaction);

  [[nodiscard]] static bool needs_confirmation(const Transaction& transaction);
  void confirm_failure(const TransactionPointer& transaction);
  void handle_confirmation(const TransactionPointer& transaction, NestedRequest& confirmation);
  static void replace_failure(const TransactionPointer& transaction, const CallResult& result);

  // result is that of a call whose outcome is Duplicate. Returns the index of the used key in it.
  static std::size_t add_stored_outcome(Transaction& transaction, std::string_view result);
  void store_failure(const TransactionPointer& transaction);
  // Continues with the key at key_index of that part.
  void read_keys(const TransactionPointer& transaction, std::size_t part_index = 0,
                 std::size_t key_index = 0);
  static void report_stored_outcome(Transaction& transaction);

  void send_decision(const TransactionPointer& transaction, RequestKind decision);
  void discard_results(const Transaction& transaction);
  void queue_discard(const TransactionId& id);
  void send_discards();

  ClientContext& context_;
  const ShardRouter& router_;
  ShardCaller& caller_;
  RequestIds& ids_;
  TransactionPlanner planner_;
  std::map<ShardId, std::vector<TransactionId>> queued_discards_;
  QueuedTimer discard_timer_;
};

}  // namespace tandemkv
