#pragma once

// The limits and signals that the replicas of one worker share.

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>
#include <vector>

#include "common/config.h"
#include "common/hash_range.h"
#include "raft/peer_channel.h"

namespace tandemkv {

enum class ReplicaRole : std::uint8_t { Leader, Follower };

// What replicas and the checkpointer tell each other.
class CheckpointSignals {
 public:
  // B9: one that is not urgent leaves most of the event loop and the disk to the players.
  void request_checkpoint(bool is_urgent = true) {
    is_requested_ = true;
    is_request_urgent_ |= is_urgent;
  }
  // Each of these returns true once after any number of such requests.
  bool take_request() { return std::exchange(is_requested_, false); }
  bool take_urgent_request() { return std::exchange(is_request_urgent_, false); }

  // A paced checkpoint can take many seconds for a shard, and keep a store batch open as long.
  void request_batch_submission() { is_submission_requested_ = true; }
  [[nodiscard]] bool has_submission_request() const { return is_submission_requested_; }
  bool take_submission_request() { return std::exchange(is_submission_requested_, false); }

  // B8: the bytes of entries per second that this node may append to the logs of all limited shards
  // together. It is unlimited_write_rate if there is none.
  [[nodiscard]] std::uint64_t get_write_rate() const { return write_rate_; }
  [[nodiscard]] bool is_shard_limited(ShardId shard) const {
    return std::ranges::binary_search(limited_shards_, shard);
  }
  // limited_shards is sorted.
  void set_write_rate(std::uint64_t rate, std::vector<ShardId> limited_shards) {
    write_rate_ = rate;
    limited_shards_ = std::move(limited_shards);
  }

  // B8: the node takes no entries in role until its checkpoint makes progress.
  [[nodiscard]] bool is_at_limit(ReplicaRole role) const { return is_at_limit_[to_integer(role)]; }
  void set_at_limit(ReplicaRole role, bool is_at_limit) {
    is_at_limit_[to_integer(role)] = is_at_limit;
  }

 private:
  bool is_requested_ = false;
  bool is_request_urgent_ = false;
  bool is_submission_requested_ = false;
  std::array<bool, 2> is_at_limit_{};
  std::uint64_t write_rate_ = unlimited_write_rate;
  std::vector<ShardId> limited_shards_;
};

class RetainedWal {
 public:
  virtual ~RetainedWal() = default;
  // W1: a follower can get this entry and all later ones. Precondition: shard has a replica here.
  [[nodiscard]] virtual bool has_entry(ShardId shard, LogIndex index) const = 0;
};

class MarkerListener {
 public:
  virtual ~MarkerListener() = default;
  // The replica of shard has applied a marker entry and nothing after it.
  virtual void handle_marker(ShardId shard, std::string_view label) = 0;
};

class SplitListener {
 public:
  virtual ~SplitListener() = default;
  // The replica of shard has applied a split entry, possibly in a recovery.
  virtual void handle_split(ShardId shard) = 0;
  // SP6: returns true once a snapshot with split_hashes may replace the state of shard.
  virtual bool prepare_snapshot(ShardId shard, const std::vector<KeyHash>& split_hashes) = 0;
};

}  // namespace tandemkv
