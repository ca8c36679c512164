#pragma once

#include <cstdint>

#include "common/types.h"

namespace tandemkv {

// B2: estimates how long a new request would wait before the node reads it. A connection is
// ordered, so a reply proves that the node has read every earlier request, whatever those wait for.
class InputQueueGauge {
 public:
  struct Stamp {
    std::uint64_t sequence = 0;
    Instant time;
  };

  Stamp stamp_request(Instant now) { return {++sent_count_, now}; }

  void record_reply(Stamp stamp, Instant now) {
    if (stamp.sequence > read_stamp_.sequence) {
      read_stamp_ = stamp;
      reply_time_ = now;
    }
  }

  // True if the node works through a queue that is longer than max_delay. A silent node is a case
  // for failover instead, and a few unanswered requests may be waiting for a lock or a commit.
  [[nodiscard]] bool is_congested(Instant now, Duration max_delay) const {
    constexpr std::uint64_t min_queued_count = 256;
    return sent_count_ - read_stamp_.sequence >= min_queued_count &&
           reply_time_ - read_stamp_.time > max_delay && now - reply_time_ < max_delay;
  }

 private:
  std::uint64_t sent_count_ = 0;
  Stamp read_stamp_;  // Of the latest request that has been answered.
  Instant reply_time_;
};

}  // namespace tandemkv
