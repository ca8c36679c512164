#pragma once

#include <algorithm>

#include "common/types.h"

namespace tandemkv {

// Limits the rate of an activity that several shards share.
class Pacer {
 public:
  // With an allowance, the activity may run that far ahead of its rate.
  [[nodiscard]] bool is_due(Instant now, Duration allowance = {}) const {
    return next_time_ <= now + allowance;
  }
  // cost is the time that one step of the activity takes at the permitted rate.
  void record_cost(Instant now, Duration cost) { next_time_ = std::max(next_time_, now) + cost; }

 private:
  Instant next_time_;
};

}  // namespace tandemkv
