#include "worker/worker.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <functional>

#include "common/instrumentation.h"
#include "raft/wal_records.h"
#include "store/store_keys.h"

namespace tandemkv {

Worker::Worker(const WorkerEnvironment& environment)
    : config_(environment.config),
      wal_(environment.wal),
      memory_budget_(environment.memory_budget),
      cache_account_{.large_value_bytes = config_.settings.large_value_bytes,
                     .slice_cell_count = config_.settings.slice_cell_count,
                     .max_record_bytes = config_.settings.cache_bytes / 4},
      flush_schedule_(config_, environment.clock),
      pacing_(config_.settings),
      info_sender_(environment.transport, config_, environment.map, environment.addresses,
                   environment.cluster_clock),
      commit_notices_(config_.settings, environment.clock),
      admission_(config_.settings, environment.clock, environment.transport, memory_budget_,
                 cache_account_, checkpoint_signals_, environment.group_commit),
      waiter_scheduler_(config_),
      slice_scheduler_(config_),
      stall_pacer_(config_.settings),
      snapshot_limiter_(config_.settings, environment.clock),
      freezer_(environment.store, replicas_, checkpointer_),
      environment_{{environment.node_id, config_.replica_count, config_.settings, environment.clock,
                    environment.random, environment.peers, environment.group_commit,
                    flush_schedule_, transfer_pacer_, counters_},
                   environment.transport,
                   environment.store,
                   environment.cluster_clock,
                   environment.client,
                   info_sender_,
                   commit_notices_,
                   memory_budget_,
                   admission_,
                   cache_account_,
                   checkpoint_signals_,
                   waiter_scheduler_,
                   slice_scheduler_,
                   stall_pacer_,
                   snapshot_limiter_,
                   expiry_scan_pacer_,
                   freezer_,
                   counters_,
                   scratch_,
                   config_.get_metadata_shard()},
      replicas_(environment_, environment.map),
      request_batch_(environment_, config_, replicas_),
      wal_history_(wal_, replicas_),
      wal_catch_up_(environment_, wal_, wal_history_, replicas_),
      checkpointer_(environment_, wal_, wal_history_, replicas_),
      disk_limiter_(environment_, wal_, wal_history_, checkpointer_),
      damage_handler_(environment_, replicas_, checkpointer_),
      scrub_worker_(environment_, replicas_, damage_handler_),
      scrub_coordinator_(environment_, replicas_) {
  freezer_.add_subscriber(std::bind_front(&ScrubWorker::is_awaiting_marker, &scrub_worker_),
                          std::bind_front(&ScrubWorker::handle_frozen_shard, &scrub_worker_));
}

Result<WalCondition> Worker::recover_replicas(NodeMetadata metadata,
                                              const UsageListener& follow_usage) {
  RecordStore& store = environment_.store;
  for (ShardId shard{}; shard <= config_.get_metadata_shard(); shard = get_successor(shard)) {
    if (const std::optional<std::string> stored = store.read_value(get_shard_metadata_key(shard))) {
      replicas_.open_replica(shard).get_state().recover_metadata(
          decode_trusted<ShardMetadata>(*stored));
    }
  }
  wal_history_.set_index(std::exchange(metadata.wal_index, {}));
  const auto recover_record = [&](std::string_view payload) {
    wal_history_.follow_wal();
    if (get_frame_type<WalRecordType>(payload) != WalRecordType::Checkpoint) {
      ShardId shard{};
      Decoder(payload.substr(1))(shard);
      replicas_.open_replica(shard).get_state().recover_record(payload);
      replicas_.trim_logs();
      if (follow_usage) {
        follow_usage(count_used_bytes());
      }
    }
  };
  const Result<WalRecovery> recovery = wal_.recover_frames(
      metadata.wal_cursor, BootId{environment_.random.draw_bits() | 1}, recover_record);
  if (!recovery.is_ok()) {
    return recovery.get_status();
  }
  if (recovery->condition == WalCondition::Damaged) {
    wal_history_.set_index({});  // New batches do not continue the old ones.
  }
  wal_history_.discard_beyond_end();
  wal_history_.follow_wal();
  environment_.peers.set_boot_id(recovery->boot_id);
  checkpointer_.set_metadata(std::move(metadata));
  for (Replica* replica : replicas_.get_replicas()) {
    replica->get_state().apply_entries();
    replica->get_integrity().read_from_store();
    replica->get_raft().finish_recovery();
  }
  if (recovery->condition == WalCondition::Damaged || store.has_lost_contents()) {
    COVER_BRANCH("V3_damaged_disk");
    spdlog::warn("node {} has a corrupt or old disk; its replicas catch up before they count",
                 environment_.node_id);
    for (Replica* replica : replicas_.get_replicas()) {
      replica->get_raft().exclude_damaged_disk();
    }
  }
  return recovery->condition;
}

bool Worker::send_commit_notice(ConnectionId connection, const CommitNotice& write) {
  const Replica& replica = *replicas_.find_replica(write.shard);
  if (replica.get_leader() == nullptr || replica.get_term() != write.commit.term) {
    replica.send_shard_info(connection);
    return true;
  }
  const Position commit{write.commit.term, replica.get_raft_state().get_commit_index()};
  if (commit < write.commit) {
    return false;
  }
  environment_.transport.send_message(connection, CommitNotice{write.shard, commit});
  return true;
}

bool Worker::add_request(ConnectionId connection, Rights rights, std::string_view encoded_request) {
  commit_notices_.send_with_reply(connection, std::bind_front(&Worker::send_commit_notice, this));
  return request_batch_.add_request(connection, rights, encoded_request);
}

template <typename Message>
bool Worker::deliver_message(NodeId sender, std::string_view payload) {
  Message message;
  if (get_frame_type<MessageType>(payload) != Message::type || !decode_frame(payload, message) ||
      message.shard > config_.get_metadata_shard()) {
    return false;
  }
  if constexpr (std::same_as<Message, ScrubRequest>) {
    scrub_worker_.handle_request(sender, message);
  } else if constexpr (std::same_as<Message, ScrubReply>) {
    scrub_coordinator_.handle_reply(sender, message);
  } else if constexpr (std::same_as<Message, Append> || std::same_as<Message, VoteRequest>) {
    // The sender may know of a new replica before this node's cluster map does.
    replicas_.open_replica(message.shard).handle_message(sender, message);
  } else if (Replica* replica = replicas_.find_replica(message.shard)) {
    replica->handle_message(sender, message);
  }
  return true;
}

void Worker::prefetch_peer_frames(std::string_view frames) {
  constexpr std::size_t max_shard_count = 128;  // More would evict each other.
  shards_.clear();
  for (std::optional<std::string_view> payload;
       shards_.size() < max_shard_count && (payload = take_frame(frames));) {
    if (get_frame_type<MessageType>(*payload) == Append::type) {
      Decoder(payload->substr(1))(shards_.emplace_back());
    }
  }
  replicas_.prefetch_replicas(shards_);
}

void Worker::handle_stream_reply(NodeId sender, const StreamReply& stream_reply) {
  environment_.peers.get_peer(sender).stream->take_replies(stream_reply, confirmed_replies_);
  shards_.clear();
  for (const AppendReply& reply : confirmed_replies_) {
    shards_.push_back(reply.shard);
  }
  replicas_.prefetch_replicas(shards_);
  for (const AppendReply& reply : confirmed_replies_) {
    replicas_.find_replica(reply.shard)->handle_message(sender, reply);
  }
}

bool Worker::handle_peer_frame(NodeId sender, std::string_view payload) {
  if (StreamReply reply;
      get_frame_type<MessageType>(payload) == StreamReply::type && decode_frame(payload, reply)) {
    handle_stream_reply(sender, reply);
    return true;
  }
  const auto deliver_one_of = [&]<typename... Messages>() {
    return (deliver_message<Messages>(sender, payload) || ...);
  };
  return deliver_one_of.
  operator()<Append, AppendReply, StoredIndexes, VoteRequest, VoteReply, SnapshotChunk,
             SnapshotReply, ShardSignal, StaleRecord, ScrubRequest, ScrubReply>();
}

void Worker::handle_peer_change(NodeId node) {
  for (Replica* replica : replicas_.get_replicas()) {
    replica->get_raft().handle_peer_change(node);
  }
}

void Worker::resume_link(NodeId node, ShardId shard) {
  if (const Replica& replica = *replicas_.find_replica(shard); replica.get_leader() != nullptr) {
    replica.get_raft_leader()->resume_link(node);
    replica.get_leader()->get_snapshot_transfers().resume_link(node);
  }
}

void Worker::handle_time_change() {
  for (const Replica* replica : replicas_.get_replicas()) {
    if (ShardLeader* leader = replica->get_leader()) {
      leader->handle_time_change();
    }
  }
}

void Worker::propose_epoch(Epoch epoch) {
  for (const Replica* replica : replicas_.get_replicas()) {
    if (RaftLeader* leader = replica->get_raft_leader()) {
      leader->propose_epoch(epoch);
    }
  }
}

void Worker::run_requests() {
  waiter_scheduler_.run_turns([&](ShardId shard) {
    if (ShardLeader* leader = replicas_.find_replica(shard)->get_leader()) {
      leader->run_ready_waiters();
    }
  });
  request_batch_.run_requests();
  slice_scheduler_.run_slice(environment_.clock.get_time(),
                             [&](ShardId shard, std::size_t max_work) {
                               return replicas_.find_replica(shard)->run_slice(max_work);
                             });
  counters_.end_iteration();
  environment_.group_commit.release_messages([this](std::string_view payload) {
    CHECK_INVARIANT(handle_peer_frame(environment_.node_id, payload),
                    "the node cannot decode its own frame of {} bytes", payload.size());
  });
}

void Worker::start_tick() {
  pacing_.measure_load(counters_.keyed_requests, environment_.clock.get_time());
  stall_pacer_.measure_load(counters_.keyed_requests - counters_.sliced_requests,
                            environment_.clock.get_time());
  replicas_.start_timers();
  replicas_.trim_logs();
  disk_limiter_.run_timers();
  wal_catch_up_.start_tick();
  scrub_coordinator_.run_timers();
  commit_notices_.send_to_idle_connections(std::bind_front(&Worker::send_commit_notice, this));
}

Instant Worker::run_replicas() {
  const bool has_more_timers = replicas_.run_timers();
  const Instant scrub_time = scrub_worker_.run_pending_work();
  const Instant catch_up_time = wal_catch_up_.run_pending_work();
  flush_schedule_.take_due_shards(is_wal_ready(), pacing_.get_wal_write_interval(), shards_);
  replicas_.prefetch_replicas(shards_);
  for (const ShardId shard : shards_) {
    if (RaftLeader* leader = replicas_.find_replica(shard)->get_raft_leader()) {
      leader->flush_log();
    }
  }
  return has_more_timers ? environment_.clock.get_time()
                         : std::min({scrub_time, catch_up_time, flush_schedule_.get_window_end()});
}

bool Worker::is_wal_ready() const {
  return !environment_.group_commit.is_writing() &&
         environment_.clock.get_time() >= pacing_.get_next_wal_write_time();
}

Instant Worker::start_wal_write() {
  GroupCommit& group_commit = environment_.group_commit;
  environment_.peers.send_stream_reply();
  const bool has_records = !wal_.get_open_buffer().is_empty();
  if (group_commit.is_writing() || !(has_records || flush_schedule_.has_urgent_flush())) {
    return Instant::max();
  }
  if (has_records && is_wal_ready()) {
    pacing_.record_wal_write(environment_.clock.get_time());
    group_commit.start_write();
    return Instant::max();
  }
  return is_wal_ready() ? Instant::max() : pacing_.get_next_wal_write_time();
}

Instant Worker::run_storage_work() {
  const Instant now = environment_.clock.get_time();
  // Background work takes a share of the time, so it keeps pace when iterations are long.
  const auto record_count = static_cast<std::size_t>(std::clamp<Duration::rep>(
      (now - std::exchange(previous_storage_time_, now)).count() / 2, 32, 512));
  bool has_more_work = checkpointer_.run_slice(record_count);
  has_more_work |= replicas_.evict_records(4 * record_count);
  has_more_work |= cache_account_.free_discarded_records();
  const Instant write_time = start_wal_write();
  admission_.finish_iteration();
  return has_more_work || waiter_scheduler_.has_scheduled_shard() ||
                 environment_.group_commit.has_releasable_messages()
             ? now
             : std::max(now, std::min(write_time, slice_scheduler_.get_next_slice_time()));
}

bool Worker::is_busy() const {
  return snapshot_limiter_.get_sender_count() > 0 ||
         memory_budget_.get_used_bytes(MemoryPool::WaitingRequests) > 0 ||
         memory_budget_.get_used_bytes(MemoryPool::LargeWaitingRequests) > 0;
}

bool Worker::is_drained() const {
  return absl::c_all_of(replicas_.get_replicas(), [](const Replica* replica) {
    return replica->get_raft_leader() == nullptr ||
           replica->get_raft_leader()->is_drained_without_successor();
  });
}

}  // namespace tandemkv
