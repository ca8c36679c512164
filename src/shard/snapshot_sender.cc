#include "shard/snapshot_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"
#include "store/store_batch.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// With 1, a transfer is bound by the round trip (journal/multi-machine.md).
constexpr std::size_t max_window_size = 4;

}  // namespace

SnapshotSender::SnapshotSender(const ShardEnvironment& environment, const RaftState& raft,
                               const ProgressTracker& progress, const ShardState& state,
                               NodeId receiver, SnapshotLimiter::Permit permit)
    : environment_(environment),
      raft_(raft),
      progress_(progress),
      state_(state),
      permit_(std::move(permit)),
      receiver_(receiver),
      transfer_id_(environment.snapshot_limiter.allocate_transfer_id()),
      next_key_(state.get_cache().get_generation_prefix()) {
  COVER_BRANCH("snapshot_started");
  spdlog::info("node {} sends a snapshot of shard {} to node {}", environment.node_id,
               raft.get_shard(), receiver);
  read_next_chunk();
}

void SnapshotSender::handle_written_cells(std::string_view pairs) {
  if (pairs.empty() || has_failed_ || !metadata_.empty()) {
    return;
  }
  COVER_BRANCH("snapshot_update_queued");
  const Settings& settings = environment_.settings;
  // A checkpoint never waits for the receiver.
  has_failed_ = update_bytes_ > settings.retained_log_bytes / 2 + settings.snapshot_chunk_bytes;
  if (updates_.empty() || updates_.back().get_size() >= settings.snapshot_chunk_bytes / 2) {
    updates_.emplace_back();
  }
  update_bytes_ -= updates_.back().get_size();
  copy_pairs(pairs, generation_prefix_bytes, {}, updates_.back());
  update_bytes_ += updates_.back().get_size();
}

// A read must not return a cell that is older than an update that precedes it in chunks_. So
// updates wait for the read in progress, and a read waits until the store has all updates.
void SnapshotSender::read_next_chunk() {
  if (is_reading_ || has_last_chunk_ || has_failed_) {
    return;
  }
  for (; !updates_.empty() && chunks_.size() <= max_window_size; updates_.pop_front()) {
    update_bytes_ -= updates_.front().get_size();
    chunks_.push_back(std::move(updates_.front()));
  }
  if (chunks_.size() > max_window_size) {
    return;
  }
  const CacheAccount& account = environment_.cache_account;
  const StoreBatchNumber last_batch = state_.get_cache().get_last_store_batch();
  if (!metadata_.empty()) {
    chunks_.emplace_back();
    has_last_chunk_ = true;
  } else if (!next_key_) {
    read_metadata();
  } else if (last_batch <= account.durable_store_batch) {
    read_cells();
  } else if (last_batch == account.open_store_batch) {
    environment_.checkpoint_signals
        .request_checkpoint();  // A paced checkpoint would keep the batch open.
  }
}

void SnapshotSender::read_cells() {
  KeyRange range = get_prefix_range(state_.get_cache().get_generation_prefix());
  range.begin = *std::exchange(next_key_, std::nullopt);
  is_reading_ = true;
  environment_.store.scan_range(
      std::move(range), environment_.settings.snapshot_chunk_bytes, nullptr,
      [this, lifetime = std::weak_ptr(lifetime_)](Result<ScanResult> result) {
        if (lifetime.expired()) {
          return;
        }
        is_reading_ = false;
        if (!result.is_ok()) {
          COVER_BRANCH("D1_snapshot_read_failed");
          has_failed_ = true;
          return;
        }
        copy_pairs(result->pairs.get_view(), generation_prefix_bytes, {}, chunks_.emplace_back());
        if (!result->next_key.empty()) {
          next_key_ = std::move(result->next_key);
        }
        send_chunks();
      });
}

// run_timers then requests another.
bool SnapshotSender::is_checkpoint_too_old() const {
  // D2: the snapshot replaces the receiver's log, so it must cover the entries that it has
  // acknowledged.
  const FollowerLink* const link = progress_.find_link(receiver_);
  const LogIndex match_index = link == nullptr ? 0 : link->match_index;
  return state_.get_checkpoint_index() <
         std::max({raft_.get_log().get_base_index(), match_index, LogIndex{1}});
}

void SnapshotSender::read_metadata() {
  if (is_checkpoint_too_old()) {
    return;
  }
  is_reading_ = true;
  environment_.store.load_value(
      get_shard_metadata_key(raft_.get_shard()),
      [this, lifetime = std::weak_ptr(lifetime_)](Result<std::string> result) {
        if (lifetime.expired()) {
          return;
        }
        is_reading_ = false;
        if (!result.is_ok()) {
          has_failed_ = true;
          return;
        }
        metadata_ = std::move(*result);
        snapshot_index_ = decode_trusted<ShardMetadata>(metadata_).position.index;
        send_chunks();
      });
}

void SnapshotSender::send_chunks() {
  read_next_chunk();
  const Instant now = environment_.clock.get_time();
  const bool is_urgent = progress_.is_snapshot_urgent(receiver_);
  SendWindow& link_window = *environment_.peers.get_peer(receiver_).window;
  while (sent_chunk_count_ < std::min(window_size_, chunks_.size()) &&
         environment_.snapshot_limiter.may_send_chunk(is_urgent) &&
         link_window.request_bytes(raft_.get_shard()) > 0) {
    const std::string_view pairs = chunks_[sent_chunk_count_++].get_view();
    const bool is_last = has_last_chunk_ && sent_chunk_count_ == chunks_.size();
    environment_.counters.sent_snapshot_bytes += pairs.size();
    environment_.snapshot_limiter.record_sent_chunk(pairs.size());
    send_time_ = now;
    const std::string_view metadata = is_last ? std::string_view(metadata_) : "";
    link_window.send_message(raft_.get_shard(),
                             SnapshotChunk{raft_.get_shard(), raft_.get_term(), transfer_id_,
                                           acknowledged_sequence_ + sent_chunk_count_, pairs,
                                           metadata, raft_.get_commit_index(), is_urgent},
                             pairs.size() + metadata.size());
  }
  read_next_chunk();
}

void SnapshotSender::handle_reply(const SnapshotReply& reply) {
  if (reply.transfer_id != transfer_id_ || chunks_.empty()) {
    return;
  }
  has_failed_ = has_failed_ || reply.sequence == 0;
  for (; acknowledged_sequence_ < reply.sequence && !chunks_.empty(); ++acknowledged_sequence_) {
    chunks_.pop_front();
    sent_chunk_count_ -= std::min<std::size_t>(sent_chunk_count_, 1);
    window_size_ = max_window_size;
    send_time_ = environment_.clock.get_time();
  }
  send_chunks();
}

LogIndex SnapshotSender::get_delivered_index() const {
  return has_last_chunk_ && chunks_.empty() ? snapshot_index_ : 0;
}

bool SnapshotSender::run_timers() {
  if (environment_.peers.get_peer(receiver_).window->has_unsent_frames(raft_.get_shard())) {
    send_time_ = environment_.clock.get_time();
  }
  const Duration silence = environment_.clock.get_time() - send_time_;
  const Log& log = raft_.get_log();
  if (has_failed_ || (!metadata_.empty() && log.get_base_index() > snapshot_index_)) {
    COVER_BRANCH("snapshot_abandoned");
    return false;
  }
  if (get_delivered_index() != 0) {
    // The receiver answers no Append until it has installed the snapshot.
    return silence < environment_.settings.get_shard_timeout();
  }
  // Frequent checkpoints keep updates_ short, and leave the receiver time to install the last one.
  if (metadata_.empty() &&
      (is_checkpoint_too_old() ||
       log.get_byte_count(state_.get_checkpoint_index(), raft_.get_commit_index()) >
           environment_.settings.retained_log_bytes / 4)) {
    environment_.checkpoint_signals.request_checkpoint();
  }
  if (sent_chunk_count_ > 0 && silence >= environment_.settings.failure_timeout) {
    // The receiver discards the chunks that follow a lost one.
    sent_chunk_count_ = 0;
    window_size_ = 1;
  }
  send_chunks();
  return true;
}

}  // namespace tandemkv
