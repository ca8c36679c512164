#pragma once

#include <cstdint>

#include "common/disk_budget.h"
#include "wal/wal.h"
#include "worker/replica_set.h"

namespace tandemkv {

// B8: decides when checkpoints write, and how fast the node may take entries meanwhile.
//
// Three amounts grow until a checkpoint has passed, and each has a limit: the dirty memory, the
// memory that a replay of the WAL would take, and the WAL. A checkpoint writes only as fast as they
// grow, since a burst of table files would delay the WAL's syncs, which flush the whole disk. If it
// falls behind, the write rate falls as the fullest of them approaches its limit.
class CheckpointPacer {
 public:
  CheckpointPacer(const ShardEnvironment& environment, Wal& wal, const ReplicaSet& replicas);

  // W5: lowers checkpoint_wal_bytes to max_wal_bytes, and checkpoint_interval while space is short.
  void set_disk_limits(DiskCondition condition, std::uint64_t max_wal_bytes);
  // Call once per tick.
  void run_timers();

  // Call in each iteration. The store cannot see a batch that has to wait for can_submit.
  void update_store_urgency(bool is_store_awaited, bool can_submit);

  void start_checkpoint();
  // share is the part of the running checkpoint that is in store batches. replay_bytes is what the
  // latest slice has added to that.
  void record_progress(double share, std::int64_t replay_bytes);
  // Returns the argument of record_durable_batch for the store batch that is being submitted.
  [[nodiscard]] std::int64_t get_written_replay_bytes() const { return written_replay_bytes_; }
  void record_durable_batch(std::int64_t written_replay_bytes);
  // These two follow a release from CacheAccount::replay_bytes and from the live WAL.
  void record_replay_release(std::int64_t byte_count);
  void record_wal_release(std::uint64_t byte_count) { start_wal_bytes_ -= byte_count; }
  void finish_checkpoint();

  // last_wal_batch holds the last record of the previous checkpoint. Precondition: none is running.
  [[nodiscard]] bool is_checkpoint_due(BatchNumber last_wal_batch) const;
  // Precondition: one is.
  [[nodiscard]] bool is_ahead_of_schedule() const;
  // The part of record_count that a slice needs. Otherwise each large write and each long
  // iteration would be followed by a long slice (journal/storage/long-steps.md).
  [[nodiscard]] std::size_t scale_slice(std::size_t record_count) const;
  // True if the open store batch should be submitted before it is full.
  [[nodiscard]] bool is_batch_due() const;
  // Returns the StoreBatch::write_duration of the batch that is being submitted.
  Duration take_write_duration();

  // The highest of the three amounts, as a share of its limit.
  [[nodiscard]] double get_backlog_ratio() const;
  [[nodiscard]] bool is_at_limit(ReplicaRole role) const;
  // The bytes of entries per second that this node can take from all leaders together. As a
  // follower it stops a little earlier than as a leader.
  [[nodiscard]] std::uint64_t get_write_rate(ReplicaRole role) const;

 private:
  // The progress that the running checkpoint should have made.
  [[nodiscard]] double get_scheduled_share() const;
  // Returns 1 when wal_bytes, written since the last checkpoint began, call for the next.
  [[nodiscard]] double get_cycle_share(std::uint64_t wal_bytes, std::uint64_t full_bytes) const;
  // The most that a replay would take if the checkpoints went on at the rate of the writes.
  [[nodiscard]] double project_replay_bytes(std::int64_t passed_replay_bytes) const;
  [[nodiscard]] bool needs_memory() const;
  [[nodiscard]] std::size_t get_max_memory_bytes() const;
  [[nodiscard]] double get_lag_ratio() const;
  [[nodiscard]] double get_memory_ratio() const;
  [[nodiscard]] bool is_keeping_up() const;
  [[nodiscard]] std::uint64_t get_max_wal_lag_bytes() const;
  [[nodiscard]] std::uint64_t get_max_cycle_bytes() const;
  // The WAL that has been written beyond what the running checkpoint's progress allows for.
  [[nodiscard]] double get_wal_lag_bytes() const;
  [[nodiscard]] double get_wal_lag_ratio() const;

  const Settings& settings_;
  const Clock& clock_;
  const CacheAccount& cache_;
  const MemoryBudget& memory_budget_;
  Wal& wal_;
  const ReplicaSet& replicas_;
  RecordStore& store_;
  bool is_store_urgent_ = false;
  bool is_running_ = false;
  Instant start_time_;
  Instant end_time_;
  Instant batch_time_;                 // When the open store batch began.
  std::uint64_t start_wal_bytes_ = 0;  // The live WAL that precedes the running checkpoint.
  std::uint64_t cycle_wal_bytes_ = 0;
  std::uint64_t max_wal_bytes_ = UINT64_MAX;
  Duration interval_ = settings_.checkpoint_interval;
  Instant short_interval_end_;
  double progress_ = 0;
  double largest_replica_share_ = 1;  // Of CacheAccount::replay_bytes.
  // Totals since the start of the process. Invariant: written >= durable >= released.
  std::int64_t written_replay_bytes_ = 0;
  std::int64_t durable_replay_bytes_ = 0;
  std::int64_t released_replay_bytes_ = 0;
};

}  // namespace tandemkv
