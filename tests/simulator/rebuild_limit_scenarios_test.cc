// Rebuilds and moves within the space of their receivers (W4), and within deadlines (W6).

#include <gmock/gmock.h>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using testing::HasSubstr;

constexpr std::size_t record_field_count = 16;
constexpr std::size_t shard_bytes = 4 * mebibyte;
constexpr std::size_t full_free_bytes = 16 * mebibyte;  // Of a small disk.

class RebuildLimitScenario : public ScenarioTest {
 protected:
  RebuildLimitScenario() {
    options_.settings.retained_log_bytes = mebibyte;
    options_.settings.retained_wal_bytes = 0;
    options_.settings.snapshot_bytes_per_second = 8 * mebibyte;
    options_.settings.checkpoint_batch_bytes = 256 * kibibyte;
  }

  void fill_shard(char letter, ShardId shard = first_shard, std::size_t byte_count = shard_bytes) {
    const TestSession session = open_session(false);
    for (std::size_t index = 0; index < record_field_count; ++index) {
      const Request request = make_set(Strong, std::to_string(index),
                                       std::string(byte_count / record_field_count, letter), shard);
      ASSERT_EQ(execute_request(session, request).status.message, "");
    }
    for (int round = 0; round < 2; ++round) {
      run_for(200ms);
      for (SimulatedNode& node : cluster_->get_nodes()) {
        if (node.is_running()) {
          node.request_checkpoint();
        }
      }
    }
    run_for(200ms);
  }

  // Returns a stopped follower that has an old copy of the shard, and needs a snapshot.
  SimulatedNode& outdate_follower(std::size_t old_bytes = shard_bytes) {
    start_cluster();
    fill_shard('a', first_shard, old_bytes);
    SimulatedNode& follower = *get_followers().front();
    follower.stop_process(Failure::ProcessCrash);
    fill_shard('b');
    return follower;
  }

  void wait_for_rebuild(const SimulatedNode& node, Duration timeout = 20s) {
    wait_until(
        "the snapshot is installed", [&] { return node.get_counters().installed_snapshots > 0; },
        timeout);
  }

  // Returns once follower has stored a part of a snapshot. No later chunk arrives.
  void interrupt_transfer(SimulatedNode& follower) {
    follower.start_process();
    wait_until("a part is stored",
               [&] { return follower.count_stored_bytes() > shard_bytes + mebibyte; });
    const auto is_any = [](const Envelope&, const auto&) { return true; };
    filter_messages<SnapshotChunk>(FilterAction::Drop, is_any);
    filter_messages<FrameFragment>(FilterAction::Drop, is_any);
  }

  static std::string get_disk_problem(const SimulatedNode& node) {
    return node.get_node().get_worker().get_disk_limiter().describe_problem();
  }
};

TEST_F(RebuildLimitScenario, UrgentChunkReservesItsReceiverForTheFailureTimeout) {
  options_.replica_count = 3;
  SimulatedNode& follower = outdate_follower();
  for (SimulatedNode* other : get_followers()) {
    if (other != &follower) {
      other->stop_process(Failure::ProcessCrash);
    }
  }
  interrupt_transfer(follower);
  const WorkScheduler& scheduler = follower.get_node().get_worker().get_work_scheduler();

  run_for(options_.settings.failure_timeout * 3 / 4);
  EXPECT_FALSE(scheduler.may_run(Activity::Reception));
  run_for(options_.settings.failure_timeout / 2);
  EXPECT_TRUE(scheduler.may_run(Activity::Reception));
}

TEST_F(RebuildLimitScenario, DeletesOldCopyIfSnapshotDoesNotFitBesideIt) {
  SimulatedNode& follower = outdate_follower();
  follower.set_disk_capacity(full_free_bytes + shard_bytes * 3 / 2);
  follower.start_process();
  std::uint64_t max_stored_bytes = 0;
  wait_until("the snapshot is installed", [&] {
    max_stored_bytes = std::max(max_stored_bytes, follower.count_stored_bytes());
    return follower.get_counters().installed_snapshots > 0;
  });

  EXPECT_LT(max_stored_bytes, shard_bytes * 9 / 8);
}

TEST_F(RebuildLimitScenario, StaysDivergedAfterPowerLossBetweenDeletionAndSnapshot) {
  SimulatedNode& follower = outdate_follower();
  follower.set_disk_capacity(full_free_bytes + shard_bytes * 3 / 2);
  follower.start_process();
  const LogIndex last_index = follower.get_raft_state(first_shard).get_log().get_last_index();
  wait_until("the old copy is deleted", [&] { return follower.count_stored_bytes() < mebibyte; });
  follower.stop_process(Failure::PowerLoss);
  follower.start_process();

  EXPECT_EQ(follower.get_raft_state(first_shard).get_condition(), CellCondition::Diverged);
  EXPECT_EQ(follower.get_raft_state(first_shard).get_log().get_last_index(), last_index);
}

TEST_F(RebuildLimitScenario, KeepsOldCopyUnlessMajorityHasShardWithoutIt) {
  SimulatedNode& follower = outdate_follower();
  std::vector<SimulatedNode*> others = get_followers();
  std::erase(others, &follower);
  follower.set_disk_budget({.free_bytes = 9 * mebibyte, .own_bytes = shard_bytes});
  follower.start_process();
  run_for(200ms);
  others[0]->stop_process(Failure::ProcessCrash);
  others[1]->stop_process(Failure::ProcessCrash);
  run_for(10s);

  EXPECT_GT(follower.count_stored_bytes(), shard_bytes);
  EXPECT_THAT(get_disk_problem(follower), HasSubstr("snapshots do not fit"));
}

TEST_F(RebuildLimitScenario, StaysBehindAndReportsCauseUntilSnapshotFits) {
  SimulatedNode& follower = outdate_follower(shard_bytes / 4);
  follower.set_disk_capacity(full_free_bytes + shard_bytes * 3 / 4);
  follower.start_process();
  run_for(5s);
  const std::uint64_t sent_bytes = wait_for_leader().get_counters().sent_snapshot_bytes;
  fill_shard('c');

  EXPECT_THAT(get_disk_problem(follower), HasSubstr("1 of its replicas stay behind"));
  EXPECT_NEAR(follower.count_stored_bytes(), shard_bytes / 4.0, 64 * kibibyte);
  EXPECT_EQ(wait_for_leader().get_counters().sent_snapshot_bytes, sent_bytes);
  follower.set_disk_budget({});
  wait_for_rebuild(follower);
  EXPECT_EQ(get_disk_problem(follower), "");
}

TEST_F(RebuildLimitScenario, RebuildsSuspendedReplicaThatMissedDeletions) {
  options_.settings.retained_wal_bytes = Settings().retained_wal_bytes;
  start_cluster();
  fill_shard('a', first_shard, 14 * mebibyte);
  SimulatedNode& follower = *get_followers().front();
  follower.set_disk_capacity(full_free_bytes + 13 * mebibyte);
  run_for(1s);
  fill_shard('b', first_shard, record_field_count);

  wait_for_rebuild(follower);
  run_for(1s);
  EXPECT_EQ(get_disk_problem(follower), "");
}

TEST_F(RebuildLimitScenario, CancelsMoveThatDoesNotFitAndRepeatsItWithMoreSpace) {
  options_.replica_count = 3;
  options_.spare_node_count = 1;
  options_.has_admin_service = true;
  start_cluster();
  fill_shard('a');
  SimulatedNode& target = cluster_->get_nodes().back();
  target.set_disk_capacity(30 * mebibyte);
  SimulatedNode& leader = wait_for_leader();
  leader.submit_map_change({.kind = MapChangeKind::DrainNode,
                            .node = get_followers().front()->get_id(),
                            .new_node = make_map_node(cluster_->get_config().nodes.back())});
  run_for(10s);
  const ClusterMap map = leader.get_node().get_cluster_map();
  run_for(10s);

  EXPECT_EQ(map.full_nodes, std::vector{target.get_id()});
  EXPECT_TRUE(map.moves.empty());
  EXPECT_EQ(leader.get_node().get_cluster_map().version, map.version);
  EXPECT_LT(target.count_stored_bytes(), 64 * kibibyte);
  target.set_disk_budget({});
  wait_until("the replica has moved", [&] {
    return leader.get_raft_state(first_shard).get_last_view().has_voter(target.get_id());
  });
}

TEST_F(RebuildLimitScenario, DeletesCellsOfTransferThatHasStopped) {
  SimulatedNode& follower = outdate_follower();
  interrupt_transfer(follower);
  run_for(options_.settings.get_stall_timeout() + 1s);

  EXPECT_LT(follower.count_stored_bytes(), shard_bytes + 64 * kibibyte);
}

TEST_F(RebuildLimitScenario, DeletesCellsOfTransferAfterRestart) {
  SimulatedNode& follower = outdate_follower();
  interrupt_transfer(follower);
  follower.stop_process(Failure::ProcessCrash);
  follower.start_process();
  run_for(1s);

  EXPECT_LT(follower.count_stored_bytes(), shard_bytes + 64 * kibibyte);
}

TEST_F(RebuildLimitScenario, RebuildsFollowerWhileStoreOfAnotherHangs) {
  options_.shard_count = 15;  // Each node leads more shards than it has permits.
  options_.settings.retained_log_bytes = 1;
  options_.settings.checkpoint_batch_bytes = options_.settings.snapshot_chunk_bytes = 1;
  start_cluster();
  SimulatedNode& hung_node = cluster_->get_nodes().front();
  SimulatedNode& follower = cluster_->get_nodes().back();
  hung_node.stop_process(Failure::ProcessCrash);
  follower.stop_process(Failure::ProcessCrash);
  for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
    fill_shard('a', ShardId{shard}, record_field_count);
  }
  hung_node.start_process();
  hung_node.get_storage().set_extra_latency(DiskOperation::StoreWrite, Duration::max());
  run_for(3s);
  follower.start_process();

  wait_until(
      "all replicas of the follower are rebuilt",
      [&] { return follower.get_counters().installed_snapshots >= options_.shard_count; },
      options_.settings.get_stall_timeout() + 10s);
}

TEST_F(RebuildLimitScenario, RebuildsFollowerOfLeaderWhoseReadsHang) {
  SimulatedNode& follower = outdate_follower();
  wait_for_leader().get_storage().set_extra_latency(DiskOperation::Read, Duration::max());
  follower.start_process();

  wait_for_rebuild(follower);
}

TEST_F(RebuildLimitScenario, ConfirmsNewCopyWhileReadsOfAnotherFollowerHang) {
  SimulatedNode& follower = outdate_follower();
  get_followers().back()->get_storage().set_extra_latency(DiskOperation::Read, Duration::max());
  follower.start_process();
  wait_for_rebuild(follower);
  run_for(100ms);

  wait_until(
      "a scrub has confirmed the copy",
      [&] { return follower.get_raft_state(first_shard).get_condition() == CellCondition::Intact; },
      options_.settings.get_stall_timeout() + 10s);
}

}  // namespace
}  // namespace tandemkv::simulator
