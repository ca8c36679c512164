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

// S2: the field has three members, of which a request may remove two.
class CollectionRemovalScenario : public CollectionScenario {
 protected:
  void SetUp() override {
    options_.settings.evaluation_limits.removed_item_count = 2;
    start_cluster();
    session_ = open_unrecorded_session();
  }
  [[nodiscard]] Request make_members(Consistency consistency) const {
    return make_score(consistency, "ada", 1)
        .set_score(get_key(), "scores", "bob", 2)
        .set_score(get_key(), "scores", "eve", 3);
  }
  void commit_members() {
    ASSERT_TRUE(execute_request(session_, make_members(Strong)).is_ok());
    run_for(100ms);
  }
  [[nodiscard]] Request make_trim() const {
    return Request(Causal).remove_range(get_key(), "scores", Range::select_first(1));
  }
  [[nodiscard]] Request make_removal(Consistency consistency) const {
    return Request(consistency).delete_field(get_key(), "scores");
  }
  // Requires that request completes only after pending_writes have committed.
  void expect_slow_write(const std::vector<Request>& pending_writes, const Request& request) {
    const TestSession writer = open_unrecorded_session();
    drop_appends();
    for (const Request& write : pending_writes) {
      ASSERT_TRUE(execute_request(session_, write).is_ok());
    }
    const PendingReply reply = submit_request(writer, request);
    run_for(20ms);
    EXPECT_FALSE(reply->has_value());
    get_network().end_faults();
    EXPECT_TRUE(wait_for_reply(reply).is_ok());
  }

  TestSession session_;
};

TEST_F(CollectionRemovalScenario, HoldsRemovalBehindPendingTrim) {
  commit_members();
  expect_slow_write({make_trim()}, make_removal(Strong));
}

TEST_F(CollectionRemovalScenario, HoldsOverwriteBehindPendingDeletion) {
  ASSERT_TRUE(execute_request(session_, make_score(Strong, "ada", 1)).is_ok());
  run_for(100ms);
  expect_slow_write({make_removal(Causal)}, make_set(Strong, "scores", "none"));
}

// Neither the committed nor the latest state has a collection.
TEST_F(CollectionRemovalScenario, HoldsOverwriteBehindCollectionOfPendingEntries) {
  expect_slow_write({make_members(Causal), make_trim(), make_removal(Causal)},
                    make_set(Strong, "scores", "none"));
}

TEST_F(CollectionRemovalScenario, OverwritesPendingBytesAndCommittedCollectionOnFastPath) {
  ASSERT_TRUE(execute_request(session_, make_score(Strong, "ada", 1)).is_ok());
  run_for(100ms);
  const TestSession writer = open_unrecorded_session();
  drop_appends();
  ASSERT_TRUE(execute_request(session_, make_set(Causal, "title", "old")).is_ok());
  EXPECT_TRUE(execute_request(writer, make_removal(Strong).set_field(get_key(), "title", "new"))
                  .used_fast_path);
}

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
