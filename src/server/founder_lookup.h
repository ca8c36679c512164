#pragma once

#include "cluster/admin/admin_client.h"

namespace tandemkv {

// For an empty node, which has stored no founder hosts: applies restore_founder_hosts with those of
// a running node of the cluster. Blocks for at most 2 s, and not at all if no founder of config
// takes its host from its address.
void fetch_founder_hosts(const Security& security, ClusterConfig& config);

}  // namespace tandemkv
