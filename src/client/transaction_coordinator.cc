#include "client/transaction_coordinator.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"
#include "wire/leading_failure.h"
#include "wire/results.h"

namespace tandemkv {
namespace {

// Decisions and discards only save time: after this timeout, T4 has the same effect.
constexpr Duration cleanup_timeout = std::chrono::seconds(2);
constexpr Duration discard_batch_window = std::chrono::milliseconds(20);
constexpr std::size_t max_discard_batch_size = 1024;

// T7: true if the queued prepare at position has its vote before the next part is sent, and waits
// without a limit. Without start times no wound ends a deadlock, so all follow the shards' order.
bool queues_alone(const AttemptHistory& history, std::size_t position) {
  return position == 0 || history.start_time_us == 0;
}

}  // namespace

TransactionCoordinator::TransactionCoordinator(ClientContext& context, const ShardRouter& router,
                                               ShardCaller& caller, RequestIds& ids)
    : context_(context), router_(router), caller_(caller), ids_(ids), planner_(context, router) {
  discard_timer_.callback = [this] { send_discards(); };
}

void TransactionCoordinator::start_transaction(const TransactionAttempt& attempt,
                                               CallCallback callback) {
  const auto transaction = std::make_shared<Transaction>(Transaction{attempt, std::move(callback)});
  transaction->parts.resize(attempt.plan.parts.size());
  if (attempt.plan.refusal.is_ok()) [[likely]] {
    await_leaders(transaction);
    return;
  }
  CHECK_INVARIANT(!attempt.dependency.is_set(), "the dependency on shard={} needs a barrier",
                  attempt.dependency_shard);
  COVER_BRANCH("I4_invalid_request_reads_keys");
  transaction->reply.status = transaction->refusal = attempt.plan.refusal;
  read_keys(transaction);
}

// The plan and the ids need the route of each shard, and no lock should be held during an election.
void TransactionCoordinator::await_leaders(const TransactionPointer& transaction) {
  for (const RequestPart& part : transaction->plan.parts) {
    if (router_.get_route(part.shard).has_ready_leader()) {
      continue;
    }
    ++transaction->unanswered_count;
    caller_.await_leader(part.shard, transaction->deadline,
                         [this, transaction](const CallResult& result) {
                           if (!result.status.is_ok()) {
                             transaction->reply.status = result.status;
                             transaction->votes.add_vote(result, {});
                           }
                           if (--transaction->unanswered_count == 0) {
                             begin_attempt(transaction);
                           }
                         });
  }
  if (transaction->unanswered_count == 0) {
    begin_attempt(transaction);
  }
}

void TransactionCoordinator::begin_attempt(const TransactionPointer& transaction) {
  if (transaction->reply.is_ok()) {
    const RequestPlan& plan = transaction->plan;
    const AttemptPlan& order = transaction->order =
        planner_.plan_attempt(plan, transaction->history);
    CHECK_INVARIANT(
        (!order.has_decider && order.queued_count == 0) || !transaction->dependency.is_set(),
        "the dependency on shard={} needs a barrier", transaction->dependency_shard);
    for (std::size_t count = 0; count < (order.has_decider ? 1 : plan.parts.size()); ++count) {
      const std::size_t index = order.part_indexes[plan.parts.size() - 1 - count];
      const ShardId shard = plan.parts[index].shard;
      transaction->parts[index].id = ids_.allocate_id(shard);
      transaction->listed_parts.push_back({shard, transaction->parts[index].id});
    }
    find_leading_part(*transaction);
    transaction->deferral_timer.callback = [this, attempt = transaction.get()] {
      defer_cancellation(*attempt);
    };
    transaction->start_time = context_.get_time();
    defer_cancellation(*transaction);
  }
  advance_attempt(transaction);
}

// I7. A failure must follow the session's dependency, so one of the two votes must carry that.
void TransactionCoordinator::find_leading_part(Transaction& transaction) const {
  const RequestPlan& plan = transaction.plan;
  if (!plan.has_idempotency_key || plan.has_several_keys || transaction.order.has_decider) {
    return;
  }
  for (std::size_t index = 0; index < plan.parts.size(); ++index) {
    const RequestPart& part = plan.parts[index];
    std::uint32_t count = part.key_operation_count;
    while (count < part.operation_indexes.size() &&
           part.operation_indexes[count] == count - part.key_operation_count) {
      ++count;
    }
    const bool follows_dependency = !transaction.dependency.is_set() ||
                                    transaction.dependency_shard == part.shard ||
                                    transaction.dependency_shard == plan.shard;
    if (count > part.key_operation_count && follows_dependency) {
      transaction.leading_part_index = index;
      transaction.leading_part_id = {part.shard, transaction.parts[index].id};
      transaction.parts[index].leading_operation_count = count;
      std::ranges::iter_swap(
          transaction.listed_parts.begin(),
          std::ranges::find(transaction.listed_parts, plan.shard, &TransactionId::decider));
    }
  }
}

TransactionCoordinator::Vote TransactionCoordinator::Transaction::get_failure_vote() const {
  if (!leading_part_index) {
    return Vote::No;
  }
  const Vote leading_vote = parts[*leading_part_index].vote;
  const Vote failure_vote = has_leading_failure         ? Vote::Yes
                            : leading_vote == Vote::Yes ? Vote::No
                                                        : leading_vote;
  const Vote key_vote = *leading_part_index == 0 ? Vote::Yes : parts[0].vote;
  for (const Vote vote : {Vote::No, Vote::Unsent, Vote::Cancelling, Vote::Unknowable}) {
    if (failure_vote == vote || key_vote == vote) {
      return vote == Vote::Unsent ? Vote::No : vote;
    }
  }
  return Vote::Yes;
}

// T10. A repeated attempt has a decider, whose part is the only one that T4 cancels.
void TransactionCoordinator::defer_cancellation(Transaction& transaction) {
  const Instant now = context_.get_time();
  const Instant end_time =
      std::min(transaction.deadline,
               transaction.start_time +
                   std::min<Duration>(transaction.history.cancellation_deferral,
                                      std::chrono::milliseconds(max_cancellation_deferral_ms)));
  if (now >= end_time || context_.is_closed || transaction.plan.options.is_from_reader) {
    return;
  }
  if (const TransactionId& id = transaction.listed_parts.front();
      router_.get_route(id.decider).has_ready_leader()) {
    caller_.start_call({.kind = RequestKind::DeferCancellation,
                        .shard = id.decider,
                        .id = id.request,
                        .max_lock_wait_ms = static_cast<std::uint32_t>(
                            (end_time - now) / std::chrono::milliseconds(1)),
                        .is_renewed = true},
                       transaction.deadline, nullptr);
  }
  context_.timers.schedule_at(transaction.deferral_timer, now + deferral_renewal_interval);
}

// Precondition: no vote is awaited.
void TransactionCoordinator::advance_attempt(const TransactionPointer& transaction) {
  const AttemptPlan& order = transaction->order;
  const std::size_t part_count = transaction->parts.size();
  const std::size_t prepare_count = part_count - (order.has_decider ? 1 : 0);
  const std::size_t sent_count = transaction->sent_count;
  Reply& reply = transaction->reply;
  if (sent_count < part_count && reply.is_ok()) {
    if (context_.is_closed) {
      reply.status = {ErrorCode::Unavailable, "the client was closed"};
    } else if (sent_count == prepare_count && transaction->plan.has_idempotency_key &&
               !context_.has_cluster_version(5)) {
      reply.status = transaction->votes.enforce_size_limit(transaction->plan);
    }
  }
  if (sent_count == part_count || !reply.is_ok() || transaction->has_vote(Vote::No) ||
      transaction->has_vote(Vote::Cancelling)) {
    decide_attempt(transaction);
    return;
  }
  send_next_parts(transaction);
}

void TransactionCoordinator::send_next_parts(const TransactionPointer& transaction) {
  const AttemptPlan& order = transaction->order;
  const std::size_t prepare_count = transaction->parts.size() - (order.has_decider ? 1 : 0);
  std::size_t& sent_count = transaction->sent_count;
  const bool is_alone =
      sent_count < order.queued_count && queues_alone(transaction->history, sent_count);
  do {
    send_part(transaction, sent_count++);
  } while (!is_alone && sent_count < prepare_count);
}

void TransactionCoordinator::send_part(const TransactionPointer& transaction,
                                       std::size_t position) {
  const RequestPlan& plan = transaction->plan;
  const AttemptPlan& order = transaction->order;
  const std::size_t index = order.part_indexes[position];
  const RequestPart& part = plan.parts[index];
  ClientRequest request{
      .shard = part.shard,
      .operations = part.operations,
      .id = transaction->parts[index].id,
      .is_read_only = !plan.has_mutation,
      .settings_version_bound = plan.options.settings_version_bound,
      .collects_outcomes = transaction->prepares_key() && index == 0,
      .start_time_us = transaction->history.start_time_us,
      .leading_operation_count = transaction->parts[index].leading_operation_count};
  const CallOptions options{.uses_witnesses = order.uses_witnesses,
                            .is_task_indeterminate = &transaction->is_task_indeterminate};
  if (part.shard == transaction->dependency_shard) {
    request.dependency = transaction->dependency;
  }
  if (transaction->is_decider(index)) {
    request.kind = RequestKind::StrongWrite;
    for (const std::size_t participant : std::span(order.part_indexes).first(position)) {
      request.participants.push_back(plan.parts[participant].shard);
    }
    request.waits_for_lock = order.is_decider_queued;
  } else {
    request.kind = RequestKind::Prepare;
    request.transactions = transaction->listed_parts;
    request.waits_for_lock = position < order.queued_count;
  }
  const bool has_wait_limit =
      transaction->is_decider(index) ? position > 0 : !queues_alone(transaction->history, position);
  request.max_lock_wait_ms = request.waits_for_lock && has_wait_limit ? order.max_lock_wait_ms : 0;
  if (transaction->prepares_key() && index != 0 && transaction->is_decisive(index)) {
    COVER_BRANCH("I5_outcome_shared");
    // The part fails with larger votes, which might not fit in its frame. Each parallel prepare
    // shares only its own.
    const std::string_view votes = order.has_decider ? transaction->votes.get_successes() : "";
    request.part_outcomes = transaction->parts[index].part_outcomes =
        std::string(votes.substr(0, max_shared_outcome_bytes)) +
        encode_to_string(part.operation_indexes);
  } else if (plan.has_idempotency_key && !transaction->prepares_key() && index == 0) {
    request.operations = transaction->key_operations =
        encode_key_part(plan, transaction->votes.get_successes());
  }
  transaction->parts[index].vote = Vote::Awaited;
  caller_.start_call(
      std::move(request), transaction->deadline,
      [this, transaction, index](const CallResult& result) {
        handle_vote(transaction, index, result);
      },
      options);
}

void TransactionCoordinator::handle_vote(const TransactionPointer& transaction,
                                         std::size_t part_index, const CallResult& result) {
  Part& part = transaction->parts[part_index];
  if (transaction->is_decided || part.vote == Vote::No) {
    return;  // The answer to a cancellation, which the decision does not need.
  }
  if (result.reply.kind == ReplyKind::Dequeued) {
    if (transaction->sent_count < transaction->parts.size() && !context_.is_closed) {
      send_next_parts(transaction);
    }
    return;
  }
  const bool is_decider = transaction->is_decider(part_index);
  if (result.status.is_ok() && result.reply.outcome == ErrorCode::Ok) {
    part.vote = Vote::Yes;
  } else if (result.status.code == ErrorCode::Indeterminate &&
             transaction->is_decisive(part_index)) {
    part.vote = result.is_final ? Vote::Unknowable : Vote::Cancelling;
  } else {
    part.vote = Vote::No;
  }
  transaction->has_leading_failure |=
      result.status.is_ok() &&
      is_leading_failure(part.leading_operation_count, result.reply.outcome, result.reply.result);
  part.may_hold_lock =
      !is_decider && result.reply.outcome == ErrorCode::Ok;  // Also without a vote.
  if (is_decider || (transaction->dependency.is_set() &&
                     transaction->plan.parts[part_index].shard == transaction->dependency_shard)) {
    transaction->result = {result.status, result.reply};
    transaction->result.reply.result = {};
  }
  if (part.vote == Vote::Cancelling) {
    transaction->timeout_status = result.status;
  } else {
    record_contention(*transaction, part_index, result);
    merge_vote(*transaction, part_index, result);
    if (transaction->plan.reserves_results) {
      reserve_results(*transaction, part_index);
    }
  }
  if (!transaction->has_vote(Vote::Awaited)) {
    advance_attempt(transaction);
  }
}

void TransactionCoordinator::record_contention(Transaction& transaction, std::size_t part_index,
                                               const CallResult& result) {
  const RequestPart& part = transaction.plan.parts[part_index];
  if (result.status.code == ErrorCode::Conflict && result.reply.kind == ReplyKind::Cancelled) {
    transaction.history.cancellation_deferral = 2 * (context_.get_time() - transaction.start_time);
  } else if (result.reply.outcome == ErrorCode::Conflict && !result.reply.result.empty()) {
    transaction.history.has_large_result = true;
  } else if (result.reply.outcome == ErrorCode::Conflict ||
             (result.status.code == ErrorCode::Conflict &&
              result.reply.kind == ReplyKind::TimedOut)) {
    planner_.record_conflict(part);
  } else if (result.reply.is_contended && transaction.is_decider(part_index)) {
    planner_.record_contention(part);
  } else if (result.reply.is_contended && transaction.order.is_queued(part_index)) {
    // A queue hides the contention of the later parts. Unequal scores would reverse their order.
    for (const RequestPart& other : transaction.plan.parts) {
      planner_.record_contention(other);
    }
  }
}

void TransactionCoordinator::merge_vote(Transaction& transaction, std::size_t part_index,
                                        const CallResult& result) {
  const RequestPlan& plan = transaction.plan;
  const std::vector<std::uint32_t>& operation_indexes = plan.parts[part_index].operation_indexes;
  transaction.fast_count += result.reply.kind == ReplyKind::Fast ? 1 : 0;
  if (result.reply.outcome == ErrorCode::Duplicate) {
    // I1: a stored outcome replaces the answers of all other parts, so it is merged last.
    add_stored_outcome(transaction, result.reply.result);
    transaction.reply.status = {ErrorCode::Duplicate, {}};
    return;
  }
  if (result.status.code == ErrorCode::InvalidArgument) {
    transaction.refusal = result.status;
  }
  merge_part_result(plan, result, operation_indexes, transaction.reply);
  if (std::optional<OperationFailure> failure = find_failure(plan.parts[part_index], result);
      failure &&
      (!transaction.failure || failure->operation_index < transaction.failure->operation_index)) {
    transaction.failure = std::move(failure);
  }
  // The key's shard stores its own success.
  if (plan.has_idempotency_key && (part_index != 0 || transaction.parts[0].vote != Vote::Yes)) {
    transaction.votes.add_vote(result, operation_indexes);
  }
}

// An error in reply keeps the decider's part from being sent.
void TransactionCoordinator::reserve_results(Transaction& transaction, std::size_t part_index) {
  if (!transaction.has_vote(Vote::Awaited) && !transaction.has_vote(Vote::Unsent)) {
    return;  // The caller gets the results now.
  }
  const std::size_t copy_count = transaction.plan.has_idempotency_key ? 2 : 1;  // See votes.
  if (!reserve_part_results(*context_.result_budget, transaction.plan.parts[part_index], copy_count,
                            transaction.reply, transaction.reservation)) {
    transaction.votes = {};
    transaction.votes.add_vote({transaction.reply.status}, {});
  }
}

// The decisions precede the callback, so that the caller's next request finds no stale lock.
void TransactionCoordinator::decide_attempt(const TransactionPointer& transaction) {
  transaction->deferral_timer.unlink();
  const bool is_aborted = transaction->has_vote(Vote::No) || transaction->has_vote(Vote::Unsent);
  if (is_aborted ? transaction->get_failure_vote() == Vote::Cancelling
                 : transaction->has_vote(Vote::Cancelling)) {
    if (!std::exchange(transaction->is_indeterminate, true)) {
      transaction->callback({.status = transaction->timeout_status, .is_final = false});
    }
    return;
  }
  transaction->is_decided = true;
  transaction->reservation.reset();
  if (!transaction->order.has_decider) {
    transaction->reply.used_fast_path =
        transaction->plan.has_mutation && transaction->fast_count == transaction->parts.size();
    // C3: a read that was told of a complete prepare would not wait for its decision.
    transaction->result.reply.kind = ReplyKind::Committed;
  }
  if (is_aborted) {
    abort_attempt(transaction);
    return;
  }
  if (!transaction->has_vote(Vote::Unknowable)) {
    send_decision(transaction, RequestKind::CommitTransaction);
  }
  transaction->callback(transaction->result);
}

void TransactionCoordinator::abort_attempt(const TransactionPointer& transaction) {
  COVER_BRANCH("client_aborts_after_vote");
  const RequestPlan& plan = transaction->plan;
  Reply& reply = transaction->reply;
  for (std::size_t index = 0; index < plan.parts.size(); ++index) {
    if (const Part& part = transaction->parts[index]; part.vote == Vote::Cancelling) {
      merge_vote(*transaction, index, {transaction->timeout_status});
    } else if (part.vote == Vote::Unsent && part.id.sequence != 0) {
      caller_.release_id(plan.parts[index].shard, part.id);
    }
  }
  send_decision(transaction, RequestKind::AbortTransaction);
  if (transaction->get_failure_vote() != Vote::No) {
    report_leading_failure(transaction);
    return;
  }
  // T1: an outcome would confirm the session's causal writes, which can still be lost.
  const bool has_unconfirmed_dependency =
      transaction->dependency.is_set() && !transaction->result.status.is_ok();
  if (has_unconfirmed_dependency) {
    reply = {.status = transaction->result.status};
  }
  if (reply.status.code == ErrorCode::Indeterminate) {
    reply.status.code = ErrorCode::Unavailable;
  }
  if (transaction->confirmation) {
    transaction->confirmation->failure = std::move(transaction->failure);
    transaction->callback({});
  } else if (has_unconfirmed_dependency) {
    transaction->callback(transaction->result);
  } else if (needs_confirmation(*transaction)) {
    confirm_failure(transaction);
  } else {
    finish_abort(transaction);
  }
}

// I7. The failure replaces the answers of all other parts, as it does for a repeat.
void TransactionCoordinator::report_leading_failure(const TransactionPointer& transaction) {
  if (transaction->get_failure_vote() == Vote::Yes) {
    COVER_BRANCH("I7_failure_reported");
    const bool used_fast_path = transaction->reply.used_fast_path;
    replace_failure(transaction, transaction->failure->get_vote());
    transaction->reply.used_fast_path = used_fast_path;
  } else {
    transaction->reply = {
        .status = {ErrorCode::Indeterminate,
                   "the transaction was aborted, and its failure may be stored under its key"}};
  }
  transaction->callback(transaction->result);
}

// T8. A decider fails while the other parts are locked. Another error than the failure, such as a
// stored outcome or a conflict beside an idempotency key, is reported in its place.
bool TransactionCoordinator::needs_confirmation(const Transaction& transaction) {
  const std::optional<OperationFailure>& failure = transaction.failure;
  return failure && transaction.reply.status.code == failure->outcome &&
         transaction.reply.failed_operation_index == failure->operation_index &&
         !(transaction.order.has_decider &&
           transaction.plan.parts[transaction.order.part_indexes.back()].shard == failure->shard);
}

void TransactionCoordinator::confirm_failure(const TransactionPointer& transaction) {
  std::optional<RequestPlan> plan = plan_confirmation(transaction->plan, *transaction->failure);
  if (!plan) {
    finish_abort(transaction);
    return;
  }
  if (context_.is_closed || context_.get_time() >= transaction->deadline) {
    replace_failure(transaction, {{ErrorCode::Unavailable,
                                   "the transaction was aborted, and no time was left to find its "
                                   "first failed operation"}});
    finish_abort(transaction);
    return;
  }
  COVER_BRANCH("T8_failure_confirmed");
  const auto confirmation = std::make_shared<NestedRequest>(
      NestedRequest{.plan = std::move(*plan), .history = transaction->history});
  confirmation->history.is_confirmation = true;
  confirmation->reply.results.resize(confirmation->plan.operation_count);
  const auto attempt = std::make_shared<Transaction>(
      Transaction{{confirmation->plan, confirmation->reply, confirmation->history,
                   transaction->deadline, transaction->is_task_indeterminate},
                  [this, transaction, confirmation](const CallResult& /*result*/) {
                    handle_confirmation(transaction, *confirmation);
                  }});
  attempt->parts.resize(confirmation->plan.parts.size());
  attempt->confirmation = confirmation;
  await_leaders(attempt);
}

void TransactionCoordinator::handle_confirmation(const TransactionPointer& transaction,
                                                 NestedRequest& confirmation) {
  transaction->history.cancellation_deferral = confirmation.history.cancellation_deferral;
  if (!confirmation.failure) {
    CHECK_INVARIANT(!confirmation.reply.is_ok(), "the confirmation of a failure has no error");
    replace_failure(transaction, {confirmation.reply.status});
  } else if (confirmation.failure->operation_index > transaction->plan.operation_count) {
    replace_failure(transaction, transaction->failure->get_vote());
  } else if (confirmation.failure->operation_index > transaction->failure->operation_index) {
    COVER_BRANCH("T8_failure_not_repeated");
    replace_failure(transaction, {{ErrorCode::Conflict, "its records changed during its votes"}});
  } else {
    transaction->failure = std::move(confirmation.failure);
    replace_failure(transaction, transaction->failure->get_vote());
    if (transaction->failure->shard != confirmation.plan.named_decider) {
      confirm_failure(transaction);
      return;
    }
  }
  finish_abort(transaction);
}

// result is the vote of the transaction's failure, or an error.
void TransactionCoordinator::replace_failure(const TransactionPointer& transaction,
                                             const CallResult& result) {
  const std::vector<std::uint32_t>& operation_indexes = transaction->failure->operation_indexes;
  transaction->reply = {};
  transaction->reply.results.resize(transaction->plan.operation_count);
  merge_part_result(transaction->plan, result, operation_indexes, transaction->reply);
  transaction->votes = {};
  transaction->votes.add_vote(result, operation_indexes);
}

void TransactionCoordinator::finish_abort(const TransactionPointer& transaction) {
  const RequestPlan& plan = transaction->plan;
  Reply& reply = transaction->reply;
  const Vote key_vote = transaction->parts[0].vote;
  // I2: the decider stores its own failure, if the request has no other key.
  const bool has_key_decided =
      !plan.has_several_keys && transaction->is_decider(0) && key_vote != Vote::Unsent;
  if (!plan.has_idempotency_key || (has_key_decided && !transaction->has_used_key)) {
    transaction->callback(transaction->result);
    return;
  }
  if (transaction->key_state == KeyState::Repeated ||
      (transaction->has_used_key && !plan.has_several_keys)) {
    report_stored_outcome(*transaction);
    return;
  }
  if (context_.is_closed || transaction->is_indeterminate) {
    reply = {.status = {ErrorCode::Unavailable,
                        "the transaction was aborted, and no outcome is stored"}};
    transaction->callback(transaction->result);
    return;
  }
  reply.used_fast_path = false;
  if (transaction->has_used_key) {
    // The answer must not depend on which votes have arrived, or in which order.
    transaction->key_state = KeyState::Unused;
    read_keys(transaction);
  } else if (transaction->votes.has_final_failure()) {
    store_failure(transaction);
  } else {
    // I3: the failure of another part is not stored, so the caller must not get it.
    reply.status = transaction->refusal.is_ok() ? reply.status : transaction->refusal;
    read_keys(transaction, key_vote == Vote::Yes ? plan.parts.size() : 0);
  }
}

std::size_t TransactionCoordinator::add_stored_outcome(Transaction& transaction,
                                                       std::string_view result) {
  ResultItem item;
  Decoder{result}(item);
  transaction.has_used_key = true;
  if (const KeyState state = get_key_state(item.value, transaction.plan.fingerprint);
      state > transaction.key_state) {
    transaction.key_state = state;
    transaction.stored_outcome = result;
  }
  return item.operation_index;
}

// I3. The claim tests all keys again, since the failure may be the effect of a request that has one
// of them. It has ids of its own, since T4 would take a success under the id of a part for a vote.
void TransactionCoordinator::store_failure(const TransactionPointer& transaction) {
  COVER_BRANCH("I3_failed_vote_stored");
  const auto claim = std::make_shared<NestedRequest>(NestedRequest{
      .plan = plan_failure_claim(transaction->plan, transaction->votes.get_failures()),
      .history = {.conflict_count = transaction->history.conflict_count,
                  .start_time_us = transaction->history.start_time_us,
                  .cancellation_deferral = transaction->history.cancellation_deferral}});
  claim->reply.results.resize(claim->plan.operation_count);
  start_transaction({claim->plan, claim->reply, claim->history, transaction->deadline,
                     transaction->is_task_indeterminate},
                    [this, transaction, claim](const CallResult& result) {
                      transaction->history.cancellation_deferral =
                          claim->history.cancellation_deferral;
                      if (result.is_final && claim->reply.status.code == ErrorCode::Duplicate) {
                        transaction->has_used_key = true;
                        read_keys(transaction);
                        return;
                      }
                      if (result.is_final && !claim->reply.is_ok()) {
                        transaction->reply = {.status = claim->reply.status};
                      }
                      transaction->callback(result);
                    });
}

// I1, I4. Each read also waits for the decision of another attempt that has locked its keys. A
// request claims all of its keys at once, so once one is known to be in use, later reads find all.
// Until then, only the result key's shard is read.
void TransactionCoordinator::read_keys(const TransactionPointer& transaction,
                                       std::size_t part_index, std::size_t key_index) {
  const std::vector<RequestPart>& parts = transaction->plan.parts;
  const std::size_t part_count = transaction->has_used_key ? parts.size() : 1;
  for (; part_index < part_count && transaction->key_state != KeyState::Repeated;
       ++part_index, key_index = 0) {
    transaction->key_operations = encode_key_lookup(parts[part_index], key_index);
    if (transaction->key_operations.empty()) {
      continue;
    }
    const auto handle_result = [=, this](const CallResult& result) {
      if (result.reply.outcome == ErrorCode::Duplicate) {
        COVER_BRANCH("I4_outcome_found");
        read_keys(transaction, part_index,
                  key_index + add_stored_outcome(*transaction, result.reply.result) + 1);
      } else if (result.status.is_ok() ||
                 (!transaction->has_used_key && transaction->refusal.is_ok())) {
        read_keys(transaction, part_index + 1);
      } else {
        // The key that was not read may be the one that tells a repeat from a different request,
        // or from an invalid one.
        transaction->reply = {.status = result.status};
        transaction->callback({});
      }
    };
    if (context_.is_closed) {
      handle_result({{ErrorCode::Unavailable, "the client was closed"}});
    } else {
      caller_.start_call({.kind = RequestKind::StrongRead,
                          .shard = parts[part_index].shard,
                          .operations = transaction->key_operations},
                         transaction->deadline, handle_result);
    }
    return;
  }
  report_stored_outcome(*transaction);
}

void TransactionCoordinator::report_stored_outcome(Transaction& transaction) {
  if (transaction.key_state != KeyState::Unused) {
    merge_part_result(
        transaction.plan,
        {.reply = {.outcome = ErrorCode::Duplicate, .result = transaction.stored_outcome}}, {},
        transaction.reply);
  } else if (transaction.has_used_key) {
    transaction.reply = {
        .status = {ErrorCode::Conflict, "an idempotency key has expired during the attempt"}};
  }
  transaction.callback(transaction.result);
}

void TransactionCoordinator::send_decision(const TransactionPointer& transaction,
                                           RequestKind decision) {
  const bool is_commit = decision == RequestKind::CommitTransaction;
  // I7: the key's shard stores its own failure, and any other keeps it for that shard.
  const bool has_kept_failure =
      transaction->has_leading_failure && transaction->leading_part_index != 0;
  std::string_view outcomes = is_commit ? transaction->votes.get_successes() : "";
  if (has_kept_failure && transaction->get_failure_vote() == Vote::Yes) {
    const OperationFailure& failure = *transaction->failure;
    outcomes = transaction->key_operations =
        encode_to_string(PartOutcome{failure.operation_indexes, failure.outcome, failure.result});
  }
  CallCallback callback;
  if (is_commit || has_kept_failure) {
    callback = [this, transaction](const CallResult& result) {
      if (result.reply.kind == ReplyKind::Committed && --transaction->unanswered_count == 0) {
        discard_results(*transaction);
      }
    };
  }
  for (std::size_t index = 0; index < transaction->parts.size(); ++index) {
    if (transaction->parts[index].may_hold_lock) {
      ++transaction->unanswered_count;
      caller_.start_call({.kind = decision,
                          .shard = transaction->plan.parts[index].shard,
                          .transactions = {transaction->listed_parts.front()},
                          .part_outcomes = index == 0 ? outcomes : ""},
                         context_.get_time() + cleanup_timeout, callback);
    }
  }
  if (has_kept_failure && transaction->unanswered_count == 0) {
    discard_results(*transaction);
  }
}

// An abort has already discarded the yes votes.
void TransactionCoordinator::discard_results(const Transaction& transaction) {
  if (transaction.has_leading_failure) {
    queue_discard(transaction.leading_part_id);
    return;
  }
  for (const TransactionId& part : transaction.listed_parts) {
    queue_discard(part);
  }
}

void TransactionCoordinator::queue_discard(const TransactionId& id) {
  std::vector<TransactionId>& batch = queued_discards_[id.decider];
  batch.push_back(id);
  if (batch.size() == max_discard_batch_size) {
    send_discards();
  } else if (!discard_timer_.is_linked()) {
    context_.timers.schedule_at(discard_timer_, context_.get_time() + discard_batch_window);
  }
}

void TransactionCoordinator::send_discards() {
  for (auto& [shard, batch] : std::exchange(queued_discards_, {})) {
    caller_.start_call(
        {.kind = RequestKind::DiscardResults, .shard = shard, .transactions = std::move(batch)},
        context_.get_time() + cleanup_timeout, nullptr);
  }
}

}  // namespace tandemkv
