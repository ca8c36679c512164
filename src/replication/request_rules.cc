// The part of RequestService that holds the rules of each request kind.

#include <absl/algorithm/container.h>

#include <algorithm>

#include "execution/footprint.h"
#include "replication/leader.h"
#include "replication/request_service.h"
#include "replication/request_validation.h"

namespace tandemkv {
namespace {

ClientReply make_reply(ReplyKind kind, const Evaluation& evaluation, LogIndex index = 0) {
  return {.kind = kind, .index = index, .outcome = evaluation.outcome, .result = evaluation.result};
}

}  // namespace

// C2, C3, T3.
void RequestService::run_causal_read(Attempt& attempt) {
  if (!open_records(attempt)) {
    return;
  }
  ReadPoint point{std::max(state_.get_commit_index(), attempt.request.dependency.index)};
  point.snapshot_index =
      IS_MUTATED("C2_read_latest") ? state_.log.get_last_index() : point.snapshot_index;
  // A transaction commits only after its prepares are committed or fast. C3 covers the fast ones.
  const TransactionId* transaction =
      state_.get_committed().get_locks().find_conflict(host_.operations);
  if (transaction != nullptr && !IS_MUTATED("T3_causal_read_ignores_lock")) {
    if (executor_.get_latest().get_locks().find_item(*transaction) != nullptr) {
      await_lock(attempt, *transaction);
    } else {
      await_commit(attempt, state_.log.get_last_index());
    }
    return;
  }
  if (await_fast_entries(attempt, point)) {
    return;
  }
  for (const Record* record : host_.records) {
    // The latest state has no such deadline, so a pending entry has expired or renewed the record.
    if (const std::optional<std::int64_t> deadline = executor_.get_deadline(*record, point);
        deadline && *deadline <= attempt.time.latest_ms) {
      COVER_BRANCH("causal_read_waits_for_expiry");
      await_commit(attempt,
                   executor_.get_versions().get_last_write_index(*record->find_deadline()));
      return;
    }
  }
  ++host_.counters.causal_reads;
  const Evaluation evaluation = executor_.evaluate_operations(attempt.time.latest_ms, point);
  if (reserve_output(attempt, evaluation.result.size())) {
    send_reply(attempt, make_reply(ReplyKind::Executed, evaluation));
  }
}

// C3. The leader's witness holds exactly the pending fast entries. If the read must wait for one of
// those that write its cells, it waits for all of them, and then ignores later ones.
bool RequestService::await_fast_entries(Attempt& attempt, ReadPoint& point) {
  const Witness::Records& records = state_.witness.get_records();
  if (records.is_empty() ||
      (attempt.waiter != nullptr && attempt.waiter->has_awaited_fast_entries) ||
      IS_MUTATED("C3_ignore_fast_entries")) {
    return false;
  }
  visible_indexes_.clear();
  records.visit_conflicts(host_.operations, [&](const RequestId&, const WitnessRecord& record) {
    // A snapshot that includes a pending prepare includes neither its lock nor its effects.
    const bool is_prepare = !decode_trusted<ClientRequest>(record.request).transactions.empty();
    if (record.fast_index > point.snapshot_index ||
        (is_prepare && !IS_MUTATED("C3_ignore_prepare_before_dependency"))) {
      visible_indexes_.push_back(record.fast_index);
    }
    return true;
  });
  const auto is_complete = [&](LogIndex index) {
    // X5: a replay of the entry may write a slightly different deadline.
    if (absl::c_any_of(host_.operations, reads_deadline) && !IS_MUTATED("X5_read_fast_deadline")) {
      return false;
    }
    return absl::c_linear_search(completed_indexes_, index) || IS_MUTATED("C3_read_unreported");
  };
  if (absl::c_all_of(visible_indexes_, is_complete)) {
    if (!visible_indexes_.empty()) {
      COVER_BRANCH("C3_read_of_reported_entry");
    }
    point.completed_indexes = visible_indexes_;
    return false;
  }
  COVER_BRANCH("C3_read_waits");
  await_commit(attempt, *absl::c_max_element(visible_indexes_));
  if (attempt.is_waiting) {
    attempt.waiter->has_awaited_fast_entries = true;
  }
  return true;
}

// S5.
void RequestService::run_strong_read(Attempt& attempt) {
  if (!reserve_reply(attempt) || !open_records(attempt)) {
    return;
  }
  const TransactionId* transaction =
      executor_.get_latest().get_locks().find_conflict(host_.operations);
  if (transaction != nullptr && !IS_MUTATED("T3_strong_read_ignores_lock")) {
    await_lock(attempt, *transaction);
    return;
  }
  ++host_.counters.strong_reads;
  const Evaluation evaluation = executor_.evaluate_operations(attempt.time.latest_ms);
  if (!reserve_output(attempt, evaluation.result.size())) {
    return;
  }
  send_reply_after_commit(
      attempt, make_reply(ReplyKind::Executed, evaluation),
      std::max(IS_MUTATED("S5_skip_write_wait") ? 0 : evaluation.last_write_index,
               IS_MUTATED("S5_skip_dependency_wait") ? 0 : attempt.request.dependency.index));
}

// R3, R9, C1, T1, T2, T3.
void RequestService::run_write(Attempt& attempt) {
  const ClientRequest& request = attempt.request;
  const ControlState& latest = executor_.get_latest();
  if (const RequestLookup lookup = latest.find_request(request.id);
      lookup.state != RequestState::New && !IS_MUTATED("R3_execute_retry")) {
    answer_known_request(attempt, lookup);
    return;
  }
  const bool is_causal = request.kind == RequestKind::CausalWrite;
  const bool is_prepare = request.kind == RequestKind::Prepare;
  if (!reserve_entry(attempt, is_causal ? Room::Causal : Room::Strong) || !open_records(attempt)) {
    return;
  }
  if (request.waits_for_lock) {
    executor_.get_write_intents().add_intents(host_.operations, host_.clock.get_time());
  }
  if (waits_for_locks(request) && !IS_MUTATED("T3_write_ignores_lock")) {
    if (const TransactionId* transaction = latest.get_locks().find_conflict(host_.operations)) {
      await_lock(attempt, *transaction);
      return;
    }
  }
  const std::int64_t first_deadline_ms =
      request.view.is_set() ? executor_.find_first_deadline().value_or(0) : 0;
  const Evaluation evaluation = executor_.evaluate_write(request, attempt.time.latest_ms, false);
  // The entry of a read-only part is small, so B1 does not bound its reply.
  const std::size_t result_bytes = evaluation.result.size();
  if (request.is_read_only ? !(reserve_reply(attempt) && reserve_output(attempt, result_bytes))
                           : !reserve_stored_result(attempt, result_bytes)) {
    return;
  }
  executor_.append_write(request, evaluation, false);
  const LogIndex index = state_.log.get_last_index();
  if (is_causal) {
    ++host_.counters.causal_writes;
    send_reply(attempt, make_reply(ReplyKind::Executed, evaluation, index));
    host_.schedule_commit_notice(attempt.connection, request.shard, {request.term, index});
  } else if (is_prepare && IS_MUTATED("T1_vote_before_commit")) {
    send_reply(attempt, make_reply(ReplyKind::Committed, evaluation, index));
  } else {
    answer_strong_write(attempt, evaluation, first_deadline_ms);
  }
}

// S2, S3. The leader's witness keeps only the records of fast entries: no other can complete.
void RequestService::answer_strong_write(const Attempt& attempt, const Evaluation& evaluation,
                                         std::int64_t first_deadline_ms) {
  const ClientRequest& request = attempt.request;
  const LogIndex index = state_.log.get_last_index();
  const LogIndex commit_index = state_.get_commit_index();
  SlowReason reason = SlowReason::None;
  if (request.dependency.index > commit_index && !IS_MUTATED("S2_ignore_dependency")) {
    reason = SlowReason::PendingDependency;
  } else if ((evaluation.last_write_index > commit_index &&
              !IS_MUTATED("S2_ignore_pending_write")) ||
             evaluation.outcome == ErrorCode::Conflict ||
             (evaluation.has_reached_size_limit && !IS_MUTATED("S2_ignore_size_limit"))) {
    reason = SlowReason::PendingWrite;
  } else if (evaluation.depends_on_time && !IS_MUTATED("S2_ignore_time")) {
    reason = SlowReason::Time;
  } else {
    reason = state_.record_request(request, host_.operations, index);
  }
  ++(request.kind == RequestKind::Prepare ? host_.counters.prepares : host_.counters.strong_writes);
  ++host_.counters.leader_verdicts[to_integer(reason)];

  ClientReply reply = make_reply(ReplyKind::Committed, evaluation, index);
  reply.is_contended =
      evaluation.last_write_index > std::max(commit_index, request.dependency.index) ||
      reason == SlowReason::WitnessConflict || !has_room(Room::Causal);
  queue_reply(attempt, reply, index);
  // The commit of a fast entry is urgent only if a witness rejects it, and the client then says so.
  if (reason != SlowReason::None) {
    leader_.expedite_commit(index);
  }
  if (request.view.is_set()) {
    leader_.announce_commit(index);
  }
  if (reason == SlowReason::None ||
      (reason == SlowReason::WitnessConflict && IS_MUTATED("S2_ignore_own_witness"))) {
    reply.kind = ReplyKind::Fast;
    reply.tag = request.tag;
    reply.view = request.view;
    reply.time_ms = first_deadline_ms;
    complete_reply(reply);
    host_.group_commit.send_after_sync(attempt.connection, reply);
  }
}

// R3, R5. A verdict that rests on a pending entry is sent once that entry has committed.
void RequestService::answer_known_request(const Attempt& attempt, const RequestLookup& lookup) {
  COVER_BRANCH("R3_known_request");
  const Completion* completion = lookup.completion;
  const LogIndex index = completion != nullptr ? completion->index : state_.log.get_last_index();
  ClientReply reply{.kind = ReplyKind::Committed};
  switch (lookup.state) {
    case RequestState::Executed:
      reply.outcome = completion->outcome;
      reply.result = completion->result;
      if (attempt.request.kind == RequestKind::CausalWrite && index > state_.get_commit_index()) {
        reply.kind = ReplyKind::Executed;
        reply.index = index;
        send_reply(attempt, reply);
        return;
      }
      break;
    case RequestState::Barred:
      reply.kind = ReplyKind::Cancelled;
      break;
    case RequestState::BelowWatermark:
      reply.kind = ReplyKind::Forgotten;
      break;
    default:
      COVER_BRANCH("R7_expired_request");
      reply.kind = ReplyKind::Expired;
  }
  if (index > state_.get_commit_index() && !reserve_reply(attempt)) {
    return;
  }
  if (attempt.request.kind == RequestKind::Cancel && attempt.request.watermark != 0) {
    queue_reply(attempt, reply, index);  // R9: no session waits for it.
  } else {
    send_reply_after_commit(attempt, reply, IS_MUTATED("R5_answer_before_commit") ? 0 : index);
  }
}

// R4, L1.
void RequestService::run_flush(Attempt& attempt) {
  const Position dependency = attempt.request.dependency;
  if (!dependency.is_set()) {
    leader_.expedite_commit(state_.log.get_last_index());
    return;
  }
  const LogIndex index = dependency.term == leader_.get_term()
                             ? dependency.index
                             : state_.log.get_last_index_of(dependency.term);
  ++host_.counters.flushes;
  if (index <= state_.get_commit_index() || reserve_reply(attempt)) {
    send_reply_after_commit(attempt, {.kind = ReplyKind::Committed, .index = index}, index);
  }
}

// R5, R9, T4.
void RequestService::run_cancel(Attempt& attempt) {
  const RequestId& id = attempt.request.id;
  if (executor_.get_latest().find_request(id).state == RequestState::New) {
    if (!reserve_entry(attempt, Room::Control)) {
      return;
    }
    COVER_BRANCH("R5_id_barred");
    executor_.append_entry(
        {.kind = EntryKind::Cancel, .id = id, .watermark = attempt.request.watermark});
  }
  answer_known_request(attempt, executor_.get_latest().find_request(id));
}

// T2.
void RequestService::run_decision(Attempt& attempt) {
  const TransactionId& transaction = attempt.request.transactions.front();
  LogIndex index = 0;
  if (executor_.get_latest().get_locks().find_item(transaction) != nullptr) {
    if (!reserve_entry(attempt, Room::Control)) {
      return;
    }
    executor_.execute_decision(transaction, attempt.request.kind == RequestKind::CommitTransaction);
    queues_.wake_lock_queue(transaction);
    index = state_.log.get_last_index();
  } else if (state_.get_committed().get_locks().find_item(transaction) != nullptr ||
             !IS_MUTATED("T2_ignore_pending_prepare")) {
    // The prepare and its decision may both be pending. A failover would replay only the prepare.
    if (!reserve_reply(attempt)) {
      return;
    }
    index = state_.log.get_last_index();
  }
  // Any request that needs the decision committed expedites it.
  queue_reply(attempt, {.kind = ReplyKind::Committed}, index);
}

// T4.
void RequestService::run_confirmation(Attempt& attempt) {
  const bool has_lock = absl::c_any_of(attempt.request.transactions, [&](const TransactionId& id) {
    const ControlState& control_state =
        IS_MUTATED("T4_ignore_pending_prepare") ? state_.get_committed() : executor_.get_latest();
    return control_state.get_locks().find_item(id) != nullptr &&
           !IS_MUTATED("T4_confirm_held_lock");
  });
  if (reserve_reply(attempt)) {
    send_reply_after_commit(
        attempt,
        {.kind = ReplyKind::Committed, .outcome = has_lock ? ErrorCode::Conflict : ErrorCode::Ok},
        IS_MUTATED("T4_ignore_pending_prepare") ? 0 : state_.log.get_last_index());
  }
}

// T4.
void RequestService::run_discard(Attempt& attempt) {
  std::vector<RequestId> ids;
  for (const TransactionId& transaction : attempt.request.transactions) {
    if (executor_.get_latest().get_kept_results().contains(transaction.request)) {
      ids.push_back(transaction.request);
    }
  }
  if (!ids.empty() && reserve_entry(attempt, Room::Control)) {
    executor_.append_entry({.kind = EntryKind::DiscardResults, .detail = encode_to_string(ids)});
  }
}

}  // namespace tandemkv
