// The limits of MemoryBudget, and the refusals that enforce them (B2, R7).

#include <gmock/gmock.h>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class AdmissionScenario : public ScenarioTest {
 protected:
  void set_pool_limit(MemoryPool pool, std::size_t max_bytes) {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.get_memory_budget().set_limit(pool, max_bytes);
    }
  }

  std::uint64_t count_refusals(RefusalReason reason) {
    std::uint64_t count = 0;
    for (const SimulatedNode& node : cluster_->get_nodes()) {
      count += node.get_counters().refusals[to_integer(reason)];
    }
    return count;
  }

  void expect_refusal(const Reply& reply, RefusalReason reason) {
    EXPECT_EQ(reply.status.code, ErrorCode::Overloaded);
    EXPECT_THAT(reply.status.message, testing::HasSubstr(get_refusal_text(reason).name));
    EXPECT_GT(count_refusals(reason), 0);
  }

  // Of the leader only: a client that hears no replica assumes an outage, and repeats its requests.
  FilterId stall_replies(const TestSession& session) {
    return filter_messages<ClientReply>(
        FilterAction::Stall,
        [session, leader = &wait_for_leader().get_host()](const Envelope& envelope, const auto&) {
          return envelope.source == leader && envelope.destination == &session.get_host();
        });
  }

  static TestSession open_sibling(const TestSession& session) {
    return {session.client, session.client->open_session()};
  }

  std::size_t get_client_count() {
    return wait_for_leader().get_state(first_shard).get_committed().get_client_count();
  }
};

TEST_F(AdmissionScenario, KeepsOutputMemoryForResultsOfUsualSizeOnOtherConnections) {
  start_cluster();
  set_pool_limit(MemoryPool::Output, 320 * kibibyte);
  const TestSession slow_session = open_session();
  const TestSession session = open_session();
  write_value("blob", std::string(8 * kibibyte, 'x'));
  write_value("huge", std::string(400 * kibibyte, 'x'));
  write_value("small", "1");
  for (const Consistency consistency : {Causal, Strong}) {
    const std::uint64_t old_count = count_refusals(RefusalReason::Output);
    const FilterId filter = stall_replies(slow_session);
    std::vector<PendingReply> replies(40);
    for (PendingReply& reply : replies) {
      reply = submit_request(open_sibling(slow_session), make_get(consistency, "blob"));
    }
    const PendingReply small_reply = submit_request(slow_session, make_get(consistency, "small"));
    run_for(1500ms);

    EXPECT_EQ(count_refusals(RefusalReason::Output) - old_count, 11);  // 29 fill three quarters.
    EXPECT_TRUE(execute_request(session, make_get(consistency, "blob")).is_ok());
    expect_refusal(execute_request(session, make_get(consistency, "huge")), RefusalReason::Output);
    expect_refusal(
        execute_request(session, make_set(consistency, "flag", "1").get_field(get_key(), "huge")),
        RefusalReason::Output);
    get_network().remove_filter(filter);
    EXPECT_TRUE(wait_for_reply(small_reply).is_ok());
    int refused_count = 0;
    for (const PendingReply& pending_reply : replies) {
      if (const Reply reply = wait_for_reply(pending_reply); !reply.is_ok()) {
        expect_refusal(reply, RefusalReason::Output);
        ++refused_count;
      }
    }
    EXPECT_EQ(refused_count, 11);
    run_for(100ms);
    EXPECT_TRUE(execute_request(session, make_get(consistency, "huge")).is_ok());
    run_for(100ms);
  }
}

TEST_F(AdmissionScenario, ForgetsClosedClientsInsteadOfRefusingNewOnes) {
  options_.settings.client_expiry = 10min;
  start_cluster();
  set_pool_limit(MemoryPool::ClientTables, 40 * kibibyte);
  const TestSession live_session = open_session();
  ASSERT_TRUE(execute_request(live_session, make_set(Causal, "x", "first")).is_ok());
  const auto expired_count = count_messages<ClientReply>([&](const Envelope& envelope, auto reply) {
    return reply.kind == ReplyKind::Expired && envelope.destination == &live_session.get_host();
  });
  for (int count = 0; count < 300; ++count) {
    const TestSession session = open_session();
    ASSERT_TRUE(execute_request(session, make_set(Strong, "x", std::to_string(count))).is_ok());
    session.client->close_client_ids();
    run_for(options_.settings.get_min_client_retention() / 20);
  }

  EXPECT_LT(get_client_count(), 50);
  EXPECT_TRUE(execute_request(live_session, make_set(Causal, "x", "last")).is_ok());
  EXPECT_EQ(*expired_count, 0);
}

// The tables hold about 100 clients, and all 300 close within the usual retention.
TEST_F(AdmissionScenario, BurstOfClosedClientsCausesNoRefusal) {
  options_.settings.client_expiry = 10min;
  start_cluster();
  set_pool_limit(MemoryPool::ClientTables, 40 * kibibyte);
  const Instant start_time = cluster_->get_scheduler().get_time();
  for (int count = 0; count < 300; ++count) {
    const TestSession session = open_session();
    const Reply reply = execute_request(session, make_set(Strong, "x", std::to_string(count)));
    ASSERT_EQ(reply.status.message, "") << "count=" << count;
    session.client->close_client_ids();
    run_for(10ms);
  }

  EXPECT_LT(cluster_->get_scheduler().get_time() - start_time,
            options_.settings.get_min_client_retention());
}

TEST_F(AdmissionScenario, RefusesOnlyNewClientsUntilIdleOnesExpireEarly) {
  options_.settings.client_expiry = 10min;
  start_cluster();
  const TestSession known_session = open_session();
  const TestSession new_session = open_session();
  ASSERT_TRUE(execute_request(known_session, make_set(Strong, "x", "1")).is_ok());
  set_pool_limit(MemoryPool::ClientTables, 200);

  expect_refusal(execute_request(new_session, make_set(Causal, "x", "2")),
                 RefusalReason::ClientTable);
  EXPECT_TRUE(execute_request(known_session, make_set(Strong, "x", "3")).is_ok());
  run_for(2 * options_.settings.get_min_client_retention() + 1s);
  EXPECT_TRUE(execute_request(new_session, make_set(Causal, "x", "4")).is_ok());
}

TEST_F(AdmissionScenario, ClosingClientsExpireNoIdThatIsOnItsWay) {
  options_.settings.client_expiry = 10min;
  start_cluster();
  set_pool_limit(MemoryPool::ClientTables, 4 * mebibyte);
  const Reservation other_tables =
      wait_for_leader().get_memory_budget().reserve_bytes(MemoryPool::ClientTables, mebibyte);
  const TestSession distant_session = open_session(false);
  get_network().delay_route(distant_session.get_host(), wait_for_leader().get_host(), 100ms);
  const auto expired_count = count_messages<ClientReply>(
      [](const Envelope&, const auto& reply) { return reply.kind == ReplyKind::Expired; });
  const PendingReply reply =
      submit_request(distant_session, make_set(Strong, "y", "1").set_timeout(2s));
  for (int count = 0; !reply->has_value(); ++count) {
    const TestSession session = open_session();
    ASSERT_TRUE(execute_request(session, make_set(Strong, "x", std::to_string(count))).is_ok());
    session.client->close_client_ids();
    run_for(10ms);
  }

  EXPECT_EQ((*reply)->status.message, "");
  EXPECT_EQ(*expired_count, 0);
  run_for(options_.settings.get_min_client_retention() + 5s);
  EXPECT_EQ(get_client_count(), 1);
}

TEST_F(AdmissionScenario, ResolvesWriteOfClientThatWasExpiredEarly) {
  options_.settings.client_expiry = 10min;
  start_cluster();
  const TestSession session = open_session(false);
  ASSERT_TRUE(execute_request(session, make_set(Strong, "x", "1")).is_ok());
  SimulatedNode& leader = wait_for_leader();
  leader.get_memory_budget().set_limit(MemoryPool::ClientTables, 1);
  wait_until(
      "the client expires", [&] { return get_client_count() == 0; }, 1min);
  leader.get_process().set_paused(true);

  EXPECT_EQ(execute_request(session, make_set(Strong, "x", "2")).status.message, "");
}

// A reader on the same client keeps the link to the leader's node in use.
class IdleClientScenario : public AdmissionScenario {
 protected:
  void write_first_value() {
    options_.settings.client_expiry = 10min;
    start_cluster();
    session_ = open_session(false);
    for (int count = 0; count < 2; ++count) {  // The first one precedes the lookup of the term.
      ASSERT_TRUE(execute_request(session_, make_set(Strong, "x", "1")).is_ok());
    }
  }

  void read_value_and_wait() {
    ASSERT_TRUE(execute_request(session_, make_get(Causal, "x")).is_ok());
    run_for(500ms);
  }

  void read_until_expiry() {
    for (int count = 0; get_client_count() > 0; ++count) {
      ASSERT_LT(count, 100);
      read_value_and_wait();
    }
  }

  // The first attempt has no reply, so an expired id would leave its outcome unknown.
  void expect_write_to_survive_failover() {
    wait_for_leader().get_process().set_paused(true);
    EXPECT_EQ(execute_request(session_, make_set(Strong, "x", "2")).status.message, "");
  }

  TestSession session_;
};

TEST_F(IdleClientScenario, KeepsItsIdWhileTablesHaveSpace) {
  write_first_value();
  for (int write_count = 0; write_count < 3; ++write_count) {
    for (int read_count = 0; read_count < 30; ++read_count) {
      read_value_and_wait();
    }
    ASSERT_TRUE(execute_request(session_, make_set(Strong, "x", "1")).is_ok());
  }
  run_for(1s);

  EXPECT_EQ(get_client_count(), 1);
}

TEST_F(IdleClientScenario, ReplacesItsIdAfterSuddenMemoryPressure) {
  write_first_value();
  wait_for_leader().get_memory_budget().set_limit(MemoryPool::ClientTables, 1);
  read_until_expiry();

  expect_write_to_survive_failover();
}

TEST_F(IdleClientScenario, ReplacesItsIdAfterMemoryPressureHasEnded) {
  write_first_value();
  wait_for_leader().get_memory_budget().set_limit(MemoryPool::ClientTables, 1);
  read_until_expiry();
  set_pool_limit(MemoryPool::ClientTables, 4 * mebibyte);
  read_value_and_wait();
  read_value_and_wait();

  expect_write_to_survive_failover();
}

TEST_F(IdleClientScenario, ReplacesItsIdAfterChangeOfLeader) {
  write_first_value();
  SimulatedNode& first_leader = wait_for_leader();
  first_leader.get_memory_budget().set_limit(MemoryPool::ClientTables, 1);
  read_until_expiry();
  first_leader.get_process().set_paused(true);
  run_for(2s);
  read_value_and_wait();

  expect_write_to_survive_failover();
}

// The current period of client_expiry began after the last write, and exceeds a shortened one.
TEST_F(IdleClientScenario, OutlivesTheLastPromiseOfItsLeader) {
  write_first_value();
  const Duration retention = options_.settings.get_min_client_retention();
  run_for(options_.settings.client_expiry + 2 * retention);
  wait_for_leader().get_memory_budget().set_limit(MemoryPool::ClientTables, 1);
  run_for(retention - 1s);
  EXPECT_EQ(get_client_count(), 1);
  run_for(2s);
  EXPECT_EQ(get_client_count(), 0);
}

TEST_F(AdmissionScenario, RefusesLargePreparesWhileLocksFillTheirPool) {
  options_.shard_count = 2;
  options_.settings.lock_timeout = 2s;
  start_cluster();
  set_pool_limit(MemoryPool::Transactions, max_usual_request_bytes);
  const auto make_trade = [&](const std::string& field, std::size_t value_bytes) {
    return make_set(Strong, field, std::string(value_bytes, 'x'))
        .set_field(get_key(second_shard), field, std::string(value_bytes, 'x'));
  };
  const TestSession session = open_session();
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  submit_request(open_session(), make_trade("a", max_usual_request_bytes));
  run_for(300ms);

  expect_refusal(execute_request(session, make_trade("b", max_usual_request_bytes)),
                 RefusalReason::LockTable);
  get_network().remove_filter(filter);
  EXPECT_TRUE(execute_request(session, make_trade("c", 1)).is_ok());
  run_for(5s);
  EXPECT_TRUE(execute_request(session, make_trade("b", max_usual_request_bytes)).is_ok());
}

TEST_F(AdmissionScenario, LargeWaitingRequestsLeaveTheQueueToSmallOnes) {
  options_.settings.max_waiting_bytes = max_usual_request_bytes;
  options_.settings.max_pending_bytes = kibibyte;
  start_cluster();
  const std::string value(max_usual_request_bytes, 'x');
  const TestSession session = open_session();
  const FilterId filter = drop_appends();
  ASSERT_TRUE(execute_request(session, make_set(Causal, "a", "1")).is_ok());
  const PendingReply large_reply =
      submit_request(open_sibling(session), make_set(Causal, "b", value));
  const PendingReply small_reply =
      submit_request(open_sibling(session), make_set(Causal, "c", "1"));

  expect_refusal(execute_request(open_sibling(session), make_set(Causal, "d", value)),
                 RefusalReason::WaitQueue);
  get_network().remove_filter(filter);
  EXPECT_TRUE(wait_for_reply(large_reply).is_ok());
  EXPECT_TRUE(wait_for_reply(small_reply).is_ok());
}

TEST_F(AdmissionScenario, TransactionThatFillsTheWaitingPoolDisplacesOnlyOtherRequests) {
  options_.shard_count = 2;
  options_.settings.leader_return_delay = 1h;
  start_cluster();
  const SimulatedNode& leader = wait_for_leader();
  wait_for_leader(second_shard)
      .find_replica(second_shard)
      ->get_raft_leader()
      ->transfer_leadership(leader.get_id());
  run_for(500ms);
  ASSERT_EQ(&wait_for_leader(second_shard), &leader);
  const std::string value(1000, 'x');
  const TestSession session = open_session();
  const auto make_read = [&] {
    return make_get(Strong, "a").get_field(get_key(second_shard), "a");
  };
  ASSERT_TRUE(
      execute_request(session,
                      make_set(Strong, "a", value).set_field(get_key(second_shard), "a", value))
          .is_ok());
  run_for(100ms);
  set_pool_limit(MemoryPool::WaitingRequests, value.size());
  const FilterId filter = filter_messages<Append>(
      FilterAction::Stall, [](const Envelope&, const auto&) { return true; });
  const PendingReply first_reply = submit_request(session, make_read());
  run_for(20ms);
  const PendingReply second_reply = submit_request(open_sibling(session), make_read());
  run_for(20ms);
  get_network().remove_filter(filter);

  EXPECT_TRUE(wait_for_reply(first_reply).is_ok());
  expect_refusal(wait_for_reply(second_reply), RefusalReason::ReplyQueue);
}

TEST_F(AdmissionScenario, LargeWritesTakeTurnsWhileSmallOnesPass) {
  options_.settings.max_pending_bytes = 4 * max_usual_request_bytes;
  start_cluster();
  const std::string value(max_usual_request_bytes, 'x');
  const TestSession session = open_session();
  const FilterId filter = drop_appends();
  ASSERT_TRUE(execute_request(session, make_set(Causal, "a", value)).is_ok());
  const PendingReply large_reply =
      submit_request(open_sibling(session), make_set(Causal, "b", value));
  run_for(50ms);

  EXPECT_TRUE(execute_request(open_sibling(session), make_set(Causal, "c", "1")).is_ok());
  EXPECT_EQ(execute_request(open_sibling(session), make_get(Causal, "b")).results.at(0).value,
            std::nullopt);
  get_network().remove_filter(filter);
  EXPECT_TRUE(wait_for_reply(large_reply).is_ok());
}

TEST_F(AdmissionScenario, FollowerWithSlowWalBuffersFewEntriesAndCatchesUp) {
  options_.settings.min_link_window_bytes = 8 * mebibyte;  // So the leader sends all entries.
  options_.settings.max_pending_bytes = 4 * max_usual_request_bytes;
  start_cluster();
  const SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  const auto get_last_index = [](const SimulatedNode& node) {
    return node.get_raft_state(first_shard).get_log().get_last_index();
  };
  const LogIndex start_index = get_last_index(leader);
  follower.get_storage().set_extra_latency(DiskOperation::WalWrite, 5s);
  for (int count = 0; count < 20; ++count) {
    write_value("save", std::string(max_usual_request_bytes, 'x'));
  }

  // One entry is being written, and two fill half of max_pending_bytes.
  EXPECT_LE(get_last_index(follower), start_index + 3);
  follower.get_storage().set_extra_latency(DiskOperation::WalWrite, {});
  wait_until("the follower has caught up",
             [&] { return get_last_index(follower) == get_last_index(leader); });
}

TEST_F(AdmissionScenario, TakesTheSlowPathWhileWitnessRecordsFillTheirPool) {
  start_cluster();
  set_pool_limit(MemoryPool::WitnessRecords, 0);
  const auto accepted_count = count_messages<ClientReply>(
      [](const Envelope&, const auto& reply) { return reply.kind == ReplyKind::Accepted; });

  EXPECT_TRUE(execute_request(open_session(), make_set(Strong, "x", "1")).is_ok());
  EXPECT_EQ(*accepted_count, 0);
}

}  // namespace
}  // namespace tandemkv::simulator
