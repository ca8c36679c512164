#include "raft/raft.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/instrumentation.h"

namespace tandemkv {

void Raft::vouch_for_disk() {
  state_.vouch_for_disk();
  election_.restart_timer();
}

void Raft::set_initial_trust(Trust trust) {
  CHECK_INVARIANT(state_.get_term() == Term::None, "shard={} is already in term={}",
                  state_.get_shard(), state_.get_term());
  state_.set_trust(trust);
  election_.schedule_first_campaign();
}

// As after a transfer, no pre-vote is needed: no leader precedes the next term.
void Raft::start_child(bool is_parent_leader) {
  election_.stop_campaign();
  if (is_parent_leader && election_.is_eligible()) {
    election_.start_election();
  }
}

// The store may have kept entries whose term the WAL has lost, even without a sign of damage. The
// replica would otherwise follow a leader of an earlier term.
void Raft::finish_recovery() {
  state_.exclude_if_wal_lacks_entries();
  if (const Term term = state_.get_log().get_last_position().term; term > state_.get_term()) {
    election_.enter_term(term);
  } else if (term < state_.get_term()) {
    election_.stop_campaign();  // The election of its term may be about to succeed.
  }
  if (state_.get_trust() == Trust::Verified && !state_.has_expiring_marker()) {
    state_.set_trust(Trust::Verified);  // This start has replaced the marker of an earlier release.
  }
}

void Raft::exclude_damaged_disk() {
  HardState hard_state = state_.get_hard_state();
  hard_state.is_excluded = true;
  hard_state.is_damaged = true;
  hard_state.is_exclusion_revocable = false;
  state_.set_hard_state(hard_state);
}

void Raft::exclude_old_disk() {
  HardState hard_state = state_.get_hard_state();
  hard_state.is_exclusion_revocable |= !hard_state.is_excluded;
  hard_state.is_excluded = true;
  hard_state.is_damaged = true;
  state_.set_hard_state(hard_state);
}

void Raft::discard_entries(LogIndex index, View applied_view) {
  if (leader_) {
    leader_->announce_resignation();
    step_down();
  }
  election_.stop_campaign();
  state_.discard_entries(index, std::move(applied_view));
}

RaftEvents Raft::observe_term(Term term) {
  if (term <= state_.get_term()) {
    return {};
  }
  const bool was_leader = step_down();
  election_.enter_term(term);
  return {.has_lost_leadership = was_leader};
}

bool Raft::step_down() {
  state_.set_leader_node(NodeId::None);
  if (!leader_) {
    return false;
  }
  spdlog::info("node {} stops leading shard {} in term {}", environment_.node_id,
               state_.get_shard(), state_.get_term());
  leader_->resign_leadership();
  leader_.reset();
  return true;
}

void Raft::forget_leader() {
  step_down();
  election_.restart_timer();
  election_.run_timers();
}

// Only a fault beyond V2's limit causes this, such as a false vouch. The log may hold the last copy
// of acknowledged writes, and the node's other shards are not affected.
bool Raft::reject_leader(NodeId leader, Term term) {
  spdlog::error(
      "node {} leads shard {} in term {} with a log that contradicts that of node {}, which has "
      "commit_index={}; this replica keeps its log and does not follow; see `tandemkv status`",
      leader, state_.get_shard(), term, environment_.node_id, state_.get_commit_index());
  state_.record_log_conflict(leader, term);
  return step_down();
}

bool Raft::accept_snapshot_log(NodeId sender, Term term, const std::vector<Position>& term_starts,
                               LogIndex last_index) {
  const LogIndex index = std::min(state_.get_commit_index(), last_index);
  if (state_.get_log().find_common_index(term_starts, index) == index) {
    return true;
  }
  reject_leader(sender, term);
  return false;
}

RaftEvents Raft::handle_leader_contact(NodeId sender, Term term) {
  if (term < state_.get_term()) {
    environment_.peers.send_message(
        sender, AppendReply{.shard = state_.get_shard(), .term = state_.get_term()});
    return {};
  }
  const RaftEvents events = observe_term(term);
  if (state_.has_log_conflict(term)) [[unlikely]] {
    return events;
  }
  if (leader_) [[unlikely]] {
    return {.has_lost_leadership = reject_leader(sender, term)};
  }
  if (state_.get_leader_node() != sender) {
    state_.set_leader_node(sender);
    election_.stop_campaign();
  }
  leader_contact_time_ = environment_.clock.get_time();
  return events;
}

MergeResult Raft::receive_run(NodeId sender, EntryRun run, LogIndex& commit_index) {
  const MergeResult result = state_.merge_run(run);
  if (result.bad_index != 0) [[unlikely]] {
    COVER_BRANCH("L4_entry_refused");
    state_.report_bad_entry(result.bad_index, fmt::format("a message from node {}", sender));
  }
  // Entries beyond the run may be left from an earlier term.
  commit_index = std::min(commit_index, result.last_index.value_or(0));
  if (result.has_new_entries) {
    environment_.group_commit.reserve_record(run.entries.size());
    environment_.group_commit.append_record(WalEntries{state_.get_shard(), commit_index, run});
  }
  return result;
}

RaftEvents Raft::handle_message(NodeId sender, const Append& message, bool has_capacity) {
  RaftEvents events = handle_leader_contact(sender, message.term);
  if (!is_following(message.term)) {
    return events;
  }
  state_.raise_epoch(message.epoch);
  if (message.view_boot_id != BootId::None &&
      message.view_boot_id == environment_.peers.get_own_state().boot_id) [[unlikely]] {
    state_.confirm_view({message.term, message.view_index});
  }
  if (!has_capacity && !message.run.entries.empty()) {
    COVER_BRANCH("follower_cache_exhausted");
    return events;
  }
  AppendReply reply{.shard = message.shard,
                    .term = message.term,
                    .epoch = message.epoch,
                    .view_index = message.view_index,
                    .condition = state_.get_condition()};
  LogIndex commit_index = message.commit_index;
  if (const MergeResult result = receive_run(sender, message.run, commit_index);
      result.last_index) {
    announced_replicated_index_ = message.replicated_index;
    events.has_committed = state_.commit_entries(commit_index);
    state_.verify_by_view(message.view_index);
    reply.index = *result.last_index;
    reply.bad_index = result.bad_index;
  } else {
    reply.mismatch_index = message.run.previous.index;
    if (reply.mismatch_index <= state_.get_commit_index()) {
      reject_leader(sender, message.term);
      return events;
    }
    reply.index = find_retry_index(reply.mismatch_index);
  }
  if (!message.pending_view.empty()) [[unlikely]] {
    if (std::optional<View> view = verify_view_entry(message.shard, message.pending_view)) {
      state_.record_announced_view(std::move(*view));
    } else {
      state_.report_bad_entry(message.view_index, fmt::format("a message from node {}", sender));
      reply.view_index = 0;  // V10: the reply must not count as one that follows this view.
      reply.bad_index = message.view_index;
    }
  }
  reply.trust = state_.get_trust();
  if (message.sequence != 0 && reply == make_plain_reply(message, reply.index)) {
    environment_.peers.confirm_append(sender, message.sequence, message.is_awaited);
  } else if (message.needs_reply || reply.mismatch_index != 0) {
    environment_.peers.send_after_sync(sender, reply);
  }
  return events;
}

// Skips the whole conflicting term, so that the leader needs one probe per term and not per entry.
LogIndex Raft::find_retry_index(LogIndex mismatch_index) const {
  const Log& log = state_.get_log();
  if (mismatch_index > log.get_last_index()) {
    return log.get_last_index();
  }
  return std::max(log.get_first_index_of(log.get_position(mismatch_index).term) - 1,
                  state_.get_commit_index());
}

RaftEvents Raft::handle_message(NodeId sender, const AppendReply& message) {
  return leader_ && message.term == state_.get_term()
             ? leader_->handle_append_reply(sender, message)
             : observe_term(message.term);
}

RaftEvents Raft::handle_message(NodeId sender, const VoteRequest& message) {
  if (leader_ && message.is_pre_vote) {
    leader_->contact_node(sender);
  }
  if (state_.is_frozen() || election_.is_suspended_for(message.voters) ||
      state_.get_log_conflicts().contains(sender)) {
    return {};
  }
  // An entry of a later term shows that the known leader is deposed. If that leader's followers are
  // old disks, nothing else tells it, and they would ignore every pre-vote.
  const Term proven_term =
      state_.get_leader_node() != NodeId::None ? message.last_entry.term : Term::None;
  const RaftEvents events = observe_term(message.is_pre_vote ? proven_term : message.term);
  election_.handle_request(sender, message);
  return events;
}

RaftEvents Raft::handle_message(NodeId sender, const VoteReply& message) {
  if (!message.is_granted) {
    return observe_term(message.term);
  }
  std::optional<std::vector<Vote>> votes = election_.handle_granted_vote(sender, message);
  if (!votes) {
    return {};
  }
  CHECK_INVARIANT(!leader_, "shard={} was won twice in term={}", message.shard, message.term);
  spdlog::info("node {} leads shard {} in term {}", environment_.node_id, message.shard,
               message.term);
  ++environment_.counters.won_elections;
  state_.set_leader_node(environment_.node_id);
  leader_ = std::make_unique<RaftLeader>(environment_, state_, std::move(*votes));
  return {.has_won_election = true};
}

// F4. This has the effect of a delayed Append whose reply is lost.
RaftEvents Raft::handle_message(NodeId sender, const MissingEntries& message) {
  if (LogIndex commit_index = state_.get_commit_index();
      is_following(message.run.term) && !leader_ &&
      receive_run(sender, message.run, commit_index).has_new_entries) {
    COVER_BRANCH("F4_entries_received");
  }
  return {};
}

RaftEvents Raft::handle_message(NodeId sender, const ShardSignal& message) {
  const bool is_from_leader =
      message.term == state_.get_term() && sender == state_.get_leader_node();
  switch (message.kind) {
    case SignalKind::ReportTerm:
      return observe_term(message.term);
    case SignalKind::Campaign:
      if (is_from_leader && election_.is_eligible() && election_.start_election()) {
        COVER_BRANCH("leadership_transfer");
        ++environment_.counters.transfers;
      }
      break;
    case SignalKind::Resign:
      if (is_from_leader) {
        forget_leader();
      }
      break;
    case SignalKind::Retire:
    case SignalKind::Erase:
      return handle_removal(message);
  }
  return {};
}

// The exclusion is durable before the data goes, so the empty replica never counts as intact.
void Raft::start_erasure(HardState hard_state, Position removal_view) {
  hard_state.is_excluded = true;
  hard_state.is_exclusion_revocable = false;
  hard_state.verified_boot_id = BootId::None;
  state_.set_hard_state(hard_state);
  election_.stop_campaign();
  environment_.peers.send_after_sync(
      environment_.node_id,
      ShardSignal{state_.get_shard(), removal_view.term, SignalKind::Erase, removal_view.index});
}

void Raft::discard_conflicting_log() { start_erasure(state_.get_hard_state(), {}); }

RaftEvents Raft::handle_removal(const ShardSignal& message) {
  const Position removal_view{message.term, message.index};
  const bool is_due = removal_view.is_set() ? !state_.is_placed(environment_.node_id) &&
                                                  state_.get_last_view().position <= removal_view
                                            : !state_.get_log_conflicts().empty();
  if (!is_due || state_.is_inactive() || state_.is_frozen() || leader_) {
    return {};
  }
  RaftEvents events = observe_term(message.term);
  HardState hard_state = state_.get_hard_state();
  if (message.kind == SignalKind::Retire) {
    hard_state.removal_view = std::max(hard_state.removal_view, removal_view);
    start_erasure(hard_state, removal_view);
  } else if (hard_state.is_excluded) {
    state_.set_leader_node(NodeId::None);
    events.has_retired = true;
  }
  return events;
}

RaftEvents Raft::handle_message(NodeId /*sender*/, const StoredIndexes& message) {
  state_.raise_stored_indexes(message.members);
  return {};
}

void Raft::handle_peer_change(NodeId node) {
  if (leader_) {
    leader_->handle_peer_change(node);
  } else if (node == state_.get_leader_node()) {
    leader_contact_time_ = environment_.clock.get_time();
    if (!environment_.peers.get_peer(node).is_alive) {
      forget_leader();
    }
  }
}

RaftEvents Raft::run_timers() {
  if (leader_) {
    const RaftEvents events = leader_->run_timers();
    if (events.has_lost_leadership) {
      forget_leader();
    }
    return events;
  }
  if (const NodeId leader_node = state_.get_leader_node(); leader_node != NodeId::None) {
    const PeerState& peer = environment_.peers.get_peer(leader_node);
    if (!peer.is_alive || environment_.clock.get_time() - leader_contact_time_ >
                              environment_.settings.get_shard_timeout() + peer.timeout_extension) {
      forget_leader();
    }
  } else if (!state_.is_inactive()) {
    election_.run_timers();
  }
  return {};
}

}  // namespace tandemkv
