#pragma once

#include <functional>
#include <vector>

#include "cluster/change_feed.h"
#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Drives feed to its end, or until is_done, as `tandemkv changes` does. Reports a violation after
// timeout.
void run_change_feed(
    SimulatedCluster& cluster, ChangeFeed& feed, Duration timeout,
    const std::function<bool()>& is_done = [] { return false; });

}  // namespace tandemkv::simulator
