#pragma once

// N5. Disks of release 0.1.0 have no cluster id. Their nodes link under ClusterId::Legacy until the
// metadata shard has assigned a random one.

#include <cstdint>
#include <optional>

#include "cluster/cluster_map.h"
#include "cluster/map_change.h"
#include "common/config.h"
#include "common/random_source.h"
#include "wire/messages.h"
#include "worker/replica_set.h"

namespace tandemkv {

// Gives map the legacy id if replicas are those of such a disk. Returns true if it has.
bool add_legacy_id(std::uint32_t stored_format_version, const ReplicaSet& replicas,
                   ClusterMap& map);

// True if hello has another id than map only because the upgrade is not complete.
bool is_hello_of_upgrade(const ClusterMap& map, const Hello& hello);

// True if a node with own_id may be a copy from before the upgrade, since a peer has peer_id. With
// others like it, it would assign a second id.
bool may_precede_upgrade(ClusterId own_id, ClusterId peer_id);

// The next step that node must commit to the metadata shard, if any.
std::optional<MapChange> plan_id_change(const ClusterConfig& config, const ClusterMap& map,
                                        NodeId node, RandomSource& random);

}  // namespace tandemkv
