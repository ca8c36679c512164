// T10: transactions with a part that outlasts lock_timeout.

#include <algorithm>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

constexpr ShardId last_shard{2};

class SlowTransactionScenario : public ScenarioTest {
 protected:
  SlowTransactionScenario() { options_.settings.lock_timeout = 10ms; }

  void SetUp() override {
    options_.shard_count = 3;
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
    return request.increment_field(get_key(last_shard), "count", 1).set_timeout(30s);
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
    EXPECT_EQ(read_count(last_shard), 1);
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

TEST_F(SlowTransactionScenario, CommitsAfterRestartWithoutOneMember) {
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::ProcessCrash);
  }
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (node.get_id() != NodeId{1}) {
      node.start_process();
    }
  }
  for (const ShardId shard : {first_shard, second_shard, last_shard}) {
    wait_for_leader(shard);
  }

  expect_commit(make_slow_transaction());
}

TEST_F(SlowTransactionScenario, CompletesSlowReadOfSeveralShards) {
  const auto cancellation_count = count_requests(RequestKind::Cancel);
  Request read = make_get(Strong, "count").get_field(get_key(last_shard), "count");
  for (int count = 0; count < 256; ++count) {
    read.count_prefix(get_key(second_shard), "");
  }

  const Reply reply = execute_request(session_, read.set_timeout(10s));

  ASSERT_EQ(reply.status.message, "");
  EXPECT_EQ(reply.results.back().get_integer(), field_count);
  EXPECT_GT(*cancellation_count, 0);
}

TEST_F(SlowTransactionScenario, DefersNoCancellationForReaderOfGateway) {
  const auto cancellation_count = count_requests(RequestKind::Cancel);
  const auto deferral_count = count_requests(RequestKind::DeferCancellation);
  Request read = make_get(Strong, "count").get_field(get_key(last_shard), "count").set_timeout(10s);
  for (int count = 0; count < 256; ++count) {
    read.count_prefix(get_key(second_shard), "");
  }
  const auto reply = std::make_shared<std::optional<Reply>>();

  session_.client->get_core().submit_bounded_request(
      session_.client->open_unrecorded_session(), 1, read, 0,
      [reply](Reply result) { *reply = std::move(result); }, /*is_from_reader=*/true);

  EXPECT_FALSE(wait_for_reply(reply).is_ok());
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
  EXPECT_EQ(read_count(last_shard), std::nullopt);
}

class SlowDeciderScenario : public SlowTransactionScenario {
 protected:
  SlowDeciderScenario() { options_.settings.lock_timeout = 5s; }
};

// T7: the second shard is below the third, so its decider's wait for a lock is short.
TEST_F(SlowDeciderScenario, LimitOfLockWaitDoesNotEndEvaluation) {
  SimulatedClient* const rival = open_session().client;
  const FilterId filter = filter_requests(FilterAction::Stall, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request({rival, rival->open_unrecorded_session()},
                              make_set(Strong, "0", "other", second_shard)
                                  .set_field(get_key(), "other", "1")
                                  .set_decider(get_key()))
                  .is_ok());
  const auto wait_count = count_messages<ClientRequest>([](const Envelope&, const auto& request) {
    return request.kind == RequestKind::StrongWrite && request.max_lock_wait_ms != 0;
  });
  const PendingReply reply =
      submit_request(session_, make_slow_transaction().set_decider(get_key(second_shard)));
  wait_until("the decider waits for the lock", [&] { return *wait_count == 1; });
  run_for(2ms);
  const auto retry_count = count_requests(RequestKind::StrongWrite);
  get_network().remove_filter(filter);

  EXPECT_EQ(wait_for_reply(reply).status.message, "");
  EXPECT_EQ(*retry_count, 0);
}

class DeferredLockScenario : public ScenarioTest {};

TEST_F(DeferredLockScenario, ThousandsOfConcurrentSlowReadsSucceed) {
  options_.shard_count = 2;
  options_.replica_count = 3;
  options_.settings.lock_timeout = 10ms;
  start_cluster();
  SimulatedClient* const client = open_session().client;
  for (SimulatedNode& node : cluster_->get_nodes()) {
    get_network().delay_route(client->get_host(), node.get_host(), 150ms);
  }
  const auto deferral_count = count_requests(RequestKind::DeferCancellation);
  std::vector<PendingReply> replies(2000);
  for (PendingReply& reply : replies) {
    reply = submit_request({client, client->open_unrecorded_session()},
                           make_get(Strong, "price")
                               .get_field(get_key(second_shard), "coins")
                               .set_decider(get_key(second_shard)));
  }

  EXPECT_EQ(std::ranges::count_if(
                replies, [&](const PendingReply& reply) { return !wait_for_reply(reply).is_ok(); }),
            0);
  EXPECT_GE(*deferral_count, std::ssize(replies));
}

TEST_F(DeferredLockScenario, LockEndsWithinTwoLockTimeoutsOfClientCrash) {
  options_.shard_count = 2;
  start_cluster();
  const Duration lock_timeout = options_.settings.lock_timeout;
  SimulatedClient* const client = open_session(/*use_witnesses=*/false).client;
  const TestSession reader = open_session();
  const FilterId filter = filter_requests(FilterAction::Stall, RequestKind::StrongWrite);
  submit_request({client, client->open_unrecorded_session()},
                 make_set(Strong, "item", "1")
                     .set_field(get_key(second_shard), "item", "1")
                     .set_decider(get_key(second_shard))
                     .set_timeout(1min));
  run_for(1900ms);
  const auto deferral_count = count_requests(RequestKind::DeferCancellation);
  get_network().remove_filter(filter);
  wait_until("the client defers a cancellation", [&] { return *deferral_count > 0; });
  filter_requests(FilterAction::Drop, RequestKind::StrongWrite);
  run_for(50ms);
  const PendingReply reply = submit_request(reader, make_get(Strong, "item").set_timeout(10s));
  run_for(3 * lock_timeout);
  ASSERT_FALSE(reply->has_value());

  client->crash_process(Failure::PowerLoss);
  run_for(2 * lock_timeout + 2 * options_.settings.tick_interval);

  ASSERT_TRUE(reply->has_value());
  EXPECT_TRUE((*reply)->is_ok());
}

}  // namespace
}  // namespace tandemkv::simulator
