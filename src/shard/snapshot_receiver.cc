#include "shard/snapshot_receiver.h"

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
      reply_{chunk.shard, chunk.term, chunk.transfer_id, 0} {
  // An interrupted transfer may have left cells.
  const std::string begin = get_generation_prefix(chunk.shard, state.get_generation() + 1);
  if (begin < generation_prefix_) {
    batch_.deleted_ranges.push_back({begin, generation_prefix_});
  }
}

bool SnapshotReceiver::handle_chunk(const SnapshotChunk& chunk) {
  const bool is_next = chunk.sequence == reply_.sequence + 1;
  if (chunk.is_urgent && is_next) {
    environment_.snapshot_limiter.record_urgent_chunk();
  } else if (!chunk.is_urgent && environment_.snapshot_limiter.is_receiving_urgently()) {
    // Leaves the link and the disk to the urgent transfers. The sender repeats the chunk.
    COVER_BRANCH("snapshot_chunk_deferred");
    return false;
  }
  if (is_next) {
    COVER_BRANCH("snapshot_chunk_received");
    reply_.sequence = chunk.sequence;
    copy_pairs(chunk.pairs, 0, generation_prefix_, batch_.pairs);
  }
  if (!is_next || chunk.metadata.empty()) {
    write_full_batch();
    return false;
  }
  environment_.peers.send_message(sender_, reply_);
  auto metadata = decode_trusted<ShardMetadata>(chunk.metadata);
  // A log that reaches the snapshot may hold later entries that this replica has acknowledged.
  const Log& log = raft_.get_log();
  if (!log.has_position(metadata.position) ||
      (is_damaged(raft_.get_condition()) && metadata.position.index == log.get_last_index())) {
    ++environment_.counters.installed_snapshots;
    state_.replace_state(std::move(batch_), std::move(metadata), chunk.newest_cell_index);
  }
  return true;
}

// Acknowledges the last chunk, unless one batch is being written and the next is full.
void SnapshotReceiver::write_full_batch() {
  if (batch_.pairs.get_size() >= environment_.settings.checkpoint_batch_bytes / 2) {
    if (std::exchange(is_writing_, true)) {
      return;
    }
    environment_.store.write_batch(std::exchange(batch_, {}),
                                   [this, lifetime = std::weak_ptr(lifetime_)] {
                                     if (!lifetime.expired()) {
                                       is_writing_ = false;
                                       write_full_batch();
                                     }
                                   });
  }
  environment_.peers.send_message(sender_, reply_);
}

}  // namespace tandemkv
