// V3: when the founders of a shard create it, and when they must not.

#include <absl/algorithm/container.h>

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
      wait_until("the replica is erased",
                 [&] { return founder->find_replica(first_shard)->is_dormant(); });
      cluster_->check_convergence(20s);
    }
    for (SimulatedNode* founder : founders) {
      founder->stop_process(Failure::PowerLoss);
      founder->get_storage().wipe_disk();
    }
    run_for(10s);
    return founders;
  }

  void expect_no_second_copy(const std::vector<SimulatedNode*>& founders) {
    for (SimulatedNode* founder : founders) {
      founder->start_process();
    }
    run_for(10s);
    for (const SimulatedNode* founder : founders) {
      EXPECT_EQ(founder->get_state(first_shard).get_trust(), Trust::Excluded);
    }
    get_network().end_faults();
    EXPECT_EQ(read_value("owner"), "player:42");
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
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    for (const SimulatedNode* founder : founders) {
      if (!absl::c_linear_search(founders, &node)) {
        get_network().block_both_routes(founder->get_host(), node.get_host());
      }
    }
  }
  expect_no_second_copy(founders);
}

TEST_F(CreationScenario, DoesNotRecreateClusterWhoseFoundersWereAllRemovedAndWiped) {
  const auto founders = remove_founders();
  // As with a configuration that lists only the founders, they cannot read the current map.
  filter_messages<ClientRequest>(FilterAction::Drop, [=](const Envelope& envelope, const auto&) {
    return absl::c_any_of(founders,
                          [&](auto* node) { return envelope.source == &node->get_host(); });
  });
  // The first 300 ms of the founders' uptime pass without a frame from the current nodes.
  const Instant end_time = cluster_->get_scheduler().get_time() + 300ms;
  filter_messages<ShardSignal>(
      FilterAction::Drop, [this, end_time](const Envelope&, const ShardSignal& signal) {
        return signal.term != Term::None && cluster_->get_scheduler().get_time() < end_time;
      });
  expect_no_second_copy(founders);
}

TEST_F(CreationScenario, CreatesShardAlthoughDiskIsCorruptedBeforeCreation) {
  start_nodes();
  const auto founders = get_founders(first_shard);
  founders[0]->stop_process(Failure::PowerLoss);
  run_for(1s);
  corrupt_disk(*founders[1]);
  run_for(1s);
  ASSERT_TRUE(founders[1]->get_state(first_shard).get_hard_state().is_damaged);
  founders[0]->start_process();

  write_value("owner", "player:42");
}

TEST_F(CreationScenario, SurvivesWipeOfOneFounderWhileAnotherIsNotCreated) {
  start_nodes();
  const auto founders = get_founders(first_shard);
  filter_messages<ShardSignal>(FilterAction::Drop,
                               [=](const Envelope& envelope, const ShardSignal& signal) {
                                 return signal.kind == SignalKind::ReportTerm &&
                                        envelope.destination == &founders[0]->get_host();
                               });
  drop_appends();
  run_for(2s);
  ASSERT_EQ(founders[0]->get_state(first_shard).get_trust(), Trust::Excluded);
  ASSERT_EQ(founders[1]->get_state(first_shard).get_trust(), Trust::Verified);
  founders[1]->stop_process(Failure::PowerLoss);
  founders[1]->get_storage().wipe_disk();
  founders[2]->stop_process(Failure::ProcessCrash);
  cluster_->end_faults();

  write_value("owner", "player:42");
}

TEST_F(CreationScenario, DoesNotCreateShardOnDamagedMajority) {
  start_nodes();
  const auto founders = get_founders(first_shard);
  founders[0]->stop_process(Failure::PowerLoss);
  run_for(1s);
  corrupt_disk(*founders[1]);
  corrupt_disk(*founders[2]);
  run_for(1s);
  founders[1]->stop_process(Failure::PowerLoss);  // The damage is remembered.
  cluster_->end_faults();
  run_for(5s);
  EXPECT_FALSE(cluster_->is_created(first_shard));

  for (SimulatedNode* founder : {founders[1], founders[2]}) {
    founder->stop_process(Failure::PowerLoss);
    founder->get_storage().wipe_disk();
  }
}

}  // namespace
}  // namespace tandemkv::simulator
