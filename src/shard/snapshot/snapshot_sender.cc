#include "shard/snapshot/snapshot_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"
#include "store/store_batch.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// With 1, a transfer is bound by the round trip (journal/measurement/multi-machine.md).
constexpr std::size_t max_window_size = 4;
constexpr std::size_t max_small_window_size = SnapshotPacer::chunk_divisor * max_window_size;

// Only end_key has a generation prefix. If it is absent, all pairs are copied.
void copy_pairs_before(std::string_view pairs, const std::optional<std::string>& end_key,
                       ByteBuffer& output) {
  output.reserve_tail(pairs.size());
  for (Decoder decoder(pairs); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    if (!end_key || pair.key < std::string_view(*end_key).substr(generation_prefix_bytes)) {
      encode_fields(output, pair);
    }
  }
}

}  // namespace

SnapshotSender::SnapshotSender(const ShardEnvironment& environment, const RaftState& raft,
                               const ProgressTracker& progress, const ShardState& state,
                               NodeId receiver, const SnapshotChunk& offer,
                               WorkScheduler::Permit permit)
    : environment_(environment),
      raft_(raft),
      progress_(progress),
      state_(state),
      permit_(std::move(permit)),
      receiver_(receiver),
      offer_(offer),
      first_store_batch_(environment.cache_account.open_store_batch),
      next_key_(state.get_cache().get_generation_prefix()),
      progress_time_(environment.clock.get_time()) {
  COVER_BRANCH("snapshot_started");
  spdlog::info("node {} sends a snapshot of shard {} to node {}", environment.node_id,
               raft.get_shard(), receiver);
  environment.checkpoint_signals.request_batch_submission();
}

bool SnapshotSender::has_small_chunks() const {
  return !progress_.is_snapshot_urgent(receiver_) &&
         (SnapshotPacer::is_serving_players(environment_.peers.get_own_state().load) ||
          SnapshotPacer::is_serving_players(environment_.peers.get_peer(receiver_).load));
}

std::size_t SnapshotSender::get_chunk_bytes() const {
  return has_small_chunks() ? environment_.snapshot_pacer.get_small_chunk_bytes()
                            : environment_.settings.snapshot_chunk_bytes;
}

bool SnapshotSender::has_enough_chunks() const {
  return chunks_.size() > std::max(window_size_, max_window_size);
}

void SnapshotSender::handle_written_cells(std::string_view pairs) {
  if (pairs.empty() || has_failed_ || is_metadata_final_) {
    return;
  }
  const Settings& settings = environment_.settings;
  // A checkpoint never waits for the receiver.
  if (update_bytes_ > settings.retained_log_bytes / 2 + settings.snapshot_chunk_bytes) {
    COVER_BRANCH("V6_snapshot_updates_overflowed");
    is_metadata_final_ = true;
    return;
  }
  COVER_BRANCH("snapshot_update_queued");
  const StoreBatchNumber store_batch = environment_.cache_account.open_store_batch;
  if (updates_.empty() || updates_.back().store_batch != store_batch ||
      updates_.back().pairs.get_size() >= get_chunk_bytes() / 2) {
    updates_.push_back({.store_batch = store_batch});
  }
  ByteBuffer& output = updates_.back().pairs;
  update_bytes_ -= output.get_size();
  copy_pairs(pairs, generation_prefix_bytes, {}, output);
  update_bytes_ += output.get_size();
}

// A read must not return a cell that is older than an update that precedes it in chunks_. So an
// update waits until the store has it, and then for the read in progress. Reads wait for none.
bool SnapshotSender::can_send_update(const Update& update) const {
  return !next_key_ || update.store_batch <= environment_.cache_account.durable_store_batch;
}

void SnapshotSender::read_next_chunk() {
  if (cell_read_time_ || has_last_chunk_ || has_failed_) {
    return;
  }
  const bool may_finish = !next_key_ && !is_receiver_streaming();
  is_metadata_final_ |= may_finish && snapshot_index_ >= scan_base_index_ && is_metadata_usable();
  while (!updates_.empty() && can_send_update(updates_.front()) && !has_enough_chunks()) {
    ByteBuffer chunk;
    for (; !updates_.empty() && can_send_update(updates_.front()) &&
           chunk.get_size() <= get_chunk_bytes() / 2;
         updates_.pop_front()) {
      const std::string_view pairs = updates_.front().pairs.get_view();
      update_bytes_ -= pairs.size();
      copy_pairs_before(pairs, next_key_, chunk);  // Later reads find the others.
    }
    if (!chunk.is_empty()) {
      chunks_.push_back(std::move(chunk));
    }
  }
  if (has_enough_chunks()) {
    return;
  }
  if (next_key_) {
    if (first_store_batch_ <= environment_.cache_account.durable_store_batch) {
      read_cells();
    }
  } else if (may_finish && is_metadata_final_ && is_metadata_usable()) {
    chunks_.emplace_back();
    has_last_chunk_ = true;
  }
}

void SnapshotSender::read_cells() {
  KeyRange range = get_prefix_range(state_.get_cache().get_generation_prefix());
  // Until the stored metadata has a split, the receiver needs the child's cells to repeat it.
  range.hashes = state_.get_stored_hashes();
  range.begin = *std::exchange(next_key_, std::nullopt);
  cell_read_time_ = environment_.clock.get_time();
  scan_base_index_ = raft_.get_log().get_base_index();
  environment_.store.scan_range(
      std::move(range), get_chunk_bytes(), nullptr,
      [this, lifetime = std::weak_ptr(lifetime_)](Result<ScanResult> result) {
        if (lifetime.expired()) {
          return;
        }
        cell_read_time_.reset();
        if (!result.is_ok()) {
          COVER_BRANCH("D1_snapshot_read_failed");
          has_failed_ = true;
          return;
        }
        chunks_.emplace_back().reserve_tail(result->pairs.get_size());
        copy_pairs(result->pairs.get_view(), generation_prefix_bytes, {}, chunks_.back());
        if (!result->next_key.empty()) {
          next_key_ = std::move(result->next_key);
        }
        send_chunks();
      });
}

bool SnapshotSender::is_receiver_streaming() const {
  const FollowerLink* const link = progress_.find_link(receiver_);
  return link != nullptr && link->is_streaming();
}

bool SnapshotSender::has_copied_cells() const {
  return !next_key_ && !cell_read_time_ &&
         (!is_receiver_streaming() ||
          (chunks_.empty() && updates_.empty() &&
           environment_.work_scheduler.may_run(Activity::Snapshot, /*is_urgent=*/true)));
}

LogIndex SnapshotSender::get_min_snapshot_index() const {
  const FollowerLink* const link = progress_.find_link(receiver_);
  return std::max<LogIndex>(
      {link == nullptr ? 0 : link->get_min_snapshot_index(), state_.get_stored_split_index(), 1});
}

bool SnapshotSender::is_metadata_usable() const {
  return snapshot_index_ >= get_min_snapshot_index() &&
         (snapshot_index_ >= raft_.get_log().get_base_index() ||
          environment_.retained_wal.has_entry(raft_.get_shard(), snapshot_index_ + 1));
}

void SnapshotSender::read_newer_metadata() {
  if (is_metadata_final_ || has_failed_ || metadata_read_time_ ||
      snapshot_index_ >= state_.get_checkpoint_index()) {
    return;
  }
  metadata_read_time_ = environment_.clock.get_time();
  environment_.store.load_value(
      get_shard_metadata_key(raft_.get_shard()),
      [this, lifetime = std::weak_ptr(lifetime_)](Result<std::string> result) {
        if (lifetime.expired()) {
          return;
        }
        metadata_read_time_.reset();
        if (!result.is_ok()) {
          has_failed_ = true;
          return;
        }
        if (is_metadata_final_) {
          return;  // The updates may lack cells of this checkpoint.
        }
        metadata_ = std::move(*result);
        snapshot_index_ = decode_trusted<ShardMetadata>(metadata_).position.index;
        send_chunks();
      });
}

void SnapshotSender::send_chunks() {
  read_newer_metadata();
  read_next_chunk();
  const Instant now = environment_.clock.get_time();
  const bool is_urgent = progress_.is_snapshot_urgent(receiver_);
  SendWindow& link_window = *environment_.peers.get_peer(receiver_).window;
  while (sent_chunk_count_ < std::min(window_size_, chunks_.size()) &&
         environment_.work_scheduler.may_run(Activity::Snapshot, is_urgent) &&
         link_window.request_bytes(raft_.get_shard()) > 0 &&
         (is_urgent || environment_.snapshot_pacer.take_turn(
                           raft_.get_shard(), chunks_[sent_chunk_count_].get_size()))) {
    const std::string_view pairs = chunks_[sent_chunk_count_++].get_view();
    const bool is_last = has_last_chunk_ && sent_chunk_count_ == chunks_.size();
    environment_.counters.sent_snapshot_bytes += pairs.size();
    environment_.work_scheduler.charge_activity(Activity::Snapshot, std::ssize(pairs));
    send_time_ = now;
    SnapshotChunk chunk = offer_;
    chunk.sequence = acknowledged_sequence_ + sent_chunk_count_;
    chunk.pairs = pairs;
    chunk.metadata = is_last ? std::string_view(metadata_) : "";
    chunk.newest_cell_index = raft_.get_commit_index();
    chunk.is_urgent = is_urgent;
    chunk.has_hash_mismatch = raft_.has_unlogged_mismatch();
    link_window.send_message(raft_.get_shard(), chunk, pairs.size() + chunk.metadata.size());
  }
  read_next_chunk();
}

void SnapshotSender::handle_reply(const SnapshotReply& reply) {
  if (reply.transfer_id != offer_.transfer_id || chunks_.empty()) {
    return;
  }
  has_failed_ = has_failed_ || reply.sequence == 0;
  for (; acknowledged_sequence_ < reply.sequence && !chunks_.empty(); ++acknowledged_sequence_) {
    chunks_.pop_front();
    sent_chunk_count_ -= std::min<std::size_t>(sent_chunk_count_, 1);
    // A window that opened at once would send all of its chunks in one burst.
    window_size_ =
        has_small_chunks() ? std::min(window_size_ + 1, max_small_window_size) : max_window_size;
    send_time_ = progress_time_ = environment_.clock.get_time();
  }
  send_chunks();
}

LogIndex SnapshotSender::get_delivered_index() const {
  return has_last_chunk_ && chunks_.empty() ? snapshot_index_ : 0;
}

bool SnapshotSender::has_hung_read() const {
  const Instant now = environment_.clock.get_time();
  return now - std::min(cell_read_time_.value_or(now), metadata_read_time_.value_or(now)) >
         environment_.settings.get_shard_timeout();
}

bool SnapshotSender::run_timers() {
  const Instant now = environment_.clock.get_time();
  if (environment_.peers.get_peer(receiver_).window->has_unsent_frames(raft_.get_shard())) {
    send_time_ = now;
  }
  const Duration silence = now - send_time_;
  if (sent_chunk_count_ == 0 && (chunks_.empty() || window_size_ > 1)) {
    progress_time_ = now;
  } else if (now - progress_time_ > environment_.settings.get_stall_timeout()) {
    COVER_BRANCH("W6_snapshot_timed_out");
    spdlog::warn("node {} ends the snapshot of shard {}, since node {} acknowledges no chunk",
                 environment_.node_id, raft_.get_shard(), receiver_);
    environment_.work_scheduler.record_transfer_timeout(receiver_);
    has_failed_ = true;
  }
  if (is_metadata_final_ && !is_metadata_usable()) {
    spdlog::warn(
        "node {} ends the snapshot of shard {}, since node {} cannot continue from index {}",
        environment_.node_id, raft_.get_shard(), receiver_, snapshot_index_);
    has_failed_ = true;
  }
  if (has_failed_) {
    COVER_BRANCH("snapshot_abandoned");
    return false;
  }
  if (get_delivered_index() != 0) {
    // The receiver answers no Append until it has installed the snapshot.
    return silence < environment_.settings.get_shard_timeout();
  }
  // Frequent checkpoints keep updates_ short, and leave the receiver time to install the last one.
  const Log& log = raft_.get_log();
  const LogIndex min_index = is_receiver_streaming() ? 0 : get_min_snapshot_index();
  if (!is_metadata_final_ &&
      (state_.get_checkpoint_index() < std::max(log.get_base_index(), min_index) ||
       log.get_byte_count(state_.get_checkpoint_index(), raft_.get_commit_index()) >
           environment_.settings.retained_log_bytes / 4)) {
    environment_.checkpoint_signals.request_checkpoint(progress_.is_snapshot_urgent(receiver_));
  }
  if (sent_chunk_count_ > 0 && silence >= environment_.settings.failure_timeout) {
    // The receiver discards the chunks that follow a lost one.
    sent_chunk_count_ = 0;
    window_size_ = 1;
  } else if (sent_chunk_count_ == 0 && acknowledged_sequence_ > 0 &&
             silence >= environment_.settings.get_shard_timeout()) {
    send_time_ = now;
    environment_.peers.send_message(receiver_, offer_);  // The receiver would time out.
  }
  send_chunks();
  return true;
}

}  // namespace tandemkv
