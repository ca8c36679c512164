#include "client/session_token.h"
#include "scripted_cluster.h"
#include "wire/operations.h"
#include "wire/results.h"

namespace tandemkv {
namespace {

using enum Consistency;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using SessionTest = ScriptedClusterTest;

TEST_F(SessionTest, CarriesDependencyEpochAndWatermark) {
  write_causally(0, 7);
  core->raise_epoch(Epoch{9});
  const ReceivedRequest request = write_causally(0, 8);
  EXPECT_EQ(request.dependency, (Position{Term{1}, 7}));
  EXPECT_EQ(request.epoch, Epoch{9});
  EXPECT_EQ(request.id.sequence, 2);
  EXPECT_EQ(request.watermark, 2);
}

TEST_F(SessionTest, WriteToAnotherShardWaitsForDependencyButCausalReadDoesNot) {
  write_causally(0, 7);
  submit_request(make_read(Causal, 1));
  send_reply(take_request(RequestKind::CausalRead), {.kind = ReplyKind::Executed});
  submit_request(make_write(Causal, 1));
  EXPECT_THAT(take_requests(RequestKind::CausalWrite), IsEmpty());
  const ReceivedRequest flush = take_request(RequestKind::Flush);
  EXPECT_EQ(flush.dependency, (Position{Term{1}, 7}));
  send_reply(flush, {.kind = ReplyKind::Committed, .commit_index = 7});
  EXPECT_FALSE(take_request(RequestKind::CausalWrite).dependency.is_set());
}

TEST_F(SessionTest, CommitNoticeRemovesBarrierAndClientBecomesIdle) {
  const ReceivedRequest request = write_causally(0, 7);
  deliver_message(request.connection, CommitNotice{ShardId{0}, {Term{1}, 7}});
  EXPECT_EQ(advance_time(3s), Instant::max());
  write_causally(1, 3);
  EXPECT_THAT(take_requests(RequestKind::Flush), IsEmpty());
}

TEST_F(SessionTest, CommitOfLaterTermConfirmsNothing) {
  const ReceivedRequest request = write_causally(0, 7);
  deliver_message(request.connection, CommitNotice{ShardId{0}, {Term{2}, 100}});
  advance_time(1100ms);
  EXPECT_EQ(take_request(RequestKind::Flush).dependency, (Position{Term{1}, 7}));
}

TEST_F(SessionTest, ReportsLostSuffixOfIdleSessionOnce) {
  write_causally(0, 5);
  write_causally(0, 6, 2);
  write_causally(0, 7);
  write_causally(0, 8);
  crashed_nodes = {NodeId{1}};
  elect_leader(2);
  advance_time(50ms);
  send_reply(take_request(RequestKind::Flush), {.kind = ReplyKind::RolledBack, .index = 6});
  EXPECT_THAT(lost_writes, ElementsAre(Pair(1, ElementsAre(3, 4))));

  const PendingReply reply = submit_request(make_read(Causal, 1));
  ASSERT_EQ(get_code(reply), ErrorCode::RolledBack);
  EXPECT_THAT((*reply)->lost_writes, ElementsAre(3, 4));
  EXPECT_FALSE(write_causally(1, 1).dependency.is_set());
  EXPECT_FALSE(write_causally(1, 2, 2).dependency.is_set());
}

TEST_F(SessionTest, RetryKeepsLostDependency) {
  write_causally(0, 7);
  const PendingReply reply = submit_request(make_write(Causal, 0));
  take_request(RequestKind::CausalWrite);
  crashed_nodes = {NodeId{1}};
  elect_leader(2);
  advance_time(50ms);
  const ReceivedRequest retry = take_request(RequestKind::CausalWrite);
  EXPECT_EQ(retry.dependency, (Position{Term{1}, 7}));
  send_reply(retry, {.kind = ReplyKind::RolledBack});
  ASSERT_EQ(get_code(reply), ErrorCode::RolledBack);
  EXPECT_THAT((*reply)->lost_writes, ElementsAre(1));
  send_reply(take_request(RequestKind::Flush), {.kind = ReplyKind::RolledBack});
  EXPECT_EQ(lost_writes.size(), 1);
}

TEST_F(SessionTest, IndeterminateWriteBlocksSessionUntilResolved) {
  const PendingReply reply = submit_request(make_write(Causal, 0).set_timeout(500ms));
  const ReceivedRequest write = take_request(RequestKind::CausalWrite);
  advance_time(500ms);
  EXPECT_EQ(get_code(reply), ErrorCode::Indeterminate);
  EXPECT_EQ(write_causally(0, 9, 2).watermark, write.id.sequence);

  submit_request(make_read(Causal, 1));
  send_reply(take_request(RequestKind::CausalRead), {.kind = ReplyKind::Executed});
  submit_request(make_read(Causal, 0));
  EXPECT_THAT(take_requests(RequestKind::CausalRead), IsEmpty());

  const ReceivedRequest cancel = take_request(RequestKind::Cancel);
  EXPECT_EQ(cancel.id, write.id);
  send_reply(cancel, {.kind = ReplyKind::Cancelled});
  ASSERT_EQ(resolutions.size(), 1);
  EXPECT_EQ(resolutions[0].status.code, ErrorCode::Unavailable);
  EXPECT_EQ(resolutions[0].request_number, 1);
  EXPECT_EQ(take_requests(RequestKind::CausalRead).size(), 1);
}

TEST_F(SessionTest, QueuedRequestTimesOutWithoutBeingSent) {
  submit_request(make_read(Causal, 0));
  const PendingReply reply = submit_request(make_write(Causal, 0).set_timeout(10ms));
  advance_time(10ms);
  EXPECT_EQ(get_code(reply), ErrorCode::Unavailable);
  send_reply(take_request(RequestKind::CausalRead), {.kind = ReplyKind::Executed});
  EXPECT_THAT(take_requests(RequestKind::CausalWrite), IsEmpty());
}

TEST_F(SessionTest, RefusesRequestsBeyondPendingLimit) {
  options.max_pending_request_count = 1;
  restart_client();
  const PendingReply first_reply = submit_request(make_read(Causal, 0));
  EXPECT_EQ(get_code(submit_request(make_read(Causal, 0))), ErrorCode::Overloaded);
  EXPECT_EQ(get_code(first_reply), std::nullopt);
}

TEST_F(SessionTest, MultiGetReturnsResultsInOperationOrder) {
  const PendingReply reply = submit_request(make_read(Causal, 2).get_field(make_key(0), "field"));
  const std::vector<ReceivedRequest> reads = take_requests(RequestKind::CausalRead);
  ASSERT_EQ(reads.size(), 2);
  for (const ReceivedRequest& read : reads) {
    const std::string value = std::to_string(to_integer(read.shard));
    send_reply(read, {.result = encode_to_string(ResultItem{.value = value})});
  }
  ASSERT_EQ(get_code(reply), ErrorCode::Ok);
  EXPECT_EQ((*reply)->results[0].value, "2");
  EXPECT_EQ((*reply)->results[1].value, "0");
}

TEST_F(SessionTest, SendsTimeToLiveAsDurationAlsoInRetry) {
  submit_request(Request(Causal).set_expiry("key", 5s));
  const ReceivedRequest first = take_request(RequestKind::CausalWrite);
  crashed_nodes = {NodeId{1}};
  elect_leader(2);
  advance_time(50ms);
  EXPECT_EQ(take_request(RequestKind::CausalWrite).operations, first.operations);
  std::vector<Operation> operations;
  ASSERT_TRUE(decode_operations(first.operations, operations).is_ok());
  EXPECT_EQ(operations[0].kind, OperationKind::ExpireAfter);
  EXPECT_EQ(operations[0].integer, 5000);
}

TEST_F(SessionTest, RefusesInvalidRequestsWithoutConnecting) {
  const std::string key = make_key(0);
  const std::vector<std::pair<Request, std::string>> cases = {
      {Request(), "no operation"},
      {make_write(Causal, 0).get_field(make_key(1), "field"), "several shards"},
      {make_write(Strong, 0).set_decider(make_key(1)), "decider"},
      {make_write(Strong, 0).set_timeout(0ms), "timeout is 0 ms"},
      {Request()
           .add_operation({.kind = OperationKind::RequireExists, .key = key, .skip_count = 1})
           .delete_record(make_key(1)),
       "skip_count=1"}};
  for (const auto& [request, expected_message] : cases) {
    const PendingReply reply = submit_request(request);
    ASSERT_EQ(get_code(reply), ErrorCode::InvalidArgument);
    EXPECT_THAT((*reply)->status.message, HasSubstr(expected_message));
  }
  EXPECT_TRUE(connections.empty());
}

TEST_F(SessionTest, ClosingAnswersEveryRequest) {
  const PendingReply sent_reply = submit_request(make_write(Causal, 0));
  const PendingReply queued_reply = submit_request(make_write(Causal, 0));
  core->fail_unanswered_requests();
  EXPECT_EQ(get_code(sent_reply), ErrorCode::Indeterminate);
  EXPECT_EQ(get_code(queued_reply), ErrorCode::Unavailable);
}

TEST(SessionTokenTest, AcceptsOnlyIntactTokenOfSameCluster) {
  const SessionToken token{ClusterId{0xAB}, Epoch{42}};
  const std::string text = encode_session_token(token);
  EXPECT_EQ(*decode_session_token(text, {}), token);
  EXPECT_TRUE(check_token_cluster(token.cluster_id, ClusterId{0xAB}).is_ok());
  EXPECT_FALSE(check_token_cluster(token.cluster_id, ClusterId{0xCD}).is_ok());
  for (std::size_t index = 0; index < text.size(); ++index) {
    std::string damaged_text = text;
    damaged_text[index] = text[index] == '9' ? '8' : '9';
    EXPECT_FALSE(decode_session_token(damaged_text, {}).is_ok()) << damaged_text;
  }
  EXPECT_FALSE(decode_session_token("", {}).is_ok());
  EXPECT_FALSE(decode_session_token(encode_session_token({token.cluster_id, Epoch{1ULL << 48}}), {})
                   .is_ok());
}

TEST(SessionTokenTest, KeepsItsServedTerm) {
  const SessionToken token{ClusterId{0xAB}, Epoch{42}, {ShardId{3}, Term{7}, BootId{UINT64_MAX}}};
  EXPECT_EQ(*decode_session_token(encode_session_token(token), {}), token);
}

TEST(SessionTokenTest, AcceptsSuccessorOfHighestAcceptedEpochOneMillisecondLater) {
  constexpr Duration wall_time = 1'800'000'000s;
  const auto is_valid = [](std::uint64_t epoch, Duration time) {
    return decode_session_token(encode_session_token({ClusterId{0xAB}, Epoch{epoch}}), time)
        .is_ok();
  };
  std::uint64_t highest = 0;
  for (int bit = 63; bit >= 0; --bit) {
    const std::uint64_t epoch = highest | std::uint64_t{1} << bit;
    highest = is_valid(epoch, wall_time) ? epoch : highest;
  }
  EXPECT_TRUE(is_valid(highest + 1, wall_time + 1ms));
  // A node whose clock is ten years behind must accept it too.
  EXPECT_LT(highest, (wall_time - std::chrono::years(10)) / 1ms);
}

}  // namespace
}  // namespace tandemkv
