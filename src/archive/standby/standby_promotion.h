#pragma once

#include "archive/standby/standby_shards.h"

namespace tandemkv {

struct PromotionOptions {
  PromotionKind kind = PromotionKind::Failover;
  bool is_primary_down = false;  // The operator's statement replaces the fence's confirmation.
};

// CB13: brings all shards to one cut, and makes them serve. Every step is repeatable, also
// concurrently. Returns the cursor of the first shard.
Result<StandbyCursor> promote_standby(StandbyShards& standby, PromotionOptions options,
                                      const ProgressHandler& report_progress);

}  // namespace tandemkv
