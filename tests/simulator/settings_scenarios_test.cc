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
};

TEST_F(SettingsScenario, LeaderThatMissedChangeLearnsItFromItsVoters) {
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& absent_node = *get_followers().front();
  absent_node.stop_process(Failure::ProcessCrash);
  change_setting("strong_only_fields=['coins']");
  run_for(1s);
  filter_messages<ClientRequest>(FilterAction::Drop,
                                 [&](const Envelope& envelope, const ClientRequest&) {
                                   return envelope.source == &absent_node.get_host();
                                 });
  restrict_elections(&absent_node);
  leader.stop_process(Failure::ProcessCrash);
  absent_node.start_process();
  ASSERT_EQ(&wait_for_leader(), &absent_node);

  EXPECT_EQ(
      execute_request(open_session(), make_set(Consistency::Causal, "coins", "1")).status.code,
      ErrorCode::InvalidArgument);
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
