// D1 to D4: unreadable and silently lost cells.

#include <gmock/gmock.h>

#include "store/store_keys.h"
#include "tests/simulator/damage_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using testing::HasSubstr;

// Makes the replica intact, but no evidence for its version. Precondition: it is in a conflict.
void record_disputed_entries(SimulatedNode& node) {
  CellIntegrity& integrity = node.find_replica(first_shard)->get_integrity();
  integrity.record_damage(CellCondition::Unreadable);
  integrity.record_complete_read();
  ASSERT_TRUE(integrity.has_disputed_entries());
}

// As after a start on a disk of 0.3.3, which has not logged its conflicts.
void add_unlogged_conflict(SimulatedNode& node) {
  Replica& replica = *node.find_replica(first_shard);
  replica.get_integrity().apply_unlogged_verdict(HashMismatch(replica.get_hash_mismatch()),
                                                 /*has_all_members=*/false);
}

TEST_F(DamageScenario, LeaderRedirectsUnreadableRecordAndIsRebuiltInOneShard) {
  options_.shard_count = 2;
  start_with_cold_record();
  SimulatedNode& leader = wait_for_leader();
  damage_owner(leader);

  const Reply reply = execute_request(open_idle_session(), make_claim("player:7"));
  EXPECT_EQ(reply.status.code, ErrorCode::ConditionFailed);
  wait_until("it is rebuilt", [&] { return leader.get_counters().installed_snapshots > 0; });
  wait_for_condition(leader, CellCondition::Intact);
  EXPECT_EQ(leader.get_counters().installed_snapshots, 1);
  EXPECT_EQ(leader.get_state(second_shard).get_generation(), 0);
}

TEST_F(DamageScenario, SnapshotSenderDoesNotSpreadDamage) {
  options_.replica_count = 5;
  start_with_cold_record();
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  damage_owner(leader);
  follower.stop_process(Failure::PowerLoss);
  follower.get_storage().wipe_disk();
  follower.start_process();
  const FilterId filter = filter_messages<ShardSignal>(
      FilterAction::Drop, [](const Envelope&, const auto&) { return true; });
  wait_for_condition(leader, CellCondition::Unreadable);
  run_for(200ms);
  EXPECT_EQ(follower.get_state(first_shard).get_generation(), 0);
  get_network().remove_filter(filter);

  wait_for_condition(follower, CellCondition::Unconfirmed);
  EXPECT_THAT(get_owner_key(follower), HasSubstr("owner"));
}

TEST_F(DamageScenario, SnapshotSenderDoesNotFinishAfterLaterReadFails) {
  options_.replica_count = 5;
  options_.settings.snapshot_chunk_bytes = 1;
  start_cluster();
  for (int index = 0; index < 40; ++index) {
    write_value(std::to_string(index), "1");
  }
  for (SimulatedNode& node : cluster_->get_nodes()) {
    complete_checkpoint(node);
    restart_node(node);
  }
  cluster_->check_convergence(20s);
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  const std::string prefix = leader.get_state(first_shard).get_cache().get_generation_prefix();
  const FilterId filter = filter_messages<ShardSignal>(
      FilterAction::Drop, [](const Envelope&, const auto&) { return true; });
  const auto count_chunks = [&](bool is_last) {
    return count_messages<SnapshotChunk>(
        [&leader, is_last](const Envelope& envelope, const SnapshotChunk& chunk) {
          return envelope.source == &leader.get_host() && chunk.shard == first_shard &&
                 chunk.metadata.empty() != is_last;
        });
  };
  const auto chunk_count = count_chunks(false);
  const auto last_chunk_count = count_chunks(true);
  follower.stop_process(Failure::PowerLoss);
  follower.get_storage().wipe_disk();
  follower.start_process();
  // A scrub would find an earlier damage before the snapshot does.
  wait_until("the snapshot starts", [&] { return *chunk_count > 0; });
  leader.get_storage().damage_key(leader.get_storage().list_keys(prefix).back());
  wait_for_condition(leader, CellCondition::Unreadable);
  run_for(200ms);
  EXPECT_EQ(*last_chunk_count, 0);
  get_network().remove_filter(filter);
}

TEST_F(DamageScenario, DamagedReplicaPassesOnTheOnlyCopyOfACommittedEntry) {
  start_with_cold_record();
  SimulatedNode& leader = wait_for_leader();
  const std::vector<SimulatedNode*> followers = get_followers();
  const TestSession session = open_session(/*use_witnesses=*/false);
  drop_appends(first_shard, {followers[1]});
  drop_snapshots();
  ASSERT_TRUE(execute_request(session, make_set(Strong, "coins", "150")).is_ok());
  damage_owner(*followers[0]);
  append_marker();
  wait_for_condition(*followers[0], CellCondition::Unreadable);
  leader.stop_process(Failure::ProcessCrash);
  run_for(100ms);
  restart_node(*followers[0]);
  EXPECT_EQ(get_condition(*followers[0]), CellCondition::Unreadable);
  get_network().end_faults();

  wait_until("the intact replica leads", [&] { return followers[1]->is_serving(first_shard); });
  EXPECT_EQ(read_value("coins"), "150");
  EXPECT_EQ(read_value("owner"), "player:42");
}

// Each marker could otherwise outdate the snapshot that the follower has just received.
TEST_F(DamageScenario, ScrubStartsWithoutFollowerWhoseLogIsNotKnownToMatch) {
  options_.settings.scrub_interval = 1ms;
  start_cluster();
  const std::vector<SimulatedNode*> followers = get_followers();
  drop_appends(first_shard, {followers[0]});
  followers[0]->stop_process(Failure::ProcessCrash);
  run_for(2s);
  const auto count_scrub_requests = [&](const SimulatedNode* node) {
    return count_messages<ScrubRequest>([node](const Envelope& envelope, const auto& request) {
      return request.shard == first_shard && envelope.destination == &node->get_host();
    });
  };
  const auto probed_count = count_scrub_requests(followers[0]);
  const auto matching_count = count_scrub_requests(followers[1]);
  followers[0]->start_process();
  run_for(3s);

  EXPECT_EQ(*probed_count, 0);
  EXPECT_GT(*matching_count, 0);
}

TEST_F(DamageScenario, RebuildKeepsEveryAcknowledgedEntry) {
  start_with_cold_record();
  const std::vector<SimulatedNode*> followers = get_followers();
  complete_checkpoint(wait_for_leader());
  followers[1]->stop_process(Failure::ProcessCrash);  // The leader then retains its log.
  write_value("coins", "150");
  damage_owner(*followers[0]);
  append_marker();
  wait_for_condition(*followers[0], CellCondition::Unreadable);
  const LogIndex last_index = followers[0]->get_raft_state(first_shard).get_log().get_last_index();

  wait_for_condition(*followers[0], CellCondition::Unconfirmed);
  EXPECT_GE(followers[0]->get_raft_state(first_shard).get_log().get_last_index(), last_index);
}

TEST_F(DamageScenario, RebuildKeepsEntryThatIsAcknowledgedDuringItsCheckpoint) {
  start_with_cold_record();
  SimulatedNode& follower = *get_followers().front();
  const TestSession session = open_session(/*use_witnesses=*/false);
  get_followers().back()->stop_process(Failure::ProcessCrash);  // The leader then retains its log.
  damage_owner(follower);
  append_marker();
  wait_for_condition(follower, CellCondition::Unreadable);
  wait_for_leader().get_storage().set_extra_latency(DiskOperation::StoreWrite, 500ms);
  // The follower's reply to this entry reports the damage.
  ASSERT_TRUE(execute_request(session, make_set(Strong, "coins", "100")).is_ok());
  run_for(200ms);
  ASSERT_TRUE(execute_request(session, make_set(Strong, "coins", "150")).is_ok());
  const LogIndex last_index = follower.get_raft_state(first_shard).get_log().get_last_index();

  wait_for_condition(follower, CellCondition::Unconfirmed);
  EXPECT_GE(follower.get_raft_state(first_shard).get_log().get_last_index(), last_index);
}

// What happens to the other follower. The last follows more writes than the log retains.
enum class FollowerFault : std::uint8_t { EarlyCrash, Lag, LateCrash };

class NeededFollowerScenario : public DamageScenario,
                               public testing::WithParamInterface<FollowerFault> {};

INSTANTIATE_TEST_SUITE_P(Faults, NeededFollowerScenario,
                         testing::Values(FollowerFault::EarlyCrash, FollowerFault::Lag,
                                         FollowerFault::LateCrash));

TEST_P(NeededFollowerScenario, CommitsWritesDuringRebuild) {
  options_.settings.snapshot_chunk_bytes = 1000;
  options_.settings.snapshot_bytes_per_second = 4000;
  options_.settings.retained_log_bytes = 64 * kibibyte;
  start_with_cold_record();
  for (int index = 0; index < 40; ++index) {
    write_value("~" + std::to_string(index), std::string(1000, 'x'));
  }
  const std::vector<SimulatedNode*> followers = get_followers();
  const TestSession session = open_session(/*use_witnesses=*/false);
  const auto chunk_count =
      count_messages<SnapshotChunk>([](const Envelope&, const auto&) { return true; });
  if (GetParam() == FollowerFault::EarlyCrash) {
    followers[1]->stop_process(Failure::ProcessCrash);
  }
  damage_owner(*followers[0]);
  append_marker();
  wait_until("the rebuild has started", [&] { return *chunk_count > 0; });
  for (int count = 0; GetParam() == FollowerFault::LateCrash && count < 100; ++count) {
    const std::string value = std::to_string(count) + std::string(1000, 'x');
    ASSERT_TRUE(execute_request(session, make_set(Strong, "save", value)).is_ok());
  }
  if (GetParam() == FollowerFault::Lag) {
    filter_messages<Append>(FilterAction::Drop, [&](const Envelope& envelope, const auto& append) {
      return envelope.destination == &followers[1]->get_host() && !append.run.entries.empty();
    });
  } else {
    followers[1]->stop_process(Failure::ProcessCrash);
  }
  int write_count = 0;
  for (; followers[0]->get_counters().installed_snapshots == 0; ++write_count) {
    ASSERT_LT(write_count, 300);
    ASSERT_TRUE(execute_request(
                    session, make_set(Strong, "coins", std::to_string(write_count)).set_timeout(2s))
                    .is_ok());
    run_for(200ms);
  }

  EXPECT_GT(write_count, 20);
  wait_until("it is undamaged", [&] { return !is_damaged(get_condition(*followers[0])); });
}

// Each has more damaged shards than snapshot permits, and the third node is down.
TEST_F(DamageScenario, TwoNodesRebuildEachOthersShards) {
  options_.shard_count = 6;
  options_.settings.snapshot_chunk_bytes = 1000;
  options_.settings.snapshot_bytes_per_second = 20000;
  options_.settings.scrub_interval = 1s;
  start_cluster();
  for (std::uint32_t index = 0; index < 60; ++index) {
    write_value(std::to_string(index), std::string(1000, 'x'), ShardId{index % 6});
  }
  const std::array nodes{&cluster_->get_node(NodeId{1}), &cluster_->get_node(NodeId{2})};
  for (SimulatedNode* node : nodes) {
    complete_checkpoint(*node);
  }
  cluster_->get_node(NodeId{3}).stop_process(Failure::ProcessCrash);
  for (std::uint32_t index = 0; index < 6; ++index) {
    SimulatedNode& node = *nodes[index % 2];
    const std::string& prefix = node.get_state(ShardId{index}).get_cache().get_generation_prefix();
    node.get_storage().damage_key(node.get_storage().list_keys(prefix).at(0));
  }

  wait_until(
      "all six replicas are rebuilt",
      [&] {
        return nodes[0]->get_counters().installed_snapshots >= 3 &&
               nodes[1]->get_counters().installed_snapshots >= 3;
      },
      60s);
}

TEST_F(DamageScenario, DamageInUnusedGenerationKeepsPartlyReceivedSnapshot) {
  options_.settings.checkpoint_batch_bytes = 1;
  start_with_cold_record();
  SimulatedNode& follower = *get_followers().front();
  const FilterId filter = filter_messages<SnapshotChunk>(
      FilterAction::Drop,
      [](const Envelope&, const auto& chunk) { return !chunk.metadata.empty(); });
  follower.stop_process(Failure::PowerLoss);
  follower.get_storage().wipe_disk();
  follower.start_process();
  const std::string shard_prefix(2, '\0');
  wait_until("it has the cells",
             [&] { return !follower.get_storage().list_keys(shard_prefix).empty(); });
  follower.get_storage().damage_key(get_generation_prefix(first_shard, 1));  // An unused one.
  complete_checkpoint(follower);
  get_network().remove_filter(filter);

  wait_for_condition(follower, CellCondition::Unconfirmed);
  EXPECT_THAT(get_owner_key(follower), HasSubstr("owner"));
  wait_until("the damage is deleted", [&] { return !follower.get_storage().has_damaged_key(""); });
}

TEST_F(DamageScenario, KeepsAllCopiesIfEveryReplicaIsDamaged) {
  start_with_cold_record();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    damage_owner(node);
  }
  const Reply reply = execute_request(open_idle_session(), make_get(Strong, "owner"));
  EXPECT_EQ(reply.status.code, ErrorCode::Unavailable);
  EXPECT_THAT(reply.status.message, HasSubstr("is damaged"));
  run_for(10s);

  for (SimulatedNode& node : cluster_->get_nodes()) {
    EXPECT_EQ(get_condition(node), CellCondition::Unreadable);
    EXPECT_EQ(node.get_state(first_shard).get_generation(), 0);
  }
  // One readable copy is enough.
  get_followers().front()->get_storage().clear_damage();
  cluster_->check_convergence(60s);
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(DamageScenario, DamagedReplicasKeepTheWalThatTheIntactOneNeeds) {
  limit_retention();
  start_with_cold_record();
  SimulatedNode& intact_node = wait_for_leader();
  const std::vector<SimulatedNode*> followers = get_followers();
  intact_node.stop_process(Failure::ProcessCrash);
  for (SimulatedNode* follower : followers) {
    damage_owner(*follower);
  }
  ASSERT_FALSE(execute_request(open_idle_session(), make_get(Strong, "owner")).is_ok());
  write_beyond_retention(first_shard);

  intact_node.start_process();
  wait_until("it leads again", [&] { return intact_node.is_serving(first_shard); });
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(DamageScenario, SendsSnapshotThatQuorumNeedsAfterTransientReadError) {
  limit_retention();
  options_.settings.retained_wal_bytes = 0;
  start_with_cold_record();
  SimulatedNode& leader = wait_for_leader();
  const std::vector<SimulatedNode*> followers = get_followers();
  followers[0]->stop_process(Failure::ProcessCrash);
  write_beyond_retention(first_shard);
  followers[1]->stop_process(Failure::ProcessCrash);
  damage_owner(leader);
  followers[0]->start_process();
  wait_for_condition(leader, CellCondition::Unreadable);
  run_for(10s);
  ASSERT_EQ(get_condition(leader), CellCondition::Unreadable);
  leader.get_storage().clear_damage();

  wait_until("the follower has a snapshot",
             [&] { return followers[0]->get_counters().installed_snapshots > 0; });
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(DamageScenario, MovesSoleReplicaAfterTransientReadError) {
  options_.replica_count = 1;
  options_.spare_node_count = 1;
  options_.settings.scrub_interval = 1h;
  start_with_cold_record();
  SimulatedNode& source = wait_for_leader();
  SimulatedNode& target = cluster_->get_nodes().back();
  cluster_->set_placement(first_shard, {target.get_id()});
  cluster_->end_faults();
  damage_owner(source);
  wait_for_condition(source, CellCondition::Unreadable);
  run_for(10s);
  source.get_storage().clear_damage();

  wait_until("the target leads", [&] { return target.is_serving(first_shard); });
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(DamageScenario, WriteToRecordThatNoReplicaCanReadDoesNotStopShard) {
  start_with_cold_record();
  const TestSession session = open_idle_session();
  for (int count = 0; count < 3; ++count) {  // The client then uses the witnesses.
    ASSERT_TRUE(execute_request(session, Request(Strong).set_field("~other", "f", "v")).is_ok());
  }
  const auto followers = get_followers();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    damage_owner(node);
  }
  const PendingReply reply = submit_request(session, make_claim("player:7"));
  wait_for_witness_records(followers, 1);
  EXPECT_FALSE(wait_for_reply(reply).is_ok());

  EXPECT_TRUE(execute_request(open_idle_session(),
                              Request(Strong).get_field("~other", "f").set_timeout(30s))
                  .is_ok());
  EXPECT_EQ(wait_for_leader().get_replica(first_shard).get_leader()->get_unreplayed_count(), 0);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.get_storage().clear_damage();
  }
}

TEST_F(DamageScenario, ReplayOmitsNoCompleteWriteToUnreadableRecord) {
  start_with_cold_record();
  SimulatedNode& leader = wait_for_leader();
  const auto followers = get_followers();
  ASSERT_TRUE(complete_unlogged_write(make_set(Strong, "owner", "player:7")).is_ok());
  for (SimulatedNode* follower : followers) {
    damage_owner(*follower);
  }
  leader.stop_process(Failure::ProcessCrash);
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);

  get_network().end_faults();
  followers.front()->get_storage().clear_damage();
  wait_until("a leader has replayed the write", [&] {
    const SimulatedNode* const successor = cluster_->find_leader(first_shard);
    return successor != nullptr &&
           successor->find_replica(first_shard)->get_leader()->get_unreplayed_count() == 0;
  });
  EXPECT_EQ(read_value("owner"), "player:7");
}

TEST_F(DamageScenario, SoleReplicaServesDespiteUnreadableRecordOfLoggedWrite) {
  options_.replica_count = 1;
  start_with_cold_record();
  SimulatedNode& node = wait_for_leader();
  const TestSession session = open_session();
  ASSERT_TRUE(execute_request(session, make_set(Strong, "coins", "1")).used_fast_path);
  run_for(100ms);
  damage_owner(node);
  restart_node(node);

  EXPECT_TRUE(
      execute_request(open_idle_session(), Request(Strong).get_field("~other", "f")).is_ok());
  node.get_storage().clear_damage();
}

TEST_F(DamageScenario, DivergedLeaderAnswersNothing) {
  options_.settings.scrub_interval = 1s;
  start_with_cold_record();
  SimulatedNode& leader = wait_for_leader();
  ASSERT_EQ(read_value("owner"), "player:42");  // Not even a cached record can be trusted later.
  leader.get_storage().lose_key(get_owner_key(leader));
  filter_messages<ShardSignal>(FilterAction::Drop,
                               [](const Envelope&, const auto&) { return true; });
  wait_for_condition(leader, CellCondition::Diverged);

  const PendingReply reply = submit_request(open_idle_session(), make_get(Strong, "owner"));
  run_for(100ms);
  EXPECT_FALSE(reply->has_value());
  get_network().end_faults();
  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, "player:42");
}

// Unlike a scrub, an operator's declaration logs no mismatch.
TEST_F(DamageScenario, LeaderThatIsDeclaredDivergedAnswersNothing) {
  start_with_cold_record();
  ASSERT_EQ(read_value("owner"), "player:42");
  filter_messages<ShardSignal>(FilterAction::Drop,
                               [](const Envelope&, const auto&) { return true; });
  wait_for_leader()
      .find_replica(first_shard)
      ->get_integrity()
      .record_damage(CellCondition::Diverged);

  const PendingReply reply = submit_request(open_idle_session(), make_get(Strong, "owner"));
  run_for(100ms);
  EXPECT_FALSE(reply->has_value());
  get_network().end_faults();
  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, "player:42");
}

TEST_F(DamageScenario, TwoReplicasThatDifferAnswerNothingUntilThirdReturns) {
  options_.settings.scrub_interval = 1s;
  start_with_cold_record();
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  follower.stop_process(Failure::ProcessCrash);
  leader.get_storage().lose_key(get_owner_key(leader));
  run_for(60s);
  EXPECT_THAT(execute_request(open_idle_session(), make_get(Strong, "owner")).status.message,
              HasSubstr("is damaged"));

  follower.start_process();
  run_for(2s);
  EXPECT_EQ(read_value("owner"), "player:42");
}

// The third replica gets the write from a log that may have had the defect of the leader's cells,
// since entries have no checksum before cluster version 4.
TEST_F(DamageScenario, ReplicaThatCatchesUpDuringConflictOutvotesNoOther) {
  options_.settings.scrub_interval = 1s;
  start_cluster();
  const std::array nodes{get_followers().front(), &wait_for_leader()};
  SimulatedNode& third = *get_followers().back();
  third.stop_process(Failure::ProcessCrash);
  write_value("owner", "player:42");
  const FilterId votes = restrict_elections(nodes[0]);
  complete_checkpoint(*nodes[1]);
  restart_node(*nodes[1]);
  wait_until("it leads", [&] { return nodes[0]->is_serving(first_shard); });
  nodes[1]->get_storage().lose_key(get_owner_key(*nodes[1]));
  wait_until("the scrub has ended", [&] { return has_conflict(*nodes[0]); });
  add_unlogged_conflict(*nodes[0]);
  const FilterId scrubs = filter_messages<ScrubRequest>(
      FilterAction::Drop, [](const Envelope&, const auto&) { return true; });
  third.start_process();
  run_for(1s);
  restart_node(third);
  EXPECT_TRUE(third.get_raft_state(first_shard).has_unlogged_mismatch());
  get_network().remove_filter(scrubs);
  get_network().remove_filter(votes);
  run_for(30s);
  // The same holds if the replica that differs has also taken such a write.
  record_disputed_entries(*nodes[1]);
  run_for(60s);

  EXPECT_EQ(nodes[1]->get_counters().damaged_replicas, 0);
  EXPECT_THAT(execute_request(open_idle_session(), make_get(Strong, "owner")).status.message,
              HasSubstr("is damaged"));
  nodes[1]->find_replica(first_shard)->get_integrity().record_damage(CellCondition::Diverged);
  cluster_->check_convergence(60s);
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(DamageScenario, TwoReplicasThatDifferAnswerNothingAfterRestartsAndElections) {
  options_.settings.scrub_interval = 1s;
  start_with_cold_record();
  const std::array nodes{&wait_for_leader(), get_followers().front()};
  SimulatedNode& third = *get_followers().back();
  third.stop_process(Failure::ProcessCrash);
  nodes[0]->get_storage().lose_key(get_owner_key(*nodes[0]));
  run_for(60s);
  // A new leader must refuse before its own scrub has a result.
  const FilterId scrubs = filter_messages<ScrubRequest>(
      FilterAction::Drop, [](const Envelope&, const auto&) { return true; });
  for (SimulatedNode* candidate : {nodes[0], nodes[1]}) {
    const FilterId votes = restrict_elections(candidate);
    restart_node(*nodes[1]);
    restart_node(*nodes[0]);
    wait_until("the candidate leads", [&] { return candidate->is_serving(first_shard); });
    EXPECT_THAT(execute_request(open_idle_session(), make_get(Strong, "owner")).status.message,
                HasSubstr("is damaged"));
    get_network().remove_filter(votes);
  }

  get_network().remove_filter(scrubs);
  third.start_process();
  run_for(10s);
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(DamageScenario, ReplicasThatDifferBesideSnapshotServeTheRecordsOnWhichTheyAgree) {
  start_with_cold_record();
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  leader.get_storage().lose_key(get_owner_key(leader));
  restart_node(leader);
  const FilterId filter = restrict_elections(&leader);
  wait_until("it leads", [&] { return leader.is_serving(first_shard); });
  follower.stop_process(Failure::PowerLoss);
  follower.get_storage().wipe_disk();
  follower.start_process();
  wait_until("the scrub has ended", [&] { return has_conflict(leader); });
  get_network().remove_filter(filter);

  const TestSession session = open_idle_session();
  EXPECT_TRUE(execute_request(session, Request(Strong).set_field("~other", "f", "v")).is_ok());
  EXPECT_THAT(execute_request(session, make_get(Strong, "owner")).status.message,
              HasSubstr("is damaged"));
  SimulatedClient& client = *session.client;
  EXPECT_THAT(execute_request({&client, client.open_unrecorded_session()}, Request().scan_keys(""))
                  .status.message,
              HasSubstr("is damaged"));

  leader.find_replica(first_shard)->get_integrity().record_damage(CellCondition::Diverged);
  cluster_->check_convergence(60s);
  EXPECT_EQ(read_value("owner"), "player:42");
}

// The parameter tells whether the leader also has the conflict as an earlier release stored it.
class ConflictScenario : public DamageScenario, public testing::WithParamInterface<bool> {
 protected:
  // Returns the follower that alone lacks "owner". The other one is a copy of the leader.
  SimulatedNode& start_with_conflict() {
    start_with_cold_record();
    SimulatedNode& leader = wait_for_leader();
    const std::vector<SimulatedNode*> followers = get_followers();
    restrict_elections(&leader);
    followers[0]->get_storage().lose_key(get_owner_key(*followers[0]));
    followers[1]->stop_process(Failure::PowerLoss);
    followers[1]->get_storage().wipe_disk();
    followers[1]->start_process();
    wait_until("the scrub has ended", [&] { return has_conflict(leader); });
    if (GetParam()) {
      add_unlogged_conflict(leader);
    }
    return *followers[0];
  }
  static Request make_write(const std::string& value) {
    return Request(Strong).set_field("~other", "f", value);
  }
  void rebuild_replica(SimulatedNode& node) {
    node.find_replica(first_shard)->get_integrity().record_damage(CellCondition::Diverged);
    cluster_->check_convergence(60s);
    EXPECT_EQ(read_value("owner"), "player:42");
  }
};

INSTANTIATE_TEST_SUITE_P(Unlogged, ConflictScenario, testing::Bool(),
                         testing::PrintToStringParamName());

TEST_P(ConflictScenario, TakesNoWriteWhileOneVersionIsAbsent) {
  SimulatedNode& suspect = start_with_conflict();
  const TestSession session = open_idle_session();
  suspect.stop_process(Failure::ProcessCrash);
  run_for(1s);

  EXPECT_EQ(execute_request(session, make_write("1")).status.code, ErrorCode::Unavailable);
  EXPECT_TRUE(execute_request(session, Request(Strong).get_field("~other", "f")).is_ok());
  suspect.start_process();
  run_for(2s);
  EXPECT_TRUE(execute_request(session, make_write("2")).is_ok());
  rebuild_replica(suspect);
}

TEST_P(ConflictScenario, ReplaysNoWriteOnRecordThatDiffers) {
  SimulatedNode& suspect = start_with_conflict();
  SimulatedNode& leader = wait_for_leader();
  const TestSession session = open_idle_session();
  for (int count = 0; count < 3; ++count) {  // The client then uses the witnesses.
    ASSERT_TRUE(execute_request(session, make_write(std::to_string(count))).is_ok());
  }
  get_network().end_faults();
  restrict_elections(&suspect);
  const auto witness_count = count_requests(RequestKind::Witness);
  filter_requests(FilterAction::Drop, RequestKind::StrongWrite, &leader);
  const PendingReply reply = submit_request(session, make_claim("player:7"));
  run_for(10ms);
  ASSERT_EQ(*witness_count, 2);
  EXPECT_EQ(suspect.get_replica(first_shard).get_witness().get_records().count_items(get_key()), 0);
  leader.stop_process(Failure::ProcessCrash);

  EXPECT_FALSE(wait_for_reply(reply).is_ok());
  get_network().end_faults();
  leader.start_process();
  run_for(2s);
  rebuild_replica(suspect);
}

class MissedConflictScenario : public ConflictScenario {
 protected:
  // suspect_ lacks "owner". third_ has missed the verdict, and takes part in no later scrub.
  void SetUp() override {
    options_.settings.scrub_interval = 1s;
    start_with_cold_record();
    leader_ = &wait_for_leader();
    suspect_ = get_followers().front();
    third_ = get_followers().back();
    session_ = open_idle_session();
    for (int count = 0; count < 3; ++count) {  // The client then uses the witnesses.
      ASSERT_TRUE(execute_request(session_, Request(Strong).set_field("~other", "f", "v")).is_ok());
    }
    run_for(100ms);
    filter_messages<ScrubRequest>(FilterAction::Drop,
                                  [this](const Envelope& envelope, const auto&) {
                                    return envelope.destination == &third_->get_host();
                                  });
    append_filter_ = drop_appends(first_shard, {third_});
    restrict_elections(suspect_);
    suspect_->get_storage().lose_key(get_owner_key(*suspect_));
    wait_until("the suspect has the verdict", [&] {
      return suspect_->find_replica(first_shard)->get_hash_mismatch().may_differ(get_key());
    });
    if (GetParam()) {
      add_unlogged_conflict(*leader_);
    }
    filter_requests(FilterAction::Drop, RequestKind::StrongWrite, leader_);
  }
  std::size_t count_witness_records() {
    return third_->find_replica(first_shard)->get_witness().get_records().get_items().size();
  }
  void TearDown() override {
    get_network().end_faults();
    run_for(20s);
    EXPECT_EQ(read_value("owner"), "player:42");
    DamageScenario::TearDown();
  }

  SimulatedNode* leader_ = nullptr;
  SimulatedNode* suspect_ = nullptr;
  SimulatedNode* third_ = nullptr;
  TestSession session_;
  FilterId append_filter_{};
};

INSTANTIATE_TEST_SUITE_P(Unlogged, MissedConflictScenario, testing::Bool(),
                         testing::PrintToStringParamName());

TEST_P(MissedConflictScenario, LeaderReplaysNoIncompleteWriteOnRecordThatDiffers) {
  const PendingReply reply = submit_request(session_, make_claim("player:7"));
  wait_for_witness_records({third_}, 1);
  leader_->stop_process(Failure::ProcessCrash);
  get_network().remove_filter(append_filter_);

  EXPECT_FALSE(wait_for_reply(reply).is_ok());
  EXPECT_TRUE(wait_for_leader().get_state(first_shard).get_committed().get_unreplayed().is_empty());
  leader_->start_process();
}

TEST_P(MissedConflictScenario, WitnessLearnsOfConflictFromItsLeader) {
  get_network().remove_filter(append_filter_);
  run_for(2s);
  const auto witness_count = count_requests(RequestKind::Witness);
  submit_request(session_, make_claim("player:7"));
  run_for(10ms);

  ASSERT_EQ(*witness_count, 2);
  EXPECT_EQ(count_witness_records(), 0);
  EXPECT_EQ(third_->get_raft_state(first_shard).has_unlogged_mismatch(), GetParam());
}

TEST_P(ConflictScenario, RepairKeepsAbsentVersionUntilItsNodeReturnsEmpty) {
  options_.spare_node_count = 1;
  SimulatedNode& suspect = start_with_conflict();
  SimulatedNode& leader = wait_for_leader();
  suspect.stop_process(Failure::PowerLoss);
  std::vector<NodeId> placement = cluster_->get_map().placement[0];
  std::ranges::replace(placement, suspect.get_id(), cluster_->get_nodes().back().get_id());
  cluster_->set_placement(first_shard, placement);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.set_cluster_map(cluster_->get_map());
  }
  run_for(20s);

  EXPECT_TRUE(leader.get_raft_state(first_shard).get_last_view().has_voter(suspect.get_id()));
  EXPECT_EQ(leader.get_raft_state(first_shard).get_last_view().get_voter_count(), 3);
  EXPECT_THAT(execute_request(open_idle_session(), make_get(Strong, "owner")).status.message,
              HasSubstr("is damaged"));
  get_network().end_faults();
  suspect.get_storage().wipe_disk();
  suspect.start_process();
  cluster_->check_convergence(60s);
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_P(ConflictScenario, MoveChangesNoVoterUntilTheConflictEnds) {
  options_.spare_node_count = 1;
  SimulatedNode& suspect = start_with_conflict();
  SimulatedNode& leader = wait_for_leader();
  const NodeId target = cluster_->get_nodes().back().get_id();
  std::vector<NodeId> placement = cluster_->get_map().placement[0];
  std::ranges::replace(placement, suspect.get_id(), target);
  cluster_->set_placement(first_shard, placement);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.set_cluster_map(cluster_->get_map());
  }
  run_for(20s);

  EXPECT_FALSE(leader.get_raft_state(first_shard).get_last_view().has_voter(target));
  get_network().end_faults();
  rebuild_replica(suspect);
}

TEST_P(ConflictScenario, ReplicaThatIsRebuiltFromEmptyDiskKnowsOfConflict) {
  SimulatedNode& suspect = start_with_conflict();
  const std::vector<SimulatedNode*> followers = get_followers();
  SimulatedNode& copy = *followers[followers[0] == &suspect ? 1 : 0];
  filter_messages<ScrubRequest>(FilterAction::Drop,
                                [](const Envelope&, const auto&) { return true; });
  // Only the snapshot can then tell it.
  rewrite_messages<Append>(
      [](Append& append) { return std::exchange(append.has_hash_mismatch, false); });
  copy.stop_process(Failure::PowerLoss);
  copy.get_storage().wipe_disk();
  copy.start_process();
  run_for(10s);
  ASSERT_EQ(copy.get_raft_state(first_shard).get_trust(), Trust::Verified);
  copy.stop_process(Failure::ProcessCrash);
  copy.start_process();
  run_for(1s);

  EXPECT_TRUE(copy.find_replica(first_shard)->get_hash_mismatch().may_differ(get_key()));
  EXPECT_EQ(copy.get_raft_state(first_shard).has_unlogged_mismatch(), GetParam());
  get_network().end_faults();
  rebuild_replica(suspect);
}

TEST_P(ConflictScenario, ReplacesNeitherVersionBySnapshot) {
  options_.settings.retained_log_bytes = 16 * kibibyte;
  options_.settings.retained_wal_bytes = 0;
  options_.settings.wal_segment_bytes = 64 * kibibyte;
  SimulatedNode& suspect = start_with_conflict();
  SimulatedNode& leader = wait_for_leader();
  const TestSession session = open_idle_session();
  const FilterId filter = drop_appends(first_shard, {&suspect});
  // These precede the detection of the lag.
  for (int count = 0; count < 30; ++count) {
    const std::string value = std::to_string(count) + std::string(10000, 'x');
    ASSERT_TRUE(execute_request(session, make_write(value)).is_ok());
  }
  complete_checkpoint(leader);
  complete_checkpoint(leader);
  run_for(1s);
  get_network().remove_filter(filter);
  run_for(10s);

  EXPECT_TRUE(leader.get_replica(first_shard)
                  .get_raft_leader()
                  ->get_progress()
                  .find_link(suspect.get_id())
                  ->needs_snapshot());
  EXPECT_EQ(suspect.get_counters().installed_snapshots, 0);
  rebuild_replica(suspect);
}

TEST_P(ConflictScenario, KeepsTheWalThatTheAbsentVersionNeeds) {
  limit_retention();
  options_.shard_count = 2;
  SimulatedNode& suspect = start_with_conflict();
  SimulatedNode& leader = wait_for_leader();
  suspect.stop_process(Failure::ProcessCrash);
  append_marker();
  write_beyond_retention(second_shard);
  const LogIndex index = leader.get_raft_state(first_shard).get_commit_index();

  suspect.start_process();
  wait_until("it has caught up",
             [&] { return suspect.get_raft_state(first_shard).get_commit_index() >= index; });
  get_network().end_faults();
  rebuild_replica(suspect);
}

TEST_P(ConflictScenario, VoterSendsNoMissingEntriesWithoutChecksumsToCandidate) {
  SimulatedNode& suspect = start_with_conflict();
  SimulatedNode& leader = wait_for_leader();
  std::vector<SimulatedNode*> followers = get_followers();
  std::ranges::sort(followers, {}, [&](const SimulatedNode* node) {
    return leader.get_raft_state(first_shard).get_succession_order(node->get_id());
  });
  run_for(1s);
  get_network().end_faults();
  const auto message_count = count_messages<MissingEntries>(
      [](const Envelope&, const auto& message) { return message.shard == first_shard; });
  const FilterId filter = drop_appends(first_shard, {followers[0]});
  ASSERT_TRUE(execute_request(open_idle_session(), make_write("1")).is_ok());
  run_for(20ms);  // The other follower then has the entry.
  leader.stop_process(Failure::ProcessCrash);
  get_network().remove_filter(filter);
  wait_for_leader();

  EXPECT_EQ(*message_count > 0, !GetParam());
  leader.start_process();
  run_for(2s);
  rebuild_replica(suspect);
}

TEST_P(ConflictScenario, KeepsVersionWhoseReplicaHasHadReadError) {
  SimulatedNode& suspect = start_with_conflict();
  // A single error could end by a complete read before a snapshot would start.
  for (int round = 0; round < 50; ++round) {
    suspect.find_replica(first_shard)->get_integrity().record_damage(CellCondition::Unreadable);
    ASSERT_TRUE(execute_request(open_idle_session(), make_write("1")).is_ok());
    run_for(100ms);
  }
  run_for(60s);

  EXPECT_EQ(suspect.get_counters().installed_snapshots, 0);
  EXPECT_FALSE(is_damaged(get_condition(suspect)));
  rebuild_replica(suspect);
}

TEST_P(ConflictScenario, DisputedCopyIsNoReasonToReplaceTheOtherVersion) {
  options_.settings.retained_wal_bytes = 0;
  SimulatedNode& suspect = start_with_conflict();
  const std::vector<SimulatedNode*> followers = get_followers();
  run_for(100ms);  // The followers then know of the conflict.
  record_disputed_entries(*followers[followers[0] == &suspect ? 1 : 0]);
  suspect.stop_process(Failure::ProcessCrash);
  append_marker();
  run_for(1s);
  wait_for_leader()
      .find_replica(first_shard)
      ->get_raft()
      .get_state()
      .trim_log(wait_for_leader().get_state(first_shard).get_cached_index());
  suspect.start_process();
  run_for(10s);

  EXPECT_EQ(suspect.get_state(first_shard).get_generation(), 0);
  get_network().end_faults();
  rebuild_replica(suspect);
}

class SlowHashScenario : public DamageScenario {
 protected:
  void SetUp() override {
    options_.spare_node_count = 1;
    options_.settings.scrub_interval = 15s;
    start_with_cold_record();
  }
  void expect_prompt_move(const SimulatedNode& source) {
    SimulatedNode& leader = wait_for_leader();
    const NodeId target = cluster_->get_nodes().back().get_id();
    std::vector<NodeId> placement = cluster_->get_map().placement[0];
    std::ranges::replace(placement, source.get_id(), target);
    cluster_->set_placement(first_shard, placement);
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.set_cluster_map(cluster_->get_map());
    }
    wait_until(
        "the target votes",
        [&] { return leader.get_raft_state(first_shard).get_last_view().has_voter(target); }, 10s);
  }
};

TEST_F(SlowHashScenario, MoveDoesNotWaitForUnfitVoter) {
  const std::vector<SimulatedNode*> followers = get_followers();
  followers[0]->get_storage().set_extra_latency(DiskOperation::Read, 20s);
  expect_prompt_move(*followers[1]);
}

TEST_F(SlowHashScenario, MoveBesideUnfitVoterWaitsForConfirmation) {
  const std::vector<SimulatedNode*> followers = get_followers();
  followers[0]->get_storage().set_extra_latency(DiskOperation::Read, 20s);
  wait_until("the voter is unfit", [&] {
    return followers[0]->get_node().get_fitness_monitor().get_fitness() != Fitness::Fit;
  });
  expect_prompt_move(*followers[1]);
  EXPECT_EQ(get_condition(cluster_->get_nodes().back()), CellCondition::Intact);
}

TEST_F(SlowHashScenario, MoveDoesNotWaitForItsSource) {
  const SimulatedNode& source = *get_followers().back();
  filter_messages<ScrubReply>(FilterAction::Drop, [&](const Envelope& envelope, const auto& reply) {
    return envelope.source == &source.get_host() && reply.stage == ScrubStage::Hashed;
  });
  expect_prompt_move(source);
}

TEST_F(SlowHashScenario, MoveDoesNotWaitForPeriodicScrub) {
  const SimulatedNode& source = *get_followers().back();
  // The scrub that begins first never ends.
  const auto first_id = std::make_shared<std::optional<ScrubId>>();
  filter_messages<ScrubReply>(FilterAction::Drop, [=](const Envelope&, const auto& reply) {
    if (reply.shard != first_shard) {
      return false;
    }
    *first_id = first_id->value_or(reply.id);
    return reply.id == *first_id;
  });
  wait_until("a scrub begins", [&] { return first_id->has_value(); });
  expect_prompt_move(source);
}

TEST(HashMismatchTest, KeepsDifferencesOfMemberThatTookNoPart) {
  HashMismatch conflict;
  conflict.apply_verdict({"first", {1, 2}}, /*has_all_members=*/false);
  conflict.apply_verdict({"second", {2, 3}}, /*has_all_members=*/false);
  EXPECT_THAT(conflict.agreed_buckets, testing::ElementsAre(2));

  conflict.apply_verdict({"third", {2, 3}}, /*has_all_members=*/true);
  EXPECT_THAT(conflict.agreed_buckets, testing::ElementsAre(2, 3));
}

TEST_F(DamageScenario, ReplicaThatIsKnownToBeDivergedCausesNoConflict) {
  options_.settings.scrub_interval = 1s;
  start_with_cold_record();
  const std::vector<SimulatedNode*> followers = get_followers();
  // No transfer starts, as if the snapshot did not fit, so the follower takes part in scrubs.
  rewrite_messages<AppendReply>([](AppendReply& reply) {
    return std::exchange(reply.condition, CellCondition::Intact) != CellCondition::Intact;
  });
  followers[0]->get_storage().lose_key(get_owner_key(*followers[0]));
  wait_for_condition(*followers[0], CellCondition::Diverged);
  followers[1]->stop_process(Failure::ProcessCrash);
  run_for(60s);

  EXPECT_FALSE(has_conflict(wait_for_leader()));
}

TEST_F(DamageScenario, MoveFindsDivergentOneOfThreeReplicas) {
  options_.spare_node_count = 1;
  start_with_cold_record();
  SimulatedNode& leader = wait_for_leader();
  const std::vector<SimulatedNode*> followers = get_followers();
  // The scrub would otherwise race with the move.
  const FilterId filter = filter_messages<ScrubRequest>(
      FilterAction::Drop, [](const Envelope&, const auto&) { return true; });
  followers[0]->get_storage().lose_key(get_owner_key(*followers[0]));
  cluster_->set_placement(first_shard, {leader.get_id(), followers[0]->get_id(),
                                        cluster_->get_nodes().back().get_id()});
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.set_cluster_map(cluster_->get_map());
  }
  run_for(5s);
  get_network().remove_filter(filter);

  cluster_->check_convergence(60s);
  EXPECT_THAT(get_owner_key(*followers[0]), HasSubstr("owner"));
}

TEST_F(DamageScenario, MoveKeepsOnlyReplicaIfItsCopyDiffers) {
  options_.replica_count = 1;
  options_.spare_node_count = 1;
  start_with_cold_record();
  SimulatedNode& source = wait_for_leader();
  SimulatedNode& target = cluster_->get_nodes().back();
  cluster_->set_placement(first_shard, {target.get_id()});
  cluster_->end_faults();
  wait_until("it has a replica", [&] { return target.find_replica(first_shard) != nullptr; });
  wait_for_condition(target, CellCondition::Unconfirmed);
  target.get_storage().lose_key(get_owner_key(target));
  run_for(10s);
  ASSERT_TRUE(source.is_serving(first_shard));
  source.get_process().post_event([&] {
    source.find_replica(first_shard)->get_raft_leader()->transfer_leadership(target.get_id());
  });
  run_for(10s);
  ASSERT_TRUE(target.is_serving(first_shard));
  ASSERT_FALSE(source.find_replica(first_shard)->get_raft_state().is_inactive());

  target.find_replica(first_shard)->get_integrity().record_damage(CellCondition::Diverged);
  cluster_->check_convergence(60s);
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(DamageScenario, MoveKeepsOnlyReplicaUntilItsCopyIsCompared) {
  options_.replica_count = 1;
  options_.spare_node_count = 1;
  start_with_cold_record();
  SimulatedNode& source = wait_for_leader();
  SimulatedNode& target = cluster_->get_nodes().back();
  cluster_->set_placement(first_shard, {target.get_id()});
  cluster_->end_faults();
  filter_messages<ScrubRequest>(FilterAction::Drop,
                                [](const Envelope&, const auto&) { return true; });
  run_for(5s);
  source.get_process().post_event([&] {
    source.find_replica(first_shard)->get_raft_leader()->transfer_leadership(target.get_id());
  });
  run_for(5s);

  ASSERT_TRUE(target.is_serving(first_shard));
  EXPECT_TRUE(target.get_raft_state(first_shard).get_last_view().has_voter(source.get_id()));
}

TEST_F(DamageScenario, SnapshotsOfDivergedLeaderDoNotOutvoteIntactReplicas) {
  options_.replica_count = 5;
  start_with_cold_record();
  SimulatedNode& leader = wait_for_leader();
  const std::vector<SimulatedNode*> followers = get_followers();
  leader.get_storage().lose_key(get_owner_key(leader));
  // No scrub may give a verdict before both snapshots are installed.
  filter_messages<ScrubRequest>(FilterAction::Drop,
                                [](const Envelope&, const auto&) { return true; });
  for (SimulatedNode* follower : {followers[0], followers[1]}) {
    follower->stop_process(Failure::PowerLoss);
    follower->get_storage().wipe_disk();
    follower->start_process();
    wait_until("it is rebuilt", [&] { return cluster_->is_verified_everywhere(*follower); });
    ASSERT_EQ(get_condition(*follower), CellCondition::Unconfirmed);
  }
  restart_node(leader);  // Ends the scrub that began after the first snapshot.
  run_for(100ms);
  get_network().end_faults();

  cluster_->check_convergence(60s);
  EXPECT_EQ(read_value("owner"), "player:42");
}

}  // namespace
}  // namespace tandemkv::simulator
