// B9: a node that serves players bounds the sum of the snapshots that it receives.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

constexpr std::size_t paced_shard_bytes = 4 * mebibyte;
constexpr std::size_t paced_field_bytes = 8 * kibibyte;
constexpr ShardId served_shard{2};

class SnapshotPacingScenario : public ScenarioTest {
 protected:
  struct Transfers {
    Duration duration{};
    std::uint64_t max_bytes_per_millisecond = 0;
  };

  SnapshotPacingScenario() {
    options_.shard_count = 3;
    options_.settings.retained_log_bytes = mebibyte;
    options_.settings.retained_wal_bytes = 0;
    options_.settings.snapshot_chunk_bytes = 128 * kibibyte;
    options_.settings.snapshot_bytes_per_second = 4 * mebibyte;
  }

  void fill_shard(const TestSession& session, ShardId shard) {
    ASSERT_TRUE(
        execute_request(session, make_set(Consistency::Strong, "small", "1", shard)).is_ok());
    for (std::size_t index = 0; index < paced_shard_bytes / paced_field_bytes; ++index) {
      const Request request = make_set(Consistency::Strong, std::to_string(index),
                                       std::string(paced_field_bytes, 'a'), shard);
      ASSERT_EQ(execute_request(session, request).status.message, "");
    }
  }

  std::uint64_t count_sent_bytes() {
    std::uint64_t byte_count = 0;
    for (const SimulatedNode& node : cluster_->get_nodes()) {
      byte_count += node.get_counters().sent_snapshot_bytes;
    }
    return byte_count;
  }

  // Two leaders send one snapshot each to the leader of served_shard. Each takes 1 s at its rate.
  Transfers measure_transfers(bool has_players) {
    start_cluster();
    const TestSession session = open_session(false);
    SimulatedNode& receiver = wait_for_leader(served_shard);
    EXPECT_NE(&wait_for_leader(first_shard), &wait_for_leader(second_shard));
    const std::array filters = {drop_appends(first_shard, {&receiver}),
                                drop_appends(second_shard, {&receiver})};
    fill_shard(session, first_shard);
    fill_shard(session, second_shard);
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.request_checkpoint();
    }
    run_for(8s);  // The senders' request rates decay.
    const auto run_millisecond = [&] {
      if (has_players) {
        session.client->submit_request(session.client->open_unrecorded_session(),
                                       make_get(Consistency::Causal, "name", served_shard),
                                       [](const Reply&) {});
      }
      run_for(1ms);
    };
    for (int count = 0; count < 1000; ++count) {
      run_millisecond();
    }
    for (const FilterId filter : filters) {
      get_network().remove_filter(filter);
    }
    Transfers transfers;
    for (int count = 0; count < 10'000 && receiver.get_counters().installed_snapshots < 2;
         ++count) {
      const std::uint64_t previous_bytes = count_sent_bytes();
      run_millisecond();
      transfers.duration += previous_bytes > 0 ? 1ms : 0ms;
      transfers.max_bytes_per_millisecond =
          std::max(transfers.max_bytes_per_millisecond, count_sent_bytes() - previous_bytes);
    }
    EXPECT_EQ(receiver.get_counters().installed_snapshots, 2);
    EXPECT_LT(count_sent_bytes(), 2 * paced_shard_bytes * 9 / 8);  // No chunk was repeated.
    return transfers;
  }
};

TEST_F(SnapshotPacingScenario, ServingReceiverTakesSmallChunksAtOneRateForAllSenders) {
  const Transfers transfers = measure_transfers(/*has_players=*/true);

  // The last window of each transfer, about 512 KiB, needs no acknowledgement.
  EXPECT_GT(transfers.duration, 1500ms);
  EXPECT_LT(transfers.duration, 2500ms);
  EXPECT_LT(transfers.max_bytes_per_millisecond, options_.settings.snapshot_chunk_bytes);
}

TEST_F(SnapshotPacingScenario, IdleReceiverTakesTheFullRateOfEachSender) {
  EXPECT_LT(measure_transfers(/*has_players=*/false).duration, 1250ms);
}

TEST_F(SnapshotPacingScenario, ServingSenderWritesItsCheckpointInSmallSteps) {
  constexpr int record_count = 20'000;
  options_.shard_count = 1;
  options_.settings.retained_log_bytes = 256 * kibibyte;
  start_cluster();
  SimulatedClient& client = *open_session().client;
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  follower.stop_process(Failure::ProcessCrash);
  for (int index = 0; index < record_count; ++index) {
    client.submit_request(client.open_unrecorded_session(),
                          Request(Consistency::Causal).set_field(std::to_string(index), "x", "1"),
                          [](const Reply&) {});
    run_for(50us);
  }
  run_for(100ms);
  follower.start_process();
  wait_until("the leader needs a checkpoint for the snapshot", [&] {
    const RaftLeader& raft = *leader.get_node().find_replica(first_shard)->get_raft_leader();
    return raft.get_progress().find_link(follower.get_id())->needs_snapshot();
  });

  run_for(150ms);  // The steps take 160 ms.
  EXPECT_EQ(count_sent_bytes(), 0);
  wait_until("the snapshot is installed",
             [&] { return follower.get_counters().installed_snapshots > 0; });
}

}  // namespace
}  // namespace tandemkv::simulator
