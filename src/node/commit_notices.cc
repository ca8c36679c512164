#include "node/commit_notices.h"

#include <algorithm>

namespace tandemkv {

bool add_write(NoticeList& list, ShardId shard, Position position) {
  const bool was_empty = list.writes.empty();
  const auto write =
      std::partition_point(list.writes.begin(), list.writes.end(),
                           [&](const CommitNotice& other) { return other.shard < shard; });
  if (write != list.writes.end() && write->shard == shard) {
    write->commit = position;
  } else {
    list.writes.insert(write, {shard, position});
  }
  return was_empty;
}

void send_notices(NoticeList& list, ConnectionId connection, ReplicaHost& host,
                  const ReplicaSet& replicas) {
  list.piggyback_time = host.get_time() + 4 * host.settings.batch_window;
  std::erase_if(list.writes, [&](const CommitNotice& write) {
    const Replica& replica = *replicas.find_replica(write.shard);
    if (replica.get_leader() == nullptr || replica.get_term() != write.commit.term) {
      host.send_shard_info(connection, write.shard);
      return true;
    }
    const Position commit{write.commit.term, replica.state.get_commit_index()};
    if (commit < write.commit) {
      return false;
    }
    host.transport.send_message(connection, CommitNotice{write.shard, commit});
    return true;
  });
}

}  // namespace tandemkv
