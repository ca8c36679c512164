// T11: additions, whose prepares do not conflict with each other.

#include <gmock/gmock.h>

#include "simulator/contention_load.h"
#include "simulator/request_generator.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using testing::HasSubstr;

// A payment adds to a field of the first shard, and the second shard decides.
class AdditionScenario : public ScenarioTest {
 protected:
  TestSession open_payer() {
    SimulatedClient* const client = open_session().client;
    return {client, client->open_unrecorded_session()};
  }

  Request make_payment(std::int64_t amount) {
    const std::string payer =
        make_shard_key(fmt::format("payer{}", ++payment_count_), second_shard, 2);
    return Request()
        .add_to_field(get_key(), "coins", amount)
        .set_field(payer, "paid", "1")
        .set_decider(payer);
  }

  // Returns once the payment has its lock. Its decider's part waits until the filter is removed.
  std::pair<PendingReply, FilterId> prepare_payment(const TestSession& payer, Request payment) {
    const FilterId filter = filter_messages<ClientRequest>(
        FilterAction::Stall, [payer](const Envelope& envelope, const ClientRequest& request) {
          return envelope.source == &payer.get_host() && !request.participants.empty();
        });
    const PendingReply reply = submit_request(payer, payment.set_timeout(20s));
    run_for(20ms);
    return {reply, filter};
  }

  std::optional<std::int64_t> read_coins(Consistency consistency = Consistency::Strong) {
    return execute_request(observer_, make_get(consistency, "coins")).results.at(0).get_integer();
  }

  struct ReplyDuringPayments {
    Reply reply;
    std::int64_t completed_count = 0;  // Of the payments, at the submission of the request.
    std::int64_t payment_count = 0;
  };

  // Payments of 1, whose locks overlap, continue until request has its reply. All must succeed.
  ReplyDuringPayments execute_during_payments(Request request) {
    SimulatedClient* const client = open_session().client;
    for (const SimulatedNode& node : cluster_->get_nodes()) {
      get_network().delay_route(client->get_host(), node.get_host(), 10ms);
    }
    std::vector<PendingReply> payments;
    PendingReply reply;
    std::int64_t completed_count = 0;
    for (; reply == nullptr || !reply->has_value(); run_for(1ms)) {
      payments.push_back(
          submit_request({client, client->open_unrecorded_session()}, make_payment(1)));
      if (payments.size() == 100) {
        completed_count =
            std::ranges::count_if(payments, [](const auto& item) { return item->has_value(); });
        reply = submit_request(observer_, request.set_timeout(200ms));
      }
    }
    for (const PendingReply& payment : payments) {
      EXPECT_EQ(wait_for_reply(payment).status.message, "");
    }
    return {**reply, completed_count, std::ssize(payments)};
  }

  void start_cluster_with(std::string_view coins) {
    options_.shard_count = 2;
    options_.settings.lock_timeout = 5s;
    start_cluster();
    observer_ = open_payer();
    ASSERT_TRUE(execute_request(observer_, make_set(Consistency::Strong, "coins", coins)).is_ok());
  }

  TestSession observer_;
  int payment_count_ = 0;
};

TEST_F(AdditionScenario, CommitsBesideUndecidedAdditionInEitherOrder) {
  start_cluster_with("100");
  const auto [first, filter] = prepare_payment(open_payer(), make_payment(1));

  const Reply second = execute_request(open_payer(), make_payment(20).set_conflict_retry(false));
  ASSERT_EQ(second.status.message, "");
  EXPECT_EQ(second.results.at(0).value, std::nullopt);
  EXPECT_TRUE(execute_request(observer_,
                              Request(Consistency::Causal).add_to_field(get_key(), "coins", -300))
                  .is_ok());
  EXPECT_FALSE(first->has_value());
  get_network().remove_filter(filter);

  EXPECT_TRUE(wait_for_reply(first).is_ok());
  EXPECT_EQ(read_coins(Consistency::Causal), -179);
}

TEST_F(AdditionScenario, DelaysReadsOfItsFieldAndOtherMutationsOfItsRecord) {
  start_cluster_with("100");
  const std::array sessions = {open_payer(), open_payer(), open_payer(), open_payer()};
  const auto [payment, filter] = prepare_payment(open_payer(), make_payment(1));

  EXPECT_TRUE(execute_request(observer_, make_get(Consistency::Strong, "name")).is_ok());
  const std::array replies = {
      submit_request(sessions[0], make_get(Consistency::Causal, "coins")),
      submit_request(sessions[1], make_set(Consistency::Strong, "name", "red")),
      submit_request(sessions[2], Request().increment_field(get_key(), "coins", 0)),
      submit_request(sessions[3], make_payment(0).get_field(get_key(), "coins"))};
  run_for(100ms);
  for (const PendingReply& reply : replies) {
    EXPECT_FALSE(reply->has_value());
  }
  get_network().remove_filter(filter);

  EXPECT_EQ(wait_for_reply(replies[0]).results.at(0).value, "101");
  EXPECT_TRUE(wait_for_reply(replies[1]).is_ok());
  EXPECT_EQ(wait_for_reply(replies[2]).results.at(0).value, "101");
  EXPECT_EQ(wait_for_reply(replies[3]).results.at(2).value, "101");
}

TEST_F(AdditionScenario, SharesNoLockWithPaymentThatTestsTheField) {
  start_cluster_with("100");
  const TestSession payer = open_payer();
  const auto [withdrawal, filter] =
      prepare_payment(open_payer(), Request()
                                        .require_at_least(get_key(), "coins", 100)
                                        .add_operations(make_payment(-100))
                                        .set_decider(get_key(second_shard))
                                        .set_field(get_key(second_shard), "paid", "1"));

  const PendingReply fee = submit_request(payer, Request().add_to_field(get_key(), "coins", -1));
  run_for(100ms);
  EXPECT_FALSE(fee->has_value());
  get_network().remove_filter(filter);

  EXPECT_TRUE(wait_for_reply(withdrawal).is_ok());
  EXPECT_TRUE(wait_for_reply(fee).is_ok());
  EXPECT_EQ(read_coins(), -1);
}

TEST_F(AdditionScenario, FailsWholeTransactionOnFieldThatIsNoInteger) {
  start_cluster_with("text");

  const Reply reply =
      execute_request(observer_, make_payment(1).set_field(get_key(second_shard), "coins", "1"));

  EXPECT_EQ(reply.status.code, ErrorCode::InvalidArgument);
  EXPECT_THAT(reply.status.message, HasSubstr("is not an integer"));
  EXPECT_EQ(execute_request(observer_, make_get(Consistency::Strong, "coins", second_shard))
                .results.at(0)
                .value,
            std::nullopt);
}

struct OverflowCase {
  std::int64_t value;
  std::int64_t pending_amount;
  bool is_pending_committed;
  std::int64_t amount;
  std::int64_t expected_value;
  ErrorCode expected_code;
};

class AdditionOverflowScenario : public AdditionScenario,
                                 public testing::WithParamInterface<OverflowCase> {};

// The failover shows that a new leader counts the amounts of the locks that it inherits.
TEST_P(AdditionOverflowScenario, WaitsForDecisionOnWhichOverflowDepends) {
  const OverflowCase& item = GetParam();
  start_cluster_with(std::to_string(item.value));
  const TestSession payer = open_payer();
  Request pending = make_payment(item.pending_amount);
  if (!item.is_pending_committed) {
    pending.require_exists(get_key(second_shard), "absent");
  }
  const auto [first, filter] = prepare_payment(open_payer(), pending);
  wait_for_leader().stop_process(Failure::ProcessCrash);
  wait_for_leader();

  const PendingReply second = submit_request(payer, make_payment(item.amount).set_timeout(10s));
  run_for(100ms);
  EXPECT_FALSE(second->has_value());
  get_network().remove_filter(filter);

  EXPECT_EQ(wait_for_reply(first).is_ok(), item.is_pending_committed);
  EXPECT_EQ(wait_for_reply(second).status.code, item.expected_code);
  EXPECT_EQ(read_coins(), item.expected_value);
}

INSTANTIATE_TEST_SUITE_P(
    Orders, AdditionOverflowScenario,
    testing::Values(
        OverflowCase{INT64_MAX - 10, 6, true, 7, INT64_MAX - 4, ErrorCode::InvalidArgument},
        OverflowCase{INT64_MAX - 10, 6, false, 7, INT64_MAX - 3, ErrorCode::Ok},
        OverflowCase{INT64_MAX, -9, true, 7, INT64_MAX - 2, ErrorCode::Ok},
        OverflowCase{INT64_MAX, -9, false, 7, INT64_MAX, ErrorCode::InvalidArgument},
        OverflowCase{INT64_MIN + 10, -6, true, -7, INT64_MIN + 4, ErrorCode::InvalidArgument}));

TEST_F(AdditionScenario, LoadsFieldForDecisionAfterRestartOfAllNodes) {
  start_cluster_with("100");
  const std::array payers = {open_payer(), open_payer()};
  const auto [first, first_filter] = prepare_payment(payers[0], make_payment(1));
  const auto [second, second_filter] = prepare_payment(payers[1], make_payment(20));
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.request_checkpoint();
  }
  run_for(1s);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::ProcessCrash);
    node.start_process();
  }
  get_network().remove_filter(first_filter);
  get_network().remove_filter(second_filter);

  EXPECT_EQ(wait_for_reply(first).status.message, "");
  EXPECT_EQ(wait_for_reply(second).status.message, "");
  EXPECT_EQ(read_coins(), 121);
}

TEST_F(AdditionScenario, LoadsTruncatedFieldForDecision) {
  options_.settings.large_value_bytes = 8;
  start_cluster_with("1000000000000");
  const auto [payment, filter] = prepare_payment(open_payer(), make_payment(1));
  wait_for_leader().request_checkpoint();
  run_for(500ms);
  get_network().remove_filter(filter);

  EXPECT_EQ(wait_for_reply(payment).status.message, "");
  EXPECT_EQ(read_coins(), 1000000000001);
}

TEST_F(AdditionScenario, ReplaysFastAdditionBesideUndecidedOne) {
  start_cluster_with("100");
  const TestSession payer = open_payer();
  const auto [payment, filter] = prepare_payment(open_payer(), make_payment(1));
  const FilterId append_filter = drop_appends();
  ASSERT_TRUE(
      execute_request(payer, Request().add_to_field(get_key(), "coins", 20)).used_fast_path);
  payer.client->crash_process(Failure::ProcessCrash);
  wait_for_leader().stop_process(Failure::PowerLoss);
  run_for(1ms);
  get_network().remove_filter(append_filter);
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 1);
  get_network().remove_filter(filter);

  EXPECT_TRUE(wait_for_reply(payment).is_ok());
  EXPECT_EQ(read_coins(), 121);
}

TEST_F(AdditionScenario, OverlappingAdditionsStarveNoRead) {
  start_cluster_with("0");

  const auto [reply, completed_count, payment_count] =
      execute_during_payments(make_get(Consistency::Strong, "coins"));

  ASSERT_EQ(reply.status.message, "");
  EXPECT_GE(reply.results.at(0).get_integer(), completed_count);
  EXPECT_EQ(read_coins(), payment_count);
}

TEST_F(AdditionScenario, OverlappingAdditionsStarveNoLargeRequestWithAdditions) {
  start_cluster_with("0");
  Request request;
  for (std::size_t count = 0; count <= max_unpaced_operation_count; ++count) {
    request.add_to_field(get_key(), "coins", 1);
  }

  const auto [reply, completed_count, payment_count] = execute_during_payments(request);

  EXPECT_EQ(reply.status.message, "");
  EXPECT_EQ(read_coins(), payment_count + std::ssize(request.get_operations()));
}

TEST_F(AdditionScenario, OverlappingAdditionsStarveNoDeletion) {
  start_cluster_with("1000000");

  const auto [reply, completed_count, payment_count] =
      execute_during_payments(Request().get_field(get_key(), "coins").delete_record(get_key()));

  ASSERT_EQ(reply.status.message, "");
  EXPECT_EQ(*reply.results.at(0).get_integer() + read_coins().value_or(0), 1000000 + payment_count);
}

TEST_F(AdditionScenario, ExpiresWithRecordThatItLockedBeforeDeadline) {
  start_cluster_with("100");
  const TestSession payer = open_payer();
  ASSERT_TRUE(execute_request(observer_, Request().set_expiry(get_key(), 300ms)).is_ok());
  const auto [first, filter] = prepare_payment(open_payer(), make_payment(1));
  run_for(400ms);

  const PendingReply second = submit_request(payer, make_payment(20));
  run_for(100ms);
  get_network().remove_filter(filter);

  EXPECT_TRUE(wait_for_reply(first).is_ok());
  EXPECT_TRUE(wait_for_reply(second).is_ok());
  EXPECT_EQ(read_coins(), 20);
}

TEST_F(AdditionScenario, IsFirstRequestOfNewClient) {
  start_cluster_with("100");
  SimulatedClient& client = cluster_->create_client({});

  EXPECT_EQ(
      execute_request({&client, client.open_unrecorded_session()}, make_payment(1)).status.message,
      "");
}

TEST_F(AdditionScenario, KeyedPaymentsIntoTwoRecordsReachHalfOfTheRateIntoOne) {
  options_.shard_count = 8;
  start_cluster();
  const auto measure_payments = [&](std::string workload) {
    return ContentionLoad(*cluster_, {.workload = std::move(workload),
                                      .player_count = 50,
                                      .warm_up_ms = 200,
                                      .duration_ms = 100})
        .measure_workload();
  };
  const ContentionReport one_record = measure_payments("pay_one");
  const auto abort_count = count_requests(RequestKind::AbortTransaction);

  const ContentionReport two_records = measure_payments("add_two");

  EXPECT_GE(two_records.rate, one_record.rate / 2);
  EXPECT_EQ(*abort_count, 0);
}

}  // namespace
}  // namespace tandemkv::simulator
