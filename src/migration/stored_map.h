#pragma once

#include <cstdint>

#include "cluster/cluster_map.h"
#include "worker/node_metadata.h"

namespace tandemkv {

// Release 0.2 has stored the hosts of the founders only in the map.
void add_founder_hosts(const ClusterConfig& config, const ClusterMap& map, NodeMetadata& metadata);

// J2: raises the cluster version to min_cluster_version. No earlier program can take part any more.
// I6: before that version, the idempotency keys of 0.1 may be unconverted although the map does not
// say so. Their list stays in a node's map until the first report stores one in the metadata shard.
// Returns true if it has changed map, which a directory of stored_format_version held.
bool upgrade_stored_map(std::uint32_t stored_format_version, ClusterMap& map);

}  // namespace tandemkv
