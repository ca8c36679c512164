#pragma once

#include <optional>
#include <vector>

#include "raft/progress_tracker.h"

namespace tandemkv {

// V1, V5. Returns the members of the next view entry, which takes one step toward the placement,
// or nothing if no entry is needed. A member that has rebooted needs one to become verified.
// V9: without is_placement_current, the members stay the same.
std::optional<std::vector<Member>> plan_next_view(const RaftEnvironment& environment,
                                                  const RaftState& state,
                                                  const ProgressTracker& progress,
                                                  bool is_placement_current,
                                                  bool are_voters_frozen);

}  // namespace tandemkv
