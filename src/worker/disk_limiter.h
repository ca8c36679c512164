#pragma once

#include <functional>

#include "common/disk_budget.h"
#include "worker/checkpoint_pacer.h"
#include "worker/wal_history.h"

namespace tandemkv {

// Derives the size limits of W2 to W5 from the free disk space. The WAL, AdmissionControl,
// CheckpointPacer and the leaders apply them.
class DiskLimiter {
 public:
  // Both are equal if the WAL and the store share a file system.
  struct Budgets {
    DiskBudget wal;
    DiskBudget store;
  };

  DiskLimiter(const ShardEnvironment& environment, Wal& wal, WalHistory& history,
              CheckpointPacer& pacer)
      : environment_(environment), wal_(wal), history_(history), pacer_(pacer) {}

  // get_budgets must not block. Without one, the disk counts as unlimited.
  void set_budget_source(std::function<Budgets()> get_budgets) {
    get_budgets_ = std::move(get_budgets);
  }
  [[nodiscard]] DiskCondition get_condition() const {
    return environment_.peers.get_own_state().disk.condition;
  }
  // Empty while space is ample, and no snapshot waits for it.
  [[nodiscard]] std::string describe_problem() const;

  void run_timers();

 private:
  [[nodiscard]] std::string describe_condition() const;

  const ShardEnvironment& environment_;
  Wal& wal_;
  WalHistory& history_;
  CheckpointPacer& pacer_;
  std::function<Budgets()> get_budgets_ = [] { return Budgets(); };
  bool is_wal_fuller_ = false;  // Its file system decides the condition.
  Instant next_release_time_;
  Instant next_log_time_;
  DiskCondition logged_condition_ = DiskCondition::Ample;
};

}  // namespace tandemkv
