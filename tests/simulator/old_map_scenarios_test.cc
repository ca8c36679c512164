// V8, V9: replicas whose cluster map and view disagree.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class OldMapScenario : public ScenarioTest {
 protected:
  OldMapScenario() { options_.spare_node_count = 1; }

  SimulatedNode& get_spare_node() { return cluster_->get_nodes().back(); }

  void reboot_all_nodes() {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.stop_process(Failure::PowerLoss);
    }
    get_network().end_faults();
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.start_process();
    }
  }
};

TEST_F(OldMapScenario, LeaderThatCannotReadMapKeepsCompletedMove) {
  options_.has_admin_service = true;
  start_cluster();
  write_value("owner", "player");
  SimulatedNode& leader = wait_for_leader();
  std::vector<SimulatedNode*> followers = get_followers();
  std::erase(followers, &wait_for_leader(cluster_->get_config().get_metadata_shard()));
  const SimulatedNode& successor = *followers[0];
  const SimulatedNode& source = *followers[1];
  filter_messages<ClientRequest>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
    return envelope.source == &successor.get_host();
  });
  leader.submit_map_change({.kind = MapChangeKind::DrainNode,
                            .node = source.get_id(),
                            .new_node = make_map_node(cluster_->get_config().nodes.back())});
  wait_until("the moves are complete",
             [&] { return count_replicas(cluster_->get_map(), source.get_id()) == 0; });
  restrict_elections(&successor);
  leader.stop_process(Failure::ProcessCrash);
  run_for(5s);
  ASSERT_TRUE(successor.is_serving(first_shard));
  ASSERT_TRUE(successor.get_raft_state(first_shard).is_placed(source.get_id()));

  const View& view = successor.get_raft_state(first_shard).get_last_view();
  EXPECT_EQ(view.find_member(source.get_id()), nullptr);
  EXPECT_TRUE(view.has_voter(get_spare_node().get_id()));
  reboot_all_nodes();
  EXPECT_EQ(read_value("owner"), "player");
}

TEST_F(OldMapScenario, ElectsLeaderAfterRebootIfCompletedMoveWasCancelled) {
  start_cluster();
  write_value("owner", "player");
  const std::vector<NodeId> placement = cluster_->get_map().placement.front();
  replace_node(*get_followers()[0], get_spare_node());
  cluster_->set_placement(first_shard, placement);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
  }
  cluster_->complete_moves();

  reboot_all_nodes();
  wait_for_leader();
  EXPECT_EQ(read_value("owner"), "player");
}

}  // namespace
}  // namespace tandemkv::simulator
