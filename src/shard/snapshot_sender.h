#pragma once

// V6: the transfer of a shard's stored cells, and then of the metadata of its latest checkpoint.
// Cells that checkpoints write meanwhile are sent too, so the receiver ends with a copy of the
// store, and needs only the log after that checkpoint, however long the transfer takes.

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "raft/progress_tracker.h"
#include "shard/messages.h"
#include "shard/shard_state.h"

namespace tandemkv {

// Keeps a window of chunks in flight and reads the next meanwhile.
class SnapshotSender {
 public:
  SnapshotSender(const ShardEnvironment& environment, const RaftState& raft,
                 const ProgressTracker& progress, const ShardState& state, NodeId receiver,
                 SnapshotLimiter::Permit permit);

  void handle_reply(const SnapshotReply& reply);
  // pairs are cells of the shard that have been added to the open store batch.
  void handle_written_cells(std::string_view pairs);
  // Sends what the limits of the transfer, the node and the link allow.
  void send_chunks();
  // Returns false once the transfer has ended, with or without success.
  bool run_timers();
  // The snapshot's index once the receiver has taken the last chunk, or else 0.
  [[nodiscard]] LogIndex get_delivered_index() const;

 private:
  [[nodiscard]] bool is_checkpoint_too_old() const;
  void read_next_chunk();
  void read_cells();
  void read_metadata();

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  const ProgressTracker& progress_;
  const ShardState& state_;
  const SnapshotLimiter::Permit permit_;
  const NodeId receiver_;
  const std::uint64_t transfer_id_;
  std::string metadata_;  // Empty until all cells have been read.
  LogIndex snapshot_index_ = 0;
  std::optional<std::string> next_key_;  // Absent after the last read of cells.
  bool is_reading_ = false;
  std::deque<ByteBuffer> updates_;  // Written cells, in order, that are not yet in chunks_.
  std::size_t update_bytes_ = 0;    // Of updates_.
  std::deque<ByteBuffer> chunks_;   // Those that follow acknowledged_sequence_.
  std::uint64_t acknowledged_sequence_ = 0;
  std::size_t sent_chunk_count_ = 0;  // Of chunks_.
  std::size_t window_size_ = 1;       // 1 at the start and after a timeout.
  bool has_last_chunk_ = false;
  bool has_failed_ = false;
  Instant send_time_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tandemkv
