#pragma once

// The choice of the shards to split, and of the hashes at which to split them.

#include <optional>
#include <vector>

#include "cluster/map_change.h"

namespace tandemkv {

inline constexpr std::size_t min_split_sample_count = 32;
// Returns the first hash of the upper half of samples, which are the key hashes of requests. With
// too few of them, or with one hash only, it halves range instead.
KeyHash choose_split_hash(HashRange range, std::vector<KeyHash> samples = {});

// Returns a shard with the most hashes. Returns nothing while each of those has a replica that is
// moving or waits to move.
std::optional<ShardId> choose_widest_shard(const ClusterMap& map);

}  // namespace tandemkv
