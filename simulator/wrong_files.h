#pragma once

#include <memory>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Lets the stopped node recover from an empty disk, one of old_disks, or its own store beside an
// empty or foreign WAL. Then stops it, and puts its files back. Only the marker keeps the effects.
void recover_wrong_files(SimulatedCluster& cluster, SimulatedNode& node,
                         const std::vector<std::shared_ptr<const DiskImage>>& old_disks);

}  // namespace tandemkv::simulator
