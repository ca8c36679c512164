#include "replication/replica.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "replication/leader.h"
#include "replication/snapshot.h"
#include "storage/store_keys.h"

namespace tandemkv {

Replica::Replica(ReplicaHost& host, ShardId shard, const std::vector<NodeId>& initial_voters)
    : state(host, shard, initial_voters),
      integrity(host.store, shard, state),
      host_(host),
      shard_(shard),
      leader_loss_time_(host.get_time()),
      election_(host, *this) {}

Replica::~Replica() = default;

void Replica::set_placement(std::vector<NodeId> placement) {
  placement_ = std::move(placement);
  is_placed_ = absl::c_linear_search(placement_, host_.node_id);
}

bool Replica::is_view_settled() const {
  const View& view = state.get_last_view();
  return !state.has_pending_view() && view.members.size() == placement_.size() &&
         absl::c_all_of(placement_, [&](NodeId node) { return view.has_voter(node); });
}

bool Replica::may_campaign() const {
  return !integrity.has_damage() || state.get_last_view().members.size() == 1 ||
         (host_.get_time() - leader_loss_time_ >= host_.get_idle_interval() &&
          !IS_MUTATED("D2_damaged_replica_never_stands"));
}

std::vector<std::uint32_t> Replica::list_live_generations() const {
  if ((snapshot_receiver_ || is_replacing_state_) && !IS_MUTATED("store_rewrite_omits_snapshot")) {
    return {state.get_generation(), next_generation_};
  }
  return {state.get_generation()};
}

void Replica::vouch_for_disk() {
  HardState hard_state = state.get_hard_state();
  hard_state.is_excluded = false;
  hard_state.is_damaged = false;
  hard_state.verified_boot_id = host_.boot_id;
  state.set_hard_state(hard_state);
  election_.restart_timer();
}

void Replica::set_initial_trust(Trust trust) {
  HardState hard_state = state.get_hard_state();
  hard_state.is_excluded = trust == Trust::Excluded;
  hard_state.is_damaged &= hard_state.is_excluded;
  hard_state.verified_boot_id = trust == Trust::Verified ? host_.boot_id : BootId::None;
  state.set_hard_state(hard_state);
  election_.schedule_first_campaign();
}

void Replica::observe_term(Term term) {
  if (term <= get_term()) {
    return;
  }
  HardState hard_state = state.get_hard_state();
  hard_state.term = term;
  hard_state.voted_node = NodeId::None;
  hard_state.voted_boot_id = BootId::None;
  state.set_hard_state(hard_state);
  snapshot_receiver_.reset();
  step_down();
  election_.postpone_campaign();
  election_.begin_voting_period();
}

void Replica::step_down() {
  if (std::exchange(leader_node_, NodeId::None) != NodeId::None) {
    leader_loss_time_ = host_.get_time();
  }
  if (const std::unique_ptr<Leader> leader = std::move(leader_)) {
    spdlog::info("node {} stops leading shard {} in term {}", host_.node_id, shard_, get_term());
    leader->resign_leadership();
  }
}

void Replica::forget_leader() {
  step_down();
  election_.restart_timer();
  election_.run_timers();
}

void Replica::become_leader(const std::vector<Vote>& votes) {
  spdlog::info("node {} leads shard {} in term {}", host_.node_id, shard_, get_term());
  ++host_.counters.won_elections;
  apply_announced_entries();
  leader_node_ = host_.node_id;
  leader_ = std::make_unique<Leader>(host_, *this);
  leader_->start_failover(votes);
}

void Replica::raise_epoch(Epoch epoch) {
  if (epoch > state.get_hard_state().epoch) {
    HardState hard_state = state.get_hard_state();
    hard_state.epoch = epoch;
    state.set_hard_state(hard_state);
  }
}

void Replica::commit_entries(LogIndex index, LogIndex leader_view_index) {
  while (const std::optional<std::string_view> label = state.apply_entries(index)) {
    host_.handle_marker(*this, *label);
  }
  if (state.get_trust() == Trust::Verified) {
    return;
  }
  const View& view = state.get_committed_view();
  const Member* member = view.find_member(host_.node_id);
  if ((member != nullptr && member->boot_id == host_.boot_id &&
       view.position.index == leader_view_index) ||
      IS_MUTATED("V1_verify_without_view")) {
    COVER_BRANCH("V1_verified");
    vouch_for_disk();
  }
}

void Replica::apply_announced_entries() {
  if (!leader_ && !is_replacing_state_) {
    commit_entries(announced_commit_index_, 0);
    state.log.trim_through(std::min(announced_replicated_index_, state.get_commit_index()));
  }
}

SlowReason Replica::record_request(const ClientRequest& request) {
  if (leader_) {
    return SlowReason::OldView;  // The leader's own witness decides when it executes (S2).
  }
  const SlowReason reason = state.record_request(request, host_.operations, 0);
  if (reason == SlowReason::None || announced_commit_index_ <= state.get_commit_index()) {
    return reason;
  }
  apply_announced_entries();  // That may drop the record that is in the way.
  return state.record_request(request, host_.operations, 0);
}

bool Replica::accept_leader(NodeId sender, Term term) {
  if (term < get_term()) {
    host_.send_to_peer(sender, AppendReply{.shard = shard_, .term = get_term()});
    return false;
  }
  observe_term(term);
  CHECK_INVARIANT(!leader_, "nodes {} and {} both lead term={} of shard={}", sender, host_.node_id,
                  term, shard_);
  if (leader_node_ != sender) {
    leader_node_ = sender;
    election_.stop_campaign();
  }
  leader_contact_time_ = host_.get_time();
  return !is_replacing_state_;
}

void Replica::handle_message(NodeId sender, const Append& message) {
  if (!accept_leader(sender, message.term)) {
    return;
  }
  raise_epoch(message.epoch);
  if (host_.is_cache_exhausted && !message.run.entries.empty()) {
    COVER_BRANCH("follower_cache_exhausted");
    return;
  }
  AppendReply reply{.shard = shard_,
                    .term = message.term,
                    .epoch = message.epoch,
                    .view_index = message.view_index};
  const LogIndex previous_index = message.run.previous.index;
  bool has_new_entries = false;
  if (const std::optional<LogIndex> last_index = state.merge_run(message.run, has_new_entries)) {
    const LogIndex commit_index = std::min(message.commit_index, *last_index);
    if (has_new_entries) {
      host_.group_commit.append_record(WalEntries{shard_, commit_index, message.run});
    }
    announced_commit_index_ = std::max(announced_commit_index_, commit_index);
    announced_replicated_index_ = message.replicated_index;
    if (state.has_pending_view() || state.get_trust() != Trust::Verified) {
      commit_entries(commit_index, message.view_index);
    }
    if (commit_index >= state.get_commit_index() + ShardState::apply_batch_size) {
      apply_announced_entries();
    }
    reply.index = *last_index;
  } else {
    CHECK_INVARIANT(previous_index > state.get_commit_index(),
                    "the log of node {} differs from commit_index={} of shard={} after index={}",
                    sender, state.get_commit_index(), shard_, previous_index);
    const Log& log = state.log;
    reply.mismatch_index = previous_index;
    reply.index = previous_index > log.get_last_index()
                      ? log.get_last_index()
                      : std::max(log.get_first_index_of(log.get_position(previous_index).term) - 1,
                                 state.get_commit_index());
  }
  reply.trust = state.get_trust();
  reply.condition = integrity.get_condition();
  if (IS_MUTATED("raft_acknowledge_before_sync")) {
    host_.send_to_peer(sender, reply);
  } else if (message.needs_reply || reply.mismatch_index != 0) {
    host_.send_after_sync(sender, reply);
  }
}

void Replica::handle_message(NodeId sender, const AppendReply& message) {
  observe_term(message.term);
  if (leader_ && message.term == get_term()) {
    leader_->handle_append_reply(sender, message);
  }
}

void Replica::handle_message(NodeId sender, const VoteRequest& message) {
  if (leader_ && message.is_pre_vote) {
    leader_->contact_node(sender);
  }
  if (!is_replacing_state_) {
    election_.handle_request(sender, message);
  }
}

void Replica::handle_message(NodeId sender, const VoteReply& message) {
  election_.handle_reply(sender, message);
}

void Replica::handle_message(NodeId sender, const SnapshotChunk& message) {
  if (!accept_leader(sender, message.term)) {
    return;
  }
  if (message.sequence == 1 &&
      (!snapshot_receiver_ || snapshot_receiver_->get_transfer_id() < message.transfer_id)) {
    snapshot_receiver_ = std::make_unique<SnapshotReceiver>(host_, *this, sender, message);
  }
  if (!snapshot_receiver_ || snapshot_receiver_->get_transfer_id() != message.transfer_id) {
    host_.send_to_peer(sender, SnapshotReply{shard_, message.term, message.transfer_id, 0});
  } else if (snapshot_receiver_->handle_chunk(message)) {
    snapshot_receiver_.reset();
  }
}

void Replica::handle_message(NodeId sender, const SnapshotReply& message) {
  if (leader_ && message.term == get_term()) {
    leader_->handle_snapshot_reply(sender, message);
  }
}

KeyRange Replica::get_stale_range() const {
  return {get_generation_prefix(shard_, 0), get_generation_prefix(shard_, state.get_generation())};
}

std::string Replica::open_generation() {
  next_generation_ = host_.store.allocate_generation(state.get_generation());
  return get_generation_prefix(shard_, next_generation_);
}

void Replica::replace_state(StoreBatch batch, ShardMetadata metadata) {
  is_replacing_state_ = true;
  metadata.generation = next_generation_;
  encode_fields(batch.pairs, StorePair{get_shard_metadata_key(shard_), encode_to_string(metadata)});
  COVER_BRANCH("snapshot_metadata_write");
  host_.store.write_batch(std::move(batch), [this, metadata = std::move(metadata)] {
    COVER_BRANCH("snapshot_installed");
    state.install_metadata(metadata);
    announced_commit_index_ = 0;
    checkpoint_index = metadata.position.index;
    // A checkpoint in progress may add cells to the old generation, so its end deletes them again.
    host_.store.write_batch({.deleted_ranges = {get_stale_range()}}, [] {});
    has_stale_generation = true;
    is_replacing_state_ = false;
  });
}

void Replica::handle_message(NodeId sender, const ShardSignal& message) {
  const bool is_from_leader = message.term == get_term() && sender == leader_node_;
  switch (message.kind) {
    case SignalKind::ReportTerm:
      observe_term(message.term);
      break;
    case SignalKind::Campaign:
      if (is_from_leader && election_.is_eligible()) {
        COVER_BRANCH("leadership_transfer");
        election_.start_election();
      }
      break;
    case SignalKind::Resign:
      if (is_from_leader) {
        forget_leader();
      }
      break;
    default:
      retire_replica(message);
  }
}

// The exclusion is durable before the data goes, so the empty replica never counts as intact.
void Replica::retire_replica(const ShardSignal& message) {
  if (is_placed_ || is_dormant() || is_replacing_state_ || leader_ ||
      state.get_last_view().position > Position{message.term, message.index}) {
    return;
  }
  observe_term(message.term);
  HardState hard_state = state.get_hard_state();
  if (message.kind == SignalKind::Retire) {
    hard_state.is_excluded = true;
    hard_state.verified_boot_id = BootId::None;
    hard_state.removal_view =
        std::max(hard_state.removal_view, Position{message.term, message.index});
    state.set_hard_state(hard_state);
    election_.stop_campaign();
    host_.send_after_sync(host_.node_id,
                          ShardSignal{shard_, message.term, SignalKind::Erase, message.index});
  } else if (hard_state.is_excluded) {
    COVER_BRANCH("V5_replica_retired");
    spdlog::info("node {} erases its replica of shard {}", host_.node_id, shard_);
    snapshot_receiver_.reset();
    leader_node_ = NodeId::None;
    state.witness = {};
    open_generation();
    replace_state({}, {.control_state = ControlState().encode_state()});
  }
}

void Replica::handle_message(NodeId /*sender*/, const StaleRecord& message) {
  if (leader_ && message.term == get_term()) {
    leader_->get_service().cancel_stale_record(message.id);
  }
}

void Replica::handle_message(NodeId /*sender*/, const StoredIndexes& message) {
  state.raise_stored_indexes(message.members);
}

void Replica::handle_request(ConnectionId connection, const ClientRequest& request,
                             std::string_view encoded_request) {
  const bool is_for_any_replica =
      request.kind == RequestKind::Witness || request.kind == RequestKind::Probe;
  if (!is_for_any_replica && leader_ &&
      (request.term == get_term() || IS_MUTATED("R1_serve_any_term"))) {
    leader_->get_service().handle_request(connection, request, encoded_request);
    return;
  }
  ClientReply reply{.kind = ReplyKind::ProbeAnswer,
                    .shard = shard_,
                    .tag = request.tag,
                    .term = get_term(),
                    .view = state.get_last_view().position,
                    .trust = state.get_trust()};
  if (!is_for_any_replica) {
    host_.send_shard_info(connection, shard_);
    reply.kind = ReplyKind::NotLeader;
  } else if (request.kind == RequestKind::Witness) {
    const SlowReason reason = record_request(request);
    ++host_.counters.witness_verdicts[to_integer(reason)];
    reply.kind = reason == SlowReason::None ? ReplyKind::Accepted : ReplyKind::Rejected;
  }
  if (reply.kind == ReplyKind::Accepted) {
    reply.time_ms = state.witness.get_records().find_item(request.id)->time_ms;
    host_.group_commit.send_after_sync(connection, reply);
  } else {
    host_.transport.send_message(connection, reply);
  }
}

void Replica::handle_peer_change(NodeId node) {
  if (leader_) {
    leader_->handle_peer_change(node);
  } else if (node == leader_node_ && !host_.get_peer(node).is_alive) {
    forget_leader();
  }
}

void Replica::report_stale_records() {
  std::vector<RequestId> resolved_ids;
  for (const auto& [id, record] : state.witness.get_records().get_items()) {
    if (record.report_time > host_.get_time()) {
      continue;
    }
    if (state.get_committed().find_request(id).state != RequestState::New ||
        IS_MUTATED("S4_drop_old_record")) {
      resolved_ids.push_back(id);
    } else if (leader_node_ != NodeId::None && !leader_) {
      host_.send_to_peer(leader_node_, StaleRecord{shard_, get_term(), id});
    }
  }
  for (const RequestId& id : resolved_ids) {
    state.witness.drop_record(id);
  }
}

void Replica::run_timers() {
  const Instant now = host_.get_time();
  if (leader_) {
    if (!leader_->run_timers()) {
      COVER_BRANCH("check_quorum_failed");
      forget_leader();
    }
  } else if (leader_node_ != NodeId::None) {
    if (const PeerState& peer = host_.get_peer(leader_node_);
        !peer.is_alive ||
        now - leader_contact_time_ > host_.get_shard_timeout() + peer.timeout_extension) {
      forget_leader();
    }
  } else if (is_dormant()) {
    return;
  } else {
    election_.run_timers();
  }
  if (announced_commit_index_ > state.get_commit_index() &&
      now - leader_contact_time_ >= host_.settings.tick_interval) {
    apply_announced_entries();  // The batch will not fill soon.
  }
  if (now >= next_background_time_) {
    next_background_time_ = now + host_.add_jitter(host_.settings.witness_report_delay / 2);
    apply_announced_entries();
    report_stale_records();
  }
}

}  // namespace tandemkv
