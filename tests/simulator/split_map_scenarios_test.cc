// SP1, SP2 and SP6: splits that the cluster map starts and cancels.

#include <absl/algorithm/container.h>

#include "simulator/environment/instrumentation_registry.h"
#include "tests/simulator/scenario_fixture.h"
#include "worker/shard_splitter.h"

namespace tandemkv::simulator {
namespace {

class SplitMapScenario : public ScenarioTest {
 protected:
  static constexpr ShardId child_shard{2};

  SplitMapScenario() { options_.has_admin_service = true; }

  // The record of get_key() is the first of the child.
  void start_with_record() {
    start_cluster();
    write_value("owner", "player");
  }
  void request_split(SimulatedNode& node) {
    node.submit_map_change({.kind = MapChangeKind::SplitShard,
                            .shard = first_shard,
                            .first_hash = get_key_hash(get_key())});
    wait_until("the map has the intent", [&] { return cluster_->get_map().split.is_set(); });
  }
  void request_cancellation(SimulatedNode& node) {
    node.submit_map_change(
        {.kind = MapChangeKind::CancelSplit, .first_hash = get_key_hash(get_key())});
    wait_until("the intent is cancelled", [&] { return cluster_->get_map().split.is_cancelled; });
  }
  // Returns true if the split has happened.
  bool wait_for_outcome() {
    wait_until("the intent has ended", [&] { return !cluster_->get_map().split.is_set(); });
    return !cluster_->get_map().split_hashes.empty();
  }
  FilterId drop_rounds() {
    return filter_messages<SplitRound>(FilterAction::Drop,
                                       [](const Envelope&, const auto&) { return true; });
  }
  FilterId drop_requests(const SimulatedNode& node) {
    return filter_messages<ClientRequest>(
        FilterAction::Drop,
        [&](const Envelope& envelope, const auto&) { return envelope.source == &node.get_host(); });
  }
  // Loses the split entry and all later ones on their way to node.
  FilterId drop_split_entry(const SimulatedNode& node) {
    return filter_messages<Append>(FilterAction::Drop, [&](const Envelope& envelope,
                                                           const Append& append) {
      const SimulatedNode* const leader = cluster_->find_leader(first_shard);
      return append.shard == first_shard && envelope.destination == &node.get_host() &&
             (leader == nullptr ||
              leader->find_replica(first_shard)->get_leader()->get_latest().get_split().index != 0);
    });
  }
  // Writes a record that stays in the parent until the leader's log is trimmed past the split.
  void trim_parent_log() {
    const TestSession session = open_session();
    std::string key = "lower";
    while (get_key_hash(key) >= get_key_hash(get_key())) {
      key += 'x';
    }
    for (int count = 0; count < 5; ++count) {
      ASSERT_TRUE(execute_request(session, Request().increment_field(key, "count", 1)).is_ok());
      run_for(50ms);
    }
    ASSERT_GT(wait_for_leader().get_raft_state(first_shard).get_log().get_base_index(),
              wait_for_leader().get_state(first_shard).get_committed().get_split().index);
  }
  void wait_for_split_commit() {
    const ShardState& state = wait_for_leader().get_state(first_shard);
    wait_until("the split has committed",
               [&] { return state.get_committed().get_split().index != 0; });
  }
};

TEST_F(SplitMapScenario, MapGetsChildOnTheNodesOfItsParent) {
  options_.spare_node_count = 1;
  start_with_record();
  run_for(10s);  // No replica has answered recently, except to the leader's contacts.
  request_split(*get_followers().front());

  ASSERT_TRUE(wait_for_outcome());
  const ClusterMap& map = cluster_->get_map();
  EXPECT_TRUE(has_same_members(map.placement.at(to_integer(child_shard)), map.placement.front()));
  EXPECT_NE(map.placement[to_integer(child_shard)].front(), map.placement.front().front());
  wait_until("a node without a replica has the child in its table", [&] {
    return cluster_->get_nodes().back().get_node().get_shard_table().has_shard(child_shard);
  });
  EXPECT_EQ(read_value("owner"), "player");
}

// A tick of the timers, or the write-back of another shard, would each take longer.
TEST_F(SplitMapScenario, ChildServesWithoutCheckpointOrTimer) {
  options_.settings.tick_interval = 50ms;
  start_with_record();
  SimulatedNode& leader = wait_for_leader();
  const std::uint64_t checkpoint_count = leader.get_counters().checkpoints;
  request_split(leader);
  wait_for_split_commit();
  const Instant commit_time = cluster_->get_scheduler().get_time();

  EXPECT_EQ(&wait_for_leader(child_shard), &leader);
  EXPECT_LT(cluster_->get_scheduler().get_time() - commit_time, 20ms);
  EXPECT_EQ(leader.get_counters().checkpoints, checkpoint_count);
}

TEST_F(SplitMapScenario, SplitWaitsForEveryMemberUntilItIsCancelled) {
  start_with_record();
  SimulatedNode& leader = wait_for_leader();
  get_followers().front()->stop_process(Failure::ProcessCrash);
  request_split(leader);
  run_for(5s);
  EXPECT_EQ(leader.get_state(first_shard).get_committed().get_split().index, 0);
  request_cancellation(leader);

  EXPECT_FALSE(wait_for_outcome());
  wait_until("no node has the intent", [&] {
    return absl::c_none_of(cluster_->get_nodes(), [](const SimulatedNode& node) {
      return node.is_running() && node.get_node().get_cluster_map().split.is_set();
    });
  });
}

TEST_F(SplitMapScenario, RepairCancelsSplit) {
  options_.extra_founder_count = 1;
  options_.settings.repair_delay = 2s;
  start_with_record();
  SimulatedNode& follower = *get_followers().front();
  follower.stop_process(Failure::PowerLoss);
  request_split(wait_for_leader());

  EXPECT_FALSE(wait_for_outcome());
  wait_until("the replicas of the lost node have moved",
             [&] { return count_replicas(cluster_->get_map(), follower.get_id()) == 0; });
}

TEST_F(SplitMapScenario, CancellationAfterTheEntryCompletesTheSplit) {
  start_with_record();
  SimulatedNode& leader = wait_for_leader();
  const FilterId filter = drop_appends(child_shard);
  request_split(leader);
  wait_for_split_commit();
  request_cancellation(leader);
  run_for(1s);
  EXPECT_TRUE(cluster_->get_map().split.is_set());
  get_network().remove_filter(filter);

  EXPECT_TRUE(wait_for_outcome());
}

TEST_F(SplitMapScenario, LeaderThatCannotReadMapIgnoresItsOldIntent) {
  start_with_record();
  SimulatedNode& leader = wait_for_leader();
  std::vector<SimulatedNode*> followers = get_followers();
  std::erase(followers, &wait_for_leader(cluster_->get_config().get_metadata_shard()));
  SimulatedNode& successor = *followers.front();
  const FilterId filter = drop_rounds();
  request_split(successor);
  drop_requests(successor);
  request_cancellation(leader);
  ASSERT_FALSE(wait_for_outcome());
  get_network().remove_filter(filter);
  leader.get_process().post_event([&] {
    leader.find_replica(first_shard)->get_raft_leader()->transfer_leadership(successor.get_id());
  });
  run_for(3s);

  ASSERT_TRUE(successor.is_serving(first_shard));
  ASSERT_TRUE(successor.get_node().get_cluster_map().split.is_set());
  EXPECT_EQ(successor.get_state(first_shard).get_committed().get_split().index, 0);
}

TEST_F(SplitMapScenario, DeposedLeaderDoesNotEndCancelledIntent) {
  start_with_record();
  SimulatedNode& deposed_leader = wait_for_leader();
  SimulatedNode& successor = *get_followers()[1];
  const FilterId round_filter = drop_rounds();
  request_split(successor);
  restrict_elections(&successor);
  get_network().add_filter([&](const Envelope& envelope) {
    const auto is_of_first_shard = [](const auto& message) {
      return message && message->shard == first_shard;
    };
    const bool is_lost = (envelope.source == &deposed_leader.get_host() ||
                          envelope.destination == &deposed_leader.get_host()) &&
                         (is_of_first_shard(envelope.decode_message<Append>()) ||
                          is_of_first_shard(envelope.decode_message<VoteRequest>()));
    return is_lost ? FilterAction::Drop : FilterAction::Deliver;
  });
  wait_until("another leader serves", [&] { return successor.is_serving(first_shard); });
  drop_requests(successor);
  // SP2 would wait for the deposed leader, but a partition can also begin after the rounds.
  successor.get_process().post_event([&] {
    EXPECT_TRUE(successor.find_replica(first_shard)
                    ->get_leader()
                    ->append_split(get_key_hash(get_key()))
                    .is_ok());
  });
  wait_for_split_commit();
  get_network().remove_filter(round_filter);
  request_cancellation(deposed_leader);
  run_for(3s);

  ASSERT_TRUE(deposed_leader.is_serving(first_shard));
  EXPECT_TRUE(cluster_->get_map().split.is_set());
}

TEST_F(SplitMapScenario, FollowerThatLearnsSplitFromMapWaitsForTheEntry) {
  start_with_record();
  SimulatedNode& follower = *get_followers().front();
  const FilterId filter = drop_split_entry(follower);
  request_split(wait_for_leader());
  ASSERT_TRUE(wait_for_outcome());
  run_for(2s);
  EXPECT_TRUE(follower.get_node().get_shard_table().has_shard(child_shard));
  EXPECT_EQ(follower.find_replica(child_shard), nullptr);
  get_network().remove_filter(filter);
  cluster_->check_convergence(20s);

  EXPECT_EQ(follower.get_counters().installed_snapshots, 0);
}

class SplitSnapshotScenario : public SplitMapScenario {
 protected:
  SplitSnapshotScenario() {
    options_.replica_count = 3;
    options_.settings.retained_log_bytes = 1;
    options_.settings.retained_wal_bytes = 0;
    options_.settings.history_bytes = 0;
    options_.settings.checkpoint_interval = 100ms;
    start_with_record();
  }
};

// Its upper cells may be the only second copy of the child.
TEST_F(SplitSnapshotScenario, FollowerCreatesChildFromItsLogBeforeItInstallsSnapshot) {
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  const LogIndex split_index = leader.get_raft_state(first_shard).get_log().get_last_index() + 1;
  const FilterId filter = filter_messages<Append>(
      FilterAction::Drop, [&](const Envelope& envelope, const Append& append) {
        return envelope.destination == &follower.get_host() && append.shard == first_shard &&
               append.commit_index >= split_index;
      });
  request_split(leader);
  ASSERT_TRUE(wait_for_outcome());
  trim_parent_log();
  ASSERT_EQ(follower.get_raft_state(first_shard).get_log().get_last_index(), split_index);
  ASSERT_EQ(follower.find_replica(child_shard), nullptr);
  drop_appends(child_shard, {&follower});
  get_network().remove_filter(filter);
  // A probe that matches the follower's log would tell it of the commit, but is not guaranteed.
  rewrite_messages<Append>([split_index](Append& append) {
    return append.shard == first_shard && append.run.previous.index <= split_index &&
           std::exchange(append.commit_index, split_index - 1) >= split_index;
  });
  wait_until("the follower has installed a snapshot",
             [&] { return follower.get_state(first_shard).get_applied_index() > split_index; });

  EXPECT_GT(follower.get_counters().installed_snapshots, 0);
  EXPECT_EQ(follower.get_state(child_shard).get_applied_index(), split_index);
}

TEST_F(SplitSnapshotScenario, FollowerThatSkipsSplitEntryStillVotesInChild) {
  SimulatedNode& leader = wait_for_leader();
  const std::vector<SimulatedNode*> followers = get_followers();
  const FilterId parent_filter = drop_split_entry(*followers[0]);
  const FilterId child_filter = drop_appends(child_shard, {followers[0]});
  request_split(leader);
  ASSERT_TRUE(wait_for_outcome());
  trim_parent_log();
  get_network().remove_filter(parent_filter);
  wait_until("the follower has installed a snapshot", [&] {
    return followers[0]->get_state(first_shard).get_committed().get_split().index != 0;
  });
  followers[1]->stop_process(Failure::PowerLoss);
  leader.stop_process(Failure::ProcessCrash);
  leader.start_process();
  get_network().remove_filter(child_filter);

  wait_for_leader(child_shard);
  EXPECT_EQ(read_value("owner"), "player");
}

TEST_F(SplitMapScenario, FollowerThatIsErasedWithoutSplitEntryStillVotesInChild) {
  options_.replica_count = 3;
  options_.spare_node_count = 1;
  start_with_record();
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  drop_split_entry(follower);
  drop_appends(child_shard, {&follower});
  request_split(leader);
  ASSERT_TRUE(wait_for_outcome());
  // The child's move cannot begin without its view.
  drop_appends(child_shard);
  leader.submit_map_change({.kind = MapChangeKind::DrainNode,
                            .node = follower.get_id(),
                            .new_node = make_map_node(cluster_->get_config().nodes.back())});
  wait_until("the follower has erased the parent",
             [&] { return follower.get_raft_state(first_shard).is_inactive(); });

  ASSERT_TRUE(leader.get_raft_state(child_shard).get_committed_view().has_voter(follower.get_id()));
  ASSERT_NE(follower.find_replica(child_shard), nullptr);
  EXPECT_EQ(follower.get_raft_state(child_shard).get_trust(), Trust::Verified);
}

class SplitStepScenario : public SplitMapScenario,
                          public testing::WithParamInterface<std::tuple<const char*, bool>> {};

// The parameters are the step, and whether all nodes lose power or only the one that has taken it.
TEST_P(SplitStepScenario, CompletesAfterPowerLoss) {
  const auto [branch_name, affects_all_nodes] = GetParam();
  options_.has_table_store = true;
  start_with_record();
  const InstrumentationPoint& point = get_instrumentation_point(branch_name);
  const std::uint64_t execution_count = point.execution_count;
  SimulatedNode* step_node = nullptr;
  cluster_->set_iteration_observer([&](SimulatedNode& node) {
    step_node =
        step_node == nullptr && point.execution_count != execution_count ? &node : step_node;
  });
  const bool is_cancelled = std::string_view(branch_name).starts_with("SP1_cancellation");
  if (is_cancelled) {
    drop_rounds();
  }
  request_split(wait_for_leader());
  if (is_cancelled) {
    request_cancellation(wait_for_leader());
  }
  wait_until("a node has taken the step", [&] { return step_node != nullptr; });
  cluster_->set_iteration_observer(nullptr);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (affects_all_nodes || &node == step_node) {
      node.stop_process(Failure::PowerLoss);
    }
  }
  run_for(10ms);
  cluster_->end_faults();

  EXPECT_EQ(wait_for_outcome(), !is_cancelled);
  cluster_->check_convergence(20s);
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    EXPECT_EQ(node.get_counters().installed_snapshots, 0);
  }
  EXPECT_EQ(read_value("owner"), "player");
}

INSTANTIATE_TEST_SUITE_P(
    Steps, SplitStepScenario,
    testing::Combine(testing::Values("SP2_write_back_started", "SP1_split_appended",
                                     "SP3_split_applied", "SP5_write_back_started",
                                     "SP5_child_submitted", "SP5_child_created",
                                     "SP7_vote_request_held", "SP1_split_reported",
                                     "SP1_cancellation_started", "SP1_cancellation_reported"),
                     testing::Bool()),
    [](const auto& step) {
      return fmt::format("{}_{}", std::get<0>(step.param),
                         std::get<1>(step.param) ? "all_nodes" : "one_node");
    });

}  // namespace
}  // namespace tandemkv::simulator
