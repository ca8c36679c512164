#pragma once

#include <array>
#include <chrono>
#include <cstddef>

#include "common/types.h"
#include "tandemkv/client.h"

namespace tandemkv {

// Detects a program that waits for replies before it submits more, as one that blocks does. Any
// delay for the sake of batching then lowers its throughput (journal/pacing.md). Either its
// unanswered requests return to the same peak again and again, and stay there, or it is slower than
// the cluster, and most of its sessions submit again soon after their reply.
class ClosedLoopDetector {
 public:
  [[nodiscard]] bool is_closed_loop(Instant now) const { return now < end_time_; }

  // Both take the number of unanswered requests after the event.
  void record_answer(SessionId session, std::size_t unanswered_count, Instant now) {
    recent_answers_[session % recent_answers_.size()] = {session, now};
    if (unanswered_count + 1 == peak_count_) {
      time_at_peak_ += now - peak_time_;
      ++return_count_;
    }
  }
  void record_submission(SessionId session, std::size_t unanswered_count, Instant now) {
    record_resubmission(session, now);
    if (return_count_ >= min_return_count && 3 * time_at_peak_ > now - period_start_) {
      end_time_ = now + hold_duration;
      start_period(now);
    } else if (now - period_start_ > max_period) {
      start_period(now);
    }
    if (unanswered_count > peak_count_) {
      peak_count_ = unanswered_count;
      time_at_peak_ = {};
      return_count_ = 0;
    }
    if (unanswered_count == peak_count_) {
      peak_time_ = now;
    }
  }

 private:
  static constexpr int min_return_count = 16;
  static constexpr Duration max_period = std::chrono::milliseconds(50);
  // Without delays, a closed loop may be limited by its own CPU time, and then leaves its peak.
  static constexpr Duration hold_duration = std::chrono::seconds(2);

  static constexpr Duration max_resubmission_delay = std::chrono::milliseconds(2);
  static constexpr int sample_size = 64;

  struct Answer {
    SessionId session = 0;
    Instant time = Instant::min();
  };

  void record_resubmission(SessionId session, Instant now) {
    const Answer& answer = recent_answers_[session % recent_answers_.size()];
    resubmission_count_ +=
        answer.session == session && answer.time >= now - max_resubmission_delay ? 1 : 0;
    if (++sample_count_ == sample_size) {
      // Actions of two requests each make half of the submissions look so.
      end_time_ = 4 * resubmission_count_ > 3 * sample_size ? now + hold_duration : end_time_;
      sample_count_ = resubmission_count_ = 0;
    }
  }

  void start_period(Instant now) {
    period_start_ = now;
    peak_count_ = 0;
  }

  Instant end_time_ = Instant::min();
  Instant period_start_;
  std::size_t peak_count_ = 0;  // In this period.
  Instant peak_time_;           // When the peak was last reached.
  Duration time_at_peak_{};
  int return_count_ = 0;
  std::array<Answer, 64> recent_answers_;  // Indexed by session, modulo the size.
  int sample_count_ = 0;
  int resubmission_count_ = 0;  // Of sample_count_.
};

}  // namespace tandemkv
