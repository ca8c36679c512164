#include "raft/election.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// After this many attempts, the order of succession no longer decides between candidates.
constexpr std::size_t max_preferred_attempts = 4;
// F4. Several batches of a busy shard. These entries bypass the window of the link.
constexpr std::size_t max_missing_bytes = 256 * kibibyte;

}  // namespace

void Election::enter_term(Term term) {
  HardState hard_state = state_.get_hard_state();
  hard_state.term = term;
  hard_state.voted_node = NodeId::None;
  hard_state.voted_boot_id = BootId::None;
  state_.set_hard_state(hard_state);
  state_.set_leader_node(NodeId::None);
  postpone_campaign();
  begin_voting_period();
}

// D2. A damaged replica stands in the end, since it may hold the only log that can win.
bool Election::is_yielding_to_intact_replicas() const {
  return is_damaged(state_.get_condition()) && state_.get_last_view().members.size() > 1 &&
         state_.get_leaderless_time() < environment_.settings.get_idle_interval();
}

// H5. A majority can elect one of its own, whatever this replica's log holds.
bool Election::is_yielding_to_fitter_replicas() const {
  const View& view = state_.get_last_view();
  const std::size_t fitter_count = absl::c_count_if(view.members, [&](const Member& member) {
    return member.is_voter && state_.is_fitter(member.node);
  });
  return fitter_count > view.get_voter_count() / 2 &&
         state_.get_leaderless_time() < environment_.settings.failure_timeout;
}

void Election::set_map_verdict(MapVerdict verdict) {
  const bool was_suspended = is_suspended();
  map_verdict_ = verdict;
  if (was_suspended && !is_suspended()) {
    attempt_count_ = 0;
    schedule_first_campaign();
  }
}

// Old disks of all voters of an earlier view would otherwise be a quorum (V2).
bool Election::is_suspended_for(const std::vector<NodeId>& voters) const {
  // A quorum of all voters of such a view includes the present replicas, which refuse an old log.
  // The view may really be the last one, if a node of version 0.2.0 cancelled its move.
  const auto is_voter = [&](NodeId node) { return absl::c_linear_search(voters, node); };
  const bool is_exempt =
      map_verdict_ == MapVerdict::Member ||
      (map_verdict_ == MapVerdict::Removed && absl::c_all_of(state_.get_placement(), is_voter));
  // V4. Only other nodes can tell that the marker of a sole replica is that of a former machine.
  const bool awaits_peers =
      environment_.replica_count == 1 && map_verdict_ == MapVerdict::Unconfirmed;
  return !is_exempt && (state_.get_trust() != Trust::Verified || awaits_peers);
}

std::vector<NodeId> Election::list_voters() const {
  std::vector<NodeId> voters = state_.get_last_view().get_voters();
  std::size_t excluded_count = 0;
  for (const auto& [node, trust] : supporting_non_voters_) {
    if (trust != Trust::Excluded || ++excluded_count <= environment_.replica_count / 2) {
      voters.push_back(node);
    }
  }
  return voters;
}

bool Election::is_eligible() const {
  // A replica that a pending view removes may hold the only log that can win. So may a learner,
  // whose vote another candidate needs because that one's pending view has promoted it.
  const auto is_candidate_in = [&](const View& view) {
    return view.find_member(environment_.node_id) != nullptr;
  };
  return state_.get_trust() != Trust::Excluded && !environment_.peers.get_own_state().is_stopping &&
         !state_.is_frozen() && !is_suspended() && !is_yielding_to_intact_replicas() &&
         (is_candidate_in(state_.get_last_view()) || is_candidate_in(state_.get_committed_view()));
}

// Doubles with every fourth attempt, up to the failure timeout.
Duration Election::draw_backoff(Duration base) const {
  const Duration backoff = base * (1 << std::min<std::size_t>(attempt_count_ / 4, 5));
  return environment_.random.add_jitter(
      std::max(base, std::min(backoff, environment_.settings.failure_timeout)));
}

void Election::restart_timer() {
  const auto order = state_.get_succession_order(environment_.node_id);
  const auto rank = absl::c_count_if(state_.get_last_view().members, [&](Member member) {
    return member.is_voter && state_.get_succession_order(member.node) < order &&
           environment_.peers.get_peer(member.node).is_alive;
  });
  campaign_time_ = environment_.clock.get_time() + rank * environment_.settings.heartbeat_interval;
}

void Election::schedule_first_campaign() {
  const bool is_preferred = state_.get_leader_priority(environment_.node_id) == 0;
  campaign_time_ =
      environment_.clock.get_time() +
      (is_preferred || !is_eligible() ? Duration(0) : environment_.settings.get_idle_interval());
}

void Election::postpone_campaign() {
  is_pre_candidate_ = false;
  is_candidate_ = false;
  pre_votes_.clear();
  votes_.clear();
  campaign_time_ =
      environment_.clock.get_time() + draw_backoff(environment_.settings.get_retransmit_interval());
}

void Election::stop_campaign() {
  attempt_count_ = 0;
  supporting_non_voters_.clear();
  voting_batch_ = 0;
  voting_end_time_ = {};
  postpone_campaign();
}

void Election::begin_voting_period() {
  voting_batch_ = environment_.group_commit.get_open_batch();
  voting_start_time_ = environment_.clock.get_time();
}

// A pre-vote needs no WAL write. Without this period, each one would end the preceding election
// whenever a write takes longer than the backoff. The first tick_interval is measurement error.
bool Election::is_in_voting_period() {
  const Instant now = environment_.clock.get_time();
  if (voting_batch_ != 0 && environment_.group_commit.is_durable(voting_batch_)) {
    voting_batch_ = 0;
    const Duration write_time = now - voting_start_time_ - environment_.settings.tick_interval;
    voting_end_time_ =
        now + std::min(3 * write_time, 2 * environment_.settings.get_shard_timeout());
  }
  return voting_batch_ != 0 || now < voting_end_time_;
}

void Election::run_timers() {
  const Instant now = environment_.clock.get_time();
  if (!is_in_voting_period()) {
    if (now >= campaign_time_ && !state_.is_inactive() && !is_yielding_to_fitter_replicas()) {
      start_pre_vote();
    }
  } else if (is_candidate_ && voting_batch_ != 0 &&
             now - voting_start_time_ >= environment_.settings.tick_interval) {
    // The vote requests still wait for the disk. The term alone keeps others from splitting votes.
    COVER_BRANCH("slow_candidate_reports_term");
    for (const Member& member : state_.get_last_view().members) {
      if (member.node != environment_.node_id) {
        environment_.peers.send_message(
            member.node,
            ShardSignal{state_.get_shard(), state_.get_term(), SignalKind::ReportTerm});
      }
    }
  }
}

void Election::broadcast_request(VoteRequest request) {
  for (const Member& member : state_.get_last_view().members) {
    if (member.node == environment_.node_id || !member.is_voter) {
      continue;
    }
    const BootId announced_id = state_.find_announced_boot_id(member.node, request.last_entry);
    request.voter_boot_id = announced_id != BootId::None ? announced_id : member.boot_id;
    if (request.is_pre_vote) {
      environment_.peers.send_message(member.node, request);
    } else {
      environment_.peers.send_after_sync(member.node, request);
    }
  }
}

// The candidate of a slow election may still win it, since the pre-vote leaves the term unchanged.
void Election::start_pre_vote() {
  ++attempt_count_;
  campaign_time_ = environment_.clock.get_time() +
                   (is_eligible() ? draw_backoff(environment_.settings.tick_interval / 2)
                                  : environment_.settings.get_idle_interval());
  is_pre_candidate_ = true;
  pre_votes_.clear();
  VoteRequest request{.shard = state_.get_shard(),
                      .term = get_successor(state_.get_term()),
                      .is_pre_vote = true,
                      .is_eligible = is_eligible(),
                      .last_entry = state_.get_log().get_last_position(),
                      .voters = list_voters()};
  broadcast_request(request);
  // After its removal, a replica's own view may list none of the current members.
  request.is_eligible |= is_suspended() && state_.get_trust() != Trust::Excluded;
  for (const NodeId node : state_.get_placement()) {
    if (!state_.get_last_view().has_voter(node) && node != environment_.node_id) {
      environment_.peers.send_message(node, request);
    }
  }
  grant_pre_vote(environment_.node_id, request);
}

bool Election::start_election() {
  if (!candidate_.prepare_to_lead()) {
    COVER_BRANCH("A3_election_postponed");
    campaign_time_ = environment_.clock.get_time();  // The attempt has not failed, so no backoff.
    return false;
  }
  ++environment_.counters.elections;
  enter_term(get_successor(state_.get_term()));
  is_candidate_ = true;
  const Position view = state_.get_last_view().position;
  send_vote(environment_.node_id, view);
  broadcast_request({.shard = state_.get_shard(),
                     .term = state_.get_term(),
                     .last_entry = state_.get_log().get_last_position(),
                     .view = view,
                     .voters = list_voters()});
  return true;
}

void Election::send_vote(NodeId candidate, Position view) {
  HardState hard_state = state_.get_hard_state();
  hard_state.voted_node = candidate;
  hard_state.voted_boot_id = environment_.peers.get_peer(candidate).boot_id;
  state_.set_hard_state(hard_state);
  begin_voting_period();
  VoteReply reply{.shard = hard_state.shard,
                  .term = hard_state.term,
                  .is_granted = true,
                  .candidate_boot_id = hard_state.voted_boot_id,
                  .trust = state_.get_trust(),
                  .epoch = hard_state.epoch};
  reply.witness_records = records_.get_vote_records(view);
  environment_.peers.send_after_sync(candidate, reply);
}

void Election::handle_request(NodeId sender, const VoteRequest& request) {
  // V3. An excluded replica only supports a candidate as a placed node that is no voter (V8), and
  // none that has missed its removal (V5).
  const bool is_excluded = state_.get_trust() == Trust::Excluded;
  const Position required_entry =
      is_excluded ? state_.get_hard_state().removal_view : state_.get_log().get_last_position();
  const bool is_log_current =
      request.last_entry >= required_entry &&
      !(is_excluded && absl::c_linear_search(request.voters, environment_.node_id));
  if (is_log_current) {
    state_.check_boot_id(request.voter_boot_id);
  }
  if (request.is_pre_vote) {
    handle_pre_vote(sender, request, is_log_current);
    return;
  }
  const HardState& hard_state = state_.get_hard_state();
  const bool is_vote_free =
      hard_state.voted_node == NodeId::None ||
      (hard_state.voted_node == sender &&
       hard_state.voted_boot_id == environment_.peers.get_peer(sender).boot_id);
  if (request.term == hard_state.term && is_log_current && is_vote_free) {
    send_vote(sender, request.view);
    postpone_campaign();
  } else {
    environment_.peers.send_message(sender,
                                    VoteReply{.shard = request.shard, .term = hard_state.term});
  }
}

void Election::handle_pre_vote(NodeId sender, const VoteRequest& request, bool is_log_current) {
  if (request.term <= state_.get_term()) {
    environment_.peers.send_message(sender, VoteReply{request.shard, state_.get_term(), true});
    return;
  }
  // A leader that asks for pre-votes has stepped down.
  const NodeId leader = state_.get_leader_node();
  if ((leader != NodeId::None && leader != sender) || !request.is_eligible ||
      is_in_voting_period()) {
    return;
  }
  if (!is_log_current && !send_missing_entries(sender, request)) {
    if (attempt_count_ == 0) {
      campaign_time_ = std::min(
          campaign_time_, environment_.clock.get_time() + environment_.settings.tick_interval / 2);
    }
    return;
  }
  // Of two simultaneous candidates with equal logs one yields, unless the other keeps failing.
  if (is_pre_candidate_ && is_eligible() && attempt_count_ <= max_preferred_attempts &&
      request.last_entry == state_.get_log().get_last_position() &&
      state_.get_succession_order(environment_.node_id) < state_.get_succession_order(sender)) {
    return;
  }
  if (!is_candidate_ && attempt_count_ <= max_preferred_attempts) {
    ++attempt_count_;
    postpone_campaign();
  }
  grant_pre_vote(sender, request);
}

// A failed node's last batch may have reached one peer only, which would win all of its shards.
bool Election::send_missing_entries(NodeId candidate, const VoteRequest& request) {
  const Log& log = state_.get_log();
  const PeerState& peer = environment_.peers.get_peer(candidate);
  LogIndex index = request.last_entry.index;
  if (state_.has_unlogged_mismatch()) {
    return false;  // D4: only an Append tells its receiver that the entries are disputed.
  }
  if (attempt_count_ > max_preferred_attempts || peer.timeout_extension > Duration(0) ||
      state_.get_trust() == Trust::Excluded ||
      state_.get_succession_order(environment_.node_id) < state_.get_succession_order(candidate) ||
      request.term != get_successor(request.last_entry.term) || index < log.get_base_index() ||
      !log.has_position(request.last_entry) ||
      log.get_byte_count(index, log.get_last_index()) > max_missing_bytes) {
    return false;
  }
  while (index < log.get_last_index()) {
    const EntryRun run = log.get_run(index + 1, log.get_last_index(), index);
    environment_.peers.send_message(peer, MissingEntries{request.shard, run});
  }
  return true;
}

void Election::grant_pre_vote(NodeId candidate, const VoteRequest& request) {
  VoteReply reply{
      state_.get_shard(), request.term, true, true, environment_.peers.get_peer(candidate).boot_id,
      state_.get_trust()};
  reply.announced_boot_id = state_.find_announced_boot_id(candidate, request.last_entry);
  if (candidate == environment_.node_id) {
    handle_granted_vote(candidate, reply);
  } else {
    environment_.peers.send_message(candidate, reply);
  }
}

std::optional<std::vector<Vote>> Election::handle_granted_vote(NodeId sender,
                                                               const VoteReply& reply) {
  const View& view = state_.get_last_view();
  const bool is_expected = reply.is_pre_vote
                               ? is_pre_candidate_ && reply.term == get_successor(state_.get_term())
                               : is_candidate_ && reply.term == state_.get_term();
  std::vector<Vote>& votes = reply.is_pre_vote ? pre_votes_ : votes_;
  if (!is_expected || reply.candidate_boot_id != environment_.peers.get_own_state().boot_id) {
    return std::nullopt;
  }
  state_.check_boot_id(reply.announced_boot_id);
  if (!view.has_voter(sender)) {
    supporting_non_voters_[sender] = reply.trust;
    return std::nullopt;
  }
  if (!is_eligible() ||
      absl::c_any_of(votes, [&](const Vote& vote) { return vote.node == sender; })) {
    return std::nullopt;
  }
  votes.push_back({sender,
                   reply.trust,
                   reply.epoch,
                   {reply.witness_records.begin(), reply.witness_records.end()}});
  QuorumCounter counter;
  for (const Vote& vote : votes) {
    counter.add_voter(vote.trust);
  }
  if (!counter.has_quorum(view.get_voter_count())) {
    return std::nullopt;
  }
  if (reply.is_pre_vote) {
    start_election();
    return std::nullopt;
  }
  std::vector<Vote> winning_votes = std::move(votes_);
  stop_campaign();
  return winning_votes;
}

}  // namespace tandemkv
