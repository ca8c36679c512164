#include "replication/leader.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "common/keys.h"

namespace tandemkv {

Leader::Leader(ReplicaHost& host, Replica& replica)
    : host_(host),
      replica_(replica),
      state_(replica.state),
      term_(replica.get_term()),
      first_index_(state_.log.get_last_index() + 1),
      flushed_index_(state_.log.get_last_index()),
      executor_(host, replica),
      service_(host, replica, *this, executor_),
      maintenance_(host, replica, executor_),
      start_time_(host.get_time()) {
  update_links();
}

void Leader::start_failover(const std::vector<Vote>& votes) {
  replay_.emplace(host_, replica_, executor_, votes);
  Epoch epoch = state_.get_hard_state().epoch;
  if (!IS_MUTATED("E3_ignore_entry_epochs")) {
    epoch = std::max({epoch, executor_.get_latest().get_entry_epoch(), replay_->get_epoch()});
  }
  for (const Vote& vote : votes) {
    epoch = std::max(epoch, vote.epoch);
  }
  served_epoch_ = IS_MUTATED("E3_keep_epoch") ? epoch : get_successor(epoch);
  propose_epoch(served_epoch_);
  // Every Append carries the epoch, so the quorum that commits the view also confirms the epoch.
  replay_->replay_requests([this] {
    COVER_BRANCH("F3_view_appended");
    append_view(state_.get_last_view().members);
    first_view_index_ = state_.log.get_last_index();
  });
  flush_log();
}

void Leader::resign_leadership() {
  // The entries stay in the log, so without them the WAL would have a gap that ends recovery.
  if (!IS_MUTATED("raft_resign_without_wal_write")) {
    state_.write_entries(flushed_index_ + 1);
  }
  service_.interrupt_requests();
  for (const FollowerLink& link : links_) {
    if (link.node != host_.node_id && replica_.get_term() == term_) {
      host_.send_to_peer(link.node, ShardSignal{replica_.get_shard(), term_, SignalKind::Resign});
    }
  }
}

FollowerLink* Leader::find_link(NodeId node) {
  const auto link = absl::c_find_if(links_, [&](const auto& other) { return other.node == node; });
  return link == links_.end() ? nullptr : &*link;
}

bool Leader::is_sending_snapshot() const {
  return std::ranges::any_of(links_, &FollowerLink::is_sending_snapshot);
}

bool Leader::is_snapshot_urgent(NodeId receiver) const {
  QuorumCounter counter;
  std::vector<NodeId> outdated_nodes;
  for (const FollowerLink& link : links_) {
    if (!link.is_voter || (link.node != host_.node_id && !link.is_responsive())) {
      continue;
    }
    if (link.needs_snapshot()) {
      outdated_nodes.push_back(link.node);
    } else {
      counter.add_voter(link.trust);
    }
  }
  // The hash spreads the urgent transfers of different shards over the outdated nodes.
  const auto get_rank = [&](NodeId node) {
    return hash_bytes(fmt::format("{} {}", replica_.get_shard(), node));
  };
  return !counter.has_quorum(voter_count_) && !outdated_nodes.empty() &&
         std::ranges::min(outdated_nodes, {}, get_rank) == receiver;
}

Append Leader::make_header() const {
  return {.shard = replica_.get_shard(),
          .term = term_,
          .epoch = state_.get_hard_state().epoch,
          .commit_index = state_.get_commit_index(),
          .replicated_index = replicated_index_,
          .view_index = state_.get_last_view().position.index};
}

LogIndex Leader::get_send_limit() const {
  if (!throttle_) {
    return flushed_index_;
  }
  const std::chrono::duration<double> elapsed = host_.get_time() - throttle_->start_time;
  const double entry_count = elapsed.count() * static_cast<double>(throttle_->entries_per_second);
  return std::min(flushed_index_, throttle_->start_index + static_cast<LogIndex>(entry_count));
}

void Leader::acknowledge_own_log() {
  host_.send_after_sync(
      host_.node_id,
      AppendReply{replica_.get_shard(), term_, state_.get_hard_state().epoch, state_.get_trust(),
                  flushed_index_, 0, state_.get_last_view().position.index});
}

void Leader::flush_log() {
  const bool has_new_entries = flushed_index_ < state_.log.get_last_index();
  Append header = make_header();
  const bool has_new_epoch = std::exchange(sent_epoch_, header.epoch) != header.epoch;
  if (has_new_entries || has_new_epoch) {
    state_.write_entries(flushed_index_ + 1);
    flushed_index_ = state_.log.get_last_index();
    acknowledge_own_log();
  }
  const LogIndex send_limit = get_send_limit();
  for (FollowerLink& link : links_) {
    if (link.node != host_.node_id) {
      link.send_entries(header, send_limit, has_new_epoch);
      link.send_commit_index(header);
    }
  }
}

void Leader::expedite_commit(LogIndex index) {
  if (index > flushed_index_ && !replica_.has_urgent_flush) {
    host_.schedule_flush(replica_, true);
  }
}

bool Leader::admit_epoch(Epoch epoch) {
  if (epoch > confirmed_epoch_ && !IS_MUTATED("E2_serve_any_epoch")) {
    COVER_BRANCH("E2_request_waits");
    propose_epoch(epoch);
    return false;
  }
  if (!IS_MUTATED("E1_keep_election_epoch")) {
    served_epoch_ = std::max(served_epoch_, epoch);
  }
  return true;
}

void Leader::propose_epoch(Epoch epoch) {
  if (epoch > state_.get_hard_state().epoch) {
    replica_.raise_epoch(epoch);
    host_.schedule_flush(replica_, true);
  }
}

// V2. An unverified voter may have forgotten a vote in a later term. That vote cannot count any
// more if every voter has answered in this term since the voter's boot. So after a power loss, a
// shard does not wait for the snapshots of a minority.
Trust Leader::get_trust(const FollowerLink& link) const {
  const View& view = state_.get_last_view();
  const auto has_answered = [&](const FollowerLink& other) {
    return !other.is_voter || other.view_index == view.position.index ||
           IS_MUTATED("V2_commit_without_answers");
  };
  if (link.trust == Trust::Unverified && link.match_index >= view.position.index &&
      view.find_member(link.node)->boot_id == link.boot_id &&
      absl::c_all_of(links_, has_answered)) {
    return Trust::Verified;
  }
  return link.trust;
}

template <typename Value>
Value Leader::get_quorum_value(Value FollowerLink::*field, Value current) const {
  for (const FollowerLink& candidate : links_) {
    if (candidate.*field <= current) {
      continue;
    }
    QuorumCounter counter;
    for (const FollowerLink& link : links_) {
      if (link.is_voter && link.*field >= candidate.*field) {
        counter.add_voter(get_trust(link));
      }
    }
    current = counter.has_quorum(voter_count_) ? candidate.*field : current;
  }
  return current;
}

void Leader::handle_append_reply(NodeId sender, const AppendReply& reply) {
  FollowerLink* const link = find_link(sender);
  if (link == nullptr) {
    return;
  }
  link->handle_reply(reply);
  if (sender != host_.node_id && link->has_unsent_work(flushed_index_)) {
    Append header = make_header();
    link->send_entries(header, get_send_limit(), false);
  }
  const Epoch epoch = get_quorum_value(&FollowerLink::epoch, confirmed_epoch_);
  const bool has_new_epoch = std::exchange(confirmed_epoch_, epoch) != epoch;
  advance_commit();
  if (has_new_epoch) {
    service_.admit_requests();
  }
  continue_transfer();
}

void Leader::advance_commit() {
  const LogIndex old_commit_index = state_.get_commit_index();
  const LogIndex index = get_quorum_value(&FollowerLink::match_index, old_commit_index);
  if (index > old_commit_index && (index >= first_index_ || IS_MUTATED("raft_commit_old_term"))) {
    const bool had_pending_view = state_.has_pending_view();
    replica_.commit_entries(index, state_.get_last_view().position.index);
    executor_.release_entries(old_commit_index);
    if (announced_index_ > old_commit_index && !replica_.has_scheduled_flush) {
      host_.schedule_flush(replica_, false);
    }
    service_.handle_commit();
    if (had_pending_view && !state_.has_pending_view()) {
      acknowledge_own_log();  // It may have become verified.
      host_.schedule_flush(replica_, true);
      service_.admit_requests();
    }
  }
  replicated_index_ = state_.get_commit_index();
  for (const FollowerLink& link : links_) {
    replicated_index_ = std::min(replicated_index_, link.match_index);
  }
  if (replicated_index_ >= state_.log.get_base_index() + ShardState::apply_batch_size) {
    state_.log.trim_through(replicated_index_);
  }
}

void Leader::handle_snapshot_reply(NodeId sender, const SnapshotReply& reply) {
  if (FollowerLink* link = find_link(sender)) {
    link->handle_snapshot_reply(reply);
  }
}

void Leader::handle_written_cells(std::string_view pairs) {
  for (FollowerLink& link : links_) {
    link.handle_written_cells(pairs);
  }
}

void Leader::handle_peer_change(NodeId node) {
  if (FollowerLink* link = find_link(node)) {
    link->handle_peer_change();
    contact_node(node);
  }
}

void Leader::contact_node(NodeId node) {
  if (FollowerLink* link = find_link(node)) {
    Append header = make_header();
    link->send_entries(header, get_send_limit(), true);
  } else if (is_serving() && !state_.has_pending_view()) {
    host_.send_to_peer(node, ShardSignal{replica_.get_shard(), term_, SignalKind::Retire,
                                         state_.get_committed_view().position.index});
  }
}

bool Leader::run_timers() {
  const Instant now = host_.get_time();
  if (throttle_ && now >= throttle_->end_time) {
    throttle_.reset();
  }
  if (is_paused_by_operator_ && now >= pause_end_time_) {
    pause_writes(Duration(0));
  }
  Append header = make_header();
  std::size_t alive_count = 0;
  for (FollowerLink& link : links_) {
    const bool is_own = link.node == host_.node_id;
    if (!is_own) {
      link.send_entries(header, get_send_limit(), link.run_timers(header.epoch));
      link.send_commit_index(header);
    }
    // A slow disk is no reason to resign: a successor would need the same followers.
    alive_count += link.is_voter && host_.get_peer(link.node).is_alive ? 1 : 0;
  }
  state_.log.trim_through(replicated_index_);
  service_.run_timers();
  if (is_serving()) {
    if (!is_paused()) {
      reconcile_view();
      maintenance_.run_timers();
    }
    balance_leadership();
    announce_stored_indexes();
  }
  previous_tick_commit_index_ = state_.get_commit_index();
  // D2. Its failover may wait for a record or a snapshot that it cannot read. By now the others
  // have its log, so one of them can win.
  if (!is_serving() && replica_.integrity.has_damage() &&
      now - start_time_ > host_.get_shard_timeout()) {
    COVER_BRANCH("D2_damaged_leader_resigned");
    return false;
  }
  // A new leader's links may still be opening.
  return alive_count > voter_count_ / 2 || now - start_time_ < host_.get_retransmit_interval();
}

// V7. A lost message only leaves a follower with less evidence, so none is repeated.
void Leader::announce_stored_indexes() {
  if (host_.get_time() < next_announcement_time_) {
    return;
  }
  StoredIndexes message{replica_.get_shard()};
  for (const FollowerLink& link : links_) {
    message.members.push_back({link.node, std::min(link.match_index, state_.get_commit_index())});
  }
  if (!state_.raise_stored_indexes(message.members)) {
    return;
  }
  next_announcement_time_ = host_.get_time() + host_.settings.failure_timeout;
  message.members = state_.get_hard_state().stored_indexes;
  for (const FollowerLink& link : links_) {
    if (link.node != host_.node_id) {
      host_.send_to_peer(link.node, message);
    }
  }
}

void Leader::pause_writes(Duration duration) {
  is_paused_by_operator_ = duration > Duration(0);
  pause_end_time_ = host_.get_time() + duration;
  service_.admit_requests();
}

void Leader::throttle_replication(std::uint64_t entries_per_second, Duration duration) {
  const Instant now = host_.get_time();
  throttle_ = Throttle{entries_per_second, get_send_limit(), now, now + duration};
}

LogIndex Leader::append_marker(std::string_view label) {
  executor_.append_entry({.kind = EntryKind::Marker, .detail = label});
  expedite_commit(state_.log.get_last_index());
  return state_.log.get_last_index();
}

}  // namespace tandemkv
