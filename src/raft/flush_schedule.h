#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "common/config.h"
#include "common/shard_queue.h"
#include "wal/group_commit.h"

namespace tandemkv {

// The leaders whose logs await a flush. Batch windows end at instants of the wall clock that are
// the same on all nodes, so one packet per link and one WAL write per node serve the entries of all
// leaders. Clocks that differ cost only further writes.
class FlushSchedule {
 public:
  FlushSchedule(const ClusterConfig& config, const Clock& clock, GroupCommit& group_commit);

  // Early enough that every replica starts its WAL write within batch_window.
  void schedule_flush(ShardId shard);
  // For the next group commit, which also batches the packets to the followers. If this node's WAL
  // stalls, the flush is due at once, since the followers can commit without it (S8).
  void schedule_urgent_flush(ShardId shard);
  // Only if the WAL stalls before its open batch is durable.
  void schedule_flush_on_stall(ShardId shard);

  // Replaces the contents of shards by those whose flush is due.
  void take_due_shards(std::vector<ShardId>& shards);
  // When the next flush is due, unless the end of a WAL write makes one due sooner.
  [[nodiscard]] Instant get_flush_time() const;

 private:
  struct Group {
    ShardQueue shards;
    Instant flush_time = Instant::max();
  };

  [[nodiscard]] Instant find_window_end(std::size_t group_index) const;
  [[nodiscard]] Instant get_urgent_flush_time() const;

  const Settings& settings_;
  const Clock& clock_;
  GroupCommit& group_commit_;
  std::vector<Group> groups_;  // Their windows end at evenly spaced instants.
  ShardQueue urgent_shards_;
  std::deque<std::pair<BatchNumber, ShardId>> shards_awaiting_sync_;  // In the order of batches.
};

}  // namespace tandemkv
