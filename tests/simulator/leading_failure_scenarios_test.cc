// I7: the votes store a request's leading failure under its idempotency key.

#include <tuple>

#include "common/shard_table.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class LeadingFailureScenario : public ScenarioTest {
 protected:
  static constexpr ShardId drop_shard{0};
  static constexpr ShardId player_shard{1};
  static constexpr ShardId third_shard{2};

  void SetUp() override {
    options_.shard_count = 3;
    start_cluster();
    tags_ = ShardTable(options_.shard_count).make_key_per_shard();
    loser_ = open_unrecorded_session();
    other_ = open_unrecorded_session();
    ASSERT_TRUE(execute_request(other_, Request().set_field(get_drop(), "owner", "first")).is_ok());
    run_for(100ms);
  }

  TestSession open_unrecorded_session() {
    SimulatedClient* const client = open_session().client;
    return {client, client->open_unrecorded_session()};
  }

  [[nodiscard]] std::string get_drop() const { return tags_[0] + "drop"; }
  [[nodiscard]] std::string get_player() const { return tags_[1] + "player"; }
  [[nodiscard]] Request make_keyed_claim(ShardId key_shard = third_shard) const {
    return Request()
        .require_absent(get_drop(), "owner")
        .set_field(get_drop(), "owner", "second")
        .set_field(get_player(), "item", "sword")
        .set_idempotency_key(tags_[to_integer(key_shard)] + "claim", 1min);
  }

  // Applies action to the loser's requests to shard: those of kind, or all.
  FilterId filter_loser(FilterAction action, ShardId shard, std::optional<RequestKind> kind = {}) {
    return filter_messages<ClientRequest>(
        action, [=, this](const Envelope& envelope, const auto& request) {
          return envelope.source == &loser_.get_host() && request.shard == shard &&
                 kind.value_or(request.kind) == request.kind;
        });
  }

  // Afterward, only a kept result holds the loser's vote on the drop's shard.
  void raise_watermark() {
    ASSERT_TRUE(execute_request({loser_.client, loser_.client->open_unrecorded_session()},
                                Request().set_field(tags_[0] + "other", "watermark", "passed"))
                    .is_ok());
  }

  void crash_loser() {
    loser_.client->crash_process(Failure::ProcessCrash);
    run_for(10ms);
    get_network().end_faults();
  }

  // Makes the condition true, and returns the reply to a repeat.
  Reply repeat_claim(ShardId key_shard = third_shard) {
    EXPECT_TRUE(execute_request(other_, Request().delete_field(get_drop(), "owner").set_timeout(9s))
                    .is_ok());
    return execute_request(other_, make_keyed_claim(key_shard).set_timeout(9s));
  }

  void expect_stored_failure(ShardId key_shard = third_shard) {
    const Reply repeat = repeat_claim(key_shard);
    EXPECT_EQ(repeat.status.code, ErrorCode::ConditionFailed);
    EXPECT_EQ(repeat.failed_operation_index, 0);
    EXPECT_TRUE(repeat.is_repeat);
    EXPECT_TRUE(execute_request(other_, Request().require_no_record(get_player())).is_ok());
  }

  std::vector<std::string> tags_;
  TestSession loser_;
  TestSession other_;
};

// The parameter is the key's shard: that of the drop, that of the player, or a third one.
class LeadingFailureShardScenario : public LeadingFailureScenario,
                                    public testing::WithParamInterface<std::uint32_t> {
 protected:
  const ShardId key_shard_{GetParam()};
};

TEST_P(LeadingFailureShardScenario, LoserTakesOneRoundTripAndLeavesNoResult) {
  get_network().set_conditions({.min_latency = 10ms, .max_latency = 10ms});
  const PendingReply reply = submit_request(loser_, make_keyed_claim(key_shard_));
  run_for(24ms);
  ASSERT_TRUE(reply->has_value());
  EXPECT_EQ((*reply)->status.code, ErrorCode::ConditionFailed);
  EXPECT_FALSE((*reply)->is_repeat);
  const auto confirmation_count = count_requests(RequestKind::ConfirmRelease);
  run_for(6s);

  EXPECT_EQ(*confirmation_count, 0);
  expect_stored_failure(key_shard_);
}

TEST_P(LeadingFailureShardScenario, KeyExpiresAfterItsTimeToLive) {
  ASSERT_EQ(execute_request(loser_, make_keyed_claim(key_shard_)).status.code,
            ErrorCode::ConditionFailed);
  run_for(61s);

  EXPECT_TRUE(repeat_claim(key_shard_).is_ok());
}

TEST_P(LeadingFailureShardScenario, RecoversFailureThatNoFollowerLogged) {
  std::vector<SimulatedNode*> leaders;
  for (const ShardId shard : {drop_shard, key_shard_}) {
    leaders.push_back(&wait_for_leader(shard));
    drop_appends(shard);
  }
  filter_requests(FilterAction::Drop, RequestKind::AbortTransaction);
  ASSERT_EQ(execute_request(loser_, make_keyed_claim(key_shard_)).status.code,
            ErrorCode::ConditionFailed);
  for (SimulatedNode* leader : leaders) {
    if (leader->is_running()) {
      leader->stop_process(Failure::PowerLoss);
    }
  }
  crash_loser();

  expect_stored_failure(key_shard_);
}

TEST_P(LeadingFailureShardScenario, KeepsFailureUntilKeyIsDecided) {
  filter_loser(FilterAction::Drop, key_shard_, RequestKind::AbortTransaction);
  filter_requests(FilterAction::Drop, RequestKind::Cancel);
  ASSERT_EQ(execute_request(loser_, make_keyed_claim(key_shard_)).status.code,
            ErrorCode::ConditionFailed);
  raise_watermark();
  run_for(6s);
  crash_loser();

  expect_stored_failure(key_shard_);
}

INSTANTIATE_TEST_SUITE_P(EachShard, LeadingFailureShardScenario, testing::Range(0U, 3U));

TEST_F(LeadingFailureScenario, AwaitsFailureDespiteEarlierNoVote) {
  filter_loser(FilterAction::Drop, third_shard, RequestKind::AbortTransaction);
  const FilterId filter =
      filter_messages<ClientRequest>(FilterAction::Drop, [](const Envelope&, const auto& request) {
        return request.kind == RequestKind::Cancel && request.shard == drop_shard;
      });
  const Request claim = make_keyed_claim().require_exists(get_player(), "missing");
  ASSERT_EQ(execute_request(loser_, claim).failed_operation_index, 0);
  loser_.client->crash_process(Failure::ProcessCrash);
  run_for(3s);
  get_network().remove_filter(filter);

  EXPECT_TRUE(execute_request(other_, Request(claim).set_timeout(9s)).is_repeat);
}

// The drop's shard discards the failure, since the key's shard has no lock yet.
TEST_F(LeadingFailureScenario, ReportsNoFailureThatWasDiscardedBeforeVoteOfKey) {
  filter_loser(FilterAction::Drop, third_shard, RequestKind::AbortTransaction);
  filter_loser(FilterAction::Drop, third_shard, RequestKind::Witness);
  filter_requests(FilterAction::Drop, RequestKind::Cancel);
  const FilterId filter = filter_loser(FilterAction::Stall, third_shard, RequestKind::Prepare);
  const PendingReply reply = submit_request(loser_, make_keyed_claim().set_timeout(15s));
  const ControlState& state = wait_for_leader(drop_shard).get_state(drop_shard).get_committed();
  wait_until("the failure is kept", [&] { return !state.list_kept_results().empty(); });
  wait_until("the failure is discarded", [&] { return state.list_kept_results().empty(); });
  get_network().remove_filter(filter);
  ASSERT_EQ(wait_for_reply(reply).status.code, ErrorCode::ConditionFailed);
  crash_loser();

  expect_stored_failure();
}

TEST_F(LeadingFailureScenario, ReportsLostVoteAsIndeterminate) {
  filter_messages<ClientReply>(
      FilterAction::Drop, [this](const Envelope& envelope, const auto& reply) {
        return envelope.destination == &loser_.get_host() && reply.shard == third_shard;
      });
  EXPECT_EQ(execute_request(loser_, make_keyed_claim().set_timeout(50ms)).status.code,
            ErrorCode::Indeterminate);
  crash_loser();

  expect_stored_failure();
}

// T8: the condition on the player precedes the one that the drop's part finds false.
TEST_F(LeadingFailureScenario, StoresNoFailureThatFollowsOperationOfOtherShard) {
  const Request request = Request()
                              .require_exists(get_drop(), "owner")
                              .require_exists(get_player(), "missing")
                              .require_absent(get_drop(), "owner")
                              .set_field(get_player(), "item", "sword")
                              .set_idempotency_key(tags_[2] + "claim");
  filter_requests(FilterAction::Drop, RequestKind::AbortTransaction);
  submit_request(loser_, request);
  run_for(10ms);
  crash_loser();

  EXPECT_EQ(execute_request(other_, Request(request).set_timeout(9s)).failed_operation_index, 1);
}

TEST_F(LeadingFailureScenario, StoresNoFailureWhoseDependencyIsLost) {
  drop_appends(player_shard);
  ASSERT_TRUE(
      execute_request(loser_, Request(Consistency::Causal).set_field(get_player(), "position", "1"))
          .is_ok());
  const PendingReply reply = submit_request(loser_, make_keyed_claim().set_timeout(9s));
  run_for(10ms);
  wait_for_leader(player_shard).stop_process(Failure::PowerLoss);
  get_network().end_faults();

  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::RolledBack);
  EXPECT_TRUE(repeat_claim().is_ok());
}

}  // namespace
}  // namespace tandemkv::simulator
