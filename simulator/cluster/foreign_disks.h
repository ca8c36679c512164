#pragma once

#include <map>
#include <memory>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

using DiskImages = std::map<NodeId, std::shared_ptr<const DiskImage>>;

// Returns the disks of another cluster with the same configuration, which has had writes and
// election_count elections in each shard.
DiskImages make_foreign_disks(const ClusterConfig& config, std::uint64_t seed, int election_count);

}  // namespace tandemkv::simulator
