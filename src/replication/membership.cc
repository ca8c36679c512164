// The part of Leader that moves the view toward the cluster map (V1, V5) and hands over leadership.

#include <absl/algorithm/container.h>

#include <tuple>
#include <utility>

#include "replication/leader.h"

namespace tandemkv {
namespace {

bool is_available(ReplicaHost& host, const FollowerLink& link) {
  return link.trust == Trust::Verified && link.is_responsive() && !is_damaged(link.condition) &&
         !host.get_peer(link.node).is_stopping;
}

}  // namespace

void Leader::update_links() {
  const View& view = state_.get_last_view();
  std::erase_if(links_, [&](const FollowerLink& link) { return !view.find_member(link.node); });
  for (const Member& member : view.members) {
    if (find_link(member.node) == nullptr) {
      links_.emplace_back(host_, replica_, member.node);
    }
    find_link(member.node)->is_voter = member.is_voter;
  }
  voter_count_ = view.get_voter_count();
}

void Leader::append_view(std::vector<Member> members) {
  for (Member& member : members) {
    if (const PeerState& peer = host_.get_peer(member.node); peer.is_alive) {
      member.boot_id = peer.boot_id;
    }
  }
  const View view{
      {term_, state_.log.get_last_index() + 1}, state_.get_hard_state().epoch, std::move(members)};
  executor_.append_entry({.kind = EntryKind::View, .detail = encode_to_string(view)});
  update_links();
  // A new link starts at the end of the log, which must therefore be flushed.
  flush_log();
}

bool Leader::is_ready(const FollowerLink& link) const {
  return link.node == host_.node_id ||
         (is_available(host_, link) && link.match_index >= previous_tick_commit_index_);
}

void Leader::reconcile_view() {
  const View& view = state_.get_last_view();
  const std::vector<NodeId>& placement = replica_.get_placement();
  const auto has_new_boot_id = [&](const Member& member) {
    const PeerState& peer = host_.get_peer(member.node);
    return peer.is_alive && peer.boot_id != member.boot_id;
  };
  const bool needs_boot_ids = absl::c_any_of(view.members, has_new_boot_id);
  if (state_.has_pending_view() || (!needs_boot_ids && replica_.is_view_settled())) {
    return;
  }
  std::vector<Member> members = view.members;
  std::erase_if(members, [&](const Member& member) {
    return !member.is_voter && !absl::c_linear_search(placement, member.node);
  });
  change_one_voter(members);
  for (const NodeId node : placement) {
    if (view.find_member(node) == nullptr) {
      members.push_back({.node = node, .is_voter = false});
    }
  }
  if (needs_boot_ids || members != view.members) {
    COVER_BRANCH("view_changed");
    append_view(std::move(members));
  }
}

// Promotes a learner, or else removes the surplus voter, if enough ready voters remain to commit.
void Leader::change_one_voter(std::vector<Member>& members) {
  const auto ready_count = static_cast<std::size_t>(absl::c_count_if(
      links_, [&](const FollowerLink& link) { return link.is_voter && is_ready(link); }));
  if (voter_count_ <= host_.config.replica_count) {
    for (Member& member : members) {
      if (!member.is_voter && is_ready(*find_link(member.node)) &&
          ready_count + 1 > (voter_count_ + 1) / 2) {
        COVER_BRANCH("V5_learner_promoted");
        member.is_voter = true;
        return;
      }
    }
    return;
  }
  for (const bool may_be_ready : {false, true}) {
    const auto surplus = absl::c_find_if(members, [&](const Member& member) {
      return member.is_voter && member.node != host_.node_id &&
             !absl::c_linear_search(replica_.get_placement(), member.node) &&
             is_ready(*find_link(member.node)) == may_be_ready;
    });
    if (surplus != members.end() && ready_count - (may_be_ready ? 1 : 0) > (voter_count_ - 1) / 2) {
      COVER_BRANCH("V5_voter_removed");
      members.erase(surplus);
      return;
    }
  }
}

NodeId Leader::choose_successor() const {
  const auto get_order = [&](const FollowerLink& link) {
    return std::tuple(!absl::c_linear_search(replica_.get_placement(), link.node), link.condition,
                      get_leader_priority(replica_, link.node));
  };
  const FollowerLink* successor = nullptr;
  for (const FollowerLink& link : links_) {
    if (link.is_voter && link.node != host_.node_id && is_ready(link) &&
        (successor == nullptr || get_order(link) < get_order(*successor))) {
      successor = &link;
    }
  }
  return successor == nullptr ? NodeId::None : successor->node;
}

bool Leader::has_successor() const {
  return absl::c_any_of(links_, [&](const FollowerLink& link) {
    return link.is_voter && link.node != host_.node_id && is_available(host_, link);
  });
}

bool Leader::is_drained_without_successor() const {
  return state_.get_commit_index() == state_.log.get_last_index() && !has_successor();
}

void Leader::balance_leadership() {
  const Instant now = host_.get_time();
  if (transfer_target_ != NodeId::None) {
    if (now >= transfer_deadline_ || !host_.get_peer(transfer_target_).is_alive) {
      COVER_BRANCH("leadership_transfer_failed");
      transfer_target_ = NodeId::None;
      next_transfer_time_ = now + host_.settings.leader_return_delay;
      service_.admit_requests();
    }
    continue_transfer();
    return;
  }
  const std::vector<NodeId>& placement = replica_.get_placement();
  const bool must_hand_over = host_.is_stopping || replica_.integrity.has_damage();
  if (placement.front() == host_.node_id && !must_hand_over &&
      state_.get_last_view().has_voter(host_.node_id)) {
    return;
  }
  const NodeId successor = choose_successor();
  if (successor == NodeId::None) {
    return;
  }
  const bool is_surplus = !state_.get_last_view().has_voter(host_.node_id) ||
                          (voter_count_ > host_.config.replica_count &&
                           !absl::c_linear_search(placement, host_.node_id));
  const bool should_return =
      successor == placement.front() && now >= host_.next_transfer_time &&
      now - host_.get_peer(successor).change_time >= host_.settings.leader_return_delay &&
      !throttle_;
  if (must_hand_over ||
      ((is_surplus || should_return) && now >= next_transfer_time_ && !is_paused_by_operator_)) {
    host_.next_transfer_time = now + host_.settings.tick_interval;
    transfer_leadership(successor);
  }
}

bool Leader::transfer_leadership(NodeId target) {
  const FollowerLink* link = find_link(target);
  if (!is_serving() || link == nullptr || target == host_.node_id || !link->is_voter ||
      link->trust != Trust::Verified || !link->is_responsive() || is_damaged(link->condition)) {
    return false;
  }
  transfer_target_ = target;
  transfer_deadline_ = host_.get_time() + host_.settings.failure_timeout;
  expedite_commit(state_.log.get_last_index());
  continue_transfer();
  return true;
}

void Leader::continue_transfer() {
  if (transfer_target_ == NodeId::None) {
    return;
  }
  const LogIndex last_index = state_.log.get_last_index();
  const FollowerLink* link = find_link(transfer_target_);
  if (link != nullptr && state_.get_commit_index() == last_index &&
      link->match_index == last_index) {
    flush_log();  // Sends the commit index, so that the target has nothing to apply later.
    host_.send_to_peer(transfer_target_,
                       ShardSignal{replica_.get_shard(), term_, SignalKind::Campaign});
  }
}

}  // namespace tandemkv
