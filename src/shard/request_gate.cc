#include "shard/request_gate.h"

#include "common/instrumentation.h"
#include "common/keys.h"
#include "data/footprint.h"
#include "shard/request_validation.h"
#include "wire/idempotency_record.h"

namespace tandemkv {
namespace {

// Beyond this many writes that wait for capacity in the backlog, the next is refused at once.
constexpr std::size_t max_backlog_waiter_count = 1024;

}  // namespace

void RequestGate::refuse_attempt(const Attempt& attempt, RefusalReason reason) {
  replies_.send_reply(attempt.get_address(), {.kind = ReplyKind::Overloaded,
                                              .is_contended = reason == RefusalReason::Backlog,
                                              .refusal_reason = reason});
}

Waiter* RequestGate::suspend_attempt(Attempt& attempt) {
  if (attempt.waiter == nullptr) {
    if (!admit_attempt(attempt, environment_.admission.admit_waiter(
                                    attempt.request, queues_.get_waiters().size(),
                                    attempt.encoded_request.size()))) {
      return nullptr;
    }
    attempt.waiter =
        &queues_.add_waiter(attempt.connection, attempt.request, attempt.encoded_request);
  }
  attempt.is_waiting = true;
  return attempt.waiter;
}

void RequestGate::await_admission(Attempt& attempt) {
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.admission_queue.push_back(waiter->id);
  }
}

void RequestGate::await_commit(Attempt& attempt, LogIndex index) {
  leader_.expedite_commit(index);
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.commit_queue.emplace(index, waiter->id);
  }
}

void RequestGate::await_lock(Attempt& attempt, const TransactionId& transaction) {
  COVER_BRANCH("T3_request_waits_for_lock");
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.lock_queue.emplace(transaction, waiter->id);
  }
}

void RequestGate::await_time(Attempt& attempt, std::int64_t deadline_ms) {
  COVER_BRANCH("X3_request_waits_for_time");
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.time_queue.emplace(deadline_ms, waiter->id);
    environment_.cluster_clock.request_samples();
  }
}

bool RequestGate::has_backlog_capacity(AdmissionClass admission_class) const {
  return !environment_.admission.check_backlog(
      admission_class, raft_.get_log().get_last_index() - raft_.get_commit_index(),
      executor_.get_pending_bytes(), leader_.get_progress().get_max_pending_bytes());
}

// W3. A deletion may come with an idempotency key or a gateway's record, both of which expire.
bool RequestGate::admit_to_full_disk(const Attempt& attempt) {
  if (std::ranges::none_of(
          attempt.operations,
          [](const Operation& operation) {
            return get_traits(operation.kind).has_flag(OperationTraits::AddsData) &&
                   !is_gateway_record(operation.key) && !is_idempotency_record(operation.key);
          }) ||
      raft_.get_shard() == environment_.metadata_shard) {
    return true;
  }
  COVER_BRANCH("W3_disk_full");
  refuse_attempt(attempt, RefusalReason::DiskFull);
  return false;
}

// At the cap, writes wait in arrival order for commits to free capacity, which paces them.
bool RequestGate::reserve_entry(Attempt& attempt, AdmissionClass admission_class) {
  if (leader_.is_paused()) {
    await_admission(attempt);
    return false;
  }
  const bool is_large = attempt.encoded_request.size() > max_usual_request_bytes;
  if (has_backlog_capacity(admission_class) &&
      (!is_large || environment_.admission.has_large_write_capacity())) {
    return true;
  }
  COVER_BRANCH("B1_backlog_full");
  leader_.expedite_commit(raft_.get_log().get_last_index());
  std::deque<WaiterId>& queue = is_large ? queues_.large_write_queue : queues_.backlog_queue;
  if (queue.size() >= max_backlog_waiter_count) {
    refuse_attempt(attempt, RefusalReason::Backlog);
  } else if (const Waiter* waiter = suspend_attempt(attempt)) {
    queue.push_back(waiter->id);
  }
  return false;
}

bool RequestGate::open_records(Attempt& attempt) {
  const bool is_diverged = raft_.get_condition() == CellCondition::Diverged;
  if (is_diverged || !hash_conflict_.empty() ||
      (attempt.waiter != nullptr && attempt.waiter->has_failed_load)) [[unlikely]] {
    COVER_BRANCH("D1_request_meets_damage");
    if (is_damaged(raft_.get_condition()) && leader_.get_progress().has_successor()) {
      await_admission(attempt);  // The transfer of the leadership redirects it.
    } else {
      replies_.send_reply(attempt.get_address(), {.kind = ReplyKind::Damaged});
    }
    return false;
  }
  std::vector<Record*>& records = environment_.scratch.records;
  const bool is_loaded = executor_.find_records(attempt.operations, records);
  attempt.records = records;
  if (!is_loaded) {
    await_records(attempt);
    return false;
  }
  return enforce_deadlines(attempt);
}

// U2. Without this wait, frequent writes would restart a sliced evaluation for ever.
bool RequestGate::open_records_for_write(Attempt& attempt) {
  if (!open_records(attempt)) {
    return false;
  }
  if (!sliced_requests_.blocks_write(attempt.waiter, attempt.records)) [[likely]] {
    return true;
  }
  COVER_BRANCH("U2_write_waits");
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    sliced_requests_.add_blocked_write(*waiter);
  }
  return false;
}

std::optional<Evaluation> RequestGate::evaluate_attempt(Attempt& attempt, ReadPoint point) {
  const EvaluationInput input{attempt.operations, attempt.records, point, attempt.time.latest_ms};
  if (sliced_requests_.has_turn(attempt.waiter)) [[unlikely]] {
    const std::optional<Evaluation> evaluation = sliced_requests_.take_evaluation(
        input, attempt.request.kind == RequestKind::CausalRead ||
                   attempt.request.kind == RequestKind::StrongRead);
    attempt.is_waiting = !evaluation;
    return evaluation;
  }
  Evaluator& evaluator = environment_.scratch.evaluator;
  executor_.begin_evaluation(evaluator, input);
  const Record* const first_record = attempt.records.front();
  const SliceEnd slice_end = evaluator.run_slice(
      {sliced_requests_.get_immediate_work_limit(first_record), /*must_progress=*/false});
  sliced_requests_.record_immediate_work(evaluator.get_slice_key(), evaluator.get_slice_work());
  switch (slice_end) {
    case SliceEnd::Complete:
      return evaluator.get_evaluation();
    case SliceEnd::MissingCells:
      await_records(attempt, evaluator.list_missing_cells());
      break;
    case SliceEnd::WorkLimit:
      if (const Waiter* waiter = suspend_attempt(attempt)) {
        sliced_requests_.add_waiter(*waiter, attempt.request, first_record,
                                    evaluator.get_slice_key());
      }
      break;
  }
  return std::nullopt;
}

std::optional<std::string_view> RequestGate::read_result_record(Attempt& attempt, LogIndex index) {
  const std::string key = make_result_key(index);
  const std::array read = {Operation{OperationKind::Get, key}};
  const Operations operations = std::exchange(attempt.operations, read);
  const bool is_open = open_records(attempt);
  attempt.operations = operations;
  if (!is_open) {
    return std::nullopt;
  }
  Record& record = *attempt.records.front();
  const Cell* const cell = record.cells.find_cell(result_cell_name);
  // U6: the cache may lack the effects of a committed entry.
  const std::string_view value =
      cell != nullptr ? executor_.get_versions().read_cell(*cell, {}) : "";
  if (value.size() > max_small_result_bytes) {
    COVER_BRANCH("R9_result_record_read");
    return value.substr(1);
  }
  CHECK_INVARIANT(!record.is_complete || (cell != nullptr && cell->is_truncated),
                  "shard={} lacks the result of index={}", raft_.get_shard(), index);
  await_records(attempt, {{&record}});
  return std::nullopt;
}

void RequestGate::await_records(Attempt& attempt, std::vector<CellLoad> loads) {
  COVER_BRANCH("request_waits_for_load");
  if (attempt.waiter == nullptr &&
      !admit_attempt(attempt, environment_.admission.check_load(attempt.request))) {
    return;
  }
  if (Waiter* waiter = suspend_attempt(attempt)) {
    waiter->pins.release_records();
    executor_.load_records(attempt.records, std::move(loads), waiter->pins,
                           [this, id = waiter->id](bool is_loaded) {
                             if (!is_loaded) {
                               queues_.record_failed_load(id);
                             }
                             queues_.ready_queue.push_back(id);
                             environment_.waiter_scheduler.schedule_shard(raft_.get_shard());
                           });
  }
}

bool RequestGate::expire_record(Attempt& attempt, Record& record) {
  if (!reserve_entry(attempt, AdmissionClass::Control)) {
    return false;
  }
  const Log& log = raft_.get_log();
  // Beyond the quota, commits pace the deletions of many records.
  ExpiryStep step;
  if ((sliced_requests_.has_quota() &&
       attempt.expiry_work < 4 * environment_.slice_scheduler.get_slice_work()) ||
      log.get_last_index() == raft_.get_commit_index()) {
    step = executor_.expire_record(record);
    attempt.expiry_work += step.work;
    sliced_requests_.record_immediate_work(record.get_key(), step.work);
  }
  if (!step.missing_cells.empty()) {
    await_records(attempt, std::move(step.missing_cells));
  } else if (!step.is_last) {
    await_commit(attempt, log.get_last_index());
  }
  return step.is_last;
}

// X3: no request runs on a record whose deadline may have passed.
bool RequestGate::enforce_deadlines(Attempt& attempt) {
  attempt.time = environment_.cluster_clock.get_bounds();
  if (!attempt.time.is_precise && has_time_to_live(attempt.operations)) {
    await_time(attempt, 0);
    return false;
  }
  for (Record* record : attempt.records) {
    // The replacement of a record may have expired too.
    while (executor_.is_expired(*record)) {
      if (!expire_record(attempt, *record)) {
        return false;
      }
    }
    const std::optional<std::int64_t> deadline = executor_.get_deadline(*record);
    if (!deadline || *deadline > attempt.time.latest_ms) {
      continue;
    }
    if (const TransactionId* transaction = executor_.find_lock(*record)) {
      // Parts of transactions that waited could deadlock, so evaluate_write gives them Conflict.
      if (waits_for_locks(attempt.request)) {
        await_lock(attempt, *transaction);
        return false;
      }
    } else {
      await_time(attempt, *deadline);
      return false;
    }
  }
  return true;
}

}  // namespace tandemkv
