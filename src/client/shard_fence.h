#pragma once

#include <cstdint>
#include <vector>

#include "client/fence_result.h"
#include "client/shard_caller.h"

namespace tandemkv {

// See ClientCore::fence_shards.
void send_fences(ShardCaller& caller, const ShardTable& table, SplitHandler add_splits,
                 const std::vector<ShardId>& shards, Instant deadline, FenceCallback callback);

}  // namespace tandemkv
