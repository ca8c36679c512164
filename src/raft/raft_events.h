#pragma once

namespace tandemkv {

// What a call into a Raft has changed for its state machine, which handles the events in the order
// of these fields before it makes another call. Whole bools would be returned through the stack, by
// a load that waits for every earlier store to the log.
struct [[nodiscard]] RaftEvents {
  // The RaftLeader is destroyed, and its uncommitted entries may already be truncated.
  bool has_lost_leadership : 1 = false;
  // There is a new RaftLeader, which awaits start_term.
  bool has_won_election : 1 = false;
  bool has_committed : 1 = false;
  // The leader has begun to serve, confirmed an epoch or ended a pause.
  bool can_admit_more : 1 = false;
  // V5: the replica was removed and its exclusion is durable, so its state may be erased.
  bool has_retired : 1 = false;
};

}  // namespace tandemkv
