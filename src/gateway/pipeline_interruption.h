#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include "common/types.h"

namespace tandemkv::gateway {

// L2: finds the end of the pipeline in which a write has failed. The connection withholds its
// errors until then, so a command that the client sends in response to them is not taken for a part
// of it.
class PipelineInterruption {
 public:
  // The protocol does not mark the end of a pipeline. A client that sends nothing for this long,
  // which exceeds TCP's minimum retransmission timeout, is taken to wait for its replies.
  static constexpr Duration pipeline_gap = std::chrono::milliseconds(250);

  void begin_interruption(Instant time) { start_time_ = time; }
  void record_input(Instant time) { input_time_ = time; }
  // is_backlogged: the gateway does not read the connection, so its silence means nothing.
  void record_backlog(bool is_backlogged, Instant time) {
    if (std::exchange(is_backlogged_, is_backlogged)) {
      backlog_time_ = time;
    }
  }

  void advance_time(Instant time) {
    if (!start_time_ || is_backlogged_) {
      return;
    }
    if (time >= std::max(input_time_, backlog_time_) + pipeline_gap) {
      start_time_.reset();
    } else if (time >= std::max(*start_time_, backlog_time_) + 2 * pipeline_gap) {
      // The client never pauses, so more commands are on their way while the errors are.
      start_time_.reset();
      end_time_ = time + pipeline_gap;
    }
  }

  [[nodiscard]] bool withholds_errors() const { return start_time_.has_value(); }
  [[nodiscard]] bool covers_arrival(Instant time) const { return start_time_ || time < end_time_; }

 private:
  std::optional<Instant> start_time_;  // Set until the rest of the pipeline has arrived.
  Instant end_time_;                   // Commands that arrive before it belong to the pipeline too.
  Instant input_time_;
  Instant backlog_time_;  // The last time at which is_backlogged_ was true.
  bool is_backlogged_ = false;
};

}  // namespace tandemkv::gateway
