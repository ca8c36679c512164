#pragma once

// Cuts that need no command. Cut c is each shard's log before its served epoch reached c, which is
// consistent for the reason in planned_cuts.h. Leaders log where that happened, so any reader of
// the logs can find the cuts.

#include <cstdint>

#include "shard/request/executor.h"

namespace tandemkv {

// CB2: leaders confirm this many epochs beyond the served one, so that a stall of their quorum's
// disks holds no causal request at the next tick.
inline constexpr std::uint64_t cut_epoch_lead = 32;

// The cuts that one leader closes.
class LoggedCuts {
 public:
  LoggedCuts(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
             Executor& executor)
      : environment_(environment), raft_(raft), leader_(leader), executor_(executor) {}

  // Closes the cuts up to epoch, if it can (CB3, CB4). Precondition: epoch has been proposed.
  void raise_served_epoch(Epoch epoch);
  // CB1: returns the confirmed epoch to serve now, given the highest that the node knew half an
  // interval ago, or Epoch::None. Also proposes the lead.
  Epoch choose_epoch(Epoch highest_epoch);
  [[nodiscard]] bool needs_first_cut() const { return !has_closed_cut_ && is_enabled(); }

 private:
  [[nodiscard]] bool is_enabled() const;
  [[nodiscard]] bool can_close_cuts() const;
  void propose_lead(Epoch served_epoch);
  TimeCorrection update_correction(std::int64_t cut_time_ms);

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  RaftLeader& leader_;
  Executor& executor_;
  bool has_closed_cut_ = false;
  std::int64_t last_cut_time_ms_ = 0;
  TimeCorrection correction_;  // The latest that concerns a cut of this leader.
};

}  // namespace tandemkv
