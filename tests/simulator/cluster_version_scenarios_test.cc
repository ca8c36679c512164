// The cluster version (J1, J2). A node of the previous release is simulated by its Hello.

#include <gmock/gmock.h>

#include "tests/simulator/scenario_fixture.h"
#include "worker/succession_planner.h"

namespace tandemkv::simulator {
namespace {

using testing::Each;
using testing::ElementsAre;

class ClusterVersionScenario : public ScenarioTest {
 protected:
  ClusterVersionScenario() {
    options_.replica_count = 3;
    options_.cluster_version = min_cluster_version;
  }

  SimulatedNode& get_node(std::uint32_t id) { return cluster_->get_node(NodeId{id}); }
  const ClusterMap& get_map(std::uint32_t id) { return get_node(id).get_node().get_cluster_map(); }

  std::vector<ClusterVersion> list_versions() {
    std::vector<ClusterVersion> versions;
    for (SimulatedNode& node : cluster_->get_nodes()) {
      if (node.is_running()) {
        versions.push_back(node.get_node().get_cluster_map().cluster_version);
      }
    }
    return versions;
  }

  void wait_for_current_version() {
    wait_until("every node has the version",
               [&] { return std::ranges::min(list_versions()) == current_cluster_version; });
  }

  // From its next start, the node's links name the previous release while is_node_old_ is set.
  void simulate_old_node(NodeId node) {
    rewrite_messages<Hello>([=, this](Hello& hello) {
      return is_node_old_ && hello.sender == node &&
             std::exchange(hello.max_cluster_version, min_cluster_version) != min_cluster_version;
    });
  }

  bool is_node_old_ = true;
};

TEST_F(ClusterVersionScenario, RisesOnceEveryNodeHasReportedIt) {
  options_.has_admin_service = true;
  start_nodes();
  wait_until("the node has joined", [&] { return get_node(3).get_node().has_cluster(); });
  get_node(3).stop_process(Failure::ProcessCrash);
  run_for(5s);
  EXPECT_THAT(list_versions(), Each(min_cluster_version));
  EXPECT_THAT(get_map(1).list_outdated_nodes(), ElementsAre(NodeId{3}));

  get_node(3).start_process();
  wait_for_current_version();
}

TEST_F(ClusterVersionScenario, SurvivesRestartAndLaterMapWithoutIt) {
  start_cluster();
  ClusterMap old_map = cluster_->get_map();
  cluster_->raise_cluster_version();
  wait_for_current_version();
  run_for(1s);
  get_node(2).stop_process(Failure::PowerLoss);
  get_node(3).stop_process(Failure::PowerLoss);
  get_node(1).stop_process(Failure::PowerLoss);
  get_node(1).start_process();
  run_for(100ms);
  EXPECT_THAT(list_versions(), ElementsAre(current_cluster_version));

  old_map.version += 2;
  get_node(1).set_cluster_map(old_map);
  wait_until("the node has the map", [&] { return get_map(1).version == old_map.version; });
  EXPECT_THAT(list_versions(), ElementsAre(current_cluster_version));
}

TEST_F(ClusterVersionScenario, ReachesPeersAndIdleClientsWithoutLookup) {
  start_cluster();
  const TestSession session = open_session();
  EXPECT_FALSE(session.client->get_core().has_cluster_version(current_cluster_version));
  ClusterMap map = cluster_->get_map();
  ++map.version;
  map.cluster_version = current_cluster_version;
  get_node(1).set_cluster_map(map);
  run_for(50ms);

  EXPECT_THAT(list_versions(), Each(current_cluster_version));
  EXPECT_TRUE(session.client->get_core().has_cluster_version(current_cluster_version));

  run_for(1s);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
  }
  get_node(2).start_process();
  run_for(100ms);
  EXPECT_THAT(list_versions(), ElementsAre(current_cluster_version));
}

// As when a node that has reported the version is reinstalled with the previous release.
TEST_F(ClusterVersionScenario, NodeOfPreviousReleaseGetsNoEntryAfterRise) {
  start_cluster();
  SimulatedNode& follower = *get_followers().front();
  follower.stop_process(Failure::ProcessCrash);
  simulate_old_node(follower.get_id());
  follower.start_process();
  write_value("item", "1");
  cluster_->raise_cluster_version();
  wait_for_current_version();
  ASSERT_TRUE(execute_request(open_session(), make_set(Consistency::Strong, "item", "2")).is_ok());
  run_for(3s);

  EXPECT_LT(follower.get_raft_state(first_shard).get_log().get_last_index(),
            wait_for_leader().get_raft_state(first_shard).get_commit_index());
  is_node_old_ = false;
}

TEST_F(ClusterVersionScenario, EmptyNodeOfPreviousReleaseCannotJoin) {
  options_.cluster_version = current_cluster_version;
  start_cluster();
  SimulatedNode& node = *get_followers().front();
  node.stop_process(Failure::PowerLoss);
  node.get_storage().wipe_disk();
  rewrite_messages<Hello>([this](Hello& hello) {
    hello.max_cluster_version = min_cluster_version;
    return is_node_old_ && hello.sender == NodeId::None && hello.placement_hash != 0;
  });
  node.start_process();
  run_for(3s);
  EXPECT_FALSE(node.get_node().has_cluster());

  is_node_old_ = false;
  wait_until("the node has joined", [&] { return node.get_node().has_cluster(); });
}

TEST_F(ClusterVersionScenario, RefusesClientOfEarlierRelease) {
  start_cluster();
  rewrite_messages<Hello>([this](Hello& hello) {
    hello.max_cluster_version = min_cluster_version - 1;
    return is_node_old_ && hello.sender == NodeId::None;
  });
  SimulatedClient& client = cluster_->create_client({});
  const Reply reply = execute_request({&client, client.open_unrecorded_session()},
                                      make_get(Consistency::Strong, "item"));

  EXPECT_EQ(reply.status.code, ErrorCode::InvalidArgument);
  EXPECT_THAT(reply.status.message, testing::HasSubstr("supports only 3; upgrade that program"));
  is_node_old_ = false;
}

TEST_F(ClusterVersionScenario, ClientRefusesNodeOfEarlierRelease) {
  start_cluster();
  rewrite_messages<ShardInfo>([this](ShardInfo& info) {
    info.cluster_version = min_cluster_version - 1;
    return is_node_old_;
  });
  SimulatedClient& client = cluster_->create_client({});
  const Reply reply = execute_request({&client, client.open_unrecorded_session()},
                                      make_get(Consistency::Strong, "item"));

  EXPECT_THAT(reply.status.message, testing::HasSubstr("is below cluster version 4"));
  is_node_old_ = false;
}

TEST_F(ClusterVersionScenario, SendsNoOrderOfSuccessionBeforeRise) {
  start_cluster();
  const auto notice_count =
      count_messages<SuccessionNotice>([](const Envelope&, const auto&) { return true; });
  get_followers().front()->stop_process(Failure::ProcessCrash);
  run_for(5s);
  EXPECT_EQ(*notice_count, 0);

  cluster_->raise_cluster_version();
  wait_until("the leader announces its successors", [&] { return *notice_count > 0; });
}

// No running node has ever heard from the first one.
class AbsentMemberScenario : public ScenarioTest {
 protected:
  void start_without_one_member() {
    options_.shard_count = 2;
    start_cluster();
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.stop_process(Failure::ProcessCrash);
    }
    for (std::size_t index = 1; index < cluster_->get_nodes().size(); ++index) {
      cluster_->get_nodes()[index].start_process();
    }
    wait_for_leader(first_shard);
    wait_for_leader(second_shard);
    run_for(2s);
  }
};

TEST_F(AbsentMemberScenario, StrongWriteTakesFastPath) {
  start_without_one_member();
  const TestSession session = open_session();
  drop_appends();

  EXPECT_TRUE(execute_request(session, make_set(Consistency::Strong, "item", "1")).used_fast_path);
}

TEST_F(AbsentMemberScenario, TransactionCommitsInParallel) {
  start_without_one_member();
  const TestSession session = open_session();
  const auto decider_count = count_requests(RequestKind::StrongWrite);

  EXPECT_TRUE(execute_request(session, make_set(Consistency::Strong, "item", "1")
                                           .set_field(get_key(second_shard), "item", "1"))
                  .is_ok());
  EXPECT_EQ(*decider_count, 0);
}

TEST_F(AbsentMemberScenario, KeyedRequestHasItsFullSizeLimit) {
  start_without_one_member();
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

}  // namespace
}  // namespace tandemkv::simulator
