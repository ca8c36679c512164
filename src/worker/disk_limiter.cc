#include "worker/disk_limiter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace tandemkv {

std::string DiskLimiter::describe_problem() const {
  const DiskBudget budget = get_budget();
  const std::string sizes = fmt::format(
      "{} MiB are free; the node has {} MiB, and other files have {} MiB",
      budget.free_bytes / mebibyte, budget.own_bytes / mebibyte, budget.other_bytes / mebibyte);
  switch (get_condition()) {
    case DiskCondition::Ample:
      break;
    case DiskCondition::Low:
      return fmt::format("the disk is almost full ({})", sizes);
    case DiskCondition::Full:
      return fmt::format("the disk is full, so its shards refuse writes that add data ({})", sizes);
    case DiskCondition::Occupied:
      return fmt::format("other files have filled the disk, so its replicas take no new data ({})",
                         sizes);
  }
  return {};
}

void DiskLimiter::run_timers() {
  const Instant now = environment_.clock.get_time();
  const DiskBudget budget = get_budget();
  // The checkpoint of the live WAL needs as much space again, and may lag far behind on a busy
  // node.
  DiskBudget projected_budget = budget;
  const std::uint64_t unwritten_bytes = std::min(wal_.get_live_bytes(), budget.free_bytes);
  projected_budget.free_bytes -= unwritten_bytes;
  projected_budget.own_bytes += unwritten_bytes;
  DiskCondition condition = projected_budget.get_condition();
  // A suspended replica needs space to catch up.
  if (condition == DiskCondition::Low && get_condition() == DiskCondition::Occupied) {
    condition = DiskCondition::Occupied;
  }
  const std::uint64_t wal_bytes = budget.get_max_wal_bytes();
  environment_.peers.set_disk_state({condition, wal_bytes});
  checkpointer_.limit_wal_bytes(wal_bytes);
  wal_.limit_spare_bytes(wal_bytes);
  // Deletions add little to the WAL, and free no space before their checkpoint.
  if (condition != DiskCondition::Ample) {
    frequent_checkpoint_end_ = now + std::chrono::minutes(1);
  }
  if (now < frequent_checkpoint_end_ && now >= next_checkpoint_time_ &&
      environment_.cache_account.dirty_bytes > 0) {
    next_checkpoint_time_ = now + std::chrono::seconds(condition >= DiskCondition::Full ? 2 : 10);
    // A busy node checkpoints by itself, at a pace that spares its requests.
    const std::uint64_t checkpoint_count = environment_.counters.checkpoints;
    if (std::exchange(checkpoint_count_, checkpoint_count) == checkpoint_count ||
        condition >= DiskCondition::Full) {
      environment_.checkpoint_signals.request_checkpoint();
    }
  }

  history_.follow_wal();
  // The stored indexes change at this interval (V7).
  if (now >= next_release_time_ || condition != DiskCondition::Ample) {
    next_release_time_ = now + environment_.settings.failure_timeout;
    history_.release_segments(
        std::min<std::uint64_t>(environment_.settings.retained_wal_bytes,
                                budget.get_max_retained_bytes(history_.count_retained_bytes())));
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
