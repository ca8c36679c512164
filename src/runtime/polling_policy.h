#pragma once

#include <cstddef>
#include <cstdint>

#include "common/types.h"

namespace tandemkv {

// Decides how long an event loop polls before it sleeps. Polling saves a wake-up, which limits
// the throughput of a sequential caller. It wastes CPU time if events are rare or concurrent, and
// delays other threads if they compete for the core.
class PollingPolicy {
 public:
  explicit PollingPolicy(Duration max_poll_duration)
      : max_poll_duration_(max_poll_duration), average_wait_(2 * max_poll_duration) {}

  // Returns zero unless recent waits were short and ended by single events, and the calling thread
  // was rarely or briefly preempted.
  Duration choose_poll_duration(Instant now);
  void record_wait(Duration wait, std::size_t event_count);

 private:
  const Duration max_poll_duration_;
  Duration average_wait_;
  std::uint64_t concurrency_history_ = 0;  // A bit per wait: several events have ended it.
  Instant sample_time_;                    // When preemption_count_ was read.
  std::int64_t preemption_count_ = 0;
  std::chrono::nanoseconds wait_time_{};  // For a core, as of sample_time_.
  bool is_core_contended_ = false;
};

}  // namespace tandemkv
