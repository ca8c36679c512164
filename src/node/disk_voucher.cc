#include "node/disk_voucher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

#include "common/check.h"

namespace tandemkv {
namespace {

constexpr std::string_view former_machine_advice =
    "pass --former-machine-is-reset if the node has not moved, or if each machine that it has left "
    "has rebooted or is gone";

// An excluded replica is known to have lost state, so no declaration can make it current (V3).
// The exception is one whose WAL has only ended before the marker, which another copy can cause.
bool is_vouchable(const RaftState& state) {
  return state.get_trust() == Trust::Unverified || state.get_hard_state().is_exclusion_revocable;
}

// Neither the marker, nor a peer, nor the cluster map contradicts the disk (V4, V8).
bool lacks_only_vouch(Replica& replica) {
  return replica.get_raft_state().get_trust() == Trust::Unverified &&
         !replica.get_raft().is_suspended();
}

}  // namespace

Result<VouchCounts> DiskVoucher::vouch_for_replicas(const VouchRequest& request) {
  if (request.is_unchecked && !replicas_.is_map_confirmed()) {
    return Status{ErrorCode::Unavailable, "has not heard from the other nodes yet"};
  }
  std::vector<Replica*> replicas;
  VouchCounts counts;
  for (Replica* replica : replicas_.get_replicas()) {
    const RaftState& state = replica->get_raft_state();
    if (state.is_inactive() || request.shard.value_or(state.get_shard()) != state.get_shard()) {
      continue;
    }
    if (request.is_unchecked ? !lacks_only_vouch(*replica) : !is_vouchable(state)) {
      counts.excluded_count += state.get_trust() == Trust::Excluded ? 1 : 0;
    } else if (is_refused_by_map(*replica) || request.moved_shards.contains(state.get_shard())) {
      ++counts.moved_count;
    } else if (!state.has_expiring_marker() && !request.is_former_machine_reset) {
      return make_error(ErrorCode::InvalidArgument,
                        "was last verified by a release before 0.4.0, whose marker never expires, "
                        "so a former machine could serve old values at any time; {}",
                        former_machine_advice);
    } else {
      replicas.push_back(replica);
    }
  }
  for (const Replica* replica : replicas) {
    pending_vouches_[replica->get_shard()] = {replica->get_raft_state().get_trust(),
                                              request.is_former_machine_reset};
  }
  apply_pending_vouches();
  if (!replicas.empty() && !request.is_former_machine_reset &&
      get_remaining_wait() > Duration::zero()) {
    return make_error(ErrorCode::Unavailable,
                      "the vouch takes effect by itself in {} s, when no former machine can serve "
                      "old values any more, unless the node restarts; to skip that wait, {}",
                      std::chrono::ceil<std::chrono::seconds>(get_remaining_wait()).count(),
                      former_machine_advice);
  }
  counts.vouched_count = replicas.size();
  return counts;
}

// Precondition: replica is not verified.
bool DiskVoucher::is_refused_by_map(Replica& replica) const {
  return replicas_.is_map_confirmed() && replica.get_raft().is_suspended();
}

bool DiskVoucher::is_listed_in_map(const Replica& replica) const {
  return replica.get_raft_state().is_placed(node_id_) ||
         replicas_.get_map().is_move_source(replica.get_shard(), node_id_);
}

void DiskVoucher::verify_replica(Replica& replica) {
  replica.get_raft().vouch_for_disk();
  if (is_listed_in_map(replica)) {
    vouched_shards_.insert(replica.get_shard());
  }
}

// At the vouch, every node with a later map may have been unreachable. If instead the shard has
// moved since the vouch, the replica is no voter any more (V13), and its trust has no effect.
void DiskVoucher::revoke_unlisted_vouches() {
  std::erase_if(vouched_shards_, [&](ShardId shard) {
    Replica& replica = *replicas_.find_replica(shard);
    if (is_listed_in_map(replica)) {
      return false;
    }
    if (replica.get_raft_state().get_trust() == Trust::Verified) {
      replica.get_raft().get_state().set_trust(Trust::Unverified);
    }
    RaftLeader* const leader = replica.get_raft().get_leader();
    if (leader != nullptr && !leader->is_paused()) {
      leader->begin_resignation();
    }
    return leader == nullptr;
  });
}

// A vouch does not cover what the node has learned about the disk since.
void DiskVoucher::apply_pending_vouches() {
  std::erase_if(pending_vouches_, [&](const auto& item) {
    const auto& [shard, vouch] = item;
    Replica& replica = *replicas_.find_replica(shard);
    if (replica.get_raft_state().get_trust() != vouch.trust ||
        !is_vouchable(replica.get_raft_state()) || is_refused_by_map(replica)) {
      return true;
    }
    const bool is_due = replicas_.is_map_confirmed() &&
                        (vouch.is_former_machine_reset || get_remaining_wait() <= Duration::zero());
    if (is_due) {
      spdlog::warn("the operator's vouch for shard {} takes effect", shard);
      verify_replica(replica);
    }
    return is_due;
  });
}

void DiskVoucher::run_timers() {
  revoke_unlisted_vouches();
  apply_pending_vouches();
  if (settings_.trust_disks_after_reboot) {
    trust_waiting_replicas();
  }
}

// A leader's check also finds a damaged end of the WAL, so a leader gets the time to do it.
void DiskVoucher::trust_waiting_replicas() {
  first_tick_time_ = first_tick_time_.value_or(clock_.get_time());
  const Duration run_time = clock_.get_time() - *first_tick_time_;
  for (Replica* replica : replicas_.get_replicas()) {
    const RaftState& state = replica->get_raft_state();
    if (lacks_only_vouch(*replica) &&
        (state.get_last_view().get_voter_count() == 1 ||
         std::min(run_time, state.get_leaderless_time()) >= 2 * settings_.get_idle_interval())) {
      spdlog::info("trust_disks_after_reboot verifies the replica of shard {}", state.get_shard());
      verify_replica(*replica);
    }
  }
}

}  // namespace tandemkv
