// V2, V7: disks that no other voter can verify.

#include <gmock/gmock.h>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class VouchScenario : public ScenarioTest {
 protected:
  VouchScenario() {
    options_.replica_count = 3;
    options_.vouches_for_sole_replicas = false;
  }

  SimulatedNode& get_node(std::uint32_t id) { return cluster_->get_node(NodeId{id}); }

  static Trust get_trust(const SimulatedNode& node) {
    return node.get_raft_state(first_shard).get_trust();
  }

  static void reboot_node(SimulatedNode& node) {
    node.stop_process(Failure::PowerLoss);
    node.start_process();
  }

  Status vouch_for_node(SimulatedNode& node, const VouchRequest& request = {}) {
    std::optional<Status> status;
    node.get_process().post_event([&] {
      status = node.get_node().get_disk_voucher().vouch_for_replicas(request).get_status();
    });
    wait_until("the node has answered the vouch", [&] { return status.has_value(); });
    return status.value_or(Status());
  }
};

TEST_F(VouchScenario, SoleReplicaServesNothingFromOldDiskAfterReboot) {
  options_.replica_count = 1;
  start_cluster();
  SimulatedNode& node = get_node(1);
  write_value("owner", "old");
  const auto old_disk = node.get_storage().copy_disk();
  write_value("owner", "current");
  node.stop_process(Failure::PowerLoss);
  const auto current_disk = node.get_storage().copy_disk();
  node.get_storage().restore_disk(*old_disk);
  node.start_process();
  run_for(10s);
  EXPECT_THAT(read_value("owner"), testing::HasSubstr("`tandemkv shard vouch`"));

  node.stop_process(Failure::PowerLoss);
  node.get_storage().restore_disk(*current_disk);
  node.start_process();
  ASSERT_TRUE(vouch_for_node(node, {.is_former_machine_reset = true}).is_ok());
  EXPECT_EQ(read_value("owner"), "current");
}

TEST_F(VouchScenario, SoleReplicaThatRestartedBeforeCreationNeedsNoVouch) {
  options_.replica_count = 1;
  options_.extra_founder_count = 1;
  start_nodes();
  get_node(2).stop_process(Failure::PowerLoss);  // The creation waits for it.
  run_for(1s);
  ASSERT_FALSE(get_node(1).get_node().has_cluster());
  reboot_node(get_node(1));
  get_node(2).start_process();

  cluster_->check_convergence(20s);
  write_value("owner", "player:42");
}

TEST_F(VouchScenario, SettingRestoresSoleReplica) {
  options_.replica_count = 1;
  options_.settings.trust_disks_after_reboot = true;
  start_cluster();
  write_value("owner", "player:42");
  reboot_node(get_node(1));

  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(VouchScenario, SettingYieldsToPeerThatKnowsOfLaterWrites) {
  options_.replica_count = 1;
  options_.extra_founder_count = 1;
  options_.settings.trust_disks_after_reboot = true;
  start_cluster();
  SimulatedNode& node = wait_for_leader();
  const auto old_disk = node.get_storage().copy_disk();
  write_value("owner", "current");
  run_for(1s);
  node.stop_process(Failure::PowerLoss);
  const auto current_disk = node.get_storage().copy_disk();
  node.get_storage().restore_disk(*old_disk);
  node.start_process();
  run_for(10s);
  EXPECT_EQ(node.get_counters().won_elections, 0);

  node.stop_process(Failure::PowerLoss);
  node.get_storage().restore_disk(*current_disk);
  node.start_process();
  EXPECT_EQ(read_value("owner"), "current");
}

TEST_F(VouchScenario, SettingRestoresMajorityAfterPowerLoss) {
  options_.replica_count = 5;
  options_.settings.trust_disks_after_reboot = true;
  start_cluster();
  ASSERT_TRUE(complete_unlogged_write(make_set(Consistency::Strong, "owner", "player:42")).is_ok());
  const SimulatedNode& leader = wait_for_leader();
  const SimulatedNode* const follower = get_followers().front();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
  }
  run_for(1ms);  // The filter drops the Appends that are in flight.
  get_network().end_faults();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (&node != &leader && &node != follower) {
      node.start_process();
    }
  }

  wait_for_leader();
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(VouchScenario, SettingLeavesVerificationToLeader) {
  options_.settings.trust_disks_after_reboot = true;
  start_cluster();
  SimulatedNode& follower = *get_followers().front();
  const auto old_disk = follower.get_storage().copy_disk();
  write_value("owner", "player:42");
  const LogIndex commit_index = wait_for_leader().get_raft_state(first_shard).get_commit_index();
  follower.stop_process(Failure::PowerLoss);
  follower.get_storage().restore_disk(*old_disk);
  const FilterId filter = drop_appends(first_shard, {&follower});
  follower.start_process();
  run_for(options_.settings.get_idle_interval());
  get_network().remove_filter(filter);

  wait_until("the follower is verified", [&] { return get_trust(follower) == Trust::Verified; });
  EXPECT_EQ(follower.get_raft_state(first_shard).get_leader_node(), wait_for_leader().get_id());
  EXPECT_GE(follower.get_raft_state(first_shard).get_commit_index(), commit_index);
}

}  // namespace
}  // namespace tandemkv::simulator
