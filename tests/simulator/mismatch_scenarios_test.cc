// D4: the log carries a difference between replicas to every later leader.

#include <gmock/gmock.h>

#include "tests/simulator/damage_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using testing::HasSubstr;

class LoggedMismatchScenario : public DamageScenario {
 protected:
  // Afterwards session_ uses the witnesses.
  void start_with_frequent_scrubs() {
    options_.settings.scrub_interval = 1s;
    start_with_cold_record();
    leader_ = &wait_for_leader();
    followers_ = get_followers();
    suspect_ = followers_.front();
    session_ = open_idle_session();
    for (int count = 0; count < 3; ++count) {
      ASSERT_TRUE(execute_request(session_, Request(Strong).set_field("~other", "f", "v")).is_ok());
    }
    run_for(100ms);
  }
  static void lose_owner(SimulatedNode& node) { node.get_storage().lose_key(get_owner_key(node)); }
  // Only leader_ and suspect_ take part in the scrub.
  void wait_for_conflict() {
    followers_.back()->stop_process(Failure::ProcessCrash);
    lose_owner(*suspect_);
    wait_until("the scrub has ended", [&] { return has_conflict(*leader_); });
  }
  FilterId drop_scrub_requests(const SimulatedNode* node = nullptr) {
    return filter_messages<ScrubRequest>(
        FilterAction::Drop, [node](const Envelope& envelope, const auto& /*request*/) {
          return node == nullptr || envelope.destination == &node->get_host();
        });
  }
  void drop_verdicts(const SimulatedNode* node) {
    filter_messages<ScrubRequest>(
        FilterAction::Drop, [node](const Envelope& envelope, const auto& request) {
          return envelope.destination == &node->get_host() && request.has_verdict;
        });
  }
  void elect_suspect() {
    restrict_elections(suspect_);
    leader_->stop_process(Failure::ProcessCrash);
    wait_until("the suspect leads", [&] { return suspect_->is_serving(first_shard); });
  }
  // Logs a mismatch without any agreed bucket. Returns the leader.
  SimulatedNode& dispute_control_state() {
    drop_scrub_requests();
    SimulatedNode& leader = wait_for_leader();
    leader.get_process().post_event([&] {
      leader.find_replica(first_shard)->get_leader()->append_hash_mismatch({"test", {}, 1});
    });
    wait_until("the entry has committed", [&] { return has_conflict(leader); });
    return leader;
  }
  // Of five replicas, only suspect_ and two that have missed the conflict remain. Those witness a
  // write that succeeds only on the wrong version.
  PendingReply fail_over_with_stale_witnesses() {
    options_.replica_count = 5;
    start_with_frequent_scrubs();
    const std::vector stale_nodes{followers_[2], followers_[3]};
    const FilterId appends = drop_appends(first_shard, stale_nodes);
    // Its hash would give the leader's version a majority.
    filter_messages<ScrubReply>(FilterAction::Drop, [&](const Envelope& envelope,
                                                        ScrubReply reply) {
      if (envelope.source != &followers_[1]->get_host()) {
        return false;
      }
      reply.stage = ScrubStage::Ended;
      get_network().inject_frame(envelope.connection, encode_to_string(ScrubReply::type, reply));
      return true;
    });
    restrict_elections(suspect_);
    lose_owner(*suspect_);
    wait_until("the suspect knows of the conflict", [&] { return has_conflict(*suspect_); });
    filter_requests(FilterAction::Drop, RequestKind::StrongWrite, leader_);
    PendingReply reply = submit_request(session_, make_claim("player:7"));
    wait_for_witness_records(stale_nodes, 1);
    followers_[1]->stop_process(Failure::ProcessCrash);
    leader_->stop_process(Failure::ProcessCrash);
    get_network().remove_filter(appends);
    return reply;
  }
  void expect_refused_owner() {
    EXPECT_THAT(execute_request(open_idle_session(), make_get(Strong, "owner")).status.message,
                HasSubstr("is damaged"));
  }
  void expect_recovery(std::string_view expected_owner = "player:42") {
    cluster_->end_faults();
    const auto has_ended = [&] {
      const SimulatedNode* const leader = cluster_->find_leader(first_shard);
      if (leader == nullptr) {
        return false;
      }
      const ControlState& state = leader->get_state(first_shard).get_committed();
      return !state.get_hash_mismatch().is_set() && state.get_unreplayed().is_empty();
    };
    wait_until("the mismatch has ended", has_ended, 120s);
    EXPECT_EQ(read_value("owner"), expected_owner);
  }

  SimulatedNode* leader_ = nullptr;
  SimulatedNode* suspect_ = nullptr;
  std::vector<SimulatedNode*> followers_;
  TestSession session_;
};

TEST_F(LoggedMismatchScenario, OutlastsRestartOfReplicaWhoseStoreWritesNothing) {
  start_with_frequent_scrubs();
  filter_messages<ScrubReply>(FilterAction::Drop, [&](const Envelope& envelope, const auto& reply) {
    if (envelope.source == &suspect_->get_host() && reply.shard == first_shard &&
        reply.stage == ScrubStage::Hashed && reply.cell_count == 1) {
      suspect_->get_storage().set_extra_latency(DiskOperation::StoreWrite, 10s);
    }
    return false;
  });
  wait_for_conflict();
  drop_scrub_requests();
  run_for(100ms);
  suspect_->stop_process(Failure::ProcessCrash);
  suspect_->get_storage().set_extra_latency(DiskOperation::StoreWrite, 0s);
  suspect_->start_process();
  followers_.back()->start_process();
  elect_suspect();

  expect_refused_owner();
  EXPECT_TRUE(execute_request(session_, Request(Strong).get_field("~other", "f")).is_ok());
  expect_recovery();
}

TEST_F(LoggedMismatchScenario, OutlastsCheckpointAndRestartOfAllReplicas) {
  start_with_frequent_scrubs();
  wait_for_conflict();
  drop_scrub_requests();
  run_for(100ms);
  for (SimulatedNode* node : {leader_, suspect_}) {
    complete_checkpoint(*node);
    restart_node(*node);
  }

  expect_refused_owner();
  expect_recovery();
}

TEST_F(LoggedMismatchScenario, TwoStaleWitnessesOfFiveCauseNoReplayOnRecordThatDiffers) {
  const PendingReply reply = fail_over_with_stale_witnesses();
  wait_for_leader();

  EXPECT_FALSE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(suspect_->get_counters().replayed_writes, 0);
  expect_recovery();
}

TEST_F(LoggedMismatchScenario, LeaderThatGaveNoHashGivesNoHistoryOfRecordThatDiffers) {
  start_with_frequent_scrubs();
  Worker& worker = leader_->get_node().get_worker();
  const auto read_history = [&] {
    std::optional<std::string> page;
    leader_->get_process().post_event([&] {
      EXPECT_TRUE(worker.get_history_reader()
                      .add_query({{get_key(), true}, {{first_shard, 1}}},
                                 [&](std::string_view bytes) { page = bytes; })
                      .is_ok());
    });
    wait_until("the page is complete", [&] { return page.has_value(); });
    return *page;
  };
  ASSERT_THAT(read_history(), HasSubstr("player:42"));
  // A read error ends its hash, and it cannot hand over.
  filter_messages<ShardSignal>(FilterAction::Drop,
                               [](const Envelope&, const auto&) { return true; });
  damage_owner(*leader_);
  lose_owner(*suspect_);
  wait_until("the scrub has ended", [&] { return has_conflict(*leader_); });

  ASSERT_TRUE(leader_->is_serving(first_shard));
  EXPECT_TRUE(leader_->get_replica(first_shard).get_hash_mismatch().may_differ(get_key()));
  EXPECT_THAT(read_history(), testing::Not(HasSubstr("player:42")));
  leader_->get_storage().clear_damage();
  suspect_->find_replica(first_shard)->get_integrity().record_damage(CellCondition::Diverged);
  expect_recovery();
}

TEST_F(LoggedMismatchScenario, OutvotedReplicaThatMissesItsVerdictServesNoWrongRecord) {
  start_with_frequent_scrubs();
  drop_verdicts(suspect_);
  lose_owner(*suspect_);
  wait_until("the suspect has the entry", [&] { return has_conflict(*suspect_); });
  EXPECT_EQ(read_value("owner"), "player:42");
  drop_scrub_requests();
  elect_suspect();

  ASSERT_EQ(get_condition(*suspect_), CellCondition::Intact);
  expect_refused_owner();
  expect_recovery();
}

TEST_F(LoggedMismatchScenario, CopyOfConfirmedReplicaServesRecordBeforeItsOwnScrub) {
  start_with_frequent_scrubs();
  lose_owner(*suspect_);
  wait_for_condition(*suspect_, CellCondition::Diverged);
  drop_scrub_requests();
  wait_for_condition(*suspect_, CellCondition::Unconfirmed);
  run_for(100ms);
  restart_node(*suspect_);
  run_for(1s);
  elect_suspect();

  ASSERT_TRUE(suspect_->get_state(first_shard).get_committed().get_hash_mismatch().is_set());
  EXPECT_EQ(read_value("owner"), "player:42");
  expect_recovery();
}

TEST_F(LoggedMismatchScenario, ConflictDoesNotEndForReplicaThatIsAbsentFromTheAgreement) {
  start_with_frequent_scrubs();
  wait_for_conflict();
  suspect_->stop_process(Failure::ProcessCrash);
  followers_.back()->start_process();
  wait_until("the others agree", [&] { return !has_conflict(*leader_); });
  run_for(100ms);
  EXPECT_TRUE(leader_->get_state(first_shard).get_committed().get_hash_mismatch().is_set());
  EXPECT_EQ(read_value("owner"), "player:42");
  drop_scrub_requests();
  suspect_->start_process();
  run_for(1s);
  elect_suspect();

  expect_refused_owner();
  expect_recovery();
}

class OldDiskScenario : public LoggedMismatchScenario {
 protected:
  // Returns the disk of suspect_ with its wrong cells, from before any scrub has found them.
  std::shared_ptr<const DiskImage> copy_disk_and_end_mismatch() {
    start_with_frequent_scrubs();
    const FilterId scrubs = drop_scrub_requests();
    run_for(100ms);
    lose_owner(*suspect_);
    const auto image = suspect_->get_storage().copy_disk();
    get_network().remove_filter(scrubs);
    wait_for_rebuild(*suspect_);
    return image;
  }
  void wait_for_rebuild(const SimulatedNode& node) {
    wait_for_condition(node, CellCondition::Diverged);
    wait_for_condition(node, CellCondition::Intact);
    expect_recovery();
  }
  void restore_suspect(const DiskImage& image) {
    drop_scrub_requests();
    suspect_->stop_process(Failure::PowerLoss);
    suspect_->get_storage().restore_disk(image);
    suspect_->start_process();
    wait_until("it is verified", [&] { return cluster_->is_verified_everywhere(*suspect_); });
    ASSERT_EQ(suspect_->get_state(first_shard).get_generation(), 0);
  }
  void expect_refusal_and_repair() {
    elect_suspect();
    expect_refused_owner();
    EXPECT_TRUE(
        execute_request(open_idle_session(), Request(Strong).get_field("~third", "f")).is_ok());
    cluster_->end_faults();
    wait_until(
        "it is rebuilt", [&] { return suspect_->get_state(first_shard).get_generation() > 0; },
        120s);
    expect_recovery();
  }
};

TEST_F(OldDiskScenario, ServesNoRecordOfMismatchThatHasEnded) {
  restore_suspect(*copy_disk_and_end_mismatch());
  complete_checkpoint(*suspect_);
  restart_node(*suspect_);
  run_for(1s);

  EXPECT_EQ(get_condition(*suspect_), CellCondition::Unconfirmed);
  expect_refusal_and_repair();
}

TEST_F(OldDiskScenario, HandsOverToConfirmedReplicaWhileTheThirdIsDown) {
  restore_suspect(*copy_disk_and_end_mismatch());
  elect_suspect();
  get_network().end_faults();
  wait_until("the other one leads", [&] { return followers_.back()->is_serving(first_shard); });

  EXPECT_EQ(read_value("owner"), "player:42");
  write_value("coins", "150");
  expect_recovery();
}

TEST_F(OldDiskScenario, ServesNoRecordOfEarlierMismatchAfterAnotherOne) {
  const auto image = copy_disk_and_end_mismatch();
  SimulatedNode& other = *followers_.back();
  complete_checkpoint(other);
  const std::string& prefix = other.get_state(first_shard).get_cache().get_generation_prefix();
  for (const std::string& key : other.get_storage().list_keys(prefix)) {
    if (key.find("~other") != std::string::npos) {
      other.get_storage().lose_key(key);
    }
  }
  wait_for_rebuild(other);
  restore_suspect(*image);

  expect_refusal_and_repair();
}

// The absent replica keeps the mismatch in force, but only for itself.
TEST_F(LoggedMismatchScenario, KeepsWriteOfConfirmedLeaderThroughFailover) {
  options_.replica_count = 5;
  start_with_frequent_scrubs();
  lose_owner(*suspect_);
  wait_for_condition(*suspect_, CellCondition::Diverged);
  suspect_->stop_process(Failure::ProcessCrash);
  run_for(1s);
  ASSERT_EQ(read_value("owner"), "player:42");
  const FilterId appends = drop_appends();
  const PendingReply reply = submit_request(session_, make_set(Strong, "owner", "player:7"));
  run_for(20ms);
  leader_->stop_process(Failure::ProcessCrash);
  run_for(1ms);
  get_network().remove_filter(appends);

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  expect_recovery("player:7");
}

TEST_F(LoggedMismatchScenario, OutvotedSuccessorNeitherLosesNorRepeatsCompleteWrite) {
  options_.replica_count = 5;
  start_with_frequent_scrubs();
  drop_verdicts(suspect_);
  lose_owner(*suspect_);
  wait_until("the suspect has the entry", [&] { return has_conflict(*suspect_); });
  drop_scrub_requests();
  ASSERT_EQ(read_value("owner"), "player:42");
  run_for(100ms);
  const FilterId appends = drop_appends();
  // Its condition is false on the suspect's version.
  ASSERT_TRUE(execute_request(session_, Request(Strong)
                                            .require_equal(get_key(), "owner", "player:42")
                                            .set_field(get_key(), "owner", "player:7"))
                  .used_fast_path);
  leader_->stop_process(Failure::ProcessCrash);
  run_for(1ms);
  get_network().remove_filter(appends);
  elect_suspect();

  expect_refused_owner();
  expect_recovery("player:7");
}

TEST_F(LoggedMismatchScenario, SubscriptionGetsGapInsteadOfEarlierEntriesOfRecordThatDiffers) {
  start_with_frequent_scrubs();
  std::vector<NotificationKind> kinds;
  session_.client->subscribe_key(
      get_key(), [&](const Notification& notification) { kinds.push_back(notification.kind); },
      /*is_recorded=*/false);
  wait_until("it has subscribed", [&] { return !kinds.empty(); });
  filter_messages<ChangeNotice>(FilterAction::Drop,
                                [](const Envelope&, const auto&) { return true; });
  filter_requests(FilterAction::Drop, RequestKind::Subscribe);
  write_value("coins", "150");
  wait_for_conflict();
  drop_scrub_requests();
  followers_.back()->start_process();
  elect_suspect();
  get_network().end_faults();
  drop_scrub_requests();
  wait_until("it has resumed", [&] { return kinds.size() > 1; });

  EXPECT_EQ(kinds[1], NotificationKind::Gap);
  session_.client->crash_process(Failure::ProcessCrash);
  expect_recovery();
}

TEST_F(LoggedMismatchScenario, CommitsNoPreparedEffectsWhileControlStatesMayDiffer) {
  options_.shard_count = 2;
  start_cluster();
  const FilterId commits = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(open_session(), make_set(Strong, "owner", "player:42")
                                                  .set_field(get_key(second_shard), "coins", "5"))
                  .is_ok());
  const ControlState& committed = dispute_control_state().get_state(first_shard).get_committed();
  get_network().remove_filter(commits);
  run_for(10s);

  EXPECT_FALSE(committed.get_locks().is_empty());
  expect_recovery();
}

TEST_F(LoggedMismatchScenario, RetryGetsNoStoredOutcomeWhileControlStatesMayDiffer) {
  start_cluster();
  const TestSession session = open_session(/*use_witnesses=*/false);
  const FilterId replies = filter_messages<ClientReply>(
      FilterAction::Drop, [&](const Envelope& envelope, const auto& /*reply*/) {
        return envelope.destination == &session.get_host();
      });
  const PendingReply reply = submit_request(session, make_set(Strong, "owner", "player:42"));
  run_for(50ms);
  const SimulatedNode& leader = dispute_control_state();
  get_network().remove_filter(replies);
  get_network().reset_connections(session.get_host(), leader.get_host());

  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::Indeterminate);
  expect_recovery();
}

TEST_F(LoggedMismatchScenario, ConflictOfClusterVersion3GetsEntryAfterUpgrade) {
  start_with_frequent_scrubs();
  drop_scrub_requests();
  followers_.back()->stop_process(Failure::ProcessCrash);
  lose_owner(*suspect_);
  for (SimulatedNode* node : {leader_, suspect_}) {
    node->find_replica(first_shard)->get_integrity().apply_unlogged_verdict({"test"}, false);
  }
  run_for(100ms);
  restart_node(*leader_);
  restart_node(*suspect_);
  run_for(3s);

  const ControlState& committed = suspect_->get_state(first_shard).get_committed();
  EXPECT_TRUE(committed.get_hash_mismatch().may_differ(get_key()));
  expect_refused_owner();
  expect_recovery();
}

}  // namespace
}  // namespace tandemkv::simulator
