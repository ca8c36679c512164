#include "replication/snapshot.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "replication/leader.h"
#include "storage/store_keys.h"

namespace tandemkv {
namespace {

// With 1, a transfer is bound by the round trip (journal/multi-machine.md).
constexpr std::size_t max_window_size = 4;

// Appends pairs to output, with the first removed_size bytes of each key replaced by prefix.
void copy_pairs(std::string_view pairs, std::size_t removed_size, std::string_view prefix,
                ByteBuffer& output) {
  std::string key;
  for (Decoder decoder(pairs); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    key.assign(prefix).append(pair.key.substr(removed_size));
    encode_fields(output, StorePair{key, pair.value});
  }
}

}  // namespace

SnapshotSender::SnapshotSender(ReplicaHost& host, Replica& replica, NodeId receiver)
    : host_(host),
      replica_(replica),
      receiver_(receiver),
      transfer_id_(++host.last_transfer_id),
      next_key_(replica.state.get_cache().get_generation_prefix()) {
  COVER_BRANCH("snapshot_started");
  spdlog::info("node {} sends a snapshot of shard {} to node {}", host.node_id, replica.get_shard(),
               receiver);
  ++host_.snapshot_sender_count;
  read_next_chunk();
}

SnapshotSender::~SnapshotSender() { --host_.snapshot_sender_count; }

void SnapshotSender::handle_written_cells(std::string_view pairs) {
  if (pairs.empty() || has_failed_ || !metadata_.empty() ||
      IS_MUTATED("V6_snapshot_omits_updates")) {
    return;
  }
  COVER_BRANCH("snapshot_update_queued");
  const Settings& settings = host_.settings;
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
  const CacheAccount& account = host_.cache_account;
  const StoreBatchNumber last_batch = replica_.state.get_cache().get_last_store_batch();
  if (!metadata_.empty()) {
    chunks_.emplace_back();
    has_last_chunk_ = true;
  } else if (!next_key_) {
    read_metadata();
  } else if (last_batch <= account.durable_store_batch ||
             IS_MUTATED("V6_snapshot_reads_before_durable")) {
    read_cells();
  } else if (last_batch == account.open_store_batch) {
    host_.request_checkpoint();  // A paced checkpoint would keep the batch open.
  }
}

void SnapshotSender::read_cells() {
  KeyRange range = get_prefix_range(replica_.state.get_cache().get_generation_prefix());
  range.begin = *std::exchange(next_key_, std::nullopt);
  is_reading_ = true;
  host_.store.scan_range(std::move(range), host_.settings.snapshot_chunk_bytes, nullptr,
                         [this, lifetime = std::weak_ptr(lifetime_)](Result<ScanResult> result) {
                           if (lifetime.expired()) {
                             return;
                           }
                           is_reading_ = false;
                           if (!result.is_ok()) {
                             COVER_BRANCH("D1_snapshot_read_failed");
                             has_failed_ = !IS_MUTATED("D1_send_partial_snapshot");
                             return;
                           }
                           copy_pairs(result->pairs.get_view(), generation_prefix_bytes, {},
                                      chunks_.emplace_back());
                           if (!result->next_key.empty()) {
                             next_key_ = std::move(result->next_key);
                           }
                           send_chunks();
                         });
}

// run_timers then requests another.
bool SnapshotSender::is_checkpoint_too_old() const {
  return replica_.checkpoint_index <
         std::max({replica_.state.log.get_base_index(), min_index_, LogIndex{1}});
}

void SnapshotSender::read_metadata() {
  if (is_checkpoint_too_old()) {
    return;
  }
  is_reading_ = true;
  host_.store.load_value(get_shard_metadata_key(replica_.get_shard()),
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
                           snapshot_index_ =
                               decode_trusted<ShardMetadata>(metadata_).position.index;
                           send_chunks();
                         });
}

void SnapshotSender::send_chunks() {
  read_next_chunk();
  const Instant now = host_.get_time();
  // The allowance of one tick may be spent at once, since only a tick resumes a paced transfer.
  // Urgent transfers may spend more in advance, which leaves none to the others.
  const bool is_urgent = replica_.get_leader()->is_snapshot_urgent(receiver_);
  const Duration allowance = (is_urgent ? 3 : 1) * host_.settings.tick_interval;
  while (sent_chunk_count_ < std::min(window_size_, chunks_.size()) &&
         host_.next_snapshot_time <= now + allowance) {
    const std::string_view pairs = chunks_[sent_chunk_count_++].get_view();
    const bool is_last = has_last_chunk_ && sent_chunk_count_ == chunks_.size();
    host_.counters.sent_snapshot_bytes += pairs.size();
    host_.next_snapshot_time =
        std::max(host_.next_snapshot_time, now) +
        Duration(pairs.size() * std::micro::den / host_.settings.snapshot_bytes_per_second);
    send_time_ = now;
    host_.send_to_peer(receiver_,
                       SnapshotChunk{replica_.get_shard(), replica_.get_term(), transfer_id_,
                                     acknowledged_sequence_ + sent_chunk_count_, pairs,
                                     is_last ? std::string_view(metadata_) : "",
                                     replica_.state.get_commit_index(), is_urgent});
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
    send_time_ = host_.get_time();
  }
  send_chunks();
}

LogIndex SnapshotSender::get_delivered_index() const {
  return has_last_chunk_ && chunks_.empty() ? snapshot_index_ : 0;
}

bool SnapshotSender::run_timers() {
  const Duration silence = host_.get_time() - send_time_;
  const Log& log = replica_.state.log;
  if (has_failed_ || (!metadata_.empty() && log.get_base_index() > snapshot_index_)) {
    COVER_BRANCH("snapshot_abandoned");
    return false;
  }
  if (get_delivered_index() != 0) {
    // The receiver answers no Append until it has installed the snapshot.
    return silence < host_.get_shard_timeout();
  }
  // Frequent checkpoints keep updates_ short, and leave the receiver time to install the last one.
  if (metadata_.empty() &&
      (is_checkpoint_too_old() ||
       log.get_byte_count(replica_.checkpoint_index, replica_.state.get_commit_index()) >
           host_.settings.retained_log_bytes / 4)) {
    host_.request_checkpoint();
  }
  if (sent_chunk_count_ > 0 && silence >= host_.settings.failure_timeout) {
    // The receiver discards the chunks that follow a lost one.
    sent_chunk_count_ = 0;
    window_size_ = 1;
  }
  send_chunks();
  return true;
}

SnapshotReceiver::SnapshotReceiver(ReplicaHost& host, Replica& replica, NodeId sender,
                                   const SnapshotChunk& chunk)
    : host_(host),
      replica_(replica),
      sender_(sender),
      generation_prefix_(replica.open_generation()),
      reply_{chunk.shard, chunk.term, chunk.transfer_id, 0} {
  // An interrupted transfer may have left cells.
  const std::string begin = get_generation_prefix(chunk.shard, replica.state.get_generation() + 1);
  if (begin < generation_prefix_) {
    batch_.deleted_ranges.push_back({begin, generation_prefix_});
  }
}

bool SnapshotReceiver::handle_chunk(const SnapshotChunk& chunk) {
  const bool is_next = chunk.sequence == reply_.sequence + 1;
  if (chunk.is_urgent && is_next) {
    host_.urgent_snapshot_end_time = host_.get_time() + host_.settings.failure_timeout;
  } else if (!chunk.is_urgent && host_.get_time() < host_.urgent_snapshot_end_time) {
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
  host_.send_to_peer(sender_, reply_);
  auto metadata = decode_trusted<ShardMetadata>(chunk.metadata);
  // A log that reaches the snapshot may hold later entries that this replica has acknowledged.
  const Log& log = replica_.state.log;
  if (!log.has_position(metadata.position) ||
      (replica_.integrity.has_damage() && (metadata.position.index == log.get_last_index() ||
                                           IS_MUTATED("D2_rebuild_drops_entries")))) {
    ++host_.counters.installed_snapshots;
    replica_.newest_cell_index = chunk.newest_cell_index;
    replica_.replace_state(std::move(batch_), std::move(metadata));
  }
  return true;
}

// Acknowledges the last chunk, unless one batch is being written and the next is full.
void SnapshotReceiver::write_full_batch() {
  if (batch_.pairs.get_size() >= host_.settings.checkpoint_batch_bytes / 2) {
    if (std::exchange(is_writing_, true)) {
      return;
    }
    host_.store.write_batch(std::exchange(batch_, {}), [this, lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired()) {
        is_writing_ = false;
        write_full_batch();
      }
    });
  }
  host_.send_to_peer(sender_, reply_);
}

}  // namespace tandemkv
