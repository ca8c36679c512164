#include "simulator/environment/frame_description.h"
#include "simulator/request_generator.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class DeposedLeaderScenario : public ScenarioTest {
 protected:
  std::shared_ptr<const int> count_requests(const SimulatedNode& node, RequestKind kind) {
    return count_messages<ClientRequest>(
        [&node, kind](const Envelope& envelope, const ClientRequest& request) {
          return envelope.destination == &node.get_host() && request.kind == kind;
        });
  }

  void expect_failure(const TestSession& session, Request request) {
    const Reply reply = execute_request(session, request.set_timeout(500ms));
    EXPECT_FALSE(reply.is_ok()) << describe_reply(reply);
  }

  // Makes a client that cannot reach the deposed leader write through the new one.
  TestSession open_distant_session(const SimulatedNode& deposed_leader) {
    SimulatedClient& client = cluster_->create_client({.default_timeout = 10s});
    get_network().block_both_routes(client.get_host(), deposed_leader.get_host());
    return {&client, client.open_session()};
  }
};

TEST_F(DeposedLeaderScenario, AnswersNoStrongRequestWithMinority) {
  start_cluster();
  write_value("owner", "old");
  const TestSession session = open_session();
  const auto followers = get_followers();
  for (std::size_t index = 1; index < followers.size(); ++index) {
    get_network().block_both_routes(followers[index]->get_host(), session.get_host());
    get_network().block_both_routes(followers[index]->get_host(), followers[0]->get_host());
  }
  const SimulatedNode& old_leader = depose_leader();
  ASSERT_TRUE(
      execute_request(open_distant_session(old_leader), make_set(Strong, "owner", "new")).is_ok());
  const auto read_count = count_requests(old_leader, RequestKind::StrongRead);
  const auto write_count = count_requests(old_leader, RequestKind::StrongWrite);

  expect_failure(session, make_get(Strong, "owner"));
  expect_failure(session, make_set(Strong, "owner", "stale"));
  EXPECT_TRUE(*read_count > 0 && *write_count > 0 && old_leader.is_serving(first_shard));
}

TEST_F(DeposedLeaderScenario, GivesNoStaleAnswerToSessionThatFollowsNewLeader) {
  options_.shard_count = 2;
  start_cluster();
  write_value("cause", "old", first_shard);
  const TestSession reader = open_session();
  freeze_route(reader, first_shard);
  const SimulatedNode& old_leader = depose_leader(first_shard);
  ASSERT_NE(&old_leader, &wait_for_leader(second_shard));
  const TestSession writer = open_distant_session(old_leader);
  ASSERT_TRUE(execute_request(writer, make_set(Causal, "cause", "new", first_shard)).is_ok());
  ASSERT_TRUE(execute_request(writer, make_set(Causal, "effect", "new", second_shard)).is_ok());
  run_for(20ms);
  ASSERT_EQ(execute_request(reader, make_get(Causal, "effect", second_shard)).results.at(0).value,
            "new");
  const auto read_count = count_requests(old_leader, RequestKind::CausalRead);

  expect_failure(reader, make_get(Causal, "cause", first_shard));
  EXPECT_TRUE(*read_count > 0 && old_leader.is_serving(first_shard));
}

TEST_F(DeposedLeaderScenario, IgnoresDuplicatedAndDelayedProbeAnswers) {
  start_cluster();
  write_value("owner", "old");
  const TestSession reader = open_session();
  const auto answers = std::make_shared<std::vector<std::pair<ConnectionId, std::string>>>();
  const FilterId recorder = filter_messages<ClientReply>(
      FilterAction::Drop, [=](const Envelope& envelope, const ClientReply& reply) {
        if (reply.kind == ReplyKind::ProbeAnswer) {
          answers->emplace_back(envelope.connection, envelope.payload);
        }
        return false;
      });
  ASSERT_TRUE(execute_request(reader, make_get(Strong, "owner")).is_ok());
  run_for(2ms);
  get_network().remove_filter(recorder);
  ASSERT_EQ(answers->size(), 4);
  freeze_route(reader);
  wait_for_leader().get_process().set_paused(true);
  SimulatedNode& old_leader = depose_leader();
  ASSERT_TRUE(
      execute_request(open_distant_session(old_leader), make_set(Strong, "owner", "new")).is_ok());

  const auto stale_reply_count =
      count_messages<ClientReply>([&](const Envelope& envelope, const ClientReply& reply) {
        return envelope.source == &old_leader.get_host() && reply.kind == ReplyKind::Executed;
      });
  const PendingReply reply = submit_request(reader, make_get(Strong, "owner").set_timeout(500ms));
  for (int round = 0; round < 3; ++round) {
    run_for(5ms);
    for (const auto& [connection, payload] : *answers) {
      get_network().inject_frame(connection, payload);
    }
    old_leader.get_process().set_paused(false);
  }
  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::Unavailable);
  EXPECT_GT(*stale_reply_count, 0);
}

TEST_F(DeposedLeaderScenario, IgnoresItsReplyAfterRetryInLaterTerm) {
  start_cluster();
  const TestSession session = open_session();
  const auto stall_replies = [&](const SimulatedNode& node) {
    return filter_messages<ClientReply>(
        FilterAction::Stall, [&node](const Envelope& envelope, const ClientReply& reply) {
          return envelope.source == &node.get_host() && reply.kind == ReplyKind::Executed;
        });
  };
  const FilterId old_reply_filter = stall_replies(wait_for_leader());
  const PendingReply reply = submit_request(session, make_set(Causal, "position", "moved"));
  depose_leader();
  const FilterId new_reply_filter = stall_replies(wait_for_leader());
  wait_until("the retry executes",
             [&] { return wait_for_leader().get_counters().causal_writes == 1; });
  get_network().remove_filter(old_reply_filter);
  run_for(10ms);
  get_network().remove_filter(new_reply_filter);

  ASSERT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_TRUE(execute_request(session, make_get(Strong, "position")).is_ok());
}

TEST_F(DeposedLeaderScenario, CannotRemoveMembersInIsolation) {
  options_.replica_count = 3;
  options_.spare_node_count = 2;
  start_cluster();
  SimulatedNode& old_leader = wait_for_leader();
  const View old_view = old_leader.get_raft_state(first_shard).get_committed_view();
  // The isolated leader still reaches the two spare nodes.
  old_leader.get_process().set_clock_rate(10);
  for (const SimulatedNode* follower : get_followers()) {
    get_network().block_both_routes(old_leader.get_host(), follower->get_host());
  }
  const TestSession writer = open_distant_session(old_leader);
  ASSERT_TRUE(execute_request(writer, make_set(Strong, "owner", "new")).is_ok());
  ASSERT_TRUE(old_leader.is_serving(first_shard));
  cluster_->set_placement(first_shard, {old_leader.get_id(), NodeId{4}, NodeId{5}});
  old_leader.set_cluster_map(cluster_->get_map());
  const RaftState& state = old_leader.get_raft_state(first_shard);
  wait_until("the leader proposes a view", [&] { return state.has_pending_view(); });
  run_for(10s);

  EXPECT_EQ(state.get_committed_view().position, old_view.position);
  get_network().end_faults();
  EXPECT_EQ(read_value("owner"), "new");
}

TEST_F(DeposedLeaderScenario, DoesNotCountProbesOfRemovedMembers) {
  options_.replica_count = 3;
  options_.spare_node_count = 2;
  start_cluster();
  write_value("owner", "old");
  const TestSession reader = open_session();
  freeze_route(reader);
  filter_messages<ShardSignal>(FilterAction::Drop, [](const Envelope&, const ShardSignal& signal) {
    return signal.kind == SignalKind::Retire;
  });
  const auto removed_nodes = get_followers();
  replace_node(*removed_nodes[0], cluster_->get_node(NodeId{4}));
  replace_node(*removed_nodes[1], cluster_->get_node(NodeId{5}));
  const Term old_term = wait_for_leader().get_raft_state(first_shard).get_hard_state().term;
  for (const SimulatedNode* removed_node : removed_nodes) {
    get_network().block_both_routes(removed_node->get_host(),
                                    cluster_->get_node(NodeId{4}).get_host());
    get_network().block_both_routes(removed_node->get_host(),
                                    cluster_->get_node(NodeId{5}).get_host());
  }
  const SimulatedNode& old_leader = depose_leader();
  ASSERT_TRUE(
      execute_request(open_distant_session(old_leader), make_set(Strong, "owner", "new")).is_ok());
  const auto answer_count = count_messages<ClientReply>([=](const Envelope&, const auto& reply) {
    return reply.kind == ReplyKind::ProbeAnswer && reply.term == old_term;
  });

  expect_failure(reader, make_get(Strong, "owner"));
  EXPECT_TRUE(*answer_count >= 2 && old_leader.is_serving(first_shard));
}

// The parameter says whether the first shard is the decider, or the transaction is parallel.
class DeposedParticipantScenario : public DeposedLeaderScenario,
                                   public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(EachForm, DeposedParticipantScenario, testing::Bool());

TEST_P(DeposedParticipantScenario, DoesNotExposeValueFromBeforeDiscardedTrade) {
  options_.shard_count = 2;
  options_.settings.lock_timeout = 100ms;
  start_cluster();
  write_value("item", "before", second_shard);
  const TestSession trader = open_session();
  const TestSession reader = open_session();
  freeze_route(reader, second_shard);
  SimulatedNode& old_leader = wait_for_leader(second_shard);
  const SimulatedNode& decider = wait_for_leader(first_shard);
  ASSERT_NE(&old_leader, &decider);
  filter_requests(FilterAction::Drop, RequestKind::CommitTransaction, &old_leader);
  ASSERT_TRUE(execute_request(trader, make_set(Strong, "item", "after", first_shard)
                                          .set_field(get_key(second_shard), "item", "after")
                                          .set_decider(GetParam() ? get_key() : ""))
                  .is_ok());
  const ControlState& decider_state = decider.get_state(first_shard).get_committed();
  wait_until("the result is kept", [&] { return decider_state.list_kept_results().size() == 1; });
  wait_until("the lock is committed", [&] {
    return !old_leader.get_state(second_shard).get_committed().get_locks().is_empty();
  });
  depose_leader(second_shard);
  wait_until("the result is discarded", [&] { return decider_state.list_kept_results().empty(); });
  ASSERT_TRUE(execute_request(trader, make_set(Strong, "watermark", "passed")).is_ok());
  run_for(10ms);

  const auto verdict_count =
      count_messages<ClientReply>([&](const Envelope& envelope, const ClientReply& reply) {
        return envelope.destination == &old_leader.get_host() && reply.kind == ReplyKind::Forgotten;
      });
  old_leader.get_process().set_clock_rate(100);
  wait_until("the deposed leader's lock times out", [&] { return *verdict_count > 0; });
  old_leader.get_process().set_clock_rate(0);
  run_for(5ms);
  // The write puts the reader's snapshot after any decision in the deposed leader's log.
  const std::string other_key = make_shard_key("other", second_shard, options_.shard_count);
  ASSERT_TRUE(execute_request(reader, Request(Causal).set_field(other_key, "other", "1")).is_ok());
  expect_failure(reader, make_get(Causal, "item", second_shard));
  EXPECT_TRUE(old_leader.is_serving(second_shard));
}

}  // namespace
}  // namespace tandemkv::simulator
