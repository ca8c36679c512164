#pragma once

#include <functional>

#include "worker/replica_set.h"

namespace tandemkv {

// SP5, SP6. Call when a checkpoint is about to add metadata, which it has captured from parent, to
// pairs. For each split that metadata covers, this adds the child's first metadata to pairs, and
// takes its hashes from metadata. One batch must have both, or a crash could lose the child, or let
// the parent's recovery overwrite the child's newer cells. Returns what to do once pairs are
// durable.
std::function<void()> store_children(const ShardEnvironment& environment, ReplicaSet& replicas,
                                     Replica& parent, ShardMetadata& metadata, ByteBuffer& pairs);

}  // namespace tandemkv
