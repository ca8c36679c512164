// V2, V7, V10: disks that no other voter can verify.

#include <gmock/gmock.h>

#include "simulator/storage/simulated_machine.h"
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

TEST_F(VouchScenario, IdleSoleReplicaNeedsNoVouchAfterCrash) {
  options_.replica_count = 1;
  start_cluster();
  write_value("owner", "player:42");
  run_for(10min);
  get_node(1).stop_process(Failure::ProcessCrash);
  run_for(marker_lifetime - 2s);
  get_node(1).start_process();

  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(VouchScenario, ExpiredMarkerStillShowsThatDiskIsOld) {
  start_cluster();
  SimulatedNode& node = get_node(1);
  const auto old_disk = node.get_storage().copy_disk();
  write_value("owner", "player:42");
  run_for(1s);
  node.stop_process(Failure::ProcessCrash);
  node.get_storage().restore_disk(*old_disk);
  run_for(2 * marker_lifetime);
  node.start_process();

  EXPECT_EQ(get_trust(node), Trust::Excluded);
}

TEST_F(VouchScenario, PendingVouchEndsWhenPeerKnowsOfLaterWrites) {
  options_.replica_count = 1;
  options_.extra_founder_count = 1;
  start_cluster();
  SimulatedNode& node = wait_for_leader();
  const auto old_disk = node.get_storage().copy_disk();
  write_value("owner", "current");
  run_for(1s);
  node.stop_process(Failure::PowerLoss);
  const auto current_disk = node.get_storage().copy_disk();
  node.get_storage().restore_disk(*old_disk);
  node.start_process();
  ASSERT_EQ(get_trust(node), Trust::Unverified);
  ASSERT_EQ(vouch_for_node(node).code, ErrorCode::Unavailable);
  run_for(DiskVoucher::min_run_time + 5s);
  EXPECT_EQ(node.get_counters().won_elections, 0);

  node.stop_process(Failure::PowerLoss);
  node.get_storage().restore_disk(*current_disk);
  node.start_process();
  ASSERT_TRUE(vouch_for_node(node, {.is_former_machine_reset = true}).is_ok());
}

class MarkerExpiryScenario : public VouchScenario {
 protected:
  // Stops node 3, and moves node 1 to an exact clone of its machine, where the operator vouches.
  void move_node_and_vouch() {
    start_cluster();
    write_value("owner", "old");
    run_for(1s);
    SimulatedNode& node = get_node(1);
    get_node(3).stop_process(Failure::ProcessCrash);
    node.stop_process(Failure::ProcessCrash);
    former_disk_ = node.get_storage().copy_disk();
    former_marker_ = node.get_storage().get_machine().marker;
    node.get_storage().lose_power();
    node.start_process();
    vouch_status_ = vouch_for_node(node);
  }

  void run_until_marker_age(Duration age) {
    run_for(former_marker_->write_time + age - cluster_->get_scheduler().get_time());
  }

  // Node 3 has kept its boot id, as if it had only been cut off.
  void return_to_former_machine() {
    get_node(1).stop_process(Failure::ProcessCrash);
    get_node(2).stop_process(Failure::ProcessCrash);
    get_node(1).get_storage().restore_disk(*former_disk_);
    get_node(1).get_storage().get_machine().marker = former_marker_;
    get_node(3).get_storage().get_machine().marker->write_time =
        cluster_->get_scheduler().get_time();
    get_node(1).start_process();
    get_node(3).start_process();
    ASSERT_EQ(get_trust(get_node(3)), Trust::Verified);
  }

  Status vouch_status_;
  std::shared_ptr<const DiskImage> former_disk_;
  std::optional<SimulatedMarker> former_marker_;
};

TEST_F(MarkerExpiryScenario, FormerMachineThatReturnsBeforeExpiryHasMissedNoWrite) {
  move_node_and_vouch();
  run_until_marker_age(marker_lifetime - 30s);
  const bool is_acknowledged =
      execute_request(open_session(), make_set(Consistency::Strong, "owner", "new")).is_ok();
  run_until_marker_age(marker_lifetime - 1ms);
  return_to_former_machine();

  ASSERT_EQ(get_trust(get_node(1)), Trust::Verified);
  wait_for_leader();
  EXPECT_EQ(read_value("owner"), is_acknowledged ? "new" : "old");
  EXPECT_THAT(vouch_status_.message, testing::HasSubstr("--former-machine-is-reset"));
}

TEST_F(MarkerExpiryScenario, FormerMachineThatReturnsAtExpiryIsUnverified) {
  move_node_and_vouch();
  run_until_marker_age(marker_lifetime);
  return_to_former_machine();

  EXPECT_EQ(get_trust(get_node(1)), Trust::Unverified);
}

TEST_F(MarkerExpiryScenario, FormerMachineThatReturnsAfterExpiryFormsNoQuorum) {
  move_node_and_vouch();
  run_until_marker_age(DiskVoucher::min_run_time - 1s);
  ASSERT_EQ(get_trust(get_node(1)), Trust::Unverified);
  wait_for_leader();
  write_value("owner", "new");
  return_to_former_machine();
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);

  get_node(2).start_process();
  wait_for_leader();
  EXPECT_EQ(read_value("owner"), "new");
}

}  // namespace
}  // namespace tandemkv::simulator
