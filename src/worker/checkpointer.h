#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "wal/wal.h"
#include "worker/node_metadata.h"
#include "worker/replica_set.h"
#include "worker/wal_history.h"

namespace tandemkv {

// Writes the dirty cells of all replicas to the store in small slices, and then frees the WAL (V6).
//
// A checkpoint notes a WAL cursor. For each shard in turn it captures the metadata, repeats in the
// WAL what that does not cover, and writes back the cells that are dirty at that time, with the
// values that they have when it reaches them. The metadata follows in a later or the same batch,
// and the last one stores the cursor.
//
// Meanwhile the stored cursor advances to where the previous checkpoint captured the shards that
// remain. So recovery reads about one checkpoint's WAL instead of two, and applies half of that.
class Checkpointer {
 public:
  Checkpointer(const ShardEnvironment& environment, Wal& wal, WalHistory& history,
               ReplicaSet& replicas);

  // It is stored with each new WAL cursor.
  void set_metadata(NodeMetadata metadata) { metadata_ = std::move(metadata); }
  // Call before GroupCommit::start_write. Handles up to record_count records. Returns true if it
  // can go on without an event.
  bool run_slice(std::size_t record_count);
  // U5. Hands the cells of replica to the store in slices, with the values that they have now. Then
  // calls callback, before the store gets a later value. Drops it if a snapshot replaces the cells.
  void freeze_replica(Replica& replica, std::function<void()> callback);
  // Requests a checkpoint that also stores the metadata that has not changed.
  void request_all_metadata() { is_all_metadata_requested_ = true; }
  // W5: lowers checkpoint_wal_bytes to what the disk has space for.
  void limit_wal_bytes(std::uint64_t byte_count) { max_wal_bytes_ = byte_count; }

 private:
  enum class Phase : std::uint8_t { Idle, WritingCells, AwaitingWal, Committing };
  struct Capture {
    Replica* replica = nullptr;
    std::optional<ShardMetadata> metadata;  // Absent if the store has it already.
    WalBoundary wal_start;                  // Precedes the records that the capture has repeated.
    BatchNumber wal_batch = 0;              // Holds them.
  };
  struct Freeze {
    Replica* replica = nullptr;
    std::function<void()> callback;
  };

  // Returns 1 when wal_bytes, written since the last checkpoint began, call for the next.
  [[nodiscard]] double get_cycle_share(std::uint64_t wal_bytes, std::uint64_t full_bytes) const;
  [[nodiscard]] bool is_due() const;
  [[nodiscard]] bool is_cache_full() const;
  [[nodiscard]] bool is_ahead_of_schedule() const;
  void start_checkpoint();
  void write_cells(std::size_t record_count);
  void continue_freeze(std::vector<Freeze>::iterator freeze, std::size_t record_count);
  void capture_replica(Replica& replica);
  bool write_back_records(Replica& replica, std::size_t record_count);
  void reserve_batch();
  void keep_spare_buffer(ByteBuffer buffer);
  void submit_cells();
  // Adds the metadata of the captures whose cells and WAL records are complete. Returns what to do
  // once batch is durable.
  std::function<void()> commit_captures(StoreBatch& batch);
  void add_node_metadata(StoreBatch& batch, std::string wal_cursor);
  void commit_checkpoint();

  const ShardEnvironment& environment_;
  Wal& wal_;
  WalHistory& history_;
  ReplicaSet& replicas_;
  NodeMetadata metadata_;
  Phase phase_ = Phase::Idle;
  bool is_requested_ = false;
  bool is_urgent_ = false;
  bool is_all_metadata_requested_ = false;
  bool is_storing_all_metadata_ = false;
  std::vector<Freeze> freezes_;  // A checkpoint pauses until none is left.
  Instant start_time_;
  Instant end_time_;
  std::uint64_t start_wal_bytes_ = 0;  // The live WAL before start_cursor_.
  std::int64_t start_replay_bytes_ = 0;
  std::size_t wal_byte_limit_ = 0;
  std::size_t max_wal_bytes_ = SIZE_MAX;
  std::vector<Replica*> remaining_replicas_;
  Replica* current_replica_ = nullptr;
  std::deque<Capture> captures_;  // Not yet committed.
  std::string start_cursor_;
  // The wal_start of each committed capture, and of the previous checkpoint's. The second is empty
  // unless that had the same replicas.
  std::vector<WalBoundary> wal_starts_;
  std::vector<WalBoundary> previous_wal_starts_;
  BatchNumber last_wal_batch_ = 0;         // Holds the last record that the checkpoint repeated.
  ByteBuffer pairs_;                       // The open store batch.
  std::vector<ByteBuffer> spare_buffers_;  // Of earlier batches.
};

}  // namespace tandemkv
