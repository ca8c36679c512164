#pragma once

#include <cstdint>
#include <string>

namespace tandemkv::simulator {

struct SimulationResult {
  std::string violation;  // Empty if the seed passed.
  std::uint64_t fingerprint = 0;
  std::uint64_t request_count = 0;
};

// Runs a seed-chosen cluster and workload under faults, ends the faults, and checks liveness, the
// convergence of the replicas and the history. With is_tracing, prints every event.
SimulationResult run_simulation(std::uint64_t seed, bool is_tracing);

}  // namespace tandemkv::simulator
