#include "common/batch_timer.h"
#include "tests/net/transport_fixture.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(RoundTripMedianTest, FollowsALastingChangeButNoStall) {
  RoundTripMedian round_trip;
  const auto add_samples = [&](int count, Duration sample) {
    for (int index = 0; index < count; ++index) {
      round_trip.add_sample(sample);
    }
    return static_cast<double>(round_trip.get_median().count());
  };
  add_samples(1, 1s);
  EXPECT_NEAR(add_samples(100, 1ms), 1000, 50);
  EXPECT_NEAR(add_samples(3, 1s), 1000, 150);
  EXPECT_NEAR(add_samples(100, 10ms), 10000, 500);
}

class BatchTimerTest : public testing::Test {
 protected:
  struct Totals {
    int send_count = 0;
    Duration max_wait{};
  };

  Totals add_items(int item_count, Duration gap, BatchTiming timing) {
    Totals totals;
    for (int index = 0; index < item_count; ++index, now_ += gap) {
      timer_.add_item(now_, timing);
      const Instant send_time = std::max(timer_.get_due_time(), now_);
      totals.max_wait = std::max(totals.max_wait, send_time - now_);
      if (send_time < now_ + gap) {
        timer_.record_batch(send_time);
        ++totals.send_count;
      }
    }
    return totals;
  }

  BatchTimer timer_;
  Instant now_{1h};
};

TEST_F(BatchTimerTest, SendsConcurrentItemsOncePerInterval) {
  const Totals totals = add_items(1000, 100us, {2ms, 1ms});
  EXPECT_EQ(totals.send_count, 100);
  EXPECT_EQ(totals.max_wait, 900us);
}

TEST_F(BatchTimerTest, DelaysNoItemOfASequentialCallerEvenAfterABurst) {
  add_items(1001, 100us, {2ms, 1ms});
  now_ += 2ms;
  EXPECT_EQ(add_items(100, 2ms, {2ms, 1ms}).max_wait, 0us);
  // A transaction's decision and the caller's next request follow each other closely.
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(add_items(2, 20us, {2ms, 1ms}).max_wait, 0us);
    now_ += 4ms;
  }
}

TEST_F(BatchTimerTest, TimedOutputDelaysNoAwaitedOutput) {
  add_items(1001, 100us, {2ms, 1ms});
  now_ += 1ms;
  timer_.add_deadline(now_, 0us);
  ASSERT_LE(timer_.get_due_time(), now_);
  timer_.record_batch(now_);
  timer_.add_deadline(now_, 1s);
  EXPECT_EQ(add_items(1, 100us, {2ms, 1ms}).max_wait, 0us);
}

TEST_F(BatchTimerTest, TimedOutputWaitsOnlyOnAConnectionThatHasRecentlySent) {
  add_items(1, 2ms, {});
  timer_.add_deadline(now_, 5ms);
  EXPECT_EQ(timer_.get_due_time(), now_ + 5ms);
  timer_.record_batch(now_ += 10ms);
  timer_.add_deadline(now_, 5ms);
  EXPECT_LE(timer_.get_due_time(), now_);
}

class TcpBatchingTest : public testing::Test, protected TransportPair {
 protected:
  TcpBatchingTest() {
    enable_echo();
    connection_ = open_connection();
    EXPECT_TRUE(exchange_payload("first"));
  }

  bool wait_for_reply(const std::string& payload) {
    run_until(loop, [&] { return std::ranges::count(client_handler.frames, payload) > 0; });
    return std::erase(client_handler.frames, payload) > 0;
  }
  bool exchange_payload(const std::string& payload) {
    send_payload(client, connection_, payload);
    return wait_for_reply(payload);
  }

  ConnectionId connection_;
};

TEST_F(TcpBatchingTest, HoldsRequestsUntilTheirBatchIsSent) {
  client.set_batch_timing(connection_, {2h, 1h});
  send_payload(client, connection_, "second");
  run_for(loop, 20ms);
  EXPECT_THAT(server_handler.frames, ElementsAre("first"));
  EXPECT_TRUE(client.has_waiting_batch());
  client.send_waiting_batches();
  EXPECT_FALSE(client.has_waiting_batch());
  EXPECT_TRUE(wait_for_reply("second"));

  client.set_batch_timing(connection_, {2h, 50ms});
  EXPECT_TRUE(exchange_payload("third"));
}

TEST_F(TcpBatchingTest, SendsALargeBatchAndTheOutputOfAClosedConnectionAtOnce) {
  client.set_batch_timing(connection_, {2h, 1h});
  EXPECT_TRUE(exchange_payload(std::string(100'000, 'x')));
  send_payload(client, connection_, "last");
  run_for(loop, 1ms);
  client.close_connection(connection_);
  EXPECT_TRUE(run_until(loop, [&] { return server_handler.frames.back() == "last"; }));
}

TEST_F(TcpBatchingTest, LaterReplyAccompaniesTheAnswerToTheNextInput) {
  server.set_batch_timing(ConnectionId::None, {2h, 1h});
  send_payload(server, server_handler.opened.front(), "committed");
  run_for(loop, 20ms);
  EXPECT_THAT(client_handler.frames, ElementsAre());
  EXPECT_TRUE(exchange_payload("second"));
  EXPECT_THAT(client_handler.frames, ElementsAre("committed"));
}

TEST_F(TcpBatchingTest, TimedOutputWaitsForOtherOutputOrItsDeadline) {
  client.get_timed_output(connection_, 1h)->append_bytes(make_frame("acknowledgement"));
  run_for(loop, 20ms);
  EXPECT_THAT(server_handler.frames, ElementsAre("first"));
  EXPECT_TRUE(exchange_payload("append"));
  EXPECT_THAT(server_handler.frames, ElementsAre("first", "acknowledgement", "append"));

  client.get_timed_output(connection_, 10ms)->append_bytes(make_frame("timed"));
  EXPECT_TRUE(wait_for_reply("timed"));
}

}  // namespace
}  // namespace tandemkv
