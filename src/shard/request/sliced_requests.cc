#include "shard/request/sliced_requests.h"

#include <algorithm>
#include <iterator>

#include "common/instrumentation.h"

namespace tandemkv {

void SlicedRequests::Turn::set_watched(bool is_watched) const {
  for (Record* record : records) {
    record->is_watched = is_watched;
  }
}

bool SlicedRequests::has_unchanged_records() const {
  return turn_->change_count == executor_.count_watched_changes(turn_->reads_latest_state);
}

Evaluation SlicedRequests::finish_evaluation(bool is_read) {
  Turn& turn = *turn_;
  Evaluation evaluation = turn.evaluator.get_evaluation();
  // The connection is charged the capacity of the buffer, which may be far more than its size.
  const MemoryBudget& budget = environment_.memory_budget;
  if (ByteBuffer& buffer = turn.evaluator.get_result_buffer();
      is_read && buffer.get_size() > 256 * environment_.settings.slice_cell_count &&
      budget.get_used_bytes(MemoryPool::Output) + buffer.get_capacity() <=
          budget.get_limit(MemoryPool::Output) / 2) {
    evaluation.result_buffer = &buffer;
  }
  return evaluation;
}

std::optional<Evaluation> SlicedRequests::take_evaluation(const EvaluationInput& input,
                                                          bool is_read) {
  Turn& turn = *turn_;
  // T3: a causal read reads the latest state only while it meets a committed lock.
  const bool reads_latest_state = input.point.snapshot_index == ReadPoint().snapshot_index;
  if (turn.reads_latest_state == reads_latest_state && turn.stage == Turn::Stage::Evaluated &&
      has_unchanged_records()) {
    return finish_evaluation(is_read);
  }
  turn.operations.assign(input.operations.begin(), input.operations.end());
  if (turn.records.empty()) {
    turn.records.assign(input.records.begin(), input.records.end());
    std::ranges::for_each(turn.records, [&](Record* record) { turn.pins.pin_record(*record); });
    turn.set_watched(true);
  }
  turn.completed_indexes.assign(input.point.completed_indexes.begin(),
                                input.point.completed_indexes.end());
  turn.reads_latest_state = reads_latest_state;
  turn.change_count = executor_.count_watched_changes(turn.reads_latest_state);
  turn.stage = Turn::Stage::Evaluating;
  turn.unload_step_count.reset();
  executor_.begin_evaluation(turn.evaluator, {turn.operations,
                                              turn.records,
                                              {input.point.snapshot_index, turn.completed_indexes},
                                              input.time_ms});
  return std::nullopt;
}

bool SlicedRequests::blocks_write(const Waiter* waiter, std::span<Record* const> records) const {
  return turn_ && !has_turn(waiter) && std::ranges::any_of(records, &Record::is_watched);
}

bool SlicedRequests::start_turn() {
  if (!environment_.fair_queue.has_waiter(WaitReason::Turn, shard_)) {
    return false;
  }
  WorkScheduler::Permit permit = environment_.work_scheduler.acquire_evaluation_permit();
  if (!permit) {
    return false;
  }
  turn_ = std::make_shared<Turn>();
  turn_->waiter_id = environment_.fair_queue.pop_waiter(WaitReason::Turn, shard_);
  turn_->permit = std::move(permit);
  turn_->initial_loaded_bytes = executor_.get_cache().get_loaded_bytes();
  return true;
}

void SlicedRequests::end_turn() {
  queues_.ready_queue.insert(queues_.ready_queue.end(), turn_->blocked_writes.begin(),
                             turn_->blocked_writes.end());
  turn_.reset();
}

LoadCallback SlicedRequests::suspend_for_load(Turn::Stage next_stage) {
  turn_->stage = Turn::Stage::Loading;
  return [this, next_stage, lifetime = std::weak_ptr(turn_)](bool is_loaded) {
    if (lifetime.expired()) {
      return;
    }
    if (!is_loaded) {
      queues_.record_failed_load(turn_->waiter_id);
    }
    turn_->stage = is_loaded ? next_stage : Turn::Stage::NeedsAttempt;
    environment_.work_scheduler.schedule_slice(shard_);
  };
}

// U3. The turn pins its records, so a scan would otherwise cache all of one, however large.
void SlicedRequests::release_passed_cells(const CellLoad& next_load) {
  CellLoad& start = turn_->scan_start;
  // A scan of elements reads its list's header in each slice, so a range spans one kind of cell.
  if (start.record == next_load.record && start.first_name >= overflow_cell_prefix &&
      start.first_name < next_load.first_name &&
      start.first_name.front() == next_load.first_name.front()) {
    start.first_name =
        executor_.get_cache().release_cells(*start.record, start.first_name, next_load.first_name);
  } else {
    start = next_load;
  }
}

bool SlicedRequests::has_exceeded_load_limit() const {
  return executor_.get_cache().get_loaded_bytes() - turn_->initial_loaded_bytes >
         environment_.cache_account.max_record_bytes / 2;
}

// U3. The request needs only the deadline cells now, and the rest of the loads may exceed the
// cache.
void SlicedRequests::load_records(std::span<Record* const> records, RecordPins& pins) {
  executor_.load_records(records, {}, pins, suspend_for_load(Turn::Stage::NeedsAttempt),
                         [this, lifetime = std::weak_ptr(turn_)](Record& record) {
                           if (!lifetime.expired() && has_exceeded_load_limit()) {
                             executor_.get_cache().unload_cells(record, overflow_cell_prefix,
                                                                cell_name_end);
                           }
                         });
}

// U3. Unloads a slice of the turn's records, and returns the work. The loads of the following step
// do not count, so a step that needs more than the limit still completes.
std::size_t SlicedRequests::unload_records() {
  Turn& turn = *turn_;
  CellCache& cache = executor_.get_cache();
  if (turn.unloading_records.empty()) {
    const std::size_t step_count = turn.evaluator.count_completed_steps();
    if (turn.unload_step_count && step_count > *turn.unload_step_count) {
      turn.unload_step_count.reset();
      turn.initial_loaded_bytes = cache.get_loaded_bytes();
    }
    if (!has_exceeded_load_limit() || step_count == turn.unload_step_count.value_or(0)) {
      return 0;
    }
    COVER_BRANCH("U3_records_unloaded");
    turn.unload_step_count = step_count;
    std::ranges::unique_copy(turn.records, std::back_inserter(turn.unloading_records));
    turn.next_unloaded_name = overflow_cell_prefix;
  }
  Record& record = *turn.unloading_records.back();
  const std::size_t old_bytes = record.memory_bytes;
  std::string next_name = cache.unload_cells(record, turn.next_unloaded_name, cell_name_end);
  if (next_name == cell_name_end || next_name == turn.next_unloaded_name) {
    turn.unloading_records.pop_back();
    next_name = overflow_cell_prefix;
  }
  turn.next_unloaded_name = std::move(next_name);
  return cell_lookup_work + std::min((old_bytes - record.memory_bytes) / sizeof(Cell),
                                     2 * environment_.settings.slice_cell_count);
}

// No cell can be released while a store batch with cells of its record is unwritten.
bool SlicedRequests::must_await_store(const Record& record) const {
  const CacheAccount& account = environment_.cache_account;
  const bool is_large_scan = turn_->scan_start.record == &record &&
                             record.memory_bytes > account.max_record_bytes &&
                             account.total_bytes > environment_.memory_budget.get_cache_limit();
  return record.store_batch > account.durable_store_batch &&
         (is_large_scan || environment_.admission.is_cache_overfull());
}

void SlicedRequests::run_timers() {
  if (turn_ && turn_->stage == Turn::Stage::AwaitingStore) {
    turn_->stage = Turn::Stage::Evaluating;
    environment_.work_scheduler.schedule_slice(shard_);
  }
}

std::size_t SlicedRequests::continue_evaluation(std::size_t max_work) {
  Turn& turn = *turn_;
  if (!has_unchanged_records()) {
    COVER_BRANCH("U2_evaluation_restarted");
    turn.stage = Turn::Stage::NeedsAttempt;
    return 0;
  }
  if (const std::size_t work = unload_records()) {
    return work;
  }
  const SliceEnd slice_end = turn.evaluator.run_slice({max_work});
  const std::size_t work = turn.evaluator.get_slice_work();
  environment_.counters.record_work(shard_, turn.evaluator.get_slice_key(), work,
                                    environment_.clock);
  switch (slice_end) {
    case SliceEnd::Complete:
      turn.stage = Turn::Stage::CreatingCells;
      turn.effects = EffectCursor(turn.evaluator.get_evaluation().effects);
      break;
    case SliceEnd::WorkLimit:
      return std::max(work, max_work);
    case SliceEnd::MissingCells:
      if (must_await_store(*turn.evaluator.get_missing_cells().record)) {
        COVER_BRANCH("U3_scan_awaits_store");
        turn.stage = Turn::Stage::AwaitingStore;
        environment_.checkpoint_signals.request_batch_submission();
        break;
      }
      if (turn.evaluator.is_scanning_forwards()) {
        release_passed_cells(turn.evaluator.get_missing_cells());
      }
      executor_.load_cells(turn.evaluator.list_missing_cells(),
                           suspend_for_load(Turn::Stage::Evaluating));
      break;
  }
  return work;
}

// An entry gets all of its versions in one step, most of which would be the insertion of cells.
std::size_t SlicedRequests::create_cells(std::size_t max_work) {
  CellCache& cache = executor_.get_cache();
  const std::size_t work =
      turn_->effects.visit_slice(cache, max_work, [&](const Effect& effect, Record& record) {
        if (!effect.is_slot_range()) {
          cache.get_cell(record, effect.cell_name);
        }
      });
  turn_->stage = turn_->effects.is_at_end() ? Turn::Stage::Evaluated : turn_->stage;
  return work;
}

std::size_t SlicedRequests::run_slice(std::size_t max_work,
                                      const std::function<void(Waiter&)>& run_attempt,
                                      const std::function<void()>& handle_turn_end) {
  using enum Turn::Stage;
  const bool has_old_turn = turn_ != nullptr;
  std::size_t work = 0;
  while (work < max_work && (turn_ || start_turn())) {
    if (Waiter* const waiter = queues_.find_waiter(turn_->waiter_id)) {
      if (turn_->stage == Loading || turn_->stage == AwaitingStore) {
        return work;
      }
      if (turn_->stage == Evaluating || turn_->stage == CreatingCells) {
        work += turn_->stage == Evaluating ? continue_evaluation(max_work - work)
                                           : create_cells(max_work - work);
        continue;
      }
      run_attempt(*waiter);
      work += attempt_work + cell_lookup_work * turn_->operations.size();
      if (turn_->stage == Evaluating || turn_->stage == Loading) {
        continue;
      }
    }
    end_turn();
    handle_turn_end();
    // Another shard may be waiting for the permit.
    if (has_old_turn) {
      break;
    }
  }
  if (turn_ || environment_.fair_queue.has_waiter(WaitReason::Turn, shard_)) {
    environment_.work_scheduler.schedule_slice(shard_);
  }
  return work;
}

}  // namespace tandemkv
