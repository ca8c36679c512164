#include "client/input_queue_gauge.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace tandemkv {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

constexpr Duration interval_duration = milliseconds(50);
// A queue is an overload once it has grown for this long without becoming short.
constexpr Duration min_growth_duration = milliseconds(1000);
// A stall of any length is one interval. So is the time between two replies to a small client.
constexpr Duration max_counted_interval = min_growth_duration * 3 / 8;
// For this long after a refusal, three intervals of growth are an overload again.
constexpr Duration relapse_duration = milliseconds(5000);
// The queueing delay at which a large window settles. A request may need several round trips and a
// commit within 100 ms.
constexpr Duration target_delay = milliseconds(7);
// A window of one request accepts this much more. So the windows of all clients converge, and
// thousands of small ones find a common delay.
constexpr Duration small_window_delay = milliseconds(20);
constexpr double min_window = 0.125;
// An overload ends after this time and this many requests without a refusal.
constexpr Duration recovery_duration = milliseconds(700);
constexpr std::uint64_t recovery_request_count = 16;

}  // namespace

void InputQueueGauge::record_reply(Stamp stamp, Instant now, bool is_client_late) {
  if (stamp.sequence <= read_sequence_) {
    return;
  }
  read_sequence_ = stamp.sequence;
  progress_time_ = now;
  has_client_been_late_ |= is_client_late;
  delay_ = std::max(now - stamp.time, Duration(1));
  prompt_time_ =
      delay_ <= base_delay_ + target_delay ? std::min(prompt_time_, now) : Instant::max();
  prompt_duration_ = now - std::min(prompt_time_, now);
  if (window_ > 0 && stamp.time < interval_.start_time) {
    return;  // An earlier window admitted the request.
  }
  interval_.min_delay = std::min(interval_.min_delay, delay_);
  interval_.min_length = std::min(interval_.min_length, get_queue_length() + 1);
  const Duration elapsed_time = now - interval_.start_time;
  if (elapsed_time < interval_duration) {
    return;
  }
  base_delay_ = std::min(base_delay_, interval_.min_delay);
  if (window_ > 0) {
    adjust_window(now);
  } else {
    measure_growth(elapsed_time);
  }
  interval_ = {now};
}

void InputQueueGauge::measure_growth(Duration elapsed_time) {
  if (progress_time_ - refusal_time_ >= relapse_duration) {
    overload_delay_ = {};
  }
  if (is_short_delay(interval_.min_delay)) {
    forget_growth();
    peak_length_ = interval_.min_length;
  } else {
    standing_duration_ += std::min(elapsed_time, max_counted_interval);
    const bool has_longer_delay = interval_.min_delay >= peak_delay_;
    peak_delay_ = std::max(peak_delay_, interval_.min_delay);
    if (has_longer_delay && interval_.min_length > peak_length_ + peak_length_ / 32) {
      peak_length_ = interval_.min_length;
      growth_duration_ += overload_delay_ > Duration::zero()
                              ? max_counted_interval
                              : std::min(elapsed_time, max_counted_interval);
      return;
    }
  }
  // A delay that does not grow may be that of a longer route, or of a game's longer frames.
  base_delay_ += std::min(elapsed_time, min_growth_duration) / 100;
}

void InputQueueGauge::adjust_window(Instant now) {
  overload_delay_ = std::max(overload_delay_, interval_.min_delay);
  // Such a change looks like the queue of other clients now, and must not cause refusals for ever.
  if (base_delay_ < 2 * max_short_delay) {
    base_delay_ += (now - interval_.start_time) / 2000;
  }
  const Seconds expected_delay =
      base_delay_ * 9 / 8 + target_delay + small_window_delay / std::sqrt(window_);
  const double factor = std::clamp(std::sqrt(expected_delay / interval_.min_delay), 0.85, 1.15);
  window_ = std::max(window_ * factor, min_window);
}

void InputQueueGauge::forget_growth() {
  peak_length_ = 0;
  peak_delay_ = growth_duration_ = standing_duration_ = {};
  has_client_been_late_ = false;
}

// A client with one request per second would take a minute to widen its window, and would refuse
// requests meanwhile, which delays the first condition further.
bool InputQueueGauge::has_overload_ended(Instant now) const {
  return (now - refusal_time_ >= recovery_duration &&
          sent_count_ - refusal_sequence_ >= recovery_request_count) ||
         prompt_duration_ >= recovery_duration;
}

bool InputQueueGauge::admit_to_window(Instant now, Duration timeout, Duration session_delay) {
  if (window_ > 0 && has_overload_ended(now)) {
    window_ = 0;
    forget_growth();
  }
  const Duration max_delay = std::min<Duration>(timeout / 8, std::chrono::seconds(5));
  const auto length = static_cast<double>(get_queue_length());
  const Duration idle_duration = now - progress_time_;
  // A silent node is a case for failover.
  if (length > 0 && idle_duration >= std::max(max_delay, 2 * delay_)) {
    return true;
  }
  if (window_ == 0) {
    // A session has one request in flight, so with few sessions the queue grows in the client.
    // A wait from before the node's queue stood has another cause, such as a failover.
    const bool is_session_late =
        standing_duration_ >= std::max(min_growth_duration, session_delay) &&
        session_delay > timeout / 2;
    const Duration delay =
        std::max({overload_delay_, peak_delay_, is_session_late ? session_delay : Duration()});
    if ((growth_duration_ < min_growth_duration && !is_session_late) || delay <= max_delay) {
      return true;
    }
    // The delay is then not the node's, so a refusal only helps once requests risk their timeout.
    if (has_client_been_late_ && peak_delay_ <= timeout / 2) {
      return true;
    }
    overload_delay_ = delay;
    window_ = std::max(
        static_cast<double>(peak_length_) * (Seconds(base_delay_ + target_delay) / peak_delay_),
        min_window);
    interval_ = {now};
    refusal_time_ = now;
  } else if (overload_delay_ <= max_delay) {
    return true;
  }
  // A busy session sends faster than its requests now return, so its own queue would stand. This
  // refusal does not prolong the window, which a program that pipelines would then keep for ever.
  if (session_delay > timeout / 200) {
    return false;
  }
  // A window below 1 leaves a gap after each reply.
  if (length < window_ &&
      idle_duration * window_ >= std::min(delay_, 2 * max_short_delay) * (1 - window_)) {
    return true;
  }
  refusal_time_ = now;
  refusal_sequence_ = sent_count_;
  return false;
}

}  // namespace tandemkv
