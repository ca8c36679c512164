#pragma once

#include "archive/standby/standby_shards.h"

namespace tandemkv {

enum class PromotionKind : std::uint8_t {
  Failover,    // At the last reachable cut. A primary that still runs is fenced meanwhile.
  Switchover,  // At a cut that follows the fence, so it has every write of the primary.
  Drill,       // The primary continues.
};

// CB13: brings all shards to one cut, and makes them serve. Every step is repeatable, also
// concurrently. Returns the cursor of the first shard.
Result<StandbyCursor> promote_standby(StandbyShards& standby, PromotionKind kind,
                                      const ProgressHandler& report_progress);

}  // namespace tandemkv
