#pragma once

#include <algorithm>
#include <memory>
#include <utility>

#include "common/config.h"
#include "common/shard_queue.h"
#include "data/work_units.h"

namespace tandemkv {

// U1: runs one slice of large work per loop iteration, so a small request waits for at most that.
// The shards of a worker take turns.
class SliceScheduler {
 public:
  // Each unfinished evaluation may hold a result of max_reply_bytes.
  static constexpr long max_evaluation_count = 2;
  using Permit = std::shared_ptr<const bool>;

  explicit SliceScheduler(const ClusterConfig& config)
      : slice_work_(2 * config.settings.slice_cell_count), shards_(config.get_metadata_shard()) {}

  [[nodiscard]] std::size_t get_slice_work() const { return slice_work_; }
  [[nodiscard]] std::uint64_t get_iteration_number() const { return iteration_number_; }
  // For one evaluation. Returns null if max_evaluation_count exist.
  [[nodiscard]] Permit acquire_permit() const {
    return permit_.use_count() <= max_evaluation_count ? permit_ : nullptr;
  }
  void schedule_shard(ShardId shard) { shards_.push_shard(shard); }

  // Call once per iteration. run_turn(shard, max_work) returns the work that it has done.
  void run_slice(Instant now, const auto& run_turn) {
    ++iteration_number_;
    const Duration iteration_time = now - std::exchange(iteration_start_, now);
    const bool was_busy = std::exchange(is_busy_, shards_.get_size() > 0);
    if (!is_busy_ || now < next_slice_time_) {
      return;
    }
    // When small requests make the iterations long, large ones still get an eighth of the time.
    const std::size_t max_work = std::clamp<std::size_t>(
        was_busy ? iteration_time.count() * 1000 / nanoseconds_per_work_unit / 8 : 0, slice_work_,
        8 * slice_work_);
    std::size_t work = 0;
    for (std::size_t count = shards_.get_size(); count > 0 && work < max_work; --count) {
      work += run_turn(shards_.pop_shard(), max_work - work);
    }
    is_busy_ = shards_.get_size() > 0;
    next_slice_time_ = now + min_slice_interval;
  }

  [[nodiscard]] Instant get_next_slice_time() const {
    return shards_.get_size() > 0 ? next_slice_time_ : Instant::max();
  }

 private:
  // Less than a full slice takes. It lets simulated time pass, and paces a shard without a permit.
  static constexpr Duration min_slice_interval = std::chrono::microseconds(25);

  const std::size_t slice_work_;
  const Permit permit_ = std::make_shared<bool>();
  ShardQueue shards_;
  std::uint64_t iteration_number_ = 0;
  Instant iteration_start_;
  Instant next_slice_time_;
  bool is_busy_ = false;
};

}  // namespace tandemkv
