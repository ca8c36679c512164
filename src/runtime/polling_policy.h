#pragma once

#include <cstdint>

#include "common/types.h"

namespace tandemkv {

// Decides how long an event loop polls before it sleeps. Polling saves a wake-up, but wastes CPU
// time if events are rare, and delays other threads if they compete for the core.
class PollingPolicy {
 public:
  explicit PollingPolicy(Duration max_poll_duration)
      : max_poll_duration_(max_poll_duration), average_wait_(2 * max_poll_duration) {}

  // Returns zero unless recent waits were short and the calling thread was rarely preempted.
  Duration choose_poll_duration(Instant now);
  void record_wait(Duration wait);

 private:
  const Duration max_poll_duration_;
  Duration average_wait_;
  Instant sample_time_;  // When preemption_count_ was read.
  std::int64_t preemption_count_ = 0;
  bool is_core_contended_ = false;
};

}  // namespace tandemkv
