#include "worker/scrub_coordinator.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "common/hash_tally.h"
#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// Also delays the first scrub of a shard that has never had one, so that none follows a start.
constexpr Duration max_retry_delay = std::chrono::hours(1);

bool can_take_part(const Replica& replica, const FollowerLink& link) {
  return link.node == replica.get_raft_state().get_leader_node() ||
         (link.is_responsive() && !link.needs_snapshot() && !link.is_streaming() &&
          link.gets_entries());
}

std::string describe_conflict(const ScrubReplies& replies) {
  std::map<std::uint64_t, std::vector<NodeId>> nodes_by_hash;
  for (const auto& [node, reply] : replies) {
    nodes_by_hash[reply.hash].push_back(node);
  }
  std::string text;
  for (const auto& [hash, nodes] : nodes_by_hash) {
    text += fmt::format("{}{} cells on node {}", text.empty() ? "" : "; ",
                        replies.at(nodes.front()).cell_count, fmt::join(nodes, ", "));
  }
  return text;
}

std::vector<std::uint32_t> list_agreed_buckets(const ScrubReplies& replies) {
  std::vector<std::uint32_t> buckets;
  const std::vector<std::uint32_t>& first_hashes = replies.begin()->second.bucket_hashes;
  for (std::uint32_t bucket = 0; bucket < first_hashes.size(); ++bucket) {
    if (absl::c_all_of(replies, [&](const auto& item) {
          const std::vector<std::uint32_t>& hashes = item.second.bucket_hashes;
          return hashes.size() == record_bucket_count && hashes[bucket] == first_hashes[bucket];
        })) {
      buckets.push_back(bucket);
    }
  }
  return buckets;
}

// D4: a replica with disputed entries may be a copy, so it cannot vouch for hash. It still counts
// against hash, since it may also have the only right version.
bool has_independent_majority(const ScrubReplies& replies, std::uint64_t hash,
                              std::size_t member_count) {
  HashTally tally;
  for (const auto& [node, reply] : replies) {
    tally.add_hash(reply.hash, reply.condition == CellCondition::Intact &&
                                   (!reply.has_disputed_entries || reply.hash != hash));
  }
  return tally.find_agreed_hash(member_count) == hash;
}

std::optional<std::uint64_t> find_agreed_hash(const ScrubReplies& replies,
                                              std::size_t member_count) {
  HashTally tally;
  for (const auto& [node, reply] : replies) {
    tally.add_hash(reply.hash, reply.condition == CellCondition::Intact);
  }
  const std::optional<std::uint64_t> hash = tally.find_agreed_hash(member_count);
  return hash && has_independent_majority(replies, *hash, member_count) ? hash : std::nullopt;
}

// A diverged replica already knows that its cells are wrong, or discarded (W4).
bool has_unknown_difference(const ScrubReplies& replies, std::optional<std::uint64_t> agreed_hash) {
  HashTally tally;
  if (agreed_hash) {
    tally.add_hash(*agreed_hash, /*is_intact=*/false);
  }
  for (const auto& [node, reply] : replies) {
    if (reply.condition != CellCondition::Diverged) {
      tally.add_hash(reply.hash, /*is_intact=*/false);
    }
  }
  return tally.has_difference();
}

// The log records a difference even if a majority agrees, since the outvoted replica may never get
// its verdict. It lasts until a scrub has covered every member, also those that were absent (D4).
void log_difference(Replica& replica, const HashMismatch& difference, bool is_agreed,
                    bool has_all_members) {
  ShardLeader& leader = *replica.get_leader();
  HashMismatch mismatch = leader.get_latest().get_hash_mismatch();
  if (difference.is_set()) {
    mismatch = mismatch.is_set() ? mismatch : replica.get_hash_mismatch();
    mismatch.apply_verdict(difference, has_all_members);
    leader.append_hash_mismatch(mismatch);
  } else if (mismatch.is_set() && is_agreed && has_all_members) {
    COVER_BRANCH("D4_mismatch_ended");
    leader.append_hash_mismatch({});
  }
}

// D4: a move waits for this scrub, and may be meant to relieve a slow disk. The hash of its source,
// or of an unfit voter, cannot change a verdict on which all others agree, among them two intact
// replicas.
void omit_slow_member(const ShardEnvironment& environment, const Replica& replica,
                      bool is_awaited_by_move, ScrubReplies& replies) {
  const auto departing = absl::c_find_if(replies, [&](const auto& item) {
    return item.second.stage < ScrubStage::Hashed &&
           (!replica.get_raft_state().is_placed(item.first) ||
            (is_awaited_by_move && replica.get_raft_state().get_last_view().has_voter(item.first) &&
             environment.peers.get_peer(item.first).fitness != Fitness::Fit));
  });
  if (departing == replies.end() ||
      departing->first == replica.get_raft_state().get_leader_node()) {
    return;
  }
  HashTally tally;
  std::size_t intact_count = 0;
  for (const auto& [node, reply] : replies) {
    if (node != departing->first) {
      if (reply.stage != ScrubStage::Hashed) {
        return;
      }
      tally.add_hash(reply.hash, /*is_intact=*/false);
      intact_count += reply.condition == CellCondition::Intact ? 1 : 0;
    }
  }
  if (intact_count >= 2 && !tally.has_difference()) {
    replies.erase(departing);
  }
}

}  // namespace

ScrubCoordinator::Conditions ScrubCoordinator::get_conditions(const Replica& replica) const {
  Conditions conditions;
  for (const FollowerLink& link : replica.get_raft_leader()->get_progress().get_links()) {
    // The marker could outdate the snapshot of a follower that is still being probed.
    if (can_take_part(replica, link) && !link.is_probing()) {
      conditions[link.node] = replica.get_raft_leader()->get_progress().get_condition(link);
    }
  }
  return conditions;
}

bool ScrubCoordinator::is_delayed(const Replica& replica) {
  const History& history = histories_[replica.get_shard()];
  return environment_.clock.get_time() < history.retry_time &&
         (!history.failed_conditions || history.failed_conditions == get_conditions(replica));
}

// True if a replica awaits a verdict, and enough replicas are up for one. A damaged leader awaits
// one since no snapshot can reach it, and its read error may have been transient.
bool ScrubCoordinator::needs_confirmation(const Replica& replica) const {
  const RaftLeader& leader = *replica.get_raft_leader();
  if (replica.get_leader()->get_unreplayed_count() > 0) {
    return true;  // D7: a complete read needs no verdict.
  }
  const Conditions conditions = get_conditions(replica);
  const auto count_members = [&](CellCondition condition) {
    return std::ranges::count(conditions, condition, &Conditions::value_type::second);
  };
  const std::ptrdiff_t member_count = std::ssize(leader.get_progress().get_links());
  const bool may_end_mismatch = replica.get_leader()->get_latest().get_hash_mismatch().is_set() &&
                                count_members(CellCondition::Intact) == member_count;
  return (count_members(CellCondition::Unconfirmed) > 0 || replica.get_hash_mismatch().is_set() ||
          may_end_mismatch ||
          (replica.get_integrity().has_damage() && !leader.get_progress().has_successor())) &&
         (count_members(CellCondition::Intact) >= 2 || std::ssize(conditions) == member_count);
}

bool ScrubCoordinator::is_awaited_by_move(const Replica& replica) const {
  return replica.get_raft_state().get_last_view().get_voter_count() == 3 &&
         absl::c_any_of(replica.get_raft_leader()->get_progress().get_links(),
                        [&](const FollowerLink& link) {
                          return !link.is_voter && link.condition == CellCondition::Unconfirmed &&
                                 can_take_part(replica, link) && !link.is_probing();
                        }) &&
         needs_confirmation(replica);
}

// A wrong clock only moves a scrub. The absolute value keeps it from suspending them.
bool ScrubCoordinator::is_interval_over(const Replica& replica) const {
  const Duration interval = environment_.settings.scrub_interval;
  const std::int64_t scrub_time_ms = replica.get_integrity().get_scrub_time_ms();
  if (scrub_time_ms == 0) {
    return environment_.clock.get_time() - start_time_ >= std::min(interval, max_retry_delay);
  }
  return std::chrono::milliseconds(
             std::abs(environment_.clock.get_wall_time_ms() - scrub_time_ms)) >= interval;
}

void ScrubCoordinator::run_timers() {
  if (environment_.clock.get_time() < next_timer_time_) {
    return;
  }
  next_timer_time_ = environment_.clock.get_time() + environment_.settings.failure_timeout;
  advance_scrub();
  if (!scrub_ || !scrub_->is_awaited_by_move) {
    start_next_scrub();
  }
  if (scrub_) {
    send_requests(*scrub_);
  }
}

void ScrubCoordinator::start_next_scrub() {
  const std::vector<Replica*>& replicas = replicas_.get_replicas();
  for (const auto is_due :
       {&ScrubCoordinator::is_awaited_by_move, &ScrubCoordinator::needs_confirmation,
        &ScrubCoordinator::is_interval_over}) {
    const bool is_for_move = is_due == &ScrubCoordinator::is_awaited_by_move;
    if (scrub_ && !is_for_move) {
      return;
    }
    for (std::size_t count = 0; count < replicas.size(); ++count) {
      const Replica& replica = *replicas[replica_cursor_++ % replicas.size()];
      const RaftLeader* const leader = replica.get_raft_leader();
      if (leader == nullptr || !leader->is_serving() || !(this->*is_due)(replica) ||
          is_delayed(replica)) {
        continue;
      }
      COVER_BRANCH("D3_scrub_started");
      scrub_ = Scrub{{replica.get_shard(), {replica.get_term(), ++last_sequence_}},
                     get_conditions(replica)};
      scrub_->is_awaited_by_move = is_for_move;
      for (const auto& [node, condition] : scrub_->conditions) {
        scrub_->replies[node] = {};
      }
      return;
    }
  }
}

void ScrubCoordinator::send_requests(const Scrub& scrub) {
  for (const auto& [node, reply] : scrub.replies) {
    // A verdict must precede the handover of an outvoted leader, whose successor needs it.
    if (scrub.request.has_verdict && node != environment_.node_id) {
      environment_.peers.send_message(node, scrub.request);
    } else {
      environment_.peers.send_after_sync(node, scrub.request);
    }
  }
}

void ScrubCoordinator::handle_reply(NodeId sender, const ScrubReply& reply) {
  if (!scrub_ || reply.shard != scrub_->request.shard || reply.id != scrub_->request.id ||
      !scrub_->replies.contains(sender)) {
    return;
  }
  ScrubReply& latest = scrub_->replies.at(sender);
  // A job that began after the marker may be of a restarted process, whose cells can be newer.
  if (reply.stage == ScrubStage::Ended || (latest.job_id != 0 && latest.job_id != reply.job_id)) {
    scrub_->replies.erase(sender);
  } else if (reply.stage >= latest.stage) {
    latest = reply;
  }
  advance_scrub();
}

void ScrubCoordinator::advance_scrub() {
  if (!scrub_) {
    return;
  }
  Scrub& scrub = *scrub_;
  Replica& replica = *replicas_.find_replica(scrub.request.shard);
  RaftLeader* const leader = replica.get_raft_leader();
  if (leader == nullptr || leader->get_term() != scrub.request.id.term) {
    scrub_.reset();
    return;
  }
  // D8. A difference could be in the cells of the child, whose log would not record it. The child
  // inherits the reason for this scrub, so both shards are scrubbed next.
  if (scrub.marker_index != 0 && !scrub.request.has_verdict &&
      replica.get_leader()->get_latest().get_split().index > scrub.marker_index) {
    scrub_.reset();
    return;
  }
  std::erase_if(scrub.replies, [&](const auto& item) {
    return absl::c_none_of(leader->get_progress().get_links(), [&](const FollowerLink& link) {
      return link.node == item.first && can_take_part(replica, link);
    });
  });
  omit_slow_member(environment_, replica, scrub.is_awaited_by_move, scrub.replies);
  const auto have_all_reached = [&](ScrubStage stage) {
    return absl::c_all_of(scrub.replies,
                          [&](const auto& item) { return item.second.stage >= stage; });
  };
  const bool has_failed = !scrub.request.has_verdict && have_all_reached(ScrubStage::Hashed) &&
                          !choose_verdict(scrub, replica);
  if (has_failed || scrub.replies.empty()) {
    scrub_.reset();
    next_timer_time_ = {};
  } else if (scrub.marker_index == 0 && have_all_reached(ScrubStage::AwaitingMarker) &&
             !leader->is_paused()) {
    scrub.marker_index = replica.get_leader()->append_marker(scrub.request.id.get_marker_label());
    leader->announce_commit(scrub.marker_index);
  }
}

void ScrubCoordinator::schedule_retry(const Scrub& scrub, bool is_agreed) {
  History& history = histories_[scrub.request.shard];
  // The shortest delay lets the followers report their new conditions.
  history.retry_delay = is_agreed || history.failed_conditions != scrub.conditions
                            ? environment_.settings.get_shard_timeout()
                            : std::min(2 * history.retry_delay, max_retry_delay);
  history.retry_time = environment_.clock.get_time() + history.retry_delay;
  history.failed_conditions = is_agreed ? std::nullopt : std::optional(scrub.conditions);
}

bool ScrubCoordinator::choose_verdict(Scrub& scrub, Replica& replica) {
  const std::size_t member_count = replica.get_raft_leader()->get_progress().get_links().size();
  const std::optional<std::uint64_t> agreed_hash = find_agreed_hash(scrub.replies, member_count);
  schedule_retry(scrub, agreed_hash.has_value());
  ScrubRequest& verdict = scrub.request;
  verdict.has_all_members = scrub.replies.size() == member_count;
  HashMismatch difference;
  if (has_unknown_difference(scrub.replies, agreed_hash)) {
    difference = {describe_conflict(scrub.replies), list_agreed_buckets(scrub.replies),
                  scrub.marker_index};
  }
  log_difference(replica, difference, agreed_hash.has_value(), verdict.has_all_members);
  if (agreed_hash) {
    verdict.agreed_hash = *agreed_hash;
    verdict.verdict_time_ms = environment_.clock.get_wall_time_ms();
  } else if (difference.is_set()) {
    COVER_BRANCH("D4_replicas_conflict");
    spdlog::error("the replicas of shard {} differ, and no version has a majority; see `status`",
                  verdict.shard);
  }
  verdict.has_verdict = agreed_hash.has_value();
  if (!verdict.has_verdict) {
    return false;
  }
  // The leader's own copy of the verdict arrives only after a sync of the WAL.
  const auto own_reply = scrub.replies.find(environment_.node_id);
  if (own_reply != scrub.replies.end()) {
    damage_handler_.apply_verdict(replica, verdict, own_reply->second.hash, scrub.marker_index);
  }
  send_requests(scrub);
  return true;
}

}  // namespace tandemkv
