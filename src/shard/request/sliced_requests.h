#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "shard/request/executor.h"
#include "shard/request/wait_queues.h"

namespace tandemkv {

// U1, U2: the requests of one leader that are too large to run at once. They take turns. The one
// whose turn it is runs from the top, is evaluated in slices, and runs from the top again to take
// its evaluation. So it passes every rule at the instant at which it takes effect.
class SlicedRequests {
 public:
  SlicedRequests(const ShardEnvironment& environment, ShardId shard, Executor& executor,
                 WaitQueues& queues)
      : environment_(environment), shard_(shard), executor_(executor), queues_(queues) {}

  // Call once per tick.
  void run_timers();
  [[nodiscard]] bool has_turn(const Waiter* waiter) const {
    return turn_ && waiter != nullptr && turn_->waiter_id == waiter->id;
  }
  [[nodiscard]] bool has_evaluation(const Waiter* waiter) const {
    return has_turn(waiter) && turn_->stage == Turn::Stage::Evaluated;
  }
  // Precondition: has_evaluation.
  [[nodiscard]] const std::vector<Operation>& get_operations() const { return turn_->operations; }
  // For the attempt that has the turn. Returns the finished evaluation if its records have not
  // changed. Otherwise starts to evaluate input, whose operations must be views into the waiter.
  std::optional<Evaluation> take_evaluation(const EvaluationInput& input, bool is_read);
  // Suspends the turn for Executor::load_records. Its request then runs from the top.
  void load_records(std::span<Record* const> records, RecordPins& pins);

  // True if a write to these records would make another request's evaluation start again.
  [[nodiscard]] bool blocks_write(const Waiter* waiter, std::span<Record* const> records) const;
  // The waiter resumes when the current turn ends.
  void add_blocked_write(const Waiter& waiter) { turn_->blocked_writes.push_back(waiter.id); }

  // Calls run_attempt(waiter) at both ends of each evaluation, and handle_turn_end() after each
  // turn. Returns the work that was done, which is about max_work at most.
  std::size_t run_slice(std::size_t max_work, const std::function<void(Waiter&)>& run_attempt,
                        const std::function<void()>& handle_turn_end);

 private:
  struct Turn {
    enum class Stage : std::uint8_t {
      NeedsAttempt,
      Evaluating,
      Loading,
      AwaitingStore,
      CreatingCells,
      Evaluated
    };

    ~Turn() { set_watched(false); }
    void set_watched(bool is_watched) const;

    WaiterId waiter_id = 0;
    WorkScheduler::Permit permit;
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
    // CellCache::get_loaded_bytes when the turn began, or completed its first step after unloading.
    std::uint64_t initial_loaded_bytes = 0;
    // Evaluator::count_completed_steps when it last unloaded. Empty once that has increased.
    std::optional<std::size_t> unload_step_count;
    std::vector<Record*> unloading_records;  // Those that it has yet to unload.
    std::string next_unloaded_name;          // In the last of them.
    bool reads_latest_state = false;
    std::uint64_t change_count = 0;  // When the evaluation began.
  };

  [[nodiscard]] bool has_unchanged_records() const;
  Evaluation finish_evaluation(bool is_read);
  bool start_turn();
  void end_turn();
  LoadCallback suspend_for_load(Turn::Stage next_stage);
  std::size_t continue_evaluation(std::size_t max_work);
  [[nodiscard]] bool must_await_store(const Record& record) const;
  void release_passed_cells(const CellLoad& next_load);
  [[nodiscard]] bool has_exceeded_load_limit() const;
  std::size_t unload_records();
  std::size_t create_cells(std::size_t max_work);

  const ShardEnvironment& environment_;
  const ShardId shard_;
  Executor& executor_;
  WaitQueues& queues_;
  std::shared_ptr<Turn> turn_;  // Loads hold weak references.
};

}  // namespace tandemkv
