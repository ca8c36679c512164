#pragma once

#include <nlohmann/json.hpp>

#include "cluster/map_change.h"

namespace tandemkv {

NLOHMANN_JSON_SERIALIZE_ENUM(EvacuationReason, {{EvacuationReason::Drained, "drained"},
                                                {EvacuationReason::Lost, "lost"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MapNode, id, address, zone, host)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Evacuation, node, reason, successor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplicaMove, shard, source, target)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterMap, version, nodes, placement, evacuations, moves)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MapChange, kind, node, shard, new_node, members,
                                   allows_reduced_tolerance)

}  // namespace tandemkv
