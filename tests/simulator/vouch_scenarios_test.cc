// V2, V7, V8, V10: disks that no other voter can verify.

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

// SP10. Nodes 1 to 3 have the shards {0, 3}, {1, 4} and {2}, of which 4 has the metadata. A node
// gives away its first shard once it has two more than another node.
class LostSplitScenario : public VouchScenario {
 protected:
  static constexpr ShardId parent_shard{2};

  LostSplitScenario() {
    options_.replica_count = 1;
    options_.shard_count = 4;
    options_.extra_founder_count = 2;
    options_.has_admin_service = true;
  }

  void start_and_copy_disk() {
    start_cluster();
    write_value("owner", "old", parent_shard);
    node_ = &wait_for_leader(parent_shard);
    key_hash_ = get_key_hash(get_key(parent_shard));
    old_disk_ = node_->get_storage().copy_disk();
  }

  // Returns the child, once any move that follows the split has ended.
  ShardId split_shard(ShardId shard, KeyHash first_hash) {
    const ClusterMap& map = cluster_->get_map();
    node_->submit_map_change(
        {.kind = MapChangeKind::SplitShard, .shard = shard, .first_hash = first_hash});
    wait_until("the split and its moves have ended", [&] {
      return std::ranges::count(map.split_hashes, first_hash) > 0 && map.moves.empty();
    });
    return static_cast<ShardId>(map.placement.size() - 1);
  }

  void vouch_for_old_disk() {
    node_->stop_process(Failure::PowerLoss);
    node_->get_storage().restore_disk(*old_disk_);
    cluster_->stop_log_checks();
    node_->start_process();
    run_for(10s);
    ASSERT_TRUE(vouch_for_node(*node_, {.is_former_machine_reset = true}).is_ok());
  }

  SimulatedNode* node_ = nullptr;
  KeyHash key_hash_ = 0;
  std::shared_ptr<const DiskImage> old_disk_;
};

TEST_F(LostSplitScenario, SoleReplicaRepeatsSplitsOfParentAndChild) {
  start_and_copy_disk();
  const ShardId child = split_shard(parent_shard, key_hash_ - min_shard_hash_count);
  const ShardId grandchild = split_shard(child, key_hash_);
  ASSERT_EQ(&wait_for_leader(parent_shard), node_);
  ASSERT_EQ(&wait_for_leader(child), node_);
  ASSERT_EQ(&wait_for_leader(grandchild), node_);

  vouch_for_old_disk();

  EXPECT_EQ(read_value("owner", parent_shard), "old");
}

TEST_F(LostSplitScenario, ParentThatHasMovedLeavesItsCellsToChild) {
  start_and_copy_disk();
  const ShardId child = split_shard(parent_shard, key_hash_);
  split_shard(parent_shard, key_hash_ - min_shard_hash_count);
  split_shard(parent_shard, key_hash_ - 2 * min_shard_hash_count);
  ASSERT_NE(&wait_for_leader(parent_shard), node_);
  ASSERT_EQ(&wait_for_leader(child), node_);

  vouch_for_old_disk();

  EXPECT_EQ(read_value("owner", parent_shard), "old");
}

TEST_F(LostSplitScenario, ParentThatHasMovedDoesNotLeadAfterVouch) {
  start_and_copy_disk();
  split_shard(parent_shard, key_hash_);
  split_shard(parent_shard, key_hash_ - min_shard_hash_count);
  split_shard(parent_shard, key_hash_ - 2 * min_shard_hash_count);
  ASSERT_NE(&wait_for_leader(parent_shard), node_);
  const FilterId filter = filter_messages<ShardSignal>(
      FilterAction::Drop,
      [](const Envelope&, const ShardSignal& signal) { return signal.kind == SignalKind::Retire; });

  vouch_for_old_disk();
  run_for(5s);
  EXPECT_EQ(node_->get_counters().won_elections, 0);

  // The children exist only once the parent is about to be erased, so they need another vouch.
  get_network().remove_filter(filter);
  run_for(10s);
  ASSERT_TRUE(vouch_for_node(*node_, {.is_former_machine_reset = true}).is_ok());
  EXPECT_EQ(read_value("owner", parent_shard), "old");
}

TEST_F(LostSplitScenario, ParentLeavesKeysToChildThatHasMoved) {
  options_.spare_node_count = 1;
  start_and_copy_disk();
  const TestSession old_session = open_session();  // Its client does not learn of the split.
  old_session.client->get_process().set_paused(true);
  const ShardId child = split_shard(parent_shard, key_hash_);
  split_shard(parent_shard, key_hash_ - min_shard_hash_count);
  // All three shards move to a new node, and the parent returns.
  const ClusterMap& map = cluster_->get_map();
  node_->submit_map_change({.kind = MapChangeKind::DrainNode,
                            .node = node_->get_id(),
                            .new_node = make_map_node(cluster_->get_config().nodes.back())});
  wait_until(
      "the node is drained",
      [&] {
        return map.moves.empty() &&
               std::ranges::count(map.placement, std::vector{node_->get_id()}) == 0;
      },
      60s);
  node_->submit_map_change({.kind = MapChangeKind::UndrainNode, .node = node_->get_id()});
  wait_until("the parent has returned",
             [&] { return node_->is_leader(parent_shard) && map.moves.empty(); });
  ASSERT_NE(&wait_for_leader(child), node_);
  cluster_->check_convergence(20s);

  vouch_for_old_disk();
  // The write reaches the parent as soon as that leads.
  rewrite_messages<ShardInfo>([&](ShardInfo& info) {
    return info.shard == parent_shard && !std::exchange(info.split_hashes, {}).empty();
  });
  old_session.client->get_process().set_paused(false);
  const PendingReply reply =
      submit_request(old_session, make_set(Consistency::Strong, "owner", "new", parent_shard));

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  run_for(5s);
  EXPECT_EQ(read_value("owner", parent_shard), "new");
  EXPECT_NE(&wait_for_leader(child), node_);
  EXPECT_EQ(node_->get_counters().won_elections, 1);
}

// V8. A majority of the first view returns on old disks, after its replicas have moved.
class MovedShardScenario : public VouchScenario {
 protected:
  // No leader reaches the old disks, as if the present replicas were paused.
  void move_shards_and_restore_disks(std::uint32_t replica_count) {
    const std::uint32_t moved_count = replica_count / 2 + 1;
    options_.replica_count = replica_count;
    options_.spare_node_count = moved_count;
    start_cluster();
    write_value("owner", "old");
    std::vector<std::shared_ptr<const DiskImage>> old_disks;
    for (std::uint32_t id = 1; id <= moved_count; ++id) {
      old_nodes_.push_back(&get_node(id));
      old_disks.push_back(get_node(id).get_storage().copy_disk());
    }
    for (std::uint32_t id = 1; id <= moved_count; ++id) {
      replace_node(get_node(id), get_node(replica_count + id));
    }
    cluster_->complete_moves();
    write_value("owner", "new");
    filters_.push_back(filter_messages<ShardSignal>(
        FilterAction::Drop, [](const Envelope&, const ShardSignal&) { return true; }));
    for (std::uint32_t index = 0; index < moved_count; ++index) {
      old_nodes_[index]->stop_process(Failure::PowerLoss);
      old_nodes_[index]->get_storage().restore_disk(*old_disks[index]);
      old_nodes_[index]->forget_cluster_map();
    }
  }

  void start_old_nodes() {
    for (SimulatedNode* node : old_nodes_) {
      node->start_process();
    }
  }

  FilterId filter_maps(FilterAction action) {
    return filter_messages<IdentityReply>(
        action, [](const Envelope&, const IdentityReply&) { return true; });
  }

  void vouch_for_old_nodes(const VouchRequest& request = {.is_former_machine_reset = true}) {
    for (SimulatedNode* node : old_nodes_) {
      (void)vouch_for_node(*node, request);
    }
  }

  void expect_old_disks_unused() {
    run_for(10s);
    for (SimulatedNode* node : old_nodes_) {
      EXPECT_NE(get_trust(*node), Trust::Verified);
      EXPECT_FALSE(node->is_leader(first_shard));
    }
    for (const FilterId filter : filters_) {
      get_network().remove_filter(filter);
    }
    for (SimulatedNode* node : old_nodes_) {
      wait_until("the old replica is erased",
                 [&] { return node->get_raft_state(first_shard).is_inactive(); });
    }
    EXPECT_EQ(read_value("owner"), "new");
  }

  void check_vouch_after_move(std::uint32_t replica_count) {
    move_shards_and_restore_disks(replica_count);
    start_old_nodes();
    run_for(5s);
    vouch_for_old_nodes();
    expect_old_disks_unused();
  }

  // The old node leads, since no other node has told it of the move.
  void check_revocation_by_later_map() {
    move_shards_and_restore_disks(1);
    cluster_->stop_log_checks();
    get_node(2).get_process().set_paused(true);
    start_old_nodes();
    run_for(5s);
    if (!options_.settings.trust_disks_after_reboot) {
      vouch_for_old_nodes();
    }
    wait_until("the old disk leads", [&] { return get_node(1).is_leader(first_shard); });
    get_node(2).get_process().set_paused(false);
    get_node(1).set_cluster_map(cluster_->get_map());
    expect_old_disks_unused();
  }

  std::vector<SimulatedNode*> old_nodes_;
  std::vector<FilterId> filters_;
};

TEST_F(MovedShardScenario, VouchSkipsSoleReplica) { check_vouch_after_move(1); }

TEST_F(MovedShardScenario, VouchSkipsTwoOfThreeReplicas) { check_vouch_after_move(3); }

TEST_F(MovedShardScenario, VouchSkipsThreeOfFiveReplicas) { check_vouch_after_move(5); }

TEST_F(MovedShardScenario, UncheckedVouchAndSettingSkipSoleReplica) {
  options_.settings.trust_disks_after_reboot = true;
  move_shards_and_restore_disks(1);
  start_old_nodes();
  run_for(5s);
  vouch_for_old_nodes({.is_former_machine_reset = true, .is_unchecked = true});
  expect_old_disks_unused();
}

TEST_F(MovedShardScenario, VouchWaitsForMapsOfOtherNodes) {
  move_shards_and_restore_disks(3);
  const FilterId filter = filter_maps(FilterAction::Stall);
  start_old_nodes();
  vouch_for_old_nodes();
  run_for(options_.settings.failure_timeout);
  EXPECT_EQ(get_trust(get_node(1)), Trust::Unverified);
  get_network().remove_filter(filter);
  expect_old_disks_unused();
}

TEST_F(MovedShardScenario, PendingVouchEndsWithLaterMap) {
  move_shards_and_restore_disks(3);
  const FilterId filter = filter_maps(FilterAction::Drop);
  start_old_nodes();
  vouch_for_old_nodes({});
  ASSERT_TRUE(get_node(1).get_node().get_disk_voucher().is_vouch_pending(first_shard));
  get_network().remove_filter(filter);
  for (SimulatedNode* node : old_nodes_) {
    node->set_cluster_map(cluster_->get_map());
  }
  run_for(DiskVoucher::min_run_time);
  expect_old_disks_unused();
}

TEST_F(MovedShardScenario, LaterMapRevokesVouch) { check_revocation_by_later_map(); }

TEST_F(MovedShardScenario, LaterMapRevokesVouchOfSetting) {
  options_.settings.trust_disks_after_reboot = true;
  check_revocation_by_later_map();
}

// The source is the only voter of the data shard and of the metadata shard, and is not placed.
TEST_F(VouchScenario, VouchReleasesSourceOfMovesAfterPowerLoss) {
  options_.replica_count = 1;
  options_.spare_node_count = 1;
  options_.has_admin_service = true;
  start_cluster();
  write_value("owner", "player:42");
  const ShardId metadata_shard{options_.shard_count};
  const FilterId data_filter = drop_appends(first_shard, {&get_node(2)});
  const FilterId metadata_filter = drop_appends(metadata_shard, {&get_node(2)});
  get_node(1).submit_map_change({.kind = MapChangeKind::DrainNode,
                                 .node = NodeId{1},
                                 .new_node = make_map_node(cluster_->get_config().nodes.back())});
  wait_until("both shards are moving", [&] {
    return cluster_->get_map().is_move_source(first_shard, NodeId{1}) &&
           cluster_->get_map().is_move_source(metadata_shard, NodeId{1});
  });
  run_for(2s);
  reboot_node(get_node(1));
  reboot_node(get_node(2));
  get_network().remove_filter(data_filter);
  get_network().remove_filter(metadata_filter);
  run_for(5s);
  ASSERT_EQ(cluster_->find_leader(metadata_shard), nullptr);

  ASSERT_TRUE(vouch_for_node(get_node(1), {.is_former_machine_reset = true}).is_ok());
  wait_until("the moves have ended", [&] { return cluster_->get_map().moves.empty(); });
  EXPECT_EQ(&wait_for_leader(), &get_node(2));
  EXPECT_EQ(read_value("owner"), "player:42");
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
