#pragma once

#include <chrono>
#include <cstdint>
#include <cstdio>

#include "bench/backend.h"
#include "bench/key_space.h"
#include "bench/workload.h"

namespace tandemkv::bench {

// One of `count` threads over all workers. It owns the sessions and the records whose index is
// congruent to `index`, counted within their group or record set.
struct Partition {
  std::uint64_t index = 0;
  std::uint64_t count = 1;

  [[nodiscard]] std::uint64_t count_owned(std::uint64_t total_count) const {
    return (total_count + count - 1 - index) / count;
  }
};

// What the threads of a worker share. Immutable while they run.
struct RunContext {
  const Workload& workload;
  const KeySpace& key_space;
  BackendFactory open_backend;  // Thread-safe.
  std::uint64_t seed = 0;
  bool use_witnesses = true;
  // The generator polls without sleeping when the next arrival is at most this far away.
  std::chrono::microseconds spin_duration{0};
  std::chrono::microseconds batch_interval = ClientOptions().batch_interval;
  // Limits the wait for the cluster in the load, after the last arrival, and in the audit.
  std::chrono::seconds recovery_timeout{60};
  std::FILE* failure_log = nullptr;
};

}  // namespace tandemkv::bench
