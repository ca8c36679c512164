#pragma once

// The choice of each data shard's preferred leader among its replicas.

#include "cluster/placement_model.h"

namespace tandemkv {

// Makes the leaders as even over the nodes as the replicas allow, and then over the hosts. It is
// part of the initial placement, on which all releases must agree. Precondition: none is evacuated.
void choose_initial_leaders(PlacementModel& model);

// Does the same with few transfers, and then makes the leaders even over the zones.
void balance_leaders(ClusterMap& map);

}  // namespace tandemkv
