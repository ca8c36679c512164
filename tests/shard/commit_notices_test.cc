#include "shard/request/commit_notices.h"

#include <gtest/gtest.h>

#include <map>

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

class CommitNoticesTest : public testing::Test, public Clock {
 protected:
  [[nodiscard]] Instant get_time() const override { return Instant(elapsed_time_); }
  [[nodiscard]] Duration get_wall_time() const override { return elapsed_time_; }

  // Adds the connections from 1 to connection_count, each with one write.
  void add_writers(std::uint64_t connection_count) {
    for (std::uint64_t id = 1; id <= connection_count; ++id) {
      notices_.add_connection(ConnectionId{id});
      notices_.add_write(ConnectionId{id}, ShardId{0}, {Term{1}, id});
    }
  }

  void advance_time(Duration duration) {
    for (const Duration end = elapsed_time_ + duration; elapsed_time_ < end;) {
      elapsed_time_ += 10ms;
      notices_.send_to_idle_connections([this](ConnectionId id, const CommitNotice& /*write*/) {
        push_times_[to_integer(id)] = elapsed_time_;
        return true;
      });
    }
  }

  const Settings settings_{};
  Duration elapsed_time_{};
  CommitNotices notices_{settings_, *this};
  std::map<std::uint64_t, Duration> push_times_;  // By connection.
};

TEST_F(CommitNoticesTest, PushesToFewIdleConnectionsAfterTheConfiguredDelay) {
  add_writers(10);
  advance_time(1s);
  EXPECT_EQ(push_times_.at(10), settings_.commit_notice_delay);
}

TEST_F(CommitNoticesTest, WaitsLongerForAReplyWhileManyConnectionsWait) {
  add_writers(1000);
  advance_time(500ms);
  int notice_count = 0;
  notices_.send_with_reply(ConnectionId{999},
                           [&](ConnectionId, const CommitNotice&) { return ++notice_count > 0; });
  advance_time(1s);
  EXPECT_EQ(notice_count, 1);
  EXPECT_FALSE(push_times_.contains(999));
  EXPECT_EQ(push_times_.at(1000), 900ms);
}

// A later push would come after the client has asked, which costs more packets.
TEST_F(CommitNoticesTest, APostponedPushDoesNotWaitForLaterOnes) {
  add_writers(1000);
  advance_time(50ms);
  notices_.send_with_reply(ConnectionId{1000},
                           [](ConnectionId, const CommitNotice&) { return true; });
  notices_.add_write(ConnectionId{1000}, ShardId{0}, {Term{1}, 1001});
  advance_time(750ms);
  notices_.add_write(ConnectionId{1}, ShardId{0}, {Term{1}, 1002});
  advance_time(2s);
  EXPECT_EQ(push_times_.at(1000), 950ms);
  EXPECT_EQ(push_times_.at(1), 1700ms);
}

}  // namespace
}  // namespace tandemkv
