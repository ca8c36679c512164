#include "shard/time/cluster_clock.h"

#include <gtest/gtest.h>

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

// One of five nodes. Its clocks are the true time plus an error.
class ClusterClockTest : public testing::Test, public Clock {
 protected:
  ClusterClockTest() {
    ClockSources sources{.clock_count = 5};
    for (const NodeId peer : {NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}}) {
      sources.clock_by_node[peer] = peer;
    }
    clock_.set_sources(sources);
  }

  [[nodiscard]] Instant get_time() const override { return Instant(true_time_ + monotonic_error_); }
  [[nodiscard]] Duration get_wall_time() const override { return true_time_ + wall_error_; }

  void receive_heartbeats(std::initializer_list<Duration> peer_errors, Duration delay = 0s) {
    NodeId peer{1};
    for (const Duration error : peer_errors) {
      const Duration time = true_time_ - delay + error;
      peer = get_successor(peer);
      clock_.set_sample(peer,
                        {time, time, get_time() - delay, get_time(), clock_.allocate_sequence()});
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
  ClusterClock clock_{*this, 450ms};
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

TEST_F(ClusterClockTest, DoesNotFollowMinorityWhenOtherClocksAreSilent) {
  receive_heartbeats({25h, 25h, 0s, 0s});
  clock_.erase_sample(NodeId{4});
  clock_.erase_sample(NodeId{5});
  receive_heartbeats({25h, 25h});
  expect_imprecise_bounds();
  EXPECT_EQ(clock_.get_steady_time(), true_time_);
}

TEST_F(ClusterClockTest, IgnoresClocksThatAreNoSources) {
  receive_heartbeats({25h, 25h, 0s, 0s, 25h, 25h, 25h});
  expect_exact_bounds();
}

TEST_F(ClusterClockTest, ConfirmsTimeOnlyByQuorumOfLaterSamples) {
  receive_heartbeats({0s, 0s, 0s, 0s});
  const std::int64_t sequence = clock_.allocate_sequence();
  EXPECT_FALSE(clock_.is_time_confirmed(true_time_.count(), sequence));
  receive_heartbeats({0s});
  EXPECT_FALSE(clock_.is_time_confirmed(true_time_.count(), sequence));
  receive_heartbeats({0s, 0s});
  EXPECT_TRUE(clock_.is_time_confirmed(true_time_.count(), sequence));
}

TEST_F(ClusterClockTest, PromptPeersThatAreSlightlyAheadConfirmTimeWithoutSlowOnes) {
  const std::int64_t sequence = clock_.allocate_sequence();
  for (const NodeId peer : {NodeId{4}, NodeId{5}}) {
    clock_.set_sample(peer, {true_time_ - 3s, true_time_ - 3s, get_time() - 3s, get_time()});
  }
  receive_heartbeats({40ms, 40ms});
  const TimeBounds bounds = clock_.get_bounds();
  EXPECT_TRUE(bounds.is_precise);
  EXPECT_TRUE(clock_.is_time_confirmed(bounds.latest_ms, sequence));
}

// Node 2 was suspended too, and the samples of nodes 4 and 5 precede the suspension.
TEST_F(ClusterClockTest, DoesNotConfirmTimeFromBeforeSuspension) {
  receive_heartbeats({0s, 0s, 0s, 0s});
  true_time_ += 500ms;
  wall_error_ = monotonic_error_ = -500ms;
  const std::int64_t sequence = clock_.allocate_sequence();
  receive_heartbeats({-500ms, 0s});
  EXPECT_FALSE(clock_.is_time_confirmed(clock_.get_bounds().latest_ms, sequence));
  receive_heartbeats({-500ms, 0s, 0s, 0s});
  EXPECT_EQ(clock_.get_bounds().latest_ms, true_time_.count());
  EXPECT_TRUE(clock_.is_time_confirmed(true_time_.count(), sequence));
}

// One of four nodes, of which the last two are down.
class HalfOfClocksTest : public ClusterClockTest {
 protected:
  void set_zone_clocks(std::set<NodeId> zone_clocks, bool hears_majority = true) {
    clock_.set_sources({{{NodeId{2}, NodeId{2}}, {NodeId{3}, NodeId{3}}, {NodeId{4}, NodeId{4}}},
                        4,
                        std::move(zone_clocks)});
    if (hears_majority) {
      receive_heartbeats({0s, 0s, 0s});
    }
  }

  void hear_only_first_peer(Duration peer_error) {
    clock_.erase_sample(NodeId{3});
    clock_.erase_sample(NodeId{4});
    receive_heartbeats({peer_error});
    expect_imprecise_bounds();
    true_time_ += 1s;
    receive_heartbeats({peer_error});
  }
};

TEST_F(HalfOfClocksTest, AreQuorumAfterDelay) {
  set_zone_clocks({});
  const std::int64_t sequence = clock_.allocate_sequence();
  hear_only_first_peer(0s);
  expect_exact_bounds();
  EXPECT_TRUE(clock_.is_time_confirmed(true_time_.count(), sequence));
}

TEST_F(HalfOfClocksTest, GiveNoPreciseBoundsIfOneIsWrong) {
  set_zone_clocks({});
  hear_only_first_peer(25h);
  expect_imprecise_bounds();
}

TEST_F(HalfOfClocksTest, AreNoQuorumForNodeThatNoMajorityHasConfirmed) {
  set_zone_clocks({}, /*hears_majority=*/false);
  wall_error_ = 25h;
  clock_.set_steady_time(get_wall_time());
  hear_only_first_peer(25h);
  expect_imprecise_bounds();
}

TEST_F(HalfOfClocksTest, AreNoQuorumInOneZone) {
  set_zone_clocks({NodeId{2}});
  hear_only_first_peer(0s);
  expect_imprecise_bounds();
}

TEST_F(HalfOfClocksTest, DoNotMoveConfirmedSteadyTime) {
  set_zone_clocks({});
  hear_only_first_peer(0s);
  wall_error_ = 25h;
  clock_.set_sample(NodeId{2}, {true_time_ + 25h, true_time_, get_time(), get_time()});
  clock_.update_bounds();
  expect_exact_bounds();
}

TEST_F(ClusterClockTest, OnlyNodeIgnoresJumpsOfEitherClockButNoPause) {
  clock_.set_sources({.clock_count = 1});
  clock_.update_bounds();
  for (Duration* error : {&monotonic_error_, &wall_error_}) {
    for (const Duration jump : {2h, -3h, 5h}) {
      true_time_ += 20ms;
      *error += jump;
      expect_exact_bounds();
      clock_.update_bounds();
      true_time_ += 1h;
      expect_exact_bounds();
      clock_.update_bounds();
    }
  }
}

}  // namespace
}  // namespace tandemkv
