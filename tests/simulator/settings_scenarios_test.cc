// Changes of the stored settings.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class SettingsScenario : public ScenarioTest {
 protected:
  SettingsScenario() { options_.has_admin_service = true; }

  void change_setting(const std::string& assignment) {
    SimulatedNode& node = wait_for_leader();
    const std::uint64_t version = node.get_node().get_cluster_map().settings.version;
    node.submit_map_change({.kind = MapChangeKind::ChangeSettings, .assignments = {assignment}});
    wait_until("the change commits",
               [&] { return node.get_node().get_cluster_map().settings.version > version; });
  }

  // As a gateway submits a write without an idempotency key.
  PendingReply submit_plain_write(const TestSession& session, std::uint64_t settings_version) {
    const auto pending_reply = std::make_shared<std::optional<Reply>>();
    session.client->get_process().post_event([=, this] {
      session.client->get_core().submit_bounded_request(
          /*session=*/1000, 1, make_set(Consistency::Strong, "coins", "2"), settings_version + 1,
          [pending_reply](Reply reply) { *pending_reply = std::move(reply); });
    });
    return pending_reply;
  }
};

TEST_F(SettingsScenario, LeaderThatMissedChangeLearnsItFromItsVoters) {
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& absent_node = *get_followers().front();
  absent_node.stop_process(Failure::ProcessCrash);
  // A voter that had the entry of the change (R13) would not vote for the absent node.
  const FilterId appends = drop_appends();
  change_setting("strong_only_fields=['coins']");
  run_for(1s);
  filter_messages<ClientRequest>(FilterAction::Drop,
                                 [&](const Envelope& envelope, const ClientRequest&) {
                                   return envelope.source == &absent_node.get_host();
                                 });
  restrict_elections(&absent_node);
  leader.stop_process(Failure::ProcessCrash);
  run_for(1ms);  // The filter drops the Appends that are in flight.
  get_network().remove_filter(appends);
  absent_node.start_process();
  ASSERT_EQ(&wait_for_leader(), &absent_node);

  EXPECT_EQ(
      execute_request(open_session(), make_set(Consistency::Causal, "coins", "1")).status.code,
      ErrorCode::InvalidArgument);
}

TEST_F(SettingsScenario, WriteThatWaitsDuringChangeMeetsNewStrongOnlyFields) {
  start_cluster();
  const TestSession session = open_session();
  ShardLeader& leader = *wait_for_leader().get_node().find_replica(first_shard)->get_leader();
  leader.pause_writes(5s);
  const PendingReply causal_reply =
      submit_request(session, make_set(Consistency::Causal, "coins", "1").set_timeout(5s));
  // As a gateway submits a write without an idempotency key.
  ClientCore& core = open_session().client->get_core();
  const auto bounded_reply = std::make_shared<std::optional<Reply>>();
  core.submit_bounded_request(
      /*session=*/1000, 1, make_set(Consistency::Strong, "coins", "2").set_timeout(5s),
      wait_for_leader().get_node().get_cluster_map().settings.version + 1,
      [bounded_reply](Reply reply) { *bounded_reply = std::move(reply); });
  wait_until("both writes wait", [&] { return leader.get_waiting_count() == 2; });
  change_setting("strong_only_fields=['coins']");
  leader.pause_writes(Duration::zero());

  EXPECT_EQ(wait_for_reply(causal_reply).status.code, ErrorCode::InvalidArgument);
  EXPECT_FALSE(wait_for_reply(bounded_reply).is_ok());
  EXPECT_EQ(core.get_strong_only_fields().patterns, std::vector<std::string>{"coins"});
  EXPECT_EQ(read_value("coins"), "absent");
}

// R13. One copy is the replay threshold of three replicas.
TEST_F(SettingsScenario, DoesNotReplayPlainWriteThatOnlyOutdatedWitnessAccepted) {
  options_.replica_count = 3;
  start_cluster();
  const TestSession session = open_session();
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& witness = *get_followers().front();
  const std::uint64_t version = leader.get_node().get_cluster_map().settings.version;
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    if (&node != &witness) {
      get_network().block_route(node.get_host(), witness.get_host());
      get_network().block_route(witness.get_host(), node.get_host());
    }
  }
  change_setting("strong_only_fields=['coins']");
  wait_until("the shard has logged the change", [&] {
    return leader.get_state(first_shard).get_committed().get_settings_version() > version;
  });
  filter_requests(FilterAction::Drop, RequestKind::StrongWrite);
  submit_plain_write(session, version);
  wait_for_witness_records({&witness}, 1);
  session.client->crash_process(Failure::ProcessCrash);
  leader.stop_process(Failure::PowerLoss);
  get_network().end_faults();

  EXPECT_EQ(read_value("coins"), "absent");
}

TEST_F(SettingsScenario, ReplaysPlainWriteThatCompletedBeforeChange) {
  options_.replica_count = 3;
  start_cluster();
  const TestSession session = open_session();
  SimulatedNode& leader = wait_for_leader();
  const std::uint64_t version = leader.get_node().get_cluster_map().settings.version;
  const FilterId filter = drop_appends();
  ASSERT_TRUE(wait_for_reply(submit_plain_write(session, version)).used_fast_path);
  session.client->crash_process(Failure::ProcessCrash);
  const std::vector<SimulatedNode*> followers = get_followers();
  change_setting("strong_only_fields=['coins']");
  wait_until("the followers have the change", [&] {
    return std::ranges::all_of(followers, [&](const SimulatedNode* node) {
      return node->get_node().get_cluster_map().settings.version > version;
    });
  });
  leader.stop_process(Failure::PowerLoss);
  run_for(1ms);
  get_network().remove_filter(filter);

  SimulatedClient* const reader = open_session().client;  // The history lacks the write.
  EXPECT_EQ(execute_request({reader, reader->open_unrecorded_session()},
                            make_get(Consistency::Strong, "coins"))
                .results.at(0)
                .value,
            "2");
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 1);
}

TEST_F(SettingsScenario, LowersHeartbeatIntervalWithoutElection) {
  start_cluster();
  run_for(2s);
  const auto vote_request_count =
      count_messages<VoteRequest>([](const Envelope&, const VoteRequest&) { return true; });
  change_setting("failure_timeout=2m");
  change_setting("heartbeat_interval=30s");
  run_for(2s);
  change_setting("heartbeat_interval=50ms");
  change_setting("failure_timeout=450ms");
  run_for(10s);
  EXPECT_EQ(*vote_request_count, 0);
}

TEST_F(SettingsScenario, ChangesFailureTimeoutOfIdleClusterWithoutElection) {
  start_cluster();
  run_for(2s);
  const auto vote_request_count =
      count_messages<VoteRequest>([](const Envelope&, const VoteRequest&) { return true; });
  for (int count = 0; count < 5; ++count) {
    change_setting("failure_timeout=3s");
    run_for(20s);
    change_setting("failure_timeout=300ms");
    run_for(5s);
  }

  EXPECT_EQ(*vote_request_count, 0);
  EXPECT_EQ(get_followers().front()->get_node().get_config().settings.failure_timeout, 300ms);
}

}  // namespace
}  // namespace tandemkv::simulator
