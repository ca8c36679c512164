// U1 to U7: large requests run in slices, beside small ones.

#include <gmock/gmock.h>

#include <algorithm>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

constexpr std::size_t field_count = 80'000;

class BoundedWorkScenario : public ScenarioTest {
 protected:
  BoundedWorkScenario() { options_.replica_count = 3; }

  // Writes the fields "1", "2" and so on.
  void fill_record(const std::string& key) {
    const TestSession session = open_session();
    for (std::size_t index = 0; index < field_count;) {
      Request request;
      do {
        request.set_field(key, std::to_string(++index), "value");
      } while (index % max_operation_count != 0 && index < field_count);
      ASSERT_TRUE(execute_request(session, std::move(request)).is_ok());
    }
    run_for(100ms);
  }

  static std::vector<PendingReply> submit_burst(SimulatedClient& client, const Request& request,
                                                std::size_t session_count) {
    std::vector<PendingReply> replies(session_count);
    std::ranges::generate(replies, [&] {
      return submit_request({&client, client.open_session()}, request);
    });
    return replies;
  }

  static std::ptrdiff_t count_arrived(const std::vector<PendingReply>& replies) {
    return std::ranges::count_if(replies,
                                 [](const PendingReply& reply) { return reply->has_value(); });
  }

  // Its first and last operations are 40 slices apart, and must agree.
  [[nodiscard]] Request make_long_read(Consistency consistency) const {
    return make_get(consistency, "mark").count_prefix(get_key(), "").get_field(get_key(), "mark");
  }
};

TEST_F(BoundedWorkScenario, BurstOfScansDelaysNeitherSmallRequestsNorOtherKeysAndClients) {
  start_cluster();
  const std::string other_key = "{" + get_key() + "}other";
  fill_record(get_key());
  fill_record(other_key);
  const TestSession session = open_session();
  const TestSession other_client = open_session();
  const Counters& counters = wait_for_leader().get_counters();
  const std::uint64_t election_count = counters.elections;
  const Request scan = Request(Causal).count_prefix(get_key(), "");
  const Instant start_time = cluster_->get_scheduler().get_time();
  const std::vector<PendingReply> replies = submit_burst(*session.client, scan, 100);

  EXPECT_TRUE(execute_request(session, Request(Causal).set_field(other_key, "1", "new")).is_ok());
  EXPECT_LE(count_arrived(replies), 1);
  EXPECT_TRUE(execute_request(session, Request(Causal).count_prefix(other_key, "")).is_ok());
  EXPECT_TRUE(execute_request(other_client, scan).is_ok());
  EXPECT_TRUE(execute_request(other_client, make_set(Causal, "1", "new")).is_ok());
  EXPECT_LE(count_arrived(replies), 15);

  for (const PendingReply& reply : replies) {
    EXPECT_EQ(wait_for_reply(reply).results.at(0).get_integer(), field_count);
  }
  EXPECT_GE(cluster_->get_scheduler().get_time() - start_time, 95ms) << "slices are not paced";
  EXPECT_LT(counters.max_iteration_work, 100 * 300);
  EXPECT_EQ(counters.elections, election_count);
}

TEST_F(BoundedWorkScenario, ThousandsOfScansThatTimeOutLeaveIterationsShort) {
  start_cluster();
  fill_record(get_key());
  const TestSession scanner = open_session();
  const TestSession player = open_session();
  const Counters& counters = wait_for_leader().get_counters();
  const std::uint64_t election_count = counters.elections;
  const std::vector<PendingReply> replies = submit_burst(
      *scanner.client, Request(Causal).count_prefix(get_key(), "").set_timeout(100ms), 5000);

  EXPECT_TRUE(execute_request(player, make_set(Causal, "mark", "kept")).is_ok());
  EXPECT_LT(count_arrived(replies), 5000);
  wait_until("every scan is answered", [&] { return count_arrived(replies) == 5000; });
  EXPECT_EQ(read_value("mark"), "kept");
  // Each further request for the record may visit 32 cells on arrival.
  EXPECT_LT(counters.max_iteration_work, 5000 * 40);
  EXPECT_EQ(counters.elections, election_count);
}

TEST_F(BoundedWorkScenario, ReadsPrefixOfLargeRecordInSlices) {
  start_cluster();
  fill_record(get_key());
  const Counters& counters = wait_for_leader().get_counters();
  const Reply reply = execute_request(open_session(), Request(Causal).get_prefix(get_key(), ""));

  EXPECT_EQ(reply.results.at(0).fields.size(), field_count);
  EXPECT_LT(counters.max_iteration_work, field_count / 4);
}

TEST_F(BoundedWorkScenario, CausalScanShowsNoPendingWriteIfDecisionCommitsMeanwhile) {
  options_.shard_count = 2;
  start_cluster();
  fill_record(get_key());
  const TestSession trader = open_session();
  const TestSession reader = open_session();
  const FilterId decision_filter =
      filter_requests(FilterAction::Stall, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(trader, make_set(Strong, "1", "traded")
                                          .set_field(get_key(second_shard), "item", "traded"))
                  .is_ok());
  run_for(20ms);
  const FilterId reply_filter = filter_messages<StreamReply>(
      FilterAction::Stall, [](const Envelope&, const auto&) { return true; });
  get_network().remove_filter(decision_filter);
  run_for(20ms);
  drop_appends(first_shard);
  ASSERT_TRUE(execute_request(trader, make_set(Causal, "mark", "pending")).is_ok());

  const PendingReply reply = submit_request(reader, make_long_read(Causal));
  run_for(NetworkConditions().max_latency);
  ASSERT_FALSE(wait_for_leader().get_state(first_shard).get_committed().get_locks().is_empty());
  get_network().remove_filter(reply_filter);
  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, std::nullopt);
}

TEST_F(BoundedWorkScenario, ReadsLargeValuesInParts) {
  start_cluster();
  const TestSession session = open_session();
  std::string value(max_value_bytes, 'v');
  for (std::size_t index = 0; index < value.size(); index += 1000) {
    value[index] = static_cast<char>(index / 1000);
  }
  ASSERT_TRUE(execute_request(session, make_set(Strong, "save", value)).is_ok());
  run_for(100ms);
  // The next leader's counters lack the write, which was one step.
  wait_for_leader().stop_process(Failure::ProcessCrash);
  const Counters& counters = wait_for_leader().get_counters();

  for (const Consistency consistency : {Causal, Strong}) {
    Request request =
        make_get(consistency, "save").get_field(get_key(), "absent").get_field(get_key(), "save");
    const Reply reply = execute_request(session, request);
    EXPECT_TRUE(reply.results.at(0).value == value && reply.results.at(2).value == value);
    EXPECT_EQ(reply.results.at(1).value, std::nullopt);
    request.get_field(get_key(), "save").get_field(get_key(), "save");
    EXPECT_THAT(execute_request(session, request).status.message,
                testing::HasSubstr("the reply exceeds the limit"));
  }
  EXPECT_LE(counters.max_iteration_work, 16384);
}

TEST_F(BoundedWorkScenario, ReadsOneFieldOfColdRecordWithoutLoadingTheOthers) {
  options_.replica_count = 1;
  start_cluster();
  fill_record(get_key());
  SimulatedNode& node = wait_for_leader();
  node.request_checkpoint();
  run_for(2s);
  node.stop_process(Failure::PowerLoss);
  node.start_process();

  EXPECT_EQ(read_value("77777"), "value");
  const CacheAccount& account = node.get_node().get_worker().get_cache_account();
  EXPECT_EQ(account.load_count, 2);
  EXPECT_LT(account.total_bytes, 200 * kibibyte);
}

TEST_F(BoundedWorkScenario, ReadsOneOfSeveralColdListsWithoutCachingThemAll) {
  options_.replica_count = 1;
  options_.settings.cache_bytes = mebibyte;
  start_cluster();
  const TestSession session = open_session();
  std::vector<std::string> expected;
  for (int count = 0; count < 20; ++count) {
    Request appends;
    for (int index = 0; index < 1000; ++index) {
      expected.push_back(std::to_string(expected.size()));
      for (const char* field : {"a", "b", "c", "d"}) {
        appends.append_element(get_key(), field, expected.back(), max_list_capacity);
      }
    }
    ASSERT_TRUE(execute_request(session, appends).is_ok());
  }
  SimulatedNode& node = wait_for_leader();
  node.request_checkpoint();
  run_for(2s);
  const CacheAccount& account = node.get_node().get_worker().get_cache_account();

  for (const char* field : {"b", "d"}) {
    const PendingReply reply = submit_request(session, make_get(Strong, field));
    std::size_t max_bytes = 0;
    while (!reply->has_value()) {
      run_for(100us);
      max_bytes = std::max(max_bytes, account.total_bytes);
    }
    EXPECT_TRUE(wait_for_reply(reply).results.at(0).elements == expected);
    EXPECT_LT(max_bytes, 3 * mebibyte / 2);  // All four lists take 3.7 MiB.
  }
}

TEST_F(BoundedWorkScenario, ScanOfColdRecordWaitsForItsUnwrittenBatchInsteadOfCachingItAll) {
  options_.replica_count = 1;
  options_.settings.cache_bytes = mebibyte;
  start_cluster();
  fill_record(get_key());
  SimulatedNode& node = wait_for_leader();
  node.request_checkpoint();
  run_for(2s);
  write_value("1", "new");
  node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 500ms);
  node.request_checkpoint();
  run_for(50ms);

  const PendingReply reply = submit_request(open_session(), Request().count_prefix(get_key(), ""));
  std::size_t max_bytes = 0;
  wait_until("the scan has ended", [&] {
    max_bytes = std::max(max_bytes, node.get_node().get_worker().get_cache_account().total_bytes);
    return reply->has_value();
  });
  EXPECT_EQ(wait_for_reply(reply).results.at(0).get_integer(), field_count);
  EXPECT_LT(max_bytes, 3 * mebibyte / 2);
}

TEST_F(BoundedWorkScenario, ReadsOfManyColdRecordsLoadThemOnlyInTheirTurns) {
  options_.replica_count = 1;
  options_.settings.cache_bytes = mebibyte;
  start_cluster();
  const TestSession session = open_session();
  const std::string value(2000, 'v');
  std::vector<Request> reads(30);
  for (int key_count = 0; Request & read : reads) {
    Request write;
    for (int index = 0; index < 100; ++index) {
      const std::string key = "{" + get_key() + "}" + std::to_string(++key_count);
      write.set_field(key, "save", value);
      read.get_field(key, "save");
    }
    const Reply reply = execute_request(session, std::move(write));
    ASSERT_TRUE(reply.is_ok()) << reply.status.message;
  }
  // The first read has to load this truncated value in its turn, behind all earlier loads.
  write_value("save", std::string(8 * kibibyte, 'v'));
  reads.front().get_field(get_key(), "save");
  SimulatedNode& node = wait_for_leader();
  node.request_checkpoint();
  run_for(2s);

  std::vector<PendingReply> replies(reads.size());
  std::ranges::transform(reads, replies.begin(), [&](const Request& read) {
    return submit_request({session.client, session.client->open_session()}, read);
  });
  std::size_t max_bytes = 0;
  while (count_arrived(replies) < std::ssize(replies)) {
    run_for(100us);
    max_bytes = std::max(max_bytes, node.get_node().get_worker().get_cache_account().total_bytes);
  }
  for (const PendingReply& reply : replies) {
    EXPECT_EQ(wait_for_reply(reply).results.at(99).value, value);
  }
  EXPECT_LT(max_bytes, 3 * mebibyte / 2);  // All records take 6.5 MiB.
}

TEST_F(BoundedWorkScenario, ShardsTakeTurnsWithTwoEvaluationsAtOnce) {
  options_.replica_count = 1;
  options_.shard_count = 3;
  start_cluster();
  const TestSession session = open_session();
  std::vector<std::vector<PendingReply>> replies;
  for (ShardId shard{}; to_integer(shard) < 3; shard = get_successor(shard)) {
    fill_record(get_key(shard));
  }
  for (ShardId shard{}; to_integer(shard) < 3; shard = get_successor(shard)) {
    replies.push_back(
        submit_burst(*session.client, Request(Causal).count_prefix(get_key(shard), ""), 20));
  }
  const auto count_all = [&] {
    return count_arrived(replies[0]) + count_arrived(replies[1]) + count_arrived(replies[2]);
  };

  wait_until("the first scan has finished", [&] { return count_all() > 0; });
  run_for(800us);
  EXPECT_EQ(count_all(), 2);
  wait_until("half of the scans have finished", [&] { return count_all() >= 30; });
  for (const std::vector<PendingReply>& shard_replies : replies) {
    EXPECT_GE(count_arrived(shard_replies), 7);
  }
}

TEST_F(BoundedWorkScenario, SlicedReadsFinishAndSeeOneInstantBesideFrequentWrites) {
  options_.settings.batch_window = 300us;
  start_cluster();
  fill_record(get_key());
  const TestSession reader = open_session();
  const TestSession writer = open_session();
  PendingReply last_write;
  for (int count = 0; count < 1000; ++count) {
    last_write = submit_request(writer, make_set(Causal, "mark", std::to_string(count)));
  }

  for (int count = 0; count < 10; ++count) {
    const Reply reply = execute_request(reader, make_long_read(count % 2 == 0 ? Causal : Strong));
    EXPECT_EQ(reply.results.at(0), reply.results.at(2));
  }
  EXPECT_FALSE(last_write->has_value());
  EXPECT_TRUE(wait_for_reply(last_write).is_ok());
}

TEST_F(BoundedWorkScenario, ReplaysScanOfColdRecordInSlices) {
  options_.settings.cache_bytes = 256 * kibibyte;
  start_cluster();
  fill_record(get_key());
  for (SimulatedNode* follower : get_followers()) {
    follower->request_checkpoint();
    wait_until("the follower has evicted most of the record", [&] {
      return follower->get_node().get_worker().get_cache_account().total_bytes <= 256 * kibibyte;
    });
  }
  ASSERT_TRUE(complete_unlogged_write(make_claim("player").count_prefix(get_key(), "")).is_ok());
  wait_for_leader().stop_process(Failure::PowerLoss);
  get_network().end_faults();

  EXPECT_EQ(read_value("owner"), "player");
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 1);
  EXPECT_GT(wait_for_leader().get_node().get_worker().get_cache_account().load_count, 15);
}

TEST_F(BoundedWorkScenario, AppliesLargeEntryInSlicesAndShowsItWhole) {
  start_cluster();
  const TestSession writer = open_session();
  const TestSession reader = open_session();
  Request request;
  for (std::size_t index = 1; index < max_operation_count; ++index) {
    request.set_field(get_key(), std::to_string(index), "value");
  }
  const PendingReply reply = submit_request(writer, request.set_field(get_key(), "last", "value"));
  const auto wait_for_slice = [&](const ShardState& state) {
    wait_until("the entry is partly cached",
               [&] { return state.get_cached_index() < state.get_applied_index(); });
  };

  wait_for_slice(wait_for_leader().get_state(first_shard));
  EXPECT_EQ(execute_request(reader, make_get(Causal, "last")).results.at(0).value, "value");
  wait_for_slice(get_followers().front()->get_state(first_shard));
  EXPECT_TRUE(wait_for_reply(reply).is_ok());
}

TEST_F(BoundedWorkScenario, DeletesFullListsWithSmallEntry) {
  start_cluster();
  const TestSession session = open_session();
  Request deletion;
  for (const char* field : {"first", "second"}) {
    Request appends;
    for (std::size_t index = 0; index < max_operation_count; ++index) {
      appends.append_element(get_key(), field, "x", max_list_capacity);
    }
    for (std::size_t count = 0; count < max_list_capacity / max_operation_count; ++count) {
      ASSERT_TRUE(execute_request(session, appends).is_ok());
    }
    deletion.delete_field(get_key(), field);
  }
  run_for(100ms);
  const auto large_append_count = count_messages<Append>(
      [](const Envelope&, const Append& append) { return append.run.entries.size() > 256; });

  EXPECT_TRUE(
      execute_request(session, deletion.append_element(get_key(), "first", "new", 5)).is_ok());
  EXPECT_EQ(execute_request(session, Request().get_record(get_key())).results.at(0).fields,
            (std::vector<Field>{{"first", true, "", {"new"}}}));
  EXPECT_EQ(*large_append_count, 0);
}

class StallScenario : public BoundedWorkScenario {
 protected:
  void start_clients() {
    start_cluster();
    players_ = open_session();
    bulk_client_ = open_session();
    run_beside_players([&, end_time = get_time() + 250ms] { return get_time() >= end_time; });
  }
  [[nodiscard]] Instant get_time() const { return cluster_->get_scheduler().get_time(); }

  void run_beside_players(const std::function<bool()>& is_done) {
    while (!is_done()) {
      const std::vector<PendingReply> replies =
          submit_burst(*players_.client, make_get(Causal, "mark"), player_count_);
      run_for(10ms);
      ASSERT_EQ(count_arrived(replies), player_count_);
    }
  }

  // Returns the time for request_count requests of max_operation_count writes, one after another.
  Duration time_large_writes(const TestSession& session, int request_count,
                             std::chrono::milliseconds timeout = 2s) {
    Request request(Causal);
    for (std::size_t index = 0; index < max_operation_count; ++index) {
      request.set_field(get_key() + std::to_string(index % record_count_), std::to_string(index),
                        "value");
    }
    const Instant start_time = get_time();
    for (int count = 0; count < request_count; ++count) {
      const PendingReply reply = submit_request(session, request.set_timeout(timeout));
      run_beside_players([&] { return reply->has_value(); });
      EXPECT_EQ(wait_for_reply(reply).status.message, "");
    }
    return get_time() - start_time;
  }

  std::size_t player_count_ = 5;
  std::size_t record_count_ = 1;
  TestSession players_;
  TestSession bulk_client_;
};

TEST_F(StallScenario, BusyNodePostponesOnlyClientThatKeepsStallingIt) {
  start_clients();
  EXPECT_LT(time_large_writes(bulk_client_, 1), 50ms);
  const Duration duration = time_large_writes(bulk_client_, 38);
  EXPECT_GT(duration, 2500ms);
  EXPECT_LT(duration, 3500ms);
  EXPECT_LT(time_large_writes(open_session(), 1), 50ms);
}

TEST_F(StallScenario, ChargesEachRecordOfRequest) {
  record_count_ = max_operation_count;
  start_clients();
  EXPECT_GT(time_large_writes(bulk_client_, 3, 10s), 2s);
}

TEST_F(StallScenario, WaitingClientsDivideTheShare) {
  start_clients();
  const TestSession other_client = open_session();
  const Instant start_time = get_time();
  for (int round = 0; round < 25; ++round) {
    time_large_writes(bulk_client_, 1, 10s);
    time_large_writes(other_client, 1, 10s);
  }
  EXPECT_GT(get_time() - start_time, 3500ms);
}

TEST_F(StallScenario, PostponesNeitherSavesNorLoginsOfAClientThatIsInDebt) {
  start_clients();
  time_large_writes(bulk_client_, 4);
  const Counters& counters = wait_for_leader().get_counters();
  const std::uint64_t postponed_count = counters.postponed_requests;
  ASSERT_GT(postponed_count, 0);
  const Request save = make_set(Causal, "save", std::string(mebibyte, 's'));
  const Request login = Request(Causal).get_record(get_key() + "0").get_field(get_key(), "save");
  for (int count = 0; count < 10; ++count) {
    const PendingReply reply = submit_request(bulk_client_, count % 2 == 0 ? save : login);
    run_beside_players([&] { return reply->has_value(); });
    EXPECT_TRUE(wait_for_reply(reply).is_ok());
  }
  EXPECT_EQ(counters.postponed_requests, postponed_count);
}

TEST_F(StallScenario, PostponedRequestLeavesTheWaitingMemoryToSaves) {
  options_.settings.max_waiting_bytes = mebibyte;
  start_clients();
  const Request large_write = make_set(Causal, "world", std::string(2 * mebibyte, 'w'));
  const PendingReply first_reply = submit_request(bulk_client_, large_write);
  const PendingReply second_reply = submit_request(bulk_client_, large_write);
  run_beside_players([&] { return wait_for_leader().get_counters().postponed_requests > 0; });
  const PendingReply reply =
      submit_request(players_, make_set(Causal, "save", std::string(mebibyte, 's')));
  run_beside_players([&] { return reply->has_value(); });

  EXPECT_EQ(wait_for_reply(reply).status.message, "");
  EXPECT_TRUE(first_reply->has_value() && !second_reply->has_value());
}

TEST_F(StallScenario, PostponedRequestsOfManyOperationsLeaveTheWaitingMemoryToSaves) {
  options_.settings.max_waiting_bytes = 2 * mebibyte;
  start_clients();
  Request import(Causal);
  for (std::size_t index = 0; index < max_operation_count; ++index) {
    import.set_field(std::to_string(index), "field", std::string(270, 'x'));
  }
  ASSERT_LT(import.get_encoded_operations().size(), max_unpaced_bytes);
  const PendingReply first_reply = submit_request(bulk_client_, import);
  const PendingReply second_reply = submit_request(bulk_client_, import);
  run_beside_players([&] { return wait_for_leader().get_counters().postponed_requests > 0; });
  const PendingReply reply =
      submit_request(players_, make_set(Causal, "save", std::string(mebibyte, 's')));
  run_beside_players([&] { return reply->has_value(); });

  EXPECT_EQ(wait_for_reply(reply).status.message, "");
  EXPECT_TRUE(first_reply->has_value() && !second_reply->has_value());
}

TEST_F(StallScenario, PostponesRequestByHalfOfItsTimeoutAtMost) {
  record_count_ = max_operation_count;
  start_clients();
  const Duration duration = time_large_writes(bulk_client_, 10, 200ms);
  EXPECT_GT(duration, 600ms);
  EXPECT_LT(duration, 1300ms);
}

TEST_F(StallScenario, NodeWithoutSmallRequestsPostponesNothing) {
  player_count_ = 0;
  start_clients();
  EXPECT_LT(time_large_writes(bulk_client_, 10), 300ms);
}

}  // namespace
}  // namespace tandemkv::simulator
