#pragma once

#include <chrono>

namespace tandemkv {

// The clocks of one thread.
struct ThreadClocks {
  // Reads those of the calling thread.
  static ThreadClocks read_clocks();

  std::chrono::nanoseconds elapsed_time{};
  std::chrono::nanoseconds run_time{};
  std::chrono::nanoseconds core_wait_time{};  // Runnable without a core, or parked.
};

// Returns the pause of a store thread after a transfer from start to end. A transfer that blocks
// for long has met a congested disk, and the pause leaves three quarters of the time to the WAL
// (journal/storage/disk-stalls.md). A wait for a core does not count: the thread's nice value
// already yields the core, and a pause would leave it idle while the checkpoint falls behind.
std::chrono::nanoseconds compute_congestion_pause(const ThreadClocks& start,
                                                  const ThreadClocks& end);

}  // namespace tandemkv
