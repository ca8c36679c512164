#pragma once

#include <functional>

#include "worker/replica_set.h"

namespace tandemkv {

// SP5, SP6. Call just before adding the metadata of parent at index to pairs. For each split up to
// index, this adds the child's first metadata to pairs, and takes its hashes from parent. One batch
// must have both, or a crash could lose the child, or let the parent's recovery overwrite the
// child's newer cells. Returns what to do once pairs are durable.
std::function<void()> store_children(const ShardEnvironment& environment, ReplicaSet& replicas,
                                     Replica& parent, LogIndex index, ByteBuffer& pairs);

}  // namespace tandemkv
