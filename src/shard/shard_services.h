#pragma once

// The limits and signals that the replicas of one worker share.

#include <string_view>
#include <utility>

#include "common/config.h"
#include "common/pacer.h"
#include "common/shard_queue.h"

namespace tandemkv {

// What replicas and the checkpointer tell each other.
class CheckpointSignals {
 public:
  void request_checkpoint() { is_requested_ = true; }
  // Returns true once after any number of requests.
  bool take_request() { return std::exchange(is_requested_, false); }

  // A paced checkpoint can keep a store batch open for seconds.
  void request_batch_submission() { is_submission_requested_ = true; }
  bool take_submission_request() { return std::exchange(is_submission_requested_, false); }

  // Dirty records fill the cache, so the node takes no entries until a checkpoint makes room.
  [[nodiscard]] bool is_cache_exhausted() const { return is_cache_exhausted_; }
  void set_cache_exhausted(bool is_exhausted) { is_cache_exhausted_ = is_exhausted; }

 private:
  bool is_requested_ = false;
  bool is_submission_requested_ = false;
  bool is_cache_exhausted_ = false;
};

// B2: bounds the waiting requests that resume in one loop iteration. A full wait queue would
// otherwise delay heartbeats beyond failure_timeout. Shards that have more take turns.
class WaiterScheduler {
 public:
  explicit WaiterScheduler(const ClusterConfig& config)
      : settings_(config.settings), ready_shards_(config.get_metadata_shard()) {}

  // Renews the budget, and calls resume_waiters(shard) for the scheduled shards while it lasts.
  void run_turns(const auto& resume_waiters) {
    remaining_count_ = settings_.max_shard_waiting_requests / 16 + 1;
    while (has_budget() && has_scheduled_shard()) {
      resume_waiters(ready_shards_.pop_shard());
    }
  }

  [[nodiscard]] bool has_budget() const { return remaining_count_ > 0; }
  // Precondition: has_budget().
  void record_resumption() { --remaining_count_; }
  void schedule_shard(ShardId shard) { ready_shards_.push_shard(shard); }
  [[nodiscard]] bool has_scheduled_shard() const { return ready_shards_.get_size() > 0; }

 private:
  const Settings& settings_;
  ShardQueue ready_shards_;
  std::size_t remaining_count_ = 0;
};

class MarkerListener {
 public:
  virtual ~MarkerListener() = default;
  // The replica of shard has applied a marker entry and nothing after it.
  virtual void handle_marker(ShardId shard, std::string_view label) = 0;
};

}  // namespace tandemkv
