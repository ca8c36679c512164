#pragma once

#include <algorithm>
#include <utility>

#include "common/types.h"

namespace tandemkv {

// The running median of a round trip. Unlike a mean, it does not follow a single stall.
class RoundTripMedian {
 public:
  void add_sample(Duration sample) {
    if (median_ == Duration::zero()) {
      median_ = sample;
    } else if (sample > median_) {
      median_ += median_ / step_divisor + Duration(1);
    } else if (sample < median_) {
      // The second term ends the effect of a long stall, or of a slow first sample, sooner.
      median_ -= std::max(median_ / step_divisor + Duration(1), median_ / 2 - 4 * sample);
    }
  }
  // Zero before the first sample.
  [[nodiscard]] Duration get_median() const { return median_; }

 private:
  static constexpr int step_divisor = 32;  // The median doubles in 23 samples.

  Duration median_{};
};

struct BatchTiming {
  Duration round_trip{};  // From the start of a batch to its answer.
  Duration interval{};    // From the start of a batch to that of the next. 0: no batching.
  Duration alignment{1};  // Start times are rounded down to a multiple of it.
};

// The batching rule of requests, replies, links and the WAL (docs/architecture.md). An item is
// something that a request waits for. While items arrive faster than one sequential caller could
// produce them, batches start an interval apart. Otherwise each item starts a batch at once.
class BatchTimer {
 public:
  void add_item(Instant now, const BatchTiming& timing) {
    // The cap lets a burst after a long pause count within a few items.
    const Duration gap = std::min(now - std::exchange(item_time_, now), 2 * timing.round_trip);
    weighted_gap_sum_ += gap - weighted_gap_sum_ / gap_weight;
    has_item_ = true;
    due_time_ = std::min(due_time_, get_start_time(timing));
  }
  // For something that accompanies the next batch, for up to max_delay. After twice that time
  // without a batch of items, none is expected soon.
  void add_deadline(Instant now, Duration max_delay) {
    due_time_ = std::min({due_time_, now + max_delay, batch_time_ + 2 * max_delay});
  }
  // A batch without an item delays the next one only if is_costly.
  void record_batch(Instant now, bool is_costly = false) {
    batch_time_ = std::exchange(has_item_, false) || is_costly ? now : batch_time_;
    due_time_ = Instant::max();
  }

  // Instant::max() if nothing was added since the last batch.
  [[nodiscard]] Instant get_due_time() const { return due_time_; }
  // The earliest time for the next batch.
  [[nodiscard]] Instant get_start_time(const BatchTiming& timing) const {
    const bool has_concurrent_items = weighted_gap_sum_ / gap_weight < timing.round_trip * 3 / 4;
    const Instant start_time = has_concurrent_items ? batch_time_ + timing.interval : Instant();
    return start_time - start_time.time_since_epoch() % timing.alignment;
  }

 private:
  static constexpr int gap_weight = 8;

  Duration weighted_gap_sum_{};  // gap_weight times the moving mean of the gaps between items.
  Instant item_time_;
  Instant batch_time_;
  Instant due_time_ = Instant::max();
  bool has_item_ = false;
};

}  // namespace tandemkv
