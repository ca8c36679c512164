#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

namespace tandemkv::simulator {

struct SeedRange {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  std::size_t job_count = 1;
  std::uint64_t max_failure_count = 1;  // No seed is started after this many failures.
};

struct SeedSummary {
  std::uint64_t passed_count = 0;
  std::uint64_t failure_count = 0;
  // For each of get_branch_names(), the number of finished seeds in which it ran.
  std::vector<std::uint64_t> branch_seed_counts;
};

// Calls run_seed, which returns false on a violation, in child processes. A seed that aborts or
// exceeds the time limit is printed and counts as a failure.
SeedSummary run_seeds(const SeedRange& range, const std::function<bool(std::uint64_t)>& run_seed);

}  // namespace tandemkv::simulator
