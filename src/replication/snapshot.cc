#include "replication/snapshot.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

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
    : host_(host), replica_(replica), receiver_(receiver), transfer_id_(++host.last_transfer_id) {
  COVER_BRANCH("snapshot_started");
  spdlog::info("node {} sends a snapshot of shard {} to node {}", host.node_id, replica.get_shard(),
               receiver);
  ++host_.snapshot_sender_count;
  const std::string key = get_shard_metadata_key(replica.get_shard());
  host_.store.scan_range({key, key + '\0'}, 1, nullptr,
                         [this, lifetime = std::weak_ptr(lifetime_)](const ScanResult& result) {
                           if (!lifetime.expired()) {
                             metadata_ = decode_trusted<StorePair>(result.pairs.get_view()).value;
                             snapshot_index_ =
                                 decode_trusted<ShardMetadata>(metadata_).position.index;
                             next_key_ = replica_.state.get_cache().get_generation_prefix();
                             read_next_chunk();
                           }
                         });
}

SnapshotSender::~SnapshotSender() { --host_.snapshot_sender_count; }

void SnapshotSender::read_next_chunk() {
  if (!next_key_ || chunks_.size() > max_window_size) {
    return;
  }
  KeyRange range = get_prefix_range(replica_.state.get_cache().get_generation_prefix());
  range.begin = *std::exchange(next_key_, std::nullopt);
  host_.store.scan_range(std::move(range), host_.settings.snapshot_chunk_bytes, nullptr,
                         [this, lifetime = std::weak_ptr(lifetime_)](ScanResult result) {
                           if (lifetime.expired()) {
                             return;
                           }
                           copy_pairs(result.pairs.get_view(), generation_prefix_bytes, {},
                                      chunks_.emplace_back());
                           has_read_last_chunk_ = result.next_key.empty();
                           if (!has_read_last_chunk_) {
                             next_key_ = std::move(result.next_key);
                           }
                           send_chunks();
                         });
}

void SnapshotSender::send_chunks() {
  const Instant now = host_.get_time();
  // The allowance of one tick may be spent at once, since only a tick resumes a paced transfer.
  while (sent_chunk_count_ < std::min(window_size_, chunks_.size()) &&
         host_.next_snapshot_time <= now + host_.settings.tick_interval) {
    const std::string_view pairs = chunks_[sent_chunk_count_++].get_view();
    const bool is_last = has_read_last_chunk_ && sent_chunk_count_ == chunks_.size();
    host_.counters.sent_snapshot_bytes += pairs.size();
    host_.next_snapshot_time =
        std::max(host_.next_snapshot_time, now) +
        Duration(pairs.size() * std::micro::den / host_.settings.snapshot_bytes_per_second);
    send_time_ = now;
    host_.send_to_peer(receiver_,
                       SnapshotChunk{replica_.get_shard(), replica_.get_term(), transfer_id_,
                                     acknowledged_sequence_ + sent_chunk_count_, pairs,
                                     is_last ? std::string_view(metadata_) : "",
                                     replica_.state.get_commit_index()});
  }
  read_next_chunk();
}

void SnapshotSender::handle_reply(const SnapshotReply& reply) {
  if (reply.transfer_id != transfer_id_ || chunks_.empty()) {
    return;
  }
  is_refused_ = is_refused_ || reply.sequence == 0;
  for (; acknowledged_sequence_ < reply.sequence && !chunks_.empty(); ++acknowledged_sequence_) {
    chunks_.pop_front();
    sent_chunk_count_ -= std::min<std::size_t>(sent_chunk_count_, 1);
    window_size_ = max_window_size;
    send_time_ = host_.get_time();
  }
  send_chunks();
}

LogIndex SnapshotSender::get_delivered_index() const {
  return has_read_last_chunk_ && chunks_.empty() ? snapshot_index_ : 0;
}

bool SnapshotSender::run_timers() {
  const Duration silence = host_.get_time() - send_time_;
  if (is_refused_ ||
      (!metadata_.empty() && replica_.state.log.get_base_index() > snapshot_index_)) {
    COVER_BRANCH("snapshot_abandoned");
    return false;
  }
  if (get_delivered_index() != 0) {
    // The receiver answers no Append until it has installed the snapshot.
    return silence < host_.get_shard_timeout();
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
      generation_prefix_(get_generation_prefix(chunk.shard, replica.state.get_generation() + 1)),
      reply_{chunk.shard, chunk.term, chunk.transfer_id, 0} {
  // An interrupted transfer may have left cells.
  batch_.deleted_ranges.push_back(get_prefix_range(generation_prefix_));
}

bool SnapshotReceiver::handle_chunk(const SnapshotChunk& chunk) {
  const bool is_next = chunk.sequence == reply_.sequence + 1;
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
  if (!replica_.state.log.has_position(metadata.position)) {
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
