// I1 to I5.

#include <tuple>

#include "common/keys.h"
#include "common/shard_table.h"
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
    return ShardTable(options_.shard_count).make_key_per_shard()[to_integer(shard)] + "order";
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

// 3 parts, 2 of them with 4 witness copies, and then 2 decisions and a third or a discard.
constexpr int keyed_trade_request_count = 14;

enum class Form : std::uint8_t { Parallel, NamedDecider, KeyAsDecider };

class IdempotencyCrashScenario : public IdempotencyScenario,
                                 public testing::WithParamInterface<std::tuple<Form, int, bool>> {};

TEST_P(IdempotencyCrashScenario, ReplacementClientFinishesTradeOnce) {
  const auto [form, delivered_count, crashes_key_leader] = GetParam();
  const TestSession session = open_unrecorded_session();
  const auto request_count = std::make_shared<int>(0);
  filter_messages<ClientRequest>(
      FilterAction::Drop, [=, limit = delivered_count](const Envelope& envelope, const auto&) {
        return envelope.source == &session.get_host() && ++*request_count > limit;
      });
  submit_request(session, make_trade()
                              .set_decider(form == Form::NamedDecider ? get_key() : "")
                              .set_conflict_retry(form != Form::KeyAsDecider));
  wait_until("the client reaches the step",
             [&, limit = delivered_count] { return *request_count > limit; });
  run_for(1ms);
  session.client->crash_process(Failure::ProcessCrash);
  if (crashes_key_leader) {
    wait_for_leader(key_shard).stop_process(Failure::ProcessCrash);
  }

  expect_one_trade(execute_from_new_client(make_trade()));
  run_for(3s);
  const Reply repeat = execute_from_new_client(make_trade());
  EXPECT_TRUE(repeat.is_repeat);
  expect_one_trade(repeat);
}

INSTANTIATE_TEST_SUITE_P(
    EachStep, IdempotencyCrashScenario,
    testing::Combine(testing::Values(Form::Parallel, Form::NamedDecider, Form::KeyAsDecider),
                     testing::Range(1, keyed_trade_request_count), testing::Bool()));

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
  run_for(1ms);  // The filter drops the Appends that are in flight.
  get_network().end_faults();

  const Reply repeat = execute_from_new_client(payment);
  EXPECT_TRUE(repeat.is_repeat);
  EXPECT_EQ(repeat.results.at(0).value, "5");
  EXPECT_EQ(read_coins(), "5");
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 1);
}

TEST_F(IdempotencyScenario, AnswersRepeatDespiteLocksOfFirstRequest) {
  const FilterId filter =
      filter_messages<ClientRequest>(FilterAction::Drop, [](const Envelope&, const auto& request) {
        return request.kind == RequestKind::CommitTransaction && request.shard != key_shard;
      });
  ASSERT_TRUE(execute_from_new_client(make_trade()).is_ok());
  const Reply repeat = execute_from_new_client(make_trade().set_conflict_retry(false));
  get_network().remove_filter(filter);
  expect_one_trade(repeat);
}

TEST_F(IdempotencyScenario, ReportsNoFalseConditionWhileKeyIsUnreachable) {
  ASSERT_TRUE(execute_from_new_client(make_trade()).is_ok());
  const Request repeat = make_trade().set_timeout(100ms).set_conflict_retry(false);
  filter_messages<ClientRequest>(FilterAction::Drop, [](const Envelope&, const auto& request) {
    return request.kind == RequestKind::StrongWrite && request.shard == key_shard;
  });
  EXPECT_EQ(execute_from_new_client(repeat).status.code, ErrorCode::Indeterminate);
  // The failure is then not confirmed (T8), so no write tries to store it.
  filter_requests(FilterAction::Drop, RequestKind::StrongWrite);
  EXPECT_EQ(execute_from_new_client(repeat).status.code, ErrorCode::Unavailable);
  const TestSession session = open_unrecorded_session();
  filter_messages<ClientRequest>(FilterAction::Drop, [](const Envelope&, const auto& request) {
    return request.shard == key_shard;
  });
  EXPECT_EQ(execute_request(session, make_trade().set_timeout(100ms)).status.code,
            ErrorCode::Unavailable);
}

TEST_F(IdempotencyScenario, SendsKeyToWitnesses) {
  const auto count_client_requests = [&](const Request& request) {
    const TestSession session = open_unrecorded_session();
    const auto count = count_messages<ClientRequest>([=](const Envelope& envelope, const auto&) {
      return envelope.source == &session.get_host();
    });
    const Reply reply = execute_request(session, request);
    EXPECT_TRUE(reply.is_ok());
    EXPECT_TRUE(reply.used_fast_path);
    run_for(1s);
    return *count;
  };
  Request payment = Request().increment_field(get_key(), "coins", 1);
  EXPECT_EQ(count_client_requests(payment), 5);
  EXPECT_EQ(count_client_requests(payment.set_idempotency_key(make_idempotency_key(first_shard))),
            5);
  EXPECT_EQ(count_client_requests(payment.set_idempotency_key(make_idempotency_key(key_shard))),
            14);
}

TEST_F(IdempotencyScenario, CollectsResultOfAnySizeAfterClientCrash) {
  for (const std::size_t size : {max_small_result_bytes + 1, max_shared_outcome_bytes + 1}) {
    const std::string value(size, 'x');
    write_value("save", value);
    const Request request =
        make_get(Consistency::Strong, "save")
            .set_idempotency_key(make_idempotency_key(key_shard) + std::to_string(size));
    const TestSession session = open_unrecorded_session();
    const auto decider_count = count_requests(RequestKind::StrongWrite);
    const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
    ASSERT_TRUE(execute_request(session, request).is_ok());
    EXPECT_EQ(*decider_count, size > max_shared_outcome_bytes ? 1 : 0);
    run_for(10ms);
    session.client->crash_process(Failure::ProcessCrash);
    get_network().remove_filter(filter);

    const Reply repeat = execute_from_new_client(request);
    EXPECT_TRUE(repeat.is_repeat);
    EXPECT_EQ(repeat.results.at(0).value, value);
  }
}

TEST_F(IdempotencyScenario, StoresNoFailureOfRepeatWhoseKeyIsOnUnsentPart) {
  ASSERT_TRUE(execute_from_new_client(make_trade(first_shard)).is_ok());
  // The condition fails at a participant, and only the decider's part tests the second key.
  Request repeat = make_trade().set_decider(get_key());
  repeat.add_idempotency_key({make_idempotency_key(first_shard), 1h});
  EXPECT_EQ(execute_from_new_client(repeat).status.code, ErrorCode::Duplicate);
}

// This failure needs no confirmation (T8).
TEST_F(IdempotencyScenario, ReportsNoFalseFirstConditionWhileKeyIsUnreachable) {
  const Request request = Request()
                              .require_exists(get_key(second_shard), "item")
                              .delete_field(get_key(second_shard), "item")
                              .set_idempotency_key(make_idempotency_key(key_shard), 1h);
  ASSERT_TRUE(execute_from_new_client(request).is_ok());
  filter_requests(FilterAction::Drop, RequestKind::StrongWrite);
  EXPECT_EQ(execute_from_new_client(Request(request).set_timeout(100ms).set_conflict_retry(false))
                .status.code,
            ErrorCode::Indeterminate);
  const TestSession session = open_unrecorded_session();
  const TestSession second_session = open_unrecorded_session();
  filter_messages<ClientRequest>(FilterAction::Drop, [](const Envelope&, const auto& message) {
    return message.shard == key_shard;
  });
  Request with_two_keys = Request(request).set_timeout(100ms);
  with_two_keys.add_idempotency_key({make_idempotency_key(first_shard), 1h});
  EXPECT_EQ(execute_request(second_session, with_two_keys).status.code, ErrorCode::Unavailable);
  // The client cannot tell whether the votes store the failure (I7).
  EXPECT_EQ(execute_request(session, Request(request).set_timeout(100ms)).status.code,
            ErrorCode::Indeterminate);
}

// The parameters are the shards of the two keys, and whether the result key's shard must decide.
class SeveralKeysScenario
    : public IdempotencyScenario,
      public testing::WithParamInterface<std::tuple<std::uint32_t, std::uint32_t, bool>> {
 protected:
  [[nodiscard]] IdempotencyKey make_first_key(std::chrono::milliseconds time_to_live = 1h) const {
    return {make_idempotency_key(ShardId{std::get<0>(GetParam())}) + "1", time_to_live};
  }
  [[nodiscard]] IdempotencyKey make_second_key(std::chrono::milliseconds time_to_live = 1h) const {
    return {make_idempotency_key(ShardId{std::get<1>(GetParam())}) + "2", time_to_live};
  }

  Reply execute_purchase(const std::vector<IdempotencyKey>& keys) {
    Request request = Request()
                          .require_exists(get_key(), "credit")
                          .increment_field(get_key(), "coins", -30)
                          .set_conflict_retry(!std::get<2>(GetParam()));
    for (const IdempotencyKey& key : keys) {
      request.add_idempotency_key(key);
    }
    Reply reply = execute_from_new_client(request);
    run_for(100ms);  // The decisions release the locks.
    return reply;
  }
};

TEST_P(SeveralKeysScenario, FailureUsesEveryKey) {
  const Reply failure = execute_purchase({make_first_key(), make_second_key()});
  EXPECT_EQ(failure.status.code, ErrorCode::ConditionFailed);
  EXPECT_FALSE(failure.is_repeat);
  write_value("credit", "1");
  EXPECT_EQ(execute_purchase({make_first_key(), make_second_key()}).status.message,
            failure.status.message);
  EXPECT_EQ(execute_purchase({make_first_key()}).status.code, ErrorCode::InvalidArgument);
  EXPECT_EQ(execute_purchase({make_second_key()}).status.code, ErrorCode::InvalidArgument);
  EXPECT_EQ(read_coins(), "absent");
}

TEST_P(SeveralKeysScenario, ReportsNoFalseConditionBesideUsedKey) {
  ASSERT_EQ(execute_purchase({make_second_key()}).status.code, ErrorCode::ConditionFailed);
  EXPECT_EQ(execute_purchase({make_first_key(), make_second_key()}).status.code,
            ErrorCode::InvalidArgument);
  write_value("credit", "1");
  EXPECT_TRUE(execute_purchase({make_first_key()}).is_ok());
  EXPECT_EQ(execute_purchase({make_first_key(), make_second_key()}).status.code,
            ErrorCode::Duplicate);
  EXPECT_EQ(execute_purchase({make_second_key(), make_first_key()}).status.code,
            ErrorCode::Duplicate);
}

TEST_P(SeveralKeysScenario, RepeatGetsResultsAfterFirstKeyIsUsedAgain) {
  write_value("credit", "1");
  const std::vector keys{make_first_key(2s), make_second_key()};
  ASSERT_TRUE(execute_purchase(keys).is_ok());
  const auto expect_first_results = [&] {
    const Reply repeat = execute_purchase(keys);
    ASSERT_TRUE(repeat.is_repeat) << repeat.status.message;
    EXPECT_EQ(repeat.results.at(1).value, "-30");
  };
  run_for(3s);
  expect_first_results();
  ASSERT_TRUE(execute_purchase({make_first_key()}).is_ok());
  expect_first_results();
  // The times to live are no part of the fingerprint.
  EXPECT_TRUE(execute_purchase({make_first_key(), make_second_key(1s)}).is_repeat);
  EXPECT_EQ(read_coins(), "-60");
}

INSTANTIATE_TEST_SUITE_P(EachPlacement, SeveralKeysScenario,
                         testing::Combine(testing::Range(0U, 2U), testing::Range(0U, 3U),
                                          testing::Bool()));

}  // namespace
}  // namespace tandemkv::simulator
