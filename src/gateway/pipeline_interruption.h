#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include "common/types.h"

namespace tandemkv::gateway {

// L2: the state of a connection on which a write has failed. The protocol does not mark the end of
// a pipeline, so that connection never runs another write, and is closed. No effect depends on the
// times below. They estimate the pipeline's end, so that all of its commands get an error before
// the close: a client library would resend an unanswered one on its next connection.
class PipelineInterruption {
 public:
  // A client that sends nothing for this long, which exceeds TCP's minimum retransmission timeout,
  // is taken to wait for its replies.
  static constexpr Duration pipeline_gap = std::chrono::milliseconds(250);

  // Starts to withhold errors until the pipeline has arrived.
  void begin_interruption(Instant time) {
    has_repeated_ = std::exchange(has_begun_, true);
    start_time_ = time;
  }
  void record_input(Instant time) { input_time_ = time; }
  // The input has ended within a command, as that of a long pipeline does.
  void record_incomplete_command(Instant time) { incomplete_command_time_ = time; }
  void record_reply(bool is_refusal, Instant time) {
    reply_time_ = time;
    if (is_refusal && !first_error_time_) {
      first_error_time_ = time;
    }
  }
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
    if (is_silent(time)) {
      start_time_.reset();
    } else if (time >= std::max(*start_time_, backlog_time_) + 2 * pipeline_gap) {
      // The client never pauses, so more commands are on their way while the errors are.
      start_time_.reset();
      end_time_ = time + pipeline_gap;
    }
  }

  [[nodiscard]] bool has_begun() const { return has_begun_; }
  [[nodiscard]] bool has_repeated() const { return has_repeated_; }
  [[nodiscard]] bool withholds_errors() const { return start_time_.has_value(); }
  // Whether reads are refused too.
  [[nodiscard]] bool covers_arrival(Instant time) const { return start_time_ || time < end_time_; }
  // After its first error, the client has time for another command, such as SESSION FLUSH.
  [[nodiscard]] bool is_idle(Instant time) const {
    return is_silent(time) && (has_repeated_ || time >= reply_time_ + pipeline_gap);
  }
  // Whether a client that never pauses has been refused for long enough.
  [[nodiscard]] bool has_timed_out(Instant time) const {
    return first_error_time_ && has_repeated_ &&
           time >=
               std::min(std::max(*first_error_time_, incomplete_command_time_) + refusal_timeout,
                        *first_error_time_ + long_pipeline_timeout);
  }

 private:
  static constexpr Duration refusal_timeout = 2 * pipeline_gap;
  static constexpr Duration long_pipeline_timeout = std::chrono::seconds(30);

  [[nodiscard]] bool is_silent(Instant time) const {
    return !is_backlogged_ && time >= std::max(input_time_, backlog_time_) + pipeline_gap;
  }

  std::optional<Instant> start_time_;  // Set until the rest of the pipeline has arrived.
  std::optional<Instant> first_error_time_;
  Instant end_time_;  // Commands that arrive before it belong to the pipeline too.
  Instant input_time_;
  Instant incomplete_command_time_;
  Instant reply_time_;
  Instant backlog_time_;  // The last time at which is_backlogged_ was true.
  bool is_backlogged_ = false;
  bool has_begun_ = false;
  bool has_repeated_ = false;  // A write has arrived after the first pipeline's estimated end.
};

}  // namespace tandemkv::gateway
