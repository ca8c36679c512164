#include "replication/snapshot.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "storage/store_keys.h"

namespace tandemkv {
namespace {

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
                             read_chunk(replica_.state.get_cache().get_generation_prefix());
                           }
                         });
}

SnapshotSender::~SnapshotSender() { --host_.snapshot_sender_count; }

void SnapshotSender::read_chunk(std::string first_key) {
  KeyRange range = get_prefix_range(replica_.state.get_cache().get_generation_prefix());
  range.begin = std::move(first_key);
  host_.store.scan_range(std::move(range), host_.settings.snapshot_chunk_bytes, nullptr,
                         [this, lifetime = std::weak_ptr(lifetime_)](ScanResult result) {
                           if (!lifetime.expired()) {
                             next_chunk_ = std::move(result);
                             send_next_chunk();
                           }
                         });
}

void SnapshotSender::send_next_chunk() {
  const Instant now = host_.get_time();
  // The allowance of one tick may be spent at once, since only a tick resumes a paced transfer.
  if (!next_chunk_ || !is_acknowledged_ ||
      host_.next_snapshot_time > now + host_.settings.tick_interval) {
    return;
  }
  ScanResult chunk = *std::exchange(next_chunk_, std::nullopt);
  const std::size_t size = chunk.pairs.get_size();
  host_.counters.sent_snapshot_bytes += size;
  host_.next_snapshot_time =
      std::max(host_.next_snapshot_time, now) +
      Duration(size * std::micro::den / host_.settings.snapshot_bytes_per_second);
  sent_pairs_.clear_contents();
  copy_pairs(chunk.pairs.get_view(), generation_prefix_bytes, {}, sent_pairs_);
  ++sent_sequence_;
  is_acknowledged_ = false;
  is_last_sent_ = chunk.next_key.empty();
  send_chunk();
  if (!is_last_sent_) {
    read_chunk(std::move(chunk.next_key));
  }
}

void SnapshotSender::send_chunk() {
  send_time_ = host_.get_time();
  host_.send_to_peer(receiver_, SnapshotChunk{replica_.get_shard(), replica_.get_term(),
                                              transfer_id_, sent_sequence_, sent_pairs_.get_view(),
                                              is_last_sent_ ? std::string_view(metadata_) : "",
                                              replica_.state.get_commit_index()});
}

void SnapshotSender::handle_reply(const SnapshotReply& reply) {
  if (reply.transfer_id != transfer_id_ || is_acknowledged_) {
    return;
  }
  is_refused_ = is_refused_ || reply.sequence == 0;
  if (reply.sequence == sent_sequence_) {
    is_acknowledged_ = true;
    send_time_ = host_.get_time();
    send_next_chunk();
  }
}

LogIndex SnapshotSender::get_delivered_index() const {
  return is_last_sent_ && is_acknowledged_ ? snapshot_index_ : 0;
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
  if (!is_acknowledged_ && silence >= host_.settings.failure_timeout) {
    send_chunk();
  }
  send_next_chunk();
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
