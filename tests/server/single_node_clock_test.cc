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

  void start_node() {
    cluster_clock_.emplace(*this, 450ms).set_sources({.clock_count = 1});
    keeper_
        .emplace(
            path_, durable_path_, *cluster_clock_, *this, [this] { return uptime_; },
            [this] { return is_synchronized_; })
        .recover_time();
    run_for(0s);
  }

  // The node starts after the minute in which it waits for NTP.
  void reboot_machine(std::chrono::milliseconds downtime) {
    keeper_.reset();
    std::filesystem::remove(path_);
    true_time_ += downtime;
    uptime_ = 2min;
    start_node();
  }

  void run_for(std::chrono::milliseconds duration) {
    true_time_ += duration;
    uptime_ += duration;
    cluster_clock_->update_bounds();
    keeper_->run_pending_work();
    cluster_clock_->update_bounds();
  }

  void expect_true_time() {
    EXPECT_EQ(cluster_clock_->get_bounds().earliest_ms, true_time_.count());
    EXPECT_EQ(cluster_clock_->get_bounds().latest_ms, true_time_.count());
  }

  TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "node.clock";
  const std::filesystem::path durable_path_ = directory_.get_path() / "last.clock";
  bool is_synchronized_ = false;
  std::chrono::milliseconds true_time_ = 1'800'000'000s;
  Duration uptime_ = 1h;
  Duration suspended_time_{};
  Duration wall_error_{};
  std::optional<ClusterClock> cluster_clock_;
  std::optional<SingleNodeClock> keeper_;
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
    EXPECT_FALSE(cluster_clock_->has_quorum());
    EXPECT_THAT(cluster_clock_->describe_problem(), testing::HasSubstr(path_.native()));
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

TEST_F(SingleNodeClockTest, WaitsAfterBootUntilClockThatIsBehindIsCorrected) {
  start_node();
  wall_error_ = -4min;
  reboot_machine(3min);
  EXPECT_FALSE(cluster_clock_->has_quorum());
  // The wall clock passes the time in the file, and is still wrong.
  run_for(2min);
  EXPECT_FALSE(cluster_clock_->has_quorum());
  wall_error_ = 0s;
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

TEST_F(SingleNodeClockTest, WaitsForCorrectionOfWallClockAfterBoot) {
  uptime_ = 10s;
  wall_error_ = 25h;
  start_node();
  run_for(10s);
  start_node();
  EXPECT_FALSE(cluster_clock_->has_quorum());
  wall_error_ = 0s;
  run_for(40s);
  expect_true_time();
}

TEST_F(SingleNodeClockTest, WaitsAfterBootsUntilClockThatIsAheadIsCorrected) {
  start_node();
  wall_error_ = 1h;
  for (int boot_count = 0; boot_count < 2; ++boot_count) {
    reboot_machine(3min);
    run_for(1min);
    EXPECT_FALSE(cluster_clock_->has_quorum());
    EXPECT_THAT(cluster_clock_->describe_problem(), testing::HasSubstr(durable_path_.native()));
  }
  wall_error_ = 0s;
  run_for(1s);
  expect_true_time();
}

TEST_F(SingleNodeClockTest, AcceptsShortDowntimeAfterLongRun) {
  start_node();
  true_time_ += 24h;
  uptime_ += 24h;
  start_node();
  reboot_machine(9min);
  expect_true_time();

  // The file is current at this start, so only the periodic write renews it.
  reboot_machine(0s);
  run_for(24h);
  reboot_machine(9min);
  expect_true_time();
}

TEST_F(SingleNodeClockTest, AcceptsLongDowntimeOnceClockIsSynchronized) {
  start_node();
  reboot_machine(24h);
  EXPECT_FALSE(cluster_clock_->has_quorum());
  is_synchronized_ = true;
  run_for(1s);
  expect_true_time();
}

TEST_F(SingleNodeClockTest, DamagedDurableFileNeedsConfirmationByItsDeletion) {
  std::ofstream(durable_path_).close();
  start_node();
  EXPECT_FALSE(cluster_clock_->has_quorum());
  std::filesystem::remove(durable_path_);
  start_node();
  expect_true_time();
}

}  // namespace
}  // namespace tandemkv
