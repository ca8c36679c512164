// SP4, SP8, SP9: clients whose table is older than the cluster's.

#include <gmock/gmock.h>

#include <set>

#include "simulator/cluster/change_history.h"
#include "tests/simulator/scenario_fixture.h"
#include "wire/key_scan.h"

namespace tandemkv::simulator {
namespace {

class SplitClientScenario : public ScenarioTest {
 protected:
  static constexpr KeyHash middle_hash = KeyHash{1} << 31;
  static constexpr ShardId child_shard{2};  // Of one founding shard.

  void start_with_session() {
    start_cluster();
    session_ = open_session();
  }
  // Returns the key at `index` among those with a hash in range.
  static std::string find_key(HashRange range, int index = 0, std::string_view prefix = "player:") {
    for (int number = 0;; ++number) {
      if (std::string key = fmt::format("{}{}", prefix, number);
          range.has_hash(get_key_hash(key)) && index-- == 0) {
        return key;
      }
    }
  }
  static Request make_addition(std::string_view key,
                               Consistency consistency = Consistency::Strong) {
    return Request(consistency).increment_field(key, "coins", 1);
  }
  std::string read_coins(std::string_view key) {
    const Reply reply = execute_request({&cluster_->create_client({}), 0}, key);
    return reply.results.at(0).value.value_or("absent");
  }
  using ScenarioTest::execute_request;
  Reply execute_request(TestSession session, std::string_view key) {
    session.id = session.client->open_session();
    return execute_request(session, Request(Consistency::Strong).get_field(key, "coins"));
  }

  Status append_split(ShardId shard = first_shard, KeyHash first_hash = middle_hash) {
    std::optional<Status> status;
    SimulatedNode& leader = wait_for_leader(shard);
    leader.get_process().post_event(
        [&] { status = leader.find_replica(shard)->get_leader()->append_split(first_hash); });
    wait_until("the leader has run append_split", [&] { return status.has_value(); });
    return status.value();
  }
  void split_shard(ShardId shard = first_shard, KeyHash first_hash = middle_hash) {
    ASSERT_EQ(append_split(shard, first_hash).message, "");
    wait_for_leader(ShardId{options_.shard_count + ++split_count_});
    run_for(100ms);
  }
  void replace_leader(ShardId shard = first_shard) {
    SimulatedNode& leader = wait_for_leader(shard);
    leader.stop_process(Failure::PowerLoss);
    run_for(1ms);
    get_network().end_faults();
    wait_for_leader(shard);
    leader.start_process();
  }
  FilterId drop_replies() {
    return filter_messages<ClientReply>(FilterAction::Drop,
                                        [](const Envelope&, const auto&) { return true; });
  }

  // The result has the kind of each notification, or the value that it sets.
  std::shared_ptr<std::vector<std::string>> subscribe_key(const std::string& key) {
    const auto lines = std::make_shared<std::vector<std::string>>();
    session_.client->subscribe_key(key, [lines](const Notification& notification) {
      lines->emplace_back(notification.changes.empty() ? get_notification_name(notification.kind)
                                                       : notification.changes.front().value);
    });
    wait_until("the key is subscribed", [&] { return !lines->empty(); });
    lines->clear();
    return lines;
  }
  void add_coins(const std::vector<std::string>& keys) {
    SimulatedClient& client = cluster_->create_client({});
    const TestSession session{&client, client.open_session()};
    for (const std::string& key : keys) {
      ASSERT_TRUE(execute_request(session, make_addition(key)).is_ok());
    }
    run_for(100ms);
  }
  // Returns the values of each key, and the cursors at the end.
  std::map<std::string, std::string> read_history(const ChangeFilter& filter,
                                                  std::vector<ChangeCursor>& cursors) {
    std::map<std::string, std::string> values;
    ChangeFeed feed(
        filter, cursors, /*follows_log=*/false,
        [&](const LoggedWrite& write) {
          values[std::string(write.key)] += write.changes.at(0).value;
        },
        [&](ShardId shard, const HistoryGap&) {
          ADD_FAILURE() << "gap in shard " << to_integer(shard);
        });
    // One node reads both logs in the order of its WAL, but the shards' leaders may differ.
    run_change_feed(*cluster_, feed, 20s, [&] {
      if (const std::vector<ChangeCursor> present = feed.list_cursors(); present.size() > 1) {
        const ShardState& child = wait_for_leader(child_shard).get_state(child_shard);
        EXPECT_GT(present.front().next_index, child.get_committed().get_split().creation_index);
      }
      return false;
    });
    cursors = feed.list_cursors();
    return values;
  }

  const std::string lower_key_ = find_key({0, middle_hash - 1});
  const std::string upper_key_ = find_key({middle_hash, middle_hash / 2 * 3 - 1});
  const std::string last_key_ = find_key({middle_hash / 2 * 3, UINT32_MAX}, 1);
  TestSession session_;
  std::uint32_t split_count_ = 0;
};

TEST_F(SplitClientScenario, EveryKindOfRequestFollowsMovedKey) {
  start_with_session();
  std::vector<std::pair<TestSession, Request>> requests;
  for (const Consistency consistency : {Consistency::Causal, Consistency::Strong}) {
    for (const Request& request :
         {make_addition(upper_key_, consistency),
          Request(consistency).get_field(upper_key_, "coins"),
          make_addition(lower_key_, consistency).increment_field(upper_key_, "coins", 1),
          Request(consistency).get_field(lower_key_, "coins").get_field(upper_key_, "coins")}) {
      requests.emplace_back(open_session(), request);
    }
  }
  split_shard();

  for (const auto& [session, request] : requests) {
    EXPECT_EQ(execute_request(session, Request(request).set_conflict_retry(false)).status.message,
              "");
    run_for(100ms);
  }
  EXPECT_EQ(read_coins(lower_key_), "2");
  EXPECT_EQ(read_coins(upper_key_), "4");
}

TEST_F(SplitClientScenario, RequestDuringSplitIsAnsweredWithoutPolling) {
  start_with_session();
  ASSERT_EQ(append_split().message, "");
  const PendingReply reply = submit_request(session_, make_addition(upper_key_));
  wait_for_leader(child_shard);
  run_for(8ms);  // The shortest interval of lookups is 15 ms.

  ASSERT_TRUE(reply->has_value());
  EXPECT_TRUE(wait_for_reply(reply).is_ok());
}

TEST_F(SplitClientScenario, WriteThatParentExecutedIsNotRepeatedAtChild) {
  start_with_session();
  const FilterId filter = drop_replies();
  const PendingReply reply = submit_request(session_, make_addition(upper_key_).set_timeout(20s));
  const FilterId route_filter = freeze_route(session_);
  run_for(20ms);
  split_shard();
  // The write is held while a lookup brings the table.
  wait_for_leader().stop_process(Failure::ProcessCrash);
  restrict_elections(nullptr);
  run_for(10ms);
  get_network().remove_filter(filter);
  get_network().remove_filter(route_filter);
  wait_until("the client has the table",
             [&] { return session_.client->get_core().get_shard_table().get_split_count() == 1; });
  get_network().end_faults();

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(read_coins(upper_key_), "1");
}

TEST_F(SplitClientScenario, NewClientReachesChildWhileParentHasNoLeader) {
  start_with_session();
  split_shard();
  filter_messages<ShardInfo>(FilterAction::Drop, [](const Envelope&, const ShardInfo& info) {
    return info.shard == first_shard && info.split_hashes.empty();
  });
  rewrite_messages<ShardInfo>([](ShardInfo& info) {
    return info.shard == first_shard && std::exchange(info.leader, NodeId::None) != NodeId::None;
  });

  EXPECT_EQ(read_coins(upper_key_), "absent");
}

TEST_F(SplitClientScenario, ReadOfChildReportsWriteThatParentLost) {
  start_with_session();
  const TestSession other_session{session_.client, session_.client->open_session()};
  drop_appends();
  ASSERT_TRUE(execute_request(session_, make_addition(upper_key_, Consistency::Causal)).is_ok());
  SimulatedNode& old_leader = wait_for_leader();
  old_leader.stop_process(Failure::PowerLoss);
  run_for(1ms);
  get_network().end_faults();
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::Flush);
  split_shard();
  ASSERT_TRUE(execute_request(other_session, Request().get_field(upper_key_, "other")).is_ok());
  get_network().remove_filter(filter);

  EXPECT_EQ(execute_request(session_, Request(Consistency::Causal).get_field(upper_key_, "coins"))
                .status.code,
            ErrorCode::RolledBack);
}

TEST_F(SplitClientScenario, ReadOfChildAwaitsIndeterminateWriteToParent) {
  start_with_session();
  const TestSession other_session{session_.client, session_.client->open_session()};
  filter_requests(FilterAction::Drop, RequestKind::CausalWrite);
  filter_requests(FilterAction::Drop, RequestKind::Cancel);
  ASSERT_EQ(
      execute_request(session_, make_addition(upper_key_, Consistency::Causal).set_timeout(50ms))
          .status.code,
      ErrorCode::Indeterminate);
  split_shard();
  ASSERT_TRUE(execute_request(other_session, Request().get_field(upper_key_, "other")).is_ok());

  EXPECT_THAT(
      execute_request(
          session_, Request(Consistency::Causal).get_field(upper_key_, "coins").set_timeout(100ms))
          .status.message,
      testing::HasSubstr("indeterminate write"));
}

TEST_F(SplitClientScenario, IdempotencyKeyOutlastsSplit) {
  start_with_session();
  std::vector<std::pair<TestSession, Request>> requests;
  for (int number = 0; number < 8; ++number) {  // Their keys' records are in both halves.
    Request request = make_addition(lower_key_).increment_field(upper_key_, "coins", 1);
    request.set_idempotency_key(fmt::format("order:{}", number), 1h);
    SimulatedClient* const client = open_session().client;
    requests.emplace_back(TestSession{client, client->open_unrecorded_session()}, request);
    if (number % 2 == 0) {
      ASSERT_TRUE(execute_request(requests.back().first, request).is_ok());
    }
  }
  split_shard();

  for (std::size_t index = 0; index < requests.size(); ++index) {
    const Reply reply = execute_request(requests[index].first, requests[index].second);
    EXPECT_EQ(reply.status.message, "");
    EXPECT_EQ(reply.is_repeat, index % 2 == 0);
  }
  const Reply reply = execute_request(
      requests[0].first,
      Request(Consistency::Strong).get_field(lower_key_, "coins").get_field(upper_key_, "coins"));
  EXPECT_EQ(reply.results.at(0).value, "8");
  EXPECT_EQ(reply.results.at(1).value, "8");
}

TEST_F(SplitClientScenario, TransactionAbortsItsOtherPartAndRepeatsAtChild) {
  options_.shard_count = 2;
  start_with_session();
  const std::string moved_key = find_key({middle_hash / 2, middle_hash - 1});
  const Request trade = make_addition(moved_key).increment_field(upper_key_, "coins", 1);
  ASSERT_TRUE(execute_request(session_, trade).is_ok());
  run_for(100ms);
  split_shard(first_shard, middle_hash / 2);

  EXPECT_EQ(execute_request(session_, trade).status.message, "");
  EXPECT_EQ(read_coins(moved_key), "2");
  EXPECT_EQ(read_coins(upper_key_), "2");
}

TEST_F(SplitClientScenario, NodesCompleteTransactionWithChildAfterClientCrash) {
  start_with_session();
  split_shard();
  filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  ASSERT_TRUE(
      execute_request(session_, make_addition(lower_key_).increment_field(upper_key_, "coins", 1))
          .is_ok());
  session_.client->crash_process(Failure::PowerLoss);
  run_for(1ms);
  get_network().end_faults();

  EXPECT_EQ(read_coins(lower_key_), "1");
  EXPECT_EQ(read_coins(upper_key_), "1");
}

TEST_F(SplitClientScenario, TransactionWithUnknownShardTakesNoLock) {
  start_with_session();
  split_shard();
  int rewrite_count = 0;
  rewrite_messages<ClientRequest>([&](ClientRequest& request) {
    if (request.kind != RequestKind::Prepare || request.shard != first_shard ||
        rewrite_count == 2 ||
        std::ranges::count(request.transactions, child_shard, &TransactionId::decider) == 0) {
      return false;
    }
    std::ranges::find(request.transactions, child_shard, &TransactionId::decider)->decider =
        ShardId{9};
    return ++rewrite_count > 0;
  });
  const auto refusal_count = count_messages<ClientReply>(
      [](const Envelope&, const auto& reply) { return reply.kind == ReplyKind::UnknownShard; });

  EXPECT_TRUE(
      execute_request(session_, make_addition(lower_key_).increment_field(upper_key_, "coins", 1))
          .is_ok());
  EXPECT_EQ(*refusal_count, 2);
  get_network().end_faults();
}

TEST_F(SplitClientScenario, PreviewThatSplitDividesHasNoEffect) {
  start_with_session();
  split_shard();
  Request preview(Consistency::Strong);
  preview.permit_reserved_keys().add_operation({OperationKind::Preview, lower_key_});
  preview.add_operations(make_addition(lower_key_)).add_operations(make_addition(upper_key_));
  const Reply reply =
      execute_request({session_.client, session_.client->open_unrecorded_session()}, preview);

  ASSERT_EQ(reply.status.message, "");
  EXPECT_EQ(reply.results.at(2).value, "1");
  EXPECT_EQ(read_coins(lower_key_), "absent");
  EXPECT_EQ(read_coins(upper_key_), "absent");
}

TEST_F(SplitClientScenario, UnlockedReadAppliesOperationLimitToEachPart) {
  start_with_session();
  split_shard();
  ASSERT_TRUE(execute_request(session_, make_addition(upper_key_)).is_ok());
  Request read;
  for (std::size_t count = 0; count < max_operation_count; ++count) {
    read.get_field(lower_key_, "coins").get_field(upper_key_, "coins");
  }
  const auto prepare_count = count_requests(RequestKind::Prepare);
  const auto reply = std::make_shared<std::optional<Reply>>();
  session_.client->get_core().submit_bounded_request(
      session_.client->open_unrecorded_session(), 1, read, 0,
      [reply](Reply result) { *reply = std::move(result); }, /*is_from_reader=*/false,
      /*is_unlocked_read=*/true);

  EXPECT_EQ(wait_for_reply(reply).results.at(2 * max_operation_count - 1).value, "1");
  EXPECT_EQ(*prepare_count, 0);
}

TEST_F(SplitClientScenario, CausalReadOfSeparatedKeysShowsNoEffectWithoutItsCause) {
  start_with_session();
  split_shard();
  const TestSession reader = open_session();
  ASSERT_TRUE(execute_request(reader, make_addition(upper_key_)).is_ok());
  ASSERT_TRUE(execute_request(reader, make_addition(lower_key_)).is_ok());
  run_for(100ms);
  std::vector<std::pair<ConnectionId, std::string>> delayed_frames;
  const FilterId filter = filter_messages<ClientRequest>(
      FilterAction::Drop, [&](const Envelope& envelope, const ClientRequest& request) {
        if (envelope.source != &reader.get_host() || request.shard != child_shard ||
            request.operations.find("coins") == std::string_view::npos) {
          return false;
        }
        delayed_frames.emplace_back(envelope.connection, envelope.payload);
        return true;
      });
  const auto prepare_count = count_requests(RequestKind::Prepare);
  const PendingReply read = submit_request(reader, Request(Consistency::Causal)
                                                       .get_field(lower_key_, "coins")
                                                       .get_field(upper_key_, "coins")
                                                       .set_timeout(10s));
  run_for(5ms);
  submit_request(session_, make_addition(lower_key_).set_timeout(10s));
  const PendingReply effect = submit_request(session_, make_addition(upper_key_).set_timeout(10s));
  run_for(20ms);
  get_network().remove_filter(filter);
  for (const auto& [connection, payload] : delayed_frames) {
    get_network().inject_frame(connection, payload);
  }

  const Reply reply = wait_for_reply(read);
  EXPECT_GE(reply.results.at(0).get_integer(), reply.results.at(1).get_integer());
  EXPECT_TRUE(wait_for_reply(effect).is_ok());
  EXPECT_EQ(*prepare_count, 0);
}

TEST_F(SplitClientScenario, RepeatGetsItsOutcomeAfterSplitOfSkippedOperation) {
  start_with_session();
  const TestSession session{session_.client, session_.client->open_unrecorded_session()};
  const auto make_reward = [&](std::string_view idempotency_key) {
    return Request()
        .add_operation({OperationKind::RequireAbsent, lower_key_, "paid", {}, 0, 1})
        .increment_field(upper_key_, "coins", 1)
        .set_idempotency_key(idempotency_key);
  };
  const Reply first_reply = execute_request(session, make_reward("applied"));
  ASSERT_TRUE(first_reply.is_ok());
  split_shard();

  const Reply repeat = execute_request(session, make_reward("applied"));
  EXPECT_TRUE(repeat.is_repeat);
  EXPECT_EQ(repeat.results, first_reply.results);
  // R4: the repeat confirms the session's causal writes, like any other strong request.
  const FilterId filter = drop_appends(child_shard);
  ASSERT_TRUE(execute_request(session, make_addition(upper_key_, Consistency::Causal)).is_ok());
  const PendingReply later_repeat =
      submit_request(session, make_reward("applied").set_timeout(10s));
  run_for(20ms);
  EXPECT_FALSE(later_repeat->has_value());
  get_network().remove_filter(filter);
  EXPECT_TRUE(wait_for_reply(later_repeat).is_repeat);
  EXPECT_EQ(execute_request(session, make_reward("unused")).status.code,
            ErrorCode::InvalidArgument);
  // Without the key's record, the client cannot tell that the request was not applied.
  filter_requests(FilterAction::Drop, RequestKind::StrongRead);
  EXPECT_EQ(execute_request(session, make_reward("applied")).status.code, ErrorCode::Unavailable);
}

TEST_F(SplitClientScenario, FenceReachesChildrenThatClientDoesNotKnow) {
  start_with_session();
  split_shard();
  split_shard(child_shard, middle_hash / 2 * 3);
  std::optional<FenceResult> result;
  session_.client->fence_shards({first_shard}, 5s,
                                [&](const FenceResult& value) { result = value; });
  wait_until("the fence is answered", [&] { return result.has_value(); });

  EXPECT_TRUE(result.value().status.is_ok());
  for (const ShardId shard : {first_shard, child_shard, get_successor(child_shard)}) {
    EXPECT_NE(wait_for_leader(shard).get_state(shard).get_committed().get_fence_index(), 0);
  }
}

TEST_F(SplitClientScenario, ScanListsEachKeyOnceAcrossSplits) {
  start_with_session();
  std::multiset<std::string> expected_keys;
  for (int number = 0; number < 60; ++number) {
    const std::string& key = *expected_keys.insert(fmt::format("player:{}", number));
    ASSERT_TRUE(execute_request(session_, make_addition(key)).is_ok());
  }
  std::multiset<std::string> keys;
  std::optional<std::string> cursor = "";
  for (int page_index = 0; cursor; ++page_index) {
    // Each page has a new client, which knows at most the splits before it.
    SimulatedClient* const client = open_session().client;
    if (page_index == 1) {
      split_shard();
    } else if (page_index == 2) {
      split_shard(first_shard, middle_hash / 2);
    } else if (page_index == 4) {
      split_shard(child_shard, middle_hash / 2 * 3);
    }
    const Reply reply = execute_request({client, client->open_unrecorded_session()},
                                        Request().scan_keys("player:", *cursor, 5));
    ASSERT_EQ(reply.status.message, "");
    keys.insert(reply.results[0].elements.begin(), reply.results[0].elements.end());
    cursor = reply.results[0].value;
  }
  EXPECT_EQ(split_count_, 3);
  EXPECT_EQ(keys, expected_keys);
}

TEST_F(SplitClientScenario, ScanOfTagFollowsItToChild) {
  start_with_session();
  const std::string prefix = '{' + upper_key_ + '}';
  for (const char* suffix : {"a", "b"}) {
    ASSERT_TRUE(execute_request(session_, make_addition(prefix + suffix)).is_ok());
  }
  const TestSession session{session_.client, session_.client->open_unrecorded_session()};
  const Reply first_page =
      execute_request(session, Request(Consistency::Strong).scan_keys(prefix, "", 1));
  split_shard();
  const Reply second_page = execute_request(
      session, Request().scan_keys(prefix, first_page.results.at(0).value.value(), 5));

  EXPECT_THAT(second_page.results.at(0).elements, testing::ElementsAre(prefix + "b"));
  EXPECT_EQ(second_page.results.at(0).value, std::nullopt);
}

TEST_F(SplitClientScenario, SplitChangesVersionOfKeyPrefix) {
  start_with_session();
  const TestSession session{session_.client, session_.client->open_unrecorded_session()};
  const auto read_version = [&] {
    Request request(Consistency::Strong);
    request.permit_reserved_keys().add_operation(
        {OperationKind::GetKeyPrefixVersion, lower_key_, "player:"});
    return execute_request(session, request).results.at(0).value.value();
  };
  const std::string version = read_version();
  EXPECT_TRUE(is_prefix_version_of_table(version, ShardTable(1)));
  split_shard();
  add_coins({upper_key_});

  Request rollback(Consistency::Strong);
  rollback.permit_reserved_keys().add_operation(
      {OperationKind::RequireKeyPrefixVersion, lower_key_, "player:", version});
  EXPECT_EQ(execute_request(session, rollback.set_field(lower_key_, "item", "sword")).status.code,
            ErrorCode::ConditionFailed);
  EXPECT_FALSE(is_prefix_version_of_table(read_version(), ShardTable(1)));
  replace_leader();
  EXPECT_FALSE(is_prefix_version_of_table(read_version(), ShardTable(1)));
}

TEST_F(SplitClientScenario, NewPrepareWaitsWhileLockPostponesSplit) {
  options_.shard_count = 2;
  start_with_session();
  constexpr KeyHash first_hash = middle_hash / 2;
  const auto make_trade = [&](int index) {
    return make_addition(find_key({first_hash, middle_hash - 1}, index))
        .increment_field(find_key({middle_hash, UINT32_MAX}, index), "coins", 1);
  };
  const TestSession other_session = open_session();
  const FilterId filter = filter_requests(FilterAction::Stall, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(session_, make_trade(0)).is_ok());
  ASSERT_EQ(append_split(first_shard, first_hash).code, ErrorCode::Conflict);
  const PendingReply held_reply = submit_request(other_session, make_trade(1));
  run_for(10ms);
  EXPECT_FALSE(held_reply->has_value());
  EXPECT_EQ(wait_for_leader()
                .find_replica(first_shard)
                ->get_leader()
                ->get_latest()
                .get_locks()
                .get_items()
                .size(),
            1);

  // The old lock outlasts the wait, which therefore ends.
  run_for(50ms);
  ASSERT_TRUE(held_reply->has_value());
  EXPECT_TRUE(wait_for_reply(held_reply).is_ok());
  get_network().remove_filter(filter);
}

TEST_F(SplitClientScenario, SubscriptionContinuesAtChild) {
  start_with_session();
  const auto lower_lines = subscribe_key(lower_key_);
  const auto upper_lines = subscribe_key(upper_key_);
  add_coins({lower_key_, upper_key_});
  ASSERT_EQ(append_split().message, "");
  add_coins({upper_key_, lower_key_, upper_key_});

  EXPECT_THAT(*lower_lines, testing::ElementsAre("1", "2"));
  EXPECT_THAT(*upper_lines, testing::ElementsAre("1", "2", "3"));
}

TEST_F(SplitClientScenario, SubscriptionThatMissesTwoSplitsReadsEachLog) {
  start_with_session();
  const auto upper_lines = subscribe_key(upper_key_);
  const auto last_lines = subscribe_key(last_key_);
  const FilterId filter = filter_messages<ChangeNotice>(
      FilterAction::Drop, [](const Envelope&, const auto&) { return true; });
  const FilterId request_filter = filter_requests(FilterAction::Drop, RequestKind::Subscribe);
  add_coins({upper_key_, last_key_});
  split_shard();
  add_coins({upper_key_, last_key_});
  split_shard(child_shard, middle_hash / 2 * 3);
  add_coins({upper_key_, last_key_});
  get_network().remove_filter(filter);
  get_network().remove_filter(request_filter);
  replace_leader();
  wait_until(
      "all changes have arrived",
      [&] { return upper_lines->size() >= 3 && last_lines->size() >= 3; }, 5s);
  run_for(100ms);

  EXPECT_THAT(*upper_lines, testing::ElementsAre("1", "2", "3"));
  EXPECT_THAT(*last_lines, testing::ElementsAre("1", "2", "3"));
}

TEST_F(SplitClientScenario, MovedTopicJoinsStreamThatIsAhead) {
  start_with_session();
  const auto old_lines = subscribe_key(upper_key_);
  const FilterId filter = filter_messages<ChangeNotice>(
      FilterAction::Drop,
      [](const Envelope&, const auto& notice) { return notice.shard == first_shard; });
  split_shard();
  ASSERT_TRUE(execute_request(session_, make_addition(upper_key_)).is_ok());
  const auto new_lines = subscribe_key(last_key_);
  add_coins({last_key_, upper_key_, last_key_});
  ASSERT_THAT(*old_lines, testing::IsEmpty());
  get_network().remove_filter(filter);
  replace_leader();
  wait_until(
      "the changes have arrived", [&] { return old_lines->size() >= 2; }, 5s);
  add_coins({last_key_});

  EXPECT_THAT(*old_lines, testing::ElementsAre("1", "2"));
  EXPECT_THAT(*new_lines, testing::ElementsAre("1", "2", "3"));
}

TEST_F(SplitClientScenario, NewSubscriptionWithOldTableStartsAtChild) {
  start_with_session();
  split_shard();
  add_coins({upper_key_});
  const auto lines = subscribe_key(upper_key_);
  add_coins({upper_key_});

  EXPECT_THAT(*lines, testing::ElementsAre("2"));
}

TEST_F(SplitClientScenario, HistoryHasEachKeysWritesInOrderAcrossSplits) {
  using Values = std::map<std::string, std::string>;
  options_.settings.history_retention = 1h;
  options_.settings.wal_segment_bytes = 4096;  // A page has a quarter of it.
  start_cluster();
  const std::vector keys{lower_key_, upper_key_, last_key_};
  add_coins(keys);
  std::vector<ChangeCursor> cursors{{first_shard, 1}};
  EXPECT_EQ(read_history({"player:"}, cursors).size(), 3);
  // The parent's next writes then take more pages than the child's.
  add_coins(std::vector<std::string>(100, "filler"));
  add_coins(keys);
  split_shard();
  add_coins(keys);
  run_for(1s);
  const std::int64_t time_ms = wait_for_leader().get_node().get_wall_time_ms();
  run_for(1s);
  add_coins(keys);
  split_shard(child_shard, middle_hash / 2 * 3);
  add_coins(keys);

  EXPECT_EQ(read_history({"player:"}, cursors),
            (Values{{lower_key_, "2345"}, {upper_key_, "2345"}, {last_key_, "2345"}}));
  add_coins({last_key_});
  EXPECT_EQ(read_history({"player:"}, cursors), (Values{{last_key_, "6"}}));
  cursors = {{first_shard, 1}};
  EXPECT_EQ(read_history({upper_key_, /*is_whole_key=*/true}, cursors),
            (Values{{upper_key_, "12345"}}));
  EXPECT_EQ(cursors.size(), 2);
  cursors = {{first_shard, 0}};
  EXPECT_EQ(read_history({.start_time_ms = time_ms}, cursors),
            (Values{{lower_key_, "45"}, {upper_key_, "45"}, {last_key_, "456"}}));
  cursors = {{first_shard, 0}};
  EXPECT_EQ(read_history({"player:"}, cursors).at(last_key_), "123456");
}

}  // namespace
}  // namespace tandemkv::simulator
