#include "scripted_cluster.h"
#include "wire/operations.h"
#include "wire/results.h"

namespace tandemkv {
namespace {

using enum Consistency;
using testing::IsEmpty;
using StrongPathTest = ScriptedClusterTest;

TEST_F(StrongPathTest, FastPathNeedsSuperquorumAndIsReportedWithNextRequest) {
  const PendingReply reply = submit_request(make_write(Strong, 0));
  const std::vector<ReceivedRequest> copies = take_requests(RequestKind::Witness);
  ASSERT_EQ(copies.size(), 4);
  send_reply(take_request(RequestKind::StrongWrite), {.kind = ReplyKind::Fast, .index = 9});
  send_reply(copies[0], {.kind = ReplyKind::Accepted});
  send_reply(copies[0], {.kind = ReplyKind::Accepted});
  send_reply(copies[1], {.kind = ReplyKind::Rejected});
  send_reply(copies[2], {.kind = ReplyKind::Accepted});
  EXPECT_EQ(get_code(reply), std::nullopt);
  send_reply(copies[3], {.kind = ReplyKind::Accepted});
  ASSERT_EQ(get_code(reply), ErrorCode::Ok);
  EXPECT_TRUE((*reply)->used_fast_path);
  submit_request(make_read(Causal, 0));
  EXPECT_EQ(take_request(RequestKind::CausalRead).fast_completion, (Position{Term{1}, 9}));
}

TEST_F(StrongPathTest, SkipsWitnessesWhileKeyIsContended) {
  for (const std::size_t expected_count : {4, 0, 0}) {
    submit_request(make_write(Strong, 0));
    EXPECT_EQ(take_requests(RequestKind::Witness).size(), expected_count);
    send_reply(take_request(RequestKind::StrongWrite),
               {.kind = ReplyKind::Committed, .is_contended = true});
    advance_time(150ms);
  }
  advance_time(100ms);
  submit_request(make_write(Strong, 0));
  EXPECT_EQ(take_requests(RequestKind::Witness).size(), 4);
}

TEST_F(StrongPathTest, UsesWitnessesForAnotherFieldOfAContendedRecord) {
  const Request contended = make_write(Strong, 0);
  submit_request(contended);
  take_requests(RequestKind::Witness);
  send_reply(take_request(RequestKind::StrongWrite),
             {.kind = ReplyKind::Committed, .is_contended = true});
  submit_request(Request(Strong).set_field(contended.get_operations()[0].key, "other_field", ""));
  EXPECT_EQ(take_requests(RequestKind::Witness).size(), 4);
}

TEST_F(StrongPathTest, SkipsWitnessesIfTooFewAreReachable) {
  crashed_nodes = {NodeId{4}, NodeId{5}};
  submit_request(make_write(Strong, 0));
  send_reply(take_request(RequestKind::StrongWrite), {.kind = ReplyKind::Committed});
  submit_request(make_write(Strong, 0));
  EXPECT_FALSE(take_request(RequestKind::StrongWrite).view.is_set());
}

TEST_F(StrongPathTest, ReportsOverloadOnlyAfterCancellingWitnessRecords) {
  const PendingReply reply = submit_request(make_write(Strong, 0));
  send_reply(take_request(RequestKind::StrongWrite), {.kind = ReplyKind::Overloaded});
  EXPECT_EQ(get_code(reply), std::nullopt);
  send_reply(take_request(RequestKind::Cancel), {.kind = ReplyKind::Cancelled});
  EXPECT_EQ(get_code(reply), ErrorCode::Overloaded);
  EXPECT_THAT(resolutions, IsEmpty());
}

TEST_F(StrongPathTest, CancelsUncertainWriteWhoseRetryIsInvalid) {
  const PendingReply reply = submit_request(make_write(Strong, 0));
  send_reply(take_request(RequestKind::StrongWrite), {.kind = ReplyKind::Interrupted});
  advance_time(100ms);
  send_reply(take_request(RequestKind::StrongWrite),
             {.kind = ReplyKind::Invalid, .outcome = ErrorCode::Unauthorized});
  ASSERT_EQ(get_code(reply), std::nullopt);
  send_reply(take_request(RequestKind::Cancel), {.kind = ReplyKind::Committed});
  EXPECT_EQ(get_code(reply), ErrorCode::Ok);
}

// The index of a call must not overflow into the part of a tag that counts attempts.
TEST_F(StrongPathTest, TagHas32BitsForIndexOfCall) {
  submit_request(make_read(Causal, 0));
  const ReceivedRequest first_attempt = take_request(RequestKind::CausalRead);
  send_reply(first_attempt, {.kind = ReplyKind::Interrupted});
  advance_time(100ms);

  EXPECT_EQ(take_request(RequestKind::CausalRead).tag - first_attempt.tag, std::uint64_t{1} << 32);
}

TEST_F(StrongPathTest, CancelsInvalidWriteThatWitnessesMayHold) {
  const PendingReply reply = submit_request(make_write(Strong, 0));
  send_reply(take_request(RequestKind::StrongWrite),
             {.kind = ReplyKind::Invalid, .outcome = ErrorCode::InvalidArgument});
  ASSERT_EQ(get_code(reply), std::nullopt);
  send_reply(take_request(RequestKind::Cancel), {.kind = ReplyKind::Cancelled});
  EXPECT_EQ(get_code(reply), ErrorCode::InvalidArgument);
}

TEST_F(StrongPathTest, ReportsInvalidRetryOnceItsIdIsCancelled) {
  const PendingReply reply = submit_request(make_write(Causal, 0));
  send_reply(take_request(RequestKind::CausalWrite), {.kind = ReplyKind::Interrupted});
  advance_time(100ms);
  send_reply(
      take_request(RequestKind::CausalWrite),
      {.kind = ReplyKind::Invalid, .outcome = ErrorCode::InvalidArgument, .result = "cause"});
  send_reply(take_request(RequestKind::Cancel), {.kind = ReplyKind::Cancelled});
  ASSERT_EQ(get_code(reply), ErrorCode::InvalidArgument);
  EXPECT_EQ((*reply)->status.message, "cause");
}

TEST_F(StrongPathTest, CausalReadReportsNoFailureBehindUnansweredPart) {
  const PendingReply reply =
      submit_request(Request(Causal).require_record(make_key(0)).require_record(make_key(1)));
  send_reply(take_requests(RequestKind::CausalRead).at(1),
             {.kind = ReplyKind::Executed,
              .outcome = ErrorCode::ConditionFailed,
              .result = encode_to_string(ResultItem{ResultItemKind::Failure})});
  advance_time(3s);
  EXPECT_EQ(get_code(reply), ErrorCode::Unavailable);
}

TEST_F(StrongPathTest, RefusesOneIdempotencyKeyTwice) {
  const PendingReply reply = submit_request(
      make_write(Strong, 0).set_idempotency_key("order").add_idempotency_key({"order", 1h}));
  ASSERT_EQ(get_code(reply), ErrorCode::InvalidArgument);
  EXPECT_THAT((*reply)->status.message, testing::HasSubstr("\"order\" twice"));
}

TEST_F(StrongPathTest, ResolvesCancelledWriteAsUnavailableAfterOverload) {
  const PendingReply reply = submit_request(make_write(Strong, 0));
  send_reply(take_request(RequestKind::StrongWrite), {.kind = ReplyKind::Overloaded});
  advance_time(2s);
  ASSERT_EQ(get_code(reply), ErrorCode::Indeterminate);
  advance_time(1s);
  send_reply(take_requests(RequestKind::Cancel).back(), {.kind = ReplyKind::Cancelled});
  EXPECT_EQ(resolutions.at(0).status.code, ErrorCode::Unavailable);
}

TEST_F(StrongPathTest, WriteWhoseCancellationIsRefusedIsIndeterminate) {
  const PendingReply reply = submit_request(make_write(Strong, 0));
  send_reply(take_request(RequestKind::StrongWrite), {.kind = ReplyKind::Overloaded});
  send_reply(take_request(RequestKind::Cancel),
             {.kind = ReplyKind::Invalid, .outcome = ErrorCode::Unauthorized});
  advance_time(2s);
  EXPECT_EQ(get_code(reply), ErrorCode::Indeterminate);
  EXPECT_THAT(resolutions, IsEmpty());
}

class SmallWindowTest : public ScriptedClusterTest {
 protected:
  // An overload of the leader has just ended, and its queue is empty.
  SmallWindowTest() {
    std::deque<ReceivedRequest> reads;
    const auto answer_first_read = [&] {
      send_reply(reads.front(), {.kind = ReplyKind::Executed});
      reads.pop_front();
    };
    // The node answers a quarter of the reads.
    while (get_code(submit_request(make_read(Causal, 0), ++session)) != ErrorCode::Overloaded) {
      if (session == 10'000) {
        throw std::runtime_error("no read was refused");
      }
      reads.push_back(take_request(RequestKind::CausalRead));
      if (session % 4 == 0) {
        advance_time(1ms);
        answer_first_read();
      }
    }
    while (!reads.empty()) {
      answer_first_read();
    }
    // This reply sets the smallest window.
    submit_request(make_read(Causal, 0));
    advance_time(1ms);
    send_reply(take_request(RequestKind::CausalRead), {.kind = ReplyKind::Executed});
  }

  SessionId session = 0;
};

TEST_F(SmallWindowTest, FastRepliesEmptyTheInputQueueAfterAnOverload) {
  for (int count = 0; count < 1000; ++count) {
    const PendingReply reply = submit_request(make_write(Strong, 0), ++session);
    ASSERT_EQ(get_code(reply), std::nullopt) << "count=" << count;
    send_reply(take_request(RequestKind::StrongWrite), {.kind = ReplyKind::Fast, .index = session});
    for (const ReceivedRequest& copy : take_requests(RequestKind::Witness)) {
      send_reply(copy, {.kind = ReplyKind::Accepted});
    }
    ASSERT_EQ(get_code(reply), ErrorCode::Ok);
  }
}

TEST_F(SmallWindowTest, RequestWithoutReplyDoesNotFillTheWindow) {
  // Slow replies narrow the window to less than one request.
  for (int round = 0; round < 60; ++round) {
    while (get_code(submit_request(make_read(Causal, 0), ++session)) != ErrorCode::Overloaded) {
      ASSERT_LT(session, 20'000);
    }
    advance_time(90ms);
    for (const ReceivedRequest& read : take_requests(RequestKind::CausalRead)) {
      send_reply(read, {.kind = ReplyKind::Executed});
    }
  }
  advance_time(1s);
  const PendingReply trade =
      submit_request(make_write(Strong, 0).set_field(make_key(1), "field", "value"), ++session);
  for (int step = 0; step < 4; ++step) {
    for (const RequestKind kind :
         {RequestKind::Prepare, RequestKind::StrongWrite, RequestKind::CommitTransaction}) {
      for (const ReceivedRequest& request : take_requests(kind)) {
        send_reply(request, {.kind = ReplyKind::Committed});
      }
    }
  }
  ASSERT_EQ(get_code(trade), ErrorCode::Ok);
  advance_time(100ms);

  EXPECT_EQ(get_code(submit_request(make_read(Causal, 0), ++session)), std::nullopt);
  EXPECT_FALSE(take_requests(RequestKind::DiscardResults).empty());
}

TEST_F(StrongPathTest, RetriesUnderNewIdAfterUnrequestedCancellation) {
  submit_request(make_write(Strong, 0));
  const ReceivedRequest first = take_request(RequestKind::StrongWrite);
  send_reply(first, {.kind = ReplyKind::Cancelled});
  advance_time(5ms);
  EXPECT_EQ(take_request(RequestKind::StrongWrite).id.sequence, first.id.sequence + 1);
}

TEST_F(StrongPathTest, ReadNeedsQuorumOfProbesInLeaderTerm) {
  const PendingReply reply = submit_request(make_read(Strong, 0));
  const std::vector<ReceivedRequest> probes = take_requests(RequestKind::Probe);
  ASSERT_EQ(probes.size(), 4);
  send_reply(take_request(RequestKind::StrongRead), {.kind = ReplyKind::Executed});
  send_reply(probes[0], {.kind = ReplyKind::ProbeAnswer});
  send_reply(probes[0], {.kind = ReplyKind::ProbeAnswer});
  send_reply(probes[1], {.kind = ReplyKind::ProbeAnswer, .term = Term{2}});
  send_reply(probes[2], {.kind = ReplyKind::ProbeAnswer, .trust = Trust::Excluded});
  EXPECT_EQ(get_code(reply), std::nullopt);
  advance_time(20ms);
  send_reply(take_requests(RequestKind::Probe).at(0), {.kind = ReplyKind::ProbeAnswer});
  EXPECT_EQ(get_code(reply), ErrorCode::Ok);
}

TEST_F(StrongPathTest, ReadIsRepeatedWithVotersOfNewView) {
  const PendingReply reply = submit_request(make_read(Strong, 0));
  for (const ReceivedRequest& probe : take_requests(RequestKind::Probe)) {
    send_reply(probe, {.kind = ReplyKind::ProbeAnswer});
  }
  info.view.index = 50;
  info.voters.pop_back();
  send_reply(take_request(RequestKind::StrongRead), {.kind = ReplyKind::Executed});
  advance_time(5ms);
  EXPECT_EQ(get_code(reply), std::nullopt);
  EXPECT_EQ(take_requests(RequestKind::StrongRead).size(), 1);
  EXPECT_EQ(take_requests(RequestKind::Probe).size(), 3);
}

class TransactionTest : public ScriptedClusterTest {
 protected:
  // Returns the two prepares.
  std::vector<ReceivedRequest> start_transaction() {
    reply = submit_request(make_write(Strong, 0)
                               .delete_record(make_key(1))
                               .delete_record(make_key(2))
                               .set_decider(make_key(2)));
    return take_requests(RequestKind::Prepare);
  }
  // Returns the decider's part.
  ReceivedRequest prepare_transaction() {
    for (const ReceivedRequest& prepare : start_transaction()) {
      send_reply(prepare, {.kind = ReplyKind::Committed});
    }
    return take_request(RequestKind::StrongWrite);
  }

  PendingReply reply;
};

TEST_F(TransactionTest, DiscardsResultOnlyAfterEveryParticipantHasCommitted) {
  const ReceivedRequest decider_part = prepare_transaction();
  EXPECT_EQ(decider_part.shard, ShardId{2});
  EXPECT_THAT(decider_part.participants, testing::UnorderedElementsAre(ShardId{0}, ShardId{1}));
  send_reply(decider_part, {.kind = ReplyKind::Committed});
  EXPECT_EQ(get_code(reply), ErrorCode::Ok);
  const std::vector<ReceivedRequest> decisions = take_requests(RequestKind::CommitTransaction);
  send_reply(decisions.at(0), {.kind = ReplyKind::Committed});
  advance_time(250ms);
  EXPECT_THAT(take_requests(RequestKind::DiscardResults), IsEmpty());
  send_reply(decisions.at(1), {.kind = ReplyKind::Committed, .epoch = Epoch{8}});
  advance_time(250ms);
  const ReceivedRequest discard = take_request(RequestKind::DiscardResults);
  EXPECT_EQ(discard.transactions.at(0).request, decider_part.id);
  EXPECT_EQ(discard.epoch, Epoch{8});
}

TEST_F(TransactionTest, DiscardAccompaniesTheNextRequestToItsNode) {
  send_reply(prepare_transaction(), {.kind = ReplyKind::Committed});
  for (const ReceivedRequest& decision : take_requests(RequestKind::CommitTransaction)) {
    send_reply(decision, {.kind = ReplyKind::Committed});
  }
  advance_time(100ms);
  EXPECT_THAT(take_requests(RequestKind::DiscardResults), IsEmpty());

  submit_request(Request(Consistency::Causal).get_field(make_key(2), "coins"));

  EXPECT_EQ(take_requests(RequestKind::DiscardResults).size(), 1);
}

TEST_F(TransactionTest, AbortsAndRetriesConflictUnderNewId) {
  const std::vector<ReceivedRequest> prepares = start_transaction();
  send_reply(prepares.at(0), {.kind = ReplyKind::Committed});
  send_reply(prepares.at(1), {.kind = ReplyKind::Committed, .outcome = ErrorCode::Conflict});
  EXPECT_EQ(take_request(RequestKind::AbortTransaction).shard, prepares[0].shard);
  advance_time(5ms);
  EXPECT_THAT(take_requests(RequestKind::StrongWrite), IsEmpty());
  EXPECT_NE(take_requests(RequestKind::Prepare).at(0).transactions, prepares[0].transactions);
}

// The operation on shard 2 has failed, and those on shards 0 and 1 precede it.
class FailureConfirmationTest : public ScriptedClusterTest {
 protected:
  void start_transaction(Request request = Request()) {
    reply = submit_request(request.require_exists(make_key(0), "field")
                               .require_exists(make_key(1), "field")
                               .require_exists(make_key(2), "field")
                               .delete_record(make_key(0)));
    for (const ReceivedRequest& prepare : take_requests(RequestKind::Prepare)) {
      send_vote(prepare, prepare.shard == ShardId{2} ? std::optional(0) : std::nullopt);
    }
    EXPECT_EQ(take_requests(RequestKind::AbortTransaction).size(), 2);
    EXPECT_EQ(get_code(reply), std::nullopt);
  }

  // Returns the decider's part.
  ReceivedRequest prepare_confirmation() {
    for (const ReceivedRequest& prepare : take_requests(RequestKind::Prepare)) {
      EXPECT_EQ(decode_unchecked_operations(prepare.operations).size(), 1);
      send_vote(prepare, std::nullopt);
    }
    return take_request(RequestKind::StrongWrite);
  }

  // failed_index is that of the false condition in the part.
  void send_vote(const ReceivedRequest& part, std::optional<std::uint32_t> failed_index) {
    const std::string result =
        failed_index ? encode_to_string(ResultItem{ResultItemKind::Failure, *failed_index}) : "";
    send_reply(part, {.kind = ReplyKind::Committed,
                      .outcome = failed_index ? ErrorCode::ConditionFailed : ErrorCode::Ok,
                      .result = result});
  }

  PendingReply reply;
};

TEST_F(FailureConfirmationTest, ReportsFailureThatRepeatsUnderLocks) {
  start_transaction();
  const ReceivedRequest decider_part = prepare_confirmation();
  EXPECT_EQ(decider_part.shard, ShardId{2});
  send_vote(decider_part, 0);
  ASSERT_EQ(get_code(reply), ErrorCode::ConditionFailed);
  EXPECT_EQ((*reply)->failed_operation_index, 2);
  EXPECT_EQ(take_requests(RequestKind::AbortTransaction).size(), 2);
}

TEST_F(FailureConfirmationTest, RetriesIfOnlyTheAddedConditionFails) {
  start_transaction();
  send_vote(prepare_confirmation(), 1);
  advance_time(5ms);
  EXPECT_EQ(get_code(reply), std::nullopt);
  EXPECT_THAT(take_requests(RequestKind::Prepare), testing::SizeIs(2));
}

TEST_F(FailureConfirmationTest, ConfirmsEarlierFailure) {
  start_transaction();
  for (const ReceivedRequest& prepare : take_requests(RequestKind::Prepare)) {
    send_vote(prepare, prepare.shard == ShardId{1} ? std::optional(0) : std::nullopt);
  }
  const ReceivedRequest decider_part = prepare_confirmation();
  EXPECT_EQ(decider_part.shard, ShardId{1});
  send_vote(decider_part, 0);
  ASSERT_EQ(get_code(reply), ErrorCode::ConditionFailed);
  EXPECT_EQ((*reply)->failed_operation_index, 1);
}

TEST_F(FailureConfirmationTest, TimeoutIsUnavailable) {
  start_transaction();
  prepare_confirmation();
  advance_time(3s);
  EXPECT_EQ(get_code(reply), ErrorCode::Unavailable);
}

TEST_F(FailureConfirmationTest, StoresNoUnconfirmedFailure) {
  start_transaction(Request().set_idempotency_key("{" + make_key(0) + "}:order"));
  send_vote(prepare_confirmation(), 1);
  EXPECT_THAT(take_requests(RequestKind::StrongWrite), IsEmpty());
  EXPECT_EQ(get_code(reply), std::nullopt);
}

TEST_F(TransactionTest, DoublesLimitOfDecidersWaitWithEachRetry) {
  submit_request(
      make_write(Strong, 0).delete_record(make_key(1)).set_decider(make_key(1)).set_timeout(10s));
  std::vector<std::uint32_t> waits_ms;
  for (int retry_count = 0; retry_count <= 6; ++retry_count) {
    send_reply(take_request(RequestKind::Prepare), {.kind = ReplyKind::Committed});
    const ReceivedRequest decider_part = take_request(RequestKind::StrongWrite);
    EXPECT_EQ(decider_part.waits_for_lock, retry_count > 0);
    if (decider_part.waits_for_lock) {
      waits_ms.push_back(decider_part.max_lock_wait_ms);
    }
    EXPECT_GT(decider_part.timeout_ms, 1000);  // A load may take that long.
    send_reply(decider_part,
               {.kind = decider_part.waits_for_lock ? ReplyKind::TimedOut : ReplyKind::Committed,
                .outcome = ErrorCode::Conflict});
    send_reply(take_request(RequestKind::AbortTransaction), {.kind = ReplyKind::Committed});
    advance_time(200ms);
  }
  EXPECT_EQ(waits_ms, (std::vector<std::uint32_t>{40, 80, 160, 320, 640, 1280}));
}

TEST_F(TransactionTest, KeepsSizeLimitOfKeyedRequestUnderNewLeader) {
  submit_request(make_read(Causal, 0));
  info.term = Term{2};
  send_reply(take_request(RequestKind::CausalRead), {.kind = ReplyKind::NotLeader});
  advance_time(100ms);
  const std::string value(5 * mebibyte, 'x');
  submit_request(Request()
                     .set_field(make_key(0), "first", value)
                     .set_field(make_key(0), "second", value)
                     .set_field(make_key(0), "third", value)
                     .get_field(make_key(1), "field")
                     .set_decider(make_key(0))
                     .set_idempotency_key(fmt::format("{{{}}}", make_key(0))),
                 2);
  const std::string result = encode_to_string(
      ResultItem{ResultItemKind::Value, 0, {}, std::string_view(value).substr(0, 3 * mebibyte)});
  send_reply(take_request(RequestKind::Prepare), {.kind = ReplyKind::Committed, .result = result});

  EXPECT_THAT(take_requests(RequestKind::AbortTransaction), IsEmpty());
  EXPECT_EQ(take_requests(RequestKind::StrongWrite).size(), 1);
}

TEST_F(TransactionTest, SessionFailsEarlyDuringOutageOfUnresolvedPart) {
  const ReceivedRequest decider_part = prepare_transaction();
  info.leader = NodeId::None;
  info.leaderless_ms = 5000;
  send_reply(decider_part, {.kind = ReplyKind::Interrupted});
  advance_time(2s);
  ASSERT_EQ(get_code(reply), ErrorCode::Indeterminate);
  EXPECT_EQ(get_code(submit_request(make_write(Strong, 0))), ErrorCode::Unavailable);
}

TEST_F(TransactionTest, TimeoutBeforeDeciderPartIsUnavailable) {
  send_reply(start_transaction().at(0), {.kind = ReplyKind::Committed});
  advance_time(2s);
  EXPECT_EQ(get_code(reply), ErrorCode::Unavailable);
  EXPECT_EQ(take_requests(RequestKind::AbortTransaction).size(), 2);
}

TEST_F(TransactionTest, IndeterminateDeciderPartIsDecidedByCancellation) {
  prepare_transaction();
  advance_time(2s);
  EXPECT_EQ(get_code(reply), ErrorCode::Indeterminate);
  advance_time(500ms);  // The client replaces the connection on which the leader was silent.
  EXPECT_THAT(take_requests(RequestKind::AbortTransaction), IsEmpty());
  send_reply(take_request(RequestKind::Cancel), {.kind = ReplyKind::Committed});
  EXPECT_EQ(take_requests(RequestKind::CommitTransaction).size(), 2);
  EXPECT_EQ(resolutions.at(0).results.size(), 3);
}

TEST_F(StrongPathTest, ClosesIdWhoseRequestsWereOnlyRefused) {
  submit_request(make_write(Causal, 0));
  const ReceivedRequest first = take_request(RequestKind::CausalWrite);
  send_reply(first, {.kind = ReplyKind::Overloaded});
  for (const bool is_replaced : {false, true}) {
    advance_time(config.settings.client_expiry / 6);
    submit_request(make_write(Causal, 0));
    if (is_replaced) {
      EXPECT_EQ(take_request(RequestKind::CloseClient).id.client, first.id.client);
    }
    const ReceivedRequest next = take_request(RequestKind::CausalWrite);
    EXPECT_EQ(next.id.client != first.id.client, is_replaced);
    send_reply(next, {.kind = ReplyKind::Overloaded});
  }
}

}  // namespace
}  // namespace tandemkv
