#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "common/config.h"
#include "common/shard_queue.h"

namespace tandemkv {

// The leaders whose logs await a flush. They are flushed in groups, so that their entries share WAL
// writes and packets.
class FlushSchedule {
 public:
  FlushSchedule(const ClusterConfig& config, const Clock& clock)
      : settings_(config.settings),
        clock_(clock),
        batched_shards_(config.get_metadata_shard()),
        urgent_shards_(config.get_metadata_shard()) {}

  // For the end of the shard's batch window.
  void schedule_flush(ShardId shard) {
    if (batched_shards_.push_shard(shard)) {
      deadlines_.push_back(clock_.get_time() + settings_.batch_window);
    }
  }
  // For the next group commit.
  void schedule_urgent_flush(ShardId shard) {
    urgent_shards_.push_shard(shard);
    urgent_deadline_ = std::min(urgent_deadline_, clock_.get_time() + settings_.batch_window);
  }

  [[nodiscard]] Instant get_window_end() const {
    return deadlines_.empty() ? urgent_deadline_ : std::min(urgent_deadline_, deadlines_.front());
  }
  [[nodiscard]] bool has_urgent_flush() const { return urgent_shards_.get_size() > 0; }

  // Replaces the contents of shards by those whose flush is due. Urgent flushes follow the rhythm
  // of the group commit: at once on an idle node, and on a busy one once per WAL write, which
  // batches the packets to the followers as well.
  //
  // A paced node writes its WAL once per write_interval anyway. Each write then takes only the
  // shards that cannot wait for the next, since a whole window in one step makes long iterations
  // here and on the followers. With a write_interval of 0, the first window's end flushes all.
  void take_due_shards(bool is_wal_ready, Duration write_interval, std::vector<ShardId>& shards) {
    shards.clear();
    const Instant now = clock_.get_time();
    const bool is_window_over = now >= get_window_end();
    if (!is_window_over && !(is_wal_ready && has_urgent_flush())) {
      return;
    }
    const Instant latest_deadline = is_window_over && write_interval == Duration::zero()
                                        ? Instant::max()
                                        : now + write_interval;
    for (; !deadlines_.empty() && deadlines_.front() <= latest_deadline; deadlines_.pop_front()) {
      shards.push_back(batched_shards_.pop_shard());
    }
    while (has_urgent_flush()) {
      shards.push_back(urgent_shards_.pop_shard());
    }
    urgent_deadline_ = Instant::max();
  }

 private:
  const Settings& settings_;
  const Clock& clock_;
  ShardQueue batched_shards_;
  std::deque<Instant> deadlines_;  // Of batched_shards_, in the same order.
  ShardQueue urgent_shards_;
  Instant urgent_deadline_ = Instant::max();
};

}  // namespace tandemkv
