#pragma once

#include "shard/locks/lock_manager.h"
#include "shard/request/executor.h"
#include "shard/request/reply_queue.h"
#include "shard/request/sliced_requests.h"
#include "shard/request/wait_queues.h"

namespace tandemkv {

// One run of a request from the top (R3). It ends in a reply or a wait.
struct Attempt {
  ConnectionId connection;
  const ClientRequest& request;
  std::string_view encoded_request;
  Operations operations;
  Waiter* waiter = nullptr;  // Null until the request first waits.
  bool is_waiting = false;
  // These three are set by RequestGate::open_records.
  std::span<Record* const> records;
  TimeBounds time;
  bool depends_on_time = false;  // It uses a time to live, or one of its records has a deadline.
  // X9: these two are set by RequestGate::confirm_time, for the fields of ClientReply.
  bool may_use_time_bound = false;
  Anchor anchor;
  RequestCost charged_cost = waiter != nullptr ? waiter->charged_cost : RequestCost();

  [[nodiscard]] ReplyAddress get_address() const { return {connection, request.tag}; }
  [[nodiscard]] BoundOperations get_bound_operations() const { return {operations, records}; }
};

// Obtains what an attempt needs in order to run: capacity, its records and the time. A function
// that returns false has made the attempt wait, or has refused it.
class RequestGate {
 public:
  RequestGate(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
              Executor& executor, WaitQueues& queues, LockManager& locks,
              SlicedRequests& sliced_requests, ReplyQueue& replies)
      : environment_(environment),
        raft_(raft),
        leader_(leader),
        executor_(executor),
        queues_(queues),
        locks_(locks),
        sliced_requests_(sliced_requests),
        replies_(replies) {}

  [[nodiscard]] bool has_backlog_capacity(AdmissionClass admission_class,
                                          bool is_large = false) const {
    return environment_.admission.has_backlog_capacity(admission_class, is_large, get_backlog());
  }

  // B1, B2, U7: carries out AdmissionControl's verdict on the next step of the attempt.
  bool reserve_capacity(Attempt& attempt, const Demand& demand) {
    return AdmissionControl::is_free(demand, attempt.operations.size(),
                                     attempt.encoded_request.size()) ||
           admit_demand(attempt, demand);
  }
  bool open_records(Attempt& attempt);
  bool open_records_for_write(Attempt& attempt);
  // T11: for the commit of a lock, loads the fields that its prepared_effects add to.
  bool open_added_fields(Attempt& attempt, std::string_view prepared_effects);
  // X7, X9: returns true if attempt.time.latest_ms is not before the request's submission.
  bool confirm_time(Attempt& attempt);
  // Returns nothing if the attempt waits or was refused. Precondition: its records are open. The
  // views are valid until the attempt ends or the worker evaluates another.
  std::optional<Evaluation> evaluate_attempt(Attempt& attempt, ReadPoint point = {});
  // R9: returns the result of the committed entry at index, or nothing as evaluate_attempt does.
  std::optional<std::string_view> read_result_record(Attempt& attempt, LogIndex index);
  void refuse_request(ReplyAddress address, RefusalReason reason);
  // Leaves the attempt to this leader's successor, or refuses it if none will take over (D1).
  void refuse_for_damage(Attempt& attempt);

  // These refuse the attempt if the wait queues are full.
  // For the first view, an epoch or the end of a pause.
  void await_admission(Attempt& attempt);
  void await_key_page(Attempt& attempt);
  void await_commit(Attempt& attempt, LogIndex index);
  // These two return false, and have no effect, if the attempt is a part that must vote no (T7).
  bool await_lock(Attempt& attempt, const Blocker& blocker) {
    return await_lock(attempt, blocker, attempt.operations);
  }
  // T11: for the undecided additions to its fields, which later additions then do not pass.
  bool await_additions(Attempt& attempt);

 private:
  // D4. A key scan could omit a record that this replica has lost.
  [[nodiscard]] bool meets_hash_mismatch(const Attempt& attempt) const {
    const HashMismatch& mismatch = executor_.get_hash_mismatch();
    return mismatch.is_set() && ((attempt.waiter != nullptr && attempt.waiter->key_page) ||
                                 mismatch.may_differ(attempt.operations));
  }
  // D1, D4: returns true if it has refused the attempt, or left it to a successor.
  bool refuse_damaged_records(Attempt& attempt);
  // Returns the waiter, which the caller puts in a queue, or null after a refusal.
  Waiter* suspend_attempt(Attempt& attempt, bool loads_records = false);
  [[nodiscard]] ShardBacklog get_backlog() const {
    return {raft_.get_log().get_last_index() - raft_.get_commit_index(),
            executor_.get_pending_bytes(), leader_.get_progress().get_max_pending_bytes(),
            executor_.get_versions().get_pinned_bytes()};
  }
  bool await_lock(Attempt& attempt, const Blocker& blocker, Operations footprint);
  AdmissionResult request_admission(Attempt& attempt, const Demand& demand);
  bool admit_demand(Attempt& attempt, const Demand& demand);
  void await_capacity(Attempt& attempt, FairQueue::Item item);
  // Returns false if the attempt must pass lease instead. No later lease conflicts with footprint.
  bool await_lease(Attempt& attempt, LeaseId lease, Operations footprint);
  // G4: for a read that acquires or releases a lease.
  bool update_lease(Attempt& attempt);
  void await_turn(Attempt& attempt, std::string_view key);
  void await_first_loads(Attempt& attempt, std::size_t record_count);
  void await_records(Attempt& attempt, std::vector<CellLoad> loads = {});
  void await_time(Attempt& attempt, std::int64_t deadline_ms);
  bool enforce_deadlines(Attempt& attempt);
  bool expire_record(Attempt& attempt, Record& record);

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  RaftLeader& leader_;
  Executor& executor_;
  WaitQueues& queues_;
  LockManager& locks_;
  SlicedRequests& sliced_requests_;
  ReplyQueue& replies_;
};

}  // namespace tandemkv
