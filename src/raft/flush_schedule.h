#pragma once

#include <algorithm>
#include <vector>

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

  [[nodiscard]] Instant get_window_end() const { return window_end_; }
  [[nodiscard]] bool has_urgent_flush() const { return urgent_shards_.get_size() > 0; }

  // Replaces the contents of shards by those whose flush is due. Urgent flushes follow the rhythm
  // of the group commit: at once on an idle node, and on a busy one once per WAL write, which
  // batches the packets to the followers as well.
  void take_due_shards(bool is_wal_ready, std::vector<ShardId>& shards) {
    shards.clear();
    const auto take_shards = [&](ShardQueue& queue) {
      while (queue.get_size() > 0) {
        shards.push_back(queue.pop_shard());
      }
    };
    const bool is_window_over = clock_.get_time() >= window_end_;
    if (is_window_over) {
      window_end_ = Instant::max();
      take_shards(batched_shards_);
    }
    if (is_window_over || is_wal_ready) {
      take_shards(urgent_shards_);
    }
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
