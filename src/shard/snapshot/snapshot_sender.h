#pragma once

// V6: the transfer of a shard's stored cells, and then of the metadata of its latest checkpoint.
// Cells that checkpoints write meanwhile are sent too, so the receiver ends with a copy of the
// store, and needs only the log after that checkpoint, however long the transfer takes. If they
// outrun the link, the snapshot stays at an earlier checkpoint, and the WAL supplies the rest (W1).

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "raft/progress_tracker.h"
#include "shard/messages.h"
#include "shard/state/shard_state.h"

namespace tandemkv {

// Keeps a window of chunks in flight and reads the next meanwhile.
class SnapshotSender {
 public:
  SnapshotSender(const ShardEnvironment& environment, const RaftState& raft,
                 const ProgressTracker& progress, const ShardState& state, NodeId receiver,
                 const SnapshotChunk& offer, WorkScheduler::Permit permit);

  void handle_reply(const SnapshotReply& reply);
  // pairs are cells of the shard that have been added to the open store batch.
  void handle_written_cells(std::string_view pairs);
  // Sends what the limits of the transfer, the node and the link allow.
  void send_chunks();
  // Returns false once the transfer has ended, with or without success.
  bool run_timers();
  // The receiver needs at most the entries after this index. 0 until a checkpoint has been read.
  [[nodiscard]] LogIndex get_snapshot_index() const { return snapshot_index_; }
  // The snapshot's index once the receiver has taken the last chunk, or else 0.
  [[nodiscard]] LogIndex get_delivered_index() const;
  [[nodiscard]] bool has_hung_read() const;
  // D2: only the last checkpoint remains, for which a streaming receiver must stop taking entries.
  [[nodiscard]] bool has_copied_cells() const;

 private:
  // Cells that a checkpoint has written.
  struct Update {
    ByteBuffer pairs;
    StoreBatchNumber store_batch = 0;
  };

  // B9: this node or the receiver serves players, and the transfer is not urgent.
  [[nodiscard]] bool has_small_chunks() const;
  [[nodiscard]] std::size_t get_chunk_bytes() const;
  [[nodiscard]] bool has_enough_chunks() const;
  [[nodiscard]] bool can_send_update(const Update& update) const;
  [[nodiscard]] bool is_receiver_streaming() const;
  [[nodiscard]] LogIndex get_min_snapshot_index() const;
  // The receiver can install metadata_, and this node has all later entries.
  [[nodiscard]] bool is_metadata_usable() const;
  void read_next_chunk();
  void read_cells();
  void read_newer_metadata();

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  const ProgressTracker& progress_;
  const ShardState& state_;
  const WorkScheduler::Permit permit_;
  const NodeId receiver_;
  const SnapshotChunk offer_;  // The fields that all chunks share.
  // It may hold cells that were written before the transfer began, which only a read can find.
  const StoreBatchNumber first_store_batch_;
  // Invariant: each cell of its checkpoint precedes the transfer, or has been queued as an update.
  std::string metadata_;
  LogIndex snapshot_index_ = 0;     // Of metadata_.
  bool is_metadata_final_ = false;  // No further update is queued.
  // The log's base at the last read of cells. Under load, no checkpoint reaches the current base.
  LogIndex scan_base_index_ = 0;
  std::optional<std::string> next_key_;  // Absent after the last read of cells.
  std::deque<Update> updates_;           // In order. They are not yet in chunks_.
  std::size_t update_bytes_ = 0;         // Of updates_.
  std::deque<ByteBuffer> chunks_;        // Those that follow acknowledged_sequence_.
  std::uint64_t acknowledged_sequence_ = 0;
  std::size_t sent_chunk_count_ = 0;  // Of chunks_.
  std::size_t window_size_ = 1;       // 1 at the start and after a timeout.
  bool has_last_chunk_ = false;
  bool has_failed_ = false;
  Instant send_time_;
  Instant progress_time_;  // Of the last acknowledgement, or when none was outstanding.
  // When the reads in progress began.
  std::optional<Instant> cell_read_time_;
  std::optional<Instant> metadata_read_time_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tandemkv
