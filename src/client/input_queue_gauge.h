#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/types.h"

namespace tandemkv {

// B2: estimates how long a new request would wait before the node reads it. A connection is
// ordered, so a reply proves that the node has read every earlier request, whatever those wait for.
class InputQueueGauge {
 public:
  // No shorter delay counts as a queue.
  static constexpr Duration min_delay = std::chrono::milliseconds(50);

  struct Stamp {
    std::uint64_t sequence = 0;
    Instant time;
  };

  Stamp stamp_request(Instant now) { return {++sent_count_, now}; }

  void record_reply(Stamp stamp, Instant now) {
    if (stamp.sequence <= read_stamp_.sequence) {
      return;
    }
    read_stamp_ = stamp;
    reply_time_ = now;
    if (has_queue()) {
      peak_delay_ =
          std::max(now - queue_time_ < overload_gap ? peak_delay_ : Duration(0), now - stamp.time);
      queue_time_ = now;
    }
  }

  // True if the node works through a queue that has been longer than max_delay in this overload.
  // Holding the queue at max_delay instead would let requests pile up in their sessions, and
  // prolong the recovery (journal/overload.md). A silent node is a case for failover.
  [[nodiscard]] bool is_congested(Instant now, Duration max_delay) const {
    return has_queue() && reply_time_ - queue_time_ < overload_gap && peak_delay_ > max_delay &&
           now - reply_time_ < max_delay;
  }

 private:
  // An overload ends after this time without a queue.
  static constexpr Duration overload_gap = std::chrono::milliseconds(500);

  // A few unanswered requests may be waiting for a lock or a commit.
  [[nodiscard]] bool has_queue() const {
    constexpr std::uint64_t min_queued_count = 256;
    return sent_count_ - read_stamp_.sequence >= min_queued_count &&
           reply_time_ - read_stamp_.time > min_delay;
  }

  std::uint64_t sent_count_ = 0;
  Stamp read_stamp_;  // Of the latest request that has been answered.
  Instant reply_time_;
  Instant queue_time_;  // Of the last reply that showed a queue.
  Duration peak_delay_{};
};

}  // namespace tandemkv
