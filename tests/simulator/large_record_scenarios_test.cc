// Records that are too large for one log entry or one scan.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class LargeRecordScenario : public ScenarioTest {
 protected:
  // Returns the session that wrote the fields "0", "1" and so on.
  TestSession fill_record(std::size_t field_count) {
    const TestSession session = open_session();
    for (std::size_t index = 0; index < field_count;) {
      Request request;
      do {
        request.set_field(get_key(), std::to_string(index), "value");
      } while (++index % max_operation_count != 0 && index < field_count);
      EXPECT_TRUE(execute_request(session, std::move(request)).is_ok());
    }
    run_for(100ms);
    return session;
  }

  Reply count_fields(const TestSession& session, Consistency consistency) {
    return execute_request(session, Request(consistency).count_prefix(get_key(), ""));
  }
};

TEST_F(LargeRecordScenario, DeletesRecordInSmallEntriesAndRefusesToReuseItInSameRequest) {
  options_.replica_count = 3;
  start_cluster();
  const TestSession session = fill_record(max_deleted_cell_count + 1);
  const auto large_append_count = count_messages<Append>([](const Envelope&, const Append& append) {
    return append.run.entries.size() > 64 * kibibyte;
  });

  const Reply refusal = execute_request(
      session, Request().delete_record(get_key()).set_field(get_key(), "new", "value"));
  EXPECT_EQ(refusal.status.code, ErrorCode::InvalidArgument);
  EXPECT_NE(refusal.status.message.find("131072"), std::string::npos) << refusal.status.message;
  EXPECT_FALSE(refusal.used_fast_path);  // A replay would not refuse it.
  run_for(100ms);
  const Reply deletion = execute_request(session, Request().delete_record(get_key()));
  EXPECT_TRUE(deletion.is_ok() && !deletion.used_fast_path);
  EXPECT_TRUE(execute_request(session, make_set(Causal, "new", "value")).is_ok());
  EXPECT_EQ(count_fields(session, Causal).results.at(0).value, "1");
  EXPECT_EQ(*large_append_count, 0);
}

TEST_F(LargeRecordScenario, HidesPartlyExpiredRecordFromLeaderWithSlowClock) {
  options_.settings.expiry_step_cells = 1;
  start_cluster();
  const TestSession session = fill_record(20);
  ASSERT_TRUE(execute_request(session, Request().set_expiry(get_key(), 100ms)).is_ok());
  run_for(200ms);
  for (SimulatedNode* follower : get_followers()) {
    follower->get_process().set_wall_clock_offset(-1h);
  }
  SimulatedNode& leader = wait_for_leader();
  const LogIndex index = leader.get_raft_state(first_shard).get_log().get_last_index();
  const PendingReply reply = submit_request(session, Request().count_prefix(get_key(), ""));
  wait_until("five steps have committed",
             [&] { return leader.get_raft_state(first_shard).get_commit_index() >= index + 5; });
  ASSERT_EQ(leader.get_counters().expired_records, 0);
  leader.stop_process(Failure::PowerLoss);

  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, "0");
}

TEST_F(LargeRecordScenario, LimitsFieldsThatOneRequestScans) {
  constexpr std::size_t field_count = 1024;
  start_cluster();
  const TestSession session = fill_record(field_count);
  Request request;
  for (std::size_t count = 0; count < max_scanned_field_count; count += field_count) {
    request.count_prefix(get_key(), "");
  }
  EXPECT_TRUE(execute_request(session, request).is_ok());

  const Status status = execute_request(session, request.count_prefix(get_key(), "7")).status;
  EXPECT_EQ(status.code, ErrorCode::InvalidArgument);
  EXPECT_NE(status.message.find("1048576"), std::string::npos) << status.message;
}

}  // namespace
}  // namespace tandemkv::simulator
