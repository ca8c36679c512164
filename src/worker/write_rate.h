#pragma once

#include "worker/checkpoint_pacer.h"
#include "worker/replica_set.h"

namespace tandemkv {

// B8: divides the bytes per second that this node can take among the leaders of its
// replicas, and sets the rate of its own leaders in signals. Call once per tick.
void distribute_write_rate(const CheckpointPacer& pacer, const ReplicaSet& replicas,
                           PeerChannel& peers, CheckpointSignals& signals);

}  // namespace tandemkv
