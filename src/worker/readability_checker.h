#pragma once

#include <cstdint>
#include <optional>

#include "worker/replica_set.h"

namespace tandemkv {

// D3: reads all cells of an unreadable leader whose follower waits for a snapshot, in case the
// error was transient. A scrub may be impossible without that follower.
class ReadabilityChecker {
 public:
  ReadabilityChecker(const ShardEnvironment& environment, const ReplicaSet& replicas)
      : environment_(environment), replicas_(replicas) {}

  void run_timers();
  void run_pending_work();

 private:
  // It outlasts the leadership, which D2 ends.
  struct Check {
    Replica* replica = nullptr;
    std::uint32_t generation = 0;
    KeyRange remaining_range;
  };

  void handle_chunk(const Result<ScanResult>& result);

  const ShardEnvironment& environment_;
  const ReplicaSet& replicas_;
  std::optional<Check> check_;
  bool is_reading_ = false;
  std::size_t replica_cursor_ = 0;
  Instant next_start_time_;
};

}  // namespace tandemkv
