#pragma once

#include <cstdint>

#include "cluster/cluster_map.h"
#include "worker/node_metadata.h"

namespace tandemkv {

// Release 0.2 has stored the hosts of the founders only in the map.
void add_founder_hosts(const ClusterConfig& config, const ClusterMap& map, NodeMetadata& metadata);

// I6. Release 0.2 has not converted the idempotency keys of 0.1, and its map does not say so. The
// list stays in a node's map until the first shard's report stores one in the metadata shard.
// Returns true if it has changed map, which a directory of stored_format_version held.
bool list_unconverted_shards(std::uint32_t stored_format_version, ClusterMap& map);

}  // namespace tandemkv
