#include "migration/stored_map.h"

#include "cluster/founder_hosts.h"

namespace tandemkv {

void add_founder_hosts(const ClusterConfig& config, const ClusterMap& map, NodeMetadata& metadata) {
  if (metadata.founder_hosts.empty()) {
    metadata.founder_hosts = list_founder_hosts(config, map);
  }
}

bool list_unconverted_shards(std::uint32_t stored_format_version, ClusterMap& map) {
  constexpr std::uint32_t release_0_2_format_version = 3;
  // A cluster without an id lists its shards when it gets one (N5).
  if (stored_format_version != release_0_2_format_version || map.cluster_id <= ClusterId::Legacy) {
    return false;
  }
  for (std::uint32_t shard = 0; ShardId{shard} < map.get_metadata_shard(); ++shard) {
    map.unconverted_shards.push_back(ShardId{shard});
  }
  return true;
}

}  // namespace tandemkv
