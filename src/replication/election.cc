#include "replication/election.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "common/keys.h"
#include "replication/replica.h"

namespace tandemkv {

std::uint64_t get_leader_priority(const Replica& replica, NodeId node) {
  if (!replica.state.get_last_view().has_voter(node)) {
    return UINT64_MAX;
  }
  if (replica.get_placement().front() == node) {
    return 0;
  }
  return hash_bytes(encode_to_string(replica.get_shard(), node)) | 1;
}

bool Election::is_eligible() const {
  const ShardState& state = replica_.state;
  // A replica that a pending view removes may hold the only log that can win. So may a learner,
  // whose vote another candidate needs because that one's pending view has promoted it.
  const auto is_candidate_in = [&](const View& view) {
    return IS_MUTATED("V5_learner_never_stands") ? view.has_voter(host_.node_id)
                                                 : view.find_member(host_.node_id) != nullptr;
  };
  return state.get_trust() != Trust::Excluded && !host_.is_stopping &&
         !replica_.is_replacing_state() && replica_.may_campaign() &&
         (is_candidate_in(state.get_last_view()) || is_candidate_in(state.get_committed_view()));
}

// Doubles with every fourth attempt, up to the failure timeout.
Duration Election::get_backoff(Duration base) const {
  const Duration backoff = base * (1 << std::min<std::size_t>(attempt_count_ / 4, 5));
  return host_.add_jitter(std::max(base, std::min(backoff, host_.settings.failure_timeout)));
}

void Election::restart_timer() {
  const std::uint64_t priority = get_leader_priority(replica_, host_.node_id);
  const auto rank = absl::c_count_if(replica_.state.get_last_view().members, [&](Member member) {
    return member.is_voter && get_leader_priority(replica_, member.node) < priority &&
           host_.get_peer(member.node).is_alive;
  });
  campaign_time_ = host_.get_time() + rank * host_.settings.heartbeat_interval;
}

void Election::schedule_first_campaign() {
  const bool is_preferred = get_leader_priority(replica_, host_.node_id) == 0;
  campaign_time_ =
      host_.get_time() + (is_preferred || !is_eligible() ? Duration(0) : host_.get_idle_interval());
}

void Election::postpone_campaign() {
  is_pre_candidate_ = false;
  is_candidate_ = false;
  pre_votes_.clear();
  votes_.clear();
  campaign_time_ = host_.get_time() + get_backoff(host_.get_retransmit_interval());
}

void Election::stop_campaign() {
  attempt_count_ = 0;
  voting_batch_ = 0;
  voting_end_time_ = {};
  postpone_campaign();
}

void Election::begin_voting_period() {
  voting_batch_ = host_.group_commit.get_open_batch();
  voting_start_time_ = host_.get_time();
}

// A pre-vote needs no WAL write. Without this period, each one would end the preceding election
// whenever a write takes longer than the backoff. The first tick_interval is measurement error.
bool Election::is_in_voting_period() {
  const Instant now = host_.get_time();
  if (voting_batch_ != 0 && host_.group_commit.is_durable(voting_batch_)) {
    voting_batch_ = 0;
    const Duration write_time = now - voting_start_time_ - host_.settings.tick_interval;
    voting_end_time_ = now + std::min(3 * write_time, 2 * host_.get_shard_timeout());
  }
  return voting_batch_ != 0 || now < voting_end_time_;
}

void Election::run_timers() {
  const Instant now = host_.get_time();
  if (!is_in_voting_period()) {
    if (now >= campaign_time_ && !replica_.is_dormant()) {
      start_pre_vote();
    }
  } else if (is_candidate_ && voting_batch_ != 0 &&
             now - voting_start_time_ >= host_.settings.tick_interval) {
    // The vote requests still wait for the disk. The term alone keeps others from splitting votes.
    COVER_BRANCH("slow_candidate_reports_term");
    for (const Member& member : replica_.state.get_last_view().members) {
      if (member.node != host_.node_id) {
        host_.send_to_peer(member.node, ShardSignal{replica_.get_shard(), replica_.get_term(),
                                                    SignalKind::ReportTerm});
      }
    }
  }
}

void Election::broadcast_request(const VoteRequest& request) {
  for (const Member& member : replica_.state.get_last_view().members) {
    if (member.node == host_.node_id || !member.is_voter) {
      continue;
    }
    if (request.is_pre_vote) {
      host_.send_to_peer(member.node, request);
    } else {
      host_.send_after_sync(member.node, request);
    }
  }
}

// The candidate of a slow election may still win it, since the pre-vote leaves the term unchanged.
void Election::start_pre_vote() {
  const ShardState& state = replica_.state;
  ++attempt_count_;
  campaign_time_ = host_.get_time() + (is_eligible() ? get_backoff(host_.settings.tick_interval / 2)
                                                     : host_.get_idle_interval());
  is_pre_candidate_ = true;
  pre_votes_.clear();
  const VoteRequest request{.shard = replica_.get_shard(),
                            .term = get_successor(replica_.get_term()),
                            .is_pre_vote = true,
                            .is_eligible = is_eligible(),
                            .last_entry = state.log.get_last_position()};
  broadcast_request(request);
  // After its removal, a replica's own view may list none of the current members.
  for (const NodeId node : replica_.get_placement()) {
    if (!state.get_last_view().has_voter(node) && node != host_.node_id) {
      host_.send_to_peer(node, request);
    }
  }
  grant_pre_vote(host_.node_id, request.term);
}

void Election::start_election() {
  ++host_.counters.elections;
  ShardState& state = replica_.state;
  replica_.observe_term(get_successor(replica_.get_term()));
  is_candidate_ = true;
  const Position view = state.get_last_view().position;
  send_vote(host_.node_id, view);
  broadcast_request({.shard = replica_.get_shard(),
                     .term = replica_.get_term(),
                     .last_entry = state.log.get_last_position(),
                     .view = view});
}

void Election::send_vote(NodeId candidate, Position view) {
  ShardState& state = replica_.state;
  HardState hard_state = state.get_hard_state();
  hard_state.voted_node = candidate;
  hard_state.voted_boot_id = host_.get_peer(candidate).boot_id;
  state.set_hard_state(hard_state);
  begin_voting_period();
  VoteReply reply{.shard = hard_state.shard,
                  .term = hard_state.term,
                  .is_granted = true,
                  .candidate_boot_id = hard_state.voted_boot_id,
                  .trust = state.get_trust(),
                  .epoch = hard_state.epoch};
  for (const auto& [id, record] : state.witness.get_records().get_items()) {
    if (record.view == view || IS_MUTATED("F2_ignore_stamp")) {
      reply.witness_records.emplace_back(record.request);
    }
  }
  host_.send_after_sync(candidate, reply);
}

void Election::handle_request(NodeId sender, const VoteRequest& request) {
  const ShardState& state = replica_.state;
  // V5. To a candidate that has missed its removal, an erased replica would be one more lost disk.
  const Position removal_view =
      IS_MUTATED("V5_removed_replica_votes") ? Position{} : state.get_hard_state().removal_view;
  const Position required_entry =
      state.get_trust() == Trust::Excluded ? removal_view : state.log.get_last_position();
  const bool is_log_current =
      request.last_entry >= required_entry || IS_MUTATED("raft_vote_for_any_log");
  if (request.is_pre_vote) {
    handle_pre_vote(sender, request, is_log_current);
    return;
  }
  replica_.observe_term(request.term);
  const HardState& hard_state = state.get_hard_state();
  const bool is_vote_free = hard_state.voted_node == NodeId::None ||
                            (hard_state.voted_node == sender &&
                             (hard_state.voted_boot_id == host_.get_peer(sender).boot_id ||
                              IS_MUTATED("F1_ignore_boot_id")));
  if (request.term == hard_state.term && is_log_current && is_vote_free) {
    send_vote(sender, request.view);
    postpone_campaign();
  } else {
    host_.send_to_peer(sender, VoteReply{.shard = request.shard, .term = hard_state.term});
  }
}

void Election::handle_pre_vote(NodeId sender, const VoteRequest& request, bool is_log_current) {
  const ShardState& state = replica_.state;
  if (request.term <= replica_.get_term()) {
    host_.send_to_peer(sender, VoteReply{request.shard, replica_.get_term(), true});
    return;
  }
  // A leader that asks for pre-votes has stepped down.
  const NodeId leader = replica_.get_leader_node();
  if ((leader != NodeId::None && leader != sender) || !request.is_eligible ||
      is_in_voting_period()) {
    return;
  }
  if (!is_log_current) {
    if (attempt_count_ == 0) {
      campaign_time_ =
          std::min(campaign_time_, host_.get_time() + host_.settings.tick_interval / 2);
    }
    return;
  }
  // Of two simultaneous candidates with equal logs one yields, unless the other keeps failing.
  constexpr std::size_t max_preferred_attempts = 4;
  if (is_pre_candidate_ && is_eligible() && attempt_count_ <= max_preferred_attempts &&
      request.last_entry == state.log.get_last_position() &&
      get_leader_priority(replica_, host_.node_id) < get_leader_priority(replica_, sender)) {
    return;
  }
  if (!is_candidate_ && attempt_count_ <= max_preferred_attempts) {
    ++attempt_count_;
    postpone_campaign();
  }
  grant_pre_vote(sender, request.term);
}

void Election::grant_pre_vote(NodeId candidate, Term term) {
  const VoteReply reply{
      replica_.get_shard(),      term, true, true, host_.get_peer(candidate).boot_id,
      replica_.state.get_trust()};
  if (candidate == host_.node_id) {
    handle_reply(candidate, reply);
  } else {
    host_.send_to_peer(candidate, reply);
  }
}

void Election::handle_reply(NodeId sender, const VoteReply& reply) {
  if (!reply.is_granted) {
    replica_.observe_term(reply.term);
    return;
  }
  const View& view = replica_.state.get_last_view();
  const bool is_expected =
      reply.is_pre_vote ? is_pre_candidate_ && reply.term == get_successor(replica_.get_term())
                        : is_candidate_ && reply.term == replica_.get_term();
  std::vector<Vote>& votes = reply.is_pre_vote ? pre_votes_ : votes_;
  if (!is_expected || !is_eligible() || reply.candidate_boot_id != host_.boot_id ||
      !view.has_voter(sender) ||
      absl::c_any_of(votes, [&](const Vote& vote) { return vote.node == sender; })) {
    return;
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
    return;
  }
  if (reply.is_pre_vote) {
    start_election();
  } else {
    const std::vector<Vote> winning_votes = std::move(votes_);
    stop_campaign();
    replica_.become_leader(winning_votes);
  }
}

}  // namespace tandemkv
