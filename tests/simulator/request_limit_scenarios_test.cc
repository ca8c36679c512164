// The limits of a request do not depend on what its client adds, or on the shards of its keys.

#include "common/shard_table.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class RequestLimitScenario : public ScenarioTest {
 protected:
  RequestLimitScenario() { options_.shard_count = 2; }

  Reply execute_unrecorded(Request request) {
    SimulatedClient* const client = open_session().client;
    return execute_request({client, client->open_unrecorded_session()}, request.set_timeout(10s));
  }
  [[nodiscard]] std::string make_idempotency_key(ShardId shard, std::string_view name) const {
    return ShardTable(options_.shard_count).make_key_per_shard()[to_integer(shard)].append(name);
  }
};

// T8. The confirmation adds a condition on the deleted record.
TEST_F(RequestLimitScenario, ReportsFalseConditionBehindDeletionOfLargeRecord) {
  options_.settings.evaluation_limits.replaced_cell_count = 1;
  start_cluster();
  write_value("first", "1", second_shard);
  write_value("second", "2", second_shard);
  const Reply reply = execute_unrecorded(
      Request().delete_record(get_key(second_shard)).require_equal(get_key(), "state", "ended"));
  EXPECT_EQ(reply.status.code, ErrorCode::ConditionFailed);
  EXPECT_EQ(reply.failed_operation_index, 1);
}

TEST_F(RequestLimitScenario, ReportsFalseConditionBeforeSizeOfOutcome) {
  options_.replica_count = 1;
  start_cluster();
  const std::string value(max_stored_outcome_bytes + 1, 'x');
  ASSERT_TRUE(execute_unrecorded(make_set(Consistency::Strong, "save", value)).is_ok());
  for (const ShardId shard : {first_shard, second_shard}) {
    const Request read =
        Request().get_field(get_key(), "save").set_field(get_key(second_shard), "owner", "1");
    for (const bool is_repeat : {false, true}) {
      const Reply failure =
          execute_unrecorded(Request(read)
                                 .require_exists(get_key(second_shard), "absent")
                                 .set_idempotency_key(make_idempotency_key(shard, "false")));
      EXPECT_EQ(failure.status.code, ErrorCode::ConditionFailed) << failure.status.message;
      EXPECT_EQ(failure.is_repeat, is_repeat);
      const Reply excess = execute_unrecorded(
          Request(read).set_idempotency_key(make_idempotency_key(shard, "true")));
      EXPECT_EQ(excess.status.code, ErrorCode::InvalidArgument) << excess.status.message;
      EXPECT_EQ(excess.is_repeat, is_repeat);
    }
  }
  EXPECT_EQ(read_value("owner", second_shard), "absent");
}

TEST_F(RequestLimitScenario, AcceptsRequestOfLargestSizeWithIdempotencyKey) {
  options_.replica_count = 1;
  start_cluster();
  const auto make_request = [&](std::size_t byte_count) {
    return Request()
        .set_field(get_key(), "first", std::string(max_value_bytes, 'x'))
        .set_field(get_key(), "second", std::string(byte_count, 'x'))
        .set_idempotency_key(make_idempotency_key(first_shard, "save"));
  };
  const std::size_t byte_count = max_value_bytes + max_request_bytes -
                                 make_request(max_value_bytes).get_encoded_operations().size();
  EXPECT_EQ(execute_unrecorded(make_request(byte_count + 1)).status.code,
            ErrorCode::InvalidArgument);
  const Reply reply = execute_unrecorded(make_request(byte_count));
  EXPECT_TRUE(reply.is_ok()) << reply.status.message;
}

}  // namespace
}  // namespace tandemkv::simulator
