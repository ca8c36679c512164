#pragma once

#include <vector>

#include "node/replica_set.h"

namespace tandemkv {

// The last causal write per shard whose commit one connection has not been told of.
struct NoticeList {
  std::vector<CommitNotice> writes;  // Sorted by shard.
  Instant piggyback_time;            // From then on, notices accompany any reply.
  Instant push_time = Instant::max();
};

// Returns true if the list was empty.
bool add_write(NoticeList& list, ShardId shard, Position position);

// R4: sends and removes the notices whose writes have committed or whose term has ended.
void send_notices(NoticeList& list, ConnectionId connection, ReplicaHost& host,
                  const ReplicaSet& replicas);

}  // namespace tandemkv
