// Bounds on the messages of an idle cluster and of a new client.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using MessageCountTest = ScenarioTest;

constexpr auto accept_any_message = [](const Envelope&, const auto&) { return true; };

TEST_F(MessageCountTest, IdleNodesSendFewerHeartbeatsAndKeepTheirLeader) {
  start_cluster();
  write_value("field", "value");
  const SimulatedNode& leader = wait_for_leader();
  run_for(2s);
  const auto heartbeat_count = count_messages<Heartbeat>(accept_any_message);
  const auto vote_request_count = count_messages<VoteRequest>(accept_any_message);
  run_for(10s);
  // 20 links send one every 100 ms, where an active node would send one every 40 ms.
  EXPECT_NEAR(*heartbeat_count, 2000, 100);
  EXPECT_EQ(*vote_request_count, 0);

  isolate_leader();
  wait_until(
      "another node leads", [&] { return cluster_->find_leader(first_shard) != &leader; }, 1s);
}

TEST_F(MessageCountTest, NewClientLooksUpOneShardPerNode) {
  options_.shard_count = 30;
  start_cluster();
  const auto lookup_count = count_messages<ShardLookup>(accept_any_message);
  open_session();
  EXPECT_LE(*lookup_count, 10);
}

}  // namespace
}  // namespace tandemkv::simulator
