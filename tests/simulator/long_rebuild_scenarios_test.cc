// V6, H7: what may end a long snapshot transfer.

#include <set>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class LongRebuildScenario : public ScenarioTest {
 protected:
  static constexpr int field_count = 200;

  // A transfer takes about 10 s.
  LongRebuildScenario() {
    options_.settings.leader_return_delay = 1s;
    options_.settings.retained_log_bytes = 8 * kibibyte;
    options_.settings.history_bytes = 128 * kibibyte;
    options_.settings.snapshot_chunk_bytes = 2 * kibibyte;
    options_.settings.snapshot_bytes_per_second = 20 * kibibyte;
  }

  void write_fields(int count, Duration interval) {
    const TestSession session = open_session(/*use_witnesses=*/false);
    for (; count > 0; --count, ++write_count_) {
      const Request request =
          make_set(Consistency::Strong, std::to_string(write_count_ % field_count),
                   fmt::format("{:.<1000}", write_count_));
      ASSERT_TRUE(execute_request(session, request).is_ok());
      run_for(interval);
    }
  }

  void start_with_fields() {
    start_cluster();
    write_fields(field_count, 0s);
  }

  // Returns once the first chunk has arrived at a follower with an empty disk.
  void start_rebuild() {
    for (SimulatedNode* follower : get_followers()) {
      receiver_ = follower->is_running() ? follower : receiver_;
    }
    receiver_->stop_process(Failure::ProcessCrash);
    receiver_->get_storage().wipe_disk();
    count_messages<SnapshotChunk>([this](const Envelope&, const SnapshotChunk& chunk) {
      if (chunk.shard == first_shard) {
        transfers_.emplace(chunk.term, chunk.transfer_id);
      }
      return false;
    });
    receiver_->start_process();
    wait_until("a transfer starts", [&] { return !transfers_.empty(); });
  }

  void wait_for_rebuild() {
    wait_until(
        "the receiver is verified",
        [&] { return receiver_->get_raft_state(first_shard).get_trust() == Trust::Verified; }, 60s);
  }

  SimulatedNode* receiver_ = nullptr;
  std::set<std::pair<Term, std::uint64_t>> transfers_;
  int write_count_ = 0;
};

TEST_F(LongRebuildScenario, ReturnsLeadershipOnlyAfterRebuild) {
  start_with_fields();
  SimulatedNode& preferred_leader = wait_for_leader();
  preferred_leader.stop_process(Failure::ProcessCrash);
  start_rebuild();
  preferred_leader.start_process();
  wait_for_rebuild();

  EXPECT_EQ(transfers_.size(), 1);
  wait_until("the leadership returns",
             [&] { return cluster_->find_leader(first_shard) == &preferred_leader; });
}

TEST_F(LongRebuildScenario, CompletesTransferThatMakesEachSenderShortOfCpu) {
  start_with_fields();
  start_rebuild();
  bool was_short_of_cpu = false;
  for (Duration time{}; time < 15s; time += 100ms) {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      const bool is_sending = &node == cluster_->find_leader(first_shard) &&
                              receiver_->get_state(first_shard).get_generation() == 0;
      node.set_stolen_share(is_sending ? 0.6 : 0);
      was_short_of_cpu |=
          node.get_node().get_fitness_monitor().get_fitness() == Fitness::ShortOfCpu;
    }
    run_for(100ms);
  }

  EXPECT_TRUE(was_short_of_cpu);
  EXPECT_EQ(transfers_.size(), 1);
  EXPECT_GT(receiver_->get_state(first_shard).get_generation(), 0);
}

TEST_F(LongRebuildScenario, ReturnsLeadershipIfTransfersKeepFailing) {
  start_with_fields();
  SimulatedNode& preferred_leader = wait_for_leader();
  preferred_leader.stop_process(Failure::ProcessCrash);
  start_rebuild();
  filter_messages<SnapshotReply>(
      FilterAction::Drop,
      [](const Envelope&, const SnapshotReply& reply) { return reply.shard == first_shard; });
  preferred_leader.start_process();

  EXPECT_TRUE(
      cluster_->wait_until([&] { return cluster_->find_leader(first_shard) == &preferred_leader; },
                           3 * options_.settings.get_stall_timeout()));
}

TEST_F(LongRebuildScenario, SendsCellOnceIfItChangesBeforeItIsRead) {
  start_with_fields();
  start_rebuild();
  const std::string value(3000, 'v');  // The sender requests a checkpoint for this size.
  const auto copy_count =
      count_messages<SnapshotChunk>([value](const Envelope&, const SnapshotChunk& chunk) {
        return chunk.pairs.find(value) != std::string_view::npos;
      });
  run_for(1s);
  ASSERT_TRUE(
      execute_request(open_session(), make_set(Consistency::Strong, "last", value)).is_ok());
  wait_for_rebuild();

  EXPECT_EQ(*copy_count, 1);
}

TEST_F(LongRebuildScenario, EndsTransferAtUnreadableCell) {
  start_with_fields();
  start_rebuild();
  SimulatedNode& leader = wait_for_leader();
  const std::string& prefix = leader.get_state(first_shard).get_cache().get_generation_prefix();
  leader.get_storage().damage_key(leader.get_storage().list_keys(prefix).at(field_count / 2));
  // The leader would hand over at once.
  filter_messages<ShardSignal>(FilterAction::Drop,
                               [](const Envelope&, const auto&) { return true; });
  wait_until("the leader finds the damage",
             [&] { return is_damaged(leader.get_raft_state(first_shard).get_condition()); });
  run_for(2s);

  EXPECT_EQ(receiver_->get_state(first_shard).get_generation(), 0);
}

// The WAL has no stored index (V7) of a new member, so only the transfer retains its entries.
TEST_F(LongRebuildScenario, ContinuesFromWalIfUpdatesOutrunTransfer) {
  options_.replica_count = 3;
  options_.spare_node_count = 1;
  start_with_fields();
  run_for(1s);
  const SimulatedNode& new_member = cluster_->get_nodes().back();
  const auto transfer_count =
      count_messages<SnapshotChunk>([](const Envelope&, const SnapshotChunk& chunk) {
        return chunk.shard == first_shard && chunk.sequence == 1;
      });
  std::vector<NodeId> placement = cluster_->get_map().placement[0];
  placement.back() = new_member.get_id();
  cluster_->set_placement(first_shard, placement);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.set_cluster_map(cluster_->get_map());
  }
  wait_until("a transfer starts", [&] { return *transfer_count > 0; });
  write_fields(3 * field_count, 25ms);

  EXPECT_EQ(*transfer_count, 1);
  EXPECT_EQ(new_member.get_counters().installed_snapshots, 1);
  cluster_->check_convergence(120s);
  EXPECT_EQ(*transfer_count, 1);
}

}  // namespace
}  // namespace tandemkv::simulator
