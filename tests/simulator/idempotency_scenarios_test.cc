// I1 to I4.

#include <tuple>

#include "common/keys.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

constexpr ShardId key_shard{2};

class IdempotencyScenario : public ScenarioTest {
 protected:
  void SetUp() override {
    options_.shard_count = 3;
    start_cluster();
    write_value("item", "sword", second_shard);
  }

  // Returns a session of a new client.
  TestSession open_unrecorded_session() {
    SimulatedClient* const client = open_session().client;
    return {client, client->open_unrecorded_session()};
  }

  Reply execute_from_new_client(const Request& request) {
    return execute_request(open_unrecorded_session(), request);
  }

  [[nodiscard]] std::string make_idempotency_key(ShardId shard) const {
    return make_key_per_shard(options_.shard_count)[to_integer(shard)] + "order";
  }

  // A second execution would fail at the condition.
  [[nodiscard]] Request make_trade(ShardId shard = key_shard) const {
    return Request()
        .increment_field(get_key(first_shard), "coins", -30)
        .require_exists(get_key(second_shard), "item")
        .get_field(get_key(second_shard), "item")
        .delete_field(get_key(second_shard), "item")
        .set_idempotency_key(make_idempotency_key(shard), 1h);
  }

  std::string read_coins() {
    return execute_from_new_client(make_get(Consistency::Strong, "coins"))
        .results.at(0)
        .value.value_or("absent");
  }

  void expect_one_trade(const Reply& reply) {
    ASSERT_TRUE(reply.is_ok()) << reply.status.message;
    EXPECT_EQ(reply.results, (std::vector<OperationResult>{{"-30"}, {}, {"sword"}, {}}));
    EXPECT_EQ(read_coins(), "-30");
  }
};

// 2 prepares and the decider's part with 4 witness copies each, 2 decisions and the discard.
constexpr int trade_request_count = 18;

class IdempotencyCrashScenario : public IdempotencyScenario,
                                 public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(IdempotencyCrashScenario, ReplacementClientFinishesTradeOnce) {
  const auto [delivered_count, crashes_decider] = GetParam();
  const TestSession session = open_unrecorded_session();
  const auto request_count = std::make_shared<int>(0);
  filter_messages<ClientRequest>(
      FilterAction::Drop, [=, limit = delivered_count](const Envelope& envelope, const auto&) {
        return envelope.source == &session.get_host() && ++*request_count > limit;
      });
  submit_request(session, make_trade());
  wait_until("the client reaches the step",
             [&, limit = delivered_count] { return *request_count > limit; });
  run_for(1ms);
  session.client->crash_process(Failure::ProcessCrash);
  if (crashes_decider) {
    wait_for_leader(key_shard).stop_process(Failure::ProcessCrash);
  }

  expect_one_trade(execute_from_new_client(make_trade()));
  run_for(3s);
  const Reply repeat = execute_from_new_client(make_trade());
  EXPECT_TRUE(repeat.is_repeat);
  expect_one_trade(repeat);
}

INSTANTIATE_TEST_SUITE_P(EachStep, IdempotencyCrashScenario,
                         testing::Combine(testing::Range(1, trade_request_count), testing::Bool()));

// The parameter is the key's shard: that of the increment, that of the condition, or a third one.
class IdempotencyShardScenario : public IdempotencyScenario,
                                 public testing::WithParamInterface<std::uint32_t> {
 protected:
  const ShardId shard_{GetParam()};
};

TEST_P(IdempotencyShardScenario, GivesConcurrentRequestsOneOutcome) {
  const TestSession first = open_unrecorded_session();
  const TestSession second = open_unrecorded_session();
  const PendingReply first_reply = submit_request(first, make_trade(shard_));
  const PendingReply second_reply = submit_request(second, make_trade(shard_));

  expect_one_trade(wait_for_reply(first_reply));
  expect_one_trade(wait_for_reply(second_reply));
  EXPECT_NE(wait_for_reply(first_reply).is_repeat, wait_for_reply(second_reply).is_repeat);
}

TEST_P(IdempotencyShardScenario, RepeatsFalseConditionAfterItBecomesTrue) {
  ASSERT_TRUE(
      execute_from_new_client(Request().delete_field(get_key(second_shard), "item")).is_ok());
  for (const bool is_repeat : {false, true}) {
    const Reply reply = execute_from_new_client(make_trade(shard_));
    EXPECT_EQ(reply.status.code, ErrorCode::ConditionFailed);
    EXPECT_EQ(reply.failed_operation_index, 1);
    EXPECT_EQ(reply.is_repeat, is_repeat);
    write_value("item", "sword", second_shard);
  }
  EXPECT_EQ(execute_from_new_client(make_trade(shard_).get_record(get_key())).status.code,
            ErrorCode::InvalidArgument);
  EXPECT_EQ(read_coins(), "absent");
}

TEST_P(IdempotencyShardScenario, RefusesDifferentOperations) {
  const Reply reply = execute_from_new_client(make_trade(shard_));
  const Request other = make_trade(shard_).increment_field(get_key(), "coins", 1);
  EXPECT_EQ(execute_from_new_client(other).status.code, ErrorCode::Duplicate);
  expect_one_trade(reply);
}

TEST_P(IdempotencyShardScenario, AppliesAgainAfterTimeToLive) {
  const Request payment = Request()
                              .increment_field(get_key(), "coins", 1)
                              .set_idempotency_key(make_idempotency_key(shard_), 10s);
  for (const std::string_view expected_sum : {"1", "1", "2"}) {
    EXPECT_EQ(execute_from_new_client(payment).results.at(0).value, expected_sum);
    run_for(7s);
  }
}

INSTANTIATE_TEST_SUITE_P(EachShard, IdempotencyShardScenario, testing::Range(0U, 3U));

TEST_F(IdempotencyScenario, RecoversOutcomeFromWitnesses) {
  const Request payment = Request()
                              .increment_field(get_key(), "coins", 5)
                              .set_idempotency_key(make_idempotency_key(first_shard));
  const TestSession session = open_unrecorded_session();
  drop_appends();
  ASSERT_TRUE(execute_request(session, payment).used_fast_path);
  wait_for_leader().stop_process(Failure::PowerLoss);
  get_network().end_faults();

  const Reply repeat = execute_from_new_client(payment);
  EXPECT_TRUE(repeat.is_repeat);
  EXPECT_EQ(repeat.results.at(0).value, "5");
  EXPECT_EQ(read_coins(), "5");
}

TEST_F(IdempotencyScenario, AnswersRepeatDespiteLocksOfFirstRequest) {
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_from_new_client(make_trade()).is_ok());
  const Reply repeat = execute_from_new_client(make_trade().set_conflict_retry(false));
  get_network().remove_filter(filter);
  expect_one_trade(repeat);
}

TEST_F(IdempotencyScenario, ReportsNoFalseConditionWhileKeyIsUnreachable) {
  ASSERT_TRUE(execute_from_new_client(make_trade()).is_ok());
  filter_requests(FilterAction::Drop, RequestKind::StrongWrite);
  EXPECT_EQ(execute_from_new_client(make_trade().set_timeout(100ms)).status.code,
            ErrorCode::Indeterminate);
}

TEST_F(IdempotencyScenario, AddsMessagesOnlyForKeyOnAnotherShard) {
  const auto count_client_requests = [&](const Request& request) {
    const TestSession session = open_unrecorded_session();
    const auto count = count_messages<ClientRequest>([=](const Envelope& envelope, const auto&) {
      return envelope.source == &session.get_host();
    });
    EXPECT_TRUE(execute_request(session, request).used_fast_path);
    run_for(1s);
    return *count;
  };
  Request payment = Request().increment_field(get_key(), "coins", 1);
  EXPECT_EQ(count_client_requests(payment), 5);
  EXPECT_EQ(count_client_requests(payment.set_idempotency_key(make_idempotency_key(first_shard))),
            5);
  EXPECT_EQ(count_client_requests(payment.set_idempotency_key(make_idempotency_key(key_shard))),
            12);
}

}  // namespace
}  // namespace tandemkv::simulator
