#pragma once

#include "archive/standby/standby_shards.h"

namespace tandemkv {

// CB13: brings all shards to one cut, and makes them serve. Every step is repeatable, also
// concurrently. Returns the cursor of the first shard.
Result<StandbyCursor> promote_standby(StandbyShards& standby, PromotionKind kind,
                                      const ProgressHandler& report_progress);

}  // namespace tandemkv
