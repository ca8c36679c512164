// The memory of the large results that shards keep for retries (R9).

#include <algorithm>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

const std::string large_value(5 * kibibyte, 'x');

class StoredResultScenario : public ScenarioTest {
 protected:
  StoredResultScenario() {
    options_.shard_count = 2;
    options_.settings.max_waiting_bytes = 8 * kibibyte;
  }

  [[nodiscard]] Request make_login(Consistency consistency) const {
    return Request(consistency)
        .increment_field(get_key(), "logins", 1)
        .get_field(get_key(), "save");
  }

  // Returns the highest total of any node.
  std::size_t get_stored_bytes() {
    std::size_t max_bytes = 0;
    for (SimulatedNode& node : cluster_->get_nodes()) {
      max_bytes =
          std::max(max_bytes, node.get_node().get_worker().get_memory_budget().get_used_bytes(
                                  MemoryPool::StoredResults));
    }
    return max_bytes;
  }
};

TEST_F(StoredResultScenario, IdleClientsReleaseTheirResults) {
  start_cluster();
  write_value("save", large_value);
  write_value("save", large_value, second_shard);
  for (const Request& request : {make_login(Causal), make_login(Strong),
                                 make_login(Strong).get_field(get_key(second_shard), "save")}) {
    EXPECT_EQ(execute_request(open_session(), request).results.at(1).value, large_value);
    run_for(500ms);
    EXPECT_EQ(get_stored_bytes(), 0);
  }
}

TEST_F(StoredResultScenario, RefusesLargeResultsUntilThoseOfCrashedClientsExpire) {
  options_.settings.client_expiry = 10min;
  start_cluster();
  write_value("save", large_value);
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::Cancel);
  for (int count = 0; count < 2; ++count) {
    const TestSession session = open_session(false);
    ASSERT_TRUE(execute_request(session, make_login(Strong)).is_ok());
    session.client->crash_process(Failure::ProcessCrash);
  }
  run_for(10ms);  // The filter acts on delivery, and the last release may still be in transit.
  get_network().remove_filter(filter);
  const TestSession session = open_session();
  for (const Consistency consistency : {Causal, Strong}) {
    EXPECT_EQ(execute_request(session, make_login(consistency)).status.code, ErrorCode::Overloaded);
  }
  EXPECT_TRUE(execute_request(session, make_set(Strong, "small", "1")).is_ok());
  EXPECT_EQ(read_value("save"), large_value);
  EXPECT_EQ(read_value("logins"), "2");

  const ControlState& committed = wait_for_leader().get_state(first_shard).get_committed();
  EXPECT_GT(committed.get_large_result_bytes(), 2 * large_value.size());
  EXPECT_EQ(ControlState::decode_state(committed.encode_state()).get_large_result_bytes(),
            committed.get_large_result_bytes());

  wait_until(
      "the clients expire early",
      [&] { return get_stored_bytes() < options_.settings.max_waiting_bytes; }, 40s);
  EXPECT_EQ(execute_request(session, make_login(Strong)).results.at(0).value, "3");
  wait_until(
      "all results are freed", [&] { return get_stored_bytes() == 0; }, 21min);
}

}  // namespace
}  // namespace tandemkv::simulator
