#pragma once

#include <functional>

#include "cluster/admin/admin_client.h"

namespace tandemkv {

struct CreationOutcome {
  ClusterId cluster_id = ClusterId::None;
  bool is_new = false;  // False if an earlier or a concurrent call created the cluster.
  // N7: every node of the configuration has shown that it has no other cluster and accepts the key.
  bool may_write_cluster_id = false;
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
