#include <gmock/gmock.h>

#include "simulator/cluster/change_history.h"
#include "tests/simulator/scenario_fixture.h"
#include "worker/wal_history.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using testing::ElementsAre;

class HistoryScenario : public ScenarioTest {
 protected:
  HistoryScenario() {
    options_.replica_count = 3;
    options_.settings.wal_segment_bytes = 16 * kibibyte;
    options_.settings.checkpoint_interval = 1s;
  }

  // Returns the first value of each write, and "gap" for each gap. It continues at cursors_. The
  // last value is "replaced" if they are of another log.
  std::vector<std::string> read_history(ChangeFilter filter = {}) {
    std::vector<std::string> values;
    ChangeFeed feed(
        std::move(filter), cursors_, /*follows_log=*/false,
        [&](const LoggedWrite& write) {
          values.emplace_back(write.changes.at(0).value.substr(0, 8));
          transactions_.push_back(write.transaction);
        },
        [&](ShardId /*shard*/, const HistoryGap& /*gap*/) { values.emplace_back("gap"); });
    run_change_feed(*cluster_, feed, 60s);
    cursors_ = feed.list_cursors();
    if (feed.find_replaced_shard()) {
      values.emplace_back("replaced");
    }
    return values;
  }

  std::vector<ChangeCursor> cursors_ = {{first_shard, 1}};
  std::vector<TransactionId> transactions_;
};

TEST(WalIndexTest, StartsNoScanByTimeAtEntryWithoutTime) {
  const std::vector<WalIndexEntry> index = {{}, {}, {.time_ms = 2000}, {.time_ms = 3000}};
  EXPECT_EQ(find_entry_before(index, 1000), index.rend());
  EXPECT_EQ(find_entry_before(index, 2500), index.rbegin() + 1);
}

TEST_F(HistoryScenario, SurvivesCheckpointsAndPowerLossAndContinuesAtCursor) {
  start_cluster();
  write_value("owner", "a");
  EXPECT_THAT(read_history(), ElementsAre("a"));
  write_value("owner", "b");
  run_for(5s);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
  }
  cluster_->end_faults();
  write_value("owner", "c");

  EXPECT_THAT(read_history(), ElementsAre("b", "c"));
  EXPECT_THAT(read_history(), ElementsAre());
}

TEST_F(HistoryScenario, SelectsByTimeDespiteWrongClockOfItsNode) {
  options_.settings.leader_return_delay = 500ms;
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  write_value("owner", "early");
  run_for(2s);
  const std::int64_t start_time_ms = leader.get_process().get_wall_time_ms();
  run_for(1s);
  const std::string padding(20 * kibibyte, ' ');  // Each write starts a segment.
  write_value("owner", "correct " + padding);
  leader.get_process().set_wall_clock_offset(-25h);
  run_for(2s);
  write_value("owner", "jumped  " + padding);
  leader.stop_process(Failure::ProcessCrash);
  leader.start_process();
  wait_until("the first leader leads again", [&] { return leader.is_serving(first_shard); });
  run_for(2s);
  write_value("owner", "started " + padding);

  cursors_ = {{first_shard, 0}};
  EXPECT_THAT(read_history({.start_time_ms = start_time_ms}),
              ElementsAre("correct ", "jumped  ", "started "));
}

TEST_F(HistoryScenario, SelectsWritesAroundStartOfNodeWhoseClockIsBehind) {
  options_.settings.leader_return_delay = 500ms;
  options_.settings.checkpoint_interval = 2min;
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  write_value("owner", "early");
  run_for(20s);
  const std::int64_t start_time_ms = leader.get_process().get_wall_time_ms();
  run_for(100ms);
  const std::string padding(20 * kibibyte, ' ');  // Recovery indexes each segment.
  write_value("owner", "first   " + padding);
  write_value("owner", "second  " + padding);
  run_for(100ms);
  leader.stop_process(Failure::ProcessCrash);
  write_value("owner", "missed");
  leader.get_process().set_wall_clock_offset(-10s);
  leader.start_process();
  wait_until("the first leader leads again", [&] { return leader.is_serving(first_shard); });

  cursors_ = {{first_shard, 0}};
  EXPECT_THAT(read_history({.start_time_ms = start_time_ms}),
              ElementsAre("first   ", "second  ", "missed"));
}

TEST_F(HistoryScenario, SurvivesStartOfNodeWhoseClockIsAheadByMoreThanRetention) {
  options_.settings.history_retention = 1h;
  start_cluster();
  for (const char* value : {"a", "b", "c"}) {
    write_value("owner", value + std::string(20 * kibibyte, ' '));
    run_for(2s);
  }
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::ProcessCrash);
    node.get_process().set_wall_clock_offset(25h);
    for (SimulatedNode& peer : cluster_->get_nodes()) {
      get_network().block_both_routes(node.get_host(), peer.get_host());
    }
    node.start_process();
    run_for(1s);
    get_network().end_faults();
    node.get_process().set_wall_clock_offset(0h);
    run_for(3s);
  }

  EXPECT_THAT(read_history(), ElementsAre("a       ", "b       ", "c       "));
}

TEST_F(HistoryScenario, OmitsLostWriteThatIsStillInTheWal) {
  options_.settings.leader_return_delay = 500ms;
  start_cluster();
  const TestSession session = open_session();
  SimulatedNode& leader = wait_for_leader();
  drop_appends();
  ASSERT_TRUE(execute_request(session, make_set(Causal, "owner", "lost")).is_ok());
  run_for(50ms);
  leader.stop_process(Failure::ProcessCrash);
  get_network().end_faults();
  write_value("owner", "kept");
  cluster_->end_faults();
  wait_until("the first leader leads again", [&] { return leader.is_serving(first_shard); });

  EXPECT_THAT(read_history(), ElementsAre("kept"));
}

TEST_F(HistoryScenario, DoesNotEndAtLogOfDeposedLeader) {
  start_cluster();
  write_value("owner", "old");
  const SimulatedNode& deposed_leader = depose_leader();
  ASSERT_EQ(deposed_leader.get_id(), cluster_->get_map().placement[0].front());
  ASSERT_TRUE(execute_request(open_session(), make_set(Strong, "owner", "new")).is_ok());
  ASSERT_TRUE(deposed_leader.is_serving(first_shard));

  EXPECT_THAT(read_history(), ElementsAre("old", "new"));
}

// The old leader's last index is that of the acknowledged write. The replay first runs writes that
// only witnesses have, and the backlog makes it commit them before it reaches that write.
TEST_F(HistoryScenario, DoesNotEndAtIndexThatReplayHasGivenToOtherWrite) {
  options_.settings.max_pending_bytes = 16 * kibibyte;
  options_.settings.witness_report_delay = 1min;
  start_cluster();
  const TestSession early_session = open_session();
  ASSERT_TRUE(execute_request(early_session, make_set(Strong, "owner", "old")).is_ok());
  run_for(100ms);
  filter_messages<ClientRequest>(
      FilterAction::Drop, [&](const Envelope& envelope, const ClientRequest& request) {
        return envelope.source == &early_session.get_host() && request.kind != RequestKind::Witness;
      });
  for (int index = 0; index < 8; ++index) {
    submit_request({early_session.client, early_session.client->open_session()},
                   Request().set_field(std::to_string(index), "save", std::string(4'000, 'x')));
  }
  wait_for_witness_records(get_followers(), 8);
  early_session.client->crash_process(Failure::PowerLoss);
  ASSERT_TRUE(complete_unlogged_write(make_set(Strong, "owner", "complete")).is_ok());
  std::vector<std::string> values;
  ChangeFeed feed(
      {get_key(), /*is_whole_key=*/true}, cursors_, /*follows_log=*/false,
      [&](const LoggedWrite& write) {
        values.emplace_back(write.changes.at(0).value);
        if (values.size() == 1) {
          wait_for_leader().stop_process(Failure::PowerLoss);
          run_for(1ms);
          get_network().end_faults();
        }
      },
      [&](ShardId /*shard*/, const HistoryGap& /*gap*/) { values.emplace_back("gap"); });

  run_change_feed(*cluster_, feed, 60s);

  EXPECT_EQ(read_value("owner"), "complete");
  EXPECT_THAT(values, ElementsAre("old", "complete"));
}

// A follower that has yet to apply the leader's boot id returns such a cursor.
TEST_F(HistoryScenario, AddsBootIdToCursorOfIdleShard) {
  start_cluster();
  write_value("owner", "a");
  ASSERT_THAT(read_history(), ElementsAre("a"));
  const BootId boot_id = std::exchange(cursors_.at(0).anchor.leader_boot_id, BootId::None);

  EXPECT_THAT(read_history(), ElementsAre());
  EXPECT_EQ(cursors_.at(0).anchor.leader_boot_id, boot_id);
}

// These cursors are those of a later history from the same copy of the disks.
TEST_F(HistoryScenario, RefusesCursorOfOtherLog) {
  start_cluster();
  write_value("owner", "a");
  ASSERT_THAT(read_history(), ElementsAre("a"));
  const ChangeCursor cursor = cursors_.at(0);
  write_value("owner", "b");

  cursors_[0].anchor.leader_boot_id = get_successor(cursor.anchor.leader_boot_id);
  EXPECT_THAT(read_history(), ElementsAre("replaced"));
  cursors_[0].anchor = {{get_successor(cursor.anchor.position.term), cursor.next_index - 1}};
  EXPECT_THAT(read_history(), ElementsAre("replaced"));
  cursors_ = {{first_shard, cursor.next_index + 100}};
  EXPECT_THAT(read_history(), ElementsAre("replaced"));
  cursors_ = {cursor};
  EXPECT_THAT(read_history(), ElementsAre("b"));
}

TEST_F(HistoryScenario, AcceptsCursorAtDeposedLeaderAndAfterSnapshot) {
  options_.settings.leader_return_delay = 500ms;
  start_cluster();
  SimulatedNode& leader = depose_leader();
  ASSERT_TRUE(execute_request(open_session(), make_set(Strong, "owner", "a")).is_ok());
  ASSERT_THAT(read_history(), ElementsAre("a"));
  EXPECT_THAT(read_history(), ElementsAre());
  leader.stop_process(Failure::PowerLoss);
  leader.get_storage().wipe_disk();
  cluster_->end_faults();
  wait_until("the first leader leads again", [&] { return leader.is_serving(first_shard); });
  write_value("owner", "b");

  EXPECT_THAT(read_history(), ElementsAre("b"));
}

TEST_F(HistoryScenario, GivesPartsOfTransactionOneId) {
  options_.shard_count = 2;
  cursors_.push_back({second_shard, 1});
  start_cluster();
  const TestSession session = open_session();
  Request trade = make_set(Strong, "item", "a").set_field(get_key(second_shard), "item", "a");
  for (const Request& request : {Request(trade), Request(trade.set_decider(get_key()))}) {
    ASSERT_TRUE(execute_request(session, request).is_ok());
    run_for(50ms);
    ASSERT_THAT(read_history(), ElementsAre("a", "a"));
  }

  EXPECT_EQ(transactions_[0], transactions_[1]);
  EXPECT_EQ(transactions_[2], transactions_[3]);
  EXPECT_NE(transactions_[0], transactions_[2]);
}

TEST_F(HistoryScenario, WaitsForDecisionOfAcknowledgedTransaction) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession session = open_session();
  filter_messages<ClientRequest>(FilterAction::Drop, [&](const Envelope& envelope,
                                                         const auto& request) {
    return envelope.source == &session.get_host() && request.kind == RequestKind::CommitTransaction;
  });
  ASSERT_TRUE(
      execute_request(session,
                      make_set(Strong, "item", "a").set_field(get_key(second_shard), "item", "a"))
          .is_ok());
  session.client->crash_process(Failure::ProcessCrash);

  EXPECT_THAT(read_history(), ElementsAre("a"));
}

TEST_F(HistoryScenario, ReportsNoGapIfFollowersReachStartTime) {
  options_.settings.leader_return_delay = 500ms;
  options_.settings.history_retention = 10s;
  options_.settings.retained_wal_bytes = 0;
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  for (int second = 0; second < 15; ++second) {
    write_value("owner", "old");
    run_for(1s);
  }
  const std::int64_t time_ms = leader.get_process().get_wall_time_ms();
  write_value("owner", "before");
  run_for(2s);
  leader.stop_process(Failure::PowerLoss);
  leader.get_storage().wipe_disk();
  leader.start_process();
  wait_until("the first leader leads again", [&] { return leader.is_serving(first_shard); });
  write_value("owner", "after");

  cursors_ = {{first_shard}};
  EXPECT_THAT(read_history({.start_time_ms = time_ms}), ElementsAre("before", "after"));
}

TEST_F(HistoryScenario, SelectsByTimeAtReplicaWhosePendingEntriesSnapshotReplaced) {
  options_.settings.leader_return_delay = 500ms;
  options_.settings.retained_wal_bytes = 0;
  options_.settings.retained_log_bytes = 0;
  start_cluster();
  const TestSession session = open_session();
  SimulatedNode& leader = wait_for_leader();
  for (SimulatedNode* follower : get_followers()) {
    get_network().block_both_routes(leader.get_host(), follower->get_host());
  }
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(execute_request(session, make_set(Causal, "owner", "lost")).is_ok());
  }
  leader.request_checkpoint();
  run_for(3s);
  const std::int64_t time_ms = leader.get_process().get_wall_time_ms();
  write_value("owner", "missed");
  run_for(3s);
  const std::uint32_t generation = leader.find_replica(first_shard)->get_state().get_generation();
  get_network().end_faults();
  wait_until("the first leader leads again", [&] { return leader.is_serving(first_shard); });
  ASSERT_NE(leader.find_replica(first_shard)->get_state().get_generation(), generation);
  write_value("owner", "after");

  cursors_ = {{first_shard}};
  EXPECT_THAT(read_history({.start_time_ms = time_ms}), ElementsAre("missed", "after"));
}

// The node stamps its catch-up before a quorum has corrected its clocks.
TEST_F(HistoryScenario, SelectsByTimeAtReplicaThatWasSuspendedAlsoAfterRestart) {
  options_.settings.leader_return_delay = 500ms;
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& witness = *get_followers().front();
  SimulatedNode& other = *get_followers().back();
  write_value("owner", "old");
  run_for(2s);
  leader.get_process().suspend_machine();
  run_for(4s);
  const std::int64_t time_ms = witness.get_process().get_wall_time_ms();
  write_value("owner", "missed");
  run_for(2s);
  get_network().block_both_routes(leader.get_host(),
                                  (witness.is_serving(first_shard) ? other : witness).get_host());
  leader.get_process().set_paused(false);
  run_for(2s);
  get_network().end_faults();

  for (const Duration wait : {0s, 0s, 5s, 0s}) {
    wait_until("the first leader leads again", [&] { return leader.is_serving(first_shard); });
    write_value("owner", "after");
    cursors_ = {{first_shard}};
    const std::vector<std::string> values = read_history({.start_time_ms = time_ms});
    ASSERT_FALSE(values.empty());
    EXPECT_EQ(values.front(), "missed");
    run_for(wait);  // After a long wait, only a checkpoint has the correction.
    leader.stop_process(Failure::ProcessCrash);
    leader.start_process();
  }
}

TEST_F(HistoryScenario, ReportsGapOnlyIfStartPrecedesRetention) {
  options_.settings.history_retention = 10s;
  start_cluster();
  write_value("owner", "old");
  const TestSession session = open_session();
  for (int second = 0; second < 15; ++second) {
    ASSERT_TRUE(execute_request(session, Request().increment_field("other", "count", 1)).is_ok());
    run_for(1s);
  }
  write_value("owner", "earlier");
  run_for(100ms);
  const std::int64_t time_ms = wait_for_leader().get_process().get_wall_time_ms();
  write_value("owner", "later");

  EXPECT_THAT(read_history({get_key()}), ElementsAre("gap", "earlier", "later"));
  cursors_ = {{first_shard}};
  EXPECT_THAT(read_history({get_key(), false, time_ms - 14000}),
              ElementsAre("gap", "earlier", "later"));
  cursors_ = {{first_shard}};
  EXPECT_THAT(read_history({get_key(), false, time_ms}), ElementsAre("later"));
}

TEST_F(HistoryScenario, WaitsForMajorityInsteadOfSkippingWhatRebuiltReplicaLacks) {
  options_.settings.leader_return_delay = 500ms;
  options_.settings.retained_wal_bytes = 0;
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  write_value("owner", "before");
  run_for(3s);
  leader.stop_process(Failure::PowerLoss);
  leader.get_storage().wipe_disk();
  leader.start_process();
  wait_until("the first leader leads again", [&] { return leader.is_serving(first_shard); });
  write_value("owner", "after");
  for (SimulatedNode* follower : get_followers()) {
    follower->stop_process(Failure::ProcessCrash);
    cluster_->get_scheduler().schedule_action(1s, [follower] { follower->start_process(); });
  }

  EXPECT_THAT(read_history(), ElementsAre("before", "after"));
}

TEST_F(HistoryScenario, KeepsAtMostHistoryBytes) {
  options_.settings.history_bytes = 128 * kibibyte;
  start_cluster();
  const TestSession session = open_session();
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(
        execute_request(session, make_set(Causal, "save", fmt::format("{:08}{:8000}", index, 0)))
            .is_ok());
    run_for(100ms);
  }
  run_for(2s);

  const std::vector<std::string> values = read_history();

  EXPECT_THAT(values, testing::SizeIs(testing::AllOf(testing::Gt(4), testing::Le(17))));
  EXPECT_EQ(values.front(), "gap");
  EXPECT_EQ(values.back(), "00000049");
}

}  // namespace
}  // namespace tandemkv::simulator
