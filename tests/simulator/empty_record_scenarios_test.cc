// X10: a record without a field has no deadline.

#include "tests/simulator/expiry_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class EmptyRecordScenario : public ExpiryScenario {
 protected:
  EmptyRecordScenario() { options_.shard_count = 2; }

  [[nodiscard]] Request make_sale() const {
    return Request()
        .increment_field(get_key(second_shard), "count", 1)
        .delete_field(get_key(), "owner");
  }
  // Gives the first shard's record a deadline and no field, as a leader of release 0.4.0 does.
  void store_stale_deadline(Duration time_to_live) {
    write_offer(std::chrono::ceil<std::chrono::milliseconds>(time_to_live));
    InstrumentationPoint& point = get_instrumentation_point("X10_keep_deadline_of_empty_record");
    const bool was_mutated = std::exchange(point.is_mutated, true);
    const Reply reply = execute_request(open_session(), Request().delete_field(get_key(), "owner"));
    point.is_mutated = was_mutated;
    ASSERT_TRUE(reply.is_ok());
  }
};

TEST_F(EmptyRecordScenario, TransactionDeletesDeadlineWithLastField) {
  start_cluster();
  write_offer(1s);
  ASSERT_TRUE(execute_request(open_session(), make_sale()).is_ok());
  run_for(2s);
  EXPECT_EQ(read_value("owner"), "absent");  // A read would append the expiry.
  EXPECT_EQ(wait_for_leader().get_counters().expired_records, 0);
}

TEST_F(EmptyRecordScenario, StoredDeadlineDoesNotDeleteLaterWrite) {
  start_cluster();
  store_stale_deadline(1s);
  write_value("owner", "buyer");
  run_for(2s);
  EXPECT_EQ(read_value("owner"), "buyer");
}

TEST_F(EmptyRecordScenario, StoredDeadlineDoesNotDeleteAdditionOfTransaction) {
  start_cluster();
  store_stale_deadline(1s);
  ASSERT_TRUE(execute_request(open_session(), make_set(Strong, "owner", "buyer", second_shard)
                                                  .add_to_field(get_key(), "count", 5))
                  .is_ok());
  run_for(2s);
  EXPECT_EQ(read_value("count"), "5");
}

TEST_F(EmptyRecordScenario, ReadOfDeadlineWaitsForTransactionThatDeletesLastField) {
  start_cluster();
  write_offer(1h);
  const TestSession session = open_session();
  const TestSession reader = open_session();
  filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(session, make_sale()).is_ok());
  const PendingReply read = submit_request(reader, Request().get_expiry(get_key()));
  run_for(20ms);
  get_network().end_faults();
  EXPECT_EQ(wait_for_reply(read).results.at(0).get_integer(), std::nullopt);
}

// The prepare has the lower id, so its replay comes first.
TEST_F(EmptyRecordScenario, ReplaysWriteBesidePrepareThatReadsDeadline) {
  start_cluster();
  const TestSession first = open_session();
  const TestSession second = open_session();
  SimulatedNode& leader = wait_for_leader();
  filter_requests(FilterAction::Drop, RequestKind::Prepare);
  submit_request(first, make_set(Strong, "owner", "buyer", second_shard).get_expiry(get_key()));
  wait_for_witness_records(get_followers(), 1);
  first.client->crash_process(Failure::ProcessCrash);
  drop_appends();
  ASSERT_TRUE(execute_request(second, make_set(Strong, "owner", "seller")).used_fast_path);
  second.client->crash_process(Failure::ProcessCrash);
  leader.stop_process(Failure::PowerLoss);
  run_for(1ms);
  get_network().end_faults();
  EXPECT_EQ(read_value("owner"), "seller");
}

}  // namespace
}  // namespace tandemkv::simulator
