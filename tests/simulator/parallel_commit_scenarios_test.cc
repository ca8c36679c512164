// T6, and what T1 and T4 add for it.

#include "simulator/request_generator.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class ParallelCommitScenario : public ScenarioTest {
 protected:
  void start_trader(std::uint32_t shard_count = 2) {
    options_.shard_count = shard_count;
    start_cluster();
    trader_ = open_session();
  }

  [[nodiscard]] Request make_trade() const {
    Request trade;
    for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
      trade.set_field(get_key(ShardId{shard}), "item", "traded");
    }
    return trade;
  }

  // Applies action to the trader's requests to shard: those of kind, or all.
  FilterId filter_trader(FilterAction action, ShardId shard, std::optional<RequestKind> kind = {}) {
    return filter_messages<ClientRequest>(
        action, [=, this](const Envelope& envelope, const auto& request) {
          return envelope.source == &trader_.get_host() && request.shard == shard &&
                 kind.value_or(request.kind) == request.kind;
        });
  }

  FilterId drop_votes(ShardId shard) {
    return filter_messages<ClientReply>(
        FilterAction::Drop, [=, this](const Envelope& envelope, const auto& reply) {
          return envelope.destination == &trader_.get_host() && reply.shard == shard;
        });
  }

  // Afterward, only a kept result holds the trader's vote on shard.
  void raise_watermark(ShardId shard) {
    const std::string key = make_shard_key("other", shard, options_.shard_count);
    ASSERT_TRUE(execute_request({trader_.client, trader_.client->open_session()},
                                Request().set_field(key, "watermark", "passed"))
                    .is_ok());
  }

  void crash_trader() {
    trader_.client->crash_process(Failure::ProcessCrash);
    run_for(10ms);
    get_network().end_faults();
  }

  void expect_item(std::string_view expected_value) {
    for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
      EXPECT_EQ(read_value("item", ShardId{shard}), expected_value) << "shard=" << shard;
    }
  }

  void expect_trade_with_late_prepare(ShardId early_shard, ShardId late_shard) {
    start_trader();
    filter_requests(FilterAction::Drop, RequestKind::Cancel);
    filter_trader(FilterAction::Drop, late_shard, RequestKind::CommitTransaction);
    const FilterId filter = filter_trader(FilterAction::Stall, late_shard, RequestKind::Prepare);
    filter_trader(FilterAction::Drop, late_shard, RequestKind::Witness);
    const PendingReply reply = submit_request(trader_, make_trade());
    run_for(1s);
    raise_watermark(early_shard);  // Before the client replaces its idle id.
    run_for(5s);
    get_network().remove_filter(filter);
    ASSERT_TRUE(wait_for_reply(reply).is_ok());
    run_for(6s);
    crash_trader();

    expect_item("traded");
  }

  TestSession trader_;
};

TEST_F(ParallelCommitScenario, RecoversAcknowledgedTradeThatNoFollowerLogged) {
  start_trader();
  drop_appends(first_shard);
  drop_appends(second_shard);
  const auto decider_count = count_requests(RequestKind::StrongWrite);
  ASSERT_TRUE(execute_request(trader_, make_trade()).used_fast_path);
  EXPECT_EQ(*decider_count, 0);
  for (SimulatedNode* leader : {&wait_for_leader(first_shard), &wait_for_leader(second_shard)}) {
    leader->stop_process(Failure::PowerLoss);
  }
  crash_trader();

  expect_item("traded");
}

TEST_F(ParallelCommitScenario, BarsPrepareThatArrivesAfterOthersHaveAborted) {
  start_trader(3);
  const FilterId filter = filter_trader(FilterAction::Stall, second_shard);
  const PendingReply reply = submit_request(trader_, make_trade());
  run_for(10ms);
  expect_item("absent");
  get_network().remove_filter(filter);

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  expect_item("traded");
}

TEST_F(ParallelCommitScenario, KeepsVoteUntilLatePrepareIsDecided) {
  expect_trade_with_late_prepare(first_shard, second_shard);
}

// A confirmation cancels only the part whose id is the transaction's, which is the last (I7).
TEST_F(ParallelCommitScenario, KeepsVoteUntilLateFirstPrepareIsDecided) {
  expect_trade_with_late_prepare(second_shard, first_shard);
}

TEST_F(ParallelCommitScenario, ReportsLostVoteAsIndeterminateAndHoldsReadsOfEachShard) {
  start_trader();
  drop_votes(first_shard);
  const auto abort_count = count_requests(RequestKind::AbortTransaction);
  EXPECT_EQ(execute_request(trader_, make_trade().set_timeout(50ms)).status.code,
            ErrorCode::Indeterminate);
  EXPECT_EQ(execute_request(trader_, make_get(Causal, "other", second_shard).set_timeout(50ms))
                .status.code,
            ErrorCode::Unavailable);
  crash_trader();

  expect_item("traded");
  EXPECT_EQ(*abort_count, 0);
}

TEST_F(ParallelCommitScenario, SendsNoDecisionAfterVoteHasExpired) {
  options_.settings.client_expiry = 1s;
  start_trader();
  const FilterId filter = drop_votes(first_shard);
  filter_requests(FilterAction::Drop, RequestKind::Cancel);
  const PendingReply reply =
      submit_request(trader_, make_trade().require_exists(get_key(), "missing"));
  run_for(4s);
  get_network().remove_filter(filter);
  get_network().reset_connections(trader_.get_host(), wait_for_leader().get_host());
  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::Indeterminate);
  run_for(10ms);
  get_network().end_faults();

  expect_item("absent");
}

TEST_F(ParallelCommitScenario, ResolvesLocksFromCheckpoints) {
  options_.settings.checkpoint_interval = 200ms;
  start_trader(3);
  filter_requests(FilterAction::Drop, RequestKind::Cancel);
  filter_trader(FilterAction::Drop, second_shard);
  submit_request(trader_, make_trade());
  run_for(3s);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::ProcessCrash);
  }
  crash_trader();
  cluster_->end_faults();

  expect_item("absent");
}

TEST_F(ParallelCommitScenario, NeedsNoBarrierAndIsLostWithItsDependency) {
  start_trader();
  drop_appends();
  ASSERT_TRUE(execute_request(trader_, make_set(Causal, "position", "market")).is_ok());
  const auto prepare_count = count_requests(RequestKind::Prepare);
  const PendingReply reply = submit_request(trader_, make_trade());
  run_for(20ms);
  EXPECT_EQ(*prepare_count, 2);
  wait_for_leader().stop_process(Failure::PowerLoss);
  get_network().end_faults();

  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::RolledBack);
  expect_item("absent");
}

TEST_F(ParallelCommitScenario, ReportsNoFalseConditionWhileDependencyCanBeLost) {
  start_trader();
  drop_appends();
  ASSERT_TRUE(execute_request(trader_, make_set(Causal, "position", "market")).is_ok());
  const Request trade =
      make_trade().require_exists(get_key(second_shard), "missing").set_timeout(20ms);

  EXPECT_EQ(execute_request(trader_, trade).status.code, ErrorCode::Unavailable);
  // This failure needs no confirmation (T8).
  const Request guarded_trade =
      Request().require_exists(get_key(second_shard), "missing").add_operations(make_trade());
  EXPECT_EQ(execute_request(trader_, Request(guarded_trade).set_timeout(20ms)).status.code,
            ErrorCode::Unavailable);
}

TEST_F(ParallelCommitScenario, CommitNoticeWaitsForARequestThatIsAnsweredAtOnce) {
  start_trader();
  run_for(1s);
  const auto notice_count = count_messages<CommitNotice>([](auto&, auto&) { return true; });
  ASSERT_TRUE(execute_request(trader_, make_set(Causal, "position", "market")).is_ok());
  run_for(50ms);

  ASSERT_TRUE(execute_request(trader_, make_trade()).is_ok());
  EXPECT_EQ(*notice_count, 0);
  ASSERT_TRUE(execute_request(trader_, make_get(Causal, "position")).is_ok());
  EXPECT_EQ(*notice_count, 1);
}

TEST_F(ParallelCommitScenario, SecondReplyToPrepareWaitsForTheReplyToItsDecision) {
  start_trader();
  ASSERT_TRUE(execute_request(trader_, make_trade()).is_ok());
  run_for(1s);
  const auto reply_count = count_messages<ClientReply>([&](const Envelope& envelope, auto& reply) {
    return envelope.destination == &trader_.get_host() && reply.kind == ReplyKind::Committed;
  });
  const auto get_commit_index = [&] {
    return wait_for_leader().get_replica(first_shard).get_raft_state().get_commit_index();
  };
  // The prepares are replicated before the decisions arrive, and commit after that.
  const FilterId decisions = filter_requests(FilterAction::Stall, RequestKind::CommitTransaction);
  const FilterId acknowledgements =
      filter_messages<StreamReply>(FilterAction::Stall, [](auto&, auto&) { return true; });
  ASSERT_TRUE(execute_request(trader_, make_trade()).used_fast_path);
  run_for(15ms);
  const FilterId first_appends = drop_appends(first_shard);
  const FilterId second_appends = drop_appends(second_shard);
  get_network().remove_filter(decisions);
  run_for(5ms);
  const LogIndex commit_index = get_commit_index();
  get_network().remove_filter(acknowledgements);
  wait_until("the prepare has committed", [&] { return get_commit_index() > commit_index; });
  run_for(5ms);

  EXPECT_EQ(*reply_count, 0);
  get_network().remove_filter(first_appends);
  get_network().remove_filter(second_appends);
  wait_until("both shards have answered twice", [&] { return *reply_count == 4; });
}

TEST_F(ParallelCommitScenario, ReadsOwnTradeThatCarriedCommittedDependency) {
  start_trader();
  filter_messages<CommitNotice>(FilterAction::Drop,
                                [](const Envelope&, const auto&) { return true; });
  ASSERT_TRUE(execute_request(trader_, make_set(Causal, "position", "market")).is_ok());
  run_for(10ms);
  const FilterId filter = drop_appends();
  ASSERT_TRUE(execute_request(trader_, make_trade()).used_fast_path);
  const PendingReply reply = submit_request(trader_, make_get(Causal, "item"));
  run_for(10ms);
  get_network().remove_filter(filter);

  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, "traded");
}

TEST_F(ParallelCommitScenario, DiscardsOfSeveralTradesShareOneEntryBesideNextWrite) {
  start_trader();
  const SimulatedNode& leader = wait_for_leader();
  const ControlState& state = leader.get_state(first_shard).get_committed();
  const Log& log = leader.get_raft_state(first_shard).get_log();
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(execute_request(trader_, make_trade()).is_ok());
    run_for(40ms);
    ASSERT_TRUE(execute_request(trader_, make_get(Causal, "item")).is_ok());  // Sends the discard.
  }
  run_for(100ms);
  ASSERT_EQ(state.list_kept_results().size(), 2);
  const LogIndex last_index = log.get_last_index();

  ASSERT_TRUE(execute_request(trader_, make_set(Causal, "position", "market")).is_ok());
  run_for(30ms);

  EXPECT_EQ(state.list_kept_results().size(), 0);
  EXPECT_EQ(log.get_last_index(), last_index + 2);
}

TEST_F(ParallelCommitScenario, IdleShardDiscardsResultWithoutAskingParticipants) {
  start_trader();
  const auto confirmation_count = count_requests(RequestKind::ConfirmRelease);
  const ControlState& state = wait_for_leader().get_state(first_shard).get_committed();

  ASSERT_TRUE(execute_request(trader_, make_trade()).is_ok());
  wait_until("the result is kept", [&] { return !state.list_kept_results().empty(); });
  wait_until("the result is discarded", [&] { return state.list_kept_results().empty(); });

  EXPECT_EQ(*confirmation_count, 0);
}

}  // namespace
}  // namespace tandemkv::simulator
