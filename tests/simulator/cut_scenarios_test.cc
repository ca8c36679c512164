// E5 to E7.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class CutScenario : public ScenarioTest {
 protected:
  CutScenario() { options_.shard_count = 2; }

  // Runs action in the event loop of the shard's leader, as an admin command would.
  void run_on_leader(ShardId shard, const std::function<void(PlannedCuts&)>& action) {
    SimulatedNode& node = wait_for_leader(shard);
    bool has_run = false;
    node.get_process().post_event([&] {
      action(node.find_replica(shard)->get_leader()->get_planned_cuts());
      has_run = true;
    });
    wait_until("the leader runs the command", [&] { return has_run; });
  }
  Epoch choose_epoch() {
    return get_successor(std::max(get_highest_epoch(first_shard), get_highest_epoch(second_shard)));
  }
  void plan_cut(ShardId shard, Epoch epoch, const std::string& label = "cut") {
    run_on_leader(shard, [&](PlannedCuts& cuts) { cuts.plan_cut(label, epoch); });
  }
  void plan_both_shards(const std::string& label = "cut") {
    const Epoch epoch = choose_epoch();
    for (const ShardId shard : {first_shard, second_shard}) {
      plan_cut(shard, epoch, label);
    }
    run_for(20ms);
  }
  std::optional<LogIndex> finish_cut(ShardId shard, const std::string& label = "cut") {
    std::optional<LogIndex> index;
    run_on_leader(shard, [&](PlannedCuts& cuts) { index = cuts.finish_cut(label); });
    return index;
  }
  // Only the first shard is told to finish the cut before action, which must append to the second.
  void expect_second_marker_before(const std::function<void()>& action) {
    plan_both_shards();
    ASSERT_TRUE(finish_cut(first_shard));
    const LogIndex last_index = get_last_index(second_shard);
    action();
    ASSERT_GT(get_last_index(second_shard), last_index);
    EXPECT_EQ(finish_cut(second_shard), last_index + 1);
  }

  LogIndex get_last_index(ShardId shard) {
    return wait_for_leader(shard).get_raft_state(shard).get_log().get_last_index();
  }
  std::size_t count_kept_results(ShardId shard) {
    return wait_for_leader(shard).get_state(shard).get_committed().list_kept_results().size();
  }
  [[nodiscard]] Request make_trade() const {
    return Request()
        .set_field(get_key(first_shard), "item", "sold")
        .set_field(get_key(second_shard), "item", "bought")
        .set_decider(get_key(second_shard));
  }
  void execute_successfully(const TestSession& session, Request request) {
    const Reply reply = execute_request(session, std::move(request));
    EXPECT_TRUE(reply.is_ok()) << reply.status.message;
  }

 private:
  Epoch get_highest_epoch(ShardId shard) {
    return wait_for_leader(shard).get_node().get_links().get_highest_epoch();
  }
};

TEST_F(CutScenario, HoldsNoCreditWhoseDebitIsBehindMarker) {
  start_cluster();
  const TestSession session = open_session();
  expect_second_marker_before([&] {
    execute_successfully(session, make_set(Causal, "coins", "debited"));
    execute_successfully(session, make_set(Causal, "coins", "credited", second_shard));
  });
}

TEST_F(CutScenario, HoldsNoWriteThatFollowsReadOfEntryBehindMarker) {
  start_cluster();
  const TestSession writer = open_session();
  const TestSession reader = open_session();
  expect_second_marker_before([&] {
    execute_successfully(writer, make_set(Strong, "order", "paid"));
    EXPECT_EQ(execute_request(reader, make_get(Causal, "order")).results.at(0).value, "paid");
    execute_successfully(reader, make_set(Causal, "order", "delivered", second_shard));
  });
}

TEST_F(CutScenario, HoldsNoDeciderWhosePrepareIsBehindMarker) {
  start_cluster();
  const TestSession session = open_session();
  expect_second_marker_before([&] { execute_successfully(session, make_trade()); });
}

// Without the kept result, the backup would abort the lock of a committed trade.
TEST_F(CutScenario, HoldsKeptResultOfLockWhoseDecisionIsBehindMarker) {
  options_.settings.lock_timeout = 10s;
  start_cluster();
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  execute_successfully(open_session(), make_trade());
  run_for(20ms);
  ASSERT_EQ(count_kept_results(second_shard), 1);
  expect_second_marker_before([&] {
    get_network().remove_filter(filter);
    wait_until(
        "the result is discarded", [&] { return count_kept_results(second_shard) == 0; }, 200s);
  });
}

TEST_F(CutScenario, HoldsNoWriteThatFollowsFailoverBehindMarker) {
  start_cluster();
  SimulatedNode& first_leader = wait_for_leader();
  ASSERT_NE(&first_leader, &wait_for_leader(second_shard));
  const TestSession session = open_session();
  expect_second_marker_before([&] {
    run_for(20ms);
    first_leader.stop_process(Failure::PowerLoss);
    wait_for_leader();
    execute_successfully(session, make_set(Strong, "coins", "debited"));
    execute_successfully(session, make_set(Causal, "coins", "credited", second_shard));
  });
}

TEST_F(CutScenario, HoldsEarlierWritesUntilMarker) {
  start_cluster();
  const TestSession session = open_session();
  plan_both_shards();
  execute_successfully(session, make_set(Causal, "coins", "1"));
  const LogIndex write_index = get_last_index(first_shard);

  EXPECT_EQ(finish_cut(first_shard), write_index + 1);
  EXPECT_EQ(finish_cut(first_shard), write_index + 1);
}

TEST_F(CutScenario, LeaderThatHasServedEpochAcceptsNoPlan) {
  start_cluster();
  const TestSession session = open_session();
  const Epoch epoch = choose_epoch();
  plan_cut(first_shard, epoch);
  ASSERT_TRUE(finish_cut(first_shard));
  execute_successfully(session, make_set(Causal, "coins", "debited"));
  execute_successfully(session, make_set(Causal, "coins", "credited", second_shard));
  plan_cut(second_shard, epoch);

  EXPECT_EQ(finish_cut(second_shard), std::nullopt);
}

TEST_F(CutScenario, LaterCutAlsoMarksEarlierOneButNotTheReverse) {
  start_cluster();
  for (const char* label : {"first", "second", "third"}) {
    plan_both_shards(label);
  }
  const LogIndex last_index = get_last_index(first_shard);

  EXPECT_EQ(finish_cut(first_shard, "second"), last_index + 2);
  EXPECT_EQ(get_last_index(first_shard), last_index + 2);
  EXPECT_EQ(finish_cut(first_shard, "first"), last_index + 1);
}

TEST_F(CutScenario, CausalWriteBehindMarkerNeedsNoFollower) {
  options_.settings.confirm_epochs_ahead = false;
  start_cluster();
  const TestSession session = open_session();
  plan_both_shards();
  ASSERT_TRUE(finish_cut(first_shard));
  execute_successfully(session, make_get(Causal, "coins"));
  drop_appends(second_shard);

  execute_successfully(session, make_set(Causal, "coins", "1", second_shard).set_timeout(10ms));
}

TEST_F(CutScenario, ConfirmationOfKeptResultStartsNoCut) {
  start_cluster();
  const TestSession session = open_session();
  filter_messages<ClientRequest>(FilterAction::Drop, [session](const Envelope& envelope,
                                                               const ClientRequest& request) {
    return envelope.source == &session.get_host() && request.kind == RequestKind::DiscardResults;
  });
  execute_successfully(session, make_trade());
  run_for(20ms);
  ASSERT_EQ(count_kept_results(second_shard), 1);
  const Epoch epoch = choose_epoch();
  plan_cut(second_shard, epoch);
  wait_until("the result is discarded", [&] { return count_kept_results(second_shard) == 0; });
  plan_cut(first_shard, epoch);

  EXPECT_TRUE(finish_cut(first_shard));
}

}  // namespace
}  // namespace tandemkv::simulator
