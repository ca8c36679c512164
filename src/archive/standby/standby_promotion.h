#pragma once

#include "archive/standby/standby_shards.h"

namespace tandemkv {

struct PromotionOptions {
  PromotionKind kind = PromotionKind::Failover;
  bool is_primary_down = false;  // The operator's statement replaces the fence's confirmation.
};

struct PromotionResult {
  StandbyCursor cursor;  // Of the first shard.
  std::string omission;  // Which later cuts of the archive it lacks, and why. Empty if none.
};

// CB13: brings all shards to one cut, and makes them serve. Every step is repeatable, also
// concurrently.
Result<PromotionResult> promote_standby(StandbyShards& standby, PromotionOptions options,
                                        const ProgressHandler& report_progress);

}  // namespace tandemkv
