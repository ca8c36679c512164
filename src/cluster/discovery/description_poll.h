#pragma once

#include <string>
#include <vector>

#include "cluster/cluster_description.h"
#include "net/credentials.h"

namespace tandemkv {

// Asks the nodes at all addresses in parallel, with retries, and blocks for at most timeout.
// Returns the newest description of the cluster to which most of the answering nodes belong.
Result<ClusterDescription> fetch_description(const std::vector<std::string>& addresses,
                                             const Security& security, Duration timeout);

}  // namespace tandemkv
