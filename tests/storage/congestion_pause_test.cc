#include "store/posix/congestion_pause.h"

#include <gtest/gtest.h>

#include <thread>

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

constexpr ThreadClocks start{.elapsed_time = 900s, .run_time = 7s, .core_wait_time = 3s};

std::chrono::nanoseconds compute_pause(const ThreadClocks& transfer) {
  return compute_congestion_pause(
      start, {start.elapsed_time + transfer.elapsed_time, start.run_time + transfer.run_time,
              start.core_wait_time + transfer.core_wait_time});
}

TEST(CongestionPauseTest, IsZeroAfterAShortTransfer) {
  EXPECT_EQ(compute_pause({.elapsed_time = 2ms}), 0ms);
}

TEST(CongestionPauseTest, IsThreeTimesTheExcessBlockedTimeUpToALimit) {
  EXPECT_EQ(compute_pause({.elapsed_time = 12ms}), 30ms);
  EXPECT_EQ(compute_pause({.elapsed_time = 10s}), 200ms);
}

TEST(CongestionPauseTest, IgnoresRunTimeAndWaitsForACore) {
  EXPECT_EQ(compute_pause({.elapsed_time = 50ms, .run_time = 9ms, .core_wait_time = 40ms}), 0ms);
  EXPECT_EQ(compute_pause({.elapsed_time = 61ms, .run_time = 9ms, .core_wait_time = 40ms}), 30ms);
}

// A preemption within read_clocks distorts one sample, so the test takes samples until one counts.
TEST(CongestionPauseTest, FollowsTheClocksOfABlockedThread) {
  std::chrono::nanoseconds pause{};
  for (int attempt = 0; attempt < 100 && pause < 30ms; ++attempt) {
    const ThreadClocks clocks = ThreadClocks::read_clocks();
    std::this_thread::sleep_for(20ms);
    pause = compute_congestion_pause(clocks, ThreadClocks::read_clocks());
  }
  EXPECT_GE(pause, 30ms);
}

}  // namespace
}  // namespace tandemkv
