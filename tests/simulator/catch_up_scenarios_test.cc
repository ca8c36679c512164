#include "simulator/storage/simulated_machine.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class CatchUpScenario : public ScenarioTest {
 protected:
  static constexpr std::size_t value_bytes = 1000;

  CatchUpScenario() {
    options_.replica_count = 3;
    options_.shard_count = 12;
    options_.settings.retained_log_bytes = 1;
    options_.settings.history_bytes = 0;  // Only the needs of members retain WAL.
    options_.settings.wal_segment_bytes = 32 * kibibyte;
    options_.settings.checkpoint_wal_bytes = 64 * kibibyte;
    options_.settings.leader_return_delay = 1h;
  }

  // Spreads them over all shards.
  void write_values(std::size_t count) {
    const TestSession session = open_session(/*use_witnesses=*/false);
    for (; count > 0; --count, ++write_count_) {
      const auto shard = static_cast<ShardId>(write_count_ % options_.shard_count);
      const std::string value = fmt::format("{:.<{}}", write_count_, value_bytes);
      ASSERT_TRUE(execute_request(session, make_set(Strong, "value", value, shard)).status.is_ok());
    }
  }

  // Returns a stopped node that has missed the WAL of several checkpoints.
  SimulatedNode& make_outdated_node() {
    start_cluster();
    write_values(options_.shard_count);
    run_for(2s);
    SimulatedNode& node = *get_followers().front();
    node.stop_process(Failure::ProcessCrash);
    const std::uint64_t checkpoint_count = wait_for_leader().get_counters().checkpoints;
    write_values(1000);
    EXPECT_GE(wait_for_leader().get_counters().checkpoints, checkpoint_count + 3);
    return node;
  }

  static std::size_t count_wal_bytes(SimulatedNode& node) {
    const auto image = node.get_storage().copy_disk();
    std::size_t byte_count = 0;
    for (const auto& [segment, contents] : image->segments) {
      byte_count += contents.size();
    }
    return byte_count;
  }

  // Returns the number of snapshots that node has needed.
  std::uint64_t finish_catch_up(SimulatedNode& node) {
    node.start_process();
    cluster_->check_convergence(60s);
    return node.get_counters().installed_snapshots;
  }

  std::size_t write_count_ = 0;
};

TEST_F(CatchUpScenario, ReadsWalOnceForAllShardsAndThenReleasesIt) {
  SimulatedNode& follower = make_outdated_node();
  SimulatedNode& leader = wait_for_leader();
  const std::size_t wal_bytes = count_wal_bytes(leader);
  EXPECT_GT(wal_bytes, 1000 * value_bytes);

  EXPECT_EQ(finish_catch_up(follower), 0);

  EXPECT_GT(leader.get_storage().get_wal_read_bytes(), wal_bytes / 2);
  EXPECT_LT(leader.get_storage().get_wal_read_bytes(), wal_bytes * 2);
  run_for(3s);
  EXPECT_LT(count_wal_bytes(leader), wal_bytes / 3);
}

TEST_F(CatchUpScenario, NeedsNoSnapshotAfterPowerLossOfAllNodes) {
  SimulatedNode& follower = make_outdated_node();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
    node.start_process();
  }
  EXPECT_EQ(finish_catch_up(follower), 0);
}

TEST_F(CatchUpScenario, NeedsNoSnapshotAfterPowerLossDuringCheckpoint) {
  options_.settings.checkpoint_wal_bytes = mebibyte;
  options_.settings.checkpoint_batch_bytes = 1;
  start_cluster();
  write_values(options_.shard_count);
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  SimulatedNode& successor = *get_followers().back();
  follower.stop_process(Failure::ProcessCrash);
  const auto count_checkpoints = [&] {
    return leader.get_counters().checkpoints + successor.get_counters().checkpoints;
  };
  const std::uint64_t checkpoint_count = count_checkpoints();
  while (leader.get_state(first_shard).get_checkpoint_index() < 10 ||
         successor.get_state(first_shard).get_checkpoint_index() < 10) {
    write_values(1);
  }
  ASSERT_EQ(count_checkpoints(), checkpoint_count);
  for (SimulatedNode* node : {&leader, &successor}) {
    node->stop_process(Failure::PowerLoss);
    node->start_process();
  }
  EXPECT_EQ(finish_catch_up(follower), 0);
}

TEST_F(CatchUpScenario, SendsSnapshotBeyondRetainedWalBytes) {
  options_.settings.retained_wal_bytes = 256 * kibibyte;
  SimulatedNode& follower = make_outdated_node();
  run_for(1s);
  EXPECT_LT(count_wal_bytes(wait_for_leader()), 512 * kibibyte);
  EXPECT_GT(finish_catch_up(follower), 0);
}

TEST_F(CatchUpScenario, ReleasesRetainedWalWhenDiskSpaceIsLow) {
  SimulatedNode& follower = make_outdated_node();
  wait_for_leader().set_disk_budget({.free_bytes = 200 * mebibyte, .own_bytes = 800 * mebibyte});
  run_for(1s);
  EXPECT_LT(count_wal_bytes(wait_for_leader()), 512 * kibibyte);
  EXPECT_GT(finish_catch_up(follower), 0);
}

TEST_F(CatchUpScenario, SendsSnapshotInsteadOfDamagedEntry) {
  SimulatedNode& follower = make_outdated_node();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (&node == &follower) {
      continue;
    }
    node.stop_process(Failure::ProcessCrash);
    DiskImage image = *node.get_storage().copy_disk();
    for (auto& [segment, contents] : image.segments) {
      if (const std::size_t offset = contents.find("240....."); offset != std::string::npos) {
        contents[offset] ^= 1;
      }
    }
    node.get_storage().restore_disk(image);
    node.start_process();
  }
  const auto damaged_count = count_messages<Append>([](const Envelope&, const Append& append) {
    return append.shard == first_shard && append.run.entries.find("340.....") != std::string::npos;
  });
  EXPECT_GT(finish_catch_up(follower), 0);
  EXPECT_EQ(*damaged_count, 0);
}

TEST_F(CatchUpScenario, SkipsEntriesThatWereTruncated) {
  options_.replica_count = 5;
  options_.shard_count = 1;
  start_cluster();
  const TestSession session = open_session();
  write_value("owner", "first");
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  follower.stop_process(Failure::ProcessCrash);
  const FilterId append_filter = drop_appends();
  execute_request(session, make_set(Causal, "owner", "truncated"));
  run_for(50ms);
  leader.request_checkpoint();  // It repeats the entry.
  run_for(50ms);
  leader.stop_process(Failure::ProcessCrash);
  get_network().remove_filter(append_filter);
  SimulatedNode& second_leader = wait_for_leader();
  leader.start_process();
  write_value("other", "committed");
  restrict_elections(&leader);
  second_leader.stop_process(Failure::ProcessCrash);
  ASSERT_EQ(&wait_for_leader(), &leader);
  second_leader.start_process();
  get_network().end_faults();
  const auto truncated_count = count_messages<Append>([](const Envelope&, const Append& append) {
    return append.run.entries.find("truncated") != std::string::npos;
  });

  EXPECT_EQ(finish_catch_up(follower), 0);
  EXPECT_EQ(*truncated_count, 0);
  EXPECT_GT(leader.get_counters().sent_wal_bytes, 0);
}

TEST_F(CatchUpScenario, PacesReads) {
  options_.settings.snapshot_bytes_per_second = 100 * kibibyte;
  make_outdated_node().start_process();
  run_for(2s);
  EXPECT_GT(wait_for_leader().get_storage().get_wal_read_bytes(), 100 * kibibyte);
  EXPECT_LT(wait_for_leader().get_storage().get_wal_read_bytes(), 400 * kibibyte);
}

TEST_F(CatchUpScenario, LimitsUndeliveredEntriesAndRepeatsLostOnes) {
  options_.settings.min_link_window_bytes = 512;
  SimulatedNode& follower = make_outdated_node();
  SimulatedNode& leader = wait_for_leader();
  follower.start_process();
  wait_until("the catch-up starts", [&] { return leader.get_counters().sent_wal_bytes > 0; });
  const auto is_for_follower = [&](const Envelope& envelope, const Append&) {
    return envelope.destination == &follower.get_host();
  };
  FilterId filter = filter_messages<Append>(FilterAction::Stall, is_for_follower);
  run_for(300ms);
  EXPECT_LT(leader.get_counters().sent_wal_bytes, 64 * kibibyte);
  get_network().remove_filter(filter);
  filter = filter_messages<Append>(FilterAction::Drop, is_for_follower);
  run_for(500ms);
  get_network().remove_filter(filter);
  EXPECT_EQ(finish_catch_up(follower), 0);
}

}  // namespace
}  // namespace tandemkv::simulator
