#pragma once

#include <cstdint>
#include <utility>

#include "shard/counters.h"

namespace tandemkv {

// Decides whether a node trades the latency of its strong requests for fewer WAL writes, each of
// which takes about 100 us of CPU time (journal/storage/wal-io.md).
class WriteSpacing {
 public:
  // Call once per tick. is_core_crowded: a busy loop and the WAL's thread have only one core.
  bool should_space_writes(bool is_core_crowded, const Counters& counters) {
    // Callers that mostly wait for the WAL would only be slowed, and leave the core idle.
    constexpr std::int64_t min_causal_per_strong_request = 4;
    const auto total_surplus =
        static_cast<std::int64_t>(counters.causal_reads + counters.causal_writes) -
        min_causal_per_strong_request *
            static_cast<std::int64_t>(counters.strong_reads + counters.strong_writes +
                                      counters.prepares + counters.flushes);
    recent_surplus_ =
        recent_surplus_ * 7 / 8 + total_surplus - std::exchange(total_surplus_, total_surplus);
    return is_core_crowded && recent_surplus_ > 0;
  }

 private:
  // Of causal requests. The second decays with each tick.
  std::int64_t total_surplus_ = 0;
  std::int64_t recent_surplus_ = 0;
};

}  // namespace tandemkv
