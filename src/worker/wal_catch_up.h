#pragma once

#include <vector>

#include "worker/wal_history.h"

namespace tandemkv {

// W1: sends followers the entries that their leaders on this node no longer have in memory. One
// read of the WAL serves all shards. It starts at the earliest cursor, so the cursors converge.
class WalCatchUp {
 public:
  WalCatchUp(const ShardEnvironment& environment, Wal& wal, WalHistory& history,
             const ReplicaSet& replicas)
      : environment_(environment), wal_(wal), history_(history), replicas_(replicas) {}

  // Makes the next run_pending_work look for followers that need it.
  void start_tick() { poll_time_ = std::min(poll_time_, environment_.clock.get_time()); }
  // Returns the latest time for the next call.
  Instant run_pending_work() {
    if (environment_.clock.get_time() >= poll_time_) {
      start_read();
    }
    return poll_time_;
  }

 private:
  // Valid until the next message or timer.
  struct Receiver {
    ShardId shard{};
    RaftLeader* leader = nullptr;
    FollowerLink* link = nullptr;
  };

  [[nodiscard]] std::size_t get_slice_bytes() const;
  // Updates their cursors. Leaves those that the WAL cannot serve to a snapshot.
  std::vector<Receiver> collect_receivers();
  // Removes the receivers on nodes to which slice_count slices are unacknowledged or queued.
  void remove_congested_receivers(std::vector<Receiver>& receivers, std::size_t slice_count) const;
  void start_read();
  void send_slice(WalPosition start, const WalSlice& slice);

  const ShardEnvironment& environment_;
  Wal& wal_;
  WalHistory& history_;
  const ReplicaSet& replicas_;
  Instant poll_time_ = Instant::max();
  WalPosition previous_wal_end_;  // When the last read ended.
  Instant read_start_time_;
  bool is_reading_ = false;
};

}  // namespace tandemkv
