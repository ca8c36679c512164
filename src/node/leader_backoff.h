#pragma once

#include <algorithm>

#include "common/config.h"

namespace tandemkv {

// H3: the time after a fault in which a node gets no leadership. It doubles with each further
// fault, so it soon exceeds the period of a fault that recurs. Only the node that failed last is on
// leader backoff, so the leaderships never gather at a few nodes.
class LeaderBackoff {
 public:
  explicit LeaderBackoff(const Settings& settings) : settings_(settings) {}

  // Call when a fault of node ends. Calls less than failure_timeout apart belong to one fault.
  void record_fault(NodeId node, Instant now) {
    if (node != node_ || now - fault_time_ > settings_.leader_return_delay * (2 << max_exponent)) {
      fault_count_ = 0;
    }
    if (fault_count_ == 0 || now - fault_time_ >= settings_.failure_timeout) {
      fault_count_ = std::min(fault_count_ + 1, max_exponent);
    }
    node_ = node;
    fault_time_ = now;
  }

  [[nodiscard]] Duration get_remaining_time(NodeId node, Instant now) const {
    const Instant end_time = fault_time_ + settings_.leader_return_delay * (1 << fault_count_);
    return node == node_ ? std::max(end_time - now, Duration(0)) : Duration(0);
  }

 private:
  static constexpr int max_exponent = 6;

  const Settings& settings_;
  NodeId node_ = NodeId::None;
  int fault_count_ = 0;
  Instant fault_time_;
};

}  // namespace tandemkv
