#include <gmock/gmock.h>

#include "tests/simulator/role_support.h"
#include "tests/simulator/scenario_fixture.h"
#include "wire/subscriptions.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using testing::ElementsAre;

// One line per notification, such as "set owner=a".
using Lines = std::shared_ptr<std::vector<std::string>>;

std::string describe_notification(const Notification& notification) {
  std::vector<std::string> parts;
  for (const Change& change : notification.changes) {
    std::string& part = parts.emplace_back(get_change_name(change.kind));
    part += change.field.empty() ? "" : " " + change.field;
    part += change.value.empty() ? "" : "=" + change.value.substr(0, 8);
  }
  return parts.empty() ? std::string(get_notification_name(notification.kind))
                       : fmt::format("{}", fmt::join(parts, ", "));
}

class SubscriptionScenario : public ScenarioTest {
 protected:
  static Lines start_subscription(const TestSession& session, const std::string& key,
                                  bool is_recorded = true) {
    const Lines lines = std::make_shared<Lines::element_type>();
    session.client->subscribe_key(
        key,
        [lines](const Notification& notification) {
          lines->push_back(describe_notification(notification));
        },
        is_recorded);
    return lines;
  }

  // The result lacks the line "subscribed".
  Lines subscribe_key(const TestSession& session, const std::string& key) {
    Lines lines = start_subscription(session, key);
    EXPECT_THAT(take_lines(lines, 1), ElementsAre("subscribed"));
    return lines;
  }

  // Also waits a little for lines that should not follow.
  std::vector<std::string> take_lines(const Lines& lines, std::size_t count) {
    wait_until("the notifications arrive", [&] { return lines->size() >= count; });
    run_for(50ms);
    return std::exchange(*lines, {});
  }

  void run_write(const TestSession& session, Request request) {
    ASSERT_TRUE(execute_request(session, std::move(request)).is_ok());
  }

  FilterId stall_notices() {
    return filter_messages<ChangeNotice>(FilterAction::Stall,
                                         [](const Envelope&, const auto&) { return true; });
  }

  void change_role(ShardRole role, const std::string& cursor, const std::string& effects = {}) {
    const PendingRole reply =
        submit_role_change(wait_for_leader(), first_shard, {role, cursor}, effects);
    wait_until("the change has a reply", [&] { return reply->has_value(); });
    ASSERT_TRUE(reply->value().is_ok());
  }

  const Log& get_log(SimulatedNode& node) {
    return node.find_replica(first_shard)->get_raft_state().get_log();
  }
};

TEST_F(SubscriptionScenario, DescribesEveryKindOfWrite) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession session = open_session();
  const std::string key = get_key();
  const Lines lines = subscribe_key(session, key);
  const Lines other_lines = subscribe_key(session, get_key(second_shard));

  run_write(session, Request(Causal).set_field(key, "name", "Ada").increment_field(key, "xp", 5));
  run_write(session,
            Request().append_element(key, "log", "a", 5).append_element(key, "log", "b", 5));
  EXPECT_FALSE(
      execute_request(session, Request().require_absent(key, "xp").delete_record(key)).is_ok());
  run_write(session, make_set(Strong, "name", "Ada", second_shard).delete_field(key, "name"));
  run_write(session, Request().delete_record(key).set_field(key, "new", "1"));
  run_write(session, Request().set_expiry(key, 100ms));

  EXPECT_THAT(
      take_lines(lines, 6),
      ElementsAre("set name=Ada, set xp=5", "append log=a, append log=b", "delete_field name",
                  "delete_record, set new=1", "set_expiry", "expire_record"));
  EXPECT_THAT(take_lines(other_lines, 1), ElementsAre("set name=Ada"));
}

// Z9. The history lacks the writes of the record "copied".
TEST_F(SubscriptionScenario, StandbyConfirmsNoSubscriptionAndEarlierOneGetsGap) {
  start_cluster();
  const Lines earlier_lines = start_subscription(open_session(), "copied", /*is_recorded=*/false);
  EXPECT_THAT(take_lines(earlier_lines, 1), ElementsAre("subscribed"));
  change_role(ShardRole::Standby, "1");
  const Lines later_lines = start_subscription(open_session(), "copied", /*is_recorded=*/false);
  run_for(20ms);
  change_role(ShardRole::Standby, "2", encode_to_string(Effect{"copied", "fname", "bAda"}));
  EXPECT_THAT(*later_lines, ElementsAre());

  change_role(ShardRole::Primary, "3");
  run_for(1s);  // A later trim of the log would also cause a gap.
  EXPECT_THAT(*earlier_lines, ElementsAre("gap"));
  EXPECT_THAT(take_lines(later_lines, 1), ElementsAre("subscribed"));
}

TEST_F(SubscriptionScenario, DescribesChangesOfCollections) {
  start_cluster();
  // The history's model has no collections.
  SimulatedClient* const client = open_session().client;
  const TestSession session{client, client->open_unrecorded_session()};
  const std::string key = get_key();
  const Lines lines = start_subscription(session, key, /*is_recorded=*/false);
  EXPECT_THAT(take_lines(lines, 1), ElementsAre("subscribed"));
  Request appends;
  for (const char* element : {"a", "b", "c", "d", "e"}) {
    appends.append_element(key, "log", element, 5);
  }

  run_write(session, Request().add_member(key, "guild", "ada").add_member(key, "guild", "bob"));
  run_write(session,
            Request().remove_member(key, "guild", "ada").set_score(key, "rank", "bob", 1.5));
  run_write(session, Request().remove_member(key, "guild", "bob"));
  run_write(session, appends);
  run_write(session, Request().add_operation({OperationKind::TrimList, key, "log", {}, 2}));
  run_write(session, Request().push_back(key, "log", "f", 2));
  run_write(session,
            Request().add_operation({OperationKind::SetNextSequenceNumber, key, "mail", {}, 7}));

  EXPECT_THAT(
      take_lines(lines, 7),
      ElementsAre("add_member guild=ada, add_member guild=bob",
                  "remove_member guild=ada, set_score rank=bob", "delete_field guild",
                  "append log=a, append log=b, append log=c, append log=d, append log=e",
                  "trim_list log", "remove_element log, set_element log=f", "trim_list mail"));
}

TEST_F(SubscriptionScenario, ReportsChangeOfNextSequenceNumber) {
  start_cluster();
  SimulatedClient* const client = open_session().client;
  const TestSession session{client, client->open_unrecorded_session()};
  run_write(session, Request().push_back(get_key(), "mail", "a").push_back(get_key(), "mail", "b"));
  run_for(50ms);
  std::vector<Change> changes;
  client->subscribe_key(
      get_key(), [&](const Notification& notification) { changes = notification.changes; },
      /*is_recorded=*/false);
  run_for(50ms);

  run_write(session, Request().add_operation(
                         {OperationKind::SetNextSequenceNumber, get_key(), "mail", {}, 7}));
  run_for(50ms);

  EXPECT_THAT(changes, ElementsAre(Change{ChangeKind::TrimList, "mail", {}, 2}));
  client->crash_process(Failure::ProcessCrash);
}

TEST_F(SubscriptionScenario, CommitsOnlyWritesToSubscribedKeysBeforeTheBatchWindowEnds) {
  options_.settings.batch_window = 100ms;
  start_cluster();
  const TestSession session = open_session();
  const Lines lines = subscribe_key(session, get_key());
  run_for(500ms);
  const RaftState& raft = wait_for_leader().find_replica(first_shard)->get_raft_state();

  run_write(session,
            Request(Causal).set_field(fmt::format("{{{}}}:other", get_key()), "owner", "a"));
  run_for(20ms);
  EXPECT_LT(raft.get_commit_index(), raft.get_log().get_last_index());
  run_for(500ms);
  run_write(session, make_set(Causal, "owner", "b"));
  run_for(20ms);
  EXPECT_THAT(*lines, ElementsAre("set owner=b"));
}

TEST_F(SubscriptionScenario, ReportsRemovalInStepsOnce) {
  options_.settings.expiry_step_cells = 2;
  start_cluster();
  const TestSession session = open_session();
  Request fill;
  for (int index = 0; index < 9; ++index) {
    fill.set_field(get_key(), std::to_string(index), "value");
  }
  run_write(session, fill);
  run_for(50ms);
  const Lines lines = subscribe_key(session, get_key());

  run_write(session, Request().delete_record(get_key()).set_field(get_key(), "new", "1"));
  EXPECT_EQ(read_value("new"), "1");
  EXPECT_THAT(take_lines(lines, 1), ElementsAre("delete_record, set new=1"));
  run_write(session, fill.set_expiry(get_key(), 200ms));
  take_lines(lines, 1);
  run_for(3s);
  EXPECT_EQ(read_value("new"), "absent");
  EXPECT_THAT(take_lines(lines, 1), ElementsAre("expire_record"));
}

TEST_F(SubscriptionScenario, ReportsExpiryOfUnreadRecordAfterFailover) {
  start_cluster();
  const TestSession session = open_session();
  run_write(session, make_set(Strong, "server", "a").set_expiry(get_key(), 5s));
  run_for(50ms);
  const Lines lines = subscribe_key(session, get_key());
  wait_for_leader().stop_process(Failure::ProcessCrash);

  run_for(4500ms);
  EXPECT_THAT(*lines, ElementsAre());
  run_for(1s);
  EXPECT_THAT(*lines, ElementsAre("expire_record"));
}

TEST_F(SubscriptionScenario, SendsOneMessagePerClient) {
  start_cluster();
  const TestSession session = open_session();
  const std::array all_lines = {subscribe_key(session, get_key()),
                                subscribe_key(session, get_key()),
                                subscribe_key(session, get_key())};
  const auto notice_count =
      count_messages<ChangeNotice>([](const Envelope&, const auto&) { return true; });

  write_value("owner", "a");

  for (const Lines& lines : all_lines) {
    EXPECT_THAT(take_lines(lines, 1), ElementsAre("set owner=a"));
  }
  EXPECT_EQ(*notice_count, 1);
}

TEST_F(SubscriptionScenario, NeverShowsWriteThatIsLost) {
  start_cluster();
  const TestSession session = open_session();
  const Lines lines = subscribe_key(open_session(), get_key());
  const FilterId reply_filter = get_network().add_filter([](const Envelope& envelope) {
    return envelope.get_type() == AppendReply::type || envelope.get_type() == StreamReply::type
               ? FilterAction::Stall
               : FilterAction::Deliver;
  });
  run_write(session, make_set(Causal, "owner", "kept"));
  run_for(20ms);
  const FilterId append_filter = drop_appends();
  run_write(session, make_set(Causal, "owner", "lost"));
  get_network().remove_filter(reply_filter);
  run_for(20ms);

  wait_for_leader().stop_process(Failure::PowerLoss);
  get_network().remove_filter(append_filter);
  write_value("owner", "later");

  EXPECT_THAT(take_lines(lines, 2), ElementsAre("set owner=kept", "set owner=later"));
}

TEST_F(SubscriptionScenario, ResumesQuietKeyAtNewLeaderWithoutGap) {
  start_cluster();
  const TestSession writer = open_session();
  const Lines lines = subscribe_key(open_session(), get_key());
  for (int second = 0; second < 15; ++second) {
    run_write(writer, Request().increment_field("other", "count", 1));
    run_for(1s);
  }
  SimulatedNode& leader = wait_for_leader();
  get_network().add_filter([&leader, &writer](const Envelope& envelope) {
    return envelope.source == &leader.get_host() && envelope.destination != &writer.get_host() &&
                   (envelope.get_type() == ChangeNotice::type ||
                    envelope.get_type() == ClientReply::type)
               ? FilterAction::Stall
               : FilterAction::Deliver;
  });
  for (const char* value : {"a", "b", "c"}) {
    run_write(writer, make_set(Strong, "owner", value));
    run_for(200ms);
  }

  leader.stop_process(Failure::PowerLoss);
  write_value("owner", "d");

  EXPECT_THAT(take_lines(lines, 4),
              ElementsAre("set owner=a", "set owner=b", "set owner=c", "set owner=d"));
}

// The subscriber's last renewal precedes the restart of the next leader.
class RestartedSuccessorScenario : public SubscriptionScenario {
 protected:
  void restart_successor() {
    options_.replica_count = 3;
    start_cluster();
    lines_ = subscribe_key(open_session(), get_key());
    leader_ = &wait_for_leader();
    SimulatedNode& successor = *get_followers().front();
    filter_requests(FilterAction::Drop, RequestKind::Subscribe, leader_);
    const TestSession writer = open_session();
    for (int count = 0; count < 3; ++count) {
      run_write(writer, Request().increment_field("other", "count", 1));
      run_for(20ms);
    }
    successor.request_checkpoint();
    run_for(200ms);
    successor.stop_process(Failure::ProcessCrash);
    successor.start_process();
    for (int count = 0; count < 10; ++count) {
      run_write(writer, Request().increment_field("other", "count", 1));
      run_for(20ms);
    }
    ASSERT_GT(get_log(successor).get_base_index(), 0);
    restrict_elections(&successor);
  }

  Lines lines_;
  SimulatedNode* leader_ = nullptr;
};

TEST_F(RestartedSuccessorScenario, ResumesWithoutGapAfterCrashOfLeader) {
  restart_successor();
  leader_->stop_process(Failure::ProcessCrash);
  write_value("owner", "a");

  EXPECT_THAT(take_lines(lines_, 1), ElementsAre("set owner=a"));
}

TEST_F(RestartedSuccessorScenario, ResumesWithoutGapAfterShutdownOfLeader) {
  restart_successor();
  leader_->begin_shutdown();
  wait_until("the leader has stopped", [&] { return !leader_->is_running(); });
  write_value("owner", "a");

  EXPECT_THAT(take_lines(lines_, 1), ElementsAre("set owner=a"));
}

TEST_F(SubscriptionScenario, ResumesInsideEntryWithoutGapOrRepeat) {
  start_cluster();
  const TestSession session = open_session();
  const Lines first_lines = subscribe_key(session, "first");
  const Lines second_lines = subscribe_key(session, "second");
  SimulatedNode& leader = wait_for_leader();
  filter_messages<ChangeNotice>(
      FilterAction::Stall, [&](const Envelope& envelope, const auto& notice) {
        return envelope.source == &leader.get_host() && notice.key == "second";
      });
  run_write(open_session(), Request().set_field("first", "x", "1").set_field("second", "x", "2"));
  wait_until("the first notice arrives", [&] { return !first_lines->empty(); });

  leader.stop_process(Failure::PowerLoss);

  EXPECT_THAT(take_lines(second_lines, 1), ElementsAre("set x=2"));
  EXPECT_THAT(*first_lines, ElementsAre("set x=1"));
}

TEST_F(SubscriptionScenario, ResumesMoreKeysThanOneUpdateHolds) {
  start_cluster();
  const TestSession session = open_session();
  for (std::size_t index = 0; index < max_update_key_count; ++index) {
    start_subscription(session, fmt::format("channel:{}", index));
  }
  const Lines lines = subscribe_key(session, "last");
  const FilterId filter = filter_requests(FilterAction::Stall, RequestKind::Subscribe);
  get_network().abort_connections(session.get_host(), wait_for_leader().get_host());
  run_write(open_session(), Request().set_field("last", "x", "1"));
  run_for(50ms);

  get_network().remove_filter(filter);

  EXPECT_THAT(take_lines(lines, 1), ElementsAre("set x=1"));
}

TEST_F(SubscriptionScenario, ConfirmsNoKeyThatTheResumptionHasRemoved) {
  start_cluster();
  const TestSession session = open_session();
  const SubscriptionId first_id = session.client->subscribe_key("a", [](const Notification&) {});
  for (std::size_t index = 0; index < max_update_key_count; ++index) {
    start_subscription(session, fmt::format("channel:{}", index));
  }
  subscribe_key(session, "last");
  const auto stall_updates = [&](auto is_stalled) {
    return filter_messages<ClientRequest>(
        FilterAction::Stall, [=](const Envelope&, const ClientRequest& request) {
          SubscriptionUpdate update;
          return request.kind == RequestKind::Subscribe &&
                 decode_fields(request.operations, update) && is_stalled(update);
        });
  };
  const FilterId reset = stall_updates([](const auto& update) { return update.is_reset; });
  const FilterId removal =
      stall_updates([](const auto& update) { return !update.removed_keys.empty(); });
  const FilterId addition =
      stall_updates([](const auto& update) { return update.added_keys.size() == 1; });
  get_network().abort_connections(session.get_host(), wait_for_leader().get_host());
  run_for(100ms);
  session.client->cancel_subscription(first_id);
  get_network().remove_filter(reset);
  run_for(20ms);
  const Lines lines = start_subscription(session, "a");
  get_network().remove_filter(removal);
  run_for(20ms);
  EXPECT_THAT(*lines, testing::IsEmpty());

  get_network().remove_filter(addition);
  EXPECT_THAT(take_lines(lines, 1), ElementsAre("subscribed"));
  run_write(session, Request().set_field("a", "x", "1"));
  EXPECT_THAT(take_lines(lines, 1), ElementsAre("set x=1"));
}

// The client's anchor is that of a later history from the same copy of the disks.
TEST_F(SubscriptionScenario, FailsAtLeaderOfOtherLog) {
  start_cluster();
  const TestSession session = open_session();
  std::string encoded_result;
  rewrite_messages<ClientReply>([&](ClientReply& reply) {
    SubscriptionResult result;
    if (!decode_fields(reply.result, result) || result.anchor.leader_boot_id == BootId::None) {
      return false;
    }
    result.anchor.leader_boot_id = get_successor(result.anchor.leader_boot_id);
    reply.result = encoded_result = encode_to_string(result);
    return true;
  });
  const Lines lines = start_subscription(session, get_key(), /*is_recorded=*/false);
  ASSERT_THAT(take_lines(lines, 1), ElementsAre("subscribed"));
  get_network().end_faults();
  get_network().reset_connections(session.get_host(), wait_for_leader().get_host());
  write_value("owner", "a");

  EXPECT_THAT(take_lines(lines, 1), ElementsAre("failed"));
  EXPECT_EQ(execute_request(session, make_get(Strong, "owner")).status.code,
            ErrorCode::InvalidArgument);
}

// The notice is of an entry that follows a copy of the running cluster's disks, in the same term.
TEST_F(SubscriptionScenario, FailsAtLeaderWhoseLogEndsThatTermBeforeLastNotice) {
  start_cluster();
  const Lines lines = start_subscription(open_session(), get_key(), /*is_recorded=*/false);
  ASSERT_THAT(take_lines(lines, 1), ElementsAre("subscribed"));
  rewrite_messages<ChangeNotice>([](ChangeNotice& notice) { return ++notice.index != 0; });
  write_value("owner", "a");
  ASSERT_THAT(take_lines(lines, 1), ElementsAre("set owner=a"));
  get_network().end_faults();
  wait_for_leader().stop_process(Failure::ProcessCrash);
  write_value("owner", "b");

  EXPECT_THAT(take_lines(lines, 1), ElementsAre("failed"));
}

TEST_F(SubscriptionScenario, IgnoresUpdateThatWasDelayed) {
  start_cluster();
  const TestSession session = open_session();
  std::vector<std::pair<ConnectionId, std::string>> updates;
  const FilterId filter = filter_messages<ClientRequest>(
      FilterAction::Drop, [&](const Envelope& envelope, const auto& request) {
        if (request.kind == RequestKind::Subscribe) {
          updates.emplace_back(envelope.connection, envelope.payload);
        }
        return false;
      });
  subscribe_key(session, "first");
  const Lines lines = subscribe_key(session, "second");
  get_network().remove_filter(filter);

  get_network().inject_frame(updates.front().first, updates.front().second);
  run_write(session, Request().set_field("second", "x", "1"));
  run_write(session, Request().set_field("first", "x", "2"));

  EXPECT_THAT(take_lines(lines, 1), ElementsAre("set x=1"));
}

TEST_F(SubscriptionScenario, SlowSubscriberTakesBoundedOutputAndCatchesUp) {
  options_.replica_count = 1;
  start_cluster();
  const TestSession writer = open_session();
  const auto connection = std::make_shared<ConnectionId>();
  count_messages<ClientRequest>([connection](const Envelope& envelope, const auto& request) {
    *connection = request.kind == RequestKind::Subscribe ? envelope.connection : *connection;
    return false;
  });
  const Lines lines = subscribe_key(open_session(), get_key());
  const FilterId filter = stall_notices();
  std::vector<std::string> expected_lines;
  for (int index = 0; index < 40; ++index) {
    const std::string value = fmt::format("{:<100000}", index);
    run_write(writer, make_set(Strong, "save", value));
    expected_lines.push_back("set save=" + value.substr(0, 8));
  }

  EXPECT_NEAR(wait_for_leader().get_host().get_queued_bytes(*connection), mebibyte, 200000);
  get_network().remove_filter(filter);
  EXPECT_EQ(take_lines(lines, 40), expected_lines);
}

TEST_F(SubscriptionScenario, ReportsGapOnceLogIsTrimmed) {
  options_.replica_count = 1;
  options_.settings.retained_log_bytes = 1;
  start_cluster();
  const TestSession writer = open_session();
  const Lines lines = subscribe_key(open_session(), get_key());
  const FilterId filter = stall_notices();
  for (int index = 0; index < 20; ++index) {
    run_write(writer, make_set(Strong, "save", fmt::format("{:<100000}", index)));
  }
  run_for(200ms);

  get_network().remove_filter(filter);
  run_for(200ms);

  EXPECT_EQ(take_lines(lines, 1).back(), "gap");
  run_write(writer, make_set(Strong, "save", "next"));
  EXPECT_THAT(take_lines(lines, 1), ElementsAre("set save=next"));
}

TEST_F(SubscriptionScenario, ReadAfterNotificationAvoidsDeposedLeaderOfItsCause) {
  options_.shard_count = 2;
  start_cluster();
  write_value("cause", "old");
  const TestSession reader = open_session();
  const Lines lines = subscribe_key(reader, get_key(second_shard));
  freeze_route(reader, first_shard);
  filter_requests(FilterAction::Drop, RequestKind::Subscribe);  // Its reply has the epoch too.
  const SimulatedNode& old_leader = depose_leader(first_shard);
  SimulatedClient& client = cluster_->create_client({.default_timeout = 10s});
  get_network().block_both_routes(client.get_host(), old_leader.get_host());
  const TestSession writer{&client, client.open_session()};
  run_write(writer, make_set(Causal, "cause", "new", first_shard));
  run_write(writer, make_set(Causal, "effect", "new", second_shard));
  ASSERT_THAT(take_lines(lines, 1), ElementsAre("set effect=new"));

  EXPECT_FALSE(execute_request(reader, make_get(Causal, "cause").set_timeout(500ms)).is_ok());
}

TEST_F(SubscriptionScenario, RefusesKeysBeyondMemoryLimitAndKeepsTheOthers) {
  options_.settings.cache_bytes = 512;
  start_cluster();
  const TestSession session = open_session();
  const Lines lines = subscribe_key(session, get_key());

  EXPECT_THAT(take_lines(start_subscription(session, "another"), 1), ElementsAre("failed"));
  write_value("owner", "a");
  EXPECT_THAT(take_lines(lines, 1), ElementsAre("set owner=a"));
}

TEST_F(SubscriptionScenario, ReleasesLogAfterLastSubscriberIsGone) {
  start_cluster();
  const TestSession session = open_session();
  subscribe_key(session, get_key());
  SimulatedNode& follower = *get_followers().front();
  const auto count_retained_entries = [&] {
    write_value("owner", "a");
    run_for(3s);
    return get_log(follower).get_last_index() - get_log(follower).get_base_index();
  };
  EXPECT_GT(count_retained_entries(), 0);

  session.client->crash_process(Failure::PowerLoss);
  run_for(45s);

  EXPECT_EQ(count_retained_entries(), 0);
}

}  // namespace
}  // namespace tandemkv::simulator
