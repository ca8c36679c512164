#include "shard/request/request_rules.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "common/instrumentation.h"
#include "data/footprint.h"
#include "shard/recovery/fast_reply_check.h"
#include "shard/request/key_page.h"
#include "shard/request/request_validation.h"
#include "shard/request/transaction_parts.h"
#include "wire/fast_path.h"
#include "wire/request_checksum.h"

namespace tandemkv {
namespace {

constexpr Duration max_prepare_hold = std::chrono::milliseconds(20);
constexpr Duration prepare_hold_interval = 10 * max_prepare_hold;
// After the first of these, the queued discards follow the shard's next write.
constexpr Duration min_discard_delay = std::chrono::milliseconds(40);
constexpr Duration max_discard_delay = std::chrono::milliseconds(240);
constexpr std::size_t max_queued_discard_count = 256;
constexpr Demand held_reply{.holds_reply = true};
constexpr Demand control_entry{.entry = AdmissionClass::Control};

ClientReply make_reply(ReplyKind kind, const Attempt& attempt, const Evaluation& evaluation,
                       LogIndex index = 0) {
  return {.kind = kind,
          .index = index,
          .outcome = evaluation.outcome,
          .result = evaluation.result,
          .depends_on_time = attempt.may_use_time_bound,
          .anchor_ms = attempt.anchor.time_ms,
          .anchor_age_ms = attempt.anchor.age_ms};
}

// T3, X10: returns a transaction whose decision may change the result of a read, or null.
const TransactionId* find_read_conflict(const LockTable& locks, Operations operations) {
  return !locks.is_empty() && std::ranges::any_of(operations, reads_deadline)
             ? locks.find_conflict(make_lock_footprint(operations))
             : locks.find_conflict(operations);
}

// Returns Demand::entry_bytes. The entry of a read-only part has no large result (T5).
std::size_t get_expanded_entry_bytes(const Attempt& attempt, const Evaluation& evaluation) {
  const std::size_t entry_bytes =
      evaluation.effects.size() + (attempt.request.is_read_only ? 0 : evaluation.result.size());
  return entry_bytes > 2 * attempt.encoded_request.size() + kibibyte ? entry_bytes : 0;
}

}  // namespace

void RequestRules::run_attempt(Attempt& attempt) {
  const ClientRequest& request = attempt.request;
  if (!leader_.admit_epoch(request.epoch) || !leader_.is_serving()) {
    gate_.await_admission(attempt);
    return;
  }
  if (const UnreplayedRequests& unreplayed = latest_.get_unreplayed();
      !unreplayed.is_empty() && unreplayed.blocks_request(request, attempt.operations))
      [[unlikely]] {
    COVER_BRANCH("D7_request_refused");
    gate_.refuse_for_damage(attempt);
    return;
  }
  // R2: nothing may follow a causal write that a failover has lost.
  if (request.dependency.is_set() && !log_.has_position(request.dependency)) {
    COVER_BRANCH("R2_rolled_back");
    ++environment_.counters.rolled_back_replies;
    replies_.send_reply(
        attempt.get_address(),
        {.kind = ReplyKind::RolledBack, .index = log_.get_last_index_of(request.dependency.term)});
    return;
  }
  if (const Position completion = request.fast_completion;
      completion.index > raft_.get_commit_index() && log_.has_position(completion) &&
      !absl::c_linear_search(completed_indexes_, completion.index)) {
    completed_indexes_.push_back(completion.index);
  }
  switch (request.kind) {
    case RequestKind::CausalRead:
      return run_causal_read(attempt);
    case RequestKind::StrongRead:
      return run_strong_read(attempt);
    case RequestKind::CausalWrite:
    case RequestKind::StrongWrite:
    case RequestKind::Prepare:
      run_write(attempt);
      return append_old_discards(min_discard_delay);
    case RequestKind::Flush:
      return run_flush(attempt);
    case RequestKind::Cancel:
      return run_cancel(attempt);
    case RequestKind::Fence:
      return run_fence(attempt);
    case RequestKind::CommitTransaction:
    case RequestKind::AbortTransaction:
      return run_decision(attempt);
    case RequestKind::ConfirmRelease:
      return run_confirmation(attempt);
    case RequestKind::DiscardResults:
      return run_discard(attempt);
    case RequestKind::CloseClient:
      return executor_.add_closed_client(request.id.client);
    case RequestKind::Subscribe:
      return refuse_for_role(attempt) ? void() : handle_subscription_(attempt);
    case RequestKind::DeferCancellation:
      return locks_.get_deferrals().add_deferral(attempt.connection, request);
    case RequestKind::ReadTime:
    case RequestKind::Witness:
    case RequestKind::Probe:
      break;
  }
  CHECK_INVARIANT(false, "a request of kind={} is not for a leader", request.kind);
}

void RequestRules::handle_commit() {
  std::erase_if(completed_indexes_,
                [&](LogIndex index) { return index <= raft_.get_commit_index(); });
  // R11: clients learn a fence's index only now, and each needs time to repeat its attempts.
  if (next_fence_time_ == Instant::max() && latest_.get_fence_index() <= raft_.get_commit_index())
      [[unlikely]] {
    next_fence_time_ = environment_.clock.get_time() + min_fence_interval;
  }
}

void RequestRules::hold_prepares(KeyHash first_hash) {
  const Instant now = environment_.clock.get_time();
  if (!hold_start_time_ || now >= *hold_start_time_ + prepare_hold_interval) {
    hold_start_time_ = now;
    first_held_hash_ = first_hash;
  } else if (now >= *hold_start_time_ + max_prepare_hold) {
    release_prepares();
  }
}

void RequestRules::release_prepares() {
  if (std::exchange(first_held_hash_, std::nullopt)) {
    queues_.wake_admission_queue();
    environment_.work_scheduler.schedule_waiters(raft_.get_shard());
  }
}

void RequestRules::run_timers() {
  append_old_discards(max_discard_delay);
  if (first_held_hash_ && environment_.clock.get_time() >= *hold_start_time_ + max_prepare_hold) {
    release_prepares();
  }
  if (has_fence_waiter_ && environment_.clock.get_time() >= next_fence_time_) {
    has_fence_waiter_ = false;
    queues_.wake_admission_queue();
  }
}

bool RequestRules::has_lost_split() const {
  if (environment_.replica_count > 1) [[likely]] {
    return false;
  }
  const ShardTable& table = environment_.client.get_shard_table();
  const ShardId shard = raft_.get_shard();
  return table.has_data_shard(shard) &&
         table.get_range(shard).last <
             std::min(latest_.get_split().range.last, table.get_initial_range(shard).last);
}

// SP10. The child may be on another node, which would never get a write that this shard executes.
bool RequestRules::refuse_for_lost_split(Attempt& attempt) {
  if (!has_lost_split()) [[likely]] {
    return false;
  }
  replies_.redirect_request(attempt.get_address(), ReplyKind::NotLeader);
  return true;
}

// CB12. An archiver still reads the log of a fenced shard, for which it confirms the leader (Y6).
bool RequestRules::refuse_for_role(Attempt& attempt) {
  if (executor_.is_primary()) [[likely]] {
    return false;
  }
  if (attempt.request.kind == RequestKind::StrongRead && attempt.operations.size() == 1 &&
      attempt.operations.front().kind == OperationKind::Get &&
      attempt.operations.front().key.starts_with(history_probe_prefix)) {
    return false;
  }
  COVER_BRANCH("CB12_request_refused");
  gate_.refuse_request(attempt.get_address(), RefusalReason::NotPrimary);
  return true;
}

bool RequestRules::refuse_moved_keys(Attempt& attempt) {
  if (!latest_.get_split().has_moved_key(attempt.operations)) [[likely]] {
    return false;
  }
  answer_moved(attempt);
  return true;
}

// SP4. A failover can lose a pending split, and would then replay the refused write.
void RequestRules::answer_moved(Attempt& attempt) {
  const SplitState& split = latest_.get_split();
  COVER_BRANCH("SP4_key_moved");
  if (split.index <= raft_.get_commit_index() || gate_.reserve_capacity(attempt, held_reply)) {
    replies_.send_reply_after_commit(
        attempt.get_address(),
        {.kind = ReplyKind::Moved, .result = encode_to_string(split.split_hashes)}, split.index);
  }
}

// K2. A key scan continues as the read of its candidates, under the rules of any other read.
bool RequestRules::open_read(Attempt& attempt) {
  if (refuse_for_role(attempt) || refuse_for_lost_split(attempt)) {
    return false;
  }
  const KeyHash last_hash = latest_.get_split().range.last;
  if (attempt.waiter != nullptr && attempt.waiter->key_page) [[unlikely]] {
    // SP9: the child may have changed the stored cells that the page has read.
    if (attempt.waiter->key_page->get_hashes().last > last_hash) {
      answer_moved(attempt);
      return false;
    }
    attempt.operations = attempt.waiter->key_page->get_operations();
  } else if (const Operation& first = attempt.operations.front();
             first.kind == OperationKind::ScanKeys) [[unlikely]] {
    find_scan_start(first, environment_.shards)->first_hash > last_hash
        ? answer_moved(attempt)
        : gate_.await_key_page(attempt);
    return false;
  }
  return !refuse_moved_keys(attempt) && gate_.open_records(attempt);
}

std::optional<Evaluation> RequestRules::evaluate_read(Attempt& attempt, ReadPoint point) {
  if (attempt.waiter == nullptr || !attempt.waiter->key_page) [[likely]] {
    return gate_.evaluate_attempt(attempt, point);
  }
  std::optional<Evaluation> evaluation =
      attempt.operations.empty() ? Evaluation() : gate_.evaluate_attempt(attempt, point);
  if (evaluation && evaluation->outcome == ErrorCode::Ok) {
    evaluation->result = attempt.waiter->key_page->build_result(evaluation->result);
    evaluation->result_buffer = nullptr;
  }
  return evaluation;
}

// C2. Beyond the commit index, the read sees only what is lost together with the session's own
// write.
void RequestRules::run_causal_read(Attempt& attempt) {
  if (!open_read(attempt)) {
    return;
  }
  ReadPoint point{std::max(raft_.get_commit_index(), attempt.request.dependency.index)};
  // T3. The session may have seen another part of the lock's transaction. A transaction commits
  // only after its prepares are committed or fast, and C3 covers the fast ones.
  if (find_read_conflict(committed_.get_locks(), attempt.operations) != nullptr) {
    // T7: a decision commits together with the next queued prepare, so only the latest state is
    // ever without a lock.
    run_strong_read(attempt);
    return;
  }
  if (await_fast_entries(attempt, point)) {
    return;
  }
  for (const Record* record : attempt.records) {
    const std::optional<std::int64_t> deadline = executor_.get_deadline(*record, point);
    // The latest state has no such deadline, so a pending entry has expired or renewed the record.
    if (deadline && *deadline <= attempt.time.latest_ms) {
      COVER_BRANCH("causal_read_waits_for_expiry");
      gate_.await_commit(attempt,
                         executor_.get_versions().get_last_write_index(*record->find_deadline()));
      return;
    }
    if (deadline && !std::exchange(attempt.depends_on_time, true) && !gate_.confirm_time(attempt)) {
      return;
    }
  }
  const std::optional<Evaluation> evaluation = evaluate_read(attempt, point);
  if (evaluation &&
      gate_.reserve_capacity(attempt, {.result_bytes = evaluation->result.size(),
                                       .is_result_copied = evaluation->result_buffer == nullptr})) {
    ++environment_.counters.causal_reads;
    const ClientReply reply = make_reply(ReplyKind::Executed, attempt, *evaluation);
    if (evaluation->result_buffer != nullptr) [[unlikely]] {
      replies_.send_read_reply(attempt.get_address(), reply, std::move(*evaluation->result_buffer));
    } else {
      replies_.send_reply(attempt.get_address(), reply);
    }
  }
}

// C3. A fast entry may be complete at its client, and the session may follow it. The leader's
// witness holds exactly the pending fast entries. If the read must wait for one of those that write
// its cells, it waits for all of them, and then ignores later ones.
bool RequestRules::await_fast_entries(Attempt& attempt, ReadPoint& point) {
  const Witness::Records& records = witness_.get_records();
  if (records.is_empty() ||
      (attempt.waiter != nullptr && attempt.waiter->has_awaited_fast_entries)) {
    return false;
  }
  visible_indexes_.clear();
  records.visit_conflicts(attempt.operations, [&](const RequestId&, const WitnessRecord& record) {
    // A snapshot that includes a pending prepare includes neither its lock nor its effects.
    const bool is_prepare = !decode_trusted<ClientRequest>(record.request).transactions.empty();
    if (record.fast_index > point.snapshot_index || is_prepare) {
      visible_indexes_.push_back(record.fast_index);
    }
    return true;
  });
  const auto is_complete = [&](LogIndex index) {
    return absl::c_linear_search(completed_indexes_, index);
  };
  if (absl::c_all_of(visible_indexes_, is_complete)) {
    if (!visible_indexes_.empty()) {
      COVER_BRANCH("C3_read_of_reported_entry");
    }
    point.completed_indexes = visible_indexes_;
    return false;
  }
  COVER_BRANCH("C3_read_waits");
  gate_.await_commit(attempt, *absl::c_max_element(visible_indexes_));
  if (attempt.is_waiting) {
    attempt.waiter->has_awaited_fast_entries = true;
  }
  return true;
}

// S5. The reply waits until no failover can lose what it shows, or the session's earlier writes.
void RequestRules::run_strong_read(Attempt& attempt) {
  if (!open_read(attempt)) {
    return;
  }
  const TransactionId* transaction = find_read_conflict(latest_.get_locks(), attempt.operations);
  if (transaction != nullptr) {
    gate_.await_lock(attempt, *transaction);
    return;
  }
  const std::optional<Evaluation> evaluation = evaluate_read(attempt);
  if (!evaluation) {
    return;
  }
  const LogIndex index = std::max(evaluation->last_write_index, attempt.request.dependency.index);
  const bool is_pending = index > raft_.get_commit_index();
  const Demand demand{.result_bytes = evaluation->result.size(),
                      .is_result_copied = evaluation->result_buffer == nullptr || is_pending,
                      .holds_reply = is_pending};
  if (gate_.reserve_capacity(attempt, demand)) {
    Counters& counters = environment_.counters;
    ++(attempt.request.kind == RequestKind::StrongRead ? counters.strong_reads
                                                       : counters.causal_reads);
    ClientReply reply = make_reply(ReplyKind::Executed, attempt, *evaluation);
    if (!demand.is_result_copied) [[unlikely]] {
      reply.view = raft_.get_last_view().position;
      replies_.send_read_reply(attempt.get_address(), reply, std::move(*evaluation->result_buffer));
    } else {
      replies_.send_reply_after_commit(attempt.get_address(), reply, index);
    }
  }
}

// C1, T1, T2: causal writes, strong writes and prepares share this path, up to their replies.
void RequestRules::run_write(Attempt& attempt) {
  const ClientRequest& request = attempt.request;
  // R3: a retry gets the outcome of its first attempt.
  if (const RequestLookup lookup = latest_.find_request(request.id);
      lookup.state != RequestState::New) {
    answer_known_request(attempt, lookup, /*is_urgent=*/true);
    return;
  }
  // The client may have reported the write as indeterminate before the fence. The refusal stores
  // nothing, so a client that still waits can repeat the id with the reply's commit index (R10).
  if (const LogIndex fence_index = latest_.get_fence_index(); request.is_fenced(fence_index))
      [[unlikely]] {
    COVER_BRANCH("R10_attempt_fenced");
    if (fence_index <= raft_.get_commit_index() || gate_.reserve_capacity(attempt, held_reply)) {
      replies_.send_reply_after_commit(attempt.get_address(), {.kind = ReplyKind::Fenced},
                                       fence_index);
    }
    return;
  }
  if (refuse_moved_keys(attempt)) {
    return;
  }
  if (refuse_for_role(attempt) || refuse_for_lost_split(attempt)) {
    return;
  }
  if (first_held_hash_ && request.kind == RequestKind::Prepare &&
      absl::c_any_of(attempt.operations, [&](const Operation& operation) {
        return get_key_hash(operation.key) >= first_held_hash_;
      })) [[unlikely]] {
    COVER_BRANCH("SP2_prepare_held");
    gate_.await_admission(attempt);
    return;
  }
  // T7: no decision would follow, so the lock would stay until T4 frees it.
  if (attempt.waiter != nullptr && attempt.waiter->is_aborted) {
    COVER_BRANCH("T7_waiter_aborted");
    replies_.send_reply(attempt.get_address(), {.kind = ReplyKind::TimedOut});
    return;
  }
  // D4, D7: the absent voter may have the only right or readable version, and must be able to
  // return without a snapshot.
  const bool is_log_at_limit = !latest_.get_unreplayed().is_empty() &&
                               log_.get_byte_count(log_.get_base_index(), log_.get_last_index()) >
                                   environment_.settings.retained_log_bytes / 4;
  if ((is_log_at_limit || executor_.get_hash_mismatch().is_set()) &&
      leader_.get_progress().has_absent_intact_voter()) [[unlikely]] {
    gate_.refuse_for_damage(attempt);
    return;
  }
  // The settings were tested on arrival, and may have changed during a wait.
  if (attempt.waiter != nullptr && refuse_outdated_write(attempt)) {
    return;
  }
  const bool is_causal = request.kind == RequestKind::CausalWrite;
  if (!gate_.reserve_capacity(
          attempt, {.entry = is_causal ? AdmissionClass::Causal : AdmissionClass::Strong,
                    .entry_bytes = attempt.waiter != nullptr ? attempt.waiter->entry_bytes : 0}) ||
      !gate_.open_records_for_write(attempt)) {
    return;
  }
  // T7: each queued prepare of a client that has crashed would hold the lock until T4 frees it.
  if (request.is_transaction_part() && locks_.has_waited(attempt.waiter) &&
      environment_.transport.get_output(attempt.connection) == nullptr) {
    COVER_BRANCH("T7_waiter_disconnected");
    return;
  }
  // T3, T9: the lock's transaction has voted on the present values, and may have committed.
  if (const TransactionId* lock_holder = executor_.find_blocking_lock(attempt.operations);
      lock_holder != nullptr && gate_.await_lock(attempt, *lock_holder)) {
    return;
  }
  std::optional<Evaluation> conflict = executor_.find_transaction_conflict(
      request, attempt.get_bound_operations(), attempt.time.latest_ms);
  std::optional<Evaluation> result = conflict ? conflict : gate_.evaluate_attempt(attempt);
  if (!result) {
    return;
  }
  if (result->awaits_additions && gate_.await_additions(attempt)) [[unlikely]] {
    return;
  }
  limit_shared_result(request, *result);
  const Evaluation& evaluation = *result;
  const auto stores_outcome = [](const Operation& operation) {
    return operation.kind == OperationKind::StoreOutcome;
  };
  if (leader_.get_progress().is_out_of_space() && evaluation.outcome != ErrorCode::Duplicate &&
      absl::c_any_of(attempt.operations, stores_outcome) &&
      (leader_.get_progress().lacks_outcome_space() ||
       !environment_.admission.has_space_for_outcome(evaluation.result.size() +
                                                     request.part_outcomes.size()))) {
    gate_.refuse_request(attempt.get_address(), RefusalReason::DiskFull);
    return;
  }
  // The entry of a read-only part is small, so B1 does not bound its reply.
  if (!gate_.reserve_capacity(attempt,
                              {.result_bytes = evaluation.result.size(),
                               .holds_reply = request.is_read_only,
                               .entry_bytes = get_expanded_entry_bytes(attempt, evaluation)})) {
    return;
  }
  // S7: the request was verified on arrival, and may have changed in memory during a wait.
  if (attempt.waiter != nullptr && !is_request_intact(request)) [[unlikely]] {
    ++environment_.counters.leader_verdicts[to_integer(SlowReason::BadChecksum)];
    replies_.send_reply(attempt.get_address(), {.kind = ReplyKind::Interrupted});
    return;
  }
  executor_.append_write(request, attempt.operations, evaluation, /*is_replay=*/false);
  const LogIndex index = log_.get_last_index();
  if (is_causal) {
    ++environment_.counters.causal_writes;
    replies_.send_reply(attempt.get_address(),
                        make_reply(ReplyKind::Executed, attempt, evaluation, index));
    environment_.commit_notices.add_write(attempt.connection, request.shard, {request.term, index});
    return;
  }
  if (request.kind == RequestKind::Prepare && evaluation.outcome == ErrorCode::Ok) {
    locks_.add_holder(request, attempt.waiter);
    if (request.is_leading_prepare()) {
      replies_.send_reply(attempt.get_address(), {.kind = ReplyKind::Dequeued});
    }
  }
  answer_strong_write(attempt, evaluation);
}

bool RequestRules::refuse_outdated_write(const Attempt& attempt) {
  const ClientRequest& request = attempt.request;
  const bool is_causal = request.kind == RequestKind::CausalWrite &&
                         request.shard != environment_.shards.get_metadata_shard();
  if (!is_causal && request.settings_version_bound == 0) {
    return false;
  }
  const StrongOnlyFields fields = environment_.info_sender.get_strong_only_fields();
  if (request.is_outdated(fields.settings_version)) {
    replies_.send_reply(attempt.get_address(),
                        {.kind = ReplyKind::OutdatedSettings, .result = encode_to_string(fields)});
    return true;
  }
  const Status status =
      is_causal ? check_strong_only_fields(attempt.operations, fields.patterns) : Status();
  if (!status.is_ok()) {
    replies_.send_reply(
        attempt.get_address(),
        {.kind = ReplyKind::Invalid, .outcome = status.code, .result = status.message});
  }
  return !status.is_ok();
}

// S2, S3. The leader's witness keeps only the records of fast entries: no other can complete.
void RequestRules::answer_strong_write(const Attempt& attempt, const Evaluation& evaluation) {
  const ClientRequest& request = attempt.request;
  const LogIndex index = log_.get_last_index();
  const LogIndex commit_index = raft_.get_commit_index();
  SlowReason reason =
      find_slow_reason({.operations = attempt.operations,
                        .request_bytes = request.operations.size(),
                        .commit_index = commit_index,
                        .dependency_index = request.dependency.index,
                        .prefix_release_index = executor_.get_prefix_release_index(),
                        .is_outdated = request.is_outdated(latest_.get_settings_version()),
                        .last_write_index = evaluation.last_write_index,
                        .outcome = evaluation.outcome,
                        .result_bytes = evaluation.result.size(),
                        .has_reached_size_limit = evaluation.has_reached_size_limit,
                        .depends_on_time = evaluation.depends_on_time || attempt.depends_on_time});
  if (reason == SlowReason::None) {
    reason = witness_.record_request(request, attempt.operations, index, raft_, committed_);
  }
  Counters& counters = environment_.counters;
  ++(request.kind == RequestKind::Prepare ? counters.prepares : counters.strong_writes);
  ++counters.leader_verdicts[to_integer(reason)];
  ClientReply reply = make_reply(ReplyKind::Committed, attempt, evaluation, index);
  reply.is_contended =
      evaluation.last_write_index > std::max(commit_index, request.dependency.index) ||
      reason == SlowReason::WitnessConflict || !gate_.has_backlog_capacity(AdmissionClass::Causal);
  // The pending entry may be the session's own decision, which must not keep it in queues.
  if (request.kind == RequestKind::Prepare && request.waits_for_lock) {
    reply.is_contended = locks_.has_waited(attempt.waiter);
  }
  replies_.queue_reply(attempt.get_address(), reply, index, /*has_own_entry=*/true);
  // The commit of a fast entry is urgent only if a witness rejects it, and the client then says so.
  if (reason != SlowReason::None) {
    leader_.expedite_commit(index);
  }
  if (request.view.is_set()) {
    leader_.announce_commit(index);  // That frees the witnesses' records.
  }
  if (reason == SlowReason::None) {
    reply.kind = ReplyKind::Fast;
    reply.view = request.view;
    CHECK_FAST_REPLY({environment_, raft_, committed_, executor_, witness_, request, evaluation});
    replies_.send_reply_after_sync(attempt.get_address(), reply);
  }
}

// R3, R5. A verdict that rests on a pending entry is sent once that entry has committed.
void RequestRules::answer_known_request(Attempt& attempt, const RequestLookup& lookup,
                                        bool is_urgent) {
  COVER_BRANCH("R3_known_request");
  const std::optional<Completion>& completion = lookup.completion;
  const LogIndex index = completion ? completion->index : log_.get_last_index();
  const bool is_pending = index > raft_.get_commit_index();
  ClientReply reply{.kind = ReplyKind::Committed};
  switch (lookup.state) {
    case RequestState::Executed:
      if (executor_.get_hash_mismatch().may_control_state_differ()) [[unlikely]] {
        gate_.refuse_for_damage(attempt);  // The stored outcome may be wrong (D4).
        return;
      }
      reply.outcome = completion->outcome;
      // T4, I5: another shard needs no result, or the shared outcome.
      if (const ClientRequest& request = attempt.request;
          request.kind == RequestKind::Cancel && !request.transactions.empty()) {
        if (const KeptResult* kept = latest_.find_kept_result(request.id);
            kept != nullptr && request.collects_outcomes) {
          reply.result = kept->shared_outcome;
        }
        break;
      }
      if (completion->has_result_record()) {
        answer_from_result_record(attempt, *completion);
        return;
      }
      reply.result = completion->result;
      if (attempt.request.kind == RequestKind::CausalWrite && is_pending) {
        reply.kind = ReplyKind::Executed;
        reply.index = index;
        replies_.send_reply(attempt.get_address(), reply);
        return;
      }
      break;
    case RequestState::Cancelled:
      reply.kind = ReplyKind::Cancelled;
      break;
    case RequestState::BelowWatermark:
      reply.kind = ReplyKind::Forgotten;
      break;
    case RequestState::Expired:
      COVER_BRANCH("R7_expired_request");
      reply.kind = ReplyKind::Expired;
      break;
    case RequestState::New:
      CHECK_INVARIANT(false, "sequence={} of shard={} has no verdict", attempt.request.id.sequence,
                      raft_.get_shard());
  }
  if (is_pending && !gate_.reserve_capacity(attempt, held_reply)) {
    return;
  }
  if (is_urgent) {
    leader_.expedite_commit(index);
  }
  replies_.queue_reply(attempt.get_address(), reply, index);
}

// R9. Only a retry takes this path, so it can wait for the commit and for a load.
void RequestRules::answer_from_result_record(Attempt& attempt, const Completion& completion) {
  if (completion.index > raft_.get_commit_index()) {
    gate_.await_commit(attempt, completion.index);
    return;
  }
  const std::optional<std::string_view> result =
      gate_.read_result_record(attempt, completion.index);
  if (result && gate_.reserve_capacity(attempt, {.result_bytes = result->size()})) {
    replies_.queue_reply(
        attempt.get_address(),
        {.kind = ReplyKind::Committed, .outcome = completion.outcome, .result = *result},
        completion.index);
  }
}

// R4, L1. The last index of a past term tells the client which of its writes survived.
void RequestRules::run_flush(Attempt& attempt) {
  const Position dependency = attempt.request.dependency;
  if (!dependency.is_set()) {
    leader_.expedite_commit(log_.get_last_index());
    return;
  }
  const LogIndex index = dependency.term == leader_.get_term()
                             ? dependency.index
                             : log_.get_last_index_of(dependency.term);
  ++environment_.counters.flushes;
  if (index <= raft_.get_commit_index() || gate_.reserve_capacity(attempt, held_reply)) {
    replies_.send_reply_after_commit(attempt.get_address(),
                                     {.kind = ReplyKind::Committed, .index = index}, index);
  }
}

// R5, T4. The entry keeps a delayed attempt or a replay from executing the id later.
void RequestRules::run_cancel(Attempt& attempt) {
  const ClientRequest& request = attempt.request;
  if (latest_.find_request(request.id).state == RequestState::New) {
    const bool is_inquiry = request.cancel_mode != CancelMode::Bar;
    if (const WaiterId part = is_inquiry ? locks_.handle_inquiry(request) : 0) {
      gate_.await_lock(attempt, part);
      return;
    }
    if (is_inquiry ||
        (!request.transactions.empty() && locks_.get_deferrals().is_deferred(request.id))) {
      replies_.send_reply(attempt.get_address(),
                          {.kind = ReplyKind::TimedOut, .outcome = ErrorCode::Conflict});
      return;
    }
    if (!gate_.reserve_capacity(attempt, control_entry)) {
      return;
    }
    COVER_BRANCH("R5_id_cancelled");
    executor_.append_entry(
        {.kind = EntryKind::Cancel, .id = request.id, .watermark = request.watermark});
  }
  // R9: a cancel with a watermark only releases results, and no session waits for it.
  answer_known_request(attempt, latest_.find_request(request.id),
                       /*is_urgent=*/request.watermark == 0);
}

// R11. A client may know the index of a fence that precedes the request's arrival, and its attempts
// would pass that. So only a later entry answers the request.
void RequestRules::run_fence(Attempt& attempt) {
  const LogIndex min_fence_index = attempt.waiter != nullptr && attempt.waiter->min_fence_index != 0
                                       ? attempt.waiter->min_fence_index
                                       : log_.get_last_index() + 1;
  if (latest_.get_fence_index() < min_fence_index) {
    if (environment_.clock.get_time() < next_fence_time_) {
      COVER_BRANCH("R10_fence_waits");
      gate_.await_admission(attempt);
      if (attempt.is_waiting) {
        attempt.waiter->min_fence_index = min_fence_index;
        has_fence_waiter_ = true;
      }
      return;
    }
    if (!gate_.reserve_capacity(attempt, control_entry)) {
      return;
    }
    executor_.append_entry({.kind = EntryKind::Fence});
    next_fence_time_ = Instant::max();  // Until it commits.
    // A request that arrives just before the tick appends the fence that the waiters need.
    queues_.wake_admission_queue();
  }
  // SP9: the client must also fence the children that it does not know.
  const SplitState& split = latest_.get_split();
  std::size_t split_count = 0;
  Decoder(attempt.request.operations)(split_count);
  const std::string result =
      split.split_hashes.size() > split_count ? encode_to_string(split.split_hashes) : "";
  replies_.send_reply_after_commit(attempt.get_address(),
                                   {.kind = ReplyKind::Committed, .result = result},
                                   std::max(latest_.get_fence_index(), split.index));
}

// T2. The reply promises that no failover can restore the lock.
void RequestRules::run_decision(Attempt& attempt) {
  const TransactionId& transaction = attempt.request.transactions.front();
  const bool has_lock = latest_.get_locks().find_item(transaction) != nullptr;
  const bool is_abort = attempt.request.kind == RequestKind::AbortTransaction;
  // The entry would copy this leader's version of the prepared effects to all replicas (D4).
  if ((!is_abort || !attempt.request.part_outcomes.empty()) &&
      executor_.get_hash_mismatch().may_control_state_differ()) [[unlikely]] {
    gate_.refuse_for_damage(attempt);
    return;
  }
  if (has_lock ? !gate_.reserve_capacity(attempt, control_entry)
               : !gate_.reserve_capacity(attempt, held_reply)) {
    return;
  }
  // Its effects are the sums of the amounts and the present values (T11).
  if (has_lock && !is_abort &&
      !gate_.open_added_fields(attempt,
                               latest_.get_locks().find_item(transaction)->prepared_effects)) {
    return;
  }
  if (has_lock) {
    const LogIndex prepare_index = latest_.get_locks().find_item(transaction)->index;
    executor_.execute_decision(attempt.request);
    // The client has the vote, so the prepare's second reply can share the decision's packet.
    if (!is_abort) {
      replies_.postpone_reply(attempt.connection, prepare_index, log_.get_last_index());
    }
    locks_.remove_holder(transaction);
  } else if (is_abort) {
    queues_.abort_prepares(transaction);
  }
  // Without a lock, the prepare and its decision may both be pending, and a failover would replay
  // only the prepare. Any request that needs the decision committed expedites it.
  replies_.queue_reply(attempt.get_address(), {.kind = ReplyKind::Committed}, log_.get_last_index(),
                       /*has_own_entry=*/has_lock);
}

// T4. The decider may forget a transaction once no participant can ask about it again.
void RequestRules::run_confirmation(Attempt& attempt) {
  const LockTable& locks = latest_.get_locks();
  const bool has_lock = absl::c_any_of(attempt.request.transactions, [&](const TransactionId& id) {
    return locks.find_item(id) != nullptr;
  });
  // I7: a failure is kept without a lock, so the prepare of its key may still be on its way.
  for (const auto& [shard, id] : attempt.request.transactions) {
    if (shard == raft_.get_shard() && latest_.find_request(id).state == RequestState::New) {
      if (!gate_.reserve_capacity(attempt, control_entry)) {
        return;
      }
      COVER_BRANCH("I7_late_prepare_cancelled");
      executor_.append_entry({.kind = EntryKind::Cancel, .id = id});
    }
  }
  if (gate_.reserve_capacity(attempt, held_reply)) {
    replies_.send_reply_after_commit(
        attempt.get_address(),
        {.kind = ReplyKind::Committed, .outcome = has_lock ? ErrorCode::Conflict : ErrorCode::Ok},
        log_.get_last_index());
  }
}

// T4. Nobody waits for a discard, so many share an entry, and that shares the packets and the syncs
// of a write. Those that a failover loses are left to Maintenance.
void RequestRules::run_discard(Attempt& attempt) {
  if (queued_discards_.size() >= max_queued_discard_count) {
    if (!gate_.reserve_capacity(attempt, control_entry)) {
      return;
    }
    append_discards();
  }
  if (queued_discards_.empty()) {
    first_discard_time_ = environment_.clock.get_time();
  }
  for (const TransactionId& transaction : attempt.request.transactions) {
    queued_discards_.push_back(transaction.request);
  }
}

void RequestRules::append_old_discards(Duration min_age) {
  if (!queued_discards_.empty() && environment_.clock.get_time() >= first_discard_time_ + min_age &&
      can_append_control_entry()) [[unlikely]] {
    append_discards();
  }
}

void RequestRules::append_discards() {
  latest_.prefetch_kept_results(queued_discards_);
  std::erase_if(queued_discards_,
                [&](const RequestId& id) { return latest_.find_kept_result(id) == nullptr; });
  if (!queued_discards_.empty()) {
    executor_.append_entry(
        {.kind = EntryKind::DiscardResults, .detail = encode_to_string(queued_discards_)});
  }
  queued_discards_.clear();
}

bool RequestRules::can_append_control_entry() const {
  return leader_.is_serving() && !leader_.is_paused() &&
         gate_.has_backlog_capacity(AdmissionClass::Control);
}

// The request never reached this leader, and its record would otherwise block the witness for ever.
void RequestRules::cancel_stale_record(const RequestId& id) {
  if (can_append_control_entry() && latest_.find_request(id).state == RequestState::New &&
      !queues_.has_request(id) && !latest_.get_unreplayed().has_id(id)) {
    COVER_BRANCH("S4_record_cancelled");
    executor_.append_entry({.kind = EntryKind::Cancel, .id = id});
  }
}

}  // namespace tandemkv
