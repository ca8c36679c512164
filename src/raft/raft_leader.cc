#include "raft/raft_leader.h"

#include <chrono>
#include <utility>

#include "common/check.h"
#include "common/instrumentation.h"
#include "raft/entry_checksum.h"
#include "raft/membership.h"
#include "raft/trimmed_entries.h"

namespace tandemkv {

RaftLeader::RaftLeader(const RaftEnvironment& environment, RaftState& state,
                       std::vector<Vote> votes)
    : environment_(environment),
      state_(state),
      term_(state.get_term()),
      first_index_(state.get_log().get_last_index() + 1),
      flushed_index_(first_index_ - 1),
      progress_(environment, state),
      votes_(std::move(votes)),
      start_time_(environment.clock.get_time()) {}

// Every Append carries the epoch, so the quorum that commits the view also confirms the epoch.
void RaftLeader::start_term(Epoch entry_epoch) {
  Epoch epoch = std::max(state_.get_hard_state().epoch, entry_epoch);
  for (const Vote& vote : std::exchange(votes_, {})) {
    epoch = std::max(epoch, vote.epoch);
  }
  served_epoch_ = get_successor(epoch);
  propose_epoch(served_epoch_);
}

void RaftLeader::append_first_view() {
  CHECK_INVARIANT(first_view_index_ == 0, "term={} already has first_view_index={}", term_,
                  first_view_index_);
  COVER_BRANCH("F3_view_appended");
  append_view(state_.get_last_view().members);
  first_view_index_ = state_.get_log().get_last_index();
}

void RaftLeader::append_view(std::vector<Member> members) {
  for (Member& member : members) {
    if (const PeerState& peer = environment_.peers.get_peer(member.node); peer.is_alive) {
      member.boot_id = peer.boot_id;
    }
  }
  const Position position{term_, state_.get_log().get_last_index() + 1};
  append_entry(encode_view_entry({position, state_.get_hard_state().epoch, std::move(members)}));
  progress_.follow_view();
  // A new link starts at the end of the log, which must therefore be flushed.
  is_flush_awaited_ = true;
  flush_log();
}

std::string_view RaftLeader::append_entry(std::string_view entry, std::string_view suffix) {
  environment_.flush_schedule.schedule_flush(state_.get_shard());
  return state_.create_entry(term_, entry, suffix);
}

void RaftLeader::send_to_followers(const auto& message) {
  for (const FollowerLink& link : progress_.get_links()) {
    if (link.node != environment_.node_id) {
      environment_.peers.send_message(link.node, message);
    }
  }
}

void RaftLeader::announce_resignation() {
  send_to_followers(ShardSignal{state_.get_shard(), term_, SignalKind::Resign});
}

void RaftLeader::resign_leadership() {
  // The entries stay in the log, so without them the WAL would have a gap that ends recovery.
  state_.write_entries(flushed_index_ + 1);
}

Append RaftLeader::make_header() const {
  const LogIndex view_index = state_.get_last_view().position.index;
  return {.shard = state_.get_shard(),
          .term = term_,
          .epoch = state_.get_hard_state().epoch,
          .commit_index = state_.get_commit_index(),
          .replicated_index = replicated_index_,
          .view_index = view_index,
          .pending_view = state_.has_pending_view() ? state_.get_log().get_entry(view_index)
                                                    : std::string_view(),
          .has_hash_mismatch = state_.has_unlogged_mismatch()};
}

LogIndex RaftLeader::get_send_limit() const {
  if (!throttle_) {
    return flushed_index_;
  }
  const std::chrono::duration<double> elapsed =
      environment_.clock.get_time() - throttle_->start_time;
  const double entry_count = elapsed.count() * static_cast<double>(throttle_->entries_per_second);
  return std::min(flushed_index_, throttle_->start_index + static_cast<LogIndex>(entry_count));
}

void RaftLeader::acknowledge_own_log(bool is_awaited) {
  environment_.peers.send_after_sync(
      environment_.node_id,
      AppendReply{.shard = state_.get_shard(),
                  .term = term_,
                  .epoch = state_.get_hard_state().epoch,
                  .trust = state_.get_trust(),
                  .index = flushed_index_,
                  .view_index = state_.get_last_view().position.index},
      is_awaited);
}

void RaftLeader::flush_log() {
  const LogIndex last_index = state_.get_log().get_last_index();
  Append header = make_header();
  const bool has_new_epoch = std::exchange(sent_epoch_, header.epoch) != header.epoch;
  if (fast_index_ > std::max(expedited_index_, state_.get_commit_index()) &&
      environment_.group_commit.is_stalled()) [[unlikely]] {
    COVER_BRANCH("S8_commit_replaces_fast_reply");
    is_flush_awaited_ = true;
  }
  header.is_awaited = std::exchange(is_flush_awaited_, false) || has_new_epoch;
  expedited_index_ = header.is_awaited ? last_index : expedited_index_;
  if (flushed_index_ < last_index || header.is_awaited) {
    state_.write_entries(std::exchange(flushed_index_, last_index) + 1);
    acknowledge_own_log(header.is_awaited);
  }
  const LogIndex limit = get_send_limit();
  for (FollowerLink& link : progress_.get_links()) {
    if (link.node != environment_.node_id) {
      link.send_entries(header, limit,
                        has_new_epoch || (header.is_awaited && link.may_delay_reply()));
      link.send_commit_index(header);
    }
  }
}

void RaftLeader::send_wal_runs(FollowerLink& link, std::span<const EntryRun> runs) {
  const PeerState& peer = environment_.peers.get_peer(link.node);
  Append header = make_header();
  LogIndex bad_index = 0;
  const bool is_contiguous =
      select_trimmed_entries(state_.get_log(), term_, link.get_next_index(), runs,
                             [&](const EntryRun& run, LogIndex last_index) {
                               header.run = run;
                               if (bad_index == 0) {
                                 bad_index = cut_run_at_bad_entry(header.shard, header.run);
                               }
                               if (bad_index != 0) {
                                 return;
                               }
                               COVER_BRANCH("W1_entries_sent");
                               link.send_run(peer, header, last_index);
                               link.wal_stream.record_sent_run(last_index);
                               environment_.counters.sent_wal_bytes += run.entries.size();
                             });
  if (bad_index != 0) {
    state_.report_bad_entry(bad_index, "its WAL");
  }
  if (!is_contiguous || bad_index != 0) {
    link.skip_wal_entries();
  }
  link.send_entries(header, get_send_limit(), false);
}

void RaftLeader::expedite_commit(LogIndex index) {
  if (index > std::max(expedited_index_, state_.get_commit_index())) {
    is_flush_awaited_ = true;
    environment_.flush_schedule.schedule_urgent_flush(state_.get_shard());
  }
}

void RaftLeader::expedite_commit_on_stall(LogIndex index) {
  fast_index_ = index;
  environment_.flush_schedule.schedule_flush_on_stall(state_.get_shard());
}

// A session that has seen a later leader of this shard carries an epoch that no quorum will confirm
// in this term.
bool RaftLeader::admit_epoch(Epoch epoch) {
  if (epoch > confirmed_epoch_) {
    COVER_BRANCH("E2_request_waits");
    propose_epoch(epoch);
    return false;
  }
  return true;
}

void RaftLeader::propose_epoch(Epoch epoch) {
  if (epoch > state_.get_hard_state().epoch) {
    state_.raise_epoch(epoch);
    environment_.flush_schedule.schedule_urgent_flush(state_.get_shard());
  }
}

RaftEvents RaftLeader::handle_append_reply(NodeId sender, const AppendReply& reply) {
  FollowerLink* const link = progress_.find_link(sender);
  if (link == nullptr) {
    return {};
  }
  link->handle_reply(reply);
  if (sender != environment_.node_id && link->has_unsent_work(flushed_index_)) {
    Append header = make_header();
    link->send_entries(header, get_send_limit(), false);
  }
  const Epoch epoch = progress_.get_quorum_epoch(confirmed_epoch_);
  RaftEvents events{.can_admit_more = std::exchange(confirmed_epoch_, epoch) != epoch};
  advance_commit(events);
  replicated_index_ = progress_.get_replicated_index();
  continue_transfer();
  return events;
}

void RaftLeader::advance_commit(RaftEvents& events) {
  const LogIndex old_commit_index = state_.get_commit_index();
  const LogIndex index = progress_.get_quorum_index(old_commit_index);
  // An entry of an earlier term can be on a majority and still be replaced (Raft, section 5.4.2).
  if (index == old_commit_index || index < first_index_) {
    return;
  }
  const bool had_pending_view = state_.has_pending_view();
  events.has_committed = state_.commit_entries(index);
  state_.verify_by_view(state_.get_last_view().position.index);
  if (announced_index_ > old_commit_index) {
    environment_.flush_schedule.schedule_flush(state_.get_shard());
  }
  if (had_pending_view && !state_.has_pending_view()) {
    acknowledge_own_log();  // It may have become verified.
    environment_.flush_schedule.schedule_urgent_flush(state_.get_shard());
    events.can_admit_more = true;
  }
}

void RaftLeader::handle_peer_change(NodeId node) {
  if (FollowerLink* link = progress_.find_link(node)) {
    link->handle_peer_change();
    contact_node(node);
  }
}

void RaftLeader::contact_node(NodeId node) {
  if (FollowerLink* link = progress_.find_link(node)) {
    Append header = make_header();
    link->send_entries(header, get_send_limit(), true);
  } else if (is_serving() && !state_.has_pending_view()) {
    environment_.peers.send_message(node, ShardSignal{state_.get_shard(), term_, SignalKind::Retire,
                                                      state_.get_committed_view().position.index});
  }
}

void RaftLeader::resume_link(NodeId node) {
  if (FollowerLink* link = progress_.find_link(node)) {
    Append header = make_header();
    link->send_entries(header, get_send_limit(), false);
  }
}

RaftEvents RaftLeader::run_timers() {
  const Instant now = environment_.clock.get_time();
  const bool was_paused = is_paused();
  if (throttle_ && now >= throttle_->end_time) {
    throttle_.reset();
  }
  is_paused_by_operator_ &= now < pause_end_time_;
  progress_.follow_disks();
  Append header = make_header();
  for (FollowerLink& link : progress_.get_links()) {
    if (link.node != environment_.node_id) {
      link.send_entries(header, get_send_limit(), link.run_timers(header.epoch));
      link.send_commit_index(header);
    } else if (link.trust == Trust::Unverified && state_.get_trust() == Trust::Verified) {
      acknowledge_own_log();  // V7: after a vouch, no new entry may follow that would do this.
    }
  }
  if (is_serving()) {
    if (auto members = is_paused() ? std::nullopt
                                   : plan_next_view(environment_, state_, progress_,
                                                    is_placement_current_, are_voters_frozen_)) {
      COVER_BRANCH("view_changed");
      append_view(std::move(*members));
    }
    if (transfer_target_ == NodeId::None) {
      hand_over_if_unfit();
    } else if (!end_failed_transfer()) {
      continue_transfer();
    }
    announce_stored_indexes();
  }
  progress_.record_tick();
  if (must_resign()) {
    announce_resignation();
    return {.has_lost_leadership = true};
  }
  return {.can_admit_more = was_paused && !is_paused()};
}

void RaftLeader::begin_resignation() {
  resignation_deadline_ = environment_.clock.get_time() + environment_.settings.failure_timeout;
  expedite_commit(state_.get_log().get_last_index());
}

bool RaftLeader::must_resign() const {
  const Duration age = environment_.clock.get_time() - start_time_;
  // D2. Its failover or its quorum may wait for a record or a snapshot that it cannot read. By now
  // the others have its log, so one of them can win.
  const auto is_needed_for_quorum = [&](const FollowerLink& link) {
    return progress_.is_snapshot_urgent(link.node);
  };
  if (is_damaged(state_.get_condition()) && age > environment_.settings.get_shard_timeout() &&
      (!is_serving() || std::ranges::any_of(progress_.get_links(), is_needed_for_quorum))) {
    COVER_BRANCH("D2_damaged_leader_resigned");
    return true;
  }
  if (resignation_deadline_ && (state_.get_commit_index() == state_.get_log().get_last_index() ||
                                environment_.clock.get_time() >= *resignation_deadline_)) {
    COVER_BRANCH("drained_leader_resigned");
    return true;
  }
  // H5. Its replay waits for a disk read, and a transfer needs a leader that serves.
  if (first_view_index_ == 0 && age > environment_.settings.get_idle_interval() &&
      progress_.has_fitter_voters()) {
    return true;
  }
  // A new leader's links may still be opening.
  if (!progress_.has_live_majority() && age >= environment_.settings.get_retransmit_interval()) {
    COVER_BRANCH("check_quorum_failed");
    return true;
  }
  return false;
}

// V7. A lost message only leaves a follower with less evidence, so none is repeated.
void RaftLeader::announce_stored_indexes() {
  const Instant now = environment_.clock.get_time();
  if (now < next_announcement_time_) {
    return;
  }
  std::vector<StoredIndex> members;
  for (const FollowerLink& link : progress_.get_links()) {
    members.push_back({link.node, std::min(link.match_index, state_.get_commit_index())});
  }
  if (state_.raise_stored_indexes(std::move(members))) {
    next_announcement_time_ = now + environment_.settings.failure_timeout;
    send_to_followers(StoredIndexes{state_.get_shard(), state_.get_hard_state().stored_indexes});
  }
}

bool RaftLeader::is_drained_without_successor() const {
  return state_.get_commit_index() == state_.get_log().get_last_index() &&
         !progress_.has_successor();
}

bool RaftLeader::is_surplus() const {
  const View& view = state_.get_last_view();
  return !view.has_voter(environment_.node_id) ||
         (is_placement_current_ && view.get_voter_count() > environment_.replica_count &&
          !state_.is_placed(environment_.node_id));
}

void RaftLeader::hand_over_if_unfit() {
  const FollowerLink* const own_link = progress_.find_link(environment_.node_id);
  if ((own_link != nullptr && own_link->is_suspended) ||
      environment_.peers.get_own_state().is_stopping || is_damaged(state_.get_condition())) {
    transfer_leadership(progress_.choose_successor());
  } else if (progress_.has_fitter_voters() && environment_.clock.get_time() >= next_yield_time_) {
    // A rebuild takes CPU time, so each successor could become short of it and end the rebuild too.
    const bool awaits_rebuild = environment_.peers.get_own_state().fitness == Fitness::ShortOfCpu &&
                                progress_.has_progressing_rebuild();
    if (const NodeId successor = progress_.choose_intact_successor();
        successor != NodeId::None && state_.is_fitter(successor) && !awaits_rebuild) {
      transfer_leadership(successor);
    }
  }
}

void RaftLeader::hand_over_to_intact_voter() {
  if (transfer_target_ == NodeId::None && environment_.clock.get_time() >= next_yield_time_) {
    transfer_leadership(progress_.choose_intact_successor());
  }
}

bool RaftLeader::can_transfer_to(NodeId target) const {
  const FollowerLink* link = progress_.find_link(target);
  return is_serving() && link != nullptr && target != environment_.node_id && link->is_voter &&
         !link->is_suspended && link->trust == Trust::Verified && link->is_responsive() &&
         !is_damaged(link->condition);
}

bool RaftLeader::transfer_leadership(NodeId target) {
  if (!can_transfer_to(target)) {
    return false;
  }
  transfer_target_ = target;
  // Writes that follow the deadline are lost if the signal to campaign arrives after all.
  transfer_deadline_ = environment_.clock.get_time() + environment_.settings.failure_timeout +
                       environment_.peers.get_peer(target).timeout_extension;
  expedite_commit(state_.get_log().get_last_index());
  continue_transfer();
  return true;
}

bool RaftLeader::end_failed_transfer() {
  const Instant now = environment_.clock.get_time();
  if (now < transfer_deadline_ && environment_.peers.get_peer(transfer_target_).is_alive) {
    return false;
  }
  COVER_BRANCH("leadership_transfer_failed");
  transfer_target_ = NodeId::None;
  next_yield_time_ = now + environment_.settings.get_idle_interval();
  return true;
}

void RaftLeader::continue_transfer() {
  if (transfer_target_ == NodeId::None) {
    return;
  }
  const LogIndex last_index = state_.get_log().get_last_index();
  const FollowerLink* link = progress_.find_link(transfer_target_);
  if (link != nullptr && state_.get_commit_index() == last_index &&
      link->match_index == last_index) {
    flush_log();  // Sends the commit index, so that the target has nothing to apply later.
    environment_.peers.send_message(transfer_target_,
                                    ShardSignal{state_.get_shard(), term_, SignalKind::Campaign});
  }
}

void RaftLeader::pause_writes(Duration duration) {
  is_paused_by_operator_ = duration > Duration(0);
  pause_end_time_ = environment_.clock.get_time() + duration;
}

void RaftLeader::throttle_replication(std::uint64_t entries_per_second, Duration duration) {
  const Instant now = environment_.clock.get_time();
  throttle_ = Throttle{entries_per_second, get_send_limit(), now, now + duration};
}

}  // namespace tandemkv
