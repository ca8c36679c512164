#include "node/disk_voucher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "common/check.h"

namespace tandemkv {
namespace {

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
  std::size_t excluded_count = 0;
  for (Replica* replica : replicas_.get_replicas()) {
    const RaftState& state = replica->get_raft_state();
    if (state.is_inactive() || request.shard.value_or(state.get_shard()) != state.get_shard()) {
      continue;
    }
    if (request.is_unchecked ? !lacks_only_vouch(*replica) : !is_vouchable(state)) {
      excluded_count += state.get_trust() == Trust::Excluded ? 1 : 0;
    } else if (state.has_former_machine() && !request.is_former_machine_reset) {
      // V10. With the voters that are down, that machine would be a second verified majority.
      return Status{
          ErrorCode::InvalidArgument,
          "may have been verified on another machine or with another runtime directory, where it "
          "could start again and serve old values; start the missing voters, or else pass "
          "--former-machine-is-reset once any such machine has rebooted or lost the node's marker"};
    } else {
      replicas.push_back(replica);
    }
  }
  for (Replica* replica : replicas) {
    replica->get_raft().vouch_for_disk();
  }
  return VouchCounts{replicas.size(), excluded_count};
}

void DiskVoucher::run_timers() {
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
      replica->get_raft().vouch_for_disk();
    }
  }
}

}  // namespace tandemkv
