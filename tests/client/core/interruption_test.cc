#include "scripted_cluster.h"

namespace tandemkv {
namespace {

using enum Consistency;
using testing::ElementsAre;
using testing::IsEmpty;

class InterruptionTest : public ScriptedClusterTest {
 protected:
  void lose_unconfirmed_writes() {
    take_requests(RequestKind::Flush);
    crashed_nodes = {NodeId{1}};
    elect_leader(2);
    advance_time(50ms);
    for (const ReceivedRequest& flush : take_requests(RequestKind::Flush)) {
      send_reply(flush, {.kind = ReplyKind::RolledBack});
    }
  }

  void expect_unsent(const PendingReply& reply, ErrorCode code, RequestNumber interrupted_by) {
    ASSERT_EQ(get_code(reply), code);
    EXPECT_EQ((*reply)->interrupted_by, interrupted_by);
    EXPECT_FALSE((*reply)->is_interruption());
    EXPECT_THAT((*reply)->lost_writes, IsEmpty());
    EXPECT_THAT(take_requests(RequestKind::StrongWrite), IsEmpty());
  }
};

TEST_F(InterruptionTest, LossFailsEveryQueuedRequestAndIsListedOnce) {
  write_causally(0, 7);
  const PendingReply step = submit_request(make_write(Causal, 1));
  const PendingReply reward = submit_request(make_write(Strong, 0));
  const PendingReply read = submit_request(make_read(Causal, 2));
  lose_unconfirmed_writes();
  ASSERT_EQ(get_code(step), ErrorCode::RolledBack);
  EXPECT_TRUE((*step)->is_interruption());
  EXPECT_THAT((*step)->lost_writes, ElementsAre(1));
  expect_unsent(reward, ErrorCode::RolledBack, 2);
  expect_unsent(read, ErrorCode::RolledBack, 2);
  write_causally(0, 8);
}

TEST_F(InterruptionTest, DeferredReplyFailsNewRequestsUntilItsAcknowledgement) {
  write_causally(0, 7);
  lose_unconfirmed_writes();
  ASSERT_EQ(get_code(submit_request(make_read(Causal, 1), 1, Delivery::Deferred)),
            ErrorCode::RolledBack);
  advance_time(10s);
  expect_unsent(submit_request(make_write(Strong, 0)), ErrorCode::RolledBack, 2);
  core->acknowledge_reply(1, 3);
  expect_unsent(submit_request(make_write(Strong, 0)), ErrorCode::RolledBack, 2);
  write_causally(0, 8, 2);
  core->acknowledge_reply(1, 2);
  write_causally(0, 9);
}

TEST_F(InterruptionTest, WarnsOnceOfAnUnreceivedInterruption) {
  submit_request(make_write(Causal, 0), 1, Delivery::Deferred);
  send_reply(take_request(RequestKind::CausalWrite), {.kind = ReplyKind::Overloaded});
  expect_unsent(submit_request(make_write(Strong, 0)), ErrorCode::Overloaded, 1);
  EXPECT_THAT(warnings, IsEmpty());
  advance_time(10s);
  for (int count = 0; count < 2; ++count) {
    expect_unsent(submit_request(make_write(Strong, 0)), ErrorCode::Overloaded, 1);
  }
  EXPECT_THAT(warnings, ElementsAre(testing::HasSubstr("all requests of session 1 fail")));
}

TEST_F(InterruptionTest, RefusedWriteFailsQueuedRequests) {
  submit_request(make_write(Causal, 0));
  const PendingReply reward = submit_request(make_write(Strong, 1));
  send_reply(take_request(RequestKind::CausalWrite), {.kind = ReplyKind::Overloaded});
  expect_unsent(reward, ErrorCode::Overloaded, 1);
}

TEST_F(InterruptionTest, IndeterminateWriteFailsQueuedRequests) {
  submit_request(make_write(Causal, 0).set_timeout(100ms));
  const PendingReply reward = submit_request(make_write(Strong, 1));
  advance_time(100ms);
  send_reply(take_request(RequestKind::Cancel), {.kind = ReplyKind::Cancelled});
  expect_unsent(reward, ErrorCode::Unavailable, 1);
}

TEST_F(InterruptionTest, WriteThatTimesOutInQueueFailsOnlyLaterRequests) {
  const PendingReply first = submit_request(make_write(Causal, 0));
  submit_request(make_write(Causal, 0).set_timeout(10ms));
  const PendingReply reward = submit_request(make_write(Strong, 0));
  advance_time(10ms);
  send_reply(take_request(RequestKind::CausalWrite), {.kind = ReplyKind::Executed, .index = 7});
  EXPECT_EQ(get_code(first), ErrorCode::Ok);
  expect_unsent(reward, ErrorCode::Unavailable, 2);
}

TEST_F(InterruptionTest, WriteBeyondPendingLimitInterrupts) {
  options.max_pending_request_count = 1;
  restart_client();
  submit_request(make_read(Causal, 0), 2);
  submit_request(make_write(Causal, 0), 1, Delivery::Deferred);
  send_reply(take_request(RequestKind::CausalRead), {.kind = ReplyKind::Executed});
  expect_unsent(submit_request(make_write(Strong, 0)), ErrorCode::Overloaded, 2);
}

TEST_F(InterruptionTest, FailedReadAndInvalidWriteInterruptNothing) {
  submit_request(make_read(Causal, 0));
  submit_request(make_write(Causal, 0).delete_record(make_key(1)));
  submit_request(make_write(Strong, 0));
  send_reply(take_request(RequestKind::CausalRead), {.kind = ReplyKind::Overloaded});
  EXPECT_EQ(take_requests(RequestKind::StrongWrite).size(), 1);
}

TEST_F(InterruptionTest, SessionThatSubmitsInEveryCallbackRecovers) {
  RequestNumber last_number = 0;
  const ReplyCallback submit_write = [&](const Reply& /*reply*/) {
    ASSERT_LT(last_number, 100);
    core->submit_request(1, ++last_number, make_write(Causal, 0), submit_write);
  };
  for (int count = 0; count < 3; ++count) {
    submit_write({});
  }
  advance_time(0ms);
  send_reply(take_request(RequestKind::CausalWrite), {.kind = ReplyKind::Overloaded});
  EXPECT_EQ(last_number, 6);
  EXPECT_EQ(take_requests(RequestKind::CausalWrite).size(), 1);
}

}  // namespace
}  // namespace tandemkv
