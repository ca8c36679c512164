#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/types.h"
#include "net/datagram/packet.h"

namespace tandemkv {

// The congestion window of one stream, as in Reno (RFC 5681), and its retransmission timeout
// (RFC 6298).
class CongestionControl {
 public:
  // Longer than a commit takes, so that the reply to a strong request carries the acknowledgement.
  static constexpr Duration ack_delay = std::chrono::milliseconds(10);
  static constexpr Duration max_timeout = std::chrono::seconds(1);
  static constexpr std::uint32_t min_window_bytes = max_packet_bytes;
  // A usual account fits. A client that polls once per frame needs a frame for each window.
  static constexpr std::uint32_t initial_window_bytes = 32 * max_packet_bytes;
  // All streams share the receiver's socket, so this also bounds how long one delays the others.
  static constexpr std::uint32_t max_window_bytes = 64 * max_packet_bytes;

  [[nodiscard]] std::uint32_t get_window_bytes() const { return window_bytes_; }
  [[nodiscard]] Duration get_base_timeout() const {
    const Duration round_trip(smoothed_round_trip_us_ + 4 * round_trip_deviation_us_);
    return std::max(round_trip, ack_delay) + ack_delay;
  }
  [[nodiscard]] Duration get_timeout() const {
    return std::min(get_base_timeout() * (1 << backoff_count_), max_timeout);
  }

  // Only a sample ends the backoff. Otherwise a round trip above the timeout is never measured.
  void record_round_trip(Duration sample) {
    const auto sample_us = static_cast<std::int32_t>(std::min(sample, max_timeout).count());
    const std::int32_t error_us = sample_us - smoothed_round_trip_us_;
    const bool is_first = smoothed_round_trip_us_ == 0;
    round_trip_deviation_us_ +=
        is_first ? sample_us / 2 : (std::abs(error_us) - round_trip_deviation_us_) / 4;
    smoothed_round_trip_us_ += is_first ? sample_us : error_us / 8;
    backoff_count_ = 0;
  }
  void record_acknowledgement(std::uint32_t byte_count) {
    const std::uint32_t increase =
        window_bytes_ < threshold_bytes_
            ? std::min(byte_count, threshold_bytes_ - window_bytes_)
            : static_cast<std::uint32_t>(max_packet_bytes * byte_count / window_bytes_);
    window_bytes_ = std::min(window_bytes_ + increase, max_window_bytes);
  }
  void record_gap(Instant now) {
    window_bytes_ = threshold_bytes_ = std::max(window_bytes_ / 2, 2 * min_window_bytes);
    loss_time_ = now;
  }
  void record_timeout(Instant now) {
    if (window_bytes_ > min_window_bytes) {
      record_gap(now);
    }
    window_bytes_ = min_window_bytes;
    loss_time_ = now;
    backoff_count_ = std::min<std::uint8_t>(backoff_count_ + 1, max_backoff_count);
  }
  // For output while nothing is in flight. After a pause, the window says little about the path.
  void restart_window(Instant now, Duration pause) {
    if (pause < 2 * ack_delay || pause < get_timeout()) {
      return;
    }
    window_bytes_ = std::min(window_bytes_, initial_window_bytes);
    if (now - loss_time_ > 2 * max_timeout) {
      window_bytes_ = initial_window_bytes;
      threshold_bytes_ = max_window_bytes;
    }
  }

 private:
  static constexpr std::uint8_t max_backoff_count = 6;

  Instant loss_time_;
  std::uint32_t window_bytes_ = initial_window_bytes;
  std::uint32_t threshold_bytes_ = max_window_bytes;  // The end of the slow start.
  std::int32_t smoothed_round_trip_us_ = 0;
  std::int32_t round_trip_deviation_us_ = 0;
  std::uint8_t backoff_count_ = 0;
};

}  // namespace tandemkv
