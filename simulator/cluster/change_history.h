#pragma once

#include <vector>

#include "cluster/change_feed.h"
#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Drives feed to its end, as `tandemkv changes` does. Reports a violation after timeout.
void run_change_feed(SimulatedCluster& cluster, ChangeFeed& feed, Duration timeout);

}  // namespace tandemkv::simulator
