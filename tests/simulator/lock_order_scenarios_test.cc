// T3, T7, T12: who waits for a lock, and who gives up.

#include <set>

#include "simulator/contention_load.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class LockOrderScenario : public ScenarioTest {
 protected:
  void start_sessions(std::uint32_t shard_count = 3) {
    options_.shard_count = shard_count;
    start_cluster();
    for (TestSession* session : {&older_, &younger_}) {
      SimulatedClient* const client = open_session().client;
      *session = {client, client->open_unrecorded_session()};
    }
  }

  [[nodiscard]] Request make_trade() const {
    return Request()
        .increment_field(get_key(), "count", 1)
        .increment_field(get_key(second_shard), "count", 1);
  }

  // The stall also delays the session's later frames to the same nodes.
  FilterId stall_parts(const TestSession& session, ShardId shard) {
    return filter_messages<ClientRequest>(
        FilterAction::Stall,
        [session, shard](const Envelope& envelope, const ClientRequest& request) {
          return envelope.source == &session.get_host() && request.shard == shard &&
                 request.is_transaction_part();
        });
  }

  std::shared_ptr<const int> count_aborts(const TestSession& session) {
    return count_messages<ClientRequest>([session](const Envelope& envelope, const auto& request) {
      return envelope.source == &session.get_host() &&
             request.kind == RequestKind::AbortTransaction;
    });
  }

  // Returns when each trade holds the lock that the other is about to wait for.
  std::array<PendingReply, 2> start_deadlock(Duration younger_delay = {}) {
    const std::array filters = {stall_parts(older_, second_shard),
                                stall_parts(younger_, first_shard)};
    const PendingReply older_reply = submit_request(older_, make_trade());
    run_for(10ms);
    const PendingReply younger_reply = submit_request(younger_, make_trade());
    run_for(10ms);
    for (const FilterId filter : filters) {
      get_network().remove_filter(filter);
      run_for(filter == filters[0] ? younger_delay : 1ms);
    }
    return {older_reply, younger_reply};
  }

  // Its parts have no start time. With queues_without_limit, all wait as its queued parts do.
  void simulate_previous_release(const TestSession& session, bool queues_without_limit = false) {
    filter_messages<ClientRequest>(FilterAction::Drop, [=, this](const Envelope& envelope,
                                                                 ClientRequest request) {
      if (envelope.source != &session.get_host() || std::exchange(request.start_time_us, 0) == 0) {
        return false;
      }
      request.waits_for_lock |= queues_without_limit;
      ByteBuffer frame;
      append_frame(frame, request);
      std::string_view frames = frame.get_view();
      get_network().inject_frame(envelope.connection, std::string(*take_frame(frames)));
      return true;
    });
  }

  // The trades name opposite deciders, and old_session's client sends no start time, like one of
  // 0.4.0 before its first ShardInfo.
  void expect_older_to_win_deadlock(const TestSession& old_session) {
    const auto abort_count = count_aborts(older_);
    const FilterId filter = filter_messages<ClientRequest>(
        FilterAction::Stall, [](const Envelope&, const ClientRequest& request) {
          return !request.participants.empty();
        });
    simulate_previous_release(old_session, /*queues_without_limit=*/true);
    const PendingReply older_reply = submit_request(older_, make_trade().set_decider(get_key()));
    run_for(10ms);
    const PendingReply younger_reply =
        submit_request(younger_, make_trade().set_decider(get_key(second_shard)));
    run_for(10ms);
    get_network().remove_filter(filter);
    run_for(std::chrono::milliseconds(initial_lock_wait_ms) / 2);

    EXPECT_TRUE(older_reply->has_value());
    EXPECT_EQ(*abort_count, 0);
    EXPECT_TRUE(wait_for_reply(younger_reply).is_ok());
  }

  void expect_no_lock_timeout() {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      EXPECT_EQ(node.get_counters().lock_timeouts, 0);
    }
  }

  // Submits count trades at once from both clients, and expects that all succeed.
  void run_trades(int count, const std::function<Request(int)>& make_request) {
    std::vector<PendingReply> replies;
    for (int number = 0; number < count; ++number) {
      SimulatedClient* const client = (number % 2 == 0 ? older_ : younger_).client;
      replies.push_back(
          submit_request({client, client->open_unrecorded_session()}, make_request(number)));
    }
    for (const PendingReply& reply : replies) {
      EXPECT_EQ(wait_for_reply(reply).status.message, "");
    }
  }

  Request make_trade_with_any_decider(int number) {
    return number % 3 == 2 ? make_trade()
                           : make_trade().set_decider(get_key(static_cast<ShardId>(number % 3)));
  }

  TestSession older_;
  TestSession younger_;
};

TEST_F(LockOrderScenario, LoserOfContestedClaimNeedsNoSecondAttempt) {
  start_sessions();
  const auto make_drop = [&](std::string_view name, ShardId shard) {
    return make_claim(name).set_field(get_key(shard), "item", "sword");
  };
  const FilterId filter = stall_parts(older_, second_shard);
  const PendingReply winner = submit_request(older_, make_drop("ada", second_shard));
  run_for(5ms);
  const auto part_count =
      count_messages<ClientRequest>([&](const Envelope& envelope, const auto& request) {
        return envelope.source == &younger_.get_host() && request.kind != RequestKind::Witness &&
               request.is_transaction_part();
      });
  const PendingReply loser = submit_request(younger_, make_drop("bob", ShardId{2}));
  run_for(5ms);
  get_network().remove_filter(filter);

  EXPECT_TRUE(wait_for_reply(winner).is_ok());
  EXPECT_EQ(wait_for_reply(loser).status.code, ErrorCode::ConditionFailed);
  EXPECT_EQ(*part_count, 2);
}

TEST_F(LockOrderScenario, WoundEndsDeadlockBeforeLimitOfWait) {
  start_sessions();
  const auto abort_count = count_aborts(older_);
  const auto [older_reply, younger_reply] = start_deadlock();
  run_for(std::chrono::milliseconds(initial_lock_wait_ms) / 2);

  EXPECT_TRUE(older_reply->has_value());
  EXPECT_TRUE(wait_for_reply(older_reply).is_ok());
  EXPECT_TRUE(wait_for_reply(younger_reply).is_ok());
  EXPECT_EQ(*abort_count, 0);
}

// H9: a node has no ticket, so each new connection would cost a handshake with certificates.
TEST_F(LockOrderScenario, NodeKeepsTheConnectionOfItsLastWound) {
  start_sessions();
  const auto wound_count = count_messages<ClientRequest>([](const Envelope&, const auto& request) {
    return request.cancel_mode == CancelMode::Wound;
  });
  const auto end_deadlock = [&] {
    const int previous_count = *wound_count;
    for (const PendingReply& reply : start_deadlock()) {
      EXPECT_TRUE(wait_for_reply(reply).is_ok());
    }
    EXPECT_GT(*wound_count, previous_count);
  };
  end_deadlock();
  const auto hello_count =
      count_messages<Hello>([](const Envelope&, const Hello&) { return true; });
  run_for(20s);
  end_deadlock();

  EXPECT_EQ(*hello_count, 0);
}

TEST_F(LockOrderScenario, WoundEndsWaitOfPartThatArrivesAfterIt) {
  start_sessions();
  const auto wound_count = std::make_shared<int>(0);
  filter_messages<ClientRequest>(FilterAction::Drop, [=](const Envelope&, const auto& request) {
    return request.cancel_mode == CancelMode::Wound && ++*wound_count > 1;
  });
  const auto [older_reply, younger_reply] = start_deadlock(5ms);
  run_for(std::chrono::milliseconds(initial_lock_wait_ms) / 2);

  EXPECT_TRUE(older_reply->has_value());
  EXPECT_TRUE(wait_for_reply(older_reply).is_ok());
  EXPECT_TRUE(wait_for_reply(younger_reply).is_ok());
}

TEST_F(LockOrderScenario, YoungerYieldsWithoutWoundAndKeepsItsStartTime) {
  start_sessions();
  filter_requests(FilterAction::Drop, RequestKind::Cancel);
  std::set<std::int64_t> start_times;
  const FilterId filter = filter_messages<ClientRequest>(
      FilterAction::Drop, [&](const Envelope&, const ClientRequest& request) {
        if (request.is_transaction_part()) {
          start_times.insert(request.start_time_us);
        }
        return false;
      });
  const auto older_abort_count = count_aborts(older_);
  const auto younger_abort_count = count_aborts(younger_);
  const auto [older_reply, younger_reply] = start_deadlock();

  EXPECT_TRUE(wait_for_reply(older_reply).is_ok());
  EXPECT_TRUE(wait_for_reply(younger_reply).is_ok());
  get_network().remove_filter(filter);
  EXPECT_EQ(*older_abort_count, 0);
  EXPECT_EQ(*younger_abort_count, 1);
  EXPECT_EQ(start_times.size(), 2);
  expect_no_lock_timeout();
}

TEST_F(LockOrderScenario, OlderOutwaitsYoungerThatIsSlowButWaitsForNoLock) {
  start_sessions();
  const std::array abort_counts = {count_aborts(older_), count_aborts(younger_)};
  const FilterId older_filter = stall_parts(older_, first_shard);
  const PendingReply older_reply = submit_request(older_, make_trade());
  run_for(10ms);
  const FilterId younger_filter = stall_parts(younger_, ShardId{2});
  const PendingReply younger_reply = submit_request(
      younger_,
      Request().increment_field(get_key(), "count", 1).set_field(get_key(ShardId{2}), "a", "1"));
  run_for(10ms);
  get_network().remove_filter(older_filter);
  run_for(200ms);
  get_network().remove_filter(younger_filter);

  EXPECT_EQ(wait_for_reply(younger_reply).results.at(0).value, "1");
  EXPECT_EQ(wait_for_reply(older_reply).results.at(0).value, "2");
  EXPECT_EQ(*abort_counts[0] + *abort_counts[1], 0);
}

// The record's holder is younger, so only the oldest trade in the queue can make the part yield.
TEST_F(LockOrderScenario, WoundedPartYieldsToOlderPartInItsQueue) {
  start_sessions();
  SimulatedClient* const holder_client = open_session().client;
  const TestSession holder{holder_client, holder_client->open_unrecorded_session()};
  const std::array abort_counts = {count_aborts(older_), count_aborts(younger_)};
  // In the order of their removal: both trades join the queue, and then the older one wounds.
  const std::array filters = {stall_parts(older_, first_shard), stall_parts(younger_, first_shard),
                              stall_parts(older_, second_shard)};
  const FilterId holder_filter = stall_parts(holder, ShardId{2});
  // Every prepare is queued. A rewritten frame passes no later filter, so this one is the last.
  rewrite_messages<ClientRequest>([](ClientRequest& request) {
    request.waits_for_lock = true;
    request.max_lock_wait_ms = max_leader_wait_ms;
    request.view = {};
    return request.kind == RequestKind::Prepare;
  });
  const PendingReply older_reply = submit_request(older_, make_trade());
  run_for(10ms);
  const PendingReply younger_reply = submit_request(younger_, make_trade());
  run_for(10ms);
  const PendingReply holder_reply = submit_request(
      holder,
      Request().increment_field(get_key(), "count", 1).set_field(get_key(ShardId{2}), "a", "1"));
  for (const FilterId filter : filters) {
    run_for(10ms);
    ASSERT_EQ(*abort_counts[1], 0);
    get_network().remove_filter(filter);
  }
  run_for(10ms);

  EXPECT_FALSE(holder_reply->has_value());
  EXPECT_GT(*abort_counts[1], 0);
  get_network().remove_filter(holder_filter);
  EXPECT_EQ(wait_for_reply(holder_reply).results.at(0).value, "1");
  EXPECT_EQ(wait_for_reply(older_reply).results.at(0).value, "2");
  EXPECT_EQ(wait_for_reply(younger_reply).results.at(0).value, "3");
  EXPECT_EQ(*abort_counts[0], 0);
}

TEST_F(LockOrderScenario, TransactionsOfClientWithLateClockStarveNoWrite) {
  start_sessions();
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    get_network().delay_route(older_.get_host(), node.get_host(), 10ms);
  }
  // Each transaction claims to have started in the first second of 1970.
  rewrite_messages<ClientRequest>([](ClientRequest& request) {
    const bool is_original = request.start_time_us > 1;
    request.start_time_us = 1;
    return is_original;
  });
  const Request read =
      make_get(Consistency::Strong, "price").get_field(get_key(second_shard), "price");
  PendingReply write;
  for (int step = 0; write == nullptr || !write->has_value(); ++step, run_for(2ms)) {
    submit_request({older_.client, older_.client->open_unrecorded_session()}, read);
    if (step == 50) {
      write =
          submit_request(younger_, make_set(Consistency::Strong, "price", "1").set_timeout(200ms));
    }
  }

  EXPECT_EQ((*write)->status.message, "");
}

class StartTimeScenario : public LockOrderScenario {
 protected:
  // Returns a client whose ShardInfos have time_ms while is_time_wrong_ is set. 0 means unknown.
  SimulatedClient& create_client_with_time(std::int64_t time_ms) {
    rewrite_messages<ShardInfo>([time_ms, this](ShardInfo& info) {
      return is_time_wrong_ && std::exchange(info.time_ms, time_ms) != time_ms;
    });
    SimulatedClient& client = *open_session().client;
    EXPECT_TRUE(execute_request({&client, client.open_unrecorded_session()}, make_trade()).is_ok());
    return client;
  }

  // Sessions of busy_client keep the queues of the records filled until the reply has arrived.
  Reply execute_during_trades(SimulatedClient& client, SimulatedClient& busy_client) {
    std::vector<PendingReply> trades(12);
    PendingReply reply;
    for (int step = 0; reply == nullptr || !reply->has_value(); ++step, run_for(100us)) {
      for (PendingReply& trade : trades) {
        if (trade == nullptr || trade->has_value()) {
          trade =
              submit_request({&busy_client, busy_client.open_unrecorded_session()}, make_trade());
        }
      }
      if (step == 1000) {
        reply = submit_request({&client, client.open_unrecorded_session()},
                               make_trade().set_timeout(500ms));
      }
    }
    std::ranges::for_each(trades, [this](const PendingReply& trade) { wait_for_reply(trade); });
    return **reply;
  }

  [[nodiscard]] std::int64_t get_time_ms() const {
    return older_.client->get_process().get_wall_time_ms();
  }

  bool is_time_wrong_ = true;
};

TEST_F(StartTimeScenario, ClientWithLateEstimateStarvesNoTransaction) {
  start_sessions();
  SimulatedClient& late_client = create_client_with_time(get_time_ms() - 5000);
  is_time_wrong_ = false;

  EXPECT_EQ(execute_during_trades(*younger_.client, late_client).status.message, "");
}

TEST_F(StartTimeScenario, ClientWithoutClusterTimeStarvesNoTransaction) {
  start_sessions();
  SimulatedClient& client = create_client_with_time(0);

  EXPECT_EQ(execute_during_trades(*younger_.client, client).status.message, "");
}

// The gateway relies on that for merged writes: no other shard can leave their outcome unknown.
TEST_F(LockOrderScenario, KeepsNamedDeciderWithoutRetriesIfSeveralPartsAreContended) {
  start_sessions();
  run_trades(24, [&](int /*number*/) { return make_trade(); });
  run_for(10ms);
  const auto decider_count =
      count_messages<ClientRequest>([](const Envelope&, const ClientRequest& request) {
        return request.kind == RequestKind::StrongWrite && request.shard == first_shard;
      });

  EXPECT_TRUE(execute_request(older_, make_trade().set_decider(get_key()).set_conflict_retry(false))
                  .is_ok());

  EXPECT_EQ(*decider_count, 1);
}

TEST_F(LockOrderScenario, EndsCyclesThroughThreeRecordsWithoutLockTimeout) {
  start_sessions();
  for (const bool names_decider : {false, true, false}) {
    run_trades(60, [&](int number) {
      const std::string decider = get_key(static_cast<ShardId>(number % 3));
      return Request()
          .increment_field(decider, "count", 1)
          .increment_field(get_key(static_cast<ShardId>((number + 1) % 3)), "count", 1)
          .set_decider(names_decider ? decider : "");
    });
  }

  expect_no_lock_timeout();
  EXPECT_EQ(execute_request(older_, make_get(Consistency::Strong, "count")).results.at(0).value,
            "120");
}

TEST_F(LockOrderScenario, ClientWithoutStartTimesMakesProgressBesideOneWithThem) {
  start_sessions();
  simulate_previous_release(older_);

  for (int round = 0; round < 3; ++round) {
    run_trades(12, [&](int number) { return make_trade_with_any_decider(number); });
  }
}

TEST_F(LockOrderScenario, OlderWithoutStartTimeWinsDeadlock) {
  start_sessions();
  expect_older_to_win_deadlock(older_);
}

TEST_F(LockOrderScenario, YoungerWithoutStartTimeLosesDeadlock) {
  start_sessions();
  expect_older_to_win_deadlock(younger_);
}

TEST_F(LockOrderScenario, StoresResultOfLeadingPrepareOnceIfItsNoticeIsLost) {
  start_sessions();
  run_trades(12, [&](int /*number*/) { return make_trade(); });
  ASSERT_TRUE(
      execute_request(older_, Request().append_element(get_key(), "log", "line", 8)).is_ok());
  const auto notice_count = std::make_shared<int>(0);
  filter_messages<ClientReply>(FilterAction::Drop,
                               [notice_count](const Envelope&, const ClientReply& reply) {
                                 return reply.kind == ReplyKind::Dequeued && ++*notice_count > 0;
                               });
  filter_requests(FilterAction::Drop, RequestKind::CommitTransaction, &wait_for_leader(ShardId{2}));
  const Request request =
      make_trade()
          .get_field(get_key(), "log")
          .set_idempotency_key(fmt::format("{{{}}}:order", get_key(ShardId{2})));
  const Reply reply = execute_request(older_, request);
  ASSERT_TRUE(reply.is_ok());
  ASSERT_GT(*notice_count, 0);
  run_for(10ms);
  older_.client->crash_process(Failure::ProcessCrash);
  get_network().end_faults();

  const Reply repeat = execute_request(younger_, Request(request).set_timeout(10s));

  EXPECT_TRUE(repeat.is_repeat);
  EXPECT_EQ(repeat.results, reply.results);
}

TEST_F(LockOrderScenario, LeadingPrepareReleasesOtherLocksBehindStalledHolder) {
  options_.settings.lock_timeout = 2s;
  start_sessions();
  run_trades(12, [&](int /*number*/) { return make_trade(); });
  const std::string decider = get_key(ShardId{2});
  const Request holder = Request()
                             .increment_field(get_key(), "count", 1)
                             .set_field(decider, "a", "1")
                             .set_decider(decider);
  const FilterId first_filter = stall_parts(older_, ShardId{2});
  const FilterId second_filter = stall_parts(younger_, ShardId{2});
  const PendingReply first = submit_request(older_, holder);
  run_for(10ms);
  const PendingReply second = submit_request(younger_, holder);
  run_for(10ms);
  const PendingReply trade =
      submit_request({older_.client, older_.client->open_unrecorded_session()}, make_trade());
  const auto notice_count = count_messages<ClientReply>(
      [](const Envelope&, const auto& reply) { return reply.kind == ReplyKind::Dequeued; });
  run_for(10ms);
  get_network().remove_filter(first_filter);
  run_for(20ms);
  ASSERT_EQ(*notice_count, 1);

  EXPECT_TRUE(execute_request(
                  {older_.client, older_.client->open_unrecorded_session()},
                  Request().increment_field(get_key(second_shard), "count", 1).set_timeout(200ms))
                  .is_ok());
  EXPECT_FALSE(second->has_value());
  get_network().remove_filter(second_filter);
  EXPECT_TRUE(wait_for_reply(trade).is_ok());
}

// The parameter is the number of records that a transaction changes, out of 8.
class RandomRecordsScenario : public ScenarioTest,
                              public testing::WithParamInterface<std::uint32_t> {};

// A deadlock that no wound ends would last until the limit of a wait, which these parts lack.
TEST_P(RandomRecordsScenario, WoundsEndEveryDeadlock) {
  options_.shard_count = 16;
  start_cluster();
  rewrite_messages<ClientRequest>([](ClientRequest& request) {
    return request.is_transaction_part() && request.max_lock_wait_ms != 0 &&
           std::exchange(request.max_lock_wait_ms, max_leader_wait_ms) != max_leader_wait_ms;
  });

  const ContentionReport report = ContentionLoad(*cluster_, {.workload = "subset",
                                                             .player_count = 24,
                                                             .client_count = 1,
                                                             .round_trip_us = 100,
                                                             .sync_us = 50,
                                                             .warm_up_ms = 100,
                                                             .duration_ms = 1000,
                                                             .uses_keys = false,
                                                             .subset_size = GetParam()})
                                      .measure_workload();

  EXPECT_LT(report.get_latency(ErrorCode::Ok, 1), 100ms);
}

INSTANTIATE_TEST_SUITE_P(EachSize, RandomRecordsScenario, testing::Values(2, 3, 4));

TEST_F(LockOrderScenario, CompletesOnePaymentIntoTwoRecordsPerTwoRoundTrips) {
  options_.shard_count = 8;
  start_cluster();
  const ContentionOptions options{.player_count = 100, .warm_up_ms = 1000, .duration_ms = 500};

  const ContentionReport report = ContentionLoad(*cluster_, options).measure_workload();

  EXPECT_GE(report.rate, 1e6 / (2 * options.round_trip_us));
  EXPECT_EQ(report.warm_up_error_count, 0);
  EXPECT_FALSE(report.latencies.contains(ErrorCode::Conflict));
}

// The clients' estimates of the time differ, so payments arrive out of the order of their start.
TEST_F(LockOrderScenario, PaymentsThatArriveOutOfOrderStartNoChainOfAborts) {
  options_.shard_count = 8;
  start_cluster();
  // One payment per two round trips, at random times.
  const ContentionOptions options{.think_time_us = 1'500'000, .warm_up_ms = 0};

  const ContentionReport report = ContentionLoad(*cluster_, options).measure_workload();

  EXPECT_EQ(report.latencies.size(), 1);
  EXPECT_LT(report.get_latency(ErrorCode::Ok, 0.99), 100ms);
}

}  // namespace
}  // namespace tandemkv::simulator
