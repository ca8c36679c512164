#pragma once

#include <algorithm>

#include "common/config.h"

namespace tandemkv {

// H3: the time after a fault in which a node gets no leadership. It doubles with each further
// fault, so it soon exceeds the period of a fault that recurs.
class Probation {
 public:
  explicit Probation(const Settings& settings) : settings_(settings) {}

  // Calls that are less than failure_timeout apart belong to one fault.
  void record_fault(Instant now) {
    if (now - fault_time_ > settings_.leader_return_delay * (2 << max_exponent)) {
      fault_count_ = 0;
    }
    if (fault_count_ == 0 || now - fault_time_ >= settings_.failure_timeout) {
      fault_count_ = std::min(fault_count_ + 1, max_exponent);
    }
    fault_time_ = now;
  }

  [[nodiscard]] Duration get_remaining_time(Instant now) const {
    const Instant end_time = fault_time_ + settings_.leader_return_delay * (1 << fault_count_);
    return fault_count_ == 0 ? Duration(0) : std::max(end_time - now, Duration(0));
  }

 private:
  static constexpr int max_exponent = 6;

  const Settings& settings_;
  int fault_count_ = 0;
  Instant fault_time_;
};

}  // namespace tandemkv
