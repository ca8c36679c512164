#pragma once

#include <algorithm>

#include "common/config.h"
#include "common/shard_queue.h"

namespace tandemkv {

// The leaders whose logs await a flush. They share one batch window, so that their entries share
// WAL writes and packets.
class FlushSchedule {
 public:
  FlushSchedule(const ClusterConfig& config, const Clock& clock)
      : settings_(config.settings),
        clock_(clock),
        batched_shards_(config.get_metadata_shard()),
        urgent_shards_(config.get_metadata_shard()) {}

  // For the end of the batch window.
  void schedule_flush(ShardId shard) { add_shard(batched_shards_, shard); }
  // For the next group commit.
  void schedule_urgent_flush(ShardId shard) { add_shard(urgent_shards_, shard); }

  // Calls flush_shard(shard) for each flush that is due, and returns the time of the next one.
  // Urgent flushes follow the rhythm of the group commit: at once on an idle node, and on a busy
  // one once per WAL write, which batches the packets to the followers as well.
  Instant run_due_flushes(bool is_wal_writing, const auto& flush_shard) {
    const auto flush_shards = [&](ShardQueue& shards) {
      for (std::size_t count = shards.get_size(); count > 0; --count) {
        flush_shard(shards.pop_shard());
      }
    };
    const bool is_window_over = clock_.get_time() >= window_end_;
    if (is_window_over) {
      window_end_ = Instant::max();
      flush_shards(batched_shards_);
    }
    if (is_window_over || !is_wal_writing) {
      flush_shards(urgent_shards_);
    }
    return window_end_;
  }

 private:
  void add_shard(ShardQueue& shards, ShardId shard) {
    if (shards.push_shard(shard)) {
      window_end_ = std::min(window_end_, clock_.get_time() + settings_.batch_window);
    }
  }

  const Settings& settings_;
  const Clock& clock_;
  ShardQueue batched_shards_;
  ShardQueue urgent_shards_;
  Instant window_end_ = Instant::max();
};

}  // namespace tandemkv
