#include "runtime/polling_policy.h"

#include <sys/resource.h>

#include <algorithm>

namespace tandemkv {
namespace {

constexpr Duration sample_interval = std::chrono::milliseconds(100);
constexpr Duration contended_sample_interval = std::chrono::seconds(1);
// A core counts as contended if the mean time between preemptions is shorter than this.
constexpr Duration min_preemption_interval = std::chrono::milliseconds(10);

}  // namespace

Duration PollingPolicy::choose_poll_duration(Instant now) {
  if (average_wait_ >= max_poll_duration_) {
    return Duration::zero();
  }
  const Duration elapsed_time = now - sample_time_;
  if (elapsed_time >= (is_core_contended_ ? contended_sample_interval : sample_interval)) {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    is_core_contended_ =
        (usage.ru_nivcsw - preemption_count_) * min_preemption_interval > elapsed_time;
    preemption_count_ = usage.ru_nivcsw;
    sample_time_ = now;
  }
  return is_core_contended_ ? Duration::zero() : max_poll_duration_;
}

void PollingPolicy::record_wait(Duration wait) {
  // The cap keeps one long wait from suspending polling for many iterations.
  average_wait_ = (7 * average_wait_ + std::min(wait, 2 * max_poll_duration_)) / 8;
}

}  // namespace tandemkv
