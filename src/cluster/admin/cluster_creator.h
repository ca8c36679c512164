#pragma once

#include <functional>
#include <vector>

#include "cluster/admin/admin_client.h"

namespace tandemkv {

struct CreationOutcome {
  ClusterId cluster_id = ClusterId::None;
  bool is_new = false;  // False if an earlier or a concurrent call created the cluster.
  // N7: the nodes of the configuration, except removed founders, that have not shown that they have
  // no other cluster. The key cluster_id may be written only if there is none.
  std::vector<NodeId> unconfirmed_nodes;
};

// N1. Creates the cluster if every node of the configuration is empty, and never changes an
// existing one. Succeeds once all nodes that answer belong to one cluster, and are enough to serve
// a shard, unless the configuration names another. Waits up to timeout for nodes to start and to
// join. Precondition: admin has executed no command.
// Calls delete_configured_id before it replaces the cluster that the configuration names,
// so that a repeat after an interruption accepts the new one.
Result<CreationOutcome> create_cluster(
    AdminClient& admin, Duration timeout,
    const std::function<void()>& delete_configured_id = [] {});

}  // namespace tandemkv
