// The requests of docs/recipes.md take one round trip.

#include <algorithm>

#include "common/keys.h"
#include "common/shard_table.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class RoundTripScenario : public ScenarioTest {
 protected:
  static constexpr Duration round_trip = 20ms;

  void SetUp() override {
    options_.shard_count = 3;
    start_cluster();
    tags_ = ShardTable(options_.shard_count).make_key_per_shard();
    SimulatedClient* const client = open_session().client;
    session_ = {client, client->open_unrecorded_session()};
    get_network().set_conditions({.min_latency = round_trip / 2, .max_latency = round_trip / 2});
    run_for(2s);
    ASSERT_TRUE(execute_request(session_, make_login("first", 1h)).is_ok());
    run_for(500ms);
  }

  [[nodiscard]] std::string get_lock_key() const { return tags_[0] + "login"; }
  [[nodiscard]] std::string get_fence_key() const { return tags_[0] + "fence"; }
  [[nodiscard]] std::string get_player_key() const { return tags_[0] + "player"; }
  std::string make_order_key(std::size_t shard) {
    return tags_[shard] + "order:" + std::to_string(++order_count_);
  }

  [[nodiscard]] Request make_login(std::string_view token,
                                   std::chrono::milliseconds time_to_live) const {
    return Request()
        .require_no_record(get_lock_key())
        .set_field(get_lock_key(), "owner", token)
        .set_expiry(get_lock_key(), time_to_live)
        .set_field(get_fence_key(), "token", token);
  }
  [[nodiscard]] Request make_guarded_request(Consistency consistency) const {
    return Request(consistency).require_equal(get_fence_key(), "token", "first");
  }
  Request add_purchase(Request request, std::size_t key_shard) {
    return request.increment_field(get_player_key(), "coins", -1)
        .set_idempotency_key(make_order_key(key_shard));
  }

  // The requests span several lifetimes of an anchor (X9). Only the first may take longer.
  void expect_one_round_trip(const std::function<Request()>& make_request) {
    for (int index = 0; index < 20; ++index) {
      const PendingReply reply = submit_request(session_, make_request());
      run_for(round_trip * 12 / 10);
      EXPECT_TRUE(index == 0 || reply->has_value()) << "index=" << index;
      EXPECT_EQ(wait_for_reply(reply).status.message, "");
      run_for(500ms);
    }
  }

  std::vector<std::string> tags_;
  TestSession session_;
  int order_count_ = 0;
};

TEST_F(RoundTripScenario, KeyedPurchaseWithTag) {
  expect_one_round_trip([&] { return add_purchase(Request(), 0); });
}

TEST_F(RoundTripScenario, KeyedPurchaseWithoutTag) {
  expect_one_round_trip([&] { return add_purchase(Request(), 1); });
}

TEST_F(RoundTripScenario, KeyedTradeAcrossShards) {
  expect_one_round_trip(
      [&] { return add_purchase(Request().increment_field(tags_[1] + "seller", "coins", 1), 2); });
}

TEST_F(RoundTripScenario, GuardedPurchase) {
  expect_one_round_trip([&] { return add_purchase(make_guarded_request(Consistency::Strong), 0); });
}

TEST_F(RoundTripScenario, GuardedMove) {
  expect_one_round_trip([&] {
    return make_guarded_request(Consistency::Causal).set_field(get_player_key(), "position", "1");
  });
}

TEST_F(RoundTripScenario, CausalReadOfRecordWithDeadline) {
  expect_one_round_trip(
      [&] { return Request(Consistency::Causal).get_field(get_lock_key(), "owner"); });
}

TEST_F(RoundTripScenario, CausalWriteOfRecordWithDeadline) {
  expect_one_round_trip(
      [&] { return Request(Consistency::Causal).set_field(get_lock_key(), "zone", "1"); });
}

TEST_F(RoundTripScenario, CausalRenewal) {
  expect_one_round_trip(
      [&] { return make_guarded_request(Consistency::Causal).set_expiry(get_lock_key(), 60s); });
}

// The witnesses have recorded the purchase before the takeover, and its leader never gets it.
TEST_F(RoundTripScenario, ReplaysNoGuardedPurchaseAfterTakeover) {
  const FilterId filter = filter_messages<ClientRequest>(
      FilterAction::Drop, [&](const Envelope& envelope, const ClientRequest& request) {
        return envelope.source == &session_.get_host() && request.kind == RequestKind::StrongWrite;
      });
  SimulatedClient* const client = open_session().client;
  const TestSession second{client, client->open_unrecorded_session()};
  ASSERT_TRUE(execute_request(second, Request().delete_record(get_lock_key())).is_ok());
  const PendingReply purchase = submit_request(
      session_, add_purchase(make_guarded_request(Consistency::Strong), 0).set_timeout(15s));
  wait_for_witness_records(get_followers(), 1);
  ASSERT_TRUE(execute_request(second, make_login("second", 1h)).is_ok());
  wait_for_leader().stop_process(Failure::ProcessCrash);
  get_network().remove_filter(filter);

  EXPECT_EQ(wait_for_reply(purchase).status.code, ErrorCode::ConditionFailed);
  EXPECT_EQ(
      execute_request(second, Request().get_field(get_player_key(), "coins")).results.at(0).value,
      std::nullopt);
}

}  // namespace
}  // namespace tandemkv::simulator
