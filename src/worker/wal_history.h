#pragma once

#include <vector>

#include "wal/wal.h"
#include "worker/node_metadata.h"
#include "worker/replica_set.h"

namespace tandemkv {

// W2: a sparse index from log indexes to the WAL. It retains the segments that a member of any
// shard still needs. Followers do so too, since they may lead when that member returns.
class WalHistory {
 public:
  WalHistory(Wal& wal, const ReplicaSet& replicas) : wal_(wal), replicas_(replicas) {}

  void set_index(std::vector<WalIndexEntry> index) { index_ = std::move(index); }
  // A checkpoint stores all of it: recovery cannot index the entries that stored metadata covers.
  [[nodiscard]] const std::vector<WalIndexEntry>& get_index() const { return index_; }
  // Call after recovery, which may have taken a damaged last batch for a torn one.
  void discard_beyond_end();

  // Indexes the durable end of the WAL.
  void add_index_entry();
  // The same if the WAL has entered another segment.
  void follow_wal() {
    if (index_.empty() ||
        index_.back().boundary.position.segment < wal_.get_durable_end().position.segment) {
      add_index_entry();
    }
  }
  [[nodiscard]] std::uint64_t count_retained_bytes() const {
    return index_.empty() ? 0 : wal_.count_bytes_from(index_.front().boundary.position);
  }
  // Gives up what no member needs, and what is more than max_bytes before the end.
  void release_segments(std::uint64_t max_bytes);
  // The WAL cannot be read beyond position.
  void discard_through(WalPosition position);

  // Returns the boundary from which to search for an entry, or null if it is not retained.
  [[nodiscard]] const WalBoundary* find_start(const Replica& replica, LogIndex index) const;

 private:
  Wal& wal_;
  const ReplicaSet& replicas_;
  std::vector<WalIndexEntry> index_;  // In WAL order.
};

}  // namespace tandemkv
