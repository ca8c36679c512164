#pragma once

#include "shard/locks/lock_manager.h"
#include "shard/locks/lock_resolver.h"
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

// A serving leader's background work: abandoned locks and kept results (T4), and idle clients (R7).
class Maintenance {
 public:
  Maintenance(const ShardEnvironment& environment, const RaftState& raft, const RaftLeader& leader,
              Executor& executor, LockManager& locks)
      : environment_(environment),
        raft_(raft),
        leader_(leader),
        executor_(executor),
        locks_(locks) {}

  void run_timers();

 private:
  void expire_clients();
  void confirm_kept_results(LogIndex old_index);

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  const RaftLeader& leader_;
  Executor& executor_;
  LockManager& locks_;
  AgeTimer lock_timer_;
  AgeTimer kept_result_timer_;
  AgeTimer client_timer_;
  LockResolver lock_resolver_;
  LogIndex old_lock_index_ = 0;  // Of the last call of resolve_locks.
};

}  // namespace tandemkv
