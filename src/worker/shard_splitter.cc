#include "worker/shard_splitter.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// A round has the writes that arrived during the previous one, so rounds soon stop shrinking.
constexpr Duration short_round_duration = std::chrono::milliseconds(10);
constexpr std::size_t max_round_count = 8;
// Covers the wait for the locks of the moved keys.
constexpr Duration split_ready_duration = std::chrono::milliseconds(25);
constexpr Duration split_expectation_duration = std::chrono::milliseconds(200);
constexpr Duration max_split_backoff = std::chrono::seconds(5);

// SP6. A replica that has been running on its disk since a view before the split knows that it has
// promised nothing in the child. Only a split or a vouch verifies a replica without a view.
Trust get_empty_child_trust(const Replica& parent, NodeId node, BootId boot_id) {
  const View& view = parent.get_state().get_committed().get_view();
  const Member* const member = view.find_member(node);
  const bool is_boot_earlier =
      !view.position.is_set() || (member != nullptr && member->boot_id == boot_id);
  return std::min(parent.get_raft_state().get_trust(),
                  is_boot_earlier ? Trust::Verified : Trust::Unverified);
}

}  // namespace

Status ShardSplitter::prepare_split(Replica& replica) {
  const Instant now = environment_.clock.get_time();
  const ProgressTracker& progress = replica.get_raft_leader()->get_progress();
  Preparation& state = preparation_;
  if (state.round.shard != replica.get_shard() || state.round.term != replica.get_term() ||
      now > std::max(state.send_time, state.next_attempt_time) + max_split_backoff) {
    state = {.round = {replica.get_shard(), replica.get_term(), state.round.number},
             .send_time = now,
             .ready_end_time = now,
             .next_attempt_time = now};
  }
  for (const FollowerLink& link : progress.get_links()) {
    // The leader of an idle shard sends itself no replies.
    if (link.node == environment_.node_id
            ? is_damaged(progress.get_condition(link))
            : !progress.is_available(link) || progress.is_lagging(link) ||
                  link.is_receiving_snapshot()) {
      return make_error(ErrorCode::Conflict, "its replica on node {} is not healthy", link.node);
    }
  }
  if (!state.awaited_nodes.empty()) {
    if (now - state.send_time >= environment_.settings.get_retransmit_interval()) {
      send_round();
    }
  } else if (state.round_count >= max_round_count ||
             (state.round_count > 0 && now - state.round_time <= short_round_duration)) {
    state.round_count = 0;
    state.ready_end_time = now + split_ready_duration;
    // The caller may find an obstacle that lasts.
    state.backoff = std::clamp(2 * state.backoff, 2 * split_ready_duration, max_split_backoff);
    state.next_attempt_time = now + state.backoff;
  } else if (now >= state.next_attempt_time) {
    ++state.round_count;
    ++state.round.number;
    state.round_time = now;
    for (const FollowerLink& link : progress.get_links()) {
      state.awaited_nodes.insert(link.node);
    }
    send_round();
  }
  return now < state.ready_end_time
             ? Status{}
             : Status{ErrorCode::Conflict, "its replicas are writing it to their stores"};
}

void ShardSplitter::send_round() {
  preparation_.send_time = environment_.clock.get_time();
  for (const NodeId node : std::set(preparation_.awaited_nodes)) {
    if (node == environment_.node_id) {
      handle_message(node, preparation_.round);
    } else {
      environment_.peers.send_message(node, preparation_.round);
    }
  }
}

void ShardSplitter::handle_message(NodeId sender, const SplitRound& round) {
  const auto is_same_round = [&](const SplitRound& other) {
    return other.shard == round.shard && other.term == round.term && other.number == round.number;
  };
  const Replica* const replica = replicas_.find_replica(round.shard);
  if (round.is_reply) {
    if (is_same_round(preparation_.round)) {
      preparation_.awaited_nodes.erase(sender);
    }
  } else if (write_back_ && is_same_round(write_back_->round)) {
    write_back_->has_replied = false;
  } else if (replica != nullptr && replica->get_term() == round.term) {
    write_back_ = {.leader = sender, .round = round};
  }
}

bool ShardSplitter::continue_write_back() {
  WriteBack& work = *write_back_;
  Replica& replica = *replicas_.find_replica(work.round.shard);
  const Instant now = environment_.clock.get_time();
  if (replica.get_leader() == nullptr) {
    replica.apply_entries();
  }
  if (work.has_replied || replica.get_raft_state().is_frozen()) {
    return now < work.end_time;
  }
  work.end_time = now + split_expectation_duration;
  checkpointer_.pause_checkpoint(work.end_time);
  if (replica.get_cells().is_freezing()) {
    return true;
  }
  if (!std::exchange(work.has_started, true)) {
    COVER_BRANCH("SP2_write_back_started");
    replica.get_state().finish_effects();
    checkpointer_.freeze_replica(replica, [] {});
    return true;
  }
  const CacheAccount& account = environment_.cache_account;
  work.last_batch = work.last_batch != 0 ? work.last_batch : account.open_store_batch - 1;
  if (account.durable_store_batch >= work.last_batch) {
    work.has_replied = true;
    const SplitRound reply{work.round.shard, work.round.term, work.round.number, true};
    if (work.leader == environment_.node_id) {
      handle_message(work.leader, reply);
    } else {
      environment_.peers.send_message(work.leader, reply);
    }
  }
  return true;
}

// SP5. The WAL's cursor stays, so unlike a checkpoint this repeats no record. The metadata must not
// be ahead of the WAL, whose entries other replicas may need without a gap (W1).
bool ShardSplitter::continue_creation(Replica& parent, std::optional<Capture>& capture) {
  ShardState& state = parent.get_state();
  if (!state.has_unstored_children()) {
    return false;
  }
  if (parent.get_cells().is_freezing() || parent.get_raft_state().is_frozen()) {
    return true;
  }
  GroupCommit& group_commit = environment_.group_commit;
  if (!capture) {
    capture = {state.get_metadata(state.get_committed().encode_state()),
               group_commit.hasten_write()};
  }
  if (group_commit.is_durable(capture->wal_batch)) {
    COVER_BRANCH("SP5_write_back_started");
    state.finish_effects();
    checkpointer_.freeze_replica(
        parent, [] {}, std::exchange(capture, std::nullopt)->metadata);
  }
  return true;
}

bool ShardSplitter::prepare_snapshot(ShardId shard, const std::vector<KeyHash>& split_hashes) {
  replicas_.add_known_splits(split_hashes);
  const ShardTable& table = environment_.shards;
  if (table.get_split_hashes().size() < split_hashes.size()) {
    return false;
  }
  // Excluded replicas of the child could outnumber the others, without any loss of a disk.
  const Replica& parent = *replicas_.find_replica(shard);
  const Trust trust = get_empty_child_trust(parent, environment_.node_id,
                                            environment_.peers.get_own_state().boot_id);
  for (std::size_t count = parent.get_state().get_committed().get_split().split_hashes.size();
       count < split_hashes.size() && trust != Trust::Excluded; ++count) {
    const auto child = static_cast<ShardId>(to_integer(table.get_metadata_shard()) + count + 1);
    if (table.get_parent(child) == shard && replicas_.begin_creation(child)) {
      COVER_BRANCH("SP6_empty_child_created");
      replicas_.finish_creation(child).get_raft().set_initial_trust(trust);
      empty_child_batch_ = environment_.group_commit.hasten_write();
    }
  }
  return environment_.group_commit.is_durable(empty_child_batch_);
}

// SP10. A replica that is the only member of its view lacks a split only if its disk is old. The
// shard has since moved, so this replica never leads, but it may have the only cells of the child.
bool ShardSplitter::repeat_lost_splits(Replica& replica) {
  RaftState& raft = replica.get_raft().get_state();
  const Position last_entry = raft.get_log().get_last_position();
  if (environment_.replica_count > 1 || !last_entry.is_set() || raft.is_frozen() ||
      replica.get_leader() != nullptr || raft.get_last_view().members.size() != 1 ||
      !raft.get_last_view().has_voter(environment_.node_id)) {
    return true;
  }
  raft.commit_entries(last_entry.index);
  replica.apply_entries();
  if (replica.get_state().get_applied_index() < last_entry.index ||
      environment_.shards.get_split_count() < replicas_.get_known_splits().size()) {
    return false;
  }
  std::optional<SplitDetail> detail = find_lost_split(
      environment_.shards, replica.get_shard(), replica.get_state().get_committed().get_split());
  if (!detail) {
    return true;
  }
  detail->epoch = raft.get_hard_state().epoch;
  raft.create_entry(last_entry.term, encode_to_string(Entry{.kind = EntryKind::Split,
                                                            .detail = encode_to_string(*detail)}));
  raft.write_entries(last_entry.index + 1);
  return repeat_lost_splits(replica);
}

bool ShardSplitter::prepare_erasure(ShardId shard) {
  Replica* const replica = replicas_.find_replica(shard);
  return replica == nullptr || replica->get_raft_state().is_placed(environment_.node_id) ||
         (repeat_lost_splits(*replica) && !replica->get_state().has_unstored_children() &&
          prepare_snapshot(shard, replicas_.get_map().split_hashes));
}

void ShardSplitter::hold_vote_request(NodeId sender, VoteRequest request) {
  held_request_ = {sender, environment_.peers.get_peer(sender).boot_id, std::move(request)};
}

void ShardSplitter::run_pending_work() {
  const std::size_t split_count = environment_.shards.get_split_hashes().size();
  if (std::exchange(followed_split_count_, split_count) != split_count) [[unlikely]] {
    replicas_.follow_placement();
  }
  if (checkpointer_.has_unsubmitted_splits()) [[unlikely]] {
    environment_.checkpoint_signals.request_batch_submission();
  }
  if (write_back_ && !continue_write_back()) [[unlikely]] {
    write_back_.reset();
  }
  for (auto parent = parents_.begin(); parent != parents_.end();) {
    parent = continue_creation(*replicas_.find_replica(parent->first), parent->second)
                 ? std::next(parent)
                 : parents_.erase(parent);
  }
  if (Replica* const child = held_request_ ? replicas_.find_replica(held_request_->request.shard)
                                           : nullptr) [[unlikely]] {
    const HeldRequest held = *std::exchange(held_request_, std::nullopt);
    // The reply names the sender's present boot.
    if (environment_.peers.get_peer(held.sender).boot_id == held.boot_id) {
      COVER_BRANCH("SP7_vote_request_held");
      child->handle_message(held.sender, held.request);
    }
  }
}

}  // namespace tandemkv
