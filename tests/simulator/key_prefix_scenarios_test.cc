// K3 to K5, on which `restore --prefix` and `delete-prefix` rest.

#include "data/record_versions.h"
#include "simulator/request_generator.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

constexpr std::string_view key_prefix = "bag:";

class KeyPrefixScenario : public ScenarioTest {
 protected:
  KeyPrefixScenario() {
    options_.shard_count = 2;
    start_cluster();
    tool_ = open_unrecorded_session();
    player_ = open_unrecorded_session();
    // The client learns the cluster version with its first request.
    execute_request(tool_, make_get(Consistency::Strong, "field"));
  }

  TestSession open_unrecorded_session() {
    SimulatedClient* const client = open_session().client;
    return {client, client->open_unrecorded_session()};
  }

  [[nodiscard]] Request make_creation(const std::string& name) const {
    return Request().set_field(make_shard_key(name, first_shard, options_.shard_count), "item",
                               "1");
  }

  // With a lease_id, it takes a lease for duration_ms, or releases it if that is empty.
  std::string read_version(std::int64_t lease_id = 0, std::string_view duration_ms = {}) {
    return execute_request(tool_, Request().permit_reserved_keys().add_operation(
                                      {OperationKind::GetKeyPrefixVersion, get_key(), key_prefix,
                                       duration_ms, lease_id}))
        .results.at(0)
        .value.value();
  }

  [[nodiscard]] Request make_rollback(std::string_view version, std::int64_t lease_id = 0) const {
    return Request()
        .permit_reserved_keys()
        .add_operation(
            {OperationKind::RequireKeyPrefixVersion, get_key(), key_prefix, version, lease_id})
        .add_operations(make_creation("rollback"));
  }

  // The shard with the prefix prepares, and the other one decides.
  [[nodiscard]] Request add_decider(Request request) const {
    const std::string key = make_shard_key("decider", second_shard, options_.shard_count);
    return request.increment_field(key, "count", 1).set_decider(key);
  }

  FilterId stall_decider_parts(const TestSession& session) {
    return filter_messages<ClientRequest>(
        FilterAction::Stall, [session](const Envelope& envelope, const auto& request) {
          return envelope.source == &session.get_host() && request.shard == second_shard;
        });
  }

  TestSession tool_;
  TestSession player_;
};

TEST_F(KeyPrefixScenario, VersionChangesOnlyWithWriteUnderPrefix) {
  const std::string version = read_version();
  ASSERT_TRUE(execute_request(player_, make_creation("bags")).is_ok());
  EXPECT_TRUE(execute_request(tool_, make_rollback(version)).is_ok());
  ASSERT_TRUE(execute_request(player_, make_creation("bag:1")).is_ok());
  EXPECT_EQ(execute_request(tool_, make_rollback(version)).status.code, ErrorCode::ConditionFailed);
}

TEST_F(KeyPrefixScenario, ExpiryKeepsVersion) {
  const std::string key = make_shard_key("bag:1", first_shard, options_.shard_count);
  ASSERT_TRUE(execute_request(player_, make_creation("bag:1").set_expiry(key, 100ms)).is_ok());
  const std::string version = read_version();
  const auto& counters = wait_for_leader().get_counters();
  ASSERT_EQ(counters.expired_records, 0);
  run_for(2s);
  ASSERT_FALSE(execute_request(player_, Request().get_field(key, "item")).results.at(0).value);
  ASSERT_EQ(counters.expired_records, 1);
  EXPECT_TRUE(execute_request(tool_, make_rollback(version)).is_ok());
}

TEST_F(KeyPrefixScenario, LockDelaysCreationUnderPrefix) {
  ASSERT_TRUE(execute_request(player_, make_creation("other")).is_ok());
  const std::string version = read_version();
  const FilterId filter = stall_decider_parts(tool_);
  const PendingReply rollback = submit_request(tool_, add_decider(make_rollback(version)));
  wait_until("the prepare has its lock", [&] {
    return !wait_for_leader().get_state(first_shard).get_committed().get_locks().is_empty();
  });
  EXPECT_TRUE(execute_request(player_, make_creation("bags")).is_ok());
  const PendingReply creation = submit_request(player_, make_creation("bag:1"));
  run_for(20ms);
  EXPECT_FALSE(creation->has_value());
  get_network().remove_filter(filter);
  EXPECT_TRUE(wait_for_reply(rollback).is_ok());
  EXPECT_TRUE(wait_for_reply(creation).is_ok());
}

// The next leader still has the lock, and would skip the witnesses' record of the creation.
TEST_F(KeyPrefixScenario, CreationAfterPendingReleaseSurvivesFailover) {
  const std::string version = read_version();
  const FilterId filter = stall_decider_parts(tool_);
  const PendingReply rollback = submit_request(tool_, add_decider(make_rollback(version)));
  SimulatedNode& leader = wait_for_leader();
  const LockTable& committed_locks = leader.get_state(first_shard).get_committed().get_locks();
  wait_until("the prepare has its lock", [&] { return !committed_locks.is_empty(); });
  wait_for_witness_records(get_followers(), 0);
  drop_appends();
  get_network().remove_filter(filter);
  wait_until("the leader has appended the decision", [&] {
    return leader.find_replica(first_shard)->get_leader()->get_latest().get_locks().is_empty();
  });
  const PendingReply creation = submit_request(player_, make_creation("bag:1"));
  run_for(5ms);
  ASSERT_FALSE(committed_locks.is_empty());

  leader.stop_process(Failure::PowerLoss);
  run_for(1ms);  // The filter drops the Appends that are in flight.
  get_network().end_faults();

  ASSERT_TRUE(wait_for_reply(creation).is_ok());
  const std::string key = make_shard_key("bag:1", first_shard, options_.shard_count);
  EXPECT_EQ(execute_request(tool_, Request().get_field(key, "item")).results.at(0).value, "1");
}

// The creation has no effect yet, so it has not changed the version.
TEST_F(KeyPrefixScenario, PreparedCreationFailsRollback) {
  const std::string version = read_version();
  const FilterId filter = stall_decider_parts(player_);
  const PendingReply creation = submit_request(player_, add_decider(make_creation("bag:1")));
  wait_until("the prepare has its lock", [&] {
    return !wait_for_leader().get_state(first_shard).get_committed().get_locks().is_empty();
  });
  const PendingReply rollback = submit_request(tool_, make_rollback(version));
  run_for(20ms);
  get_network().remove_filter(filter);
  EXPECT_TRUE(wait_for_reply(creation).is_ok());
  EXPECT_EQ(wait_for_reply(rollback).status.code, ErrorCode::ConditionFailed);
}

TEST_F(KeyPrefixScenario, CreationBetweenSlicesFailsRollback) {
  ASSERT_TRUE(execute_request(player_, make_creation("bag:0")).is_ok());
  Request request = make_rollback(read_version());
  for (int index = 0; index < 3000; ++index) {
    request.add_operations(make_creation(fmt::format("rollback:{}:", index)));
  }
  const PendingReply rollback = submit_request(tool_, request.set_timeout(20s));
  const auto& counters = wait_for_leader().get_counters();
  wait_until("the rollback has its turn", [&] { return counters.sliced_requests > 0; });
  const std::uint64_t write_count = counters.strong_writes;
  ASSERT_TRUE(execute_request(player_, make_creation("bag:0")).is_ok());
  ASSERT_EQ(counters.strong_writes, write_count + 1);
  EXPECT_EQ(wait_for_reply(rollback).status.code, ErrorCode::ConditionFailed);
}

TEST_F(KeyPrefixScenario, LeaseAdmitsItsHolderBeforeWrites) {
  const std::string version = read_version(1, "1000");
  EXPECT_TRUE(execute_request(player_, make_creation("bags")).is_ok());
  const PendingReply creation = submit_request(player_, make_creation("bag:1").set_timeout(10s));
  run_for(100ms);
  EXPECT_TRUE(
      execute_request(tool_, make_rollback(version, 1).add_operations(make_creation("bag:2")))
          .is_ok());
  EXPECT_FALSE(creation->has_value());
  read_version(1, "");
  run_for(100ms);
  EXPECT_TRUE(creation->has_value() && (*creation)->is_ok());
}

TEST(RecordVersionsTest, ChangesVersionOfEveryPrefixOfKey) {
  RecordVersions versions;
  const std::array prefixes{"a", "aa", "ab", "aba", "abc", "abca", "abcd", "abcde", "b"};
  for (const std::string_view prefix : prefixes) {
    ASSERT_EQ(versions.read_prefix_version(prefix), 0);
  }
  versions.record_write("abcd", 7);
  for (const std::string_view prefix : prefixes) {
    EXPECT_EQ(versions.read_prefix_version(prefix),
              std::string_view("abcd").starts_with(prefix) ? 7 : 0)
        << prefix;
  }
}

}  // namespace
}  // namespace tandemkv::simulator
