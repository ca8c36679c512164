// G1 to G4, on which the gateway's scripts and WATCH rest.

#include "data/record_versions.h"
#include "simulator/request_generator.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class RecordVersionScenario : public ScenarioTest {
 protected:
  RecordVersionScenario() {
    options_.shard_count = 2;
    start_cluster();
    session_ = open_unrecorded_session();
  }

  TestSession open_unrecorded_session() {
    SimulatedClient* const client = open_session().client;
    return {client, client->open_unrecorded_session()};
  }

  [[nodiscard]] std::string get_record() const {
    return make_shard_key("versioned", first_shard, options_.shard_count);
  }

  Request make_request(OperationKind kind, std::string_view value = {}) {
    return Request().permit_reserved_keys().add_operation({kind, get_record(), {}, value});
  }

  std::string read_version() {
    return execute_request(session_, make_request(OperationKind::GetVersion))
        .results.at(0)
        .value.value();
  }

  Reply write_at_version(std::string_view version) {
    return execute_request(
        session_,
        make_request(OperationKind::RequireVersion, version).set_field(get_record(), "coins", "1"));
  }

  // An empty duration_ms releases the lease.
  Request make_lease_request(std::int64_t id, std::string_view duration_ms) {
    return Request().permit_reserved_keys().add_operation(
        {OperationKind::GetVersion, get_record(), {}, duration_ms, id});
  }

  std::string acquire_lease(std::int64_t id) {
    return execute_request(session_, make_lease_request(id, "1000")).results.at(0).value.value();
  }

  Request make_increment(std::chrono::milliseconds timeout) {
    return Request().increment_field(get_record(), "coins", 1).set_timeout(timeout);
  }

  TestSession session_;
};

TEST_F(RecordVersionScenario, ChangesOnlyWithAnEffectOnItsRecord) {
  const std::string version = read_version();
  write_value("field", "of another record");
  const Reply preview = execute_request(
      session_, make_request(OperationKind::Preview).increment_field(get_record(), "coins", 5));
  EXPECT_EQ(preview.results.at(1).value, "5");

  const Reply write = write_at_version(version);
  EXPECT_TRUE(write.is_ok());
  EXPECT_FALSE(write.used_fast_path);
  const std::string next_version = read_version();
  EXPECT_EQ(write_at_version(version).status.code, ErrorCode::ConditionFailed);
  EXPECT_TRUE(write_at_version(next_version).is_ok());
}

TEST_F(RecordVersionScenario, IsNotAcceptedByAnotherLeader) {
  const std::string version = read_version();
  ASSERT_TRUE(write_at_version(version).is_ok());
  run_for(1s);
  wait_for_leader().stop_process(Failure::PowerLoss);
  wait_for_leader();
  EXPECT_NE(read_version(), version);
}

TEST_F(RecordVersionScenario, LeaseAdmitsItsHolderThenTheWritesThenTheNextLease) {
  const TestSession rival = open_unrecorded_session();
  const TestSession writer = open_unrecorded_session();
  execute_request(rival, make_request(OperationKind::GetVersion));
  execute_request(writer, make_increment(10s));
  const std::string version = acquire_lease(1);
  const PendingReply rival_lease =
      submit_request(rival, make_lease_request(2, "1000").set_timeout(10s));
  run_for(100ms);
  const PendingReply write = submit_request(writer, make_increment(10s));
  run_for(100ms);
  EXPECT_TRUE(execute_request(
                  session_,
                  Request()
                      .permit_reserved_keys()
                      .add_operation({OperationKind::RequireVersion, get_record(), {}, version, 1})
                      .set_field(get_record(), "coins", "10"))
                  .is_ok());
  execute_request(session_, make_lease_request(1, ""));
  EXPECT_EQ(wait_for_reply(write).results.at(0).value, "11");
  EXPECT_EQ(wait_for_reply(rival_lease).results.at(0).value, read_version());
}

TEST_F(RecordVersionScenario, AbandonedLeaseFailsNoWrite) {
  for (const std::chrono::milliseconds timeout : {400ms, 10000ms}) {
    acquire_lease(1);
    EXPECT_TRUE(execute_request(session_, make_increment(timeout)).is_ok());
  }
}

TEST_F(RecordVersionScenario, LongLeaseDelaysAWriteWithALongTimeout) {
  execute_request(session_, make_lease_request(1, "4000"));
  const PendingReply write = submit_request(session_, make_increment(10s));
  run_for(3500ms);
  EXPECT_FALSE(write->has_value());
  EXPECT_TRUE(wait_for_reply(write).is_ok());
}

TEST_F(RecordVersionScenario, LongLeaseExpiresEarlyAfterAWriteHasPassedIt) {
  execute_request(session_, make_lease_request(1, "5000"));
  EXPECT_TRUE(execute_request(session_, make_increment(3s)).is_ok());
  const PendingReply write = submit_request(session_, make_increment(10s));
  run_for(1s);
  EXPECT_TRUE(write->has_value());
}

TEST_F(RecordVersionScenario, LongLeaseFailsNoTransactionThatMakesOnlyShortWaits) {
  const std::string other_key = make_shard_key("other", second_shard, options_.shard_count);
  const Request trade = make_increment(2s).set_field(other_key, "a", "1").set_decider(get_record());
  execute_request(session_, trade);
  execute_request(session_, make_lease_request(1, "5000"));
  EXPECT_TRUE(execute_request(session_, trade).is_ok());
}

TEST_F(RecordVersionScenario, LongLeaseEndsOnAllShardsWhenAWriteWithAShortTimeoutWaits) {
  const std::string other_key = make_shard_key("other", second_shard, options_.shard_count);
  const Request trade = make_increment(2s).set_field(other_key, "a", "1");
  execute_request(session_, trade);
  execute_request(session_, make_lease_request(1, "5000"));
  execute_request(session_, Request().permit_reserved_keys().add_operation(
                                {OperationKind::GetVersion, other_key, {}, "5000", 1}));
  run_for(1s);
  const PendingReply reply = submit_request(session_, trade);
  run_for(600ms);
  EXPECT_TRUE(reply->has_value());
  EXPECT_TRUE(wait_for_reply(reply).is_ok());
}

TEST_F(RecordVersionScenario, LeaseAndReadLockExcludeEachOther) {
  const Request read = Request()
                           .get_field(get_key(second_shard), "other")
                           .get_field(get_record(), "coins")
                           .set_decider(get_key(second_shard));
  const TestSession reader = open_unrecorded_session();
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(reader, read).is_ok());
  const PendingReply lease =
      submit_request(session_, make_lease_request(1, "1000").set_timeout(10s));
  run_for(200ms);
  EXPECT_FALSE(lease->has_value());
  get_network().remove_filter(filter);
  EXPECT_TRUE(wait_for_reply(lease).is_ok());
  const PendingReply next_read = submit_request(reader, read);
  run_for(200ms);
  EXPECT_FALSE(next_read->has_value());
  execute_request(session_, make_lease_request(1, ""));
  EXPECT_TRUE(wait_for_reply(next_read).is_ok());
}

TEST_F(RecordVersionScenario, LeaseHolderPassesAWriteThatWaitsForAnotherLock) {
  const TestSession writer = open_unrecorded_session();
  const std::string locked_key = make_shard_key("locked", first_shard, options_.shard_count);
  const std::string decider_key = make_shard_key("decider", second_shard, options_.shard_count);
  const std::string version = acquire_lease(1);
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(writer, Request()
                                          .set_field(locked_key, "a", "1")
                                          .set_field(decider_key, "a", "1")
                                          .set_decider(decider_key))
                  .is_ok());
  const PendingReply write =
      submit_request(writer, make_increment(10s).set_field(locked_key, "a", "2"));
  run_for(50ms);
  const PendingReply commit = submit_request(
      session_, Request()
                    .permit_reserved_keys()
                    .add_operation({OperationKind::RequireVersion, get_record(), {}, version, 1})
                    .set_field(get_record(), "coins", "10")
                    .set_field(decider_key, "b", "1")
                    .set_decider(decider_key));
  run_for(200ms);  // The lock is not overdue yet.
  EXPECT_TRUE(commit->has_value());
  EXPECT_TRUE(wait_for_reply(commit).is_ok());
  get_network().remove_filter(filter);
  EXPECT_EQ(wait_for_reply(write).results.at(0).value, "11");
}

TEST_F(RecordVersionScenario, WaitingWritePrecedesTheNextLeaseOfEachOfItsRecords) {
  const TestSession rival = open_unrecorded_session();
  const TestSession writer = open_unrecorded_session();
  const std::string other_key = make_shard_key("other", first_shard, options_.shard_count);
  execute_request(writer, make_increment(10s));
  acquire_lease(1);
  const PendingReply write =
      submit_request(writer, make_increment(10s).set_field(other_key, "a", "1"));
  run_for(100ms);
  const PendingReply rival_lease = submit_request(
      rival, Request()
                 .permit_reserved_keys()
                 .add_operation({OperationKind::GetVersion, other_key, {}, "1000", 2})
                 .set_timeout(10s));
  run_for(100ms);
  execute_request(session_, make_lease_request(1, ""));
  run_for(300ms);
  EXPECT_TRUE(write->has_value());
  EXPECT_TRUE(wait_for_reply(rival_lease).is_ok());
}

TEST_F(RecordVersionScenario, PartThatMayNotWaitForALockWaitsBrieflyForALease) {
  const TestSession writer = open_unrecorded_session();
  const std::string other_key = make_shard_key("other", second_shard, options_.shard_count);
  const Request trade = make_increment(10s)
                            .set_field(other_key, "a", "1")
                            .set_decider(other_key)
                            .set_conflict_retry(false);
  execute_request(writer, trade);
  acquire_lease(1);
  EXPECT_EQ(execute_request(writer, trade).status.code, ErrorCode::Conflict);
  const PendingReply reply = submit_request(writer, trade);
  run_for(20ms);
  execute_request(session_, make_lease_request(1, ""));
  EXPECT_TRUE(wait_for_reply(reply).is_ok());
}

TEST(RecordVersionsTest, NeverMissesAWriteAfterOtherRecordsWereRead) {
  for (const std::size_t generation_count : {0, 1, 2}) {
    RecordVersions versions;
    const LogIndex written_version = versions.read_version("written");
    const LogIndex unchanged_version = versions.read_version("unchanged");
    for (std::size_t index = 0; index < generation_count * versions.generation_size; ++index) {
      versions.read_version(std::to_string(index));
    }
    versions.record_write("written", 1);
    EXPECT_EQ(versions.read_version("unchanged") == unchanged_version, generation_count < 2);
    EXPECT_NE(versions.read_version("written"), written_version);
  }
}

}  // namespace
}  // namespace tandemkv::simulator
