#include "shard/snapshot/snapshot_receiver.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"
#include "store/store_batch.h"
#include "store/store_keys.h"

namespace tandemkv {

SnapshotReceiver::SnapshotReceiver(const ShardEnvironment& environment, const RaftState& raft,
                                   ShardState& state, NodeId sender, const SnapshotChunk& chunk)
    : environment_(environment),
      raft_(raft),
      state_(state),
      sender_(sender),
      generation_prefix_(state.open_generation()),
      reply_{chunk.shard, chunk.term, chunk.transfer_id, 0},
      unwritten_bytes_(environment.admission.reserve_disk_bytes(chunk.total_bytes)) {}

bool SnapshotReceiver::has_timed_out() const {
  return environment_.clock.get_time() - contact_time_ > environment_.settings.get_stall_timeout();
}

void SnapshotReceiver::delete_received_cells() {
  if (!is_installed_) {
    COVER_BRANCH("W6_received_cells_deleted");
    environment_.store.write_batch({.deleted_ranges = {get_prefix_range(generation_prefix_)}},
                                   [] {});
  }
}

bool SnapshotReceiver::handle_chunk(const SnapshotChunk& chunk) {
  contact_time_ = environment_.clock.get_time();
  const bool is_next = chunk.sequence == reply_.sequence + 1;
  if (chunk.is_urgent && is_next) {
    environment_.work_scheduler.pause_activity(Activity::Reception,
                                               environment_.settings.failure_timeout);
  } else if (!chunk.is_urgent && !environment_.work_scheduler.may_run(Activity::Reception)) {
    // Leaves the link and the disk to the urgent transfers. The sender repeats the chunk.
    COVER_BRANCH("snapshot_chunk_deferred");
    return false;
  }
  if (is_next) {
    COVER_BRANCH("snapshot_chunk_received");
    reply_.sequence = chunk.sequence;
    unacknowledged_sizes_.push_back(chunk.pairs.size());
    is_paced_ = !chunk.is_urgent;
    if (const Settings& settings = environment_.settings; !batch_.pairs.is_empty()) {
      // Growth by doubling would copy up to a whole batch in one step of the event loop.
      const std::size_t capacity =
          settings.checkpoint_batch_bytes / 2 + 6 * settings.snapshot_chunk_bytes;
      batch_.pairs.reserve_tail(capacity - std::min(capacity, batch_.pairs.get_size()));
    }
    copy_pairs(chunk.pairs, 0, generation_prefix_, batch_.pairs);
  }
  if (!is_next && unacknowledged_sizes_.empty()) {
    environment_.peers.send_message(sender_, reply_);  // The last reply may have been lost.
    return false;
  }
  if (!is_next || chunk.metadata.empty()) {
    write_full_batch();
    acknowledge_chunks();
    return false;
  }
  environment_.peers.send_message(sender_, reply_);
  auto metadata = decode_trusted<ShardMetadata>(chunk.metadata);
  // A log that reaches the snapshot may hold later entries that this replica has acknowledged.
  const Log& log = raft_.get_log();
  if (!log.has_position(metadata.position) ||
      (is_damaged(raft_.get_condition()) && metadata.position.index == log.get_last_index())) {
    is_installed_ = true;
    ++environment_.counters.installed_snapshots;
    state_.replace_state(std::move(batch_), std::move(metadata), chunk.newest_cell_index);
  }
  return true;
}

bool SnapshotReceiver::is_batch_full() const {
  return batch_.pairs.get_size() > environment_.settings.checkpoint_batch_bytes / 2;
}

void SnapshotReceiver::write_full_batch() {
  if (!is_batch_full() || std::exchange(is_writing_, true)) {
    return;
  }
  const std::uint64_t byte_count =
      std::min(batch_.pairs.get_size(), unwritten_bytes_.get_byte_count());
  StoreBatch next_batch{.pairs = std::move(*spare_buffer_)};
  next_batch.pairs.clear_contents();
  batch_.returned_buffer = spare_buffer_;
  environment_.store.write_batch(
      std::exchange(batch_, std::move(next_batch)),
      [this, byte_count, lifetime = std::weak_ptr(lifetime_)] {
        if (!lifetime.expired()) {
          is_writing_ = false;
          unwritten_bytes_.set_byte_count(unwritten_bytes_.get_byte_count() - byte_count);
          write_full_batch();
          acknowledge_chunks();
        }
      });
}

void SnapshotReceiver::acknowledge_chunks() {
  const std::size_t previous_count = unacknowledged_sizes_.size();
  while (!unacknowledged_sizes_.empty() && !is_batch_full() &&
         (!is_paced_ ||
          environment_.snapshot_pacer.take_turn(reply_.shard, unacknowledged_sizes_.front()))) {
    unacknowledged_sizes_.pop_front();
  }
  if (unacknowledged_sizes_.size() < previous_count) {
    SnapshotReply reply = reply_;
    reply.sequence -= unacknowledged_sizes_.size();
    environment_.peers.send_message(sender_, reply);
  }
}

}  // namespace tandemkv
