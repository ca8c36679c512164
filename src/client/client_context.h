#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <random>
#include <string>

#include "client/client_metrics.h"
#include "client/closed_loop_detector.h"
#include "client/interruption.h"
#include "client/timer_queue.h"
#include "common/rate_limited_log.h"
#include "common/types.h"
#include "tandemkv/client.h"

namespace tandemkv {

inline WarningHandler get_warning_handler(const ClientOptions& options) {
  return options.on_warning ? options.on_warning : print_warning;
}

// The state that all parts of one ClientCore share.
struct ClientContext {
  std::string cluster_name;
  std::uint32_t shard_count = 0;  // Without the metadata shard.
  std::uint32_t replica_count = 0;
  Duration client_expiry{};
  ClientOptions options;
  const Clock& clock;
  std::mt19937_64 random;
  TimerQueue timers;
  // N4: None until a node has named a leader. Other threads read it to check session tokens.
  std::atomic<ClusterId> cluster_id = ClusterId::None;
  Status replacement_error;   // Set while another cluster answers in the place of that one.
  Epoch epoch = Epoch::None;  // E1: the highest that this client has seen.
  Instant retry_budget_time;  // The earliest time at which the retry budget admits a retry.
  bool is_closed = false;     // No further request may start.
  bool has_strong_only_fields = false;
  bool is_in_node = false;  // It serves a node, and no application.
  ClientMetrics metrics;
  InterruptionHandler interruption_handler;
  ClosedLoopDetector closed_loop_detector;

  [[nodiscard]] Instant get_time() const { return clock.get_time(); }

  // Returns a uniform value from 75% to 125% of duration.
  Duration add_jitter(Duration duration) {
    return duration * static_cast<std::int64_t>(768 + random() % 513) / 1024;
  }

  // Returns min(initial * 2^failure_count, maximum), with jitter.
  Duration draw_backoff(Duration initial, std::uint32_t failure_count, Duration maximum) {
    return add_jitter(std::min(initial * (1 << std::min(failure_count, 16U)), maximum));
  }

  // B2: returns the time for a retry. Retries that no failover caused share one rate limit.
  Instant reserve_retry_time(std::uint32_t retry_count) {
    constexpr Duration retry_cost{10};
    constexpr Duration max_delay = std::chrono::milliseconds(128);
    const Instant now = get_time();
    retry_budget_time = std::clamp(retry_budget_time + retry_cost, now, now + 8 * max_delay);
    return std::max(retry_budget_time,
                    now + draw_backoff(std::chrono::milliseconds(1), retry_count, max_delay));
  }
};

}  // namespace tandemkv
