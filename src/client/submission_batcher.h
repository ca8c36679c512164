#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "common/types.h"

namespace tandemkv {

// Lets the requests of a busy client start at most once per interval, so that they share packets.
// A client is busy if it submits without a pause, and often enough that the wait saves a fifth of
// its packets (journal/client-batching.md).
class SubmissionBatcher {
 public:
  // An interval of zero turns batching off.
  explicit SubmissionBatcher(Duration interval) : interval_(interval) {}

  // Returns zero unless the client is busy.
  [[nodiscard]] Duration get_active_interval(Instant now) const {
    return is_busy_ && now - submission_time_ <= max_pause ? interval_ : Duration::zero();
  }

  // Records a submission, and returns its start time, which is at most interval after now.
  Instant schedule_submission(Instant now, std::size_t connection_count) {
    const bool follows_pause = now - submission_time_ > max_pause;
    if (follows_pause || now - period_start_ >= period) {
      // At least one request per interval for every second connection.
      is_busy_ = !follows_pause && 2 * submission_count_ * interval_ >=
                                       static_cast<std::int64_t>(connection_count) * period;
      period_start_ = now;
      submission_count_ = 0;
    }
    submission_time_ = now;
    ++submission_count_;
    has_waiting_submission_ = true;
    return std::max(now, start_time_ + get_active_interval(now));
  }

  // Call it before the timers run. The interval counts from the actual start of the last batch, so
  // a program that polls less often than that sends everything at each poll.
  void record_iteration(Instant now) {
    if (has_waiting_submission_ && now >= start_time_ + get_active_interval(now)) {
      has_waiting_submission_ = false;
      start_time_ = now;
    }
  }

 private:
  static constexpr Duration period = std::chrono::milliseconds(10);
  // A program that polls for a part of each frame could send a delayed request a whole frame later.
  static constexpr Duration max_pause = std::chrono::milliseconds(1);

  const Duration interval_;
  bool is_busy_ = false;
  Instant period_start_;
  std::int64_t submission_count_ = 0;  // In this period.
  Instant submission_time_;            // Of the last submission.
  Instant start_time_;                 // Of the last batch.
  bool has_waiting_submission_ = false;
};

}  // namespace tandemkv
