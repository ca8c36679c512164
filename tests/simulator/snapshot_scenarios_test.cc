// Checkpoints and snapshot transfers (B3, V6).

#include "simulator/storage/simulated_machine.h"
#include "store/store_keys.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class SnapshotScenario : public ScenarioTest {
 protected:
  void run_iterations(const SimulatedNode& node, std::size_t count) {
    const std::uint64_t last_iteration = node.get_iteration_count() + count;
    wait_until("the node has iterated",
               [&] { return node.get_iteration_count() >= last_iteration; });
  }

  // Returns once follower, which needs a snapshot of several chunks, has received the first.
  void start_snapshot_transfer(SimulatedNode& follower, std::string_view value) {
    follower.stop_process(Failure::ProcessCrash);
    for (const char* const field : {"first", "second", "third", "fourth"}) {
      write_value(field, value);
    }
    const auto chunk_count = count_messages<SnapshotChunk>(
        [](const Envelope&, const SnapshotChunk& chunk) { return chunk.shard == first_shard; });
    follower.start_process();
    wait_until("a chunk arrives", [&] { return *chunk_count > 0; });
  }

  void use_tiny_storage() {
    options_.replica_count = 3;
    options_.settings.retained_log_bytes = 1;
    options_.settings.retained_wal_bytes = 0;
    options_.settings.snapshot_chunk_bytes = 1;
    options_.settings.checkpoint_batch_bytes = 1;
  }
};

TEST_F(SnapshotScenario, ConvergesAfterPowerLossAtEachStepOfSnapshotInstallation) {
  use_tiny_storage();
  start_cluster();
  SimulatedNode& follower = *get_followers().front();
  std::size_t step = 0;
  for (int installed_count = 0; installed_count < 10; ++step) {
    start_snapshot_transfer(follower, std::to_string(step));
    run_iterations(follower, step);
    installed_count += follower.get_counters().installed_snapshots > 0 ? 1 : 0;
    follower.stop_process(Failure::PowerLoss);
    follower.start_process();
    cluster_->check_convergence(20s);
  }
  EXPECT_GT(step, 13);
}

TEST_F(SnapshotScenario, ConvergesAfterPowerLossAtEachStepOfCheckpoint) {
  use_tiny_storage();
  start_cluster();
  std::size_t step = 0;
  for (bool is_complete = false; !is_complete; ++step) {
    write_value("value", std::to_string(step));
    SimulatedNode& leader = wait_for_leader();
    const std::uint64_t checkpoint_count = leader.get_counters().checkpoints;
    leader.request_checkpoint();
    run_iterations(leader, step);
    is_complete = leader.get_counters().checkpoints > checkpoint_count;
    leader.stop_process(Failure::PowerLoss);
    leader.start_process();
    cluster_->check_convergence(20s);
    EXPECT_EQ(read_value("value"), std::to_string(step));
  }
  EXPECT_GT(step, 2);
}

TEST_F(SnapshotScenario, PacedCheckpointsKeepAboutOneCycleOfWalAndRecoverFromIt) {
  constexpr std::size_t cycle_bytes = 2 * mebibyte;
  options_.replica_count = 1;
  options_.shard_count = 16;
  options_.settings.checkpoint_wal_bytes = cycle_bytes;
  options_.settings.checkpoint_batch_bytes = 1;
  start_cluster();
  SimulatedNode& node = wait_for_leader();
  const TestSession session = open_session();
  std::vector<std::string> values(options_.shard_count);
  std::size_t write_count = 0;
  const auto write_next_shard = [&] {
    const std::uint32_t shard = write_count++ % options_.shard_count;
    values[shard] = std::to_string(write_count) + std::string(8 * kibibyte, 'x');
    ASSERT_TRUE(
        execute_request(session, make_set(Strong, "value", values[shard], ShardId{shard})).is_ok());
  };
  // The first paced checkpoint has no predecessor.
  while (node.get_counters().checkpoints < 3) {
    write_next_shard();
  }
  // A peak varies with the position of the cursor in its segment, so the mean has the lower limit.
  constexpr std::uint64_t cycle_count = 12;
  std::uint64_t total_peak_bytes = 0;
  for (std::uint64_t cycle = 0; cycle < cycle_count; ++cycle) {
    std::uint64_t peak_bytes = 0;
    while (node.get_counters().checkpoints == 3 + cycle) {
      write_next_shard();
      peak_bytes = std::max(peak_bytes, node.get_live_wal_bytes());
    }
    EXPECT_LT(peak_bytes, cycle_bytes / 4 * 5 + options_.settings.wal_segment_bytes)
        << "cycle=" << cycle;
    total_peak_bytes += peak_bytes;
  }
  EXPECT_LT(total_peak_bytes / cycle_count, cycle_bytes / 100 * 124);

  for (std::size_t remaining_count = write_count / 24; remaining_count > 0; --remaining_count) {
    write_next_shard();  // Up to the middle of a checkpoint.
  }
  node.stop_process(Failure::PowerLoss);
  node.start_process();
  for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
    EXPECT_TRUE(read_value("value", ShardId{shard}) == values[shard]) << "shard=" << shard;
  }
}

TEST_F(SnapshotScenario, LightLoadGetsShorterCheckpointCycles) {
  constexpr std::size_t cycle_bytes = 8 * mebibyte;
  options_.replica_count = 1;
  options_.settings.checkpoint_wal_bytes = cycle_bytes;
  options_.settings.checkpoint_interval = 8s;
  start_cluster();
  const SimulatedNode& node = wait_for_leader();
  const TestSession session = open_session();
  // Returns the mean share of cycle_bytes that is written between two later checkpoints.
  constexpr std::uint64_t cycle_count = 4;
  const auto measure_cycle = [&](Duration write_interval) {
    const std::string value(64 * kibibyte, 'x');
    const std::uint64_t first_count = node.get_counters().checkpoints;
    std::size_t byte_count = 0;
    while (node.get_counters().checkpoints < first_count + 2 + cycle_count) {
      byte_count += node.get_counters().checkpoints >= first_count + 2 ? value.size() : 0;
      EXPECT_TRUE(execute_request(session, make_set(Strong, "value", value)).is_ok());
      run_for(write_interval);
    }
    return static_cast<double>(byte_count) / (cycle_count * cycle_bytes);
  };
  EXPECT_NEAR(measure_cycle(50ms), 0.375, 0.08);
  // A cycle must be long beside the tick that separates two checkpoints.
  EXPECT_NEAR(measure_cycle(2ms), 1, 0.05);
}

TEST_F(SnapshotScenario, ConvergesAfterLeaderDiesDuringSnapshotTransfer) {
  use_tiny_storage();
  start_cluster();
  SimulatedNode& follower = *get_followers().front();
  start_snapshot_transfer(follower, "value");
  wait_for_leader().stop_process(Failure::ProcessCrash);
  ASSERT_EQ(follower.get_counters().installed_snapshots, 0);

  EXPECT_EQ(read_value("third"), "value");
}

TEST_F(SnapshotScenario, DeletesGenerationOfInterruptedTransferAndNeverReusesIt) {
  use_tiny_storage();
  start_cluster();
  SimulatedNode& follower = *get_followers().front();
  const FilterId last_chunk = filter_messages<SnapshotChunk>(
      FilterAction::Drop,
      [](const Envelope&, const SnapshotChunk& chunk) { return !chunk.metadata.empty(); });
  start_snapshot_transfer(follower, "value");
  run_for(100ms);
  const std::uint32_t generation = follower.get_state(first_shard).get_next_generation();
  const std::string prefix = get_generation_prefix(first_shard, generation);
  ASSERT_FALSE(follower.get_storage().list_keys(prefix).empty());
  follower.stop_process(Failure::PowerLoss);
  get_network().remove_filter(last_chunk);
  follower.start_process();
  cluster_->check_convergence(20s);

  EXPECT_GT(follower.get_state(first_shard).get_generation(), generation);
  EXPECT_TRUE(follower.get_storage().list_keys(prefix).empty());
}

TEST_F(SnapshotScenario, SendsSeveralSnapshotChunksPerRoundTripAndResendsLostOnes) {
  use_tiny_storage();
  start_cluster();
  SimulatedNode& follower = *get_followers().front();
  const FilterId lost_chunk = filter_messages<SnapshotChunk>(
      FilterAction::Drop, [](const Envelope&, const SnapshotChunk& chunk) {
        return chunk.shard == first_shard && chunk.sequence == 2;
      });
  const auto later_count =
      count_messages<SnapshotChunk>([](const Envelope&, const SnapshotChunk& chunk) {
        return chunk.shard == first_shard && chunk.sequence > 2;
      });
  start_snapshot_transfer(follower, "value");
  wait_until("a chunk follows the unacknowledged one", [&] { return *later_count > 0; });
  get_network().remove_filter(lost_chunk);

  cluster_->check_convergence(20s);
}

TEST_F(SnapshotScenario, ContinuesSnapshotTransferAfterShortPartition) {
  use_tiny_storage();
  start_cluster();
  const SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  const auto transfer_count = count_messages<SnapshotChunk>(
      [last_id = std::make_shared<std::uint64_t>(0)](const Envelope&, const SnapshotChunk& chunk) {
        return chunk.shard == first_shard &&
               std::exchange(*last_id, chunk.transfer_id) != chunk.transfer_id;
      });
  start_snapshot_transfer(follower, "value");
  get_network().block_both_routes(leader.get_host(), follower.get_host());
  run_for(4 * options_.settings.failure_timeout);
  ASSERT_EQ(follower.get_counters().installed_snapshots, 0);
  get_network().restore_routes();
  cluster_->check_convergence(20s);

  EXPECT_EQ(*transfer_count, 1);
}

TEST_F(SnapshotScenario, SendsSnapshotOfUnavailableShardWhileOtherTransfersRun) {
  use_tiny_storage();
  options_.shard_count = 3;
  start_cluster();
  const SimulatedNode& leader = wait_for_leader();
  SimulatedNode& outdated_follower = *get_followers().front();
  SimulatedNode& current_follower = *get_followers().back();
  outdated_follower.stop_process(Failure::ProcessCrash);
  for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
    write_value("owner", "committed", ShardId{shard});
  }
  // One node becomes the leader of all shards, but cannot commit in the first.
  restrict_elections(&leader);
  current_follower.stop_process(Failure::ProcessCrash);
  run_for(1s);
  drop_appends(first_shard, {&current_follower});
  const FilterId probe_filter = drop_appends(first_shard, {&outdated_follower});
  filter_messages<SnapshotChunk>(
      FilterAction::Drop,
      [](const Envelope&, const SnapshotChunk& chunk) { return chunk.shard != first_shard; });
  current_follower.start_process();
  outdated_follower.start_process();
  run_for(3s);
  ASSERT_EQ(cluster_->find_leader(first_shard), nullptr);
  get_network().remove_filter(probe_filter);

  EXPECT_TRUE(
      cluster_->wait_until([&] { return cluster_->find_leader(first_shard) != nullptr; }, 1s));
}

TEST_F(SnapshotScenario, TakesSnapshotOfUnavailableShardBeforeOthers) {
  constexpr ShardId other_shard{1};
  use_tiny_storage();
  options_.shard_count = 2;
  options_.settings.snapshot_bytes_per_second = 20 * kibibyte;
  start_cluster();
  restrict_elections(&wait_for_leader());
  SimulatedNode& outdated_follower = *get_followers().front();
  SimulatedNode& current_follower = *get_followers().back();
  outdated_follower.stop_process(Failure::ProcessCrash);
  for (int index = 0; index < 60; ++index) {
    write_value(std::to_string(index), std::string(1000, 'x'));
    if (index < 15) {
      write_value(std::to_string(index), std::string(1000, 'x'), other_shard);
    }
  }
  // The leader of the first shard stays in office, but loses its quorum.
  drop_appends(first_shard, {&current_follower});
  run_for(10s);
  outdated_follower.start_process();
  wait_until("a snapshot is installed",
             [&] { return outdated_follower.get_counters().installed_snapshots > 0; });
  run_for(100ms);

  EXPECT_GT(outdated_follower.get_state(first_shard).get_generation(), 0);
  EXPECT_EQ(outdated_follower.get_state(other_shard).get_generation(), 0);
  get_network().end_faults();
  cluster_->check_convergence(20s);
}

TEST_F(SnapshotScenario, CompletesSnapshotTransferThatOutlastsRetainedLog) {
  constexpr int field_count = 100;
  options_.replica_count = 3;
  options_.settings.retained_log_bytes = 8 * kibibyte;
  options_.settings.retained_wal_bytes = 0;
  options_.settings.snapshot_chunk_bytes = 2 * kibibyte;
  options_.settings.snapshot_bytes_per_second = 10 * kibibyte;
  start_cluster();
  SimulatedNode& follower = *get_followers().front();
  follower.stop_process(Failure::ProcessCrash);
  const TestSession session = open_session();
  const auto write_field = [&](int index, std::size_t size) {
    const Request request = make_set(Strong, std::to_string(index % field_count),
                                     std::string(size, 'x') + std::to_string(index));
    ASSERT_TRUE(execute_request(session, request).is_ok());
  };
  for (int index = 0; index < field_count; ++index) {
    write_field(index, 1000);
  }
  follower.start_process();
  // The transfer takes about 10 s, and the log retains the writes of under 4 s.
  for (int index = 0; index < 300; ++index) {
    write_field(index % 2 == 0 ? 0 : index % 20, 200 + index % 7);
    run_for(100ms);
  }

  EXPECT_GT(follower.get_counters().installed_snapshots, 0);
}

TEST_F(SnapshotScenario, ReadsSnapshotWhileStoreWritesCheckpoint) {
  use_tiny_storage();
  options_.settings.snapshot_bytes_per_second = 20 * kibibyte;
  start_cluster();
  SimulatedNode& follower = *get_followers().front();
  for (int index = 100; index < 200; ++index) {
    write_value(std::to_string(index), std::string(kibibyte, 'x'));
  }
  start_snapshot_transfer(follower, "value");
  run_for(200ms);
  SimulatedNode& leader = wait_for_leader();
  leader.get_storage().set_extra_latency(DiskOperation::StoreWrite, 10s);
  ASSERT_TRUE(execute_request(open_session(), make_set(Strong, "199", "new")).is_ok());
  run_for(500ms);  // The sender requests a checkpoint of it.
  ASSERT_EQ(leader.get_node().get_worker().get_cache_account().dirty_bytes, 0);

  const auto chunk_count = count_messages<SnapshotChunk>(
      [](const Envelope&, const SnapshotChunk& chunk) { return chunk.shard == first_shard; });
  run_for(6s);
  EXPECT_GT(*chunk_count, 50);
  leader.get_storage().set_extra_latency(DiskOperation::StoreWrite, 0s);
  run_for(30s);
  EXPECT_EQ(follower.get_counters().installed_snapshots, 1);
  EXPECT_EQ(follower.get_raft_state(first_shard).get_condition(), CellCondition::Intact);
}

TEST_F(SnapshotScenario, SnapshotHasCellsOfBatchThatPrecedesIt) {
  use_tiny_storage();
  options_.settings.checkpoint_batch_bytes = 64 * kibibyte;
  start_cluster();
  const std::vector<SimulatedNode*> followers = get_followers();
  SimulatedNode& leader = wait_for_leader();
  followers[0]->stop_process(Failure::ProcessCrash);
  write_value("owner", "player");
  run_for(500ms);
  leader.get_storage().set_extra_latency(DiskOperation::StoreWrite, 3s);
  leader.request_checkpoint();
  followers[0]->start_process();
  run_for(1s);
  followers[1]->stop_process(Failure::ProcessCrash);  // The transfer becomes urgent, and starts.
  wait_until("the snapshot is installed",
             [&] { return followers[0]->get_state(first_shard).get_generation() > 0; });

  const CellCache& cache = followers[0]->get_state(first_shard).get_cache();
  EXPECT_EQ(followers[0]->get_storage().list_keys(cache.get_generation_prefix()).size(), 1);
}

TEST_F(SnapshotScenario, StartsSnapshotTransferWhileWritesOutrunEveryCheckpoint) {
  use_tiny_storage();
  options_.replica_count = 5;
  start_cluster();
  SimulatedNode& follower = *get_followers().front();
  follower.stop_process(Failure::ProcessCrash);
  const TestSession session = open_session();
  int write_count = 0;
  const auto write_until = [&](const auto& is_done) {
    while (!is_done() && write_count < 5000) {
      const Request request = make_set(Strong, std::to_string(++write_count % 500), "value");
      ASSERT_TRUE(execute_request(session, request).is_ok());
    }
  };
  write_until([&] { return write_count >= 500; });
  const auto chunk_count = count_messages<SnapshotChunk>(
      [](const Envelope&, const SnapshotChunk& chunk) { return chunk.shard == first_shard; });
  follower.start_process();
  write_until([&] { return *chunk_count > 0; });

  EXPECT_GT(*chunk_count, 0);
}

TEST_F(SnapshotScenario, DeletesReplacedGenerationWithoutCheckpoint) {
  use_tiny_storage();
  start_cluster();
  SimulatedNode& follower = *get_followers().front();
  const auto has_first_generation = [&] {
    const std::string prefix = get_generation_prefix(first_shard, 0);
    const auto image = follower.get_storage().copy_disk();
    const auto cell = image->store.lower_bound(prefix);
    return cell != image->store.end() && cell->first.starts_with(prefix);
  };
  write_value("old", "value");
  follower.request_checkpoint();
  wait_until("the cell is stored", has_first_generation);
  start_snapshot_transfer(follower, "value");
  wait_until(
      "the old cell is deleted", [&] { return !has_first_generation(); }, 2s);

  EXPECT_EQ(follower.get_counters().checkpoints, 0);
}

TEST_F(SnapshotScenario, ServesAfterPowerLossWithoutSnapshotsOfMinority) {
  options_.settings.retained_log_bytes = 1;
  options_.settings.retained_wal_bytes = 0;
  start_cluster();
  const auto followers = get_followers();
  followers[0]->stop_process(Failure::PowerLoss);
  followers[1]->stop_process(Failure::PowerLoss);
  write_value("first", "value");
  write_value("owner", "committed");
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
  }
  const auto accept_any_chunk = [](const Envelope&, const SnapshotChunk&) { return true; };
  const auto chunk_count = count_messages<SnapshotChunk>(accept_any_chunk);
  filter_messages<SnapshotChunk>(FilterAction::Drop, accept_any_chunk);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.start_process();
  }

  EXPECT_EQ(read_value("owner"), "committed");
  wait_until("a follower needs a snapshot", [&] { return *chunk_count > 0; });
}

}  // namespace
}  // namespace tandemkv::simulator
