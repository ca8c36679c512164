#pragma once

namespace tandemkv {

// What a call into a Raft has changed for its state machine, which handles the events in the order
// of these fields before it makes another call.
struct [[nodiscard]] RaftEvents {
  // The RaftLeader is destroyed, and its uncommitted entries may already be truncated.
  bool has_lost_leadership = false;
  // There is a new RaftLeader, which awaits start_term.
  bool has_won_election = false;
  bool has_committed = false;
  // The leader has begun to serve, confirmed an epoch or ended a pause.
  bool can_admit_more = false;
  // V5: the replica was removed and its exclusion is durable, so its state may be erased.
  bool has_retired = false;
};

}  // namespace tandemkv
