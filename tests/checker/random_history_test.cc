#include <gtest/gtest.h>

#include <iostream>

#include "checker/checker.h"
#include "tests/checker/reference_store.h"

namespace tandemkv::checker {
namespace {

// --gtest_repeat=N --gtest_shuffle runs N other seed ranges.
std::uint64_t get_first_seed() {
  return GTEST_FLAG_GET(shuffle)
             ? std::uint64_t{1000} * testing::UnitTest::GetInstance()->random_seed()
             : 0;
}

TEST(RandomHistoryTest, AcceptsValidHistories) {
  const std::vector<HistoryHeader> headers{
      {.shard_count = 1},
      {.shard_count = 3},
      {.shard_count = 3, .initial_state = InitialState::Distinct},
      {.shard_count = 3, .initial_state = InitialState::Unknown},
      {.shard_count = 3, .max_clock_error = Timestamp(50)},
      {.shard_count = 3, .sampled_shards = {0, 2}}};
  for (std::uint64_t seed = get_first_seed(); seed < get_first_seed() + 300; ++seed) {
    const CheckReport report =
        check_history(generate_history(seed, headers[seed % headers.size()], Defect::None));
    ASSERT_TRUE(report.violations.empty()) << "seed=" << seed << "\n" << format_report(report);
    ASSERT_GT(report.coverage.exact_observation_count, 0U) << "seed=" << seed;
  }
}

class DefectTest : public testing::TestWithParam<Defect> {};

// Not every history of a defective store shows the defect to a client.
TEST_P(DefectTest, RejectsMostHistoriesOfDefectiveStore) {
  constexpr int history_count = 40;
  int rejected_count = 0;
  for (std::uint64_t seed = 0; seed < history_count; ++seed) {
    const History history = generate_history(seed, {.shard_count = 3}, GetParam());
    rejected_count += check_history(history).violations.empty() ? 0 : 1;
  }
  std::cout << "rejected_count=" << rejected_count << " history_count=" << history_count << "\n";
  EXPECT_GT(rejected_count, history_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Defects, DefectTest,
                         testing::Values(Defect::StaleStrongRead, Defect::IgnoredDependency,
                                         Defect::SkippedBarrier, Defect::UnreportedLoss,
                                         Defect::DoubleExecution, Defect::AppliedRefusal,
                                         Defect::PartialTransaction));

}  // namespace
}  // namespace tandemkv::checker
