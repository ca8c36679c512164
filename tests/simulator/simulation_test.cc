#include "simulator/simulation.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "simulator/seed_runner.h"

namespace tandemkv::simulator {
namespace {

TEST(SimulationTest, ReproducesRunFromItsSeed) {
  std::uint64_t previous_fingerprint = 0;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    const SimulationResult result = run_simulation(seed, false);
    EXPECT_EQ(result.violation, "") << "seed=" << seed;
    EXPECT_EQ(run_simulation(seed, false).fingerprint, result.fingerprint) << "seed=" << seed;
    EXPECT_NE(std::exchange(previous_fingerprint, result.fingerprint), result.fingerprint);
  }
}

TEST(SeedRunnerTest, PrintsAbortedSeedAndContinues) {
  testing::internal::CaptureStdout();
  const SeedSummary summary =
      run_seeds({.first_seed = 10, .seed_count = 6, .job_count = 2, .max_failure_count = 5},
                [](std::uint64_t seed) {
                  if (seed == 12) {
                    std::abort();
                  }
                  return seed != 14;
                });

  EXPECT_TRUE(testing::internal::GetCapturedStdout().starts_with("seed 12 FAILED"));
  EXPECT_EQ(summary.passed_count, 4);
  EXPECT_EQ(summary.failure_count, 2);
}

}  // namespace
}  // namespace tandemkv::simulator
