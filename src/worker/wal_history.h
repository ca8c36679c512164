#pragma once

#include <vector>

#include "shard/time/cluster_clock.h"
#include "wal/wal.h"
#include "worker/node_metadata.h"
#include "worker/replica_set.h"

namespace tandemkv {

// Returns the latest entry whose boundary precedes all batches from time_ms on, or index.rend().
std::vector<WalIndexEntry>::const_reverse_iterator find_entry_before(
    const std::vector<WalIndexEntry>& index, std::int64_t time_ms);

// W2: a sparse index from log indexes to the WAL. It retains the segments that a member of any
// shard still needs. Followers do so too, since they may lead when that member returns. It also
// retains the history of changes.
class WalHistory final : public RetainedWal {
 public:
  WalHistory(const Settings& settings, const ClusterClock& clock, Wal& wal,
             const ReplicaSet& replicas)
      : settings_(settings), clock_(clock), wal_(wal), replicas_(replicas) {}

  void set_index(std::vector<WalIndexEntry> index) { index_ = std::move(index); }
  // A checkpoint stores all of it: recovery cannot index the entries that stored metadata covers.
  [[nodiscard]] const std::vector<WalIndexEntry>& get_index() const { return index_; }
  [[nodiscard]] std::vector<TimeCorrection> list_time_corrections() const {
    return clock_.get_corrections().list_stored_items();
  }
  // Call after recovery, which may have taken a damaged last batch for a torn one.
  void discard_beyond_end();

  // Indexes the durable end of the WAL.
  void add_index_entry();
  // The same if the WAL has entered another segment, or the last entry is of release 0.2.0.
  void follow_wal() {
    if (index_.empty() || index_.back().time_ms == 0 ||
        index_.back().boundary.position.segment < wal_.get_durable_end().position.segment) {
      add_index_entry();
    }
  }
  [[nodiscard]] std::uint64_t count_retained_bytes() const {
    return index_.empty() ? 0 : wal_.count_bytes_from(index_.front().boundary.position);
  }
  // Gives up what neither a member nor the history needs, and what is more than max_bytes before
  // the end.
  void release_segments(std::uint64_t max_bytes);
  [[nodiscard]] std::int64_t get_history_age_ms() const {
    // The entries of release 0.2.0 have no time.
    const auto entry = std::ranges::upper_bound(index_, 0, {}, &WalIndexEntry::time_ms);
    return entry == index_.end() ? 0 : clock_.get_history_time_ms() - entry->time_ms;
  }
  // Gives up the segments before first_segment, unless no snapshot could replace their entries.
  void discard_segments(SegmentNumber first_segment);
  // The WAL cannot be read beyond position.
  void discard_through(WalPosition position);

  // Returns the boundary from which to search for an entry, or null if it is not retained.
  [[nodiscard]] const WalBoundary* find_start(const Replica& replica, LogIndex index) const;
  [[nodiscard]] bool has_entry(ShardId shard, LogIndex index) const override;

 private:
  const Settings& settings_;
  const ClusterClock& clock_;
  Wal& wal_;
  const ReplicaSet& replicas_;
  std::vector<WalIndexEntry> index_;  // In WAL order.
};

}  // namespace tandemkv
