#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>

namespace tandemkv {

// Decides when a busy event loop grants its core to background threads, so that those get a
// minimum share of it. The share follows their backlog, and the loop's idle time counts toward it.
class SliceBudget {
 public:
  using Time = std::chrono::duration<double, std::micro>;

  static constexpr double min_share = 1.0 / 16;
  static constexpr double late_share = 1.0 / 3;
  static constexpr double max_share = 1.0 / 2;
  // A slice costs two context switches, about 8 us.
  static constexpr Time short_slice{80};
  // Once writers wait for the store, throughput matters more, and the loop should batch too.
  static constexpr Time long_slice{1000};
  static constexpr Time max_slice{5000};
  // After idle time, a burst of requests of 2 to 8 ms is not interrupted.
  static constexpr Time max_advance{500};

  // From a backlog_ratio of 1 on, the background work slows down requests.
  void set_backlog_ratio(double backlog_ratio) {
    const double lateness = std::clamp(backlog_ratio, 0.0, 1.0);
    const double overload = std::clamp(5 * (backlog_ratio - 1), 0.0, 1.0);
    share_ = std::lerp(std::lerp(min_share, late_share, lateness * lateness), max_share, overload);
    min_slice_ = short_slice + overload * (long_slice - short_slice);
  }

  // For the time in which background threads could use the core.
  void record_open_time(Time duration) { credit_ = std::max(credit_ - duration, -max_advance); }

  // Returns the slice that is due, or zero. Unused credit does not accumulate, so a slice is at
  // most proportional to busy_time.
  [[nodiscard]] Time record_busy_time(Time busy_time) {
    credit_ = std::clamp(std::min(credit_, min_slice_) + busy_time * share_ / (1 - share_),
                         -max_advance, max_slice);
    return credit_ >= min_slice_ ? credit_ : Time::zero();
  }

 private:
  double share_ = min_share;
  Time min_slice_ = short_slice;
  Time credit_{};
};

}  // namespace tandemkv
