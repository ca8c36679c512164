#pragma once

#include <functional>
#include <span>

#include "raft/log.h"

namespace tandemkv {

// W1. runs come from the WAL, so they may repeat entries, and hold entries that were truncated
// later. Passes the entries of log from next_index up to its base index to handle_run(run,
// last_index), as far as runs have them. Returns false if they show that the WAL lacks one.
bool select_trimmed_entries(const Log& log, Term leader_term, LogIndex next_index,
                            std::span<const EntryRun> runs,
                            const std::function<void(const EntryRun&, LogIndex)>& handle_run);

}  // namespace tandemkv
