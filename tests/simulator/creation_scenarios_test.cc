// N1, N2: when empty nodes create a cluster, and when they must not.

#include <absl/algorithm/container.h>

#include "cluster/initial_map.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class CreationScenario : public ScenarioTest {
 protected:
  CreationScenario() { options_.replica_count = 3; }

  std::vector<SimulatedNode*> get_founders(ShardId shard) {
    const ClusterMap initial_map = make_initial_map(cluster_->get_config());
    std::vector<SimulatedNode*> founders;
    for (const NodeId node : initial_map.placement[to_integer(shard)]) {
      founders.push_back(&cluster_->get_node(node));
    }
    return founders;
  }

  // Writes "owner", moves the first shard's founders to spare nodes, stops them and wipes them.
  std::vector<SimulatedNode*> remove_founders() {
    options_.has_admin_service = true;
    options_.spare_node_count = 3;
    start_cluster();
    write_value("owner", "player:42");
    std::vector<SimulatedNode*> founders = get_founders(first_shard);
    auto spare = cluster_->get_config().nodes.rbegin();
    for (SimulatedNode* founder : founders) {
      founder->submit_map_change({.kind = MapChangeKind::DrainNode,
                                  .node = founder->get_id(),
                                  .new_node = make_map_node(*spare++)});
      wait_until("the replica is erased", [&] {
        return founder->find_replica(first_shard)->get_raft_state().is_inactive();
      });
      cluster_->check_convergence(20s);
    }
    for (SimulatedNode* founder : founders) {
      founder->stop_process(Failure::PowerLoss);
      founder->get_storage().wipe_disk();
    }
    run_for(10s);
    return founders;
  }

  // Starts the founders, which reach only each other.
  void expect_no_second_copy(const std::vector<SimulatedNode*>& founders) {
    for (const SimulatedNode& node : cluster_->get_nodes()) {
      for (const SimulatedNode* founder : founders) {
        if (!absl::c_linear_search(founders, &node)) {
          get_network().block_both_routes(founder->get_host(), node.get_host());
        }
      }
    }
    for (SimulatedNode* founder : founders) {
      founder->start_process();
    }
    run_for(5ms);
    cluster_->create_cluster();
    run_for(10s);
    for (const SimulatedNode* founder : founders) {
      EXPECT_EQ(founder->get_raft_state(first_shard).get_trust(), Trust::Excluded);
    }
    get_network().end_faults();
    EXPECT_EQ(read_value("owner"), "player:42");
  }

  // Returns when only the first founder has joined, and keeps the others from joining.
  void interrupt_creation() {
    start_nodes();
    filter_messages<IdentityReply>(FilterAction::Drop,
                                   [](const auto&, const auto&) { return true; });
    run_for(100ms);
    for (const SimulatedNode& node : cluster_->get_nodes()) {
      ASSERT_EQ(node.get_node().has_cluster(), node.get_id() == NodeId{1});
    }
  }

  static void wipe_disk(SimulatedNode& node) {
    node.stop_process(Failure::PowerLoss);
    node.get_storage().wipe_disk();
    node.start_process();
  }

  static void corrupt_disk(SimulatedNode& node) {
    node.stop_process(Failure::PowerLoss);
    node.get_storage().corrupt_store();
    node.start_process();
  }
};

TEST_F(CreationScenario, DoesNotRecreateDataShardWhoseWipedFoundersReachOnlyEachOther) {
  options_.extra_founder_count = 3;
  const auto founders = remove_founders();
  ASSERT_FALSE(absl::c_is_permutation(founders, get_founders(ShardId{1})));
  expect_no_second_copy(founders);
}

TEST_F(CreationScenario, DoesNotRecreateClusterWhoseFoundersWereAllRemovedAndWiped) {
  const auto founders = remove_founders();
  expect_no_second_copy(founders);
}

TEST_F(CreationScenario, CreatesShardAlthoughDiskIsCorruptedBeforeCreation) {
  start_nodes();
  const auto founders = get_founders(first_shard);
  founders[0]->stop_process(Failure::PowerLoss);
  run_for(1s);
  corrupt_disk(*founders[1]);
  run_for(1s);
  ASSERT_FALSE(founders[1]->get_node().has_cluster());
  founders[0]->start_process();

  write_value("owner", "player:42");
}

TEST_F(CreationScenario, SurvivesWipeOfOneFounderWhileAnotherIsNotCreated) {
  interrupt_creation();
  wipe_disk(cluster_->get_node(NodeId{2}));
  cluster_->get_node(NodeId{3}).stop_process(Failure::ProcessCrash);
  cluster_->end_faults();

  write_value("owner", "player:42");
}

TEST_F(CreationScenario, CompletesAfterPowerLossOfAllNodes) {
  interrupt_creation();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
  }
  cluster_->end_faults();

  write_value("owner", "player:42");
}

TEST_F(CreationScenario, StartsAgainAfterWipeOfTheOnlyMember) {
  interrupt_creation();
  wipe_disk(cluster_->get_node(NodeId{1}));
  cluster_->end_faults();

  write_value("owner", "player:42");
}

TEST_F(CreationScenario, DoesNotCreateShardOnDamagedMajority) {
  start_cluster();
  write_value("owner", "player:42");
  const std::array nodes = {&cluster_->get_node(NodeId{1}), &cluster_->get_node(NodeId{2})};
  nodes[1]->stop_process(Failure::PowerLoss);
  const auto image = nodes[1]->get_storage().copy_disk();
  for (SimulatedNode* node : nodes) {
    corrupt_disk(*node);
  }
  run_for(1s);
  cluster_->create_cluster();
  run_for(5s);
  for (const SimulatedNode* node : nodes) {
    EXPECT_EQ(node->get_raft_state(first_shard).get_trust(), Trust::Excluded);
  }
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);

  nodes[1]->stop_process(Failure::PowerLoss);
  nodes[1]->get_storage().restore_disk(*image);
  nodes[1]->start_process();
  // With a rebooted disk and an excluded voter, the shard waits for an operator (V2).
  for (Replica* replica : nodes[1]->get_node().get_replicas()) {
    replica->get_raft().vouch_for_disk();
  }
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(CreationScenario, DoesNotVerifyCopyOfFoundingDiskFromBeforeCreation) {
  interrupt_creation();
  SimulatedNode& node = cluster_->get_node(NodeId{2});
  const auto image = node.get_storage().copy_disk();
  cluster_->end_faults();
  cluster_->check_convergence(20s);
  cluster_->get_node(NodeId{3}).stop_process(Failure::ProcessCrash);
  write_value("owner", "player:42");
  cluster_->get_node(NodeId{1}).stop_process(Failure::ProcessCrash);
  node.stop_process(Failure::PowerLoss);
  node.get_storage().restore_disk(*image);
  // A vote request would revoke a verification too (V10).
  const FilterId filter = filter_messages<VoteRequest>(
      FilterAction::Drop, [](const Envelope&, const VoteRequest&) { return true; });
  node.start_process();
  cluster_->get_node(NodeId{3}).start_process();
  wait_until("the copy has joined", [&] { return node.get_node().has_cluster(); });
  EXPECT_NE(node.get_raft_state(first_shard).get_trust(), Trust::Verified);
  get_network().remove_filter(filter);
  run_for(5s);

  ASSERT_TRUE(node.get_node().has_cluster());
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);
  cluster_->end_faults();
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(CreationScenario, KeepsSoleReplicaWhenItsWipedFounderReturnsDuringPartition) {
  options_.replica_count = 1;
  options_.settings.trust_disks_after_reboot = true;  // Or else V2 alone would stop it.
  options_.spare_node_count = 1;
  start_cluster();
  write_value("owner", "player:42");
  SimulatedNode& founder = cluster_->get_node(NodeId{1});
  SimulatedNode& spare = cluster_->get_node(NodeId{2});
  replace_node(founder, spare);
  wipe_disk(founder);
  wait_until("the founder has joined", [&] { return founder.get_node().has_cluster(); });
  get_network().block_both_routes(founder.get_host(), spare.get_host());
  cluster_->set_placement(first_shard, {founder.get_id()});
  founder.set_cluster_map(cluster_->get_map());
  run_for(3s);
  EXPECT_FALSE(founder.is_leader(first_shard));

  cluster_->end_faults();
  wait_until("the founder leads", [&] { return founder.is_serving(first_shard); });
  EXPECT_EQ(read_value("owner"), "player:42");
}

}  // namespace
}  // namespace tandemkv::simulator
