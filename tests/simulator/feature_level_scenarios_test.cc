// Shards with nodes that report feature level 1, as those of release 0.2 do.

#include <set>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class FeatureLevelScenario : public ScenarioTest {
 protected:
  // An old node takes itself for a new one, so it must not lead a data shard.
  void start_mixed_cluster(bool has_old_member = true) {
    options_.replica_count = 3;
    options_.spare_node_count = 1;
    options_.shard_count = 2;
    start_nodes();
    const Placement& placement = cluster_->get_map().placement;
    old_node_ = placement[0][1] == placement[1][0] ? placement[0][2] : placement[0][1];
    old_nodes_ = has_old_member ? std::set{old_node_, spare_node} : std::set<NodeId>();
    rewrite_messages<Hello>([this](Hello& hello) {
      hello.max_cluster_version = old_level_;
      return old_nodes_.contains(hello.sender);
    });
    filter_messages<VoteRequest>(
        FilterAction::Drop, [this](const Envelope& envelope, const auto& request) {
          return request.shard <= second_shard && envelope.source == &get_old_node().get_host();
        });
    cluster_->check_convergence(20s);
  }

  SimulatedNode& get_old_node() { return cluster_->get_node(old_node_); }

  void upgrade_node(SimulatedNode& node) {
    node.stop_process(Failure::ProcessCrash);
    old_nodes_.erase(node.get_id());
    node.start_process();
  }

  // Returns the leader of the first shard.
  SimulatedNode& replace_old_node() {
    SimulatedNode& leader = wait_for_leader();
    std::vector<NodeId> placement = cluster_->get_map().placement[0];
    std::ranges::replace(placement, old_node_, spare_node);
    cluster_->set_placement(first_shard, placement);
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.set_cluster_map(cluster_->get_map());
    }
    return leader;
  }

  [[nodiscard]] Request make_trade() const {
    return make_set(Consistency::Strong, "item", "1").set_field(get_key(second_shard), "item", "1");
  }

  static constexpr NodeId spare_node{4};
  std::uint32_t old_level_ = 1;
  NodeId old_node_ = NodeId::None;
  std::set<NodeId> old_nodes_;
};

TEST_F(FeatureLevelScenario, AbsentMemberLowersNoSizeLimitOfKeyedRequest) {
  options_.replica_count = 3;
  options_.shard_count = 2;
  start_cluster();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::ProcessCrash);
  }
  cluster_->get_node(NodeId{1}).start_process();
  cluster_->get_node(NodeId{2}).start_process();
  wait_for_leader(first_shard);
  wait_for_leader(second_shard);
  SimulatedClient* const client = open_session().client;
  const TestSession session{client, client->open_unrecorded_session()};
  const std::string value(3 * mebibyte, 'x');
  ASSERT_TRUE(
      execute_request(session, make_set(Consistency::Strong, "save", value, second_shard)).is_ok());
  Request request = make_get(Consistency::Strong, "save", second_shard);
  for (int count = 0; count < 5; ++count) {
    request.set_field(get_key(), "save", value);
  }
  request.set_idempotency_key(fmt::format("{{{}}}", get_key())).set_timeout(10s);

  EXPECT_EQ(execute_request(session, request).status.message, "");
}

TEST_F(FeatureLevelScenario, OldMemberCountsUntilItsRemovalHasCommitted) {
  start_mixed_cluster();
  upgrade_node(cluster_->get_node(spare_node));
  const RaftState& state = replace_old_node().get_raft_state(first_shard);

  wait_until("the view is pending",
             [&] { return state.get_last_view().find_member(old_node_) == nullptr; });
  EXPECT_EQ(state.get_common_feature_level(), 1);
  wait_until("the view has committed", [&] { return !state.has_pending_view(); });
  EXPECT_EQ(state.get_common_feature_level(), get_feature_level());
}

// The member may have been upgraded, and an earlier leader may have heard that.
TEST_F(FeatureLevelScenario, AddsNoOldLearnerBecauseOfMemberThatIsDown) {
  start_mixed_cluster();
  get_old_node().stop_process(Failure::ProcessCrash);
  run_for(2s);
  const RaftState& state = replace_old_node().get_raft_state(first_shard);
  run_for(5s);

  EXPECT_EQ(state.get_last_view().find_member(spare_node), nullptr);
  get_old_node().start_process();
  wait_until("the learner is added",
             [&] { return state.get_last_view().find_member(spare_node) != nullptr; });
}

TEST_F(FeatureLevelScenario, AddsLearnerOfLevel2WhileOnlyMemberOfThatLevelIsDown) {
  old_level_ = 2;
  start_mixed_cluster();
  get_old_node().stop_process(Failure::ProcessCrash);
  run_for(2s);
  const RaftState& state = replace_old_node().get_raft_state(first_shard);

  wait_until("the learner is promoted",
             [&] { return state.get_last_view().has_voter(spare_node); });
}

TEST_F(FeatureLevelScenario, SendsNoEntryToDowngradedMember) {
  start_mixed_cluster(/*has_old_member=*/false);
  write_value("item", "1");
  SimulatedNode& follower = *get_followers().front();
  follower.stop_process(Failure::ProcessCrash);
  ASSERT_TRUE(execute_request(open_session(), make_set(Consistency::Strong, "item", "2")).is_ok());
  const LogIndex index = wait_for_leader().get_raft_state(first_shard).get_commit_index();
  old_nodes_.insert(follower.get_id());
  follower.start_process();
  run_for(3s);

  EXPECT_LT(follower.get_raft_state(first_shard).get_log().get_last_index(), index);
  upgrade_node(follower);
}

TEST_F(FeatureLevelScenario, ReportsNoLevelThatShardHasNotCommitted) {
  start_mixed_cluster();
  const std::vector<SimulatedNode*> followers = get_followers();
  SimulatedNode& follower = *followers[followers[0] == &get_old_node() ? 1 : 0];
  drop_appends(first_shard, {&follower});
  upgrade_node(get_old_node());
  wait_until("the follower has heard of the upgrade", [&] {
    return follower.get_raft_state(first_shard).get_common_feature_level() == get_feature_level();
  });
  const auto info_count =
      count_messages<ShardInfo>([&](const Envelope& envelope, const auto& info) {
        const bool is_from_follower =
            envelope.source == &follower.get_host() && info.shard == first_shard;
        EXPECT_TRUE(!is_from_follower || info.feature_level == 1);
        return is_from_follower;
      });
  open_session();

  EXPECT_GT(*info_count, 0);
  cluster_->end_faults();
}

TEST_F(FeatureLevelScenario, ClientSendsNoParallelPrepareToShardWithOldMember) {
  start_mixed_cluster();
  const auto parallel_count = count_messages<ClientRequest>(
      [](const Envelope&, const auto& request) { return request.is_parallel_prepare(); });

  EXPECT_TRUE(execute_request(open_session(), make_trade()).is_ok());
  EXPECT_EQ(*parallel_count, 0);
}

TEST_F(FeatureLevelScenario, CommitsThroughDeciderIfClientHasWrongLevel) {
  start_mixed_cluster();
  rewrite_messages<ShardInfo>([](ShardInfo& info) {
    info.feature_level = get_feature_level();
    return true;
  });
  const auto parallel_count = count_messages<ClientRequest>(
      [](const Envelope&, const auto& request) { return request.is_parallel_prepare(); });
  const auto acceptance_count =
      count_messages<ClientReply>([&](const Envelope& envelope, const auto& reply) {
        return reply.kind == ReplyKind::Accepted && envelope.source != &get_old_node().get_host();
      });
  const TestSession session = open_session();
  const FilterId filter = drop_appends();
  const PendingReply reply = submit_request(session, make_trade());
  run_for(50ms);
  EXPECT_EQ(*acceptance_count, 0);
  get_network().remove_filter(filter);

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_GT(*parallel_count, 0);
  SimulatedClient* const client = session.client;
  const TestSession keyed_session{client, client->open_unrecorded_session()};
  EXPECT_TRUE(
      execute_request(keyed_session,
                      Request()
                          .set_field(fmt::format("{{{}}}:1", get_key(first_shard)), "item", "1")
                          .set_field(fmt::format("{{{}}}:1", get_key(second_shard)), "item", "1")
                          .set_idempotency_key("order"))
          .is_ok());
  for (const ShardId shard : {first_shard, second_shard}) {
    EXPECT_FALSE(
        wait_for_leader(shard).get_replica(shard).get_leader()->get_latest().has_extensions());
  }
}

}  // namespace
}  // namespace tandemkv::simulator
