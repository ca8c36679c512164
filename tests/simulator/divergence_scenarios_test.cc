// D3: a replica remembers its divergence although its store has not written it.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class UnstoredDivergenceScenario : public ScenarioTest {
 protected:
  void SetUp() override {
    options_.replica_count = 3;
    start_cluster();
    write_value("owner", "player:42");
    node_ = get_followers().front();
    node_->get_storage().set_extra_latency(DiskOperation::StoreWrite, 10s);
    node_->get_process().post_event([&] {
      node_->get_node().get_worker().get_damage_handler().mark_outvoted_replica(
          *node_->find_replica(first_shard));
    });
    run_for(100ms);
    node_->stop_process(Failure::ProcessCrash);
    node_->get_storage().set_extra_latency(DiskOperation::StoreWrite, 0s);
  }

  [[nodiscard]] CellCondition get_condition() const {
    return node_->find_replica(first_shard)->get_integrity().get_condition();
  }

  SimulatedNode* node_ = nullptr;
};

TEST_F(UnstoredDivergenceScenario, OutlastsRestartAndEndsWithRebuild) {
  node_->start_process();
  EXPECT_EQ(get_condition(), CellCondition::Diverged);

  wait_until("a snapshot is installed", [&] { return get_condition() != CellCondition::Diverged; });
  node_->stop_process(Failure::ProcessCrash);
  node_->start_process();
  EXPECT_NE(get_condition(), CellCondition::Diverged);

  wait_until("a scrub confirms the replica",
             [&] { return get_condition() == CellCondition::Intact; });
  EXPECT_EQ(node_->get_raft_state(first_shard).get_hard_state().diverged_generation_number, 0);
  EXPECT_EQ(read_value("owner"), "player:42");
}

}  // namespace
}  // namespace tandemkv::simulator
