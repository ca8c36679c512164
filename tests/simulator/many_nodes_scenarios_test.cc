// H9, V14: costs of the control plane that must not grow with the number of nodes.

#include <algorithm>
#include <vector>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class ManyNodesScenario : public ScenarioTest {
 protected:
  static constexpr std::uint32_t founder_count = 30;

  ManyNodesScenario() {
    options_.extra_founder_count = founder_count - options_.replica_count;
    options_.shard_count = 6;
    options_.zone_count = 5;
    options_.has_admin_service = true;
  }

  std::vector<NodeId> get_members(ShardId shard) {
    return cluster_->get_map().placement[to_integer(shard)];
  }

  void stop_majority(ShardId shard) {
    for (std::size_t index = 0; index < 3; ++index) {
      cluster_->get_node(get_members(shard)[index]).stop_process(Failure::ProcessCrash);
    }
  }

  std::size_t count_client_connections() {
    std::size_t count = 0;
    for (SimulatedNode& node : cluster_->get_nodes()) {
      count += node.get_host().count_client_connections();
    }
    return count;
  }

  // Counts the connections that clients and the nodes' own clients open to nodes outside shard.
  std::shared_ptr<const int> count_outside_connections(ShardId shard) {
    return count_messages<Hello>(
        [members = get_members(shard)](const Envelope&, const Hello& hello) {
          return hello.sender == NodeId::None && std::ranges::count(members, hello.target) == 0;
        });
  }
};

TEST_F(ManyNodesScenario, ClientsFindLeaderAtOnceAfterTheirsHasErasedItsReplica) {
  options_.extra_founder_count = 0;
  options_.spare_node_count = 1;
  options_.has_admin_service = false;
  start_cluster();
  std::vector<TestSession> sessions;
  for (int count = 0; count < 10; ++count) {
    sessions.push_back(open_session());
  }
  SimulatedNode& former_leader = wait_for_leader();
  replace_node(former_leader, cluster_->get_nodes().back());
  wait_until("the replica is erased",
             [&] { return former_leader.get_raft_state(first_shard).is_inactive(); });
  run_for(1s);

  for (const TestSession& session : sessions) {
    const PendingReply reply = submit_request(session, make_get(Consistency::Causal, "name"));
    run_for(10ms);
    EXPECT_TRUE(reply->has_value());
  }
}

TEST_F(ManyNodesScenario, MetadataOutageOpensFewConnectionsAndLeavesNone) {
  start_cluster();
  const ShardId metadata_shard = cluster_->get_config().get_metadata_shard();
  const auto outside_count = count_outside_connections(metadata_shard);

  stop_majority(metadata_shard);
  run_for(10s);
  EXPECT_LE(*outside_count, 4 * founder_count);
  cluster_->end_faults();

  wait_until("each node has only its connection to the metadata leader", [&] {
    run_for(1s);
    return count_client_connections() == founder_count;
  });
}

TEST_F(ManyNodesScenario, ClientsSpreadFewLookupsOutsideUnavailableShardAndKeepItsReplicas) {
  constexpr int client_count = 30;
  options_.has_admin_service = false;
  start_cluster();
  std::vector<TestSession> sessions;
  for (int index = 0; index < client_count; ++index) {
    SimulatedClient& client = cluster_->create_client({});
    sessions.push_back({&client, client.open_session()});
    ASSERT_TRUE(execute_request(sessions.back(), make_set(Consistency::Strong, "a", "1")).is_ok());
  }
  const auto outside_count = count_outside_connections(first_shard);

  stop_majority(first_shard);
  for (const TestSession& session : sessions) {
    submit_request(session, make_get(Consistency::Strong, "a").set_timeout(20s));
  }
  run_for(4s);
  EXPECT_LE(*outside_count, client_count);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (std::ranges::count(get_members(first_shard), node.get_id()) == 0) {
      EXPECT_LE(node.get_host().count_client_connections(), client_count / 4);
    }
  }
  cluster_->end_faults();
  run_for(3s);
  for (const TestSession& session : sessions) {
    ASSERT_TRUE(execute_request(session, make_set(Consistency::Strong, "a", "2")).is_ok());
  }
  run_for(15s);

  EXPECT_EQ(count_client_connections(), client_count * options_.replica_count);
}

TEST_F(ManyNodesScenario, SpreadsLeadersOfNewClusterOverZones) {
  options_.shard_count = 10;
  options_.settings.leader_return_delay = 1s;
  start_cluster();

  wait_until("each zone leads two shards", [&] {
    std::vector<int> counts(options_.zone_count);
    for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
      if (const SimulatedNode* leader = cluster_->find_leader(ShardId{shard})) {
        ++counts[to_integer(leader->get_id()) % options_.zone_count];
      }
    }
    return counts == std::vector<int>(options_.zone_count, 2);
  });
}

TEST_F(ManyNodesScenario, RepairsLostZoneInFewMapVersions) {
  options_.shard_count = 60;
  options_.settings.repair_delay = 2s;
  options_.strong_only_fields = {"*"};  // The reports are causal writes.
  start_cluster();
  const std::uint64_t first_version = cluster_->get_map().version;

  for (std::uint32_t id = 1; id <= founder_count; id += options_.zone_count) {
    cluster_->get_node(NodeId{id}).stop_process(Failure::PowerLoss);
  }
  wait_until("the zone is repaired", [&] {
    return cluster_->get_map().evacuations.size() == founder_count / options_.zone_count &&
           cluster_->get_map().moves.empty();
  });

  EXPECT_EQ(count_replicas(cluster_->get_map(), NodeId{1}), 0);
  EXPECT_LE(cluster_->get_map().version - first_version, options_.shard_count / 3);
}

TEST_F(ManyNodesScenario, IgnoresCompletionFromBeforeTheMove) {
  options_.extra_founder_count = 0;
  options_.spare_node_count = 1;
  start_cluster();
  SimulatedNode& node = cluster_->get_node(NodeId{2});
  const std::uint64_t early_version = cluster_->get_map().version;
  cluster_->get_node(NodeId{6}).stop_process(Failure::PowerLoss);
  node.submit_map_change({.kind = MapChangeKind::DrainNode,
                          .node = NodeId{1},
                          .new_node = make_map_node(cluster_->get_config().nodes.back())});
  wait_until("a move has started", [&] { return !cluster_->get_map().moves.empty(); });
  const ShardId shard = cluster_->get_map().moves.front().shard;

  node.submit_map_change({.kind = MapChangeKind::CompleteMove,
                          .shard = shard,
                          .members = get_members(shard),
                          .map_version = early_version});
  run_for(1s);

  EXPECT_NE(cluster_->get_map().find_move(shard), nullptr);
}

}  // namespace
}  // namespace tandemkv::simulator
