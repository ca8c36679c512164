#pragma once

// Memory errors in log entries (L4).

#include <cstddef>

#include "simulator/cluster/simulated_node.h"

namespace tandemkv::simulator {

// Inverts one bit of the byte at offset in an entry of the node's log in memory. A negative offset
// counts from the end of the entry.
void change_log_entry(SimulatedNode& node, ShardId shard, LogIndex index, std::ptrdiff_t offset);

// True if node runs and has a bad entry that it has yet to apply, and so to discard.
bool has_unapplied_bad_entry(const SimulatedNode& node);

}  // namespace tandemkv::simulator
