// S6 and T9: the log has the writes of a record in the order in which they took effect.

#include <gmock/gmock.h>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using testing::ElementsAre;

class RecordOrderScenario : public ScenarioTest {
 protected:
  void start_subscribed_cluster() {
    options_.shard_count = 2;
    start_cluster();
    // A replay follows the order of the client ids, which each shard gets at its first write.
    early_session_ = open_session();
    ASSERT_TRUE(execute_request(early_session_, make_set(Strong, "unused", "1")).is_ok());
    run_for(100ms);
    late_session_ = open_session();
    open_session().client->subscribe_key(get_key(), [this](const Notification& notification) {
      for (const Change& change : notification.changes) {
        changed_fields_.push_back(change.field);
      }
    });
    run_for(100ms);
  }

  [[nodiscard]] Request make_trade(std::string_view field) const {
    return make_set(Strong, field, "traded").set_field(get_key(second_shard), field, "traded");
  }

  // Returns once the trade is acknowledged. Only T4 decides it on the first shard.
  void complete_undecided_trade() {
    filter_messages<ClientRequest>(
        FilterAction::Drop, [this](const Envelope& envelope, const ClientRequest& request) {
          return envelope.source == &late_session_.get_host() &&
                 request.kind == RequestKind::CommitTransaction && request.shard == first_shard;
        });
    ASSERT_TRUE(execute_request(late_session_, make_trade("item")).used_fast_path);
  }

  // The followers get no further entry of the present leader.
  void crash_leader(FilterId append_filter) {
    run_for(5ms);
    wait_for_leader().stop_process(Failure::PowerLoss);
    run_for(5ms);
    get_network().remove_filter(append_filter);
  }

  std::vector<std::string> wait_for_changes(std::size_t count) {
    wait_until("the notifications arrive", [&] { return changed_fields_.size() >= count; });
    return changed_fields_;
  }

  // Submits request from a client that then crashes. The first shard gets it only with each vote,
  // as from witnesses of release 0.3.0, which accept it beside a write to another field.
  void add_record_to_votes(const TestSession& session, Request request) {
    const auto record = std::make_shared<std::string>();
    filter_messages<ClientRequest>(
        FilterAction::Drop, [=](const Envelope& envelope, const ClientRequest& message) {
          const bool is_dropped =
              envelope.source == &session.get_host() && message.shard == first_shard;
          if (is_dropped && message.kind == RequestKind::Witness) {
            *record = encode_to_string(message);
          }
          return is_dropped;
        });
    submit_request(session, std::move(request));
    run_for(5ms);
    session.client->crash_process(Failure::ProcessCrash);
    ASSERT_FALSE(record->empty());
    rewrite_messages<VoteReply>([record](VoteReply& vote) {
      vote.witness_records.emplace_back(*record);
      return vote.shard == first_shard && vote.is_granted && !vote.is_pre_vote;
    });
  }

  TestSession early_session_;
  TestSession late_session_;
  std::vector<std::string> changed_fields_;
};

TEST_F(RecordOrderScenario, HoldsCausalWriteToOtherFieldUntilDecision) {
  start_subscribed_cluster();
  complete_undecided_trade();

  EXPECT_TRUE(execute_request(early_session_, make_set(Causal, "equipped", "1")).is_ok());

  EXPECT_THAT(wait_for_changes(2), ElementsAre("item", "equipped"));
}

TEST_F(RecordOrderScenario, HoldsTransactionOnOtherFieldUntilDecision) {
  start_subscribed_cluster();
  complete_undecided_trade();

  EXPECT_TRUE(execute_request(early_session_, make_trade("equipped")).is_ok());

  EXPECT_THAT(wait_for_changes(2), ElementsAre("item", "equipped"));
}

TEST_F(RecordOrderScenario, ReadsOtherFieldBeforeDecision) {
  start_subscribed_cluster();
  filter_requests(FilterAction::Drop, RequestKind::Cancel);
  complete_undecided_trade();

  EXPECT_EQ(read_value("unused"), "1");
  EXPECT_TRUE(execute_request(early_session_, make_get(Causal, "unused")).is_ok());
  EXPECT_THAT(changed_fields_, ElementsAre());
}

TEST_F(RecordOrderScenario, DoesNotReplayWriteThatWaitedForLoggedLock) {
  start_subscribed_cluster();
  complete_undecided_trade();
  wait_for_witness_records(get_followers(), 0);
  const FilterId filter = drop_appends();
  submit_request(early_session_, make_set(Strong, "equipped", "1"));
  wait_for_witness_records(get_followers(), 1);
  crash_leader(filter);

  EXPECT_THAT(wait_for_changes(2), ElementsAre("item", "equipped"));
}

TEST_F(RecordOrderScenario, DoesNotReplayWriteThatWaitedForUnloggedLock) {
  start_subscribed_cluster();
  const FilterId filter = drop_appends();
  complete_undecided_trade();
  submit_request(early_session_, make_set(Strong, "equipped", "1"));
  crash_leader(filter);

  EXPECT_THAT(wait_for_changes(2), ElementsAre("item", "equipped"));
}

TEST_F(RecordOrderScenario, ReplaysWritesOfTwoClientsInOrder) {
  start_subscribed_cluster();
  const FilterId filter = drop_appends();
  ASSERT_TRUE(execute_request(late_session_, make_set(Strong, "item", "1")).used_fast_path);
  submit_request(early_session_, make_set(Strong, "equipped", "1"));
  crash_leader(filter);

  EXPECT_THAT(wait_for_changes(2), ElementsAre("item", "equipped"));
}

TEST_F(RecordOrderScenario, ReplaysFastWritesOfOneClientInOrder) {
  start_subscribed_cluster();
  const FilterId filter = drop_appends();
  ASSERT_TRUE(execute_request(late_session_, make_set(Strong, "item", "1")).used_fast_path);
  ASSERT_TRUE(execute_request(late_session_, make_set(Strong, "equipped", "1")).used_fast_path);
  crash_leader(filter);

  EXPECT_THAT(wait_for_changes(2), ElementsAre("item", "equipped"));
}

TEST_F(RecordOrderScenario, ReplaysWriteThatOldWitnessesHoldBesidePrepare) {
  start_subscribed_cluster();
  const FilterId filter = drop_appends();
  ASSERT_TRUE(execute_request(early_session_, make_trade("item")).used_fast_path);
  add_record_to_votes(late_session_, make_set(Strong, "equipped", "1"));
  crash_leader(filter);

  EXPECT_EQ(read_value("equipped"), "1");
  EXPECT_EQ(read_value("item"), "traded");
}

TEST_F(RecordOrderScenario, ReplaysTwoPreparesThatOldWitnessesHold) {
  start_subscribed_cluster();
  const FilterId filter = drop_appends();
  ASSERT_TRUE(execute_request(early_session_, make_trade("item")).used_fast_path);
  run_for(20ms);  // Until the second shard has the decision.
  add_record_to_votes(late_session_, make_trade("equipped"));
  crash_leader(filter);

  EXPECT_EQ(read_value("equipped"), "traded");
  EXPECT_EQ(read_value("item"), "traded");
}

TEST_F(RecordOrderScenario, HoldsWriteBehindLockOfFieldsOnly) {
  start_subscribed_cluster();
  const FilterId filter = drop_appends();
  complete_undecided_trade();
  add_record_to_votes(early_session_, make_set(Strong, "concurrent", "1"));
  crash_leader(filter);
  wait_for_changes(1);
  write_value("equipped", "1");

  EXPECT_THAT(wait_for_changes(3), ElementsAre("concurrent", "item", "equipped"));
}

TEST_F(RecordOrderScenario, LocksRecordsOfTransactionWithMaxOperationCount) {
  options_.shard_count = 2;
  start_cluster();
  SimulatedClient* const client = open_session().client;
  Request request;
  for (std::size_t index = 0; index + 1 < max_operation_count; ++index) {
    request.set_field(fmt::format("{{{}}}:{}", get_key(), index), "item", "traded");
  }
  request.set_field(get_key(second_shard), "item", "traded");

  EXPECT_TRUE(execute_request({client, client->open_unrecorded_session()}, request).is_ok());
}

}  // namespace
}  // namespace tandemkv::simulator
