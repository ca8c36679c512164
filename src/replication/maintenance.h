#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "replication/executor.h"
#include "replication/replica.h"

namespace tandemkv {

// A serving leader's background work: abandoned locks and kept results (T4), idle clients (R7) and
// overdue records. Age is measured in log indexes, so no state needs a timestamp.
class Maintenance {
 public:
  Maintenance(ReplicaHost& host, Replica& replica, Executor& executor)
      : host_(host), replica_(replica), executor_(executor) {}

  void run_timers();

 private:
  class AgeTimer {
   public:
    // Once per period, returns the index that was the last a period ago. Otherwise returns 0.
    LogIndex take_old_index(Instant now, Duration period, LogIndex last_index);

   private:
    Instant start_time_;
    LogIndex index_ = 0;
  };

  void resolve_locks(LogIndex old_index);
  void confirm_kept_results(LogIndex old_index);
  void scan_deadlines();
  void load_overdue_records(const ScanResult& result);

  ReplicaHost& host_;
  Replica& replica_;
  Executor& executor_;
  AgeTimer lock_timer_;
  AgeTimer kept_result_timer_;
  AgeTimer client_timer_;
  std::shared_ptr<std::set<TransactionId>> resolving_transactions_ =
      std::make_shared<std::set<TransactionId>>();

  bool is_scanning_ = false;
  Instant next_scan_time_;
  std::string next_scan_key_;
  std::vector<Record*> overdue_records_;  // Loaded, pinned and waiting for the next tick.
  RecordPins pins_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tandemkv
