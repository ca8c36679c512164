#include "server/single_node_clock.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <optional>

#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

class SingleNodeClockTest : public testing::Test, public Clock {
 protected:
  [[nodiscard]] Instant get_time() const override { return Instant(uptime_ - suspended_time_); }
  [[nodiscard]] Duration get_wall_time() const override { return true_time_ + wall_error_; }

  void open_clocks(ClockSources sources) {
    cluster_clock_.emplace(*this, 450ms).set_sources(std::move(sources));
    node_clock_.emplace(
        path_, *cluster_clock_, *this, [this] { return uptime_; },
        [this] { return is_synchronized_; });
  }

  // The first start is that of an empty node.
  void start_node(ClockSources sources = {.clock_count = 1}) {
    const bool has_cluster = node_clock_.has_value();
    open_clocks(std::move(sources));
    if (has_cluster) {
      node_clock_->recover_time();
    }
    run_for(0s);
  }

  void reboot_machine(std::chrono::milliseconds downtime) {
    std::filesystem::remove(path_);
    true_time_ += downtime;
    uptime_ = 10s;
    start_node();
  }

  void expect_refusal() {
    EXPECT_EQ(cluster_clock_->get_bounds().earliest_ms, 0);
    EXPECT_FALSE(cluster_clock_->get_bounds().is_precise);
    EXPECT_THAT(cluster_clock_->describe_problem(), testing::HasSubstr("`tandemkv clock confirm`"));
  }

  void run_for(std::chrono::milliseconds duration) {
    true_time_ += duration;
    uptime_ += duration;
    cluster_clock_->update_bounds();
    node_clock_->run_pending_work();
    cluster_clock_->update_bounds();
  }

  void expect_true_time() {
    EXPECT_EQ(cluster_clock_->get_bounds().earliest_ms, true_time_.count());
    EXPECT_EQ(cluster_clock_->get_bounds().latest_ms, true_time_.count());
  }

  TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "node.clock";
  bool is_synchronized_ = false;
  std::chrono::milliseconds true_time_ = 1'800'000'000s;
  Duration uptime_ = 1h;
  Duration suspended_time_{};
  Duration wall_error_{};
  std::optional<ClusterClock> cluster_clock_;
  std::optional<SingleNodeClock> node_clock_;
};

TEST_F(SingleNodeClockTest, RestartsIgnoreJumpOfWallClock) {
  start_node();
  for (const Duration error : {25h, 25h, -25h, 0h}) {
    wall_error_ = error;
    run_for(10s);
    start_node();
    expect_true_time();
  }
}

TEST_F(SingleNodeClockTest, RestartIgnoresBackwardJumpThatIsOlderThanItsSize) {
  start_node();
  wall_error_ = -15s;
  run_for(1s);
  run_for(1h);
  start_node();
  expect_true_time();
}

TEST_F(SingleNodeClockTest, RestartIgnoresCorrectionOfWallClockDuringDowntime) {
  start_node();
  wall_error_ = 10s;
  run_for(1s);
  wall_error_ = 1s;
  true_time_ += 11s;
  uptime_ += 11s;
  start_node();
  expect_true_time();
}

TEST_F(SingleNodeClockTest, RestartIgnoresJumpOfUptimeOnceClockIsSynchronized) {
  start_node();
  uptime_ += 25h;
  start_node();
  EXPECT_FALSE(cluster_clock_->has_quorum());
  is_synchronized_ = true;
  run_for(1s);
  expect_true_time();
}

TEST_F(SingleNodeClockTest, RestartsWaitUntilBackwardJumpDuringDowntimeIsCorrected) {
  start_node();
  wall_error_ = -10s;
  true_time_ += 11s;
  uptime_ += 11s;
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_node();
    EXPECT_FALSE(cluster_clock_->has_quorum());
    run_for(1h);
    expect_refusal();
  }
  wall_error_ = 0s;
  run_for(1s);
  expect_true_time();
}

TEST_F(SingleNodeClockTest, WaitsUntilBackwardJumpDuringPauseIsCorrected) {
  start_node();
  wall_error_ = -10s;
  true_time_ += 11s;
  uptime_ += 11s;
  // A request can precede the first tick after the pause.
  EXPECT_FALSE(cluster_clock_->get_bounds().is_precise);
  run_for(1h);
  EXPECT_FALSE(cluster_clock_->get_bounds().is_precise);
  EXPECT_THAT(cluster_clock_->describe_problem(), testing::HasSubstr("has advanced less"));
  wall_error_ = 0s;
  run_for(1s);
  expect_true_time();
}

TEST_F(SingleNodeClockTest, RestartWaitsAfterBackwardJumpDuringPause) {
  start_node();
  wall_error_ = -10s;
  run_for(11s);
  start_node();
  EXPECT_FALSE(cluster_clock_->has_quorum());
}

TEST_F(SingleNodeClockTest, IgnoresJumpOfMonotonicClockIfWallClockIsSynchronized) {
  is_synchronized_ = true;
  start_node();
  uptime_ += 25h;
  run_for(1s);
  expect_true_time();
}

TEST_F(SingleNodeClockTest, RestartCountsSuspension) {
  start_node();
  suspended_time_ = 8h;
  run_for(8h + 10s);
  start_node();
  expect_true_time();
}

TEST_F(SingleNodeClockTest, CountsSuspensionBeforeNextTickAndOnlyOnce) {
  start_node();
  suspended_time_ = 8h;
  true_time_ += 8h;
  uptime_ += 8h;
  expect_true_time();
  run_for(2s);
  expect_true_time();
  start_node();
  expect_true_time();
}

TEST_F(SingleNodeClockTest, CountsNoJumpOfWallClockAsPartOfSuspension) {
  start_node();
  suspended_time_ = 20s;
  wall_error_ = 1h;
  run_for(21s);
  expect_true_time();
}

TEST_F(SingleNodeClockTest, NodeWithPeersTrustsNoSampleFromBeforeSuspension) {
  start_node(
      {.clock_by_node = {{NodeId{2}, NodeId{2}}}, .clock_count = 2, .has_one_machine = true});
  cluster_clock_->set_sample(NodeId{2}, {true_time_, true_time_, get_time(), get_time()});
  run_for(0s);
  const auto is_confirmed = [&, bound_ms = true_time_.count()] {
    return cluster_clock_->is_confirmed_by_client(cluster_clock_->get_bounds(), bound_ms, {});
  };
  ASSERT_TRUE(is_confirmed());
  suspended_time_ = 8h;
  true_time_ += 8h;
  uptime_ += 8h;
  EXPECT_FALSE(is_confirmed());
  run_for(0s);
  EXPECT_FALSE(is_confirmed());
  EXPECT_EQ(cluster_clock_->get_steady_time(), true_time_);
}

TEST_F(SingleNodeClockTest, CorrectsHistoryTimesFromBeforeConfirmation) {
  start_node();
  wall_error_ = -1h;
  reboot_machine(1min);
  const std::int64_t noted_ms = cluster_clock_->get_history_time_ms();
  EXPECT_LE(cluster_clock_->find_first_doubtful_time_ms(), noted_ms);
  wall_error_ = 0s;
  node_clock_->confirm_wall_clock();
  EXPECT_EQ(cluster_clock_->find_first_doubtful_time_ms(), INT64_MAX);
  EXPECT_EQ(cluster_clock_->get_corrections().correct_time(noted_ms), true_time_.count());
}

TEST_F(SingleNodeClockTest, CorrectsHistoryTimesOfRunThatEndedWithoutConfirmation) {
  start_node();
  TimeCorrections earlier_run;
  earlier_run.add_stored_time(true_time_.count());
  const std::int64_t noted_ms = earlier_run.get_first_new_time_ms();
  reboot_machine(1min);
  cluster_clock_->get_corrections().set_stored_items(earlier_run.list_stored_items());
  cluster_clock_->get_corrections().add_stored_time(noted_ms);
  node_clock_->confirm_wall_clock();
  EXPECT_EQ(cluster_clock_->get_corrections().correct_time(noted_ms), true_time_.count());
  EXPECT_EQ(cluster_clock_->get_corrections().correct_time(noted_ms - 1), noted_ms - 1);
}

TEST_F(SingleNodeClockTest, KeepsUpperBoundWhileEitherClockMayHaveJumped) {
  start_node();
  wall_error_ = -3s;
  run_for(4s);
  expect_refusal();
  EXPECT_EQ(cluster_clock_->get_bounds().latest_ms, true_time_.count());
}

TEST_F(SingleNodeClockTest, WaitsAfterEveryBootForConfirmation) {
  start_node();
  for (const Duration error : {0min, 7min, -4min, 1500min}) {
    wall_error_ = error;
    reboot_machine(1min);
    run_for(1h);
    start_node();
    expect_refusal();
    wall_error_ = 0s;
    run_for(1s);
    expect_refusal();

    node_clock_->confirm_wall_clock();
    expect_true_time();
    start_node();
    expect_true_time();
  }
}

TEST_F(SingleNodeClockTest, SynchronizationEndsWaitAfterBoot) {
  start_node();
  wall_error_ = 7min;
  reboot_machine(24h);
  expect_refusal();
  wall_error_ = 0s;
  is_synchronized_ = true;
  run_for(1s);
  expect_true_time();
}

TEST_F(SingleNodeClockTest, ConfirmationAdoptsClockThatWasCorrectedDuringPause) {
  start_node();
  wall_error_ = 3s;
  run_for(1s);
  wall_error_ = 0s;
  run_for(4s);
  expect_refusal();
  node_clock_->confirm_wall_clock();
  run_for(1s);
  expect_true_time();
}

TEST_F(SingleNodeClockTest, NodeWhosePeerLeavesNeedsConfirmationUnlessItHasAgreed) {
  for (const Duration error : {1h, 0h, 1h}) {
    wall_error_ = error;
    start_node({.clock_by_node = {{NodeId{2}, NodeId{2}}}, .clock_count = 2});
    cluster_clock_->set_sample(NodeId{2}, {true_time_, true_time_, get_time(), get_time()});
    run_for(0s);
    cluster_clock_->set_sources({.clock_count = 1});

    if (error == 0h) {
      run_for(1s);
      expect_true_time();
    } else {
      expect_refusal();
      run_for(1s);
      expect_refusal();
    }
  }
}

}  // namespace
}  // namespace tandemkv
