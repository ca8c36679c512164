// D7: no running replica can read the record of a complete write that only witnesses hold.

#include <gmock/gmock.h>

#include "simulator/cluster/change_history.h"
#include "store/store_keys.h"
#include "tests/simulator/role_support.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class UnreplayedRequestScenario : public ScenarioTest {
 protected:
  UnreplayedRequestScenario() {
    options_.replica_count = 3;
    options_.shard_count = 2;
  }

  // Afterwards the field "owner" is in every store, and in no cache but that of leader_.
  void start_with_cold_record() {
    start_cluster();
    write_value("owner", "player:42");
    for (SimulatedNode& node : cluster_->get_nodes()) {
      const std::uint64_t count = node.get_counters().checkpoints;
      node.request_checkpoint();
      wait_until("a checkpoint ends", [&] { return node.get_counters().checkpoints > count; });
      node.stop_process(Failure::ProcessCrash);
      node.start_process();
    }
    cluster_->check_convergence(20s);
    session_ = open_session();
    // E2: the leader confirms the epoch that the client has from the second shard.
    ASSERT_TRUE(execute_request(session_, make_get(Strong, "unused")).is_ok());
    leader_ = &wait_for_leader();
    followers_ = get_followers();
  }
  static void damage_owner(SimulatedNode& node) {
    const std::string& prefix = node.get_state(first_shard).get_cache().get_generation_prefix();
    node.get_storage().damage_key(node.get_storage().list_keys(prefix).at(0));
  }
  void fail_over_to_damaged_replicas(FilterId append_filter,
                                     Failure failure = Failure::ProcessCrash) {
    for (SimulatedNode* follower : followers_) {
      damage_owner(*follower);
    }
    leader_->stop_process(failure);
    run_for(100ms);
    get_network().remove_filter(append_filter);
  }
  RequestId get_unreplayed_id() {
    const ControlState& state =
        cluster_->find_leader(first_shard)->get_state(first_shard).get_committed();
    return decode_trusted<ClientRequest>(state.get_unreplayed().get_requests().at(0).request).id;
  }
  // Completes request on the fast path, and leaves only replicas that cannot replay it.
  void lose_leader_after(const Request& request, Failure failure = Failure::ProcessCrash) {
    const FilterId filter = drop_appends();
    ASSERT_TRUE(execute_request(session_, request).used_fast_path);
    fail_over_to_damaged_replicas(filter, failure);
    // These keep the client from taking a new id, and carry watermarks beyond request.
    for (int count = 0; count < 10; ++count) {
      submit_request({session_.client, session_.client->open_session()},
                     Request(Strong).set_field(get_other_key(2), "f", std::to_string(count)));
      run_for(500ms);
    }
    wait_for_unreplayed_request();
  }
  void wait_for_unreplayed_request() {
    ASSERT_EQ(wait_for_leader().get_replica(first_shard).get_leader()->get_unreplayed_count(), 1);
  }
  [[nodiscard]] std::string get_other_key(int index = 0) const {
    return fmt::format("~{{{}}}:{}", get_key(), index);
  }
  TestSession open_idle_session() {
    SimulatedClient& client = cluster_->create_client({});
    return {&client, client.open_session()};
  }
  Reply read_other_record(int index = 0) {
    return execute_request(open_idle_session(),
                           Request(Strong).get_field(get_other_key(index), "f"));
  }
  void restart_former_leader() {
    leader_->start_process();
    wait_until("it leads again", [&] { return leader_->is_serving(first_shard); });
  }

  TestSession session_;
  SimulatedNode* leader_ = nullptr;
  std::vector<SimulatedNode*> followers_;
};

TEST_F(UnreplayedRequestScenario, RefusesOnlyTheRecordsOfTheWrite) {
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7").set_field(get_other_key(1), "f", "1"));

  EXPECT_TRUE(
      execute_request(session_, Request(Strong).set_field(get_other_key(), "f", "2")).is_ok());
  EXPECT_EQ(read_other_record().results.at(0).value, "2");
  EXPECT_EQ(read_other_record(1).status.code, ErrorCode::Unavailable);
  EXPECT_EQ(execute_request(open_idle_session(), make_set(Causal, "owner", "player:8")).status.code,
            ErrorCode::Unavailable);
  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
  EXPECT_EQ(read_other_record(1).results.at(0).value, "1");
}

// CB4: the cut would lack a complete write.
TEST_F(UnreplayedRequestScenario, ClosesNoCutUntilTheReplay) {
  options_.settings.cut_interval = 200ms;
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", make_traced_value(1, {})));
  const std::size_t cut_count = cluster_->get_cuts().list_complete_cuts().size();
  const Request delivery = make_set(Strong, "item", make_traced_value(2, {1}), second_shard);
  ASSERT_TRUE(
      execute_request({session_.client, session_.client->open_session()}, delivery).is_ok());
  run_for(1s);

  EXPECT_EQ(cluster_->get_cuts().list_complete_cuts().size(), cut_count);
  restart_former_leader();
  wait_until("a cut is complete",
             [&] { return cluster_->get_cuts().list_complete_cuts().size() > cut_count; });
}

// CB12: the later replay would skip a complete write.
TEST_F(UnreplayedRequestScenario, RefusesChangeOfRole) {
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  const PendingRole reply =
      submit_role_change(wait_for_leader(), first_shard, {ShardRole::Fenced, "cursor"});
  wait_until("the change has a reply", [&] { return reply->has_value(); });

  EXPECT_EQ(reply->value().get_status().code, ErrorCode::Unavailable);
  restart_former_leader();
}

// R11: the later replay would skip a complete write of a fenceable client.
TEST_F(UnreplayedRequestScenario, RefusesFence) {
  start_with_cold_record();
  SimulatedClient& client = cluster_->create_client({.is_fenceable = true});
  session_ = {&client, client.open_session()};
  for (const ShardId shard : {second_shard, first_shard}) {
    ASSERT_TRUE(execute_request(session_, make_get(Strong, "unused", shard)).is_ok());
  }
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  std::optional<FenceResult> result;
  client.fence_shards({first_shard}, 1s, [&](const FenceResult& fence) { result = fence; });
  wait_until("the fence ends", [&] { return result.has_value(); });

  EXPECT_EQ(result.value().status.code, ErrorCode::Unavailable);
  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, KeepsWriteThroughClientExpiryAndRestarts) {
  options_.settings.client_expiry = 10s;
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  // The expiry of a later client would raise the floor above the id of the write.
  ASSERT_TRUE(
      execute_request(open_idle_session(), Request(Strong).set_field(get_other_key(), "f", "2"))
          .is_ok());
  run_for(40s);
  for (SimulatedNode* follower : followers_) {
    follower->stop_process(Failure::ProcessCrash);
    follower->start_process();
  }
  wait_for_unreplayed_request();

  EXPECT_EQ(read_other_record().results.at(0).value, "2");
  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, ExpiresClientsAndRevivesNone) {
  options_.settings.client_expiry = 10s;
  start_with_cold_record();
  // The result needs a record of its own (R9).
  lose_leader_after(make_set(Strong, "owner", "player:7")
                        .set_field(get_key(), "save", std::string(1000, 'x'))
                        .get_field(get_key(), "save"));
  const RequestId id = get_unreplayed_id();
  run_for(40s);
  EXPECT_EQ(wait_for_leader().get_state(first_shard).get_committed().get_client_count(), 0);
  restart_former_leader();

  const ShardState& state = leader_->get_state(first_shard);
  EXPECT_TRUE(state.get_committed().get_unreplayed().is_empty());
  EXPECT_EQ(state.get_committed().find_request({id.client, id.sequence + 1}).state,
            RequestState::Expired);
  EXPECT_EQ(read_value("owner"), "player:7");
  wait_until("the outcome is discarded",
             [&] { return state.get_committed().find_request(id).state == RequestState::Expired; });
  leader_->request_checkpoint();
  run_for(2s);
  EXPECT_THAT(
      leader_->get_storage().list_keys(state.get_cache().get_generation_prefix()),
      testing::Not(testing::Contains(testing::HasSubstr(std::string(result_record_prefix)))));
}

TEST_F(UnreplayedRequestScenario, GivesOutcomeToClientThatHasExpiredMeanwhile) {
  options_.settings.client_expiry = 10s;
  start_with_cold_record();
  const FilterId filter = drop_appends();
  const FilterId replies = filter_messages<ClientReply>(
      FilterAction::Drop,
      [](const Envelope&, const auto& reply) { return reply.kind == ReplyKind::Fast; });
  const PendingReply reply =
      submit_request(session_, make_set(Strong, "owner", "player:7").set_timeout(100s));
  wait_for_witness_records(followers_, 1);
  fail_over_to_damaged_replicas(filter);
  get_network().remove_filter(replies);
  wait_for_unreplayed_request();
  // The expiry of a later client raises the floor above the id of the write.
  ASSERT_TRUE(
      execute_request(open_idle_session(), Request(Strong).set_field(get_other_key(), "f", "2"))
          .is_ok());
  run_for(40s);
  ASSERT_EQ(wait_for_leader()
                .get_state(first_shard)
                .get_committed()
                .find_request(get_unreplayed_id())
                .state,
            RequestState::Expired);
  restart_former_leader();

  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::Ok);
  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, FreesResultThatTheWatermarkHasPassed) {
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7")
                        .set_field(get_key(), "save", std::string(1000, 'x'))
                        .get_field(get_key(), "save"));
  restart_former_leader();
  leader_->request_checkpoint();
  run_for(2s);

  EXPECT_THAT(
      leader_->get_storage().list_keys(
          leader_->get_state(first_shard).get_cache().get_generation_prefix()),
      testing::Not(testing::Contains(testing::HasSubstr(std::string(result_record_prefix)))));
}

TEST_F(UnreplayedRequestScenario, KeepsFastPathOfOtherRecords) {
  options_.replica_count = 5;
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  const Request other_write = Request(Strong).set_field(get_other_key(), "f", "1");
  EXPECT_TRUE(execute_request(session_, other_write).used_fast_path);
  run_for(100ms);
  const auto acceptance_count = count_messages<ClientReply>(
      [](const Envelope&, const auto& reply) { return reply.kind == ReplyKind::Accepted; });

  EXPECT_FALSE(execute_request(session_, make_set(Strong, "owner", "player:8")).is_ok());
  EXPECT_EQ(*acceptance_count, 0);
  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, IgnoresLateReportOfTheWitnessRecord) {
  start_with_cold_record();
  const FilterId filter = drop_appends();
  ASSERT_TRUE(execute_request(session_, make_set(Strong, "owner", "player:7")).used_fast_path);
  fail_over_to_damaged_replicas(filter);
  wait_for_unreplayed_request();
  SimulatedNode& leader = wait_for_leader();
  leader.get_process().post_event([&] {
    leader.find_replica(first_shard)->get_leader()->cancel_stale_record(get_unreplayed_id());
  });
  run_for(100ms);

  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
}

// S6: only the first write needs the unreadable record, but both append to the other one.
TEST_F(UnreplayedRequestScenario, KeepsOrderOfWritesToReadableRecord) {
  start_with_cold_record();
  const FilterId filter = drop_appends();
  ASSERT_TRUE(
      execute_request(
          session_, make_set(Strong, "owner", "player:7").set_field(get_other_key(), "first", "1"))
          .used_fast_path);
  ASSERT_TRUE(execute_request(session_, Request(Strong).set_field(get_other_key(), "second", "2"))
                  .used_fast_path);
  fail_over_to_damaged_replicas(filter);
  ASSERT_EQ(wait_for_leader().get_replica(first_shard).get_leader()->get_unreplayed_count(), 2);
  restart_former_leader();

  std::vector<std::string> fields;
  ChangeFeed feed(
      {get_other_key(), true}, {{first_shard, 1}}, /*follows_log=*/false,
      [&](const LoggedWrite& write) { fields.emplace_back(write.changes.at(0).field); },
      [](ShardId /*shard*/, const HistoryGap& /*gap*/) {});
  run_change_feed(*cluster_, feed, 60s);
  EXPECT_THAT(fields, testing::ElementsAre("first", "second"));
}

// F2 skips the strong write, since the failover has lost the causal write that it follows.
TEST_F(UnreplayedRequestScenario, ReleasesRequestThatTheReplaySkips) {
  start_with_cold_record();
  const FilterId filter = drop_appends();
  ASSERT_TRUE(
      execute_request(session_, Request(Causal).set_field(get_other_key(), "f", "1")).is_ok());
  const PendingReply reply = submit_request(session_, make_set(Strong, "owner", "player:7"));
  wait_for_witness_records(followers_, 1);
  fail_over_to_damaged_replicas(filter);
  wait_for_unreplayed_request();
  restart_former_leader();

  EXPECT_FALSE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(read_value("owner"), "player:42");
}

// D4: the returning replica can read the record, but may have a wrong version of it.
TEST_F(UnreplayedRequestScenario, WaitsWhileItsRecordDiffers) {
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  SimulatedNode& successor = wait_for_leader();
  const FilterId scrubs = filter_messages<ScrubRequest>(
      FilterAction::Drop, [](const Envelope&, const auto&) { return true; });
  successor.get_process().post_event([&] {
    Replica& replica = *successor.find_replica(first_shard);
    replica.get_leader()->append_hash_mismatch(
        {"test", {}, replica.get_state().get_applied_index()});
  });
  restart_former_leader();
  run_for(2s);
  wait_for_unreplayed_request();

  for (SimulatedNode* follower : followers_) {
    follower->get_storage().clear_damage();
  }
  get_network().remove_filter(scrubs);
  cluster_->check_convergence(120s);
  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, BoundsTheCompletionsOfTheWritesClient) {
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  const ControlState& latest =
      wait_for_leader().get_replica(first_shard).get_leader()->get_latest();
  std::size_t max_byte_count = 0;
  for (int count = 0; count < 1200; ++count) {
    ASSERT_TRUE(execute_request(session_, Request(Causal).set_field(get_other_key(), "f",
                                                                    std::to_string(count)))
                    .is_ok());
    max_byte_count = count == 1100 ? latest.get_client_bytes() : max_byte_count;
  }

  EXPECT_LE(latest.get_client_bytes(), max_byte_count);
  run_for(1s);
  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, YieldsToIntactReplicaThatHasRebooted) {
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"), Failure::PowerLoss);
  run_for(100s);  // The elections among the damaged replicas become rare.

  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, ReplaysWriteOnceTheReadErrorsHaveEnded) {
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  wait_for_leader().get_storage().clear_damage();
  run_for(10s);

  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, YieldsToReplicaThatIsDamagedInAnotherRecord) {
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  SimulatedNode& follower = *followers_[followers_[0] == &wait_for_leader() ? 1 : 0];
  follower.get_storage().clear_damage();
  std::string store_key;
  append_record_prefix(store_key,
                       follower.get_state(first_shard).get_cache().get_generation_prefix(),
                       get_other_key(9));
  follower.get_storage().damage_key(store_key);
  run_for(60s);

  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, HistoryOfChangesDoesNotEndBeforeTheWrite) {
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  cluster_->get_scheduler().schedule_action(3s, [this] { leader_->start_process(); });
  int write_count = 0;
  ChangeFeed feed(
      {}, {{first_shard, 1}}, /*follows_log=*/false,
      [&](const LoggedWrite& write) {
        write_count += write.changes.at(0).value == "player:7" ? 1 : 0;
      },
      [](ShardId /*shard*/, const HistoryGap& /*gap*/) {});
  run_change_feed(*cluster_, feed, 60s);

  EXPECT_EQ(write_count, 1);
  run_for(3s);
}

TEST_F(UnreplayedRequestScenario, KeepsTheLogThatTheIntactReplicaNeeds) {
  options_.settings.retained_log_bytes = 128 * kibibyte;
  options_.settings.retained_wal_bytes = 0;
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  int refusal_count = 0;
  for (int count = 0; count < 60; ++count) {
    const std::string value = std::to_string(count) + std::string(5000, 'x');
    const Reply reply = execute_request(open_idle_session(),
                                        Request(Strong).set_field(get_other_key(), "f", value));
    refusal_count += reply.is_ok() ? 0 : 1;
    write_value("save", value, second_shard);
  }

  EXPECT_THAT(refusal_count, testing::AllOf(testing::Gt(0), testing::Lt(60)));
  EXPECT_TRUE(read_other_record().is_ok());
  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, SecondDamagedShardDoesNotTrimTheLogOfTheWrite) {
  options_.settings.retained_log_bytes = 128 * kibibyte;
  options_.settings.retained_wal_bytes = 0;
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  write_value("save", "0", second_shard);  // Its leader has appended a view.
  for (SimulatedNode* follower : followers_) {
    follower->find_replica(second_shard)->get_integrity().record_damage(CellCondition::Unreadable);
  }
  for (int count = 0; count < 60; ++count) {
    write_value("save", std::to_string(count) + std::string(5000, 'x'), second_shard);
  }
  ASSERT_TRUE(followers_[0]->find_replica(second_shard)->get_integrity().has_damage());
  for (SimulatedNode* follower : followers_) {
    follower->find_replica(second_shard)->get_integrity().record_complete_read();
  }

  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, KeepsTheWalThatTheIntactReplicaNeedsThroughRestarts) {
  options_.settings.retained_wal_bytes = 128 * kibibyte;
  options_.settings.wal_segment_bytes = 64 * kibibyte;
  start_with_cold_record();
  lose_leader_after(make_set(Strong, "owner", "player:7"));
  for (int count = 0; count < 60; ++count) {
    write_value("save", std::to_string(count) + std::string(10000, 'x'), second_shard);
  }
  for (SimulatedNode* follower : followers_) {
    follower->request_checkpoint();
    run_for(2s);
    follower->stop_process(Failure::ProcessCrash);
    follower->start_process();
    wait_for_unreplayed_request();
  }

  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, RepeatsReplayIfDamageEndsWhileItIsBlocked) {
  start_with_cold_record();
  const FilterId filter = drop_appends();
  ASSERT_TRUE(execute_request(session_, make_set(Strong, "owner", "player:7")).used_fast_path);
  SimulatedNode& successor = *followers_.front();
  damage_owner(successor);
  restrict_elections(&successor);
  leader_->stop_process(Failure::ProcessCrash);
  CellIntegrity& integrity = successor.find_replica(first_shard)->get_integrity();
  wait_until("its replay has failed", [&] { return integrity.has_damage(); });
  get_network().remove_filter(filter);
  successor.get_storage().clear_damage();
  integrity.record_complete_read();
  run_for(5s);

  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(UnreplayedRequestScenario, KeepsBothPartsOfCommittedTransaction) {
  options_.settings.client_expiry = 10s;  // Afterwards only a kept result holds the other vote.
  start_with_cold_record();
  lose_leader_after(
      make_set(Strong, "owner", "player:7").set_field(get_key(second_shard), "coins", "5"));
  run_for(40s);

  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
  EXPECT_EQ(read_value("coins", second_shard), "5");
}

// The other shard cancels the id of the prepare, since no decision arrives.
TEST_F(UnreplayedRequestScenario, KeepsTransactionOfClientThatHasCrashed) {
  start_with_cold_record();
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  lose_leader_after(
      make_set(Strong, "owner", "player:7").set_field(get_key(second_shard), "coins", "5"));
  session_.client->crash_process(Failure::ProcessCrash);
  get_network().remove_filter(filter);
  run_for(30s);

  restart_former_leader();
  EXPECT_EQ(read_value("owner"), "player:7");
  EXPECT_EQ(read_value("coins", second_shard), "5");
}

TEST_F(UnreplayedRequestScenario, SoleReplicaServesOtherRecordsAfterReboot) {
  options_.replica_count = 1;
  options_.settings.batch_window = 20ms;  // The crash then precedes the write of the entry.
  start_with_cold_record();
  ASSERT_TRUE(execute_request(session_, make_set(Strong, "owner", "player:7")).used_fast_path);
  damage_owner(*leader_);
  leader_->stop_process(Failure::PowerLoss);
  leader_->start_process();
  wait_for_unreplayed_request();

  EXPECT_TRUE(
      execute_request(session_, Request(Strong).set_field(get_other_key(), "f", "2")).is_ok());
  EXPECT_EQ(read_other_record().results.at(0).value, "2");
  leader_->get_storage().clear_damage();
  run_for(10s);
  EXPECT_EQ(read_value("owner"), "player:7");
}

}  // namespace
}  // namespace tandemkv::simulator
