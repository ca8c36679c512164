#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/request_plan.h"
#include "client/shard_caller.h"
#include "client/vote_collector.h"

namespace tandemkv {

// Runs single attempts of cross-shard transactions (T1, T2), and releases their locks and results.
class TransactionCoordinator {
 public:
  TransactionCoordinator(ClientContext& context, ShardCaller& caller, RequestIds& ids);

  // Merges the participants' votes into reply. If a write to the decider follows, callback gets its
  // results. Otherwise it gets the status in reply. plan and reply must stay valid until the first
  // result. Precondition: the session has no dependency.
  void start_transaction(const RequestPlan& plan, Reply& reply, Instant deadline,
                         bool waits_for_locks, CallCallback callback);

 private:
  struct Transaction {
    const RequestPlan& plan;
    Reply& reply;
    Instant deadline;
    CallCallback callback;
    TransactionId id;
    std::vector<ShardId> participants;  // Those that may hold a lock.
    std::size_t unanswered_count = 0;   // Of prepares, and later of decisions.
    bool waits_for_locks = false;
    // These two are used only with an idempotency key.
    VoteCollector votes;
    std::string decider_operations;
  };

  void handle_vote(const std::shared_ptr<Transaction>& transaction, const RequestPart& part,
                   const CallResult& result);
  void send_decider_part(const std::shared_ptr<Transaction>& transaction);
  void store_failure(const std::shared_ptr<Transaction>& transaction);
  void fetch_stored_outcome(const std::shared_ptr<Transaction>& transaction);
  void handle_decider_result(const std::shared_ptr<Transaction>& transaction,
                             const CallResult& result);
  void send_decision(const std::shared_ptr<Transaction>& transaction, RequestKind decision);
  void queue_discard(const TransactionId& id);
  void send_discards();

  ClientContext& context_;
  ShardCaller& caller_;
  RequestIds& ids_;
  std::map<ShardId, std::vector<TransactionId>> queued_discards_;
  QueuedTimer discard_timer_;
};

}  // namespace tandemkv
