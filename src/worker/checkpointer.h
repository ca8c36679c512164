#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "wal/wal.h"
#include "worker/batch_builder.h"
#include "worker/checkpoint_pacer.h"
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
  static constexpr std::size_t min_slice_record_count = 32;

  Checkpointer(const ShardEnvironment& environment, Wal& wal, WalHistory& history,
               ReplicaSet& replicas, CheckpointPacer& pacer);

  // It is stored with each new WAL cursor.
  void set_metadata(NodeMetadata metadata) { metadata_ = std::move(metadata); }
  // Call before GroupCommit::start_write. Handles up to record_count records, and fewer while the
  // checkpoint is on schedule. Returns true if it can go on without an event.
  bool run_slice(std::size_t record_count);
  // U5. Hands the cells of replica to the store in slices, with the values that they have now. Then
  // calls callback, before the store gets a later value. Drops it if a snapshot replaces the cells.
  // SP5: the last batch also stores split_metadata, and the children that it covers. It is from
  // before this call, and the WAL has made its entries durable.
  void freeze_replica(Replica& replica, std::function<void()> callback,
                      std::optional<ShardMetadata> split_metadata = {});
  // SP2: keeps the store's queue empty until then, unless the checkpoint is awaited.
  void pause_checkpoint(Instant end_time) { pause_end_time_ = end_time; }
  // The next batch stores them.
  [[nodiscard]] bool has_unsubmitted_splits() const {
    return metadata_.split_hashes.size() < replicas_.get_known_splits().size();
  }
  // Requests a checkpoint that also stores the metadata that has not changed.
  void request_all_metadata() { is_all_metadata_requested_ = true; }
  // These two store NodeMetadata::min_wal_end, the first at intervals. The second does so at its
  // first call, and returns true once that is durable.
  void run_timers();
  bool store_final_wal_end();

 private:
  enum class Phase : std::uint8_t { Idle, WritingCells, AwaitingWal, Committing };
  struct Capture {
    Replica* replica = nullptr;
    std::optional<CapturedMetadata> metadata;  // Absent if the store has it already.
    WalBoundary wal_start;          // Precedes the records that the capture has repeated.
    BatchNumber wal_batch = 0;      // Holds them.
    std::int64_t replay_bytes = 0;  // What a replay saves once the metadata is durable.
    bool is_replaced = false;       // SP5: a split has stored later metadata.
  };
  struct Freeze {
    Replica* replica = nullptr;
    std::function<void()> callback;
    std::optional<ShardMetadata> split_metadata;
  };

  [[nodiscard]] bool is_due() const;
  [[nodiscard]] bool is_awaited() const;
  [[nodiscard]] bool is_ahead_of_schedule() const {
    return !is_awaited() &&
           (pacer_.is_ahead_of_schedule() || environment_.clock.get_time() < pause_end_time_);
  }
  void start_checkpoint();
  void write_cells(std::size_t record_count);
  void write_expedited_cells();
  void continue_freeze(std::vector<Freeze>::iterator freeze, std::size_t record_count);
  void capture_replica(Replica& replica);
  bool continue_capture(std::size_t record_count);
  void record_progress();
  bool write_back_records(Replica& replica, std::size_t record_count);
  // Unless is_awaited, the store spreads its writes.
  void submit_cells(bool is_awaited);
  // Adds the metadata of the captures whose cells and WAL records are complete. Returns what to do
  // once pairs are durable.
  std::function<void()> commit_captures(MetadataPairs& pairs);
  void add_node_metadata(ByteBuffer& pairs, std::string wal_cursor);
  void commit_checkpoint();
  [[nodiscard]] bool has_unstored_wal_end() const;
  void store_wal_end();

  const ShardEnvironment& environment_;
  Wal& wal_;
  WalHistory& history_;
  ReplicaSet& replicas_;
  CheckpointPacer& pacer_;
  NodeMetadata metadata_;
  Phase phase_ = Phase::Idle;
  bool is_requested_ = false;
  bool is_urgent_ = false;
  bool is_expedited_ = false;  // B9: it takes a step per millisecond, even ahead of its schedule.
  Instant step_time_;          // Of the last such step.
  bool is_all_metadata_requested_ = false;
  bool is_storing_all_metadata_ = false;
  std::vector<Freeze> freezes_;            // A checkpoint pauses until none is left.
  std::optional<Freeze> finished_freeze_;  // It has split_metadata, for the batch being submitted.
  Instant pause_end_time_ = Instant::min();
  std::vector<Replica*> remaining_replicas_;
  Replica* current_replica_ = nullptr;
  std::size_t selected_bytes_ = 0;           // Of current_replica_, at its capture.
  std::int64_t unwritten_replay_bytes_ = 0;  // Of its capture.
  std::size_t replica_count_ = 0;
  std::deque<Capture> captures_;  // Not yet committed.
  std::string start_cursor_;
  // The wal_start of each committed capture, and of the previous checkpoint's. The second is empty
  // unless that had the same replicas.
  std::vector<WalBoundary> wal_starts_;
  std::vector<WalBoundary> previous_wal_starts_;
  BatchNumber last_wal_batch_ = 0;  // Holds the last record that the checkpoint repeated.
  Instant wal_end_time_;            // When min_wal_end was last submitted.
  std::size_t pending_wal_end_count_ = 0;
  bool has_final_wal_end_ = false;
  BatchBuilder batch_;
};

}  // namespace tandemkv
