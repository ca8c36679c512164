#pragma once

#include <cstdint>

#include "common/types.h"

namespace tandemkv {

// B2: limits the requests that wait for an overloaded node to read them. A connection is ordered,
// so a reply proves that the node has read every earlier request, whatever those wait for.
//
// The queue after a stall or a burst shrinks, and that of a program that waits for its replies
// stays. Only that of an overload keeps growing. A window then holds it at a short delay.
class InputQueueGauge {
 public:
  struct Stamp {
    std::uint64_t sequence = 0;
    Instant time;
  };

  // Only for a request that has a reply. Another would seem unread until a later one is answered.
  Stamp stamp_request(Instant now) {
    if (get_queue_length() == 0) {
      progress_time_ = now;
    }
    return {++sent_count_, now};
  }
  // is_client_late: see LatenessDetector.
  void record_reply(Stamp stamp, Instant now, bool is_client_late = false);
  [[nodiscard]] bool is_short_delay(Duration delay) const {
    return delay <= base_delay_ + max_short_delay;
  }
  // For a reply whose stamp is gone. Behind a long queue, its request has timed out.
  void record_late_reply(Duration timeout, Instant now) {
    if (delay_ + (now - progress_time_) >= timeout / 2) {
      record_reply({std::min(read_sequence_ + 1, sent_count_), now - timeout}, now);
    }
  }
  // False if a new request with this timeout must be refused. It has waited for session_delay
  // behind earlier requests of its session.
  [[nodiscard]] bool admit_request(Instant now, Duration timeout, Duration session_delay = {}) {
    return (window_ == 0 && standing_duration_ == Duration::zero()) ||
           admit_to_window(now, timeout, session_delay);
  }

 private:
  static constexpr Duration max_short_delay = std::chrono::milliseconds(50);

  // Its minima ignore whatever delays only some of the replies.
  struct Interval {
    Instant start_time;
    Duration min_delay = Duration::max();
    std::uint64_t min_length = UINT64_MAX;
  };

  [[nodiscard]] std::uint64_t get_queue_length() const { return sent_count_ - read_sequence_; }
  bool admit_to_window(Instant now, Duration timeout, Duration session_delay);
  void measure_growth(Duration elapsed_time);
  void adjust_window(Instant now);
  void forget_growth();
  [[nodiscard]] bool has_overload_ended(Instant now) const;

  std::uint64_t sent_count_ = 0;
  std::uint64_t read_sequence_ = 0;  // Of the latest request that has been answered.
  Duration delay_{};                 // Of that request.
  Instant progress_time_;            // Of the last reply, or of a later request to an empty queue.
  Instant prompt_time_ = Instant::max();  // Since when no reply has shown any queue.
  Duration prompt_duration_{};            // From then to the last reply.
  Interval interval_;
  Duration base_delay_ = std::chrono::milliseconds(100);  // The round trip without a queue.

  // These five count from when the queue was last short.
  std::uint64_t peak_length_ = 0;  // The highest min_length.
  Duration peak_delay_{};          // The highest min_delay.
  Duration growth_duration_{};     // Of the intervals that raised both.
  Duration standing_duration_{};   // Of all intervals.
  bool has_client_been_late_ = false;
  Duration overload_delay_{};  // The highest min_delay of the current or a recent overload.

  double window_ = 0;  // The permitted mean of the queue's length. 0: no limit.
  Instant refusal_time_;
  std::uint64_t refusal_sequence_ = 0;  // sent_count_ at refusal_time_.
};

}  // namespace tandemkv
