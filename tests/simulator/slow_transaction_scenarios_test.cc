// T10: transactions with a part that outlasts lock_timeout.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

constexpr ShardId third_shard{2};

class SlowTransactionScenario : public ScenarioTest {
 protected:
  void SetUp() override {
    options_.shard_count = 3;
    options_.settings.lock_timeout = 10ms;
    options_.settings.slice_cell_count = 3;
    start_cluster();
    SimulatedClient* const client = open_session().client;
    session_ = {client, client->open_unrecorded_session()};
    Request request;
    for (std::size_t index = 0; index < field_count; ++index) {
      request.set_field(get_key(second_shard), std::to_string(index), "value");
    }
    ASSERT_TRUE(execute_request(session_, request).is_ok());
    run_for(100ms);
  }

  // The second shard's part is a sliced read.
  [[nodiscard]] Request make_slow_transaction() const {
    Request request = Request().increment_field(get_key(), "count", 1);
    for (int count = 0; count < 256; ++count) {
      request.count_prefix(get_key(second_shard), "");
    }
    return request.increment_field(get_key(third_shard), "count", 1).set_timeout(30s);
  }

  std::optional<std::int64_t> read_count(ShardId shard) {
    return execute_request(session_, make_get(Strong, "count", shard).set_timeout(30s))
        .results.at(0)
        .get_integer();
  }

  void expect_commit(const Request& request) {
    const auto cancellation_count = count_requests(RequestKind::Cancel);
    EXPECT_EQ(execute_request(session_, request).status.message, "");
    EXPECT_GT(*cancellation_count, 0);
    EXPECT_EQ(read_count(first_shard), 1);
    EXPECT_EQ(read_count(third_shard), 1);
  }

  static constexpr std::size_t field_count = 1024;
  TestSession session_;
};

TEST_F(SlowTransactionScenario, CommitsWithSlowPrepare) { expect_commit(make_slow_transaction()); }

TEST_F(SlowTransactionScenario, CommitsWithSlowDecider) {
  expect_commit(make_slow_transaction().set_decider(get_key(second_shard)));
}

TEST_F(SlowTransactionScenario, ReportsFalseConditionAfterSlowRead) {
  const Request request = make_slow_transaction().require_exists(get_key(second_shard), "absent");

  EXPECT_EQ(execute_request(session_, request).status.code, ErrorCode::ConditionFailed);
}

TEST_F(SlowTransactionScenario, DefersNoCancellationOfReadOnlyTransaction) {
  const auto cancellation_count = count_requests(RequestKind::Cancel);
  const auto deferral_count = count_requests(RequestKind::DeferCancellation);
  Request read = make_get(Strong, "count").set_timeout(1s);
  for (int count = 0; count < 256; ++count) {
    read.count_prefix(get_key(second_shard), "");
  }

  execute_request(session_, read);

  EXPECT_GT(*cancellation_count, 1);
  EXPECT_EQ(*deferral_count, 0);
}

TEST_F(SlowTransactionScenario, ReleasesLocksOfClientThatCrashesAfterDeferral) {
  const auto deferral_count = count_requests(RequestKind::DeferCancellation);
  SimulatedClient* const client = open_session().client;
  submit_request({client, client->open_unrecorded_session()}, make_slow_transaction());
  wait_until("the client defers a cancellation", [&] { return *deferral_count > 0; });
  run_for(2ms);
  client->crash_process(Failure::PowerLoss);

  EXPECT_EQ(read_count(first_shard), std::nullopt);
  EXPECT_EQ(read_count(third_shard), std::nullopt);
}

}  // namespace
}  // namespace tandemkv::simulator
