// T7 and I5: transactions on contended records.

#include <algorithm>
#include <array>
#include <map>

#include "simulator/request_generator.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class ContentionScenario : public ScenarioTest {
 protected:
  void SetUp() override {
    options_.shard_count = 3;
    start_cluster();
    for (int index = 0; index < 4; ++index) {
      clients_.push_back(open_session().client);
    }
  }

  // Submits make_request(number) for count new numbers at once, and expects that all succeed.
  void run_rivals(std::size_t count, const std::function<Request(std::size_t)>& make_request) {
    std::vector<PendingReply> replies;
    while (replies.size() < count) {
      SimulatedClient* const client = clients_[++last_number_ % clients_.size()];
      replies.push_back(
          submit_request({client, client->open_unrecorded_session()}, make_request(last_number_)));
    }
    for (const PendingReply& reply : replies) {
      EXPECT_EQ(wait_for_reply(reply).status.message, "");
    }
  }

  void expect_each_sale_without_lock_timeout() {
    const TestSession session{clients_[0], clients_[0]->open_unrecorded_session()};
    EXPECT_EQ(
        execute_request(session, make_get(Consistency::Strong, "sold")).results.at(0).get_integer(),
        last_number_);
    for (SimulatedNode& node : cluster_->get_nodes()) {
      EXPECT_EQ(node.get_counters().lock_timeouts, 0);
    }
  }

  [[nodiscard]] Request make_sale(const std::vector<ShardId>& shards) const {
    Request sale;
    for (const ShardId shard : shards) {
      sale.increment_field(get_key(shard), "sold", 1);
    }
    return sale;
  }

  // A second record of the first shard.
  [[nodiscard]] std::string get_other_key() const {
    return make_shard_key("other", first_shard, options_.shard_count);
  }

  std::vector<SimulatedClient*> clients_;
  std::size_t last_number_ = 0;
};

constexpr ShardId third_shard{2};

TEST_F(ContentionScenario, StopsLockingHotRecordOfPurchasesWithUntaggedKeys) {
  const auto make_purchase = [&](std::size_t number) {
    return Request()
        .increment_field(fmt::format("player:{}", number), "coins", -1)
        .increment_field(get_key(), "sold", 1)
        .set_idempotency_key(fmt::format("order:{}", number));
  };
  run_rivals(100, make_purchase);
  const auto hot_prepare_count =
      count_messages<ClientRequest>([](const Envelope&, const auto& request) {
        return request.kind == RequestKind::Prepare && request.shard == first_shard;
      });
  const auto abort_count = count_requests(RequestKind::AbortTransaction);
  run_rivals(400, make_purchase);

  EXPECT_EQ(*hot_prepare_count, 0);
  EXPECT_EQ(*abort_count, 0);
  expect_each_sale_without_lock_timeout();
}

TEST_F(ContentionScenario, QueuesRivalsOnSeveralHotRecords) {
  std::vector shards = {first_shard, second_shard, third_shard};
  const auto make_request = [&](std::size_t /*number*/) {
    std::ranges::next_permutation(shards);
    return make_sale(shards);
  };
  run_rivals(24, make_request);
  const auto abort_count = count_requests(RequestKind::AbortTransaction);
  // This outlasts the clients' memory of the conflicts.
  for (int round = 0; round < 20; ++round) {
    run_rivals(12, make_request);
    run_for(100ms);
  }

  EXPECT_EQ(*abort_count, 0);
  expect_each_sale_without_lock_timeout();
}

TEST_F(ContentionScenario, ServesEveryKindOfRequestWhileLockQueueIsNeverEmpty) {
  const Request sale = make_sale({first_shard, second_shard});
  run_rivals(24, [&](std::size_t /*number*/) { return Request(sale); });
  std::vector<PendingReply> sales(12);
  const auto replace_finished_sales = [&] {
    for (PendingReply& reply : sales) {
      if (reply == nullptr || reply->has_value()) {
        EXPECT_TRUE(reply == nullptr || (*reply)->is_ok());
        SimulatedClient* const client = clients_[++last_number_ % clients_.size()];
        reply = submit_request({client, client->open_unrecorded_session()}, sale);
      }
    }
    run_for(1ms);
  };
  for (int count = 0; count < 20; ++count) {
    replace_finished_sales();
  }
  for (const auto& [name, request] : std::map<std::string_view, Request>{
           {"causal read", make_get(Consistency::Causal, "sold")},
           {"strong read", make_get(Consistency::Strong, "sold")},
           {"strong write", Request().increment_field(get_key(), "sold", 0)},
           {"read-only transaction",
            make_get(Consistency::Strong, "sold").get_field(get_key(second_shard), "sold")}}) {
    const PendingReply reply = submit_request({clients_[0], clients_[0]->open_unrecorded_session()},
                                              Request(request).set_timeout(500ms));
    while (!reply->has_value()) {
      replace_finished_sales();
    }
    EXPECT_EQ((*reply)->status.code, ErrorCode::Ok) << name << ": " << (*reply)->status.message;
  }
}

class FailingTradeScenario : public ContentionScenario {
 protected:
  // Expects that operation 1 of ten requests from make_trade(number) fails with code, while 16
  // sessions repeat a sale on shards.
  void expect_failures(const std::vector<ShardId>& shards, ErrorCode code,
                       const std::function<Request(int)>& make_trade) {
    SimulatedClient* const client = clients_[0];
    std::vector<PendingReply> trades(16);
    PendingReply reply;
    for (int failure_count = 0; failure_count < 10; run_for(100us)) {
      for (PendingReply& trade : trades) {
        if (trade == nullptr || trade->has_value()) {
          trade = submit_request({client, client->open_unrecorded_session()}, make_sale(shards));
        }
      }
      if (reply != nullptr && reply->has_value()) {
        ASSERT_EQ((*reply)->status.code, code) << (*reply)->status.message;
        EXPECT_EQ((*reply)->failed_operation_index, 1);
        ++failure_count;
      }
      if (reply == nullptr || reply->has_value()) {
        reply = submit_request({client, client->open_unrecorded_session()},
                               make_trade(failure_count).set_timeout(2s));
      }
    }
  }

  // Its second operation, on shard, increments a value that is no number.
  [[nodiscard]] Request make_invalid_trade(ShardId shard) const {
    return Request()
        .require_at_least(get_key(third_shard), "sold", 0)
        .increment_field(get_key(shard), "name", 1)
        .add_operations(make_sale({shard, third_shard}));
  }

  void write_name(ShardId shard) {
    ASSERT_TRUE(execute_request({clients_[0], clients_[0]->open_unrecorded_session()},
                                make_set(Consistency::Strong, "name", "text", shard))
                    .is_ok());
  }
};

TEST_F(FailingTradeScenario, TradesStarveNoTradeWhoseSecondConditionIsFalse) {
  expect_failures({first_shard, second_shard}, ErrorCode::ConditionFailed, [&](int /*number*/) {
    return Request()
        .require_at_least(get_key(second_shard), "sold", 0)
        .require_at_most(get_key(), "sold", -1)
        .add_operations(make_sale({first_shard, second_shard}));
  });
}

TEST_F(FailingTradeScenario, TradesStarveNoTradeWithInvalidOperationOnLowerShard) {
  write_name(first_shard);
  expect_failures({first_shard, third_shard}, ErrorCode::InvalidArgument,
                  [&](int /*number*/) { return make_invalid_trade(first_shard); });
}

TEST_F(FailingTradeScenario, StoresAndRepeatsInvalidOperationOnMiddleShard) {
  write_name(second_shard);
  expect_failures({first_shard, second_shard, third_shard}, ErrorCode::InvalidArgument,
                  [&](int number) {
                    return Request()
                        .require_at_least(get_key(third_shard), "sold", 0)
                        .increment_field(get_key(second_shard), "name", 1)
                        .add_operations(make_sale({first_shard, third_shard}))
                        .set_idempotency_key(fmt::format("order:{}", number / 2));
                  });
}

class OverlappingLockScenario : public ContentionScenario {
 protected:
  // Expects that request succeeds while 32 sessions repeat make_transaction(number), whose locks on
  // the first shard last twice client_delay_.
  void expect_success_beside(const std::function<Request(std::size_t)>& make_transaction,
                             const Request& request) {
    const TestSession session = open_session();
    for (const SimulatedClient* client : clients_) {
      for (const SimulatedNode& node : cluster_->get_nodes()) {
        get_network().delay_route(client->get_host(), node.get_host(), client_delay_);
      }
    }
    std::vector<PendingReply> transactions(32);
    PendingReply reply;
    for (std::size_t step = 0; reply == nullptr || !reply->has_value(); ++step) {
      const std::size_t number = step % transactions.size();
      if (PendingReply& other = transactions[number];
          other == nullptr ? step >= number * start_interval_steps_ : other->has_value()) {
        EXPECT_TRUE(other == nullptr || (*other)->is_ok());
        SimulatedClient* const client = clients_[number % clients_.size()];
        other = submit_request({client, client->open_unrecorded_session()},
                               make_transaction(number).set_decider(get_key(second_shard)));
      }
      if (step == 1000) {
        reply = submit_request({session.client, session.client->open_unrecorded_session()},
                               Request(request).set_timeout(1s));
      }
      run_for(1ms);
    }
    EXPECT_EQ((*reply)->status.message, "");
    for (const PendingReply& other : transactions) {
      EXPECT_EQ(wait_for_reply(other).status.message, "");
    }
  }

  Duration client_delay_ = 30ms;
  std::size_t start_interval_steps_ = 0;  // Between the sessions' first transactions.
};

// T10: each transaction needs a deferral.
class OverlappingDeferralScenario : public OverlappingLockScenario {
 protected:
  OverlappingDeferralScenario() {
    options_.settings.lock_timeout = 10ms;
    client_delay_ = 150ms;
    start_interval_steps_ = 20;
  }
};

TEST_F(OverlappingLockScenario, ReadLocksStarveNoWrite) {
  const auto make_read = [&](std::size_t /*number*/) {
    return make_get(Consistency::Strong, "price").get_field(get_key(second_shard), "coins");
  };
  expect_success_beside(make_read, make_set(Consistency::Strong, "price", "1"));
  expect_success_beside(make_read, make_set(Consistency::Causal, "price", "2"));
}

TEST_F(OverlappingDeferralScenario, SlowReadsStarveNoWrite) {
  const auto make_read = [&](std::size_t /*number*/) {
    return make_get(Consistency::Strong, "price")
        .get_field(get_key(second_shard), "coins")
        .set_timeout(10s);
  };
  expect_success_beside(make_read, make_set(Consistency::Strong, "price", "1"));
}

TEST_F(OverlappingDeferralScenario, SlowWritersOfOtherRecordsStarveNoWrite) {
  const auto make_report = [&](std::size_t /*number*/) {
    return make_get(Consistency::Strong, "price")
        .increment_field(get_key(second_shard), "reports", 1)
        .set_timeout(10s);
  };
  expect_success_beside(make_report, make_set(Consistency::Strong, "price", "1"));
}

TEST_F(OverlappingLockScenario, LocksOfSingleFieldsStarveNoReadOfTheRecord) {
  const auto make_bid = [&](std::size_t number) {
    return make_set(Consistency::Strong, std::to_string(number), "1")
        .increment_field(get_key(second_shard), std::to_string(number), 1);
  };
  expect_success_beside(make_bid, Request(Consistency::Strong).get_record(get_key()));
  expect_success_beside(make_bid, Request(Consistency::Causal).get_record(get_key()));
}

TEST_F(ContentionScenario, RequestBehindUnresolvableLockBlocksNoTransaction) {
  const TestSession session{clients_[0], clients_[0]->open_unrecorded_session()};
  filter_messages<ClientRequest>(FilterAction::Drop, [](const Envelope&, const auto& request) {
    return request.shard == second_shard;
  });
  submit_request(session, make_sale({first_shard, second_shard}).set_timeout(1min));
  run_for(4 * options_.settings.lock_timeout);
  const PendingReply read =
      submit_request({clients_[1], clients_[1]->open_unrecorded_session()},
                     Request().get_record(get_key()).get_record(get_other_key()));
  run_for(100ms);

  const Request trade = Request()
                            .set_field(get_other_key(), "other", "1")
                            .set_field(get_key(third_shard), "other", "1")
                            .set_decider(get_key(third_shard))
                            .set_conflict_retry(false);
  EXPECT_EQ(
      execute_request({clients_[2], clients_[2]->open_unrecorded_session()}, trade).status.message,
      "");
  EXPECT_FALSE(read->has_value());
}

TEST_F(ContentionScenario, RivalBehindUnresolvableLockBlocksNoTransaction) {
  filter_messages<ClientRequest>(FilterAction::Drop, [](const Envelope&, const auto& request) {
    return request.shard == second_shard;
  });
  submit_request({clients_[0], clients_[0]->open_unrecorded_session()},
                 make_sale({first_shard, second_shard}).set_timeout(1min));
  run_for(4 * options_.settings.lock_timeout);
  const auto make_trade = [&](std::size_t /*number*/) {
    return make_sale({third_shard}).increment_field(get_other_key(), "sold", 1).set_timeout(1s);
  };
  run_rivals(32, make_trade);  // The clients now queue for both records.

  for (int round = 0; round < 8; ++round) {
    // It joins the queue of the other record, and then waits for the unresolvable lock.
    cluster_->get_scheduler().schedule_action(2ms, [=, this] {
      submit_request({clients_[1], clients_[1]->open_unrecorded_session()},
                     make_trade(0).increment_field(get_key(), "sold", 1).set_timeout(5s));
    });
    run_rivals(32, make_trade);
  }
}

class ReadersScenario : public ContentionScenario {
 protected:
  // Only the first shard has conflicts, since the readers hold that lock while they await another.
  void expect_writes_beside_readers(Request write, bool has_idempotency_keys = false) {
    const Request read = make_get(Consistency::Strong, "sold")
                             .get_field(get_key(second_shard), "sold")
                             .set_decider(get_key(second_shard));
    write.set_timeout(2s);
    std::vector<PendingReply> reads(4);
    PendingReply reply;
    for (int write_count = 0; write_count < 50; run_for(20us)) {
      for (PendingReply& other : reads) {
        if (other == nullptr || other->has_value()) {
          other = submit_request({clients_[1], clients_[1]->open_unrecorded_session()}, read);
        }
      }
      if (reply == nullptr || reply->has_value()) {
        ASSERT_EQ(reply == nullptr ? "" : (*reply)->status.message, "") << write_count;
        Request request = write;
        if (has_idempotency_keys) {
          request.set_idempotency_key(fmt::format("{{{}}}:{}", get_key(), write_count));
        }
        reply = submit_request({clients_[0], clients_[0]->open_unrecorded_session()}, request);
        ++write_count;
      }
    }
  }
};

TEST_F(ReadersScenario, StarveNoWriterWhoseDeciderIsTheLowerShard) {
  expect_writes_beside_readers(make_sale({first_shard, second_shard}));
}

// I2: the result is too large to be shared, so only the key's shard can decide.
TEST_F(ReadersScenario, StarveNoWriterWhoseKeyMakesTheLowerShardDecide) {
  const std::string value(2 * max_shared_outcome_bytes, 'x');
  ASSERT_TRUE(execute_request({clients_[0], clients_[0]->open_unrecorded_session()},
                              make_set(Consistency::Strong, "save", value, second_shard))
                  .is_ok());
  expect_writes_beside_readers(
      make_sale({first_shard, second_shard}).get_field(get_key(second_shard), "save"),
      /*has_idempotency_keys=*/true);
}

TEST_F(ReadersScenario, StarveNoWriterThatNamesTheLowerShardAsDecider) {
  expect_writes_beside_readers(make_sale({first_shard, second_shard}).set_decider(get_key()));
}

TEST_F(ContentionScenario, WritersOfOtherFieldsStarveNoReadOfSeveralShards) {
  const TestSession reader{clients_[0], clients_[0]->open_unrecorded_session()};
  const Request read = make_get(Consistency::Strong, "name")
                           .get_field(get_key(second_shard), "name")
                           .set_timeout(1s);
  std::vector<PendingReply> trades(16);
  PendingReply reply;
  for (int step = 0; reply == nullptr || !reply->has_value(); ++step, run_for(100us)) {
    for (std::size_t index = 0; index < trades.size(); ++index) {
      if (PendingReply& trade = trades[index]; trade == nullptr || trade->has_value()) {
        trade = submit_request({clients_[1], clients_[1]->open_unrecorded_session()},
                               make_sale({index % 2 == 0 ? first_shard : second_shard, third_shard})
                                   .set_decider(get_key(third_shard)));
      }
    }
    reply = step == 1000 ? submit_request(reader, read) : reply;
  }

  EXPECT_EQ((*reply)->status.message, "");
}

TEST_F(ContentionScenario, RequestLosesPrecedenceWhenItsLockBecomesUnresolvable) {
  filter_messages<ClientRequest>(FilterAction::Drop, [](const Envelope&, const auto& request) {
    return request.shard == second_shard;
  });
  submit_request({clients_[0], clients_[0]->open_unrecorded_session()},
                 make_sale({first_shard, second_shard}).set_timeout(1min));
  run_for(100ms);
  const PendingReply read =
      submit_request({clients_[1], clients_[1]->open_unrecorded_session()},
                     Request().get_record(get_key()).get_record(get_other_key()).set_timeout(1min));
  run_for(4 * options_.settings.lock_timeout);

  const Request trade = Request()
                            .set_field(get_other_key(), "other", "1")
                            .set_field(get_key(third_shard), "other", "1")
                            .set_decider(get_key(third_shard))
                            .set_conflict_retry(false);
  EXPECT_EQ(
      execute_request({clients_[2], clients_[2]->open_unrecorded_session()}, trade).status.message,
      "");
  EXPECT_FALSE(read->has_value());
}

TEST_F(ContentionScenario, FreesLockWhileTwoLeadersCannotReachEachOther) {
  ASSERT_NE(&wait_for_leader(), &wait_for_leader(second_shard));
  get_network().block_both_routes(wait_for_leader().get_host(),
                                  wait_for_leader(second_shard).get_host());
  run_for(2s);
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::StrongWrite);
  const auto prepare_count = count_requests(RequestKind::Prepare);
  submit_request({clients_[0], clients_[0]->open_unrecorded_session()},
                 make_sale({first_shard, second_shard}).set_decider(get_key(second_shard)));
  run_for(100ms);
  ASSERT_GT(*prepare_count, 0);
  clients_[0]->crash_process(Failure::ProcessCrash);
  get_network().remove_filter(filter);

  EXPECT_EQ(execute_request({clients_[1], clients_[1]->open_unrecorded_session()},
                            make_get(Consistency::Strong, "sold").set_timeout(2500ms))
                .status.message,
            "");
}

TEST_F(ContentionScenario, EndsDeadlocksOfOppositeDeciders) {
  for (int round = 0; round < 3; ++round) {
    run_rivals(8, [&](std::size_t number) {
      return make_sale({first_shard, second_shard})
          .set_decider(get_key(number % 2 == 0 ? first_shard : second_shard));
    });
  }

  expect_each_sale_without_lock_timeout();
}

TEST_F(ContentionScenario, DeciderReleasesItsOtherLocksWhileOlderLockLasts) {
  const FilterId filter = filter_messages<ClientRequest>(
      FilterAction::Drop,
      [](const Envelope&, const auto& request) { return request.shard == third_shard; });
  submit_request({clients_[0], clients_[0]->open_unrecorded_session()},
                 make_sale({first_shard, third_shard}));
  run_for(50ms);
  const PendingReply reply = submit_request(
      {clients_[1], clients_[1]->open_unrecorded_session()},
      make_sale({first_shard, second_shard}).set_decider(get_key()).set_timeout(10s));
  run_for(10ms);

  EXPECT_TRUE(execute_request({clients_[2], clients_[2]->open_unrecorded_session()},
                              make_sale({second_shard}).set_timeout(100ms))
                  .is_ok());
  EXPECT_FALSE(reply->has_value());
  get_network().remove_filter(filter);
  EXPECT_EQ(wait_for_reply(reply).status.message, "");
}

TEST_F(ContentionScenario, DropsQueuedPreparesOfCrashedClient) {
  const Request sale = make_sale({first_shard, second_shard});
  run_rivals(24, [&](std::size_t /*number*/) { return Request(sale); });
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::StrongWrite);
  for (int count = 0; count < 20; ++count) {
    submit_request({clients_[0], clients_[0]->open_unrecorded_session()}, sale);
  }
  run_for(10ms);
  clients_[0]->crash_process(Failure::ProcessCrash);
  get_network().remove_filter(filter);

  EXPECT_TRUE(execute_request({clients_[1], clients_[1]->open_unrecorded_session()},
                              Request(sale).set_timeout(2s))
                  .is_ok());
}

TEST_F(ContentionScenario, TakesNoLockForQueuedPrepareOfAbortedTransaction) {
  const Request sale = make_sale({first_shard, second_shard});
  const auto make_request = [&](std::size_t /*number*/) { return Request(sale); };
  run_rivals(24, make_request);
  // A waiter expires at a tick, so the rounds vary the time from the abort to the next tick.
  // The first four have a decider, and the others lead with that prepare (T12).
  for (int round = 0; round < 8; ++round) {
    run_for(15ms);
    const FilterId filter = filter_requests(FilterAction::Stall, RequestKind::CommitTransaction);
    run_rivals(1, make_request);
    const auto abort_count = count_requests(RequestKind::AbortTransaction);
    // The client would ignore the name of a decider that is contended too.
    Request request =
        round < 4 ? make_sale({first_shard, third_shard}).set_decider(get_key(third_shard)) : sale;
    EXPECT_FALSE(execute_request({clients_[0], clients_[0]->open_unrecorded_session()},
                                 request.set_timeout(2ms))
                     .is_ok());
    run_for(1ms);
    get_network().remove_filter(filter);
    run_rivals(3, make_request);
    EXPECT_GT(*abort_count, 0);
  }

  expect_each_sale_without_lock_timeout();
}

class WideReadScenario : public ScenarioTest {};

// The read locks the hot record and then waits for buyers, whose purchases wait for the hot record.
TEST_F(WideReadScenario, FailsNoPurchaseBesideReadsOfAllAccounts) {
  constexpr std::size_t account_count = 48;
  options_.shard_count = 16;
  start_cluster();
  const std::array clients = {open_session().client, open_session().client, open_session().client};
  const auto get_account = [](std::size_t index) { return fmt::format("account:{}", index); };
  Request read;
  read.get_field(get_key(), "coins");
  for (std::size_t index = 0; index < account_count; ++index) {
    read.get_field(get_account(index), "coins");
  }
  std::vector<PendingReply> replies;
  for (std::size_t number = 0; number < 3000; ++number) {
    SimulatedClient* const client = clients.at(number % clients.size());
    Request purchase;
    purchase.increment_field(get_account(number * 7 % account_count), "coins", -1)
        .increment_field(number % 5 < 3 ? get_key() : get_account(number * 11 % account_count),
                         "coins", 1);
    replies.push_back(submit_request({client, client->open_unrecorded_session()},
                                     Request(number % 100 == 0 ? read : purchase).set_timeout(2s)));
    run_for(1ms);
  }

  EXPECT_EQ(std::ranges::count_if(
                replies, [&](const PendingReply& reply) { return !wait_for_reply(reply).is_ok(); }),
            0);
}

}  // namespace
}  // namespace tandemkv::simulator
