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

class SnapshotConflictScenario : public ScenarioTest {};

// V12: the leader's log has another term at the follower's commit index.
TEST_F(SnapshotConflictScenario, FollowerKeepsCommittedLogThatSnapshotContradicts) {
  options_.replica_count = 3;
  start_cluster();
  write_value("owner", "player:42");
  SimulatedNode& node = *get_followers().front();
  const std::uint32_t generation = node.get_state(first_shard).get_generation();
  const Position start{Term{1000}, node.get_raft_state(first_shard).get_commit_index()};
  const auto bytes = std::make_shared<std::string>();
  rewrite_messages<SnapshotChunk>([=](SnapshotChunk& chunk) {
    if (chunk.metadata.empty()) {
      return false;
    }
    auto metadata = decode_trusted<ShardMetadata>(chunk.metadata);
    if (metadata.term_starts.back() == start) {
      return false;
    }
    metadata.term_starts.push_back(start);
    chunk.metadata = *bytes = encode_to_string(metadata);
    return true;
  });

  node.get_process().post_event([&] {
    node.get_node().get_worker().get_damage_handler().mark_outvoted_replica(
        *node.find_replica(first_shard));
  });

  wait_until("the follower rejects its leader",
             [&] { return !node.get_raft_state(first_shard).get_log_conflicts().empty(); });
  EXPECT_EQ(node.get_state(first_shard).get_generation(), generation);
  get_network().end_faults();
  node.stop_process(Failure::ProcessCrash);
  node.start_process();
}

class RebuildCommandScenario : public ScenarioTest {};

TEST_F(RebuildCommandScenario, DeclarationOutlastsPowerLossAfterItsReply) {
  options_.replica_count = 3;
  options_.has_admin_service = true;
  start_cluster();
  SimulatedNode& node = *get_followers().front();
  ConnectionId connection = ConnectionId::None;
  filter_messages<ClientRequest>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
    connection = envelope.destination == &node.get_host() ? envelope.connection : connection;
    return false;
  });
  ASSERT_TRUE(execute_request(open_session(), make_set(Consistency::Strong, "owner", "1")).is_ok());
  run_for(100ms);
  bool has_reply = false;
  filter_messages<AdminReply>(FilterAction::Drop, [&](const Envelope&, const auto& reply) {
    return has_reply = reply.code == ErrorCode::Ok;
  });
  node.get_storage().set_extra_latency(DiskOperation::WalWrite, 20ms);
  node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 10s);
  const std::string arguments =
      fmt::format(R"({{"shard": 0, "term": {}}})", node.get_raft_state(first_shard).get_term());
  ByteBuffer payload;
  encode_fields(payload, AdminRequest::type);
  encode_fields(payload, AdminRequest{1, "rebuild", arguments});
  get_network().inject_frame(connection, std::string(payload.get_view()));
  run_for(10ms);
  EXPECT_FALSE(has_reply);  // A power loss could still tear the write.
  wait_until("the command has succeeded", [&] { return has_reply; });
  get_network().end_faults();
  node.stop_process(Failure::PowerLoss);
  node.get_storage().clear_extra_latencies();
  node.start_process();

  EXPECT_EQ(node.find_replica(first_shard)->get_integrity().get_condition(),
            CellCondition::Diverged);
}

}  // namespace
}  // namespace tandemkv::simulator
