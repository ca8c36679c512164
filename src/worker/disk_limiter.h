#pragma once

#include <functional>

#include "common/disk_budget.h"
#include "worker/checkpointer.h"
#include "worker/wal_history.h"

namespace tandemkv {

// Fits the WAL and the checkpoints to the free disk space, and tells the leaders of it (W2 to W5).
class DiskLimiter {
 public:
  DiskLimiter(const ShardEnvironment& environment, Wal& wal, WalHistory& history,
              Checkpointer& checkpointer)
      : environment_(environment), wal_(wal), history_(history), checkpointer_(checkpointer) {}

  // get_budget must not block. Without one, the disk counts as unlimited.
  void set_budget_source(std::function<DiskBudget()> get_budget) {
    get_budget_ = std::move(get_budget);
  }
  [[nodiscard]] DiskBudget get_budget() const { return get_budget_(); }
  [[nodiscard]] DiskCondition get_condition() const {
    return environment_.peers.get_own_state().disk.condition;
  }
  // Empty while space is ample.
  [[nodiscard]] std::string describe_problem() const;

  void run_timers();

 private:
  const ShardEnvironment& environment_;
  Wal& wal_;
  WalHistory& history_;
  Checkpointer& checkpointer_;
  std::function<DiskBudget()> get_budget_ = [] { return DiskBudget(); };
  Instant next_release_time_;
  Instant next_log_time_;
  Instant next_checkpoint_time_;
  Instant frequent_checkpoint_end_;
  std::uint64_t checkpoint_count_ = 0;  // When next_checkpoint_time_ was set.
  DiskCondition logged_condition_ = DiskCondition::Ample;
};

}  // namespace tandemkv
