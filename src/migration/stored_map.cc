#include "migration/stored_map.h"

#include "cluster/founder_hosts.h"

namespace tandemkv {

void add_founder_hosts(const ClusterConfig& config, const ClusterMap& map, NodeMetadata& metadata) {
  if (metadata.founder_hosts.empty()) {
    metadata.founder_hosts = list_founder_hosts(config, map);
  }
}

bool upgrade_stored_map(std::uint32_t stored_format_version, ClusterMap& map) {
  constexpr std::uint32_t release_0_2_format_version = 3;
  constexpr std::uint32_t release_0_4_format_version = 7;  // The first with a cluster version.
  if (stored_format_version >= release_0_4_format_version &&
      map.cluster_version >= min_cluster_version) {
    return false;
  }
  map.cluster_version = min_cluster_version;
  map.upgraded_nodes.clear();
  map.unused_shards.clear();
  // Only a cluster that release 0.1 has created lacks founding_disks. One without an id lists its
  // shards when it gets one (N5).
  if (map.cluster_id > ClusterId::Legacy && map.unconverted_shards.empty() &&
      (map.founding_disks.empty() || stored_format_version == release_0_2_format_version)) {
    for (std::uint32_t shard = 0; ShardId{shard} < map.get_metadata_shard(); ++shard) {
      map.unconverted_shards.push_back(ShardId{shard});
    }
  }
  return true;
}

}  // namespace tandemkv
