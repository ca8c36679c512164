#include <absl/algorithm/container.h>

#include <set>
#include <tuple>

#include "simulator/request_generator.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

constexpr std::uint32_t trade_shard_count = 3;

// The client dies at the given one of the requests that it sends for a trade: 3 parts with 4
// witness copies each, and then 2 decisions and a discard with a decider, or 3 of both without one.
constexpr int trade_request_count = 18;
constexpr int parallel_trade_request_count = 21;
constexpr int no_leader_crash = -1;

class ClientCrashScenario : public ScenarioTest,
                            public testing::WithParamInterface<std::tuple<bool, int, int>> {
 protected:
  [[nodiscard]] bool has_no_lock() const {
    for (std::uint32_t shard = 0; shard < trade_shard_count; ++shard) {
      const SimulatedNode* leader = cluster_->find_leader(ShardId{shard});
      if (leader == nullptr ||
          !leader->get_state(ShardId{shard}).get_committed().get_locks().is_empty()) {
        return false;
      }
    }
    return true;
  }
};

TEST_P(ClientCrashScenario, AppliesAllOrNothingAndFreesLocks) {
  const auto [has_decider, delivered_count, crashing_shard] = GetParam();
  options_.shard_count = trade_shard_count;
  start_cluster();
  const TestSession session = open_session();
  const auto request_count = std::make_shared<int>(0);
  filter_messages<ClientRequest>(
      FilterAction::Drop, [=, limit = delivered_count](const Envelope& envelope, const auto&) {
        return envelope.source == &session.get_host() && ++*request_count > limit;
      });
  const auto prepare_count = count_requests(RequestKind::Prepare);
  Request trade = Request().set_decider(has_decider ? get_key() : "");
  for (std::uint32_t shard = 0; shard < trade_shard_count; ++shard) {
    trade.set_field(get_key(ShardId{shard}), "item", "traded");
  }
  const PendingReply reply = submit_request(session, trade);
  wait_until("the client reaches the step",
             [&, limit = delivered_count] { return *request_count > limit; });
  run_for(3ms);
  session.client->crash_process(Failure::ProcessCrash);
  ASSERT_EQ(has_no_lock(), *prepare_count == 0 || delivered_count >= (has_decider ? 17 : 18));
  if (crashing_shard != no_leader_crash) {
    wait_for_leader(static_cast<ShardId>(crashing_shard)).stop_process(Failure::ProcessCrash);
  }

  wait_until(
      "all locks are free", [&] { return has_no_lock(); }, 2s);
  const std::string expected_value = reply->has_value() ? "traded" : read_value("item");
  for (std::uint32_t shard = 0; shard < trade_shard_count; ++shard) {
    EXPECT_EQ(read_value("item", ShardId{shard}), expected_value) << "shard=" << shard;
  }
}

INSTANTIATE_TEST_SUITE_P(EachStep, ClientCrashScenario,
                         testing::Combine(testing::Values(true),
                                          testing::Range(1, trade_request_count),
                                          testing::Values(no_leader_crash, 0, 1)));
INSTANTIATE_TEST_SUITE_P(EachParallelStep, ClientCrashScenario,
                         testing::Combine(testing::Values(false),
                                          testing::Range(1, parallel_trade_request_count),
                                          testing::Values(no_leader_crash, 0, 2)));

class PendingEntryScenario : public ScenarioTest {
 protected:
  // The shard's leader has one pending entry, which writes the field "item".
  void expect_later_write_to_survive(const TestSession& session, ShardId shard) {
    SimulatedNode& leader = wait_for_leader(shard);
    const RaftState& state = leader.get_raft_state(shard);
    wait_until("the entry is pending",
               [&] { return state.get_log().get_last_index() == state.get_commit_index() + 1; });
    const PendingReply reply = submit_request(session, make_set(Strong, "item", "later", shard));
    run_for(10ms);
    ASSERT_EQ(state.get_log().get_last_index(), state.get_commit_index() + 2);
    leader.stop_process(Failure::ProcessCrash);
    get_network().end_faults();

    ASSERT_TRUE(wait_for_reply(reply).is_ok());
    run_for(3s);
    EXPECT_EQ(read_value("item", shard), "later");
  }
};

TEST_F(PendingEntryScenario, KeepsWriteThatFollowsPendingDecision) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession trader = open_session();
  const TestSession writer = open_session();
  const FilterId filter = filter_requests(FilterAction::Stall, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(trader, make_set(Strong, "item", "traded", first_shard)
                                          .set_field(get_key(second_shard), "item", "traded"))
                  .is_ok());
  run_for(10ms);  // Until the prepare has committed.
  drop_appends(second_shard);
  get_network().remove_filter(filter);

  expect_later_write_to_survive(writer, second_shard);
}

TEST_F(PendingEntryScenario, KeepsWriteThatFollowsPendingExpiry) {
  start_cluster();
  const TestSession writer = open_session();
  const TestSession reader = open_session();
  ASSERT_TRUE(execute_request(open_session(false),
                              make_set(Strong, "item", "expiring").set_expiry(get_key(), 100ms))
                  .is_ok());
  run_for(50ms);
  drop_appends();
  run_for(60ms);
  // A request on an overdue record makes the leader append the expiry.
  submit_request(reader, make_get(Strong, "item"));

  expect_later_write_to_survive(writer, first_shard);
}

// The parameter says whether the first shard is the decider, or the transaction is parallel.
class LockScenario : public ScenarioTest, public testing::WithParamInterface<bool> {
 protected:
  [[nodiscard]] std::string get_decider() const { return GetParam() ? get_key() : ""; }
  [[nodiscard]] Request make_first_part() const {
    return make_claim("trader").set_decider(get_decider());
  }
};

INSTANTIATE_TEST_SUITE_P(EachForm, LockScenario, testing::Bool());

TEST_P(LockScenario, KeepsResultWhileParticipantHoldsLock) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession trader = open_session();
  filter_messages<ClientRequest>(FilterAction::Drop, [](const Envelope&, const auto& request) {
    return request.kind == RequestKind::CommitTransaction && request.shard == second_shard;
  });
  filter_requests(FilterAction::Drop, RequestKind::Cancel);
  const auto confirmation_count = count_requests(RequestKind::ConfirmRelease);
  ASSERT_TRUE(
      execute_request(trader, make_first_part().set_field(get_key(second_shard), "item", "traded"))
          .is_ok());
  ASSERT_TRUE(execute_request(trader, make_set(Strong, "watermark", "passed")).is_ok());
  run_for(10s);
  ASSERT_GT(*confirmation_count, 0);
  get_network().end_faults();

  EXPECT_EQ(read_value("item", second_shard), "traded");
}

TEST_P(LockScenario, KeepsResultWhilePrepareIsUncommitted) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession trader = open_session();
  SimulatedNode& leader = wait_for_leader(second_shard);
  const LogIndex commit_index = leader.get_raft_state(second_shard).get_commit_index();
  const auto decision_count = count_requests(RequestKind::CommitTransaction);
  const auto confirmation_count = count_requests(RequestKind::ConfirmRelease);
  restrict_elections(nullptr);
  drop_appends(second_shard);
  ASSERT_TRUE(
      execute_request(trader, make_first_part().set_field(get_key(second_shard), "item", "traded"))
          .is_ok());
  ASSERT_TRUE(execute_request(trader, make_set(Strong, "watermark", "passed")).is_ok());
  get_network().reset_connections(trader.get_host(), leader.get_host());
  run_for(6s);
  ASSERT_GT(*decision_count, 1);
  ASSERT_GT(*confirmation_count, 0);
  ASSERT_EQ(leader.get_raft_state(second_shard).get_commit_index(), commit_index);
  leader.stop_process(Failure::PowerLoss);
  get_network().end_faults();

  EXPECT_EQ(read_value("item", second_shard), "traded");
  EXPECT_EQ(wait_for_leader(second_shard).get_counters().replayed_writes, 1);
}

TEST_P(LockScenario, HoldsCausalReadWhoseDependencyFollowsUncommittedPrepare) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession trader = open_session();
  filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  drop_appends(second_shard);
  ASSERT_TRUE(
      execute_request(trader, make_first_part().set_field(get_key(second_shard), "item", "traded"))
          .is_ok());
  const std::string other_key = make_shard_key("other", second_shard, options_.shard_count);
  ASSERT_TRUE(
      execute_request(trader, Request(Causal).set_field(other_key, "other", "later")).is_ok());
  const PendingReply reply = submit_request(trader, make_get(Causal, "item", second_shard));
  run_for(20ms);
  EXPECT_FALSE(reply->has_value());
  get_network().end_faults();

  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, "traded");
}

TEST_P(LockScenario, StoresNoLargeResultOfReadOnlyTransactionAndRepeatsItAfterLostReply) {
  options_.shard_count = 2;
  start_cluster();
  const std::string value(64 * kibibyte, 'x');
  write_value("save", value);
  write_value("save", value, second_shard);
  const TestSession session = open_session();
  Request request;
  request.get_field(get_key(first_shard), "save").get_field(get_key(second_shard), "save");
  request.set_decider(get_decider());
  for (const ShardId shard : {first_shard, second_shard}) {
    const auto prepare_count =
        count_messages<ClientRequest>([ids = std::make_shared<std::set<RequestId>>()](
                                          const Envelope&, const ClientRequest& part) {
          return part.kind == RequestKind::Prepare && ids->insert(part.id).second;
        });
    SimulatedNode& leader = wait_for_leader(shard);
    const FilterId filter = filter_messages<ClientReply>(
        FilterAction::Drop, [&](const Envelope& envelope, const ClientReply& reply) {
          return envelope.source == &leader.get_host() && reply.shard == shard;
        });
    const PendingReply pending_reply = submit_request(session, request);
    run_for(50ms);
    leader.stop_process(Failure::ProcessCrash);
    get_network().remove_filter(filter);
    const Reply reply = wait_for_reply(pending_reply);
    leader.start_process();
    run_for(5s);

    ASSERT_EQ(reply.status.message, "");
    EXPECT_EQ(reply.results.at(0).value, value);
    EXPECT_EQ(reply.results.at(1).value, value);
    EXPECT_GE(*prepare_count, 2);
    EXPECT_LT(wait_for_leader(shard).get_state(shard).get_committed().encode_state().size(),
              kibibyte);
  }
}

TEST_P(LockScenario, ExpiresLockedRecordOnlyAfterDecision) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession trader = open_session();
  const TestSession reader = open_session();
  const std::string key = get_key(second_shard);
  ASSERT_TRUE(
      execute_request(trader, Request().increment_field(key, "coins", 5).set_expiry(key, 100ms))
          .is_ok());
  const FilterId filter = filter_requests(FilterAction::Stall, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(trader, make_first_part().increment_field(key, "coins", 1)).is_ok());
  run_for(150ms);
  const PendingReply reply = submit_request(reader, make_get(Strong, "unlocked", second_shard));
  run_for(150ms);
  EXPECT_EQ(wait_for_leader(second_shard).get_counters().expired_records, 0);
  get_network().remove_filter(filter);

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(read_value("coins", second_shard), "absent");
}

}  // namespace
}  // namespace tandemkv::simulator
