#pragma once

#include <nlohmann/json.hpp>

#include "cluster/cluster_creation.h"
#include "cluster/map_change.h"
#include "common/cluster_id.h"

namespace tandemkv {

// A string, since many readers of JSON round a number of 64 bits. Malformed text gives None.
inline void to_json(nlohmann::json& json, ClusterId id) { json = format_cluster_id(id); }
inline void from_json(const nlohmann::json& json, ClusterId& id) {
  id = parse_cluster_id(json.get<std::string>()).value_or(ClusterId::None);
}

NLOHMANN_JSON_SERIALIZE_ENUM(EvacuationReason, {{EvacuationReason::Drained, "drained"},
                                                {EvacuationReason::Lost, "lost"}})
// By name, so that the log of operators' commands is readable.
inline void to_json(nlohmann::json& json, MapChangeKind kind) { json = get_map_change_name(kind); }
inline void from_json(const nlohmann::json& json, MapChangeKind& kind) {
  nlohmann::json values = nlohmann::json::object();
  for (std::uint8_t value = 0; *get_map_change_name(MapChangeKind{value}) != '\0'; ++value) {
    values[get_map_change_name(MapChangeKind{value})] = value;
  }
  kind = MapChangeKind{values.at(json.get<std::string>()).get<std::uint8_t>()};
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MapNode, id, address, zone, host)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Evacuation, node, reason, successor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplicaMove, shard, source, target)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SplitIntent, version, shard, first_hash, is_cancelled)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoredSettings, version, assignments)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterMap, version, nodes, placement, evacuations,
                                                moves, cluster_id, founding_disks, legacy_nodes,
                                                settings, full_nodes, cluster_version,
                                                upgraded_nodes, split_hashes, split)
inline void to_json(nlohmann::json& json, const MapChange& change) {
  json = {{"kind", change.kind},
          {"node", change.node},
          {"shard", change.shard},
          {"new_node", change.new_node},
          {"members", change.members},
          {"allows_reduced_tolerance", change.allows_reduced_tolerance},
          {"cluster_id", change.cluster_id},
          {"assignments", change.assignments},
          {"first_hash", change.first_hash}};
}
inline void from_json(const nlohmann::json& json, MapChange& change) {
  change = {.kind = json.at("kind"),
            .node = json.at("node"),
            .shard = json.at("shard"),
            .new_node = json.at("new_node"),
            .members = json.at("members"),
            .allows_reduced_tolerance = json.at("allows_reduced_tolerance"),
            .cluster_id = json.at("cluster_id"),
            .assignments = json.at("assignments"),
            .first_hash = json.at("first_hash")};
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(IdentityReport, cluster_id, disk_id, placement_hash,
                                                legacy_nodes, max_cluster_version, start_id)

}  // namespace tandemkv
