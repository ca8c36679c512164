#pragma once

#include <cstdint>
#include <vector>

#include "client/fence_result.h"
#include "client/shard_caller.h"

namespace tandemkv {

// Adds committed splits to the client's table.
using SplitHandler = std::function<void(const std::vector<KeyHash>&)>;

// See ClientCore::fence_shards.
void send_fences(ShardCaller& caller, const ShardTable& table, SplitHandler add_splits,
                 const std::vector<ShardId>& shards, Instant deadline, FenceCallback callback);

}  // namespace tandemkv
