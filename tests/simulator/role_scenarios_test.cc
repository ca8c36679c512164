// CB12.

#include <gmock/gmock.h>

#include "tests/simulator/role_support.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using enum ShardRole;

class RoleScenario : public ScenarioTest {
 protected:
  RoleDetail make_detail(ShardRole role) { return {role, std::to_string(++change_count_)}; }
  Result<RoleState> wait_for_role(const PendingRole& reply) {
    wait_until("the change has a reply", [&] { return reply->has_value(); });
    return reply->value();
  }
  Result<RoleState> change_role(ShardRole role, const std::string& effects = {},
                                std::optional<RoleState> expected_state = {}) {
    return wait_for_role(submit_role_change(wait_for_leader(), first_shard, make_detail(role),
                                            effects, std::move(expected_state)));
  }
  void crash_leader() {
    SimulatedNode& leader = wait_for_leader();
    leader.stop_process(Failure::PowerLoss);
    run_for(1ms);
    get_network().end_faults();
    wait_for_leader();
    leader.start_process();
  }
  // No client reads this record, whose writes the history lacks.
  static std::string make_effect(std::string_view name, std::string_view value) {
    return encode_to_string(Effect{"copied", name, value});
  }

 private:
  int change_count_ = 0;
};

TEST_F(RoleScenario, OnlyPrimaryServesClientsAlsoAfterRestartOfAllNodes) {
  start_cluster();
  write_value("item", "sword");
  const TestSession session = open_session();
  for (const ShardRole role : {Standby, Fenced}) {
    ASSERT_TRUE(change_role(role).is_ok());
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.get_node().get_worker().request_checkpoint();
    }
    run_for(1s);
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.stop_process(Failure::ProcessCrash);
      node.start_process();
    }
    wait_for_leader();
    run_for(2s);
    for (const Consistency consistency : {Causal, Strong}) {
      for (const Request& request :
           {make_get(consistency, "item"), make_set(consistency, "item", "refused")}) {
        const Status status = execute_request(session, request).status;
        EXPECT_EQ(status.code, ErrorCode::Unavailable);
        EXPECT_THAT(status.message, testing::HasSubstr("not_primary"));
      }
    }
  }
  ASSERT_TRUE(change_role(Primary).is_ok());
  EXPECT_EQ(read_value("item"), "sword");
}

TEST_F(RoleScenario, DelayedChangeHasNoEffect) {
  start_cluster();
  const RoleState first_state = *change_role(Standby);
  const RoleState second_state = *change_role(Standby, make_effect("fcoins", "b2"), first_state);
  EXPECT_NE(second_state, first_state);
  EXPECT_EQ(*change_role(Standby, make_effect("fcoins", "b1"), first_state), second_state);
}

TEST_F(RoleScenario, RefusesMalformedEffectsAndThoseForPrimary) {
  options_.shard_count = 2;
  start_cluster();
  const std::string effect = encode_to_string(Effect{get_key(), "fitem", "bsword"});
  EXPECT_EQ(change_role(Standby, effect).get_status().code, ErrorCode::InvalidArgument);
  ASSERT_TRUE(change_role(Standby).is_ok());
  for (const std::string& effects :
       {effect.substr(0, effect.size() - 1), encode_to_string(Effect{"", "fitem", "b"}),
        encode_to_string(Effect{get_key(second_shard), "fitem", "b"}),
        encode_to_string(Effect{get_key(), "acoins", "1"}),
        encode_to_string(Effect{get_key(), "rlist", "\x80"})}) {
    EXPECT_EQ(change_role(Standby, effects).get_status().code, ErrorCode::InvalidArgument);
  }
}

TEST_F(RoleScenario, StandbyExpiresNothingUntilItsPromotion) {
  options_.settings.checkpoint_interval = 1s;
  start_cluster();
  ASSERT_TRUE(change_role(Standby).is_ok());
  ASSERT_TRUE(
      change_role(Standby, make_effect("d", "b1000") + make_effect("fname", "bAda")).is_ok());
  run_for(5s);
  EXPECT_EQ(wait_for_leader().get_counters().expired_records, 0);

  ASSERT_TRUE(change_role(Primary).is_ok());
  wait_until("the record expires",
             [&] { return wait_for_leader().get_counters().expired_records == 1; });
}

TEST_F(RoleScenario, ReplaySkipsWriteThatFollowsFence) {
  start_cluster();
  const TestSession session = open_session();
  filter_requests(FilterAction::Drop, RequestKind::StrongWrite);
  filter_messages<StaleRecord>(FilterAction::Drop,
                               [](const Envelope&, const auto&) { return true; });
  const PendingReply reply = submit_request(session, make_set(Strong, "item", "late"));
  wait_for_witness_records(get_followers(), 1);
  ASSERT_TRUE(change_role(Fenced).is_ok());
  crash_leader();

  EXPECT_FALSE(wait_for_reply(reply).is_ok());
  ASSERT_TRUE(change_role(Primary).is_ok());
  EXPECT_EQ(read_value("item"), "absent");
}

// The next leader is still a standby, and would not replay the write.
TEST_F(RoleScenario, PendingPromotionCompletesNoWriteAndGetsNoReply) {
  start_cluster();
  const TestSession session = open_session();
  ASSERT_TRUE(change_role(Standby).is_ok());
  drop_appends();
  const PendingRole promotion =
      submit_role_change(wait_for_leader(), first_shard, make_detail(Primary));
  run_for(1ms);
  const PendingReply reply = submit_request(session, make_set(Strong, "item", "early"));
  run_for(20ms);
  EXPECT_FALSE(promotion->has_value());
  crash_leader();

  EXPECT_FALSE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(wait_for_leader().get_state(first_shard).get_committed().get_role().role, Standby);
}

TEST_F(RoleScenario, ChildInheritsRoleAndParentRefusesItsEffects) {
  constexpr ShardId child_shard{2};
  start_cluster();
  const RoleState state = *change_role(Standby);
  SimulatedNode& leader = wait_for_leader();
  leader.get_process().post_event([&] {
    EXPECT_EQ(leader.find_replica(first_shard)->get_leader()->append_split(1).message, "");
  });
  EXPECT_EQ(*change_role(Standby, make_effect("fname", "bAda"), state),
            (RoleState{{0, 0}, state.detail}));
  EXPECT_EQ(wait_for_leader(child_shard).get_state(child_shard).get_committed().get_role(),
            state.detail);
}

}  // namespace
}  // namespace tandemkv::simulator
