#pragma once

// The record of the metadata shard that stores the cluster map.

#include <array>
#include <optional>
#include <string_view>

#include "cluster/cluster_map.h"
#include "wire/operations.h"

namespace tandemkv {

// The suffix is the version of the encoding.
inline constexpr std::string_view map_key = "cluster_map/1";
inline constexpr std::string_view command_count_field = "command_count";

// Each part has a field with the map version that last changed it.
struct MapPart {
  std::string_view contents_field;
  std::string_view version_field;
};
inline constexpr MapPart layout_part{"layout", "version"};  // All but the other parts.
inline constexpr MapPart nodes_part{"nodes", "nodes_version"};
// The previous release ignores other fields, but cannot decode a longer layout.
inline constexpr MapPart full_nodes_part{"full_nodes", "version"};
inline constexpr MapPart unconverted_shards_part{"unconverted_shards", "version"};
inline constexpr MapPart upgraded_nodes_part{"upgraded_nodes", "version"};
inline constexpr std::array map_parts{layout_part, nodes_part, full_nodes_part,
                                      unconverted_shards_part, upgraded_nodes_part};
// As in map_parts. An absent item is unchanged.
using MapPartContents = std::array<std::optional<std::string_view>, map_parts.size()>;

// The contents of layout_part. Each node keeps founding_disks from the map with which it joined.
struct MapLayout {
  ClusterMap& map;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.map.version, self.map.placement, self.map.evacuations, self.map.moves);
    visit.visit_added(self.map.cluster_id, self.map.legacy_nodes, self.map.settings);
    visit.visit_added_if(!self.map.move_versions.empty() || self.map.has_splits(),
                         self.map.move_versions);
    visit.visit_added_if(self.map.has_splits(), self.map.split_hashes, self.map.split);
  }
};

// Updates map from contents. Returns false unless the result is a map of the cluster with shards.
bool decode_map_parts(const MapPartContents& contents, const ShardTable& shards, ClusterMap& map);

// Returns InvalidArgument if operations would leave a record that nodes cannot read or change.
Status validate_map_write(Operations operations, const ShardTable& shards);

}  // namespace tandemkv
