#pragma once

#include <deque>
#include <memory>
#include <string>

#include "shard/messages.h"
#include "shard/state/shard_state.h"

namespace tandemkv {

// V6. Writes the chunks into a new generation, so that the replica keeps its state until the end.
class SnapshotReceiver {
 public:
  SnapshotReceiver(const ShardEnvironment& environment, const RaftState& raft, ShardState& state,
                   NodeId sender, const SnapshotChunk& chunk);
  SnapshotReceiver(const SnapshotReceiver&) = delete;
  SnapshotReceiver& operator=(const SnapshotReceiver&) = delete;

  [[nodiscard]] Term get_term() const { return reply_.term; }
  [[nodiscard]] std::uint64_t get_transfer_id() const { return reply_.transfer_id; }
  // Returns true after the last chunk.
  bool handle_chunk(const SnapshotChunk& chunk);
  // As many as the SnapshotPacer allows, and none while one batch is being written and the next is
  // full.
  void acknowledge_chunks();
  // The sender has been silent for too long.
  [[nodiscard]] bool has_timed_out() const;
  // Call before the destruction of a receiver, unless the process exits. Spares installed cells.
  void delete_received_cells();

 private:
  [[nodiscard]] bool is_batch_full() const;
  void write_full_batch();

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  ShardState& state_;
  const NodeId sender_;
  const std::string generation_prefix_;
  SnapshotReply reply_;  // Its sequence is that of the last chunk that was taken.
  std::deque<std::size_t> unacknowledged_sizes_;  // Of the chunks up to that one.
  bool is_paced_ = true;
  StoreBatch batch_;
  // Of the last written batch. A new one would cost copies as it grows, and a fault for each page.
  const std::shared_ptr<ByteBuffer> spare_buffer_ = std::make_shared<ByteBuffer>();
  Reservation unwritten_bytes_;  // By the sender's estimate.
  Instant contact_time_;
  bool is_writing_ = false;
  bool is_installed_ = false;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tandemkv
