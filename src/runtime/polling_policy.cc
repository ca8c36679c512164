#include "runtime/polling_policy.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "runtime/core_affinity.h"

namespace tandemkv {
namespace {

constexpr Duration sample_interval = std::chrono::milliseconds(100);
constexpr Duration contended_sample_interval = std::chrono::seconds(1);
// A core counts as contended if the mean time between preemptions is shorter than this.
constexpr Duration min_preemption_interval = std::chrono::milliseconds(10);
// The WAL's thread on the same core preempts the loop more often, but for less than this in total.
constexpr double max_wait_share = 0.1;
// Of 64. A sequential caller's requests sometimes coincide with replication.
constexpr int max_concurrent_wait_count = 4;

}  // namespace

Duration PollingPolicy::choose_poll_duration(Instant now) {
  if (average_wait_ >= max_poll_duration_ ||
      std::popcount(concurrency_history_) > max_concurrent_wait_count) {
    return Duration::zero();
  }
  const Duration elapsed_time = now - sample_time_;
  if (elapsed_time >= (is_core_contended_ ? contended_sample_interval : sample_interval)) {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    const auto previous_wait_time =
        std::exchange(wait_time_, read_thread_times(::gettid()).wait_time);
    const bool are_preemptions_short =
        wait_time_ > previous_wait_time &&
        wait_time_ - previous_wait_time < elapsed_time * max_wait_share;
    is_core_contended_ =
        !are_preemptions_short &&
        (usage.ru_nivcsw - preemption_count_) * min_preemption_interval > elapsed_time;
    preemption_count_ = usage.ru_nivcsw;
    sample_time_ = now;
  }
  return is_core_contended_ ? Duration::zero() : max_poll_duration_;
}

void PollingPolicy::record_wait(Duration wait, std::size_t event_count) {
  // The cap keeps one long wait from suspending polling for many iterations.
  average_wait_ = (7 * average_wait_ + std::min(wait, 2 * max_poll_duration_)) / 8;
  concurrency_history_ = concurrency_history_ << 1 | (event_count > 1 ? 1 : 0);
}

}  // namespace tandemkv
