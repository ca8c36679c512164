// V3, V4: nodes that start on the wrong files, and then on the right ones.

#include <gmock/gmock.h>

#include "simulator/storage/simulated_machine.h"
#include "store/store_keys.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class WrongFilesScenario : public ScenarioTest {
 protected:
  WrongFilesScenario() {
    options_.replica_count = 3;
    options_.settings.checkpoint_interval = 30s;
  }

  SimulatedNode& get_node(std::uint32_t id) { return cluster_->get_node(NodeId{id}); }

  // No vouch is then needed, so only the check under test keeps the replica from serving.
  void use_trusted_sole_replica() {
    options_.replica_count = 1;
    options_.settings.trust_disks_after_reboot = true;
  }

  // Leaves all nodes stopped. Their current disks have a write that their old ones lack.
  void prepare_disks(Failure failure) {
    start_cluster();
    for (int count = 0; count < 3; ++count) {
      write_value("owner", "old");
    }
    for (SimulatedNode& node : cluster_->get_nodes()) {
      old_disks_[node.get_id()] = *node.get_storage().copy_disk();
    }
    for (int count = 0; count < 10; ++count) {
      write_value("owner", "current");
    }
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.stop_process(failure);
      current_disks_[node.get_id()] = *node.get_storage().copy_disk();
    }
  }

  // Each node of a majority in turn runs alone on the files that replace_files leaves. Then every
  // volume that it has replaced is put back, and the others keep what the node has written.
  void run_majority_on(const std::function<void(NodeId, DiskImage&)>& replace_files) {
    for (SimulatedNode* node : {&get_node(1), &get_node(2)}) {
      const DiskImage& current_disk = current_disks_.at(node->get_id());
      DiskImage disk = current_disk;
      replace_files(node->get_id(), disk);
      node->get_storage().restore_disk(disk);
      if (!node->try_start_process().is_ok()) {
        ++refusal_count_;
      } else {
        run_for(70s);  // A paced checkpoint would end meanwhile.
        node->stop_process(Failure::ProcessCrash);
      }
      const auto changed_disk = node->get_storage().copy_disk();
      const bool has_kept_wal = disk.segments == current_disk.segments;
      disk = disk.store == current_disk.store ? *changed_disk : current_disk;
      disk.segments = has_kept_wal ? changed_disk->segments : current_disk.segments;
      node->get_storage().restore_disk(disk);
    }
  }

  void expect_current_value() {
    cluster_->end_faults();
    EXPECT_EQ(read_value("owner"), "current");
  }

  std::map<NodeId, DiskImage> old_disks_;
  std::map<NodeId, DiskImage> current_disks_;
  int refusal_count_ = 0;
};

TEST_F(WrongFilesScenario, ServesAfterStartOnEmptyDirectory) {
  prepare_disks(Failure::ProcessCrash);
  run_majority_on([](NodeId, DiskImage& disk) { disk = {}; });
  expect_current_value();
}

TEST_F(WrongFilesScenario, ServesAfterStartOnOldCopy) {
  prepare_disks(Failure::ProcessCrash);
  run_majority_on([&](NodeId id, DiskImage& disk) { disk = old_disks_.at(id); });
  expect_current_value();
}

TEST_F(WrongFilesScenario, ServesAfterStartWithWalOfOtherNode) {
  prepare_disks(Failure::PowerLoss);
  run_majority_on(
      [&](NodeId, DiskImage& disk) { disk.segments = current_disks_.at(NodeId{3}).segments; });
  EXPECT_EQ(refusal_count_, 2);
  expect_current_value();
}

TEST_F(WrongFilesScenario, ServesAfterStartWithUndetectedOldWal) {
  prepare_disks(Failure::PowerLoss);
  run_majority_on([&](NodeId id, DiskImage& disk) { disk.segments = old_disks_.at(id).segments; });
  EXPECT_EQ(refusal_count_, 0);
  expect_current_value();
}

TEST_F(WrongFilesScenario, LostEndOfWalIsNoRevocableExclusion) {
  prepare_disks(Failure::ProcessCrash);
  SimulatedNode& node = get_node(1);
  DiskImage disk = current_disks_.at(node.get_id());
  disk.segments = old_disks_.at(node.get_id()).segments;
  node.get_storage().restore_disk(disk);
  node.start_process();

  EXPECT_EQ(node.get_raft_state(first_shard).get_trust(), Trust::Excluded);
  EXPECT_FALSE(node.get_raft_state(first_shard).get_hard_state().is_exclusion_revocable);
  expect_current_value();
}

TEST_F(WrongFilesScenario, LossOfAllBatchesSinceRebootIsNoRevocableExclusion) {
  prepare_disks(Failure::PowerLoss);
  SimulatedNode& node = get_node(1);
  for (const bool has_run_on_empty_directory : {false, true}) {
    const DiskImage rebooted_disk = *node.get_storage().copy_disk();
    expect_current_value();
    node.stop_process(Failure::ProcessCrash);
    if (has_run_on_empty_directory) {
      node.get_storage().restore_disk({.directory_id = 1});
      node.start_process();
      node.stop_process(Failure::ProcessCrash);
    }
    node.get_storage().restore_disk(rebooted_disk);
    node.start_process();

    EXPECT_EQ(node.get_raft_state(first_shard).get_trust(), Trust::Excluded);
    EXPECT_FALSE(node.get_raft_state(first_shard).get_hard_state().is_exclusion_revocable);
    cluster_->check_convergence(20s);
    node.stop_process(Failure::PowerLoss);
  }
}

TEST_F(WrongFilesScenario, StartOnCopyOfSameBootCausesRevocableExclusion) {
  prepare_disks(Failure::ProcessCrash);
  SimulatedNode& node = get_node(1);
  DiskImage copy = *node.get_storage().copy_disk();
  copy.directory_id = 1;
  for (const DiskImage& disk : {copy, current_disks_.at(node.get_id())}) {
    node.get_storage().restore_disk(disk);
    node.start_process();
    run_for(1s);
    EXPECT_EQ(node.get_raft_state(first_shard).get_hard_state().is_exclusion_revocable,
              disk.directory_id == 0);
    node.stop_process(Failure::ProcessCrash);
  }
  expect_current_value();
}

TEST_F(WrongFilesScenario, StoreOfInterruptedFirstStartRefusesOtherWal) {
  prepare_disks(Failure::PowerLoss);
  SimulatedNode& node = get_node(1);
  for (Duration run_time{}; run_time < 10ms; run_time += 100us) {
    node.get_storage().wipe_disk();
    for (int start = 0; start < 2; ++start) {  // It accepts its own WAL.
      node.start_process();
      run_for(run_time);
      node.stop_process(Failure::PowerLoss);
    }
    DiskImage disk = *node.get_storage().copy_disk();
    disk.segments = current_disks_.at(node.get_id()).segments;
    node.get_storage().restore_disk(disk);
    ASSERT_FALSE(node.try_start_process().is_ok()) << "run_time=" << run_time.count();
    ASSERT_TRUE(node.get_storage().copy_disk()->segments == disk.segments);
  }
  node.get_storage().restore_disk(current_disks_.at(node.get_id()));
  expect_current_value();
}

TEST_F(WrongFilesScenario, SoleReplicaRefusesWalWithoutAnyAcknowledgedWrite) {
  use_trusted_sole_replica();
  options_.settings.checkpoint_interval = 1h;
  start_cluster();
  SimulatedNode& node = get_node(1);
  const TestSession session = open_session();
  const auto old_disk = node.get_storage().copy_disk();
  ASSERT_TRUE(execute_request(session, make_set(Consistency::Strong, "owner", "current")).is_ok());
  node.stop_process(Failure::PowerLoss);
  const auto current_disk = node.get_storage().copy_disk();
  DiskImage disk = *current_disk;
  disk.segments = old_disk->segments;
  node.get_storage().restore_disk(disk);
  ASSERT_THAT(node.try_start_process().message, testing::HasSubstr("the file wal-end"));

  node.get_storage().restore_disk(*current_disk);
  expect_current_value();
}

TEST_F(WrongFilesScenario, OtherNodeNoticesOldDiskOfSoleReplica) {
  use_trusted_sole_replica();
  options_.extra_founder_count = 1;
  start_cluster();
  SimulatedNode& node = wait_for_leader();
  for (const bool is_former_machine : {false, true}) {
    write_value("owner", "old");
    node.stop_process(Failure::ProcessCrash);
    const auto old_disk = node.get_storage().copy_disk();
    const auto marker = node.get_storage().get_machine().marker;
    node.start_process();
    write_value("owner", "current");
    run_for(1s);
    node.stop_process(Failure::PowerLoss);
    const auto current_disk = node.get_storage().copy_disk();
    for (int start = 0; start < 2; ++start) {  // The first start leaves the evidence.
      node.get_storage().restore_disk(*old_disk);
      node.get_storage().get_machine().marker = is_former_machine ? marker : std::nullopt;
      node.start_process();
      run_for(3s);
      ASSERT_EQ(node.get_counters().won_elections, 0);
      EXPECT_TRUE(node.get_raft_state(first_shard).get_hard_state().is_exclusion_revocable);
      node.stop_process(Failure::PowerLoss);
    }

    node.get_storage().restore_disk(*current_disk);
    expect_current_value();
  }
}

TEST_F(WrongFilesScenario, SoleReplicaServesOnlyFromItsCurrentDisk) {
  use_trusted_sole_replica();
  prepare_disks(Failure::ProcessCrash);
  SimulatedNode& node = get_node(1);
  node.get_storage().restore_disk(old_disks_.at(node.get_id()));
  EXPECT_THAT(node.try_start_process().message, testing::HasSubstr("runtime marker"));
  node.get_storage().wipe_disk();
  node.start_process();
  run_for(5s);
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);

  node.stop_process(Failure::ProcessCrash);
  node.get_storage().restore_disk(current_disks_.at(node.get_id()));
  expect_current_value();
}

TEST_F(WrongFilesScenario, SoleReplicaRefusesWalThatEndsBeforeItsStoredEnd) {
  use_trusted_sole_replica();
  options_.settings.checkpoint_interval = 1h;
  start_cluster();
  SimulatedNode& node = get_node(1);
  for (const bool is_planned_stop : {true, false}) {
    const auto old_disk = node.get_storage().copy_disk();
    write_value("owner", "current");
    if (is_planned_stop) {
      node.begin_shutdown();
      wait_until("the node exits", [&] { return !node.is_running(); });
    } else {
      run_for(6s);
    }
    node.stop_process(Failure::PowerLoss);
    const auto current_disk = node.get_storage().copy_disk();
    DiskImage disk = *current_disk;
    disk.segments = old_disk->segments;
    disk.wal_end = {};
    node.get_storage().restore_disk(disk);
    ASSERT_THAT(node.try_start_process().message, testing::HasSubstr("incomplete or an old copy"));

    node.get_storage().restore_disk(*current_disk);
    expect_current_value();
  }
}

TEST_F(WrongFilesScenario, RepairOfMetadataCoversEveryKeyThatStartReads) {
  options_.shard_count = 4;
  options_.extra_founder_count = 1;
  start_cluster();
  SimulatedNode& node = get_node(1);
  ASSERT_LT(node.get_node().get_replicas().size(), options_.shard_count + 1);
  for (const std::string& key : list_metadata_keys(cluster_->get_config().get_metadata_shard())) {
    node.get_storage().damage_key(key);
  }
  node.get_process().post_event([&] {
    node.get_node().get_store().load_value(std::string(node_metadata_key), [](const auto&) {});
  });
  run_for(5s);

  EXPECT_FALSE(node.get_storage().has_damaged_key(metadata_prefix));
}

}  // namespace
}  // namespace tandemkv::simulator
