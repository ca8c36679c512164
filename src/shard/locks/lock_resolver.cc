#include "shard/locks/lock_resolver.h"

#include <string>
#include <utility>
#include <vector>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// T4: the answers to one round of cancellations for a lock.
struct LockResolution {
  std::function<void(ClientRequest)> handle_decision;
  ShardId shard;
  TransactionId transaction;
  bool collects_outcomes = false;
  std::size_t part_count = 0;
  std::size_t answer_count = 0;  // Timeouts included.
  std::size_t vote_count = 0;
  bool has_no_vote = false;
  std::string part_outcomes;

  void handle_answer(const ClientReply& reply) {
    ++answer_count;
    if (reply.kind < ReplyKind::Committed || reply.kind > ReplyKind::Expired) {
      return;
    }
    const bool is_yes = reply.kind == ReplyKind::Committed && reply.outcome == ErrorCode::Ok;
    const std::string_view shared_outcome = collects_outcomes ? reply.result : "";
    if (!is_yes && !shared_outcome.empty()) {
      COVER_BRANCH("I7_failure_collected");
      send_decision(RequestKind::AbortTransaction, shared_outcome);
      return;
    }
    has_no_vote |= !is_yes;
    part_outcomes += shared_outcome;
    const bool has_all_votes = ++vote_count == part_count;
    // I7: a missing vote may be a failure that the client has reported as stored under the key.
    if (has_no_vote && (has_all_votes || !collects_outcomes)) {
      send_decision(RequestKind::AbortTransaction, {});
    } else if (has_all_votes) {
      COVER_BRANCH("T4_lock_committed");
      send_decision(RequestKind::CommitTransaction, part_outcomes);
    }
  }

  void send_decision(RequestKind kind, std::string_view outcomes) const {
    handle_decision(
        {.kind = kind, .shard = shard, .transactions = {transaction}, .part_outcomes = outcomes});
  }
};

}  // namespace

void send_control_request(const ShardEnvironment& environment, ClientRequest request,
                          std::function<void(const ClientReply&)> callback) {
  environment.client.raise_epoch(request.epoch);
  environment.client.send_control_request(std::move(request), 2 * environment.settings.lock_timeout,
                                          std::move(callback));
}

void resolve_lock(const ShardEnvironment& environment, ShardId shard,
                  const TransactionId& transaction, const Lock& lock, CancelMode mode,
                  std::function<void(ClientRequest)> handle_decision,
                  const std::function<void(const ClientReply&, bool is_last)>& handle_answer) {
  const std::vector<TransactionId> parts = lock.get_deciding_parts(transaction);
  const auto resolution = std::make_shared<LockResolution>(LockResolution{
      std::move(handle_decision), shard, transaction, lock.collects_outcomes, parts.size()});
  for (const TransactionId& part : parts) {
    send_control_request(environment,
                         {.kind = RequestKind::Cancel,
                          .shard = part.decider,
                          .id = part.request,
                          .transactions = {transaction},
                          .collects_outcomes = lock.collects_outcomes,
                          .cancel_mode = mode},
                         [resolution, handle_answer](const ClientReply& reply) {
                           resolution->handle_answer(reply);
                           handle_answer(reply, resolution->answer_count == resolution->part_count);
                         });
  }
}

std::size_t LockResolver::resolve_locks(const ShardEnvironment& environment, ShardId shard,
                                        const LockTable& locks, LogIndex old_index) {
  // The decision travels as a request, so it passes E2 with the epochs of all answers (E1).
  const auto send_decision = [&environment](ClientRequest decision) {
    const auto outcomes = std::make_shared<std::string>(decision.part_outcomes);
    decision.part_outcomes = *outcomes;
    send_control_request(environment, std::move(decision),
                         [outcomes](const ClientReply& /*reply*/) {});
  };
  deferred_transactions_->clear();
  std::size_t lock_count = 0;
  for (const auto& [transaction, lock] : locks.get_items()) {
    if (lock.index > old_index || !resolving_transactions_->insert(transaction).second) {
      continue;
    }
    COVER_BRANCH("T4_lock_timeout");
    ++lock_count;
    resolve_lock(environment, shard, transaction, lock, CancelMode::Bar, send_decision,
                 [id = transaction, resolving = resolving_transactions_,
                  deferred = deferred_transactions_](const ClientReply& reply, bool is_last) {
                   if (reply.is_deferred_cancellation()) {
                     deferred->insert(id);
                   }
                   if (is_last) {
                     resolving->erase(id);
                   }
                 });
  }
  return lock_count;
}

}  // namespace tandemkv
