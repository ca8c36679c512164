#include "shard/replica.h"

#include <spdlog/spdlog.h>

#include "common/instrumentation.h"
#include "wire/request_checksum.h"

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

void Replica::prefetch_request(const ClientRequest& request, int depth, PrefetchList& list) const {
  const bool is_stamped = request.view.is_set();
  if (depth == 0 && request.kind == RequestKind::Witness) {
    list.add_object(witness_);
    list.add_object(raft_.get_state());
    list.add_bytes(&state_.get_committed(), sizeof(ClientTable));
    list.add_object(leader_);
  } else if (depth == 0) {
    list.add_object(*this);
  } else if (depth == 1) {
    const Witness::Records& records = witness_.get_records();
    if (is_stamped || !records.is_empty()) {
      records.prefetch_index(list);
    }
    if (is_stamped) {
      records.prefetch_items(list);
      const std::span members = get_raft_state().get_last_view().members;
      list.add_bytes(members.data(), members.size_bytes());
      state_.get_committed().prefetch_client(request.id.client, list);
    }
    if (leader_) {
      list.add_object(*raft_.get_leader());
      cells_.get_cache().prefetch_members(list);
      leader_->prefetch_members(list);
    }
  } else if (leader_ && request.id.sequence != 0) {
    const ControlState& latest = leader_->get_latest();
    latest.prefetch_client(request.id.client, list);
    if (is_stamped || !latest.get_locks().is_empty()) {
      latest.get_locks().prefetch_index(list);
    }
    cells_.get_cache().prefetch_dirty_list(list);
    get_raft_state().get_log().prefetch_tail();
  }
}

void Replica::handle_events(RaftEvents events) {
  const RaftState& raft = raft_.get_state();
  if (events.has_lost_leadership) {
    std::exchange(leader_, nullptr)->interrupt_requests();
  }
  if (snapshot_receiver_ && snapshot_receiver_->get_term() != raft.get_term()) {
    end_snapshot_reception();
  }
  if (events.has_won_election) {
    start_leading();
  }
  if (events.has_committed && (leader_ || has_full_batch())) {
    apply_entries();
  }
  if (events.can_admit_more && leader_) {
    leader_->admit_requests();
  }
  if (events.has_retired) {
    erase_state();
  }
  announce_leader_change();
}

void Replica::start_leading() {
  const RaftState& raft = raft_.get_state();
  CHECK_INVARIANT(cells_.is_ready_to_lead(), "shard={} was won in term={} with deferred effects",
                  get_shard(), raft.get_term());
  apply_entries();
  if (raft_.get_leader() == nullptr) {
    return;
  }
  // The leader executes on top of the pending entries.
  if (const LogIndex index =
          raft.find_bad_entry(raft.get_commit_index() + 1, raft.get_log().get_last_index());
      index != 0) {
    discard_bad_entry(index);
    return;
  }
  state_.apply_effect_slice(SIZE_MAX);
  environment_.admission.record_new_leader();
  leader_ = std::make_unique<ShardLeader>(environment_, raft, *raft_.get_leader(), state_, witness_,
                                          retention_, integrity_);
}

void Replica::announce_leader_change() {
  leader_watchers_.announce_change(get_raft_state(), environment_.clock,
                                   [this](ConnectionId connection) {
                                     COVER_BRANCH("H8_leader_change_announced");
                                     send_shard_info(connection);
                                   });
}

std::uint32_t Replica::watch_leader(ConnectionId connection) {
  announce_leader_change();
  leader_watchers_.add_watcher(connection, get_raft_state(), environment_.clock.get_time());
  return leader_watchers_.get_count();
}

// A view drops witness records, so it does not wait. The byte limit bounds the copies to the cache.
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
  if (const RaftState& raft = raft_.get_state();
      state_.get_applied_index() < raft.get_commit_index() && !raft.is_frozen()) [[unlikely]] {
    discard_bad_entry(state_.get_applied_index() + 1);
  } else if (leader_) {
    leader_->handle_commit();
  }
  trim_log(ShardState::apply_batch_size);
}

void Replica::discard_bad_entry(LogIndex index) {
  raft_.get_state().report_bad_entry(index, "its own log");
  raft_.discard_entries(index, state_.get_committed().get_view());
  if (leader_) {
    std::exchange(leader_, nullptr)->interrupt_requests();
  }
}

// An intact copy is sent again like a lost one, and one from the WAL was verified when it was sent.
void Replica::verify_own_entry(LogIndex index) {
  RaftState& raft = raft_.get_state();
  if (index <= raft.get_log().get_base_index() || index > raft.get_log().get_last_index() ||
      raft.find_bad_entry(index, index) == 0) {
    return;
  }
  if (index > state_.get_applied_index()) {
    discard_bad_entry(index);
    return;
  }
  // Its effects may have reached the cache after the change. The WAL may have an intact copy.
  COVER_BRANCH("L4_applied_entry_bad");
  raft.report_bad_entry(index, "its own log");
  bad_applied_index_ = index;
  raft.trim_log(std::min(index, state_.get_cached_index()));
}

std::size_t Replica::run_slice(std::size_t max_work) {
  const bool was_deferring = cells_.is_deferring();
  const std::size_t work = state_.apply_effect_slice(max_work);
  if (was_deferring && cells_.is_ready_to_lead()) {
    handle_events(raft_.run_timers());  // A3: a postponed election need not wait for the tick.
  }
  return work + (leader_ ? leader_->run_slice(max_work - std::min(work, max_work)) : 0);
}

void Replica::resume_snapshots() {
  if (leader_) {
    leader_->get_snapshot_transfers().resume_senders();
  } else if (snapshot_receiver_) {
    snapshot_receiver_->acknowledge_chunks();
  }
}

void Replica::trim_log(LogIndex min_entry_count) {
  const LogIndex index =
      std::min({raft_.get_replicated_index(), state_.get_cached_index(), retention_.get_index()});
  if (index >= get_raft_state().get_log().get_base_index() + min_entry_count) {
    raft_.get_state().trim_log(index);
  }
}

void Replica::erase_state() {
  COVER_BRANCH("V5_replica_retired");
  spdlog::info("node {} erases its replica of shard {}", environment_.node_id, get_shard());
  end_snapshot_reception();
  witness_.drop_all_records();
  state_.open_generation();
  state_.replace_state({}, {.control_state = ControlState().encode_state()}, 0);
}

void Replica::handle_message(NodeId sender, const Append& message) {
  if (message.has_hash_mismatch && message.term >= get_term()) [[unlikely]] {
    integrity_.record_disputed_run(sender, message.term, message.run);
  }
  received_bytes_ += message.run.entries.size();
  handle_events(raft_.handle_message(
      sender, message, environment_.admission.admit_entries(message.run.entries.size())));
}

bool Replica::admit_snapshot(const SnapshotChunk& chunk) {
  const SnapshotFit fit =
      environment_.admission.admit_snapshot(chunk, state_.estimate_stored_bytes());
  if (fit == SnapshotFit::FitsWithoutOldCells && chunk.may_discard_cells &&
      !state_.has_unstored_children()) {
    COVER_BRANCH("W4_cells_discarded");
    spdlog::warn(
        "node {} deletes its old copy of shard {}, since a snapshot does not fit beside it",
        environment_.node_id, get_shard());
    integrity_.record_discarded_cells(state_.discard_cells());
  }
  return fit == SnapshotFit::Fits;
}

// SP6. The snapshot lacks the cells of the shard's children. If it replaced a log with the split,
// fewer than the majority that has committed that entry would have them.
bool Replica::prepare_installation(const ShardMetadata& metadata) {
  const SplitState split = ControlState::decode_state(metadata.control_state).get_split();
  if (RaftState& raft = raft_.get_state(); split.index > state_.get_applied_index()) {
    raft.commit_entries(raft.get_log().find_common_index(metadata.term_starts, split.index));
    apply_entries();
  }
  return !state_.has_unstored_children() &&
         environment_.split_listener.prepare_snapshot(get_shard(), split.split_hashes);
}

void Replica::end_snapshot_reception() {
  if (snapshot_receiver_) {
    std::exchange(snapshot_receiver_, nullptr)->delete_received_cells();
  }
}

void Replica::handle_message(NodeId sender, const SnapshotChunk& message) {
  handle_events(raft_.handle_leader_contact(sender, message.term));
  if (!raft_.is_following(message.term)) {
    return;
  }
  if (message.has_hash_mismatch) {
    integrity_.record_unlogged_mismatch(sender);
  }
  if (!message.metadata.empty()) {
    if (const auto metadata = decode_trusted<ShardMetadata>(message.metadata);
        !raft_.accept_snapshot_log(sender, message.term, metadata.term_starts,
                                   metadata.position.index)) {
      end_snapshot_reception();
      return;
    }
  }
  if (snapshot_receiver_ && snapshot_receiver_->get_transfer_id() < message.transfer_id) {
    end_snapshot_reception();
  }
  const bool lacks_space = !snapshot_receiver_ && message.sequence <= 1 && !admit_snapshot(message);
  if (!snapshot_receiver_ && message.sequence == 1 && !lacks_space) {
    snapshot_receiver_ = std::make_unique<SnapshotReceiver>(environment_, raft_.get_state(), state_,
                                                            sender, message);
  }
  if (!snapshot_receiver_ || snapshot_receiver_->get_transfer_id() != message.transfer_id) {
    environment_.peers.send_message(
        sender, SnapshotReply{message.shard, message.term, message.transfer_id, 0, lacks_space});
  } else if (!message.metadata.empty() &&
             !prepare_installation(decode_trusted<ShardMetadata>(message.metadata))) {
    COVER_BRANCH("SP6_snapshot_postponed");  // The sender repeats the chunk.
  } else if (snapshot_receiver_->handle_chunk(message)) {
    if (get_raft_state().is_frozen() && message.confirmed_index != 0) {
      integrity_.inherit_confirmation(message.confirmed_index);
    }
    end_snapshot_reception();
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

void Replica::handle_message(NodeId /*sender*/, const RetentionNotice& message) {
  retention_.extend_retention(environment_.clock.get_time(),
                              std::chrono::milliseconds(message.duration_ms));
}

std::vector<std::uint32_t> Replica::list_live_generations() const {
  if (snapshot_receiver_ || get_raft_state().is_frozen()) {
    return {state_.get_generation(), state_.get_next_generation()};
  }
  return {state_.get_generation()};
}

void Replica::handle_message(NodeId sender, const AppendReply& message) {
  handle_events(raft_.handle_message(sender, message));
  if (message.bad_index != 0 && leader_) [[unlikely]] {
    verify_own_entry(message.bad_index);
  }
}

void Replica::send_shard_info(ConnectionId connection, bool has_splits,
                              std::uint32_t watcher_count) const {
  environment_.info_sender.send_replica_info(connection, get_raft_state(),
                                             state_.get_committed().get_client_floor(), has_splits,
                                             watcher_count);
}

SlowReason Replica::record_request(const ClientRequest& request, Operations operations) {
  if (leader_) {
    return SlowReason::OldView;  // The leader's own witness decides when it executes (S2).
  }
  if (state_.get_committed().get_split().has_moved_key(operations)) [[unlikely]] {
    return SlowReason::OldView;  // No entry would follow, so the record would stay until S4.
  }
  // A failover could have to defer a request for these records until they are usable (D4, D7).
  if (const UnreplayedRequests& unreplayed = state_.get_committed().get_unreplayed();
      get_hash_mismatch().may_differ(operations) ||
      (!unreplayed.is_empty() && unreplayed.shares_record(operations))) [[unlikely]] {
    return SlowReason::Unverified;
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

ClientReply Replica::make_reply(ReplyKind kind, const ClientRequest& request) const {
  return {.kind = kind,
          .shard = request.shard,
          .tag = request.tag,
          .term = get_term(),
          .view = get_raft_state().get_last_view().position,
          .trust = get_raft_state().get_trust()};
}

void Replica::handle_request(ConnectionId connection, const ClientRequest& request,
                             std::string_view encoded_request, Operations operations) {
  // R1: an attempt that was delayed beyond its term must not execute, since its client has retried.
  const bool is_own_term = request.term == get_term();
  if (request.kind == RequestKind::Witness) {
    handle_witness_request(connection, request, operations);
  } else if (request.kind == RequestKind::Probe) {
    ClientReply answer = make_reply(ReplyKind::ProbeAnswer, request);
    answer.view = get_raft_state().get_confirmed_view();
    // V10: without a view of that term, the log may diverge from the leader's.
    if (answer.view.term == get_raft_state().get_last_view().position.term) {
      answer.index = get_raft_state().get_log().get_last_index();
    }
    environment_.transport.send_message(connection, answer);
  } else if (leader_ && is_own_term && !is_request_intact(request)) [[unlikely]] {
    // S7: the client repeats the id, and the witnesses may have intact copies.
    ++environment_.counters.leader_verdicts[to_integer(SlowReason::BadChecksum)];
    environment_.transport.send_message(connection, make_reply(ReplyKind::Interrupted, request));
  } else if (leader_ && is_own_term) {
    ++request_count_;
    leader_->handle_request(connection, request, encoded_request, operations);
  } else {
    send_shard_info(connection);
    environment_.transport.send_message(connection, make_reply(ReplyKind::NotLeader, request));
  }
}

void Replica::handle_witness_request(ConnectionId connection, const ClientRequest& request,
                                     Operations operations) {
  const SlowReason reason = record_request(request, operations);
  ++environment_.counters.witness_verdicts[to_integer(reason)];
  // S8. A rejection promises nothing, so the acceptance may follow it after the stall.
  if (reason != SlowReason::None || environment_.group_commit.is_stalled()) {
    environment_.transport.send_message(connection, make_reply(ReplyKind::Rejected, request));
  }
  if (reason == SlowReason::None) {
    environment_.group_commit.send_after_sync(connection, make_reply(ReplyKind::Accepted, request));
  }
}

void Replica::handle_time_change() {
  if (leader_) {
    leader_->handle_time_change();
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

// D4. No other replica knows that these cells need a scrub, which in turn may need an absent voter.
// A mismatch that is in force causes scrubs by itself, and needs the hashes of intact replicas.
void Replica::check_confirmation() {
  if (const ControlState& committed = state_.get_committed();
      integrity_.predates_ended_mismatch(committed) && !committed.get_hash_mismatch().is_set())
      [[unlikely]] {
    integrity_.record_damage(CellCondition::Unconfirmed);
    if (leader_) {
      raft_.get_leader()->hand_over_to_intact_voter();
    }
  }
}

void Replica::run_timers() {
  check_confirmation();
  if (leader_) {
    // A new voter would be a copy of one version, and a removal may erase another (D4).
    raft_.get_leader()->freeze_voters(get_hash_mismatch().is_set());
  }
  handle_events(raft_.run_timers());
  const Instant now = environment_.clock.get_time();
  const bool is_report_due = now >= next_report_time_;
  if (leader_) {
    leader_->run_timers();
  } else if (!has_progress_ || is_report_due) {
    apply_entries();  // The batch will not fill soon.
  }
  // T4: the link between the leader and that of another part may be down.
  if (const LogIndex index = lock_timer_.take_old_index(now, 2 * environment_.settings.lock_timeout,
                                                        state_.get_applied_index());
      index != 0 && !leader_ && get_raft_state().get_leader_node() != NodeId::None) {
    lock_resolver_.resolve_locks(environment_, get_shard(), state_.get_committed().get_locks(),
                                 index);
  }
  cells_.run_timers(!leader_ && get_raft_state().get_leader_node() != NodeId::None);
  retention_.run_timers(now, get_raft_state().get_commit_index());
  trim_log(1);
  if (snapshot_receiver_ && snapshot_receiver_->has_timed_out()) {
    end_snapshot_reception();
  }
  if (is_report_due) {
    next_report_time_ =
        now + environment_.random.add_jitter(environment_.settings.witness_report_delay / 2);
    report_stale_records();
  }
}

}  // namespace tandemkv
