// V7: a vouch also takes effect for a replica that leads.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using VouchedLeaderScenario = ScenarioTest;

TEST_F(VouchedLeaderScenario, CommitsItsPendingEntries) {
  options_.replica_count = 3;
  start_cluster();
  // V2's exception does not apply to a view that one voter has never seen.
  wait_for_leader().stop_process(Failure::PowerLoss);
  run_for(2s);
  const TestSession session = open_session(/*use_witnesses=*/false);
  Raft& raft = wait_for_leader().find_replica(first_shard)->get_raft();
  raft.get_state().set_trust(Trust::Unverified);  // As V10 does.
  const PendingReply reply = submit_request(session, make_set(Consistency::Strong, "coins", "1"));
  run_for(100ms);
  ASSERT_FALSE(reply->has_value());
  const Term term = raft.get_state().get_term();

  raft.vouch_for_disk();
  run_for(100ms);
  ASSERT_TRUE(reply->has_value());
  EXPECT_EQ((*reply)->status.message, "");
  EXPECT_EQ(raft.get_state().get_term(), term);
}

}  // namespace
}  // namespace tandemkv::simulator
