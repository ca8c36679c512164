#include "shard/request/request_gate.h"

#include <cstdlib>

#include "common/instrumentation.h"
#include "common/keys.h"
#include "data/footprint.h"

namespace tandemkv {
namespace {

std::size_t count_record_bytes(std::span<Record* const> records) {
  std::size_t byte_count = 0;
  const Record* previous_record = nullptr;
  for (const Record* record : records) {
    byte_count += std::exchange(previous_record, record) != record ? record->memory_bytes : 0;
  }
  return byte_count;
}

// U3: a waiter keeps all that it has loaded, and only a turn releases cells.
bool exceeds_load_limit(const Attempt& attempt) {
  constexpr std::size_t max_loaded_bytes = 8 * RecordStore::max_load_bytes;
  return attempt.waiter != nullptr && attempt.waiter->initial_record_bytes &&
         count_record_bytes(attempt.records) >
             *attempt.waiter->initial_record_bytes + max_loaded_bytes;
}

bool has_changed_key_prefix(const PendingVersions& versions, Operations operations) {
  return std::ranges::any_of(operations, [&](const Operation& operation) {
    return covers_key_prefix(operation) &&
           versions.read_key_prefix_version(operation.field) != operation.value;
  });
}

constexpr std::uint32_t max_short_timeout_ms = 2000;  // G4: twice a shortened lease.

// G4, T7: the holder of a lease may need a record that such a part's transaction has locked.
// Without any wait, the part would meet one lease after another.
bool has_exhausted_short_wait(const Attempt& attempt, Instant now) {
  constexpr std::uint32_t min_lease_wait_ms = 50;
  const ClientRequest& request = attempt.request;
  return request.is_transaction_part() &&
         (!request.waits_for_lock || request.max_lock_wait_ms != 0) && attempt.waiter != nullptr &&
         now >= attempt.waiter->arrival_time + std::chrono::milliseconds(std::max(
                                                   min_lease_wait_ms, request.max_lock_wait_ms));
}

// T7: a client estimates the cluster time from its last ShardInfo. With a late estimate, its
// transactions would precede all others until the next one. An old transaction only costs a frame.
bool is_far_from_present(std::int64_t start_time_us, const TimeBounds& time) {
  constexpr std::int64_t max_error_ms = 250;
  return time.is_precise && std::abs(start_time_us / 1000 - time.latest_ms) > max_error_ms;
}

// X9: of the deadlines that the attempt's records have, and of those that it counts from the
// present.
std::int64_t find_min_time_to_live_ms(const Attempt& attempt, const Executor& executor) {
  std::int64_t time_to_live_ms = INT64_MAX;
  for (const Record* record : attempt.records) {
    if (const std::optional<std::int64_t> deadline = executor.get_deadline(*record)) {
      time_to_live_ms = std::min(time_to_live_ms, *deadline - attempt.time.latest_ms);
    }
  }
  for (const Operation& operation : attempt.operations) {
    if (operation.kind == OperationKind::ExpireAfter && needs_cluster_time(operation)) {
      time_to_live_ms = std::min(time_to_live_ms, operation.integer);
    }
  }
  return time_to_live_ms;
}

}  // namespace

void RequestGate::refuse_request(ReplyAddress address, RefusalReason reason) {
  replies_.send_reply(address, {.kind = ReplyKind::Overloaded,
                                .is_contended = reason == RefusalReason::Backlog,
                                .refusal_reason = reason});
}

AdmissionResult RequestGate::request_admission(Attempt& attempt, const Demand& demand) {
  return environment_.admission.reserve_capacity(
      demand, {.connection = attempt.connection,
               .request = attempt.request,
               .request_bytes = attempt.encoded_request.size(),
               .operations = attempt.operations,
               .arrival_time = attempt.waiter != nullptr ? attempt.waiter->arrival_time
                                                         : environment_.clock.get_time(),
               .charged_cost = attempt.charged_cost,
               .state = executor_.get_latest(),
               .backlog = demand.entry ? get_backlog() : ShardBacklog(),
               .held_count = demand.holds_request ? queues_.get_waiters().size()
                                                  : replies_.count_held_replies(),
               .is_out_of_space = demand.entry && leader_.get_progress().is_out_of_space() &&
                                  raft_.get_shard() != environment_.shards.get_metadata_shard()});
}

Waiter* RequestGate::suspend_attempt(Attempt& attempt, bool loads_records) {
  if (attempt.waiter == nullptr) {
    const AdmissionResult admission_result =
        request_admission(attempt, {.holds_request = true, .loads_records = loads_records});
    if (const auto* exhausted_resource = std::get_if<RefusalReason>(&admission_result)) {
      refuse_request(attempt.get_address(), *exhausted_resource);
      return nullptr;
    }
    attempt.waiter = &queues_.add_waiter(attempt.connection, attempt.request,
                                         attempt.encoded_request, attempt.operations.size());
    attempt.waiter->arrival_stamp = environment_.cluster_clock.stamp_arrival();
  }
  attempt.is_waiting = true;
  attempt.waiter->charged_cost = attempt.charged_cost;
  return attempt.waiter;
}

void RequestGate::await_admission(Attempt& attempt) {
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.admission_queue.push_back(waiter->id);
  }
}

void RequestGate::await_key_page(Attempt& attempt) {
  if (const Waiter* waiter = suspend_attempt(attempt, /*loads_records=*/true)) {
    queues_.scan_queue.push_back(waiter->id);
    environment_.work_scheduler.schedule_slice(raft_.get_shard());
  }
}

void RequestGate::await_commit(Attempt& attempt, LogIndex index) {
  leader_.expedite_commit(index);
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.commit_queue.emplace(index, waiter->id);
  }
}

bool RequestGate::await_lock(Attempt& attempt, const Blocker& blocker, Operations footprint) {
  const ClientRequest& request = attempt.request;
  if (locks_.must_yield(request, attempt.waiter, blocker)) {
    return false;
  }
  COVER_BRANCH("T3_request_waits_for_lock");
  if (request.start_time_us != 0 && !locks_.has_waited(attempt.waiter) &&
      is_far_from_present(request.start_time_us, environment_.cluster_clock.get_bounds())) {
    COVER_BRANCH("T7_client_time_corrected");
    replies_.send_shard_info(attempt.connection);
  }
  if (const Waiter* waiter = suspend_attempt(attempt);
      waiter != nullptr &&
      locks_.add_lock_wait(*waiter, request, blocker, footprint,
                           /*replaces_footprint=*/footprint.data() != attempt.operations.data())) {
    COVER_BRANCH("T12_prepare_is_next");
    replies_.send_reply(attempt.get_address(), {.kind = ReplyKind::Dequeued});
  }
  return true;
}

bool RequestGate::await_additions(Attempt& attempt) {
  COVER_BRANCH("T11_addition_waits_near_overflow");
  const std::vector<Operation> footprint = add_record_reads(attempt.operations);
  return await_lock(attempt, *executor_.get_latest().get_locks().find_conflict(footprint),
                    footprint);
}

void RequestGate::await_time(Attempt& attempt, std::int64_t deadline_ms) {
  COVER_BRANCH("X3_request_waits_for_time");
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.time_queue.emplace(deadline_ms, waiter->id);
    environment_.cluster_clock.request_samples();
    if (environment_.cluster_clock.needs_confirmation()) {
      replies_.send_shard_info(waiter->connection);  // Its advice explains the coming timeout.
    }
  }
}

bool RequestGate::confirm_time(Attempt& attempt) {
  ClusterClock& cluster_clock = environment_.cluster_clock;
  if (cluster_clock.has_only_own_clock()) {
    return true;
  }
  const ClientRequest& request = attempt.request;
  attempt.may_use_time_bound = is_causal(request.kind);
  if (attempt.waiter != nullptr &&
      cluster_clock.is_time_confirmed(attempt.time.latest_ms,
                                      attempt.waiter->arrival_stamp.sequence)) {
    attempt.anchor = cluster_clock.make_anchor(attempt.time, attempt.waiter->arrival_stamp);
    return true;
  }
  if (attempt.may_use_time_bound &&
      cluster_clock.is_confirmed_by_client(attempt.time, request.time_bound_ms,
                                           request.machine_id) &&
      (request.kind == RequestKind::CausalRead ||
       find_min_time_to_live_ms(attempt, executor_) >
           cluster_clock.get_max_hidden_suspension_ms(raft_.get_last_view().get_voter_count()))) {
    COVER_BRANCH("X9_time_bound_accepted");
    return true;
  }
  COVER_BRANCH("X7_request_waits_for_samples");
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.confirmation_queue.emplace(waiter->arrival_stamp.sequence, waiter->id);
    cluster_clock.request_confirmation(waiter->arrival_stamp.sequence);
  }
  return false;
}

void RequestGate::await_capacity(Attempt& attempt, FairQueue::Item item) {
  if (Waiter* waiter = suspend_attempt(attempt)) {
    item.waiter_id = waiter->id;
    waiter->ticket.emplace(environment_.fair_queue, item);
    // A queue of large requests would keep more than the cache holds.
    if (item.reason == WaitReason::Turn || item.reason == WaitReason::LargeBacklog) {
      waiter->pins.release_records();
    }
  }
}

bool RequestGate::admit_demand(Attempt& attempt, const Demand& demand) {
  if (demand.entry && leader_.is_paused()) {
    await_admission(attempt);
    return false;
  }
  // Its entry was admitted when its turn began. The cells that it has created since then may fill
  // the cache, in every repetition.
  if (demand.entry && sliced_requests_.has_evaluation(attempt.waiter)) [[unlikely]] {
    return true;
  }
  const AdmissionResult admission_result = request_admission(attempt, demand);
  if (const auto* exhausted_resource = std::get_if<RefusalReason>(&admission_result)) [[unlikely]] {
    refuse_request(attempt.get_address(), *exhausted_resource);
  } else if (const auto* item = std::get_if<FairQueue::Item>(&admission_result)) [[unlikely]] {
    if (item->reason == WaitReason::Share) {
      ++environment_.counters.postponed_requests;
    } else {
      leader_.expedite_commit(raft_.get_log().get_last_index());
    }
    await_capacity(attempt, *item);
    if (attempt.is_waiting) {
      attempt.waiter->entry_bytes = demand.entry_bytes;
    }
  }
  return std::holds_alternative<Admitted>(admission_result);
}

void RequestGate::refuse_for_damage(Attempt& attempt) {
  if (is_damaged(raft_.get_condition()) && leader_.get_progress().has_successor()) {
    await_admission(attempt);  // The transfer of the leadership redirects it.
  } else {
    replies_.send_reply(attempt.get_address(), {.kind = ReplyKind::Damaged});
  }
}

bool RequestGate::refuse_damaged_records(Attempt& attempt) {
  const bool is_diverged = raft_.get_condition() == CellCondition::Diverged;
  if (is_diverged || meets_hash_mismatch(attempt) ||
      (attempt.waiter != nullptr && attempt.waiter->has_failed_load)) [[unlikely]] {
    COVER_BRANCH("D1_request_meets_damage");
    refuse_for_damage(attempt);
    return true;
  }
  return false;
}

// The lock keeps the records from expiring (X3), so their deadlines do not matter.
bool RequestGate::open_added_fields(Attempt& attempt, std::string_view prepared_effects) {
  const std::vector<Operation> reads = list_added_fields(prepared_effects);
  if (reads.empty()) [[likely]] {
    return true;
  }
  attempt.operations = reads;
  const bool is_refused = refuse_damaged_records(attempt);
  attempt.operations = {};
  if (is_refused) {
    return false;
  }
  std::vector<Record*>& records = environment_.scratch.records;
  const std::size_t unloaded_count = executor_.find_records(reads, records);
  attempt.records = records;
  std::vector<CellLoad> loads;
  std::string name;
  for (std::size_t index = 0; index < reads.size(); ++index) {
    const Cell* const cell =
        records[index]->cells.find_cell(make_field_cell_name(name, reads[index].field));
    if (!executor_.get_cache().is_loaded(*records[index], name) ||
        (cell != nullptr && cell->is_truncated)) {
      loads.push_back({records[index], name, /*max_cell_count=*/1});
    }
  }
  if (unloaded_count == 0 && loads.empty()) {
    return true;
  }
  COVER_BRANCH("T11_decision_waits_for_load");
  await_records(attempt, unloaded_count == 0 ? std::move(loads) : std::vector<CellLoad>());
  return false;
}

bool RequestGate::open_records(Attempt& attempt) {
  if (refuse_damaged_records(attempt)) {
    return false;
  }
  std::vector<Record*>& records = environment_.scratch.records;
  const std::size_t unloaded_count = executor_.find_records(attempt.operations, records);
  attempt.records = records;
  if (unloaded_count > 0) {
    await_first_loads(attempt, unloaded_count);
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

// G4. No request times out for a lease: it passes one after half of its timeout.
bool RequestGate::await_lease(Attempt& attempt, LeaseId lease, Operations footprint) {
  constexpr Duration tick_margin = std::chrono::milliseconds(40);
  const Instant now = environment_.clock.get_time();
  const Instant arrival_time = attempt.waiter != nullptr ? attempt.waiter->arrival_time : now;
  const std::chrono::milliseconds timeout(std::min(attempt.request.timeout_ms, max_leader_wait_ms));
  if (now + tick_margin >= arrival_time + timeout / 2 ||
      sliced_requests_.has_turn(attempt.waiter)) {
    return false;
  }
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    locks_.add_lease_wait(*waiter, lease, footprint,
                          /*requests_lease=*/attempt.request.kind == RequestKind::StrongRead);
  }
  return true;
}

bool RequestGate::update_lease(Attempt& attempt) {
  const Operation& operation = attempt.operations.front();
  const Instant now = environment_.clock.get_time();
  if (operation.value.empty()) {
    locks_.release_lease(operation.integer);
    return true;
  }
  // K5: its holder leases all shards at once, so a wait could deadlock.
  if (operation.kind == OperationKind::GetKeyPrefixVersion) {
    locks_.get_leases().add_lease(operation.integer, attempt.operations, now);
    return true;
  }
  std::vector<Operation> writes;
  for (const Operation& read : attempt.operations) {
    writes.push_back({OperationKind::DeleteRecord, read.key});
  }
  LeaseId lease = locks_.get_leases().find_other_lease(attempt.operations, now);
  lease = lease != 0 ? lease : locks_.find_awaited_lease(attempt.waiter, writes);
  if (lease != 0) {
    return !await_lease(attempt, lease, writes);
  }
  // It waits for read locks too, as a write does. Their transactions may wait for its next lease.
  if (const TransactionId* transaction = executor_.get_latest().get_locks().find_conflict(writes);
      transaction != nullptr && !locks_.is_lock_overdue(*transaction)) {
    return !await_lock(attempt, *transaction, writes);
  }
  locks_.get_leases().add_lease(operation.integer, attempt.operations, now);
  return true;
}

std::optional<Evaluation> RequestGate::evaluate_attempt(Attempt& attempt, ReadPoint point) {
  const ClientRequest& request = attempt.request;
  if (request.kind == RequestKind::StrongRead) {
    if (const Operation& first = attempt.operations.front();
        (first.kind == OperationKind::GetVersion ||
         first.kind == OperationKind::GetKeyPrefixVersion) &&
        first.integer != 0 && !update_lease(attempt)) {
      return std::nullopt;
    }
  } else if (!locks_.get_leases().is_empty() && request.kind != RequestKind::CausalRead)
      [[unlikely]] {
    // A read-only part waits too, since the holder's commit would wait for its lock.
    const LeaseId lease =
        locks_.get_leases().find_other_lease(attempt.operations, environment_.clock.get_time());
    // It cannot outwait a long lease, whether it makes many short waits or one on each shard.
    if (lease != 0 && request.timeout_ms <= max_short_timeout_ms) {
      locks_.get_leases().shorten_leases(attempt.operations);
    }
    if (lease != 0 && has_exhausted_short_wait(attempt, environment_.clock.get_time())) {
      return Evaluation{.outcome = ErrorCode::Conflict, .has_ineffective_mutation = true};
    }
    if (lease != 0 && await_lease(attempt, lease, attempt.operations)) {
      return std::nullopt;
    }
    if (lease != 0) {
      locks_.get_leases().shorten_leases(attempt.operations);
    }
  }
  // T3: overlapping locks would otherwise starve the preceding request. That may wait for a lock
  // whose transaction waits for a lease, so the lease's holder passes it.
  if (attempt.request.kind == RequestKind::Prepare &&
      !locks_.get_leases().has_own_lease(attempt.operations, environment_.clock.get_time())) {
    if (const WaiterId preceding_id =
            locks_.find_preceding_waiter(request, attempt.operations, attempt.waiter)) {
      COVER_BRANCH("T3_prepare_waits_for_waiter");
      if (await_lock(attempt, preceding_id)) {
        return std::nullopt;
      }
      return Evaluation{.outcome = ErrorCode::Conflict, .has_ineffective_mutation = true};
    }
  }
  const EvaluationInput input{attempt.operations, attempt.records, point, attempt.time.latest_ms};
  if (sliced_requests_.has_turn(attempt.waiter)) [[unlikely]] {
    const std::optional<Evaluation> evaluation = sliced_requests_.take_evaluation(
        input, attempt.request.kind == RequestKind::CausalRead ||
                   attempt.request.kind == RequestKind::StrongRead);
    attempt.is_waiting = !evaluation;
    // K3: U2 restarts an evaluation only for a write to one of its own records.
    if (evaluation && evaluation->outcome == ErrorCode::Ok &&
        has_changed_key_prefix(executor_.get_versions(), attempt.operations)) {
      COVER_BRANCH("K3_prefix_changed_during_slices");
      return Evaluation{.outcome = ErrorCode::Conflict, .has_ineffective_mutation = true};
    }
    return evaluation;
  }
  Evaluator& evaluator = environment_.scratch.evaluator;
  executor_.begin_evaluation(evaluator, input);
  const Record* const first_record = attempt.records.front();
  WorkScheduler& scheduler = environment_.work_scheduler;
  const SliceEnd slice_end = evaluator.run_slice(
      {scheduler.get_immediate_work_limit(first_record), /*must_progress=*/false});
  scheduler.record_immediate_work(evaluator.get_slice_work());
  environment_.counters.record_work(raft_.get_shard(), evaluator.get_slice_key(),
                                    evaluator.get_slice_work(), environment_.clock);
  switch (slice_end) {
    case SliceEnd::Complete:
      return evaluator.get_evaluation();
    case SliceEnd::MissingCells:
      if (exceeds_load_limit(attempt)) {
        await_turn(attempt, evaluator.get_slice_key());
      } else {
        await_records(attempt, evaluator.list_missing_cells());
      }
      break;
    case SliceEnd::WorkLimit:
      await_turn(attempt, evaluator.get_slice_key());
      break;
  }
  return std::nullopt;
}

std::optional<std::string_view> RequestGate::read_result_record(Attempt& attempt, LogIndex index) {
  const std::string key = make_result_key(index, executor_.get_latest().get_split().range);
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

void RequestGate::await_turn(Attempt& attempt, std::string_view key) {
  FairQueue::Item item = FairQueue::make_item(WaitReason::Turn, attempt.connection, attempt.request,
                                              attempt.encoded_request.size());
  item.key_hash = hash_bytes(key);
  await_capacity(attempt, item);
  COVER_BRANCH("U1_request_sliced");
  ++environment_.counters.sliced_requests;
  environment_.work_scheduler.record_sliced_request(attempt.records.front());
  environment_.work_scheduler.schedule_slice(raft_.get_shard());
}

void RequestGate::await_first_loads(Attempt& attempt, std::size_t record_count) {
  if (sliced_requests_.has_turn(attempt.waiter)) {
    COVER_BRANCH("U1_turn_loads_records");
    attempt.is_waiting = true;
    sliced_requests_.load_records(attempt.records, attempt.waiter->pins);
  } else if (!environment_.work_scheduler.may_load_at_once(record_count)) {
    await_turn(attempt, attempt.records.front()->get_key());
  } else {
    await_records(attempt);
  }
}

void RequestGate::await_records(Attempt& attempt, std::vector<CellLoad> loads) {
  // U3: what is loaded into such a record stays in the cache until the store has written it.
  const auto is_unstored = [&](const Record* record) {
    return record->is_dirty || record->store_batch > environment_.cache_account.durable_store_batch;
  };
  if (environment_.admission.is_cache_overfull() &&
      std::ranges::any_of(attempt.records, is_unstored)) [[unlikely]] {
    COVER_BRANCH("U3_load_awaits_store");
    // It has no cost, so it resumes at the next tick.
    await_capacity(attempt, FairQueue::make_item(WaitReason::Share, attempt.connection,
                                                 attempt.request, attempt.encoded_request.size()));
    if (attempt.is_waiting) {
      attempt.waiter->pins.release_records();
    }
    return;
  }
  COVER_BRANCH("request_waits_for_load");
  if (Waiter* waiter = suspend_attempt(attempt, /*loads_records=*/true)) {
    if (!waiter->initial_record_bytes) {
      waiter->initial_record_bytes = count_record_bytes(attempt.records);
    }
    waiter->pins.release_records();
    executor_.load_records(attempt.records, std::move(loads), waiter->pins,
                           [this, id = waiter->id](bool is_loaded) {
                             if (!is_loaded) {
                               queues_.record_failed_load(id);
                             }
                             queues_.ready_queue.push_back(id);
                             environment_.work_scheduler.schedule_waiters(raft_.get_shard());
                           });
  }
}

bool RequestGate::expire_record(Attempt& attempt, Record& record) {
  if (!reserve_capacity(attempt, {.entry = AdmissionClass::Control})) {
    return false;
  }
  const Log& log = raft_.get_log();
  // Beyond the quota, commits pace the deletions of many records.
  ExpiryStep step;
  if (environment_.work_scheduler.has_quota() || log.get_last_index() == raft_.get_commit_index()) {
    step = executor_.expire_record(record);
    environment_.work_scheduler.charge_quota(step.work);
    environment_.counters.record_work(raft_.get_shard(), record.get_key(), step.work,
                                      environment_.clock);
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
  const std::ptrdiff_t deadline_count = count_times_to_live(attempt.operations);
  if (deadline_count > 0 && attempt.waiter == nullptr) {
    // So deletion keeps up with any rate of creation, and a mass expiry costs the players little.
    environment_.work_scheduler.charge_activity(Activity::Expiry, -2 * deadline_count);
  }
  attempt.time = environment_.cluster_clock.get_bounds();
  attempt.depends_on_time = needs_cluster_time(attempt.operations);
  if (attempt.depends_on_time && !attempt.time.is_precise) {
    await_time(attempt, 0);
    return false;
  }
  for (Record* record : attempt.records) {
    if (record->find_deadline() == nullptr) [[likely]] {
      continue;
    }
    // The replacement of a record may have expired too.
    while (executor_.is_expired(*record)) {
      if (!expire_record(attempt, *record)) {
        return false;
      }
    }
    const std::optional<std::int64_t> deadline = executor_.get_deadline(*record);
    if (!deadline) {
      executor_.queue_unassigned_key(*record);
      attempt.depends_on_time |= executor_.find_key_time_to_live(*record) &&
                                 std::ranges::any_of(attempt.operations, reads_deadline);
      continue;
    }
    attempt.depends_on_time = true;
    if (*deadline > attempt.time.latest_ms) {
      continue;
    }
    if (const TransactionId* transaction = executor_.find_lock(*record)) {
      // A part that may not wait gets Conflict from Executor::find_transaction_conflict.
      if (await_lock(attempt, *transaction)) {
        return false;
      }
    } else {
      await_time(attempt, *deadline);
      return false;
    }
  }
  return !attempt.depends_on_time || confirm_time(attempt);
}

}  // namespace tandemkv
