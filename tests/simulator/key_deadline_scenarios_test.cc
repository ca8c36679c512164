// X8: idempotency keys need no round of clocks, and get their deadlines afterwards.

#include "common/keys.h"
#include "common/shard_table.h"
#include "tests/simulator/expiry_fixture.h"
#include "wire/key_deadline.h"

namespace tandemkv::simulator {
namespace {

class KeyDeadlineScenario : public ExpiryScenario {
 protected:
  // The checker does not model the repeats of keyed requests.
  TestSession open_unrecorded_session() {
    SimulatedClient* const client = open_session().client;
    return {client, client->open_unrecorded_session()};
  }

  [[nodiscard]] std::string make_idempotency_key(ShardId shard) const {
    return ShardTable(options_.shard_count).make_key_per_shard()[to_integer(shard)] + "order";
  }
  [[nodiscard]] Request make_payment(std::chrono::milliseconds time_to_live,
                                     ShardId key_shard = first_shard) const {
    return Request()
        .increment_field(get_key(), "coins", 1)
        .set_idempotency_key(make_idempotency_key(key_shard), time_to_live);
  }
  [[nodiscard]] std::string get_key_record() const {
    return make_idempotency_record_key(make_idempotency_key(first_shard));
  }

  // Returns the number of times that payment has been applied, this attempt included.
  std::string repeat_payment(const Request& payment) {
    const Reply reply = execute_request(open_unrecorded_session(), payment);
    return reply.is_ok() ? reply.results.at(0).value.value_or("") : reply.status.message;
  }
};

TEST_F(KeyDeadlineScenario, CompletesOnFastPathWithoutRequestingHeartbeats) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession session = open_unrecorded_session();
  const auto request_count = count_heartbeat_requests();
  for (const ShardId key_shard : {first_shard, second_shard}) {
    EXPECT_TRUE(execute_request(session, make_payment(1s, key_shard)).used_fast_path);
    run_for(300ms);
  }
  EXPECT_EQ(*request_count, 0);
}

// No repeat precedes the deadline, so only the first request has queued the key.
TEST_F(KeyDeadlineScenario, ExpiresKeyWithin200MillisecondsOfItsTimeToLive) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession session = open_unrecorded_session();
  for (const ShardId key_shard : {first_shard, second_shard}) {
    ASSERT_TRUE(execute_request(session, make_payment(1s, key_shard)).is_ok());
    run_for(1200ms);
    EXPECT_FALSE(execute_request(session, make_payment(1s, key_shard)).is_repeat);
    run_for(950ms);
    EXPECT_TRUE(execute_request(session, make_payment(1s, key_shard)).is_repeat);
  }
}

// The clock quorum then needs links that only compare clocks, whose heartbeats are slower.
TEST_F(KeyDeadlineScenario, ExpiresKeyWithin220MillisecondsOfItsTimeToLiveOn15Nodes) {
  options_.extra_founder_count = 10;
  start_cluster();
  const TestSession session = open_unrecorded_session();
  for (int index = 0; index < 20; ++index) {
    EXPECT_FALSE(execute_request(session, make_payment(1s)).is_repeat) << "index=" << index;
    run_for(1200ms + index * 1ms);
  }
}

TEST_F(KeyDeadlineScenario, AssignsDeadlinesToAllKeysOfStoredFailure) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession session = open_unrecorded_session();
  Request request = make_payment(1s).require_exists(get_key(), "credit");
  request.add_idempotency_key({make_idempotency_key(second_shard), 500ms});
  ASSERT_EQ(execute_request(session, request).status.code, ErrorCode::ConditionFailed);
  run_for(700ms);
  EXPECT_EQ(repeat_payment(make_payment(1s, second_shard)), "1");
  run_for(500ms);
  EXPECT_EQ(repeat_payment(make_payment(1s)), "2");
}

TEST_F(KeyDeadlineScenario, KeepsKeyThatLeaderWroteAfterSuspensionWithClient) {
  start_cluster();
  SimulatedClient* const client = open_anchored_session().client;
  const TestSession session{client, client->open_unrecorded_session()};
  const Request payment = make_payment(200ms);
  SimulatedNode& leader = wait_for_leader();
  const FilterId filter = drop_heartbeats(leader);
  suspend_machines({&leader.get_process(), &session.client->get_process()}, 250ms);
  const PendingReply reply = submit_request(session, payment);
  run_for(50ms);
  ASSERT_TRUE(reply->has_value());
  get_network().remove_filter(filter);
  run_for(100ms);
  EXPECT_EQ(execute_request(session, payment).results.at(0).value, "1");
  run_for(400ms);
  EXPECT_EQ(execute_request(session, payment).results.at(0).value, "2");
}

TEST_F(KeyDeadlineScenario, AppliesKeyOnceWithoutClockQuorum) {
  options_.replica_count = 1;
  options_.extra_founder_count = 2;
  start_cluster();
  const TestSession session = open_unrecorded_session();
  const FilterId filter = drop_heartbeats(wait_for_leader());
  run_for(2s);
  ASSERT_FALSE(wait_for_leader().get_node().get_cluster_clock().has_quorum());
  const Request payment = make_payment(1s);
  ASSERT_TRUE(execute_request(session, payment).is_ok());
  run_for(2s);
  EXPECT_TRUE(execute_request(session, payment).is_repeat);
  get_network().remove_filter(filter);
  run_for(3s);
  EXPECT_EQ(repeat_payment(payment), "2");
}

TEST_F(KeyDeadlineScenario, AssignsDeadlineToReplayedKey) {
  start_cluster();
  const Request payment = make_payment(3s);
  const TestSession session = open_unrecorded_session();
  drop_appends();
  ASSERT_TRUE(execute_request(session, payment).used_fast_path);
  replace_leader();
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 1);
  run_for(2s);
  EXPECT_EQ(repeat_payment(payment), "1");
  run_for(2s);
  EXPECT_EQ(repeat_payment(payment), "2");
}

TEST_F(KeyDeadlineScenario, AssignsDeadlineToKeyThatCommittedBeforeFailover) {
  options_.settings.checkpoint_interval = 1s;
  start_cluster();
  const Request payment = make_payment(1s);
  const TestSession session = open_unrecorded_session();
  drop_heartbeats(wait_for_leader());
  ASSERT_TRUE(execute_request(session, payment).is_ok());
  run_for(50ms);
  // The record is then clean, so only the expiry scan finds it.
  for (SimulatedNode* follower : get_followers()) {
    follower->request_checkpoint();
  }
  run_for(100ms);
  replace_leader();
  run_for(10s);
  EXPECT_EQ(repeat_payment(payment), "2");
}

TEST_F(KeyDeadlineScenario, AssignsDeadlineAfterFailoverWithoutCheckpoint) {
  options_.settings.checkpoint_interval = 1h;
  start_cluster();
  const Request payment = make_payment(1s);
  const TestSession session = open_unrecorded_session();
  drop_heartbeats(wait_for_leader());
  ASSERT_TRUE(execute_request(session, payment).is_ok());
  run_for(50ms);
  replace_leader();
  run_for(2s);
  EXPECT_EQ(repeat_payment(payment), "2");
}

TEST_F(KeyDeadlineScenario, ReadsUnassignedDeadlineAsCountingFromPresent) {
  start_cluster();
  const TestSession session = open_unrecorded_session();
  const Request read = Request().get_time_to_live(get_key_record()).get_expiry(get_key_record());
  ASSERT_TRUE(execute_request(session, make_payment(1h)).is_ok());
  const Reply unassigned = execute_request(session, read);
  run_for(1s);
  const Reply assigned = execute_request(session, read);

  EXPECT_EQ(unassigned.results.at(0).get_integer(), 3'600'000);
  EXPECT_LT(assigned.results.at(0).get_integer(), 3'599'200);
  const std::int64_t delay_ms = assigned.results.at(1).get_integer().value_or(0) -
                                unassigned.results.at(1).get_integer().value_or(0);
  EXPECT_GE(delay_ms, 0);
  EXPECT_LE(delay_ms, 200);
}

TEST_F(KeyDeadlineScenario, LoadsStoredKeyButNoNewOne) {
  options_.replica_count = 1;
  options_.settings.checkpoint_interval = 1s;
  start_cluster();
  EXPECT_EQ(repeat_payment(make_payment(1h)), "1");
  run_for(3s);
  SimulatedNode& node = wait_for_leader();
  node.stop_process(Failure::ProcessCrash);
  node.start_process();
  EXPECT_EQ(repeat_payment(make_payment(1h)), "1");

  const TestSession session = open_unrecorded_session();
  const auto count_loads = [&] {
    return node.get_node().get_worker().get_cache_account().load_count;
  };
  const std::uint64_t load_count = count_loads();
  ASSERT_TRUE(execute_request(session, make_payment(1h).set_idempotency_key("new")).is_ok());
  EXPECT_EQ(count_loads(), load_count);
}

class StoredKeysScenario : public KeyDeadlineScenario {
 protected:
  static constexpr int key_count = 40;

  [[nodiscard]] static std::string get_record(int index) {
    return make_idempotency_record_key(std::to_string(index));
  }

  // Returns a node whose cache lacks the keys, of which every second one expires in 5 s. Each has
  // a further field with reply_bytes, as a gateway stores it.
  SimulatedNode& store_keys(std::size_t reply_bytes) {
    options_.replica_count = 1;
    options_.settings.checkpoint_interval = 4s;
    start_cluster();
    const TestSession session = open_unrecorded_session();
    for (int index = 0; index < key_count; ++index) {
      Request request = Request()
                            .set_field(get_record(index), "reply", std::string(reply_bytes, 'r'))
                            .set_idempotency_key(std::to_string(index), index % 2 == 0 ? 15s : 1h);
      EXPECT_TRUE(execute_request(session, request.permit_reserved_keys()).is_ok());
    }
    run_for(10s);
    SimulatedNode& node = wait_for_leader();
    node.stop_process(Failure::ProcessCrash);
    node.start_process();
    return wait_for_leader();
  }

  void expect_every_second_key() {
    const TestSession session = open_unrecorded_session();
    for (int index = 0; index < key_count; ++index) {
      EXPECT_EQ(execute_request(session, Request().require_no_record(get_record(index))).is_ok(),
                index % 2 == 0)
          << "index=" << index;
    }
  }
};

TEST_F(StoredKeysScenario, ExpireWithoutLoads) {
  SimulatedNode& node = store_keys(10);
  run_for(3s);
  const CacheAccount& account = node.get_node().get_worker().get_cache_account();
  const std::uint64_t load_count = account.load_count;
  EXPECT_EQ(node.get_counters().expired_records, 0);
  run_for(10s);

  EXPECT_EQ(node.get_counters().expired_records, key_count / 2);
  EXPECT_EQ(account.load_count, load_count);
  expect_every_second_key();
}

TEST_F(StoredKeysScenario, ExpireWhollyBeyondEndOfScan) {
  const SimulatedNode& node = store_keys(10'000);
  run_for(13s);

  EXPECT_EQ(node.get_counters().expired_records, key_count / 2);
  expect_every_second_key();
}

TEST_F(KeyDeadlineScenario, KeepsKeyWithLargestTimeToLive) {
  start_cluster();
  const Request payment = make_payment(std::chrono::milliseconds::max());
  EXPECT_EQ(repeat_payment(payment), "1");
  run_for(1s);
  const Request read = Request().get_expiry(get_key_record());
  EXPECT_EQ(execute_request(open_unrecorded_session(), read).results.at(0).get_integer(),
            unassigned_deadline_base - 1);
  EXPECT_EQ(repeat_payment(payment), "1");
}

}  // namespace
}  // namespace tandemkv::simulator
