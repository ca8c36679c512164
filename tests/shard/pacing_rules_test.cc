#include <gtest/gtest.h>

#include <vector>

#include "client/client_context.h"
#include "shard/slice_scheduler.h"
#include "shard/snapshot_limiter.h"
#include "shard/stall_pacer.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

class PacingRuleTest : public testing::Test, public Clock {
 protected:
  [[nodiscard]] Instant get_time() const override { return now_; }
  [[nodiscard]] Duration get_wall_time() const override { return now_.time_since_epoch(); }

  ClusterConfig config_;
  Instant now_{1s};
};

TEST_F(PacingRuleTest, NodeSendsTwoSnapshotsOrEightUrgentOnes) {
  const SnapshotLimiter limiter(config_.settings, *this);
  std::vector<SnapshotLimiter::Permit> permits;
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(limiter.try_acquire_permit(/*is_urgent=*/false) != nullptr, count < 2);
    permits.push_back(limiter.try_acquire_permit(/*is_urgent=*/true));
    EXPECT_EQ(permits.back() != nullptr, count < 8);
  }
  permits.clear();
  EXPECT_NE(limiter.try_acquire_permit(/*is_urgent=*/false), nullptr);
}

TEST_F(PacingRuleTest, SnapshotChunksKeepToTheirRateAndUrgentOnesGoFirst) {
  SnapshotLimiter limiter(config_.settings, *this);
  limiter.record_sent_chunk(config_.settings.snapshot_bytes_per_second);
  EXPECT_FALSE(limiter.may_send_chunk(/*is_urgent=*/true));

  now_ += 1s - 2 * config_.settings.tick_interval;
  EXPECT_TRUE(limiter.may_send_chunk(/*is_urgent=*/true));
  EXPECT_FALSE(limiter.may_send_chunk(/*is_urgent=*/false));
  now_ += config_.settings.tick_interval;
  EXPECT_TRUE(limiter.may_send_chunk(/*is_urgent=*/false));
}

TEST_F(PacingRuleTest, UrgentChunkReservesItsReceiverForTheFailureTimeout) {
  SnapshotLimiter limiter(config_.settings, *this);
  limiter.record_urgent_chunk();
  EXPECT_TRUE(limiter.is_receiving_urgently());
  now_ += config_.settings.failure_timeout;
  EXPECT_FALSE(limiter.is_receiving_urgently());
}

TEST_F(PacingRuleTest, SliceGrowsWithLongIterationsUpToEightTimes) {
  SliceScheduler scheduler(config_);
  const auto measure_slice = [&](Duration iteration_time) {
    std::size_t slice_work = 0;
    scheduler.schedule_shard(ShardId{0});
    scheduler.run_slice(now_ += iteration_time, [&](ShardId shard, std::size_t max_work) {
      scheduler.schedule_shard(shard);
      return slice_work = max_work;
    });
    return slice_work;
  };

  EXPECT_EQ(measure_slice(1s), scheduler.get_slice_work());  // The loop was idle.
  EXPECT_EQ(measure_slice(100us), scheduler.get_slice_work());
  EXPECT_EQ(measure_slice(1s), 8 * scheduler.get_slice_work());
}

TEST_F(PacingRuleTest, StallsPostponeAConnectionByAtMostTenSeconds) {
  constexpr ConnectionId connection{1};
  StallPacer pacer(config_.settings);
  pacer.measure_load(100'000, now_);
  for (int count = 0; count < 100; ++count) {
    pacer.record_request(connection, 1, 1, 16 * mebibyte, now_);
  }

  EXPECT_GT(pacer.get_resume_time(connection), now_ + 9s);
  EXPECT_LE(pacer.get_resume_time(connection), now_ + 10s);
}

TEST_F(PacingRuleTest, RetriesOfOneClientShareARateLimit) {
  ClientContext context{.clock = *this};
  EXPECT_LT(context.reserve_retry_time(0), now_ + 2ms);
  for (int count = 0; count < 10'000; ++count) {
    context.reserve_retry_time(0);
  }
  EXPECT_GT(context.reserve_retry_time(0), now_ + 100ms);
}

}  // namespace
}  // namespace tandemkv
