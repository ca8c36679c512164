// The checks of the random seeds must not report faults of their own.

#include "simulator/store_faults.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using HarnessScenario = ScenarioTest;

// R9: a later entry may delete a result record before any scrub has compared it.
TEST_F(HarnessScenario, RemovesNoResultRecordFromReplica) {
  options_.replica_count = 3;
  start_cluster();
  write_value("save", std::string(1000, 'x'));
  const TestSession session = open_session(/*use_witnesses=*/false);
  filter_requests(FilterAction::Drop, RequestKind::Cancel);
  ASSERT_TRUE(execute_request(session,
                              make_get(Consistency::Strong, "save").delete_field(get_key(), "save"))
                  .is_ok());
  session.client->crash_process(Failure::ProcessCrash);
  cluster_->check_convergence(20s);

  check_repair_of_lost_cell(*cluster_, 1s);
  EXPECT_FALSE(cluster_->has_violation());
}

}  // namespace
}  // namespace tandemkv::simulator
