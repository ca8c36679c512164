#include "raft/membership.h"

#include <absl/algorithm/container.h>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// D4. Without this, moves could leave only damaged replicas, or only copies of one replica.
bool is_needed_for_confirmation(const ProgressTracker& progress, NodeId node) {
  std::size_t intact_count = 0;
  bool needs_confirmation = false;
  for (const FollowerLink& link : progress.get_links()) {
    if (link.node != node) {
      const bool is_intact = progress.get_condition(link) == CellCondition::Intact;
      intact_count += is_intact && progress.is_ready(link) ? 1 : 0;
      needs_confirmation |= !is_intact;
    }
  }
  return needs_confirmation && intact_count < 2;
}

// D4. If one of three voters silently differs, the two that remain after the move could not tell
// which one. A repair does not wait. The scrub can omit one unfit follower, but would wait for a
// second one, or for an unfit leader.
bool awaits_confirmation(const RaftEnvironment& environment, const ProgressTracker& progress,
                         NodeId learner) {
  const auto is_intact_voter = [&](const FollowerLink& link) {
    return link.is_voter && (progress.is_ready(link) || progress.is_available(link)) &&
           progress.get_condition(link) == CellCondition::Intact;
  };
  const auto is_unfit_voter = [&](const FollowerLink& link) {
    return link.is_voter && environment.peers.get_peer(link.node).fitness != Fitness::Fit;
  };
  return progress.find_link(learner)->condition == CellCondition::Unconfirmed &&
         absl::c_count_if(progress.get_links(), is_intact_voter) == 3 &&
         absl::c_count_if(progress.get_links(), is_unfit_voter) <= 1 &&
         environment.peers.get_peer(environment.node_id).fitness == Fitness::Fit;
}

// Promotes a learner, or else removes the surplus voter, if enough ready voters remain to commit.
// Views that differ in one voter have intersecting majorities.
void change_one_voter(const RaftEnvironment& environment, const RaftState& state,
                      const ProgressTracker& progress, std::vector<Member>& members) {
  const auto is_ready = [&](const Member& member) {
    return progress.is_ready(*progress.find_link(member.node));
  };
  const std::size_t voter_count = state.get_last_view().get_voter_count();
  const std::size_t ready_count = absl::c_count_if(
      members, [&](const Member& member) { return member.is_voter && is_ready(member); });
  if (voter_count <= environment.replica_count) {
    for (Member& member : members) {
      if (!member.is_voter && is_ready(member) && ready_count + 1 > (voter_count + 1) / 2 &&
          !(voter_count == 3 && awaits_confirmation(environment, progress, member.node))) {
        COVER_BRANCH("V5_learner_promoted");
        member.is_voter = true;
        return;
      }
    }
    return;
  }
  if (is_damaged(state.get_condition())) {
    return;  // D2. Even a voter that is down may have the last intact cells.
  }
  for (const bool may_be_ready : {false, true}) {
    const auto surplus = absl::c_find_if(members, [&](const Member& member) {
      return member.is_voter && member.node != environment.node_id &&
             !state.is_placed(member.node) && is_ready(member) == may_be_ready &&
             !(may_be_ready && is_needed_for_confirmation(progress, member.node));
    });
    if (surplus != members.end() && ready_count - (may_be_ready ? 1 : 0) > (voter_count - 1) / 2) {
      COVER_BRANCH("V5_voter_removed");
      members.erase(surplus);
      return;
    }
  }
}

}  // namespace

std::optional<std::vector<Member>> plan_next_view(const RaftEnvironment& environment,
                                                  const RaftState& state,
                                                  const ProgressTracker& progress,
                                                  bool is_placement_current,
                                                  bool are_voters_frozen) {
  const View& view = state.get_last_view();
  const bool needs_boot_ids = absl::c_any_of(view.members, [&](const Member& member) {
    const PeerState& peer = environment.peers.get_peer(member.node);
    return peer.is_alive && peer.boot_id != member.boot_id;
  });
  if (state.has_pending_view()) {
    return std::nullopt;
  }
  if (!is_placement_current || state.is_view_settled()) {
    return needs_boot_ids ? std::optional(view.members) : std::nullopt;
  }
  std::vector<Member> members = view.members;
  std::erase_if(members, [&](const Member& member) {
    return !member.is_voter && !state.is_placed(member.node);
  });
  if (!are_voters_frozen) {
    change_one_voter(environment, state, progress, members);
  }
  for (const NodeId node : state.get_placement()) {
    if (view.find_member(node) == nullptr) {
      members.push_back({.node = node, .is_voter = false});
    }
  }
  if (!needs_boot_ids && members == view.members) {
    return std::nullopt;
  }
  return members;
}

}  // namespace tandemkv
