#include "shard/sliced_requests.h"

#include <algorithm>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// Of a run from the top, without the evaluation.
constexpr std::size_t attempt_work = 64;

std::size_t count_record_changes(std::span<Record* const> records) {
  const Record* previous_record = nullptr;
  return static_cast<std::size_t>(std::ranges::count_if(records, [&](const Record* record) {
    return std::exchange(previous_record, record) != record;
  }));
}

}  // namespace

void SlicedRequests::Turn::set_watched(bool is_watched) const {
  for (Record* record : records) {
    record->is_watched = is_watched;
  }
}

std::size_t SlicedRequests::get_immediate_work_limit(const Record* first_record) {
  const SliceScheduler& scheduler = environment_.slice_scheduler;
  if (std::exchange(quota_iteration_, scheduler.get_iteration_number()) !=
      scheduler.get_iteration_number()) {
    used_quota_ = 0;
    sliced_record_ = nullptr;
  }
  // In a burst of large requests for one record, each would waste the work of a small one.
  if (first_record != nullptr && first_record == sliced_record_) {
    return get_small_work() / 8;
  }
  const std::size_t quota = scheduler.get_slice_work();
  return std::max(quota - std::min(used_quota_, quota), get_small_work());
}

void SlicedRequests::record_immediate_work(std::string_view key, std::size_t work) {
  used_quota_ += work > get_small_work() ? work : 0;
  environment_.counters.record_work(shard_, key, work, environment_.clock);
}

void SlicedRequests::add_waiter(const Waiter& waiter, const ClientRequest& request,
                                const Record* first_record, std::string_view key) {
  sliced_record_ = first_record;
  COVER_BRANCH("U1_request_sliced");
  ++environment_.counters.sliced_requests;
  // The other parts of a transaction hold locks while this one waits.
  const bool is_in_transaction =
      request.kind == RequestKind::Prepare || !request.participants.empty();
  const std::chrono::milliseconds max_delay(
      is_in_transaction ? 0 : std::min(request.timeout_ms, max_leader_wait_ms) / 2);
  queue_request({waiter.id, waiter.connection, hash_bytes(key), waiter.arrival_time + max_delay});
}

void SlicedRequests::queue_request(const QueuedRequest& request) {
  queued_requests_.emplace(request.waiter_id, request);
  connection_queue_.push_item(request.connection, request.waiter_id);
  key_queue_.push_item(request.key_hash, request.waiter_id);
  environment_.slice_scheduler.schedule_shard(shard_);
}

// U7 causes no refusal: it leaves half of the memory and of the queue for other waiters.
bool SlicedRequests::may_postpone_requests() const {
  const MemoryBudget& budget = environment_.memory_budget;
  return environment_.stall_pacer.is_busy() && !budget.is_half_full(MemoryPool::WaitingRequests) &&
         !budget.is_half_full(MemoryPool::LargeWaitingRequests) &&
         queues_.get_waiters().size() < environment_.settings.max_shard_waiting_requests / 2;
}

bool SlicedRequests::postpone_request(const QueuedRequest& request) {
  const Instant start_time = std::min(environment_.stall_pacer.get_resume_time(request.connection),
                                      request.latest_start_time);
  if (start_time <= environment_.clock.get_time() || !may_postpone_requests()) {
    return false;
  }
  ++environment_.counters.postponed_requests;
  postponed_requests_.emplace(start_time, request);
  return true;
}

void SlicedRequests::resume_postponed_requests() {
  for (auto item = postponed_requests_.begin();
       item != postponed_requests_.end() &&
       (item->first <= environment_.clock.get_time() || !may_postpone_requests());
       item = postponed_requests_.erase(item)) {
    queue_request(item->second);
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
  const Waiter& waiter = *queues_.find_waiter(turn.waiter_id);
  const std::size_t reply_bytes = evaluation.result_buffer != nullptr
                                      ? turn.excess_work * bytes_per_work_unit
                                      : evaluation.result.size();
  environment_.stall_pacer.record_request(
      waiter.connection, turn.operations.size(), count_record_changes(turn.records),
      waiter.encoded_request.size() + evaluation.effects.size() + reply_bytes,
      environment_.clock.get_time());
  return evaluation;
}

std::optional<Evaluation> SlicedRequests::take_evaluation(const EvaluationInput& input,
                                                          bool is_read) {
  Turn& turn = *turn_;
  if (turn.stage == Turn::Stage::Evaluated && has_unchanged_records()) {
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
  turn.reads_latest_state = input.point.snapshot_index == ReadPoint().snapshot_index;
  turn.change_count = executor_.count_watched_changes(turn.reads_latest_state);
  turn.stage = Turn::Stage::Evaluating;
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
  if (queued_requests_.empty()) {
    return false;
  }
  SliceScheduler::Permit permit = environment_.slice_scheduler.acquire_permit();
  if (!permit) {
    return false;
  }
  const auto is_live = [&](WaiterId id) {
    const auto item = queued_requests_.extract(id);
    return !item.empty() && queues_.find_waiter(id) != nullptr && !postpone_request(item.mapped());
  };
  is_key_turn_ = !is_key_turn_;
  const std::optional<WaiterId> id =
      is_key_turn_ ? key_queue_.pop_item(is_live) : connection_queue_.pop_item(is_live);
  if (queued_requests_.empty()) {
    key_queue_ = {};
    connection_queue_ = {};
  }
  if (id) {
    turn_ = std::make_shared<Turn>();
    turn_->waiter_id = *id;
    turn_->permit = std::move(permit);
  }
  return id.has_value();
}

void SlicedRequests::end_turn() {
  queues_.ready_queue.insert(queues_.ready_queue.end(), turn_->blocked_writes.begin(),
                             turn_->blocked_writes.end());
  turn_.reset();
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

std::size_t SlicedRequests::continue_evaluation(std::size_t max_work) {
  Turn& turn = *turn_;
  if (!has_unchanged_records()) {
    COVER_BRANCH("U2_evaluation_restarted");
    turn.stage = Turn::Stage::NeedsAttempt;
    return 0;
  }
  const SliceEnd slice_end = turn.evaluator.run_slice({max_work});
  const std::size_t work = turn.evaluator.get_slice_work();
  turn.excess_work +=
      work - std::min(work, std::max(max_work, value_part_bytes / bytes_per_work_unit));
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
      turn.stage = Turn::Stage::Loading;
      release_passed_cells(turn.evaluator.get_missing_cells());
      executor_.load_cells(turn.evaluator.list_missing_cells(),
                           [this, lifetime = std::weak_ptr(turn_)](bool is_loaded) {
                             if (lifetime.expired()) {
                               return;
                             }
                             if (!is_loaded) {
                               queues_.record_failed_load(turn_->waiter_id);
                             }
                             turn_->stage =
                                 is_loaded ? Turn::Stage::Evaluating : Turn::Stage::NeedsAttempt;
                             environment_.slice_scheduler.schedule_shard(shard_);
                           });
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
      if (turn_->stage == Loading) {
        return work;
      }
      if (turn_->stage == Evaluating || turn_->stage == CreatingCells) {
        work += turn_->stage == Evaluating ? continue_evaluation(max_work - work)
                                           : create_cells(max_work - work);
        continue;
      }
      run_attempt(*waiter);
      work += attempt_work + cell_lookup_work * turn_->operations.size();
      if (turn_->stage == Evaluating) {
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
  if (turn_ || !queued_requests_.empty()) {
    environment_.slice_scheduler.schedule_shard(shard_);
  }
  return work;
}

}  // namespace tandemkv
