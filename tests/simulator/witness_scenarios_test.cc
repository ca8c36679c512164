#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

using WitnessScenario = ScenarioTest;

TEST_F(WitnessScenario, RecoversAcknowledgedWriteThatNoFollowerLogged) {
  start_cluster();
  ASSERT_TRUE(complete_unlogged_write(make_set(Strong, "owner", "player:42")).is_ok());
  wait_for_leader().stop_process(Failure::PowerLoss);
  run_for(1ms);  // The filter drops the Appends that are in flight.
  get_network().end_faults();

  EXPECT_EQ(read_value("owner"), "player:42");
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 1);
}

TEST_F(WitnessScenario, CompletesOnFastPathWithMemberThatIsDownSinceAllNodesStarted) {
  start_cluster();
  std::vector<SimulatedNode*> nodes = get_followers();
  nodes.push_back(&wait_for_leader());
  for (SimulatedNode* node : nodes) {
    node->stop_process(Failure::ProcessCrash);
  }
  for (SimulatedNode* node : std::span(nodes).subspan(1)) {
    node->start_process();
  }
  run_for(3s);

  EXPECT_TRUE(complete_unlogged_write(make_set(Strong, "owner", "player:42")).used_fast_path);
}

TEST_F(WitnessScenario, KeepsRecordWhileElectionsAreBlockedBeyondEveryTimer) {
  options_.settings.client_expiry = 2s;
  options_.settings.checkpoint_interval = 2s;
  start_cluster();
  const auto followers = get_followers();
  ASSERT_TRUE(complete_unlogged_write(make_set(Strong, "owner", "player:42")).is_ok());
  restrict_elections(nullptr);
  wait_for_leader().stop_process(Failure::ProcessCrash);
  run_for(30s);
  ASSERT_EQ(cluster_->find_leader(first_shard), nullptr);
  // The records must also outlive the WAL segments that a checkpoint has released.
  for (SimulatedNode* follower : followers) {
    const std::uint64_t checkpoint_count = follower->get_counters().checkpoints;
    follower->request_checkpoint();
    wait_until("a checkpoint ends",
               [&] { return follower->get_counters().checkpoints > checkpoint_count; });
    follower->stop_process(Failure::ProcessCrash);
    follower->start_process();
  }
  get_network().end_faults();

  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(WitnessScenario, ReadsWriteThatFollowersLoggedButNoWitnessHolds) {
  start_cluster();
  const TestSession writer = open_session(false);
  const TestSession reader = open_session();
  SimulatedNode& leader = wait_for_leader();
  const LogIndex index = leader.get_raft_state(first_shard).get_log().get_last_index() + 1;
  filter_messages<Append>(FilterAction::Drop, [&](const Envelope& envelope, const Append& append) {
    return envelope.source == &leader.get_host() && append.commit_index >= index;
  });
  ASSERT_TRUE(execute_request(writer, make_set(Strong, "owner", "player:42")).is_ok());
  for (const SimulatedNode* follower : get_followers()) {
    ASSERT_LT(follower->get_raft_state(first_shard).get_commit_index(), index);
    ASSERT_TRUE(follower->find_replica(first_shard)->get_witness().get_records().is_empty());
  }
  leader.stop_process(Failure::ProcessCrash);

  EXPECT_EQ(execute_request(reader, make_get(Strong, "owner")).results.at(0).value, "player:42");
  get_network().end_faults();
}

TEST_F(WitnessScenario, KeepsWriteAfterPowerLossOfLeaderAndWitness) {
  start_cluster();
  const auto followers = get_followers();
  filter_requests(FilterAction::Drop, RequestKind::Witness, followers[3]);
  ASSERT_TRUE(complete_unlogged_write(make_set(Strong, "owner", "player:42")).is_ok());
  wait_for_leader().stop_process(Failure::PowerLoss);
  followers[0]->stop_process(Failure::PowerLoss);
  followers[0]->start_process();
  ASSERT_FALSE(followers[0]->find_replica(first_shard)->get_witness().get_records().is_empty());
  get_network().end_faults();

  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(WitnessScenario, KeepsFastResultAgainstEntryThatFormerLeaderLoggedAlone) {
  start_cluster();
  const TestSession first_session = open_session(false);
  SimulatedNode& first_leader = wait_for_leader();
  drop_appends();
  submit_request(first_session, make_claim("first"));
  run_for(10ms);
  const RaftState& state = first_leader.get_raft_state(first_shard);
  ASSERT_EQ(state.get_log().get_last_index(), state.get_commit_index() + 1);
  first_session.client->crash_process(Failure::ProcessCrash);
  first_leader.stop_process(Failure::ProcessCrash);
  get_network().end_faults();

  ASSERT_TRUE(complete_unlogged_write(make_claim("second")).is_ok());
  wait_for_leader().stop_process(Failure::ProcessCrash);
  get_network().end_faults();
  const FilterId election_filter = restrict_elections(&first_leader);
  const auto request_count = count_messages<VoteRequest>(
      [](const Envelope&, const VoteRequest& request) { return request.shard == first_shard; });
  first_leader.start_process();
  run_for(3s);
  ASSERT_GT(*request_count, 0);
  get_network().remove_filter(election_filter);

  EXPECT_EQ(read_value("owner"), "second");
}

TEST_F(WitnessScenario, RejectsRecordOfNewTermBeforeItsView) {
  start_cluster();
  SimulatedNode& first_leader = wait_for_leader();
  const auto followers = get_followers();
  SimulatedNode& witness = *followers[3];
  ASSERT_TRUE(complete_unlogged_write(make_set(Strong, "first", "1")).is_ok());
  first_leader.stop_process(Failure::ProcessCrash);
  get_network().end_faults();
  drop_appends(first_shard, {&witness});
  const FilterId election_filter = restrict_elections(followers[0]);
  SimulatedNode& second_leader = wait_for_leader();
  ASSERT_EQ(witness.get_raft_state(first_shard).get_hard_state().term,
            second_leader.get_raft_state(first_shard).get_hard_state().term);

  const auto rejection_count =
      count_messages<ClientReply>([&](const Envelope& envelope, const ClientReply& reply) {
        return envelope.source == &witness.get_host() && reply.kind == ReplyKind::Rejected;
      });
  first_leader.start_process();
  // Another record, since the witness would reject a write to the first one under S6.
  ASSERT_TRUE(execute_request(open_session(), Request().set_field("other", "second", "2")).is_ok());
  run_for(2ms);
  ASSERT_EQ(*rejection_count, 1);
  second_leader.stop_process(Failure::PowerLoss);
  get_network().remove_filter(election_filter);

  EXPECT_EQ(read_value("first"), "1");
  EXPECT_EQ(
      execute_request(open_session(), Request().get_field("other", "second")).results.at(0).value,
      "2");
}

TEST_F(WitnessScenario, AppliesEachWriteOnceAfterTwoInterruptedReplays) {
  start_cluster();
  const auto followers = get_followers();
  const TestSession session = open_session();
  drop_appends();
  const std::vector<std::string> fields = {"first", "second", "third"};
  for (const std::string& field : fields) {
    ASSERT_TRUE(
        execute_request(session, Request().increment_field(get_key(), field, 5)).used_fast_path);
  }
  wait_for_leader().stop_process(Failure::ProcessCrash);
  for (SimulatedNode* winner : {followers[0], followers[1]}) {
    const FilterId election_filter = restrict_elections(winner);
    wait_until("the winner replays",
               [&] { return winner->get_counters().replayed_writes == fields.size(); });
    // Only the second winner's replay entries become durable.
    run_for(winner == followers[0] ? 0ms : 10ms);
    ASSERT_FALSE(winner->is_serving(first_shard));
    winner->stop_process(Failure::PowerLoss);
    get_network().remove_filter(election_filter);
  }
  get_network().end_faults();
  // With two rebooted disks and a dead voter, the shard waits for an operator (V2).
  for (SimulatedNode* winner : {followers[0], followers[1]}) {
    winner->start_process();
    winner->find_replica(first_shard)->get_raft().vouch_for_disk();
  }

  for (const std::string& field : fields) {
    EXPECT_EQ(read_value(field), "5");
  }
}

TEST_F(WitnessScenario, DoesNotTurnFailedPurchaseIntoSuccess) {
  start_cluster();
  const auto followers = get_followers();
  const TestSession payer = open_session();
  const Reply purchase = complete_unlogged_write(Request()
                                                     .require_at_least(get_key(), "coins", 100)
                                                     .increment_field(get_key(), "coins", -100)
                                                     .set_field(get_key(), "item", "sword"));
  ASSERT_EQ(purchase.status.code, ErrorCode::ConditionFailed);
  const PendingReply payment =
      submit_request(payer, Request().increment_field(get_key(), "coins", 100));
  run_for(10ms);
  ASSERT_FALSE(payment->has_value());
  wait_for_leader().stop_process(Failure::ProcessCrash);
  get_network().end_faults();

  EXPECT_TRUE(wait_for_reply(payment).is_ok());
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 1);
  EXPECT_EQ(read_value("item"), "absent");
  EXPECT_EQ(read_value("coins"), "100");
}

TEST_F(WitnessScenario, CancelsRecordWhoseClientNeverReachedLeader) {
  start_cluster();
  const TestSession session = open_session();
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::StrongWrite);
  submit_request(session, make_set(Strong, "owner", "crashed"));
  wait_for_witness_records(get_followers(), 1);
  session.client->crash_process(Failure::ProcessCrash);
  get_network().remove_filter(filter);

  wait_for_witness_records(get_followers(), 0);
  EXPECT_EQ(read_value("owner"), "absent");
  EXPECT_TRUE(complete_unlogged_write(make_set(Strong, "owner", "next")).is_ok());
}

TEST_F(WitnessScenario, KeepsAcknowledgedWritesAfterPowerLossOfEveryMachine) {
  start_cluster();
  const TestSession first_session = open_session();
  std::vector<PendingReply> replies;
  for (int index = 0; index < 300; ++index) {
    if (index == 280) {
      drop_appends();
    }
    const TestSession session{first_session.client, first_session.client->open_session()};
    replies.push_back(submit_request(session, make_set(Strong, std::to_string(index), "saved")));
    run_for(300us);
  }
  ASSERT_TRUE(replies[285]->has_value());
  ASSERT_FALSE(replies.back()->has_value());
  first_session.client->crash_process(Failure::PowerLoss);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
  }
  cluster_->end_faults();

  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (replies[index]->has_value()) {
      ASSERT_TRUE(replies[index]->value().is_ok());
      EXPECT_EQ(read_value(std::to_string(index)), "saved") << "index=" << index;
    }
  }
}

}  // namespace
}  // namespace tandemkv::simulator
