#include "shard/admission/fair_queue.h"

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <vector>

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

constexpr ConnectionId importer{1};
constexpr ConnectionId player{2};
constexpr ShardId shard{0};
constexpr Duration tick_interval = 20ms;

class FairQueueTest : public testing::Test {
 protected:
  static FairQueue::Item make_write(ConnectionId connection, std::size_t byte_count,
                                    WaitReason reason = WaitReason::Backlog) {
    return {.reason = reason,
            .waiter_id = to_integer(connection),
            .connection = connection,
            .request_bytes = byte_count,
            .timeout_ms = 2000,
            .cost = {byte_count, 0}};
  }

  void push_items(std::size_t count, const FairQueue::Item& item) {
    for (; count > 0; --count) {
      tickets_.emplace_back(queue_, item);
    }
  }

  // Returns false if the write has to wait.
  bool submit_write(ConnectionId connection, std::size_t byte_count) {
    const FairQueue::Item item = make_write(connection, byte_count, WaitReason::Share);
    if (!queue_.charge_cost(item, now_)) {
      push_items(1, item);
      return false;
    }
    written_bytes_[connection] += byte_count;
    return true;
  }

  // The client keeps one write waiting.
  void start_import(ConnectionId connection, std::size_t byte_count) {
    while (submit_write(connection, byte_count)) {
    }
  }

  void run_tick(std::uint64_t write_rate = FairQueue::unlimited_rate) {
    queue_.shed_items(now_, [&](const FairQueue::Item& item) { ++shed_counts_[item.connection]; });
    std::vector<FairQueue::Item> items;
    queue_.run_timers(now_ += tick_interval, 0, write_rate,
                      [&](const FairQueue::Item& item) { items.push_back(item); });
    for (const FairQueue::Item& item : items) {
      written_bytes_[item.connection] += item.request_bytes;
      start_import(item.connection, item.request_bytes);
    }
  }

  Instant now_;
  FairQueue queue_{Settings()};
  std::deque<FairQueue::Ticket> tickets_;
  std::map<ConnectionId, std::size_t> written_bytes_;
  std::map<ConnectionId, std::size_t> shed_counts_;
};

auto is_near(std::size_t expected) {
  return testing::AllOf(testing::Gt(expected / 20 * 19), testing::Lt(expected / 20 * 21));
}

TEST_F(FairQueueTest, ImportersShareWhatPlayersLeaveOfTheRateWhateverTheirRequestSizes) {
  constexpr ConnectionId other_importer{3};
  constexpr std::uint64_t rate = 10'000'000;
  run_tick(rate);
  start_import(importer, 1'000'000);
  start_import(other_importer, 1000);
  for (int tick = 0; tick < 500; ++tick) {
    ASSERT_TRUE(submit_write(player, 38'000));
    ASSERT_TRUE(submit_write(importer, 2000));  // Of another session.
    run_tick(rate);
  }

  EXPECT_THAT(written_bytes_[importer], is_near(41'000'000));
  EXPECT_THAT(written_bytes_[other_importer], is_near(40'000'000));
}

TEST_F(FairQueueTest, ThousandConnectionsStayWithinTheRate) {
  constexpr std::uint64_t rate = 1'000'000;
  run_tick(0);
  for (std::uint32_t index = 1; index <= 1000; ++index) {
    start_import(ConnectionId{index}, 100);
  }
  for (int tick = 0; tick < 500; ++tick) {
    run_tick(rate);
  }

  EXPECT_THAT(written_bytes_, testing::Each(testing::Pair(testing::_, is_near(10'000))));
}

TEST_F(FairQueueTest, StallsPostponeAConnectionByAtMostTwentySeconds) {
  FairQueue::Item item{.connection = importer, .cost = {0, 50'000'000}};
  std::uint64_t request_count = 0;
  const auto run_beside_players = [&](Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time;) {
      queue_.run_timers(now_ += tick_interval, request_count += 1000, FairQueue::unlimited_rate,
                        [](const FairQueue::Item&) {});
    }
  };
  run_beside_players(1s);
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(queue_.charge_cost(item, now_));
  }

  item.stall_deadline = Instant::max();
  run_beside_players(19s);
  EXPECT_FALSE(queue_.charge_cost(item, now_));
  run_beside_players(1s);
  EXPECT_TRUE(queue_.charge_cost(item, now_));
}

TEST_F(FairQueueTest, NewConnectionPassesTheQueueOfAnother) {
  push_items(50, make_write(importer, 100));
  push_items(1, make_write(player, 100));

  EXPECT_THAT((std::vector{queue_.pop_waiter(WaitReason::Backlog, shard),
                           queue_.pop_waiter(WaitReason::Backlog, shard),
                           queue_.pop_waiter(WaitReason::Backlog, shard)}),
              testing::Contains(to_integer(player)));
  EXPECT_FALSE(queue_.has_waiter(WaitReason::Backlog, get_successor(shard)));
  tickets_.clear();
  EXPECT_FALSE(queue_.has_waiter(WaitReason::Backlog, shard));
}

TEST_F(FairQueueTest, StandingQueueHoldsWhatItServesInTheTargetDelay) {
  std::size_t length = 0;
  for (int tick = 0; tick < 50; ++tick) {
    push_items(300, make_write(importer, 100));
    push_items(10, make_write(player, 100));
    for (int count = 0; count < 100; ++count) {
      queue_.pop_waiter(WaitReason::Backlog, shard);
    }
    length += 210;
    run_tick();
  }

  EXPECT_EQ(length - shed_counts_[importer], 100 * FairQueue::target_delay / tick_interval);
  EXPECT_EQ(shed_counts_[player], 0);
}

TEST_F(FairQueueTest, AbsorbsBurstAfterIdleTimeAndAfterAnOverload) {
  for (int round = 0; round < 2; ++round) {
    now_ += 1s;
    push_items(1000, make_write(importer, 100));
    for (int tick = 0; tick < 5; ++tick) {
      run_tick();
    }
    EXPECT_EQ(shed_counts_[importer], 0);
    for (int tick = 0; tick < 15; ++tick) {
      run_tick();
    }
    EXPECT_EQ(std::exchange(shed_counts_[importer], 0), 1000 - FairQueue::min_length_limit);
    tickets_.clear();
  }
}

TEST_F(FairQueueTest, RequestsWithLongTimeoutsMayFormALongerQueue) {
  FairQueue::Item item = make_write(importer, 100);
  item.timeout_ms *= 16;
  push_items(2000, item);
  for (int tick = 0; tick < 10; ++tick) {
    run_tick();
  }

  EXPECT_EQ(shed_counts_[importer], 2000 - 16 * FairQueue::min_length_limit);
}

}  // namespace
}  // namespace tandemkv
