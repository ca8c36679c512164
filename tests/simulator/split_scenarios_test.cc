// SP3 to SP7. These scenarios compare the stored cells of all replicas.

#include <absl/algorithm/container.h>
#include <gmock/gmock.h>

#include <map>

#include "store/store_keys.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class SplitScenario : public ScenarioTest {
 protected:
  using Values = std::map<std::string, std::string>;  // By record.

  static constexpr ShardId child_shard{2};
  static constexpr KeyHash split_hash = KeyHash{1} << 31;

  void start_with_records() {
    options_.has_table_store = true;
    start_cluster();
    session_ = open_session();
    for (int number = 0; number < 16; ++number) {
      const std::string key = fmt::format("player:{}", number);
      (get_key_hash(key) < split_hash ? lower_values_ : upper_values_)[key] = "old";
      ASSERT_TRUE(execute_request(session_, make_write(key, "old")).is_ok());
    }
    run_for(100ms);
  }
  static Request make_write(std::string_view key, std::string_view value) {
    return Request(Consistency::Strong).set_field(key, "owner", value);
  }
  [[nodiscard]] std::string get_upper_key() const { return upper_values_.begin()->first; }

  void run_in_node(SimulatedNode& node, const std::function<void()>& action) {
    bool has_run = false;
    node.get_process().post_event([&] {
      action();
      has_run = true;
    });
    wait_until("the node has run the action", [&] { return has_run; });
  }
  Status append_split(ShardId shard = first_shard, KeyHash first_hash = split_hash) {
    Status status;
    SimulatedNode& leader = wait_for_leader(shard);
    run_in_node(leader, [&] {
      status = leader.find_replica(shard)->get_leader()->append_split(first_hash);
    });
    return status;
  }
  void wait_for_replicas(ShardId shard) {
    wait_for_leader(shard);
    wait_until("all replicas are verified", [&] {
      return absl::c_all_of(cluster_->get_nodes(), [&](const SimulatedNode& node) {
        const Replica* const replica = node.find_replica(shard);
        return replica != nullptr && replica->get_raft_state().get_trust() == Trust::Verified;
      });
    });
  }
  void split_shard() {
    ASSERT_EQ(append_split().message, "");
    wait_for_replicas(child_shard);
  }
  void write_to_child(const std::string& key, const std::string& value) {
    SimulatedNode& leader = wait_for_leader(child_shard);
    run_in_node(leader, [&] {
      Replica& replica = *leader.find_replica(child_shard);
      const Request write = make_write(key, value);
      const ClientRequest request{.kind = RequestKind::CausalWrite,
                                  .shard = child_shard,
                                  .term = replica.get_term(),
                                  .timeout_ms = 1000,
                                  .operations = write.get_encoded_operations(),
                                  .id = {{1, 1}, ++sequence_}};
      replica.handle_request(ConnectionId::None, request, encode_to_string(request),
                             decode_unchecked_operations(request.operations));
    });
    upper_values_[key] = value;
    run_for(100ms);
  }
  void restart_all_nodes() {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.stop_process(Failure::PowerLoss);
    }
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.start_process();
    }
  }

  Values scan_values(SimulatedNode& node, const std::string& generation_prefix,
                     HashRange hashes = {}) {
    KeyRange range = get_prefix_range(generation_prefix);
    range.hashes = hashes;
    std::optional<Values> values;
    node.get_node().get_store().scan_range(
        range, SIZE_MAX, nullptr, [&](const Result<ScanResult>& result) {
          values.emplace();
          for (Decoder decoder(result->pairs.get_view()); !decoder.is_at_end();) {
            StorePair pair;
            decoder(pair);
            (*values)[get_record_key(pair.key)] = pair.value.substr(1);
          }
        });
    wait_until("the scan ends", [&] { return values.has_value(); });
    return values.value();
  }
  // A marker makes every replica write its cells back.
  void expect_values(ShardId shard, const Values& expected_values) {
    wait_for_replicas(shard);
    SimulatedNode& leader = wait_for_leader(shard);
    const std::string label = fmt::format("split{}", ++sequence_);
    run_in_node(leader, [&] { leader.find_replica(shard)->get_leader()->append_marker(label); });
    wait_until("all replicas have a hash", [&] {
      return absl::c_all_of(cluster_->get_nodes(), [&](const SimulatedNode& node) {
        return node.get_state_hashes().contains(label);
      });
    });
    for (SimulatedNode& node : cluster_->get_nodes()) {
      const ShardState& state = node.get_state(shard);
      EXPECT_EQ(node.get_state_hashes().at(label), leader.get_state_hashes().at(label));
      EXPECT_EQ(scan_values(node, state.get_cache().get_generation_prefix(),
                            state.get_committed().get_split().range),
                expected_values)
          << "shard=" << to_integer(shard) << " on " << node.get_name();
    }
  }
  void expect_both_halves() {
    expect_values(first_shard, lower_values_);
    expect_values(child_shard, upper_values_);
  }
  void replace_cells(SimulatedNode& node, ShardId shard) {
    const std::uint32_t old_generation = node.get_state(shard).get_generation();
    run_in_node(node, [&] {
      node.find_replica(shard)->get_integrity().record_damage(CellCondition::Diverged);
    });
    wait_until("a snapshot replaces the cells",
               [&] { return node.get_state(shard).get_generation() != old_generation; });
    run_for(1s);
  }

  TestSession session_;
  Values lower_values_;
  Values upper_values_;
  std::uint64_t sequence_ = 0;
};

TEST_F(SplitScenario, ChildServesUpperHashesFromItsParentsGeneration) {
  start_with_records();
  split_shard();

  for (const SimulatedNode& node : cluster_->get_nodes()) {
    EXPECT_EQ(node.get_counters().installed_snapshots, 0);
    EXPECT_EQ(node.get_state(child_shard).get_cache().get_generation_prefix(),
              node.get_state(first_shard).get_cache().get_generation_prefix());
  }
  EXPECT_GT(wait_for_leader(child_shard).get_raft_state(child_shard).get_committed_view().epoch,
            wait_for_leader().get_raft_state(first_shard).get_committed_view().epoch);
  auto& [lower_key, lower_value] = *lower_values_.begin();
  EXPECT_TRUE(execute_request(session_, make_write(lower_key, lower_value = "new")).is_ok());
  EXPECT_TRUE(execute_request(session_, make_write(get_upper_key(), "child")).is_ok());
  upper_values_[get_upper_key()] = "child";
  expect_both_halves();

  // The parent's WAL may still have the old value.
  restart_all_nodes();
  expect_both_halves();
}

TEST_F(SplitScenario, ChildSplitsAgain) {
  start_with_records();
  split_shard();
  constexpr KeyHash second_hash = split_hash / 2 * 3;
  EXPECT_EQ(append_split(first_shard, second_hash).code, ErrorCode::InvalidArgument);
  ASSERT_EQ(append_split(child_shard, second_hash).message, "");
  Values last_values = upper_values_;
  std::erase_if(last_values,
                [](const auto& item) { return get_key_hash(item.first) < second_hash; });
  std::erase_if(upper_values_, [&](const auto& item) { return last_values.contains(item.first); });
  ASSERT_FALSE(last_values.empty() || upper_values_.empty());
  wait_for_replicas(get_successor(child_shard));
  restart_all_nodes();

  expect_both_halves();
  expect_values(get_successor(child_shard), last_values);
}

TEST_F(SplitScenario, ParentAnswersRetryOfMovedWriteFromItsResult) {
  start_with_records();
  filter_messages<ClientReply>(FilterAction::Drop,
                               [](const Envelope&, const auto&) { return true; });
  const PendingReply reply = submit_request(session_, make_write(get_upper_key(), "new"));
  upper_values_[get_upper_key()] = "new";
  run_for(20ms);
  split_shard();
  ASSERT_FALSE(reply->has_value());
  SimulatedNode& leader = wait_for_leader();
  leader.stop_process(Failure::PowerLoss);
  run_for(1ms);
  get_network().end_faults();

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  leader.start_process();
  expect_both_halves();
}

TEST_F(SplitScenario, ReplaySkipsWriteToMovedKey) {
  start_with_records();
  filter_requests(FilterAction::Drop, RequestKind::StrongWrite);
  const PendingReply reply =
      submit_request(session_, make_write(get_upper_key(), "child")
                                   .require_absent(get_upper_key(), "once")
                                   .set_field(get_upper_key(), "once", "child"));
  wait_for_witness_records(get_followers(), 1);
  filter_messages<StaleRecord>(FilterAction::Drop,
                               [](const Envelope&, const auto&) { return true; });
  split_shard();
  SimulatedNode& leader = wait_for_leader();
  leader.stop_process(Failure::PowerLoss);
  run_for(1ms);
  get_network().end_faults();

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 0);
  upper_values_[get_upper_key()] = "child";
  leader.start_process();
  expect_both_halves();
}

TEST_F(SplitScenario, PendingSplitRefusesNoWriteAndLeavesNoChildWhenLost) {
  start_with_records();
  drop_appends();
  ASSERT_EQ(append_split().message, "");
  const PendingReply reply = submit_request(session_, make_write(get_upper_key(), "new"));
  wait_for_witness_records(get_followers(), 1);
  EXPECT_FALSE(reply->has_value());
  SimulatedNode& leader = wait_for_leader();
  leader.stop_process(Failure::PowerLoss);
  run_for(1ms);
  get_network().end_faults();

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  leader.start_process();
  upper_values_[get_upper_key()] = "new";
  lower_values_.merge(upper_values_);
  expect_values(first_shard, lower_values_);
  EXPECT_EQ(leader.find_replica(child_shard), nullptr);
}

TEST_F(SplitScenario, SnapshotsFreeSharedGenerationPartByPart) {
  start_with_records();
  split_shard();
  const std::vector<SimulatedNode*> followers = get_followers();
  SimulatedNode& node = **absl::c_find_if(
      followers, [](SimulatedNode* other) { return !other->is_leader(child_shard); });
  const std::string prefix = node.get_state(first_shard).get_cache().get_generation_prefix();

  replace_cells(node, first_shard);
  EXPECT_EQ(scan_values(node, prefix), upper_values_);
  EXPECT_EQ(scan_values(node, node.get_state(first_shard).get_cache().get_generation_prefix()),
            lower_values_);
  restart_all_nodes();
  expect_both_halves();
  node.request_checkpoint();
  run_for(1s);
  EXPECT_EQ(scan_values(node, prefix), upper_values_);

  replace_cells(node, child_shard);
  EXPECT_EQ(scan_values(node, prefix), Values());
  expect_both_halves();
}

TEST_F(SplitScenario, LockOfUpperKeyPostponesSplit) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession session = open_session();
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(session, make_set(Consistency::Strong, "owner", "a")
                                           .set_field(get_key(second_shard), "owner", "a"))
                  .is_ok());
  const KeyHash hash = get_key_hash(get_key());

  EXPECT_THAT(append_split(first_shard, hash).message, testing::HasSubstr("has locked a key"));
  EXPECT_EQ(append_split(first_shard, hash + 1).message, "");
  get_network().remove_filter(filter);
  wait_for_replicas(ShardId{3});
  EXPECT_EQ(read_value("owner"), "a");
}

TEST_F(SplitScenario, OnlyChildExpiresMovedRecord) {
  options_.settings.checkpoint_interval = 1s;
  start_with_records();
  const std::string key = get_upper_key();
  ASSERT_TRUE(execute_request(session_, Request().set_expiry(key, 2s)).is_ok());
  split_shard();
  const Log& parent_log = wait_for_leader().get_raft_state(first_shard).get_log();
  const LogIndex last_index = parent_log.get_last_index();
  run_for(5s);

  EXPECT_EQ(parent_log.get_last_index(), last_index);
  upper_values_.erase(key);
  expect_both_halves();
}

// The follower needs the upper cells if the snapshot precedes the split, and else a second
// snapshot.
TEST_F(SplitScenario, SnapshotInProgressGivesFollowerBothHalves) {
  options_.settings.snapshot_chunk_bytes = 64;
  start_with_records();
  SimulatedNode& node = *get_followers().front();
  const auto chunk_count = count_messages<SnapshotChunk>(
      [](const Envelope&, const auto& chunk) { return !chunk.pairs.empty(); });
  const FilterId filter = filter_messages<SnapshotReply>(
      FilterAction::Drop, [](const Envelope&, const auto&) { return true; });
  run_in_node(node, [&] {
    node.find_replica(first_shard)->get_integrity().record_damage(CellCondition::Diverged);
  });
  wait_until("the transfer has cells", [&] { return *chunk_count > 0; });
  ASSERT_EQ(append_split().message, "");
  wait_for_leader(child_shard);
  write_to_child(get_upper_key(), "child");
  get_network().remove_filter(filter);
  wait_until(
      "both replicas are intact",
      [&] {
        return absl::c_all_of(std::array{first_shard, child_shard}, [&](ShardId shard) {
          const Replica* const replica = node.find_replica(shard);
          return replica != nullptr &&
                 replica->get_integrity().get_condition() == CellCondition::Intact;
        });
      },
      120s);

  expect_both_halves();
  EXPECT_EQ(scan_values(node, node.get_state(first_shard).get_cache().get_generation_prefix()),
            lower_values_);
}

TEST_F(SplitScenario, OldDiskThatRepeatsSplitStartsUnverified) {
  start_with_records();
  SimulatedNode& node = *get_followers().front();
  const auto old_disk = node.get_storage().copy_disk();
  split_shard();
  node.stop_process(Failure::PowerLoss);
  node.get_storage().restore_disk(*old_disk);
  const FilterId filter = drop_appends(child_shard, {&node});
  node.start_process();
  node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 2s);
  wait_until("the parent is verified",
             [&] { return node.get_raft_state(first_shard).get_trust() == Trust::Verified; });
  ASSERT_EQ(node.find_replica(child_shard), nullptr);
  wait_until("the node has a child", [&] { return node.find_replica(child_shard) != nullptr; });
  run_for(100ms);

  EXPECT_EQ(node.get_raft_state(first_shard).get_trust(), Trust::Verified);
  EXPECT_NE(node.get_raft_state(child_shard).get_trust(), Trust::Verified);
  node.get_storage().clear_extra_latencies();
  get_network().remove_filter(filter);
  expect_both_halves();
}

TEST_F(SplitScenario, ParentAndChildKeepResultsOfEqualIndexesApart) {
  start_with_records();
  const std::array keys = {lower_values_.begin()->first, get_upper_key()};
  const auto make_save = [](const std::string& key) { return key + std::string(8192, 'x'); };
  split_shard();
  const std::array sessions = {open_session(), open_session()};
  for (std::size_t index = 0; index < 2; ++index) {
    ASSERT_TRUE(
        execute_request(sessions[index], make_write(keys[index], make_save(keys[index]))).is_ok());
  }
  const auto get_last_index = [&](ShardId shard) {
    return wait_for_leader(shard).get_raft_state(shard).get_log().get_last_index();
  };
  while (get_last_index(first_shard) < get_last_index(child_shard)) {
    ASSERT_TRUE(execute_request(session_, Request().increment_field(keys[0], "count", 1)).is_ok());
  }
  filter_messages<ClientReply>(FilterAction::Drop,
                               [](const Envelope&, const auto&) { return true; });
  std::vector<PendingReply> replies;
  for (std::size_t index = 0; index < 2; ++index) {
    replies.push_back(submit_request(sessions[index], Request()
                                                          .get_field(keys[index], "owner")
                                                          .increment_field(keys[index], "logins", 1)
                                                          .set_timeout(20s)));
  }
  run_for(20ms);
  ASSERT_EQ(get_last_index(first_shard), get_last_index(child_shard));
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.request_checkpoint();
  }
  run_for(200ms);
  restart_all_nodes();
  get_network().end_faults();

  for (std::size_t index = 0; index < 2; ++index) {
    const Reply reply = wait_for_reply(replies[index]);
    ASSERT_TRUE(reply.is_ok()) << reply.status.message;
    EXPECT_TRUE(reply.results[0].value == make_save(keys[index])) << "index=" << index;
  }
}

// X8
TEST_F(SplitScenario, OnlyChildAssignsDeadlineOfMovedKey) {
  options_.settings.checkpoint_interval = 1s;
  start_with_records();
  const TestSession session{session_.client, session_.client->open_unrecorded_session()};
  const std::string key = "payments";
  const Request payment =
      Request().increment_field(key, "count", 1).set_idempotency_key("{payments}:1", 3s);
  ASSERT_TRUE(execute_request(session, payment).is_ok());
  ASSERT_EQ(append_split(first_shard, get_key_hash(key)).message, "");
  wait_for_replicas(child_shard);

  EXPECT_TRUE(execute_request(session, payment).is_repeat);
  run_for(6s);
  EXPECT_FALSE(execute_request(session, payment).is_repeat);
}

// X4
TEST_F(SplitScenario, ChildFinishesRemovalThatParentHasBegun) {
  options_.settings.checkpoint_interval = 1s;
  options_.settings.expiry_step_cells = 1;
  start_with_records();
  const std::string key = get_upper_key();
  Request request;
  for (int number = 0; number < 100; ++number) {
    request.set_field(key, fmt::format("field{}", number), "old");
  }
  ASSERT_TRUE(execute_request(session_, request.set_expiry(key, 2s)).is_ok());
  const Log& log = wait_for_leader().get_raft_state(first_shard).get_log();
  const LogIndex last_index = log.get_last_index();
  wait_until("the removal has begun", [&] { return log.get_last_index() >= last_index + 3; });
  split_shard();
  ASSERT_LT(log.get_last_index(), last_index + 100);
  run_for(5s);

  upper_values_.erase(key);
  expect_both_halves();
}

// After a crash, the parent would replay earlier writes over the child's.
TEST_F(SplitScenario, CheckpointInProgressStoresNoMetadataFromBeforeTheSplit) {
  options_.replica_count = 1;
  options_.settings.checkpoint_interval = 10s;
  start_with_records();
  Request request;
  for (int number = 0; number < 500; ++number) {
    request.set_field(fmt::format("guild:{}", number), "name", "old");
  }
  ASSERT_TRUE(execute_request(session_, request).is_ok());
  SimulatedNode& node = wait_for_leader();
  const std::uint64_t checkpoint_count = node.get_counters().checkpoints;
  wait_until("a checkpoint is writing the shard back",
             [&] { return node.get_state(first_shard).get_cache().count_selected_records() > 0; });
  split_shard();
  ASSERT_EQ(node.get_counters().checkpoints, checkpoint_count);
  wait_until("it has ended", [&] { return node.get_counters().checkpoints > checkpoint_count; });

  const std::optional<std::string> stored =
      node.get_node().get_store().read_value(get_shard_metadata_key(first_shard));
  EXPECT_GE(decode_trusted<ShardMetadata>(stored.value()).position.index,
            node.get_state(first_shard).get_committed().get_split().index);
}

class SplitPowerLossScenario : public SplitScenario, public testing::WithParamInterface<int> {};

// The parameter counts the milliseconds from the entry's commit to the power loss.
TEST_P(SplitPowerLossScenario, EveryReplicaCreatesTheChildOnce) {
  start_with_records();
  ASSERT_EQ(append_split().message, "");
  const ShardState& state = wait_for_leader().get_state(first_shard);
  wait_until("the split has committed",
             [&] { return state.get_committed().get_split().index != 0; });
  run_for(std::chrono::milliseconds(GetParam()));
  restart_all_nodes();

  expect_both_halves();
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    EXPECT_EQ(node.get_counters().installed_snapshots, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, SplitPowerLossScenario,
                         testing::Values(0, 1, 2, 3, 4, 6, 8, 12, 20, 30, 50));

// D8.
TEST_F(SplitScenario, EndsScrubOfParentAndScrubsBothShards) {
  options_.settings.scrub_interval = 15s;
  start_with_records();
  std::optional<ScrubId> scrub_id;
  const FilterId filter =
      filter_messages<ScrubReply>(FilterAction::Drop, [&](const Envelope&, const auto& reply) {
        if (reply.shard != first_shard || reply.stage != ScrubStage::Hashed) {
          return false;
        }
        scrub_id = reply.id;
        return true;
      });
  wait_until(
      "a replica has its hash", [&] { return scrub_id.has_value(); }, 60s);
  const auto verdict_count =
      count_messages<ScrubRequest>([id = *scrub_id](const Envelope&, const auto& request) {
        return request.shard == first_shard && request.id == id && request.has_verdict;
      });

  split_shard();
  get_network().remove_filter(filter);

  for (const ShardId shard : {first_shard, child_shard}) {
    const CellIntegrity& integrity = wait_for_leader(shard).find_replica(shard)->get_integrity();
    wait_until("a scrub confirms the shard", [&] { return integrity.get_scrub_time_ms() != 0; });
  }
  EXPECT_EQ(*verdict_count, 0);
}

// D8.
TEST_F(SplitScenario, DivergenceMarksOnlyChildrenThatWereCreatedLater) {
  start_with_records();
  split_shard();
  SimulatedNode& node = *get_followers().front();
  Replica& parent = *node.find_replica(first_shard);
  const CellIntegrity& child = node.find_replica(child_shard)->get_integrity();
  const LogIndex split_index = parent.get_state().get_committed().get_split().index;

  run_in_node(node, [&] {
    DamageHandler& handler = node.get_node().get_worker().get_damage_handler();
    handler.mark_outvoted_replica(parent, split_index + 1);
    EXPECT_EQ(child.get_condition(), CellCondition::Intact);
    handler.mark_outvoted_replica(parent, split_index - 1);
    EXPECT_EQ(child.get_condition(), CellCondition::Diverged);
  });

  wait_until("the child is rebuilt",
             [&] { return child.get_condition() == CellCondition::Intact; });
}

}  // namespace
}  // namespace tandemkv::simulator
