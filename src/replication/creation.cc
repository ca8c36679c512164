#include "replication/creation.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "replication/replica.h"

namespace tandemkv {

// Empty disks do not show that a shard is new: it may have moved to other nodes.
bool Creation::may_create_shard() const {
  const auto is_founder = [&](NodeId node) {
    return replica_.state.get_initial_view().has_voter(node);
  };
  if (!absl::c_all_of(replica_.get_placement(), is_founder)) {
    return false;
  }
  if (replica_.get_shard() != host_.config.get_metadata_shard()) {
    return host_.is_map_confirmed || IS_MUTATED("V3_create_without_map");
  }
  // A node opens a stalled link again after this interval, so notify_former_founder comes first.
  return host_.get_time() - host_.get_idle_interval() >= first_poll_time_ ||
         IS_MUTATED("V3_create_without_delay");
}

void Creation::handle_signal(NodeId sender, const ShardSignal& signal) {
  const HardState& hard_state = replica_.state.get_hard_state();
  if (signal.kind != SignalKind::AskTerm) {
    replica_.observe_term(signal.term);
    is_damaged_by_founder_[sender] = signal.kind == SignalKind::ReportDamage;
    create_shard_if_empty();
  } else if (hard_state.term != Term::None || !hard_state.is_excluded || may_create_shard()) {
    host_.send_to_peer(sender, ShardSignal{hard_state.shard, hard_state.term,
                                           hard_state.is_damaged ? SignalKind::ReportDamage
                                                                 : SignalKind::ReportTerm});
  }
}

void Creation::create_shard_if_empty() {
  const ShardState& state = replica_.state;
  const View& founders = state.get_initial_view();
  if (replica_.get_term() != Term::None || state.get_trust() == Trust::Verified ||
      !founders.has_voter(host_.node_id) || !may_create_shard()) {
    return;
  }
  is_damaged_by_founder_[host_.node_id] = state.get_hard_state().is_damaged;
  std::size_t damaged_count = 0;
  for (const Member& member : founders.members) {
    if (const auto report = is_damaged_by_founder_.find(member.node);
        report != is_damaged_by_founder_.end()) {
      damaged_count += report->second ? 1 : 0;
    } else if (!IS_MUTATED("V3_create_without_all")) {
      return;
    }
  }
  // A damaged majority may have held committed entries.
  if (damaged_count <= founders.members.size() / 2 || IS_MUTATED("V3_create_on_damaged_disks")) {
    if (damaged_count > 0) {
      COVER_BRANCH("V3_created_with_damaged_disk");
    }
    replica_.vouch_for_disk();
  }
}

void Creation::poll_founders() {
  first_poll_time_ = std::min(first_poll_time_, host_.get_time());
  create_shard_if_empty();
  for (const Member& member : replica_.state.get_initial_view().members) {
    const auto report = is_damaged_by_founder_.find(member.node);
    if (member.node != host_.node_id &&
        (report == is_damaged_by_founder_.end() || report->second)) {
      host_.send_to_peer(member.node,
                         ShardSignal{replica_.get_shard(), Term::None, SignalKind::AskTerm});
    }
  }
}

// Creation needs every founder, so each replica keeps a link to only one.
void Creation::notify_former_founder() {
  const std::vector<Member>& founders = replica_.state.get_initial_view().members;
  const auto is_member = [&](const Member& founder) {
    return replica_.state.get_last_view().find_member(founder.node) != nullptr;
  };
  const NodeId receiver = founders[to_integer(host_.node_id) % founders.size()].node;
  if (replica_.get_shard() == host_.config.get_metadata_shard() && receiver != host_.node_id &&
      absl::c_none_of(founders, is_member) && !IS_MUTATED("V3_notify_no_founder")) {
    host_.send_to_peer(
        receiver, ShardSignal{replica_.get_shard(), replica_.get_term(), SignalKind::ReportTerm});
  }
}

}  // namespace tandemkv
