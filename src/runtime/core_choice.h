#pragma once

#include <optional>
#include <vector>

namespace tandemkv {

struct CoreSample {
  unsigned core = 0;
  bool is_claimed = false;  // By the event loop of another node.
  // The share of the last interval that was idle or went to background work.
  double free_share = 1;
};

struct MachineSample {
  std::vector<CoreSample> cores;  // Those that the process may use, in ascending order.
  std::size_t node_count = 1;     // Of the processes that have exactly these cores.
  std::optional<unsigned> loop_core;
  double loop_wait_share = 0;  // Of the last interval, in which the loop waited for a core.
  // In that interval, other nodes may still have had their background threads on loop_core.
  bool is_loop_core_new = false;
};

struct CoreChoice {
  std::optional<unsigned> loop_core;  // Without one, the loop may use every core.
  std::vector<unsigned> background_cores;

  bool operator==(const CoreChoice&) const = default;
};

// Gives the event loop a core of its own if every node can have one (journal/core-pinning.md).
CoreChoice choose_cores(const MachineSample& sample);

}  // namespace tandemkv
