#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "shard/request/executor.h"

namespace tandemkv {

// Age is measured in log indexes, so no state needs a timestamp.
class AgeTimer {
 public:
  // Once per period, returns the index that was the last a period ago. Otherwise returns 0.
  LogIndex take_old_index(Instant now, Duration period, LogIndex last_index);

 private:
  Instant start_time_;
  LogIndex index_ = 0;
};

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

// A serving leader's background work: abandoned locks and kept results (T4), and idle clients (R7).
class Maintenance {
 public:
  Maintenance(const ShardEnvironment& environment, const RaftState& raft, Executor& executor)
      : environment_(environment), raft_(raft), executor_(executor) {}

  void run_timers();

 private:
  void expire_clients();
  void confirm_kept_results(LogIndex old_index);

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  Executor& executor_;
  AgeTimer lock_timer_;
  AgeTimer kept_result_timer_;
  AgeTimer client_timer_;
  LockResolver lock_resolver_;
  LogIndex old_lock_index_ = 0;  // Of the last call of resolve_locks.
};

}  // namespace tandemkv
