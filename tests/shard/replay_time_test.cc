#include <gtest/gtest.h>

#include "migration/witness_records.h"

namespace tandemkv {
namespace {

// Witnesses of release 0.2 store their time, and later ones INT64_MAX.
TEST(ReplayTimeTest, SelectsLowestTimeThatThresholdOfCopiesDoNotExceed) {
  const WitnessCopies copies = {
      {INT64_MAX, "untimed"}, {99, "second"}, {150, "late"}, {5, "first"}};
  EXPECT_EQ(select_replay_copy(copies, 1), "first");
  EXPECT_EQ(select_replay_copy(copies, 2), "second");
  EXPECT_EQ(select_replay_copy({{INT64_MAX, "untimed"}, {5, "first"}}, 2), "untimed");
}

}  // namespace
}  // namespace tandemkv
