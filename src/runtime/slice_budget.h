#pragma once

#include <algorithm>
#include <chrono>

namespace tandemkv {

// Decides when a busy event loop grants its core to background threads, so that those get a
// minimum share of it. The share follows their backlog, and the loop's idle time counts toward it.
class SliceBudget {
 public:
  using Time = std::chrono::duration<double, std::micro>;

  static constexpr double min_share = 1.0 / 16;
  static constexpr double max_share = 1.0 / 3;
  // A slice costs two context switches, about 8 us.
  static constexpr Time min_slice{80};
  static constexpr Time max_slice{5000};
  // After idle time, a burst of requests of 2 to 8 ms is not interrupted.
  static constexpr Time max_advance{500};

  // backlog_ratio is 1 when a further delay of the background work would slow down requests.
  void set_backlog_ratio(double backlog_ratio) {
    const double ratio = std::clamp(backlog_ratio, 0.0, 1.0);
    share_ = min_share + (max_share - min_share) * ratio * ratio;
  }

  // For the time in which background threads could use the core.
  void record_open_time(Time duration) { credit_ = std::max(credit_ - duration, -max_advance); }

  // Returns the slice that is due, or zero. Unused credit does not accumulate, so a slice is at
  // most proportional to busy_time.
  [[nodiscard]] Time record_busy_time(Time busy_time) {
    credit_ = std::clamp(std::min(credit_, min_slice) + busy_time * share_ / (1 - share_),
                         -max_advance, max_slice);
    return credit_ >= min_slice ? credit_ : Time::zero();
  }

 private:
  double share_ = min_share;
  Time credit_{};
};

}  // namespace tandemkv
