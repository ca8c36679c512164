// Requests that meet truncated values, and the admission of requests that need a load (B2).

#include "simulator/request_generator.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

const std::string large_value = "1234567890123";

class CacheScenario : public ScenarioTest {
 protected:
  CacheScenario() {
    options_.shard_count = 2;
    options_.settings.large_value_bytes = 8;
  }

  // Afterwards every replica has only the tag of the field "save", in both shards.
  void write_and_truncate_values() {
    for (const ShardId shard : {first_shard, second_shard}) {
      write_value("save", large_value, shard);
    }
    std::vector<SimulatedNode*> nodes = get_followers();
    nodes.push_back(&wait_for_leader());
    for (SimulatedNode* node : nodes) {
      node->request_checkpoint();
    }
    run_for(500ms);
  }

  std::uint64_t get_load_count() {
    return wait_for_leader().get_node().get_worker().get_cache_account().load_count;
  }

  Reply execute_with_loads(const TestSession& session, const Request& request,
                           std::uint64_t expected_load_count) {
    const std::uint64_t old_load_count = get_load_count();
    Reply reply = execute_request(session, request);
    EXPECT_TRUE(reply.is_ok()) << reply.status.message;
    EXPECT_EQ(get_load_count() - old_load_count, expected_load_count);
    return reply;
  }
};

struct ReaderCase {
  const char* name;
  Operation operation;
  std::optional<std::string> expected_value;
};

class TruncatedValueScenario : public CacheScenario,
                               public testing::WithParamInterface<ReaderCase> {};

TEST_P(TruncatedValueScenario, ReloadsValueForOperation) {
  start_cluster();
  const TestSession session = open_session();
  write_and_truncate_values();
  Operation operation = GetParam().operation;
  const std::string key = get_key();
  operation.key = key;

  const Reply reply = execute_with_loads(session, Request().add_operation(operation), 1);
  EXPECT_EQ(reply.results.at(0).value, GetParam().expected_value);
}

INSTANTIATE_TEST_SUITE_P(
    , TruncatedValueScenario,
    testing::Values(
        ReaderCase{"Get", {OperationKind::Get, {}, "save"}, large_value},
        ReaderCase{"GetSize", {OperationKind::GetSize, {}, "save"}, "13"},
        ReaderCase{"Increment", {OperationKind::Increment, {}, "save", {}, 1}, "1234567890124"},
        ReaderCase{"RequireEqual", {OperationKind::RequireEqual, {}, "save", large_value}},
        ReaderCase{"RequireAtLeast", {OperationKind::RequireAtLeast, {}, "save", {}, 1}}),
    [](const auto& info) { return info.param.name; });

TEST_F(CacheScenario, ReloadsValueOnlyForPrefixThatIncludesIt) {
  start_cluster();
  const TestSession session = open_session();
  write_value("sa", "small");
  write_and_truncate_values();

  execute_with_loads(session, Request(Causal).get_prefix(get_key(), "item:"), 0);
  const Reply reply = execute_with_loads(session, Request(Causal).get_prefix(get_key(), "s"), 1);
  EXPECT_EQ(reply.results.at(0).fields.at(1).value, large_value);
}

TEST_F(CacheScenario, ReloadsCommittedValueBelowPendingBlindWrite) {
  start_cluster();
  const TestSession writer = open_session();
  const TestSession reader = open_session();
  write_and_truncate_values();
  drop_appends();

  execute_with_loads(writer, make_set(Causal, "save", "new"), 0);
  EXPECT_EQ(execute_with_loads(reader, make_get(Causal, "save"), 1).results.at(0).value,
            large_value);
}

TEST_F(CacheScenario, ReloadsValuesForBothPartsOfTransaction) {
  start_cluster();
  const TestSession session = open_session();
  write_and_truncate_values();

  EXPECT_TRUE(execute_request(session, Request()
                                           .increment_field(get_key(first_shard), "save", 1)
                                           .increment_field(get_key(second_shard), "save", -1))
                  .is_ok());
  EXPECT_EQ(read_value("save", first_shard), "1234567890124");
  EXPECT_EQ(read_value("save", second_shard), "1234567890122");
}

TEST_F(CacheScenario, ReloadsValueForReplay) {
  start_cluster();
  write_and_truncate_values();
  ASSERT_TRUE(complete_unlogged_write(Request().increment_field(get_key(), "save", 1)).is_ok());
  wait_for_leader().stop_process(Failure::PowerLoss);
  get_network().end_faults();

  EXPECT_EQ(read_value("save"), "1234567890124");
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 1);
}

TEST_F(CacheScenario, ReloadsNoUnreadValueEvenAtScanLimit) {
  constexpr std::size_t field_count = 1024;
  start_cluster();
  const TestSession session = open_session();
  Request writes;
  for (std::size_t index = 0; index < field_count; ++index) {
    writes.set_field(get_key(), "item:" + std::to_string(index), "1");
  }
  ASSERT_TRUE(execute_request(session, writes).is_ok());
  write_and_truncate_values();
  Request reads(Causal);
  for (std::size_t count = 0; count <= max_scanned_field_count; count += field_count) {
    reads.get_prefix(get_key(), "item:");
  }

  EXPECT_EQ(execute_request(session, reads).status.code, ErrorCode::InvalidArgument);
  EXPECT_EQ(get_load_count(), 0);
}

TEST_F(CacheScenario, RefusesLoadWhileOldestLoadExceedsQuarterOfTimeout) {
  start_cluster();
  const TestSession first_session = open_session();
  const TestSession session = open_session();
  write_value("small", "1");
  write_and_truncate_values();
  SimulatedNode& leader = wait_for_leader();
  leader.get_storage().set_latency(400ms, 400ms);
  const PendingReply first_reply = submit_request(first_session, make_get(Causal, "save"));
  run_for(200ms);

  EXPECT_EQ(execute_request(session, make_get(Causal, "save").set_timeout(700ms)).status.code,
            ErrorCode::Overloaded);
  EXPECT_TRUE(execute_request(session, make_get(Causal, "small").set_timeout(700ms)).is_ok());
  ASSERT_FALSE(first_reply->has_value());
  EXPECT_EQ(execute_request(session, make_get(Causal, "save").set_timeout(1s)).results.at(0).value,
            large_value);
  EXPECT_TRUE(wait_for_reply(first_reply).is_ok());
  EXPECT_TRUE(leader.get_node().get_worker().get_cache_account().load_start_times.empty());
}

class LoadQueueScenario : public CacheScenario {
 protected:
  // Returns the error of a load that follows 70 others, which have waited for 200 ms.
  ErrorCode load_behind_queue(bool has_new_leader) {
    start_cluster();
    std::vector<TestSession> sessions(71);
    std::ranges::generate(sessions, [&] { return open_session(); });
    const auto make_key = [&](std::size_t index) {
      return make_shard_key(std::to_string(index), first_shard, options_.shard_count);
    };
    for (std::size_t index = 0; index < sessions.size(); ++index) {
      execute_request(sessions[index], Request().set_field(make_key(index), "save", large_value));
    }
    write_and_truncate_values();
    run_for(3s);
    if (has_new_leader) {
      wait_for_leader().stop_process(Failure::ProcessCrash);
    }
    wait_for_leader().get_storage().set_latency(400ms, 400ms);
    const auto make_read = [&](std::size_t index) {
      return Request(Causal).get_field(make_key(index), "save").set_timeout(2s);
    };
    for (std::size_t index = 1; index < sessions.size(); ++index) {
      submit_request(sessions[index], make_read(index));
    }
    run_for(200ms);
    return execute_request(sessions[0], make_read(0)).status.code;
  }
};

TEST_F(LoadQueueScenario, RefusesLoadBehindStandingQueue) {
  EXPECT_EQ(load_behind_queue(/*has_new_leader=*/false), ErrorCode::Overloaded);
}

TEST_F(LoadQueueScenario, NewLeaderQueuesLoadsForLonger) {
  EXPECT_EQ(load_behind_queue(/*has_new_leader=*/true), ErrorCode::Ok);
}

TEST_F(CacheScenario, KeepsReloadedValueOnlyAfterSecondRead) {
  start_cluster();
  const TestSession session = open_session();
  write_and_truncate_values();

  for (const std::uint64_t expected_load_count : {1, 1, 0}) {
    execute_with_loads(session, make_get(Causal, "save"), expected_load_count);
    run_for(200ms);
  }
}

TEST_F(CacheScenario, CheckpointClearsReplayBytes) {
  start_cluster();
  write_value("save", large_value);
  const CacheAccount& account = wait_for_leader().get_node().get_worker().get_cache_account();
  EXPECT_GT(account.replay_bytes, 0);
  write_and_truncate_values();
  EXPECT_EQ(account.replay_bytes, 0);
}

}  // namespace
}  // namespace tandemkv::simulator
