#include "shard/replica.h"

#include <spdlog/spdlog.h>

#include "common/instrumentation.h"

namespace tandemkv {

Replica::Replica(const ShardEnvironment& environment, ShardId shard,
                 const std::vector<NodeId>& initial_voters, std::size_t& node_log_bytes)
    : environment_(environment),
      witness_(environment, shard),
      cells_(environment, shard),
      raft_(environment, shard, initial_voters, witness_, cells_, node_log_bytes),
      state_(environment, raft_.get_state(), witness_, cells_),
      integrity_(environment.store, raft_.get_state(), state_) {}

void Replica::set_placement(std::vector<NodeId> placement) {
  raft_.get_state().set_placement(std::move(placement));
  const std::size_t preceding_count = get_raft_state().count_preceding_leaders();
  cells_.set_rank(preceding_count == 0   ? LeaderRank::Preferred
                  : preceding_count == 1 ? LeaderRank::Successor
                                         : LeaderRank::Other);
}

void Replica::prefetch_state(int depth) const {
  const RaftLeader* const raft_leader = depth == 0 ? nullptr : raft_.get_leader();
  if (depth == 0) {
    prefetch_object(this);
  } else if (depth == 1) {
    prefetch_object(raft_leader);
    get_raft_state().get_log().prefetch_tail();
  } else if (raft_leader != nullptr) {
    const std::span<const FollowerLink> links = raft_leader->get_progress().get_links();
    prefetch_bytes(links.data(), links.size_bytes());
  }
}

void Replica::prefetch_request(const ClientRequest& request, int depth) const {
  const bool is_write = request.id.sequence != 0;
  if (depth == 0) {
    prefetch_object(this);
  } else if (depth == 1) {
    prefetch_object(raft_.get_leader());
    witness_.get_records().prefetch_index();
    if (request.view.is_set()) {
      witness_.get_records().prefetch_tail();
      prefetch_line(get_raft_state().get_last_view().members.data());
      state_.get_committed().prefetch_client(request.id.client);
    }
    if (leader_) {
      leader_->prefetch_members();
      state_.get_committed().get_locks().prefetch_index();
    }
  } else if (is_write && depth == 2 && leader_) {
    leader_->get_latest().prefetch_client(request.id.client);
    leader_->get_latest().get_locks().prefetch_index();
    get_raft_state().get_log().prefetch_tail();
  } else if (is_write && depth == 3) {
    if (leader_) {
      leader_->get_latest().prefetch_completions(request.id.client);
    }
    if (request.view.is_set()) {
      state_.get_committed().prefetch_completions(request.id.client);
    }
  }
}

void Replica::handle_events(RaftEvents events) {
  const RaftState& raft = raft_.get_state();
  if (events.has_lost_leadership) {
    std::exchange(leader_, nullptr)->interrupt_requests();
  }
  if (snapshot_receiver_ && snapshot_receiver_->get_term() != raft.get_term()) {
    snapshot_receiver_.reset();
  }
  if (events.has_won_election) {
    CHECK_INVARIANT(cells_.is_ready_to_lead(), "shard={} was won in term={} with deferred effects",
                    get_shard(), raft.get_term());
    apply_entries();
    state_.apply_effect_slice(SIZE_MAX);
    leader_ =
        std::make_unique<ShardLeader>(environment_, raft, *raft_.get_leader(), state_, witness_);
    leader_->set_hash_conflict(integrity_.get_hash_conflict());
  }
  if (events.has_committed && (leader_ || has_full_batch())) {
    apply_entries();
  }
  if (events.can_admit_more) {
    leader_->admit_requests();
  }
  if (events.has_retired) {
    erase_state();
  }
}

// A view drops witness records, so it does not wait. The byte limit bounds the copy of A1.
bool Replica::has_full_batch() const {
  constexpr std::size_t max_batch_bytes = 64 * kibibyte;
  const RaftState& raft = raft_.get_state();
  return raft.get_commit_index() >= state_.get_applied_index() + ShardState::apply_batch_size ||
         received_bytes_ >= max_batch_bytes ||
         raft.get_committed_view().position.index > state_.get_applied_index();
}

void Replica::apply_entries() {
  received_bytes_ = 0;
  state_.apply_entries();
  if (leader_) {
    leader_->handle_commit();
  }
  trim_log(ShardState::apply_batch_size);
}

std::size_t Replica::run_slice(std::size_t max_work) {
  const bool was_deferring = cells_.is_deferring();
  const std::size_t work = state_.apply_effect_slice(max_work);
  if (was_deferring && cells_.is_ready_to_lead()) {
    handle_events(raft_.run_timers());  // A3: a postponed election need not wait for the tick.
  }
  return work + (leader_ ? leader_->run_slice(max_work - std::min(work, max_work)) : 0);
}

void Replica::trim_log(LogIndex min_entry_count) {
  const LogIndex index = std::min(raft_.get_replicated_index(), state_.get_cached_index());
  if (index >= get_raft_state().get_log().get_base_index() + min_entry_count) {
    raft_.get_state().trim_log(index);
  }
}

void Replica::erase_state() {
  COVER_BRANCH("V5_replica_retired");
  spdlog::info("node {} erases its replica of shard {}", environment_.node_id, get_shard());
  snapshot_receiver_.reset();
  witness_.drop_all_records();
  state_.open_generation();
  state_.replace_state({}, {.control_state = ControlState().encode_state()}, 0);
}

void Replica::handle_message(NodeId sender, const Append& message) {
  received_bytes_ += message.run.entries.size();
  handle_events(raft_.handle_message(
      sender, message, environment_.admission.has_follower_capacity(message.run.entries.size())));
}

void Replica::handle_message(NodeId sender, const SnapshotChunk& message) {
  handle_events(raft_.handle_leader_contact(sender, message.term));
  if (!raft_.is_following(message.term)) {
    return;
  }
  if (message.sequence == 1 &&
      (!snapshot_receiver_ || snapshot_receiver_->get_transfer_id() < message.transfer_id)) {
    snapshot_receiver_ = std::make_unique<SnapshotReceiver>(environment_, raft_.get_state(), state_,
                                                            sender, message);
  }
  if (!snapshot_receiver_ || snapshot_receiver_->get_transfer_id() != message.transfer_id) {
    environment_.peers.send_message(
        sender, SnapshotReply{message.shard, message.term, message.transfer_id, 0});
  } else if (snapshot_receiver_->handle_chunk(message)) {
    snapshot_receiver_.reset();
  }
}

void Replica::handle_message(NodeId sender, const SnapshotReply& message) {
  if (leader_ && message.term == get_term()) {
    leader_->get_snapshot_transfers().handle_reply(sender, message);
  }
}

void Replica::handle_message(NodeId /*sender*/, const StaleRecord& message) {
  if (leader_ && message.term == get_term()) {
    leader_->cancel_stale_record(message.id);
  }
}

std::vector<std::uint32_t> Replica::list_live_generations() const {
  if (snapshot_receiver_ || get_raft_state().is_frozen()) {
    return {state_.get_generation(), state_.get_next_generation()};
  }
  return {state_.get_generation()};
}

void Replica::send_shard_info(ConnectionId connection) const {
  environment_.info_sender.send_replica_info(connection, get_raft_state(),
                                             state_.get_committed().get_client_floor());
}

SlowReason Replica::record_request(const ClientRequest& request, Operations operations) {
  if (leader_) {
    return SlowReason::OldView;  // The leader's own witness decides when it executes (S2).
  }
  const RaftState& raft = raft_.get_state();
  const SlowReason reason =
      witness_.record_request(request, operations, 0, raft, state_.get_committed());
  if (reason == SlowReason::None || state_.get_applied_index() == raft.get_commit_index()) {
    return reason;
  }
  apply_entries();  // That may drop the conflicting record.
  return witness_.record_request(request, operations, 0, raft, state_.get_committed());
}

void Replica::handle_request(ConnectionId connection, const ClientRequest& request,
                             std::string_view encoded_request, Operations operations) {
  const bool is_for_any_replica =
      request.kind == RequestKind::Witness || request.kind == RequestKind::Probe;
  // R1: an attempt that was delayed beyond its term must not execute, since its client has retried.
  const bool is_own_term = request.term == get_term();
  if (!is_for_any_replica && leader_ && is_own_term) {
    leader_->handle_request(connection, request, encoded_request, operations);
    return;
  }
  ClientReply reply{.kind = ReplyKind::ProbeAnswer,
                    .shard = request.shard,
                    .tag = request.tag,
                    .term = get_term(),
                    .view = get_raft_state().get_last_view().position,
                    .trust = get_raft_state().get_trust()};
  if (!is_for_any_replica) {
    send_shard_info(connection);
    reply.kind = ReplyKind::NotLeader;
  } else if (request.kind == RequestKind::Witness) {
    const SlowReason reason = record_request(request, operations);
    ++environment_.counters.witness_verdicts[to_integer(reason)];
    reply.kind = reason == SlowReason::None ? ReplyKind::Accepted : ReplyKind::Rejected;
  }
  if (reply.kind == ReplyKind::Accepted) {
    reply.time_ms = witness_.get_records().find_item(request.id)->time_ms;
    environment_.group_commit.send_after_sync(connection, reply);
  } else {
    environment_.transport.send_message(connection, reply);
  }
}

// S4. Age alone is no reason to drop a record: its write may be complete and in no surviving log.
void Replica::report_stale_records() {
  const NodeId leader_node = get_raft_state().get_leader_node();
  std::vector<RequestId> resolved_ids;
  for (const auto& [id, record] : witness_.get_records().get_items()) {
    if (record.report_time > environment_.clock.get_time()) {
      continue;
    }
    if (state_.get_committed().find_request(id).state != RequestState::New) {
      resolved_ids.push_back(id);
    } else if (leader_node != NodeId::None && !leader_) {
      environment_.peers.send_message(leader_node, StaleRecord{get_shard(), get_term(), id});
    }
  }
  for (const RequestId& id : resolved_ids) {
    witness_.drop_record(id);
  }
}

void Replica::run_timers() {
  handle_events(raft_.run_timers());
  const Instant now = environment_.clock.get_time();
  const bool is_report_due = now >= next_report_time_;
  const LogIndex commit_index = get_raft_state().get_commit_index();
  if (leader_) {
    leader_->run_timers();
  } else if (std::exchange(previous_tick_commit_index_, commit_index) == commit_index ||
             is_report_due) {
    apply_entries();  // The batch will not fill soon.
  }
  cells_.run_timers(!leader_ && get_raft_state().get_leader_node() != NodeId::None);
  trim_log(1);
  if (is_report_due) {
    next_report_time_ =
        now + environment_.random.add_jitter(environment_.settings.witness_report_delay / 2);
    report_stale_records();
  }
}

}  // namespace tandemkv
