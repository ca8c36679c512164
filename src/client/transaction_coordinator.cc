#include "client/transaction_coordinator.h"

#include <utility>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// Decisions and discards only save time: after this timeout, T4 has the same effect.
constexpr Duration cleanup_timeout = std::chrono::seconds(2);
constexpr Duration discard_batch_window = std::chrono::milliseconds(20);
constexpr std::size_t max_discard_batch_size = 1024;

}  // namespace

TransactionCoordinator::TransactionCoordinator(ClientContext& context, ShardCaller& caller,
                                               RequestIds& ids)
    : context_(context), caller_(caller), ids_(ids) {
  discard_timer_.callback = [this] { send_discards(); };
}

void TransactionCoordinator::start_transaction(const RequestPlan& plan, Reply& reply,
                                               Instant deadline, bool waits_for_locks,
                                               CallCallback callback) {
  if (!ids_.can_allocate_id(plan.shard)) {
    caller_.await_leader(plan.shard, deadline, [=, this, &plan, &reply](const CallResult& result) {
      if (result.status.is_ok()) {
        start_transaction(plan, reply, deadline, waits_for_locks, callback);
      } else {
        callback(result);
      }
    });
    return;
  }
  const TransactionId id{plan.shard, ids_.allocate_id(plan.shard)};
  const auto transaction = std::make_shared<Transaction>(Transaction{
      plan, reply, deadline, std::move(callback), id, {}, plan.parts.size() - 1, waits_for_locks});
  for (const RequestPart& part : std::span(plan.parts).subspan(1)) {
    caller_.start_call({.kind = RequestKind::Prepare,
                        .shard = part.shard,
                        .operations = part.operations,
                        .transactions = {id},
                        .waits_for_lock = waits_for_locks,
                        .is_read_only = !plan.has_mutation},
                       deadline, [this, transaction, &part](const CallResult& result) {
                         handle_vote(transaction, part, result);
                       });
  }
}

void TransactionCoordinator::handle_vote(const std::shared_ptr<Transaction>& transaction,
                                         const RequestPart& part, const CallResult& result) {
  Reply& reply = transaction->reply;
  const RequestPlan& plan = transaction->plan;
  merge_part_result(plan, result, part.operation_indexes, reply);
  if (plan.has_idempotency_key) {
    transaction->votes.add_vote(result, part.operation_indexes);
  }
  if (result.reply.outcome == ErrorCode::Ok) {  // A yes, or no vote at all.
    transaction->participants.push_back(part.shard);
  }
  if (--transaction->unanswered_count != 0) {
    return;
  }
  if ((reply.is_ok() || plan.has_idempotency_key) && context_.is_closed) {
    reply.status = {ErrorCode::Unavailable, "the client was closed"};
  }
  if (reply.is_ok() && plan.has_idempotency_key) {
    reply.status = transaction->votes.enforce_size_limit(plan);
  }
  if (reply.is_ok()) {
    send_decider_part(transaction);
    return;
  }
  COVER_BRANCH("client_aborts_after_vote");
  if (reply.status.code == ErrorCode::Indeterminate) {
    reply.status.code = ErrorCode::Unavailable;  // Only the decider's part can commit it.
  }
  caller_.release_id(transaction->id.decider, transaction->id.request);
  send_decision(transaction, RequestKind::AbortTransaction);
  if (!plan.has_idempotency_key || context_.is_closed) {
    transaction->callback({reply.status});
  } else if (transaction->votes.is_complete()) {
    store_failure(transaction);
  } else {
    fetch_stored_outcome(transaction);
  }
}

void TransactionCoordinator::send_decider_part(const std::shared_ptr<Transaction>& transaction) {
  const RequestPlan& plan = transaction->plan;
  std::string_view operations = plan.parts.front().operations;
  if (plan.has_idempotency_key) {
    operations = transaction->decider_operations =
        transaction->votes.encode_decider_operations(plan);
  }
  caller_.start_call({.kind = RequestKind::StrongWrite,
                      .shard = transaction->id.decider,
                      .operations = operations,
                      .id = transaction->id.request,
                      .participants = transaction->participants,
                      .waits_for_lock = transaction->waits_for_locks,
                      .is_read_only = !plan.has_mutation},
                     transaction->deadline, [this, transaction](const CallResult& outcome) {
                       handle_decider_result(transaction, outcome);
                     });
}

// I3. The write has an id of its own, since a success under the transaction's id would commit (T4).
void TransactionCoordinator::store_failure(const std::shared_ptr<Transaction>& transaction) {
  COVER_BRANCH("I3_failed_vote_stored");
  transaction->decider_operations = transaction->votes.encode_decider_operations(transaction->plan);
  caller_.start_call({.kind = RequestKind::StrongWrite,
                      .shard = transaction->id.decider,
                      .operations = transaction->decider_operations},
                     transaction->deadline,
                     [transaction](const CallResult& result) { transaction->callback(result); });
}

// I4. Without this, a repeat would wait for the locks of a client that crashed after its commit.
void TransactionCoordinator::fetch_stored_outcome(const std::shared_ptr<Transaction>& transaction) {
  transaction->decider_operations = VoteCollector::encode_lookup_operations(transaction->plan);
  caller_.start_call({.kind = RequestKind::StrongRead,
                      .shard = transaction->id.decider,
                      .operations = transaction->decider_operations},
                     transaction->deadline, [transaction](const CallResult& result) {
                       if (result.reply.outcome == ErrorCode::Duplicate) {
                         COVER_BRANCH("I4_outcome_found");
                         merge_part_result(transaction->plan, result, {}, transaction->reply);
                       }
                       transaction->callback({transaction->reply.status});
                     });
}

// The decisions precede the callback, so that the caller's next request finds no stale lock.
void TransactionCoordinator::handle_decider_result(const std::shared_ptr<Transaction>& transaction,
                                                   const CallResult& result) {
  if (result.status.is_ok() && result.reply.outcome == ErrorCode::Ok) {
    send_decision(transaction, RequestKind::CommitTransaction);
  } else if (result.status.code != ErrorCode::Indeterminate) {
    send_decision(transaction, RequestKind::AbortTransaction);
  }
  transaction->callback(result);
}

void TransactionCoordinator::send_decision(const std::shared_ptr<Transaction>& transaction,
                                           RequestKind decision) {
  CallCallback callback;
  if (decision == RequestKind::CommitTransaction) {
    transaction->unanswered_count = transaction->participants.size();
    callback = [this, transaction](const CallResult& result) {
      const bool is_released = result.reply.kind == ReplyKind::Committed;
      if (is_released && --transaction->unanswered_count == 0) {
        queue_discard(transaction->id);
      }
    };
  }
  for (const ShardId shard : transaction->participants) {
    caller_.start_call({.kind = decision, .shard = shard, .transactions = {transaction->id}},
                       context_.get_time() + cleanup_timeout, callback);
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
