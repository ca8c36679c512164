#include "worker/worker.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <functional>

#include "common/instrumentation.h"
#include "raft/wal_records.h"
#include "store/store_keys.h"
#include "wal/wal_time.h"
#include "worker/write_rate.h"

namespace tandemkv {

Worker::Worker(const WorkerEnvironment& environment)
    : config_(environment.config),
      shard_table_(config_.shard_count),
      wal_(environment.wal),
      memory_budget_(environment.memory_budget),
      cache_account_{.large_value_bytes = config_.settings.large_value_bytes,
                     .slice_cell_count = config_.settings.slice_cell_count,
                     .max_record_bytes = config_.settings.cache_bytes / 4},
      flush_schedule_(config_, environment.clock, environment.group_commit),
      info_sender_(environment.transport, config_, environment.map, shard_table_,
                   environment.addresses, environment.cluster_clock),
      commit_notices_(config_.settings, environment.clock),
      fair_queue_(config_.settings),
      admission_(config_.settings, environment.clock, environment.transport, memory_budget_,
                 cache_account_, checkpoint_signals_, environment.group_commit, fair_queue_),
      work_scheduler_(config_, environment.clock, cache_account_),
      snapshot_pacer_(config_, environment.clock, environment.peers.get_own_load()),
      freezer_(environment.store, replicas_, checkpointer_),
      wal_history_(config_.settings, environment.cluster_clock, wal_, replicas_),
      environment_{{environment.node_id, config_.replica_count, config_.settings, environment.clock,
                    environment.random, environment.peers, environment.group_commit,
                    flush_schedule_, counters_, environment.map.cluster_version},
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
                   work_scheduler_,
                   snapshot_pacer_,
                   fair_queue_,
                   freezer_,
                   wal_history_,
                   counters_,
                   scratch_,
                   shard_table_,
                   shared_generations_,
                   splitter_},
      replicas_(environment_, environment.map, shard_table_),
      request_batch_(environment_, config_, replicas_),
      history_reader_(environment_, wal_, wal_history_, replicas_),
      wal_catch_up_(environment_, wal_, wal_history_, replicas_),
      checkpoint_pacer_(environment_, wal_, replicas_),
      checkpointer_(environment_, wal_, wal_history_, replicas_, checkpoint_pacer_),
      disk_limiter_(environment_, wal_, wal_history_, checkpoint_pacer_),
      damage_handler_(environment_, replicas_, checkpointer_),
      scrub_worker_(environment_, replicas_, damage_handler_),
      scrub_coordinator_(environment_, replicas_, damage_handler_) {
  freezer_.add_subscriber(std::bind_front(&ScrubWorker::is_awaiting_marker, &scrub_worker_),
                          std::bind_front(&ScrubWorker::handle_frozen_shard, &scrub_worker_));
}

Result<WalRecovery> Worker::recover_replicas(const NodeMetadata& metadata,
                                             const UsageListener& follow_usage) {
  RecordStore& store = environment_.store;
  replicas_.add_stored_splits(metadata.split_hashes);
  for (ShardId shard{}; shard_table_.has_shard(shard); shard = get_successor(shard)) {
    if (const std::optional<std::string> stored = store.read_value(get_shard_metadata_key(shard))) {
      replicas_.open_replica(shard).get_state().recover_metadata(
          decode_trusted<ShardMetadata>(*stored));
    }
  }
  TimeCorrections& corrections = environment_.cluster_clock.get_corrections();
  corrections.set_stored_items(metadata.time_corrections);
  if (!metadata.wal_index.empty()) {
    corrections.add_stored_time(metadata.wal_index.back().time_ms);
  }
  wal_history_.set_index(metadata.wal_index);
  const auto recover_record = [&](std::string_view payload) {
    wal_history_.follow_wal();
    if (get_frame_type<std::uint8_t>(payload) == WalTime::type) {
      corrections.add_stored_time(decode_trusted<WalTime>(payload.substr(1)).time_ms);
    } else if (get_frame_type<std::uint8_t>(payload) == WalTimeCorrections::type) {
      corrections.set_stored_items(decode_trusted<WalTimeCorrections>(payload.substr(1)).items);
    } else if (get_frame_type<WalRecordType>(payload) != WalRecordType::Checkpoint) {
      ShardId shard{};
      Decoder(payload.substr(1))(shard);
      replicas_.open_replica(shard).get_state().recover_record(payload);
      replicas_.trim_logs();
      if (follow_usage) {
        follow_usage(count_used_bytes());
      }
    }
  };
  checkpointer_.set_metadata(metadata);
  return wal_.recover_frames(metadata.wal_cursor, metadata.min_wal_end,
                             BootId{environment_.random.draw_bits() | 1}, recover_record);
}

Status Worker::finish_recovery(const WalRecovery& recovery) {
  RecordStore& store = environment_.store;
  if (recovery.condition == WalCondition::Damaged) {
    wal_history_.set_index({});  // New batches do not continue the old ones.
  }
  wal_history_.discard_beyond_end();
  wal_history_.follow_wal();
  environment_.peers.set_boot_id(recovery.boot_id);
  for (Replica* replica : replicas_.get_replicas()) {
    replica->get_state().apply_entries();
    replica->get_integrity().read_from_store();
    replica->get_raft().finish_recovery();
  }
  if (Status status = store.start_writing(); !status.is_ok()) {
    return status;
  }
  for (Replica* replica : replicas_.get_replicas()) {
    DamageHandler::recover_divergence(*replica);
  }
  replicas_.delete_partial_snapshots();
  if (recovery.condition == WalCondition::Damaged || store.has_lost_contents()) {
    COVER_BRANCH("V3_damaged_disk");
    spdlog::warn("node {} has a corrupt or old disk; its replicas catch up before they count",
                 environment_.node_id);
    for (Replica* replica : replicas_.get_replicas()) {
      replica->get_raft().exclude_damaged_disk();
    }
  } else if (recovery.condition == WalCondition::Old) {
    COVER_BRANCH("V4_old_disk");
    // If the marker does not know the directory, that may be a copy of one that has lost batches.
    const bool has_lost_batches = recovery.has_lost_batches.value_or(
        absl::c_any_of(replicas_.get_replicas(), [&](const Replica* replica) {
          const RaftState& state = replica->get_raft_state();
          const Member* const member = state.get_last_view().find_member(environment_.node_id);
          return state.get_hard_state().verified_boot_id == recovery.marker_boot_id ||
                 (member != nullptr && member->boot_id == recovery.marker_boot_id);
        }));
    spdlog::warn(
        "node {} has a corrupt or old disk, whose WAL ends before the runtime marker; its replicas "
        "catch up before they count. If no shard serves, start the node on its current disk{}",
        environment_.node_id,
        has_lost_batches
            ? ""
            : ". If this is that disk, and the node has since acknowledged no write on "
              "another copy, run `tandemkv shard vouch NODE --disk-is-current`");
    for (Replica* replica : replicas_.get_replicas()) {
      Raft& raft = replica->get_raft();
      has_lost_batches ? raft.exclude_damaged_disk() : raft.exclude_old_disk();
    }
  }
  return {};
}

template <typename Message>
bool Worker::deliver_message(NodeId sender, std::string_view payload) {
  Message message;
  if (get_frame_type<MessageType>(payload) != Message::type || !decode_frame(payload, message)) {
    return false;
  }
  // The sender may have completed a split before this node, and repeats what matters.
  if (!replicas_.may_open_replica(message.shard)) [[unlikely]] {
    if constexpr (std::same_as<Message, VoteRequest>) {
      splitter_.hold_vote_request(sender, std::move(message));
    }
    return true;
  }
  if constexpr (std::same_as<Message, ShardSignal>) {
    // The leader repeats the signal.
    if (message.kind == SignalKind::Retire && !splitter_.prepare_erasure(message.shard)) {
      return true;
    }
  }
  if constexpr (std::same_as<Message, SplitRound>) {
    splitter_.handle_message(sender, message);
  } else if constexpr (std::same_as<Message, ScrubRequest>) {
    scrub_worker_.handle_request(sender, message);
  } else if constexpr (std::same_as<Message, ScrubReply>) {
    scrub_coordinator_.handle_reply(sender, message);
  } else if constexpr (std::same_as<Message, WarmRequest> || std::same_as<Message, WarmReply> ||
                       std::same_as<Message, SuccessionNotice>) {
    balancer_.handle_message(sender, message);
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
             SnapshotReply, ShardSignal, StaleRecord, ScrubRequest, ScrubReply, WarmRequest,
             WarmReply, MissingEntries, RetentionNotice, SplitRound, SuccessionNotice>();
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
  for (Replica* replica : replicas_.get_replicas()) {
    replica->handle_time_change();
  }
}

void Worker::propose_epoch(Epoch epoch) {
  for (const Replica* replica : replicas_.get_replicas()) {
    if (RaftLeader* leader = replica->get_raft_leader()) {
      leader->propose_epoch(epoch);
    }
  }
}

void Worker::advance_epochs(Epoch highest_epoch) {
  for (Replica* replica : replicas_.get_replicas()) {
    if (ShardLeader* leader = replica->get_leader()) {
      leader->advance_epoch(highest_epoch);
    }
  }
}

void Worker::run_requests() {
  const Instant now = environment_.clock.get_time();
  work_scheduler_.run_waiters(now, [&](ShardId shard) {
    if (ShardLeader* leader = replicas_.find_replica(shard)->get_leader()) {
      leader->run_ready_waiters();
    }
  });
  request_batch_.run_requests();
  work_scheduler_.run_slice([&](ShardId shard, std::size_t max_work) {
    return replicas_.find_replica(shard)->run_slice(max_work);
  });
  fair_queue_.shed_items(now, [&](const FairQueue::Item& item) {
    replicas_.find_replica(item.shard)->get_leader()->refuse_waiter(item);
  });
  counters_.end_iteration();
  environment_.group_commit.release_messages([this](std::string_view payload) {
    CHECK_INVARIANT(handle_peer_frame(environment_.node_id, payload),
                    "the node cannot decode its own frame of {} bytes", payload.size());
  });
}

void Worker::start_tick() {
  replicas_.start_timers();
  replicas_.trim_logs();
  disk_limiter_.run_timers();
  checkpoint_pacer_.run_timers();
  checkpointer_.run_timers();
  distribute_write_rate(checkpoint_pacer_, replicas_, environment_.peers, checkpoint_signals_);
  fair_queue_.run_timers(
      environment_.clock.get_time(), counters_.keyed_requests, checkpoint_signals_.get_write_rate(),
      [&](const FairQueue::Item& item) {
        replicas_.find_replica(item.shard)->get_leader()->wake_waiter(item.waiter_id);
      });
  wal_catch_up_.start_tick();
  damage_handler_.run_timers();
  scrub_coordinator_.run_timers();
  readability_checker_.run_timers();
  balancer_.run_timers();
  commit_notices_.send_to_idle_connections(
      std::bind_front(&ReplicaSet::send_commit_notice, &replicas_));
}

Instant Worker::run_replicas() {
  const bool has_more_timers = replicas_.run_timers();
  splitter_.run_pending_work();
  scrub_worker_.run_pending_work();
  readability_checker_.run_pending_work();
  const Instant wake_time =
      std::min({wal_catch_up_.run_pending_work(), history_reader_.run_pending_work(),
                balancer_.start_due_loads(), snapshot_pacer_.run_turns([&](ShardId shard) {
                  replicas_.find_replica(shard)->resume_snapshots();
                  scrub_worker_.run_pending_work();
                })});
  flush_schedule_.take_due_shards(shards_);
  replicas_.prefetch_replicas(shards_);
  for (const ShardId shard : shards_) {
    if (RaftLeader* leader = replicas_.find_replica(shard)->get_raft_leader()) {
      leader->flush_log();
    }
  }
  return has_more_timers ? environment_.clock.get_time() : wake_time;
}

Instant Worker::run_storage_work() {
  const Instant now = environment_.clock.get_time();
  // Background work takes a share of the time, so it keeps pace when iterations are long.
  const auto record_count = static_cast<std::size_t>(
      std::clamp<Duration::rep>((now - std::exchange(previous_storage_time_, now)).count() / 2,
                                Checkpointer::min_slice_record_count, 512));
  bool has_more_work = checkpointer_.run_slice(record_count);
  has_more_work |= replicas_.evict_records(4 * record_count);
  has_more_work |=
      cache_account_.free_discarded_records(std::max<std::size_t>(2 * record_count, 256));
  environment_.peers.send_stream_reply();
  if (TimeCorrections& corrections = environment_.cluster_clock.get_corrections();
      environment_.group_commit.get_open_bytes() > 0 && corrections.take_change()) [[unlikely]] {
    environment_.group_commit.append_awaited_record(
        WalTimeCorrections{corrections.list_stored_items()});
  }
  Instant write_time =
      environment_.group_commit.start_due_write(environment_.cluster_clock.get_history_time_ms());
  write_time = std::min(write_time, flush_schedule_.get_flush_time());
  admission_.finish_iteration();
  return has_more_work || environment_.group_commit.has_releasable_messages()
             ? now
             : std::max(now, std::min(write_time, work_scheduler_.get_deadline()));
}

bool Worker::has_hung_snapshot_read() const {
  return work_scheduler_.is_sending_snapshot() &&
         absl::c_any_of(replicas_.get_replicas(), [](const Replica* replica) {
           return replica->get_leader() != nullptr &&
                  replica->get_leader()->get_snapshot_transfers().has_hung_read();
         });
}

bool Worker::is_busy() const {
  return work_scheduler_.is_sending_snapshot() ||
         memory_budget_.get_used_bytes(MemoryPool::WaitingRequests) > 0 ||
         memory_budget_.get_used_bytes(MemoryPool::LargeWaitingRequests) > 0 ||
         memory_budget_.get_used_bytes(MemoryPool::PacedWaitingRequests) > 0;
}

bool Worker::is_drained() const {
  return absl::c_all_of(replicas_.get_replicas(), [](const Replica* replica) {
    return replica->get_raft_leader() == nullptr ||
           replica->get_raft_leader()->is_drained_without_successor();
  });
}

}  // namespace tandemkv
