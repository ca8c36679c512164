#include <random>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class PacingScenario : public ScenarioTest {
 protected:
  // Submits a strong write of a new session at random times with a mean of interval, without
  // waiting for replies.
  void run_open_loop(const TestSession& session, Duration interval, int request_count) {
    for (int count = 0; count < request_count; ++count) {
      const std::string field = std::to_string(count);
      submit_request({session.client, session.client->open_session()},
                     make_set(Consistency::Strong, field, "value"));
      run_for(interval * (1 + random_() % 199) / 100);
    }
  }
  bool is_paced() {
    return wait_for_leader().get_node().get_worker().get_pacing().get_iteration_interval() > 0us;
  }

  std::mt19937 random_{1};
};

TEST_F(PacingScenario, SpacesWalWritesUnderIndependentRequests) {
  options_.settings.pacing_interval = 2ms;
  start_cluster();
  const TestSession session = open_session();
  run_open_loop(session, 500us, 200);
  ASSERT_TRUE(is_paced());
  const auto& group_commit = wait_for_leader().get_node().get_group_commit();
  const BatchNumber first_batch = group_commit.get_open_batch();
  const Instant start_time = wait_for_leader().get_node().get_time();
  run_open_loop(session, 500us, 600);
  EXPECT_LE(group_commit.get_open_batch() - first_batch,
            (wait_for_leader().get_node().get_time() - start_time) / 6ms + 1);
}

TEST_F(PacingScenario, DelaysNeitherRareRequestsNorAClosedLoop) {
  options_.settings.pacing_interval = 5ms;
  start_cluster();
  const TestSession session = open_session();
  run_open_loop(session, 50ms, 20);
  EXPECT_FALSE(is_paced());
  for (int count = 0; count < 300; ++count) {
    ASSERT_TRUE(execute_request(session, make_get(Consistency::Causal, "field")).is_ok());
  }
  EXPECT_FALSE(is_paced());
}

TEST_F(PacingScenario, ConfirmsTheAppendsOfSeveralShardsInOneReply) {
  options_.shard_count = 20;
  start_cluster();
  const TestSession session = open_session();
  const auto joint_reply_count = count_messages<StreamReply>(
      [](const Envelope&, const StreamReply& reply) { return reply.count > 1; });
  for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
    submit_request({session.client, session.client->open_session()},
                   make_set(Consistency::Causal, "field", "value", ShardId{shard}));
  }
  run_for(100ms);
  EXPECT_GT(*joint_reply_count, 0);
}

}  // namespace
}  // namespace tandemkv::simulator
