#include "raft/flush_schedule.h"

#include <gmock/gmock.h>

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Shards 0, 1 and 2 are scheduled at 0, 400 and 2000 us. batch_window is 5 ms.
class FlushScheduleTest : public testing::Test, public Clock {
 protected:
  FlushScheduleTest() {
    std::uint32_t shard = 0;
    for (const Duration time : {0us, 400us, 2000us}) {
      elapsed_time_ = time;
      schedule_.schedule_flush(ShardId{shard++});
    }
  }

  [[nodiscard]] Instant get_time() const override { return Instant(1h) + elapsed_time_; }
  [[nodiscard]] Duration get_wall_time() const override { return {}; }

  std::vector<ShardId> take_shards(Duration time, bool is_wal_ready, Duration write_interval) {
    elapsed_time_ = time;
    std::vector<ShardId> shards;
    schedule_.take_due_shards(is_wal_ready, write_interval, shards);
    return shards;
  }

  const ClusterConfig config_;
  Duration elapsed_time_{};
  FlushSchedule schedule_{config_, *this};
};

TEST_F(FlushScheduleTest, FlushesAllShardsTogetherWithoutPacing) {
  EXPECT_THAT(take_shards(4999us, true, 0us), IsEmpty());
  EXPECT_THAT(take_shards(5000us, true, 0us), ElementsAre(ShardId{0}, ShardId{1}, ShardId{2}));
  EXPECT_EQ(schedule_.get_window_end(), Instant::max());
}

TEST_F(FlushScheduleTest, FlushesOnlyShardsDueBeforeNextPacedWrite) {
  EXPECT_THAT(take_shards(5000us, true, 600us), ElementsAre(ShardId{0}, ShardId{1}));
  EXPECT_EQ(schedule_.get_window_end(), Instant(1h) + 7ms);
  EXPECT_THAT(take_shards(7000us, false, 600us), ElementsAre(ShardId{2}));
}

TEST_F(FlushScheduleTest, AddsNearlyDueShardsToUrgentFlush) {
  schedule_.schedule_urgent_flush(ShardId{3});
  EXPECT_THAT(take_shards(4500us, false, 600us), IsEmpty());
  EXPECT_THAT(take_shards(4500us, true, 600us), ElementsAre(ShardId{0}, ShardId{3}));
}

TEST_F(FlushScheduleTest, FlushesUrgentShardWithinWindowWhileWalIsBusy) {
  EXPECT_EQ(take_shards(5000us, false, 0us).size(), 3);
  schedule_.schedule_urgent_flush(ShardId{3});
  EXPECT_THAT(take_shards(9999us, false, 600us), IsEmpty());
  EXPECT_THAT(take_shards(10000us, false, 600us), ElementsAre(ShardId{3}));
}

}  // namespace
}  // namespace tandemkv
