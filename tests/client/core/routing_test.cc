#include "scripted_cluster.h"

namespace tandemkv {
namespace {

using enum Consistency;
using testing::HasSubstr;
using testing::IsEmpty;
using RoutingTest = ScriptedClusterTest;

TEST_F(RoutingTest, RepeatsRequestWhoseTimeoutExceedsTheLongestWaitAtALeader) {
  const PendingReply reply = submit_request(make_write(Causal, 0).set_timeout(15s));
  const ReceivedRequest first = take_request(RequestKind::CausalWrite);
  advance_time(10s);
  send_reply(first, {.kind = ReplyKind::TimedOut});
  advance_time(10ms);
  ASSERT_EQ(get_code(reply), std::nullopt);
  const ReceivedRequest retry = take_request(RequestKind::CausalWrite);
  EXPECT_EQ(retry.id, first.id);
  send_reply(retry, {.kind = ReplyKind::TimedOut});
  EXPECT_EQ(get_code(reply), ErrorCode::Unavailable);
}

TEST_F(RoutingTest, RetriesAtNewLeaderAndIgnoresReplyOfSilentOne) {
  const PendingReply reply = submit_request(make_write(Causal, 0));
  const ReceivedRequest first = take_request(RequestKind::CausalWrite);
  silent_nodes = {NodeId{1}};
  advance_time(450ms);
  EXPECT_THAT(take_requests(RequestKind::CausalWrite), IsEmpty());
  elect_leader(2);
  advance_time(80ms);
  const ReceivedRequest retry = take_request(RequestKind::CausalWrite);
  EXPECT_EQ(retry.node, NodeId{2});
  EXPECT_EQ(retry.id, first.id);
  send_reply(first, {.kind = ReplyKind::Executed, .term = Term{1}, .index = 5});
  EXPECT_EQ(get_code(reply), std::nullopt);
  send_reply(retry, {.kind = ReplyKind::Committed});
  EXPECT_EQ(get_code(reply), ErrorCode::Ok);
}

TEST_F(RoutingTest, HoldsRequestsWithoutLeaderAndSharesOneLookup) {
  info.leader = NodeId::None;
  std::vector<PendingReply> replies;
  for (SessionId session = 1; session <= 500; ++session) {
    replies.push_back(submit_request(make_write(Strong, 0), session));
  }
  advance_time(2s);
  for (const PendingReply& reply : replies) {
    EXPECT_EQ(get_code(reply), ErrorCode::Unavailable);
  }
  EXPECT_THAT(take_requests(RequestKind::StrongWrite), IsEmpty());
  EXPECT_THAT(take_requests(RequestKind::Witness), IsEmpty());
  EXPECT_LT(lookup_count, 100);
}

TEST_F(RoutingTest, SendsNoFurtherLookupsWhileEarlierOnesAreUnanswered) {
  submit_request(make_write(Causal, 0));
  silent_nodes = {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}};
  advance_time(600ms);
  EXPECT_GT(std::exchange(unread_bytes, 0), 0);
  advance_time(1s);
  EXPECT_EQ(unread_bytes, 0);
}

TEST_F(RoutingTest, KeepsServingLeaderDespiteCandidateInLaterTerm) {
  const ReceivedRequest request = write_causally(0, 5);
  deliver_message(request.connection, ShardInfo{.shard = ShardId{0}, .term = Term{2}});
  EXPECT_EQ(write_causally(0, 6).term, Term{1});
}

TEST_F(RoutingTest, RefusalAfterLostConnectionIsNotReportedAsFinal) {
  const PendingReply reply = submit_request(make_write(Causal, 0));
  take_request(RequestKind::CausalWrite);
  crashed_nodes = {NodeId{1}};
  advance_time(1ms);
  crashed_nodes = {};
  advance_time(80ms);
  send_reply(take_request(RequestKind::CausalWrite), {.kind = ReplyKind::Overloaded});
  send_reply(take_request(RequestKind::Cancel), {.kind = ReplyKind::Committed});
  EXPECT_EQ(get_code(reply), ErrorCode::Ok);
}

TEST_F(RoutingTest, BacksOffWhileClusterIsDownAndNamesTheCause) {
  crashed_nodes = {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}};
  const PendingReply reply = submit_request(make_write(Strong, 0).set_timeout(10s));
  advance_time(10s);
  ASSERT_EQ(get_code(reply), ErrorCode::Unavailable);
  EXPECT_THAT((*reply)->status.message, HasSubstr("connection refused"));
  EXPECT_LT(connections.size(), 5 * 30);
}

TEST_F(RoutingTest, ReportsRefusalAtOnce) {
  refusal = Refusal{ErrorCode::Unauthorized, "no client rights"};
  const PendingReply reply = submit_request(make_write(Strong, 0));
  advance_time(25ms);
  ASSERT_EQ(get_code(reply), ErrorCode::Unauthorized);
  EXPECT_THAT((*reply)->status.message, HasSubstr("no client rights"));
}

TEST_F(RoutingTest, UsesReportedAddressOnlyAfterConfiguredOneFails) {
  info.voters[0].address = "11";
  const ReceivedRequest request = write_causally(0, 5);
  EXPECT_EQ(request.node, NodeId{1});
  crashed_nodes = {NodeId{1}};
  advance_time(80ms);
  EXPECT_EQ(write_causally(0, 6).node, NodeId{11});
}

TEST_F(RoutingTest, ClosesSilentConnection) {
  write_causally(0, 5);
  silent_nodes = {NodeId{1}};
  submit_request(make_read(Causal, 0));
  advance_time(1900ms);
  EXPECT_TRUE(connections.front().is_open);
  advance_time(200ms);
  EXPECT_FALSE(connections.front().is_open);
}

TEST_F(RoutingTest, TakesNewClientIdAfterIdleTime) {
  const ReceivedRequest first = write_causally(0, 5);
  deliver_message(first.connection, CommitNotice{ShardId{0}, {Term{1}, 5}});
  advance_time(config.settings.client_expiry / 2);
  EXPECT_GT(write_causally(0, 6).id.client, first.id.client);
}

TEST_F(RoutingTest, ExpiredFirstAttemptTakesIdAboveFloor) {
  submit_request(make_write(Causal, 0));
  const ReceivedRequest first = take_request(RequestKind::CausalWrite);
  info.client_floor = {first.id.client.creation_time_us + 1000000000, 0};
  deliver_message(first.connection, info);
  send_reply(first, {.kind = ReplyKind::Expired});
  advance_time(5ms);
  EXPECT_GT(take_request(RequestKind::CausalWrite).id.client, info.client_floor);
}

TEST_F(RoutingTest, ExpiredRetryIsIndeterminate) {
  const PendingReply reply = submit_request(make_write(Causal, 0));
  send_reply(take_request(RequestKind::CausalWrite), {.kind = ReplyKind::Interrupted});
  elect_leader(2);
  advance_time(50ms);
  send_reply(take_request(RequestKind::CausalWrite), {.kind = ReplyKind::Expired});
  EXPECT_EQ(get_code(reply), ErrorCode::Indeterminate);
  EXPECT_EQ(resolutions.at(0).status.code, ErrorCode::Indeterminate);
  advance_time(1s);
  EXPECT_THAT(take_requests(RequestKind::CausalWrite), IsEmpty());
}

// The client knows term 5, and then every node is put back to a copy.
class RollbackTest : public RoutingTest {
 protected:
  RollbackTest() {
    info.term = Term{5};
    info.view = {Term{5}, 100};
    submit_request(make_read(Consistency::Causal, 0));
    send_reply(take_request(RequestKind::CausalRead), {.kind = ReplyKind::Executed});
  }

  // The leader refuses reads of another term, and answers the others in its own view.
  std::optional<ErrorCode> run_strong_read() {
    const PendingReply reply = submit_request(make_read(Consistency::Strong, 0).set_timeout(30s));
    while (!get_code(reply)) {
      for (const ReceivedRequest& read : take_requests(RequestKind::StrongRead)) {
        send_reply(read,
                   {.kind = read.term == info.term ? ReplyKind::Executed : ReplyKind::NotLeader});
      }
      advance_time(10ms);
    }
    return get_code(reply);
  }
};

TEST_F(RollbackTest, NamesEarlierTermOfAllVoters) {
  info.term = Term{2};
  info.view = {Term{2}, 50};
  EXPECT_EQ(run_strong_read(), ErrorCode::InvalidArgument);
  const PendingReply reply = submit_request(make_write(Consistency::Strong, 1));
  ASSERT_EQ(get_code(reply), ErrorCode::InvalidArgument);
  EXPECT_THAT((*reply)->status.message, testing::HasSubstr("an earlier copy"));
}

TEST_F(RollbackTest, ReportsInterruptedWriteAsIndeterminate) {
  const PendingReply reply = submit_request(make_write(Consistency::Strong, 0).set_timeout(30s));
  info.term = Term{2};
  info.view = {Term{2}, 50};
  while (!get_code(reply)) {
    for (const ReceivedRequest& write : take_requests(RequestKind::StrongWrite)) {
      send_reply(write, {.kind = ReplyKind::Interrupted});
    }
    advance_time(10ms);
  }

  EXPECT_EQ(get_code(reply), ErrorCode::Indeterminate);
  EXPECT_THAT((*reply)->status.message, testing::HasSubstr("an earlier copy"));
}

TEST_F(RollbackTest, NamesEarlierViewInSameTerm) {
  info.view.index = 50;
  run_strong_read();
  EXPECT_EQ(get_code(submit_request(make_write(Consistency::Strong, 0))),
            ErrorCode::InvalidArgument);
}

TEST_F(RollbackTest, IgnoresEarlierViewInLaterTerm) {
  info.term = Term{6};
  info.view = {Term{4}, 50};
  run_strong_read();
  EXPECT_EQ(get_code(submit_request(make_write(Consistency::Strong, 0))), std::nullopt);
}

TEST_F(RollbackTest, WaitsWhileLeadingLearnerMayHaveTheKnownView) {
  info.view = {Term{4}, 50};
  info.voters.erase(info.voters.begin());
  silent_nodes = {info.leader};
  EXPECT_EQ(run_strong_read(), ErrorCode::Unavailable);
}

TEST_F(RollbackTest, WaitsWhileOneVoterMayHaveTheLaterTerm) {
  info.term = Term{2};
  info.view = {Term{2}, 50};
  crashed_nodes = {NodeId{5}};
  EXPECT_EQ(run_strong_read(), ErrorCode::Unavailable);
}

}  // namespace
}  // namespace tandemkv
