#include "migration/legacy_cluster_id.h"

#include <absl/algorithm/container.h>

#include "common/cluster_id.h"
#include "common/stored_settings.h"
#include "worker/node_metadata.h"

namespace tandemkv {

// A node that has never been in a term has promised nothing, and joins like an empty one.
bool add_legacy_id(std::uint32_t stored_format_version, const ReplicaSet& replicas,
                   ClusterMap& map) {
  if (stored_format_version != legacy_data_format_version ||
      absl::c_all_of(replicas.get_replicas(),
                     [](const Replica* replica) { return replica->get_term() == Term::None; })) {
    return false;
  }
  map.cluster_id = ClusterId::Legacy;
  return true;
}

bool is_hello_of_upgrade(const ClusterMap& map, const Hello& hello) {
  // A legacy node reads the id from the metadata shard as a client, which names no sender.
  const bool is_legacy_client = hello.sender == NodeId::None &&
                                hello.cluster_id == ClusterId::Legacy && !map.legacy_nodes.empty();
  return is_legacy_client || (map.cluster_id == ClusterId::Legacy && hello.accepts_legacy_target);
}

bool may_precede_upgrade(ClusterId own_id, ClusterId peer_id) {
  return own_id == ClusterId::Legacy && peer_id > ClusterId::Legacy;
}

// Every legacy node proposes an id, and the first to commit wins.
std::optional<MapChange> plan_id_change(const ClusterConfig& config, const ClusterMap& map,
                                        NodeId node, RandomSource& random) {
  if (map.cluster_id == ClusterId::Legacy) {
    return MapChange{.kind = MapChangeKind::AssignId,
                     .cluster_id = make_cluster_id(random.draw_bits()),
                     .assignments = list_stored_assignments(config)};
  }
  if (map.is_legacy_node(node)) {
    return MapChange{MapChangeKind::ReportUpgraded, node};
  }
  return std::nullopt;
}

}  // namespace tandemkv
