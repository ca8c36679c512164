#pragma once

#include <algorithm>
#include <chrono>

#include "common/types.h"

namespace tandemkv::gateway {

// The protocol does not mark the end of a pipeline. A client that sends nothing for this long,
// which exceeds TCP's minimum retransmission timeout, is taken to wait for its replies.
inline constexpr Duration pipeline_gap = std::chrono::milliseconds(250);

// When a connection last had input.
struct InputActivity {
  [[nodiscard]] bool is_idle_for(Duration duration, Instant time) const {
    return !is_backlogged && time >= std::max(input_time, backlog_time) + duration;
  }
  // Input that follows a backlog may have waited in socket buffers for any length of time.
  [[nodiscard]] bool has_recent_backlog(Instant time) const {
    return is_backlogged || time < backlog_time + pipeline_gap;
  }

  Instant input_time;
  bool is_backlogged = false;  // The gateway does not read the connection.
  Instant backlog_time;        // The last time at which is_backlogged was true.
};

}  // namespace tandemkv::gateway
