#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <random>
#include <string>

#include "client/client_metrics.h"
#include "client/interruption.h"
#include "client/session_token.h"
#include "client/timer_queue.h"
#include "common/rate_limited_log.h"
#include "common/shard_table.h"
#include "common/types.h"
#include "runtime/memory_budget.h"
#include "tandemkv/client.h"
#include "wire/messages.h"

namespace tandemkv {

inline WarningHandler get_warning_handler(const ClientOptions& options) {
  return options.on_warning ? options.on_warning : print_warning;
}

// Adds committed splits to the client's table.
using SplitHandler = std::function<void(const std::vector<KeyHash>&)>;

// The state that all parts of one ClientCore share.
struct ClientContext {
  std::string cluster_name;
  ShardTable shards;  // SP8: it grows.
  std::uint32_t replica_count = 0;
  Duration client_expiry{};
  ClientOptions options;
  const Clock& clock;
  std::mt19937_64 random;
  TimerQueue timers;
  // N4: from the configuration, or in a node from its map. Other threads read it to check session
  // tokens.
  std::atomic<ClusterId> cluster_id = ClusterId::None;
  Status replacement_error;   // Set while another cluster answers in the place of that one.
  Status rollback_error;      // N6: once set, every request fails with it.
  Epoch epoch = Epoch::None;  // E1: the highest that this client has seen.
  ServedTerm served_term;     // N6: the last that this client has learnt of, for its tokens.
  // J1: the highest that a node has reported.
  ClusterVersion cluster_version = min_cluster_version;
  bool is_closed = false;  // No further request may start.
  StrongOnlyFields strong_only_fields;
  bool is_in_node = false;  // It serves a node, and no application.
  ClientMetrics metrics;
  InterruptionHandler interruption_handler;
  MemoryBudget* result_budget = nullptr;  // See ClientCore::set_result_budget.

  [[nodiscard]] Instant get_time() const { return clock.get_time(); }

  // Whether every node understands the requests that version has added. Needs a ShardInfo.
  [[nodiscard]] bool has_cluster_version(ClusterVersion version) const {
    return cluster_version >= version;
  }

  // Returns a uniform value from 75% to 125% of duration.
  Duration add_jitter(Duration duration) {
    return duration * static_cast<std::int64_t>(768 + random() % 513) / 1024;
  }

  // Returns min(initial * 2^failure_count, maximum), with jitter.
  Duration draw_backoff(Duration initial, std::uint32_t failure_count, Duration maximum) {
    return add_jitter(std::min(initial * (1 << std::min(failure_count, 16U)), maximum));
  }
  Duration draw_retry_delay(std::uint32_t retry_count) {
    return draw_backoff(std::chrono::milliseconds(1), retry_count, std::chrono::milliseconds(128));
  }
};

}  // namespace tandemkv
