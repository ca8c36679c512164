#include "client/submission_batcher.h"
#include "tests/client/core/scripted_cluster.h"

namespace tandemkv {
namespace {

using enum Consistency;

class BatchingTest : public ScriptedClusterTest {
 protected:
  struct Sends {
    std::size_t batch_count = 0;
    std::size_t max_unsent_count = 0;
  };

  // Submits request_count reads, gap apart. A closed loop answers each before the next.
  Sends submit_reads(std::size_t request_count, Duration gap, bool is_closed_loop = false) {
    Sends sends;
    for (std::size_t index = 0; index < request_count; ++index) {
      submit_request(make_read(Causal, 0), ++last_session_);
      const std::vector<ReceivedRequest> requests = take_requests(RequestKind::CausalRead);
      sends.batch_count += requests.empty() ? 0 : 1;
      unsent_count_ = unsent_count_ + 1 - requests.size();
      sends.max_unsent_count = std::max(sends.max_unsent_count, unsent_count_);
      advance_time(gap);
      if (is_closed_loop) {
        send_reply(requests.at(0), {.kind = ReplyKind::Executed});
      }
    }
    return sends;
  }

 private:
  SessionId last_session_ = 0;
  std::size_t unsent_count_ = 0;
};

TEST_F(BatchingTest, BusyClientSendsOncePerInterval) {
  submit_reads(2001, 10us);
  const Sends sends = submit_reads(1000, 10us);
  EXPECT_EQ(sends.batch_count, 100);
  EXPECT_EQ(sends.max_unsent_count, 10);
  EXPECT_EQ(core->get_batch_interval(), options.batch_interval);
}

TEST(SubmissionBatcherTest, ProgramThatPollsOncePerTickSendsEverythingAtEachPoll) {
  SubmissionBatcher batcher(100us);
  Instant now(1s);
  for (int tick = 0; tick < 50; ++tick, now += 700us) {
    Instant start_time;
    for (int count = 0; count < 100; ++count) {
      now += 3us;
      start_time = batcher.schedule_submission(now, 5);
    }
    ASSERT_EQ(start_time, now);
    batcher.record_iteration(now);
  }
  EXPECT_EQ(batcher.get_active_interval(now), 100us);
}

TEST_F(BatchingTest, SendsAtOnceAfterAPause) {
  submit_reads(2000, 10us);
  advance_time(2ms);
  EXPECT_EQ(core->get_batch_interval(), 0us);
  EXPECT_EQ(submit_reads(500, 10us).batch_count, 500);
}

TEST_F(BatchingTest, SendsAtOnceIfFewRequestsWouldShareAPacket) {
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(submit_reads(2, 10us).max_unsent_count, 0);
    advance_time(900us);
  }
}

TEST_F(BatchingTest, SendsAtOnceInAClosedLoop) {
  EXPECT_EQ(submit_reads(3000, 10us, true).max_unsent_count, 0);
}

TEST_F(BatchingTest, SendsAtOnceIfTheIntervalIsZero) {
  options.batch_interval = 0us;
  restart_client();
  EXPECT_EQ(submit_reads(3000, 10us).max_unsent_count, 0);
}

}  // namespace
}  // namespace tandemkv
