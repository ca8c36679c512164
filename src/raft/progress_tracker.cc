#include "raft/progress_tracker.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <tuple>

#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {

void ProgressTracker::follow_view() {
  const View& view = state_.get_last_view();
  std::erase_if(links_, [&](const FollowerLink& link) { return !view.find_member(link.node); });
  for (const Member& member : view.members) {
    if (find_link(member.node) == nullptr) {
      links_.emplace_back(environment_, state_.get_log(), member.node);
    }
    find_link(member.node)->is_voter = member.is_voter;
  }
  voter_count_ = view.get_voter_count();
  update_view_boot_ids();
  follow_disks();
}

void ProgressTracker::update_view_boot_ids() {
  const View& view = state_.get_last_view();
  for (FollowerLink& link : links_) {
    const BootId boot_id = view.find_member(link.node)->boot_id;
    const Member* const committed = state_.get_committed_view().find_member(link.node);
    const bool is_confirmed = view.position.term == state_.get_term() && committed != nullptr &&
                              committed->boot_id == boot_id;
    link.view_boot_id = is_confirmed ? boot_id : BootId::None;
  }
}

void ProgressTracker::record_tick() {
  update_view_boot_ids();
  previous_tick_commit_index_ = state_.get_commit_index();
  if (const Instant now = environment_.clock.get_time();
      now - sample_time_ >= environment_.settings.failure_timeout) {
    sample_time_ = now;
    earlier_commit_index_ = std::exchange(sampled_commit_index_, state_.get_commit_index());
  }
}

// W3: a replica on a full disk is suspended while the others can commit. If they cannot, the shard
// refuses additions, and full voters take its deletions.
void ProgressTracker::follow_disks() {
  const auto get_peer = [&](const FollowerLink& link) -> const PeerState& {
    return environment_.peers.get_peer(link.node);
  };
  const auto can_commit = [&](const auto& is_included) {
    const std::size_t count = absl::c_count_if(links_, [&](const FollowerLink& link) {
      const bool is_excluded = link.boot_id != BootId::None && link.trust == Trust::Excluded;
      return link.is_voter && get_peer(link).is_alive && !is_excluded && !link.needs_snapshot() &&
             is_included(link);
    });
    return count > voter_count_ / 2;
  };
  const auto has_space = [&](const FollowerLink& link) {
    const PeerState& peer = get_peer(link);
    return !peer.is_alive || !peer.disk.is_full();
  };
  // The additions that a suspended voter has missed precede the deletions.
  const auto can_catch_up = [&](const FollowerLink& link) {
    const Log& log = state_.get_log();
    const LogIndex commit_index = state_.get_commit_index();
    return has_space(link) ||
           (link.match_index >= log.get_base_index() &&
            log.get_byte_count(std::min(link.match_index, commit_index), commit_index) <=
                get_peer(link).disk.get_max_catch_up_bytes());
  };
  is_out_of_space_ =
      absl::c_any_of(links_, [&](const auto& link) { return link.is_voter && !has_space(link); }) &&
      !can_commit(has_space);
  const bool needs_all_voters = is_out_of_space_ && !can_commit(can_catch_up);
  max_pending_bytes_ = DiskState().max_pending_bytes;
  for (FollowerLink& link : links_) {
    link.is_suspended = !has_space(link) && !(link.is_voter && is_out_of_space_ &&
                                              (needs_all_voters || can_catch_up(link)));
    link.awaits_rebuild =
        link.condition == CellCondition::Diverged && has_ready_majority_without(link.node);
    if (link.is_suspended) {
      link.end_snapshot();
    } else if (const PeerState& peer = get_peer(link); peer.is_alive) {
      max_pending_bytes_ = std::min(max_pending_bytes_, peer.disk.max_pending_bytes);
    }
  }
  lacks_outcome_space_ = is_out_of_space_ && !can_commit([&](const FollowerLink& link) {
                           return !link.is_suspended && !get_peer(link).disk.lacks_outcome_space;
                         });
}

bool ProgressTracker::has_ready_majority_without(NodeId node) const {
  const std::size_t ready_count = absl::c_count_if(links_, [&](const FollowerLink& link) {
    return link.is_voter && link.node != node && is_ready(link) && !is_damaged(get_condition(link));
  });
  return ready_count > voter_count_ / 2;
}

bool ProgressTracker::is_needed_for_quorum(NodeId node) const {
  QuorumCounter counter;
  for (const FollowerLink& link : links_) {
    if (link.is_voter && link.node != node &&
        (link.node == environment_.node_id || (link.is_responsive() && link.gets_entries() &&
                                               !link.needs_snapshot() && !is_lagging(link)))) {
      counter.add_voter(get_trust(link));
    }
  }
  return !counter.has_quorum(voter_count_);
}

const FollowerLink* ProgressTracker::find_link(NodeId node) const {
  const auto link = std::ranges::find(links_, node, &FollowerLink::node);
  return link == links_.end() ? nullptr : &*link;
}

// V2. An unverified voter may have forgotten a vote in a later term. That vote cannot count any
// more if every voter has answered in this term since the voter's boot. So after a power loss, a
// shard does not wait for the snapshots of a minority.
Trust ProgressTracker::get_trust(const FollowerLink& link) const {
  // V10. A former machine takes itself for verified until it has logged the view of a later boot.
  if (const View& committed_view = state_.get_committed_view();
      link.match_index < committed_view.position.index && link.trust == Trust::Verified)
      [[unlikely]] {
    const Member* const member = committed_view.find_member(link.node);
    return member != nullptr && member->boot_id != link.boot_id ? Trust::Unverified
                                                                : Trust::Verified;
  }
  if (link.trust != Trust::Unverified) {
    return link.trust;
  }
  const View& view = state_.get_last_view();
  const auto has_answered = [&](const FollowerLink& other) {
    return !other.is_voter ||
           (other.view_index == view.position.index && other.trust != Trust::Excluded);
  };
  const bool is_current = link.match_index >= view.position.index &&
                          view.find_member(link.node)->boot_id == link.boot_id &&
                          absl::c_all_of(links_, has_answered);
  return is_current ? Trust::Verified : Trust::Unverified;
}

template <typename Value>
Value ProgressTracker::get_quorum_value(Value FollowerLink::*field, Value current) const {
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

LogIndex ProgressTracker::get_quorum_index(LogIndex current) const {
  return get_quorum_value(&FollowerLink::match_index, current);
}

Epoch ProgressTracker::get_quorum_epoch(Epoch current) const {
  return get_quorum_value(&FollowerLink::epoch, current);
}

LogIndex ProgressTracker::get_replicated_index() const {
  LogIndex index = state_.get_commit_index();
  for (const FollowerLink& link : links_) {
    index = std::min(index, link.match_index);
  }
  return index;
}

// A follower with a slow disk counts: a successor would need the same followers.
bool ProgressTracker::has_live_majority() const {
  const std::size_t alive_count = absl::c_count_if(links_, [&](const FollowerLink& link) {
    return link.is_voter && environment_.peers.get_peer(link.node).is_alive;
  });
  return alive_count > voter_count_ / 2;
}

bool ProgressTracker::is_available(const FollowerLink& link) const {
  return link.trust == Trust::Verified && !link.is_suspended && link.is_responsive() &&
         !is_damaged(link.condition) && !environment_.peers.get_peer(link.node).is_stopping;
}

bool ProgressTracker::is_ready(const FollowerLink& link) const {
  return link.node == environment_.node_id ||
         (is_available(link) && link.match_index >= previous_tick_commit_index_);
}

bool ProgressTracker::is_undamaged_candidate(const FollowerLink& link) const {
  return link.is_voter && link.node != environment_.node_id && link.is_responsive() &&
         link.trust != Trust::Excluded && !is_damaged(link.condition) && link.gets_entries() &&
         !link.is_probing() && !link.needs_snapshot() &&
         !environment_.peers.get_peer(link.node).is_stopping;
}

bool ProgressTracker::has_absent_intact_voter() const {
  return absl::c_any_of(links_, [&](const FollowerLink& link) {
    return link.is_voter && link.node != environment_.node_id &&
           link.condition == CellCondition::Intact &&
           (!is_available(link) || link.needs_snapshot() || is_lagging(link));
  });
}

bool ProgressTracker::has_successor() const {
  return absl::c_any_of(links_, [&](const FollowerLink& link) {
    return link.is_voter && link.node != environment_.node_id && is_available(link);
  });
}

bool ProgressTracker::has_progressing_rebuild() const {
  return std::ranges::any_of(links_, &FollowerLink::is_rebuild_progressing);
}

// If most voters share the fault, the few others would get every leadership.
bool ProgressTracker::has_fitter_voters() const {
  const Fitness fitness = environment_.peers.get_own_state().fitness;
  if (!is_faulty(fitness)) {
    return false;
  }
  std::size_t live_count = 0;
  std::size_t fitter_count = 0;
  for (const FollowerLink& link : links_) {
    if (link.is_voter && link.node != environment_.node_id) {
      live_count += environment_.peers.get_peer(link.node).is_alive ? 1 : 0;
      fitter_count += state_.is_fitter(link.node) ? 1 : 0;
    }
  }
  // Without its WAL, the leader can neither commit its log nor vote.
  return fitness == Fitness::SlowWal ? fitter_count > voter_count_ / 2
                                     : fitter_count > 0 && 2 * fitter_count >= live_count;
}

NodeId ProgressTracker::choose_successor() const {
  const auto get_order = [&](const FollowerLink& link) {
    return std::tuple(is_faulty(environment_.peers.get_peer(link.node).fitness),
                      !state_.is_placed(link.node), link.condition,
                      state_.get_succession_order(link.node));
  };
  const FollowerLink* successor = nullptr;
  for (const FollowerLink& link : links_) {
    if (link.is_voter && link.node != environment_.node_id && is_ready(link) &&
        (successor == nullptr || get_order(link) < get_order(*successor))) {
      successor = &link;
    }
  }
  return successor == nullptr ? NodeId::None : successor->node;
}

NodeId ProgressTracker::choose_intact_successor() const {
  const FollowerLink* const link = find_link(choose_successor());
  return link != nullptr && link->condition == CellCondition::Intact ? link->node : NodeId::None;
}

NodeId ProgressTracker::choose_independent_successor() const {
  const auto source = absl::c_find_if(links_, [&](const FollowerLink& link) {
    return link.is_voter && link.node != environment_.node_id && is_ready(link) &&
           link.condition == CellCondition::Intact;
  });
  return source != links_.end() ? source->node : choose_successor();
}

bool ProgressTracker::is_snapshot_urgent(NodeId receiver) const {
  QuorumCounter counter;
  std::vector<NodeId> outdated_nodes;
  for (const FollowerLink& link : links_) {
    if (!link.is_voter || (link.node != environment_.node_id && !link.is_responsive())) {
      continue;
    }
    if (link.needs_snapshot()) {
      outdated_nodes.push_back(link.node);
    } else {
      counter.add_voter(get_trust(link));
    }
  }
  // The hash spreads the urgent transfers of different shards over the outdated nodes.
  const auto get_rank = [&](NodeId node) {
    return hash_bytes(fmt::format("{} {}", state_.get_shard(), node));
  };
  return !counter.has_quorum(voter_count_) && !outdated_nodes.empty() &&
         std::ranges::min(outdated_nodes, {}, get_rank) == receiver;
}

}  // namespace tandemkv
