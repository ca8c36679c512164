#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "common/types.h"

namespace tandemkv {

// M10: limits a client's retries while its own network path is congested. Each retry timer assumes
// that one node is late. A queue on the client's path expires all of them, and their packets would
// keep that queue full.
class RetryBudget {
 public:
  void record_request() {
    refill_time_ = std::max(refill_time_ - retry_cost / requests_per_retry, Instant());
  }
  void record_prompt_reply() { late_node_count_ = 0; }
  // node_key identifies a node that is late or silent.
  void record_late_node(std::uint64_t node_key, Instant now) {
    if (late_node_count_ == 0) {
      start_time_ = was_recently_congested(now) ? now : now + detection_delay;
    }
    if (late_node_count_ < min_node_count &&
        std::count(late_nodes_.begin(), late_nodes_.begin() + late_node_count_, node_key) == 0) {
      late_nodes_[late_node_count_++] = node_key;
    }
    if (is_congested(now)) {
      congestion_time_ = now;
    }
  }

  [[nodiscard]] bool is_congested(Instant now) const {
    return late_node_count_ == min_node_count && now >= start_time_;
  }
  [[nodiscard]] bool was_recently_congested(Instant now) const {
    return now < congestion_time_ + relapse_duration;
  }
  // Returns whether a retry may be sent, and if so charges it.
  bool admit_retry(Instant now) {
    if (!is_congested(now)) {
      return true;
    }
    if (refill_time_ > now + (max_burst_count - 1) * retry_cost) {
      return false;
    }
    refill_time_ = std::max(refill_time_, now) + retry_cost;
    return true;
  }

 private:
  // Fewer nodes may have failed together, or be all the nodes of a cluster.
  static constexpr std::size_t min_node_count = 8;
  // After the failure of a zone, the other nodes answer the first lookups within this time.
  static constexpr Duration detection_delay = std::chrono::milliseconds(200);
  // Covers the deferred retransmissions. Meanwhile detection_delay does not apply.
  static constexpr Duration relapse_duration = std::chrono::seconds(2);
  // A token bucket, which gains one retry per retry_cost and one per requests_per_retry.
  static constexpr Duration retry_cost = std::chrono::milliseconds(500);
  static constexpr int requests_per_retry = 16;
  static constexpr int max_burst_count = 2;

  std::array<std::uint64_t, min_node_count> late_nodes_{};  // Since the last prompt reply.
  std::size_t late_node_count_ = 0;
  Instant start_time_;
  Instant congestion_time_ = Instant::min();  // When a late node last showed congestion.
  Instant refill_time_;                       // When the bucket is full.
};

}  // namespace tandemkv
