#pragma once

#include <optional>
#include <vector>

namespace tandemkv {

struct CoreSample {
  unsigned core = 0;
  bool is_claimed = false;  // By the event loop of another node.
  // The share of the last interval that was idle, or went to background work or to this node's
  // unpinned loop.
  double free_share = 1;
};

struct MachineSample {
  std::vector<CoreSample> cores;  // Those that the process may use, in ascending order.
  std::size_t node_count = 1;     // Of the processes that have exactly these cores.
  std::optional<unsigned> loop_core;
  double loop_wait_share = 0;    // Of the last interval, in which the loop waited for a core.
  double loop_run_share = 0;     // Likewise, in which it ran.
  double wal_run_share = 0;      // Likewise for the thread that writes the WAL.
  double store_run_share = 0;    // Likewise for those that write the store.
  double sibling_run_share = 0;  // Likewise for the node's other threads that may use loop_core.
  bool is_wal_on_loop_core = false;
  bool separates_wal_from_store = false;
  // In that interval, other nodes may still have had their background threads on loop_core.
  bool is_loop_core_new = false;
  // Random, so that two loops on one core separate even if they do not see each other's claims.
  bool defers_move = false;
  // Rarely set, so that a loop does not keep returning to a core that another program half uses.
  bool may_leave_last_core = false;
};

struct CoreChoice {
  std::optional<unsigned> loop_core;  // Without one, the loop may use every core.
  std::vector<unsigned> background_cores;
  bool is_wal_on_loop_core = false;  // Otherwise the WAL's thread has background_cores.
  // The threads that write the store get only loop_core, and the WAL's only the other
  // background_cores.
  bool separates_wal_from_store = false;
  bool is_core_crowded = false;  // The loop is busy, and the WAL's thread has no other core.

  bool operator==(const CoreChoice&) const = default;
};

// run_share is that of the loop and the WAL's thread together.
bool may_share_core(double run_share, bool is_sharing);
// Gives the event loop a core of its own if every node can have one
// (journal/network/core-pinning.md). The node's other threads also get that core if few remain.
// The WAL's thread joins it while both leave it idle often, since waking a thread on another idle
// core costs more than a context switch. Otherwise it gets the few remaining cores, and the store
// the loop's idle time, while both suffice (journal/storage/long-steps.md).
CoreChoice choose_cores(const MachineSample& sample);

}  // namespace tandemkv
