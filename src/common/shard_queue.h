#pragma once

#include <deque>
#include <vector>

#include "common/types.h"

namespace tandemkv {

// A first-in, first-out queue that holds each shard at most once.
class ShardQueue {
 public:
  [[nodiscard]] std::size_t get_size() const { return shards_.size(); }
  // Returns false if the shard is already queued.
  bool push_shard(ShardId shard) {
    if (to_integer(shard) >= is_queued_.size()) [[unlikely]] {
      is_queued_.resize(to_integer(shard) + 1);
    } else if (is_queued_[to_integer(shard)]) {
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
