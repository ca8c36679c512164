#include "worker/disk_limiter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tandemkv {

std::string DiskLimiter::describe_problem() const {
  const std::string condition = describe_condition();
  const std::string deficit = environment_.admission.describe_disk_deficit();
  return condition + (condition.empty() || deficit.empty() ? "" : "; ") + deficit;
}

std::string DiskLimiter::describe_condition() const {
  const DiskBudget budget = is_wal_fuller_ ? get_budgets_().wal : get_budgets_().store;
  const std::string sizes =
      fmt::format("{} MiB are free{}; the node has {} MiB, and other files have {} MiB{}",
                  budget.free_bytes / mebibyte, is_wal_fuller_ ? " for the WAL" : "",
                  budget.own_bytes / mebibyte, budget.other_bytes / mebibyte,
                  budget.is_exhausted ? "; the file system lacks blocks, inodes or quota" : "");
  switch (get_condition()) {
    case DiskCondition::Ample:
      break;
    case DiskCondition::Low:
      return fmt::format("the disk is almost full ({})", sizes);
    case DiskCondition::Full:
      return fmt::format("the disk is full, so its replicas take no new data ({})", sizes);
    case DiskCondition::Occupied:
      return fmt::format("other files have filled the disk, so its replicas take no new data ({})",
                         sizes);
  }
  return {};
}

void DiskLimiter::run_timers() {
  const Instant now = environment_.clock.get_time();
  const auto [wal_budget, store_budget] = get_budgets_();
  // The checkpoint of the live WAL needs as much space again, and may lag far behind on a busy
  // node.
  DiskBudget projected_budget = store_budget;
  const std::uint64_t unwritten_bytes = std::min(wal_.get_live_bytes(), store_budget.free_bytes);
  projected_budget.free_bytes -= unwritten_bytes;
  projected_budget.own_bytes += unwritten_bytes;
  const DiskCondition condition =
      std::max(projected_budget.get_condition(), wal_budget.get_condition());
  is_wal_fuller_ = condition != projected_budget.get_condition();
  const std::uint64_t wal_bytes =
      std::min(wal_budget.get_max_wal_bytes(), store_budget.get_max_wal_bytes());
  environment_.peers.set_disk_state(
      {condition, wal_bytes, projected_budget.get_snapshot_bytes(SnapshotPriority::Urgent) <= 0});
  pacer_.set_disk_limits(condition, wal_bytes);
  wal_.limit_spare_bytes(wal_bytes);
  // A follower that catches up could exhaust its disk before its leaders hear that it is full. An
  // entry is stored in the WAL and in the store. The second term lets deletions pass.
  environment_.admission.set_disk_budget(
      projected_budget,
      std::min(projected_budget.get_spare_bytes(), wal_budget.get_spare_bytes()) / 4 +
          wal_bytes / 8);

  history_.follow_wal();
  // The stored indexes change at this interval (V7).
  if (now >= next_release_time_ || condition != DiskCondition::Ample) {
    next_release_time_ = now + environment_.settings.failure_timeout;
    history_.release_segments(wal_budget.get_max_retained_bytes(history_.count_retained_bytes()));
  }
  if (condition != logged_condition_ && now >= next_log_time_) {
    logged_condition_ = condition;
    next_log_time_ = now + std::chrono::seconds(5);
    spdlog::warn(
        "node {}: {}", environment_.node_id,
        condition == DiskCondition::Ample ? "the disk has space again" : describe_problem());
  }
}

}  // namespace tandemkv
