#pragma once

#include <functional>
#include <memory>
#include <set>

#include "shard/shard_environment.h"
#include "shard/state/control_state.h"

namespace tandemkv {

// As ClientCore::send_control_request, with an epoch of at least request.epoch.
void send_control_request(const ShardEnvironment& environment, ClientRequest request,
                          std::function<void(const ClientReply&)> callback);

// T4, T7, T12: sends a Cancel to each deciding part of the lock of transaction. Calls
// handle_decision if their answers determine one, and handle_answer with each
// of them.
void resolve_lock(const ShardEnvironment& environment, ShardId shard,
                  const TransactionId& transaction, const Lock& lock, CancelMode mode,
                  std::function<void(ClientRequest)> handle_decision,
                  const std::function<void(const ClientReply&, bool is_last)>& handle_answer);

// T4: asks for the outcomes of the transactions whose locks are old, and sends the decisions.
class LockResolver {
 public:
  // Resolves the locks up to old_index. Returns how many were not being resolved yet.
  std::size_t resolve_locks(const ShardEnvironment& environment, ShardId shard,
                            const LockTable& locks, LogIndex old_index);
  // T10: those whose cancellation a decider has refused since the last call of resolve_locks.
  [[nodiscard]] const std::set<TransactionId>& get_deferred_transactions() const {
    return *deferred_transactions_;
  }

 private:
  std::shared_ptr<std::set<TransactionId>> deferred_transactions_ =
      std::make_shared<std::set<TransactionId>>();
  std::shared_ptr<std::set<TransactionId>> resolving_transactions_ =
      std::make_shared<std::set<TransactionId>>();
};

}  // namespace tandemkv
