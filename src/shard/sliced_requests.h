#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "common/fair_queue.h"
#include "shard/executor.h"
#include "shard/wait_queues.h"

namespace tandemkv {

// U1, U2: the requests of one leader that are too large to run at once. They take turns. The one
// whose turn it is runs from the top, is evaluated in slices, and runs from the top again to take
// its evaluation. So it passes every rule at the instant at which it takes effect.
class SlicedRequests {
 public:
  SlicedRequests(const ShardEnvironment& environment, ShardId shard, Executor& executor,
                 WaitQueues& queues)
      : environment_(environment), shard_(shard), executor_(executor), queues_(queues) {}

  // The work that a request may do at once. Larger ones share a quota per loop iteration.
  std::size_t get_immediate_work_limit(const Record* first_record = nullptr);
  [[nodiscard]] bool has_quota() { return get_immediate_work_limit() > get_small_work(); }
  void record_immediate_work(std::string_view key, std::size_t work);

  void add_waiter(const Waiter& waiter, const ClientRequest& request, const Record* first_record,
                  std::string_view key);
  // Call once per tick.
  void resume_postponed_requests();
  [[nodiscard]] bool has_turn(const Waiter* waiter) const {
    return turn_ && waiter != nullptr && turn_->waiter_id == waiter->id;
  }
  // For the attempt that has the turn. Returns the finished evaluation if its records have not
  // changed. Otherwise starts to evaluate input, whose operations must be views into the waiter.
  std::optional<Evaluation> take_evaluation(const EvaluationInput& input, bool is_read);

  // True if a write to these records would make another request's evaluation start again.
  [[nodiscard]] bool blocks_write(const Waiter* waiter, std::span<Record* const> records) const;
  // The waiter resumes when the current turn ends.
  void add_blocked_write(const Waiter& waiter) { turn_->blocked_writes.push_back(waiter.id); }

  // Calls run_attempt(waiter) at both ends of each evaluation, and handle_turn_end() after each
  // turn. Returns the work that was done, which is about max_work at most.
  std::size_t run_slice(std::size_t max_work, const std::function<void(Waiter&)>& run_attempt,
                        const std::function<void()>& handle_turn_end);

 private:
  struct QueuedRequest {
    WaiterId waiter_id = 0;
    ConnectionId connection{};
    std::uint64_t key_hash = 0;
    Instant latest_start_time;  // U7 postpones it no further.
  };

  struct Turn {
    enum class Stage : std::uint8_t { NeedsAttempt, Evaluating, Loading, CreatingCells, Evaluated };

    ~Turn() { set_watched(false); }
    void set_watched(bool is_watched) const;

    WaiterId waiter_id = 0;
    SliceScheduler::Permit permit;
    Stage stage = Stage::NeedsAttempt;
    std::vector<WaiterId> blocked_writes;
    Evaluator evaluator;
    EffectCursor effects;
    std::vector<Operation> operations;
    std::vector<Record*> records;
    std::vector<LogIndex> completed_indexes;
    RecordPins pins;
    CellLoad
        scan_start;  // The earliest load of the present scan whose cells have not been released.
    std::size_t excess_work = 0;  // Of steps that were longer than any slice.
    bool reads_latest_state = false;
    std::uint64_t change_count = 0;  // When the evaluation began.
  };

  [[nodiscard]] std::size_t get_small_work() const {
    return environment_.slice_scheduler.get_slice_work() / 8;
  }
  [[nodiscard]] bool has_unchanged_records() const;
  void queue_request(const QueuedRequest& request);
  [[nodiscard]] bool may_postpone_requests() const;
  bool postpone_request(const QueuedRequest& request);
  Evaluation finish_evaluation(bool is_read);
  bool start_turn();
  void end_turn();
  std::size_t continue_evaluation(std::size_t max_work);
  void release_passed_cells(const CellLoad& next_load);
  std::size_t create_cells(std::size_t max_work);

  const ShardEnvironment& environment_;
  const ShardId shard_;
  Executor& executor_;
  WaitQueues& queues_;
  std::uint64_t quota_iteration_ = 0;
  std::size_t used_quota_ = 0;
  const Record* sliced_record_ =
      nullptr;  // Of the last request of that iteration that was sliced. Only compared.
  // Each waiter is in both queues, which alternate. So neither many requests for one record, nor
  // many of one client, delay the others for long.
  absl::btree_map<WaiterId, QueuedRequest> queued_requests_;
  FairQueue<ConnectionId, WaiterId> connection_queue_;
  FairQueue<std::uint64_t, WaiterId> key_queue_;
  absl::btree_multimap<Instant, QueuedRequest> postponed_requests_;
  bool is_key_turn_ = false;
  std::shared_ptr<Turn> turn_;  // Loads hold weak references.
};

}  // namespace tandemkv
