#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class CollectionScenario : public ScenarioTest {
 protected:
  // The history's model has no collections.
  TestSession open_unrecorded_session() {
    SimulatedClient* const client = open_session().client;
    return {client, client->open_unrecorded_session()};
  }
  [[nodiscard]] Request make_score(Consistency consistency, std::string_view member,
                                   double score) const {
    return Request(consistency).set_score(get_key(), "scores", member, score);
  }
};

TEST_F(CollectionScenario, ReplaysAScoreThatNoFollowerLogged) {
  start_cluster();
  const TestSession writer = open_unrecorded_session();
  drop_appends();
  ASSERT_TRUE(execute_request(writer, make_score(Strong, "ada", 7)).used_fast_path);
  writer.client->crash_process(Failure::ProcessCrash);
  wait_for_leader().stop_process(Failure::PowerLoss);
  run_for(1ms);  // The filter drops the Appends that are in flight.
  get_network().end_faults();

  const Reply reply =
      execute_request(open_unrecorded_session(), Request().get_range(get_key(), "scores", {}));
  EXPECT_EQ(reply.results.at(0).items, (std::vector<CollectionItem>{{"ada", 7}}));
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 1);
}

// Q1.
TEST_F(CollectionScenario, HoldsARankThatDependsOnThePendingScoreOfAnotherMember) {
  start_cluster();
  const TestSession writer = open_unrecorded_session();
  const TestSession reader = open_unrecorded_session();
  ASSERT_TRUE(execute_request(
                  writer, make_score(Strong, "ada", 1).add_operations(make_score(Strong, "bob", 2)))
                  .is_ok());
  run_for(100ms);
  drop_appends();
  ASSERT_TRUE(execute_request(writer, make_score(Causal, "bob", 0)).is_ok());
  const PendingReply rank = submit_request(reader, Request().get_rank(get_key(), "scores", "ada"));
  run_for(20ms);
  EXPECT_FALSE(rank->has_value());
  get_network().end_faults();
  EXPECT_EQ(wait_for_reply(rank).results.at(0).get_integer(), 1);
}

}  // namespace
}  // namespace tandemkv::simulator
