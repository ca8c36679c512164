#pragma once

#include <deque>
#include <vector>

#include "common/types.h"

namespace tandemkv {

// A first-in, first-out queue that holds each shard at most once.
class ShardQueue {
 public:
  explicit ShardQueue(ShardId last_shard) : is_queued_(to_integer(last_shard) + 1) {}

  [[nodiscard]] std::size_t get_size() const { return shards_.size(); }
  // Returns false if the shard is already queued.
  bool push_shard(ShardId shard) {
    if (is_queued_[to_integer(shard)]) {
      return false;
    }
    is_queued_[to_integer(shard)] = true;
    shards_.push_back(shard);
    return true;
  }
  // Precondition: get_size() > 0.
  ShardId pop_shard() {
    const ShardId shard = shards_.front();
    shards_.pop_front();
    is_queued_[to_integer(shard)] = false;
    return shard;
  }

 private:
  std::vector<bool> is_queued_;
  std::deque<ShardId> shards_;
};

}  // namespace tandemkv
