#include <gtest/gtest.h>

#include <vector>

#include "runtime/memory_budget.h"
#include "shard/admission/work_scheduler.h"
#include "shard/snapshot/snapshot_pacer.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

class PacingRuleTest : public testing::Test, public Clock {
 protected:
  [[nodiscard]] Instant get_time() const override { return now_; }
  [[nodiscard]] Duration get_wall_time() const override { return now_.time_since_epoch(); }

  ClusterConfig config_;
  Instant now_{1s};
  CacheAccount cache_;
  WorkScheduler scheduler_{config_, *this, cache_};
};

TEST_F(PacingRuleTest, NodeSendsTwoSnapshotsOrEightUrgentOnes) {
  std::vector<WorkScheduler::Permit> permits;
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(scheduler_.acquire_snapshot_permit(NodeId{2}, /*is_urgent=*/false) != nullptr,
              count < 2);
    permits.push_back(scheduler_.acquire_snapshot_permit(NodeId{2}, /*is_urgent=*/true));
    EXPECT_EQ(permits.back() != nullptr, count < 8);
  }
  permits.clear();
  EXPECT_NE(scheduler_.acquire_snapshot_permit(NodeId{2}, /*is_urgent=*/false), nullptr);
}

TEST_F(PacingRuleTest, SnapshotChunksKeepToTheirRateAndUrgentOnesGoFirst) {
  scheduler_.charge_activity(Activity::Snapshot,
                             static_cast<std::int64_t>(config_.settings.snapshot_bytes_per_second));
  EXPECT_FALSE(scheduler_.may_run(Activity::Snapshot, /*is_urgent=*/true));

  now_ += 1s - 2 * config_.settings.tick_interval;
  EXPECT_TRUE(scheduler_.may_run(Activity::Snapshot, /*is_urgent=*/true));
  EXPECT_FALSE(scheduler_.may_run(Activity::Snapshot, /*is_urgent=*/false));
  now_ += config_.settings.tick_interval;
  EXPECT_TRUE(scheduler_.may_run(Activity::Snapshot, /*is_urgent=*/false));
}

TEST_F(PacingRuleTest, SnapshotsShareRateThatFollowsIdleTime) {
  config_.shard_count = 2;
  config_.settings.snapshot_bytes_per_second = 100'000'000;
  // Returns the chunks of 100,000 bytes that two shards pass in 1 s.
  const auto count_turns = [&](std::uint32_t busy_percent) {
    const NodeLoad load{.request_rate = 1000, .busy_percent = busy_percent};
    SnapshotPacer pacer(config_, *this, load);
    std::vector<int> turn_counts(2);
    const auto take_turns = [&](ShardId shard) {
      while (pacer.take_turn(shard, 100'000)) {
        ++turn_counts[to_integer(shard)];
      }
    };
    take_turns(ShardId{0});
    take_turns(ShardId{1});
    for (const Instant end_time = now_ + 1s; now_ < end_time;) {
      now_ = pacer.run_turns(take_turns);
    }
    EXPECT_NEAR(turn_counts[0], turn_counts[1], 2);
    return turn_counts[0] + turn_counts[1];
  };

  EXPECT_EQ(count_turns(0), 1000);
  EXPECT_EQ(count_turns(75), 250);
  EXPECT_EQ(count_turns(100), 100);
}

TEST_F(PacingRuleTest, PausedActivityResumesAfterItsDuration) {
  scheduler_.pause_activity(Activity::Reception, 500ms);
  now_ += 499ms;
  EXPECT_FALSE(scheduler_.may_run(Activity::Reception));
  now_ += 1ms;
  EXPECT_TRUE(scheduler_.may_run(Activity::Reception));
}

TEST_F(PacingRuleTest, SliceGrowsWithLongIterationsUpToEightTimes) {
  const auto measure_slice = [&](Duration iteration_time) {
    std::size_t slice_work = 0;
    scheduler_.schedule_slice(ShardId{0});
    scheduler_.run_waiters(now_ += iteration_time, [](ShardId) {});
    scheduler_.run_slice([&](ShardId shard, std::size_t max_work) {
      scheduler_.schedule_slice(shard);
      return slice_work = max_work;
    });
    return slice_work;
  };

  EXPECT_EQ(measure_slice(1s), scheduler_.get_slice_work());  // The loop was idle.
  EXPECT_EQ(measure_slice(100us), scheduler_.get_slice_work());
  EXPECT_EQ(measure_slice(1s), 8 * scheduler_.get_slice_work());
}

TEST_F(PacingRuleTest, ActivitiesThatLoadRecordsYieldToQueuedLoads) {
  cache_.load_start_times.push_back(now_);
  EXPECT_TRUE(scheduler_.may_run(Activity::Warming));
  now_ += 2 * config_.settings.heartbeat_interval;
  EXPECT_FALSE(scheduler_.may_run(Activity::Warming));
  EXPECT_FALSE(scheduler_.may_run(Activity::Expiry));
  EXPECT_TRUE(scheduler_.may_run(Activity::Snapshot));
}

TEST_F(PacingRuleTest, PacedRequestsTakeTheirMemoryFromTheCache) {
  MemoryBudget budget;
  budget.set_node_limits(config_.settings);
  const Reservation reservation = budget.reserve_bytes(MemoryPool::PacedWaitingRequests, mebibyte);
  EXPECT_EQ(budget.get_cache_limit(), config_.settings.cache_bytes - mebibyte);
}

}  // namespace
}  // namespace tandemkv
