#include "shard/cluster_clock.h"

#include <gtest/gtest.h>

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

// One of five nodes. Its clocks are the true time plus an error.
class ClusterClockTest : public testing::Test, public Clock {
 protected:
  [[nodiscard]] Instant get_time() const override { return Instant(true_time_ + monotonic_error_); }
  [[nodiscard]] Duration get_wall_time() const override { return true_time_ + wall_error_; }

  void receive_heartbeats(std::initializer_list<Duration> peer_errors, Duration delay = 0s) {
    NodeId peer{1};
    for (const Duration error : peer_errors) {
      const Duration time = true_time_ - delay + error;
      peer = get_successor(peer);
      clock_.set_sample(peer, {time, time, get_time() - delay, get_time()});
    }
    clock_.update_bounds();
  }

  void expect_exact_bounds() {
    const TimeBounds bounds = clock_.get_bounds();
    EXPECT_TRUE(bounds.is_precise);
    EXPECT_EQ(bounds.earliest_ms, true_time_.count());
    EXPECT_EQ(bounds.latest_ms, true_time_.count());
  }

  void expect_imprecise_bounds() {
    const TimeBounds bounds = clock_.get_bounds();
    EXPECT_FALSE(bounds.is_precise);
    EXPECT_LE(bounds.earliest_ms, true_time_.count());
    EXPECT_GE(bounds.latest_ms, true_time_.count());
  }

  std::chrono::milliseconds true_time_ = 1'800'000'000s;
  Duration wall_error_{};
  Duration monotonic_error_{};
  ClusterClock clock_{*this, 5, 450ms};
};

TEST_F(ClusterClockTest, HasNoBoundsWithoutQuorum) {
  receive_heartbeats({0s});
  expect_imprecise_bounds();
  EXPECT_EQ(clock_.describe_problem(), "it reaches too few nodes to check its clock");
}

TEST_F(ClusterClockTest, DoesNotFollowMinorityThatItHearsFirst) {
  receive_heartbeats({25h, 25h});
  expect_imprecise_bounds();
  receive_heartbeats({25h, 25h, 0s, 0s});
  expect_exact_bounds();
  EXPECT_EQ(clock_.describe_problem(), "");
}

TEST_F(ClusterClockTest, KeepsLowerBoundWhenBothOwnClocksJump) {
  receive_heartbeats({0s, 0s, 0s, 0s});
  wall_error_ = monotonic_error_ = 25h;
  expect_imprecise_bounds();
  clock_.update_bounds();
  expect_imprecise_bounds();
  receive_heartbeats({0s, 0s, 0s, 0s});
  expect_exact_bounds();
  EXPECT_EQ(clock_.describe_problem(), "its clock is 90000.0 s ahead of the cluster time");
}

TEST_F(ClusterClockTest, DoesNotTakeHeartbeatsFromBeforePauseForPresent) {
  receive_heartbeats({0s, 0s, 0s, 0s});
  true_time_ += 30s;
  receive_heartbeats({0s, 0s, 0s, 0s}, 29s);
  expect_imprecise_bounds();
  EXPECT_EQ(clock_.get_steady_time(), true_time_);
}

TEST_F(ClusterClockTest, FollowsCorrectionOfAllWallClocks) {
  receive_heartbeats({0s, 0s, 0s, 0s});
  true_time_ -= 1h;
  monotonic_error_ = 1h;
  receive_heartbeats({0s, 0s, 0s, 0s});
  expect_exact_bounds();
}

}  // namespace
}  // namespace tandemkv
