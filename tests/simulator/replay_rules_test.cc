// States that separate one rule of the witnesses or of replay from its mutation.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class ReplayRuleScenario : public ScenarioTest {
 protected:
  // Leaves a claim in the given witnesses alone, from a client that then crashes.
  void submit_orphaned_claim(const TestSession& session,
                             const std::vector<SimulatedNode*>& witnesses) {
    const FilterId filter = filter_messages<ClientRequest>(
        FilterAction::Drop, [&](const Envelope& envelope, const ClientRequest& /*request*/) {
          return std::none_of(witnesses.begin(), witnesses.end(), [&](const SimulatedNode* node) {
            return envelope.destination == &node->get_host();
          });
        });
    submit_request(session, make_claim("orphaned"));
    run_for(5ms);
    session.client->crash_process(Failure::ProcessCrash);
    get_network().remove_filter(filter);
  }

  // Elects candidate, whose own vote comes first and those of late_voters last.
  void fail_over_to(SimulatedNode& candidate, const std::vector<SimulatedNode*>& late_voters) {
    wait_for_leader().stop_process(Failure::ProcessCrash);
    restrict_elections(nullptr);
    run_for(1ms);  // The leader's last Appends are lost too.
    get_network().end_faults();
    restrict_elections(&candidate);
    for (const SimulatedNode* voter : late_voters) {
      get_network().delay_route(voter->get_host(), candidate.get_host(), 3ms);
    }
    wait_for_leader();
  }
};

TEST_F(ReplayRuleScenario, SkipsRecordBelowReplayThreshold) {
  start_cluster();
  const auto followers = get_followers();
  submit_orphaned_claim(open_session(), {followers[3]});
  wait_for_witness_records({followers[3]}, 1);
  ASSERT_TRUE(complete_unlogged_write(make_claim("completed")).is_ok());
  fail_over_to(*followers[3], {});

  EXPECT_EQ(read_value("owner"), "completed");
}

TEST_F(ReplayRuleScenario, ReplaysRecordAtReplayThreshold) {
  start_cluster();
  const auto followers = get_followers();
  filter_requests(FilterAction::Drop, RequestKind::Witness, followers[3]);
  ASSERT_TRUE(complete_unlogged_write(make_claim("completed")).is_ok());
  followers[0]->stop_process(Failure::PowerLoss);
  fail_over_to(*followers[3], {});

  EXPECT_EQ(read_value("owner"), "completed");
}

TEST_F(ReplayRuleScenario, DoesNotCompleteWriteOnMajorityOfWitnesses) {
  start_cluster();
  const auto followers = get_followers();
  const TestSession session = open_session();
  filter_requests(FilterAction::Drop, RequestKind::Witness, followers[2]);
  filter_requests(FilterAction::Drop, RequestKind::Witness, followers[3]);
  drop_appends();
  const PendingReply reply = submit_request(session, make_claim("acknowledged"));
  wait_for_witness_records({followers[0], followers[1]}, 1);
  followers[0]->stop_process(Failure::ProcessCrash);
  fail_over_to(*followers[3], {});

  ASSERT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(read_value("owner"), "acknowledged");
}

TEST_F(ReplayRuleScenario, ReplaysRecordAfterLaterRecordOfSameClient) {
  start_cluster();
  const auto followers = get_followers();
  const TestSession session = open_session();
  drop_appends();
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::Witness, followers[3]);
  ASSERT_TRUE(execute_request(session, make_set(Strong, "first", "1")).used_fast_path);
  get_network().remove_filter(filter);
  ASSERT_TRUE(execute_request(session, make_set(Strong, "second", "2")).used_fast_path);
  wait_for_witness_records({followers[3]}, 1);
  // The second record's watermark passes the first, which must be replayed all the same.
  fail_over_to(*followers[3], {});

  EXPECT_EQ(read_value("first"), "1");
}

TEST_F(ReplayRuleScenario, RejectsRecordAtUnverifiedWitness) {
  start_cluster();
  write_value("other", "makes the commit of the view durable");
  write_value("other", "second");
  const auto followers = get_followers();
  const TestSession late_session = open_session();
  // Replay follows the order of the ids, so this client needs the older one.
  ASSERT_TRUE(execute_request(late_session, make_set(Strong, "other", "third")).is_ok());
  run_for(100ms);
  const auto image = followers[0]->get_storage().copy_disk();
  filter_requests(FilterAction::Drop, RequestKind::Witness, followers[3]);
  ASSERT_TRUE(complete_unlogged_write(make_claim("completed")).is_ok());
  get_network().end_faults();
  drop_appends();
  followers[0]->stop_process(Failure::PowerLoss);
  followers[0]->get_storage().restore_disk(*image);
  followers[0]->start_process();
  for (int count = 0; count < 3; ++count) {  // The client reconnects.
    execute_request(late_session, make_get(Strong, "other"));
    run_for(20ms);
  }
  const auto answer_count = count_messages<ClientReply>(
      [host = &followers[0]->get_host()](const Envelope& envelope, const ClientReply& reply) {
        return envelope.source == host && reply.trust == Trust::Unverified;
      });
  submit_orphaned_claim(late_session, {followers[0], followers[3]});
  ASSERT_EQ(*answer_count, 1);
  EXPECT_EQ(followers[0]->get_counters().witness_verdicts[to_integer(SlowReason::Unverified)], 1);
  fail_over_to(*followers[3], {followers[1], followers[2]});

  EXPECT_EQ(read_value("owner"), "completed");
}

TEST_F(ReplayRuleScenario, SkipsRecoveredRecordOfEarlierView) {
  options_.replica_count = 3;
  options_.settings.witness_report_delay = 10s;
  start_cluster();
  const auto followers = get_followers();
  submit_orphaned_claim(open_session(), {followers[0]});
  wait_for_witness_records({followers[0]}, 1);
  followers[1]->stop_process(Failure::PowerLoss);
  followers[1]->start_process();
  wait_for_witness_records({followers[0]}, 0);
  run_for(200ms);
  ASSERT_TRUE(complete_unlogged_write(make_claim("completed")).is_ok());
  // The WAL holds both records, and not the commit of the new view.
  followers[0]->stop_process(Failure::ProcessCrash);
  followers[0]->start_process();
  wait_for_witness_records({followers[0]}, 2);
  fail_over_to(*followers[0], {});

  EXPECT_EQ(read_value("owner"), "completed");
}

TEST_F(ReplayRuleScenario, RejectsRecordAfterVote) {
  start_cluster();
  const TestSession session = open_session();
  freeze_route(session);
  SimulatedNode& candidate = *get_followers().front();
  restrict_elections(&candidate);
  const FilterId append_filter = drop_appends();
  const SimulatedNode& old_leader = isolate_leader();
  wait_until("the candidate wins", [&] { return candidate.is_leader(first_shard); });
  const auto fast_reply_count = count_messages<ClientReply>(
      [](const Envelope&, const ClientReply& reply) { return reply.kind == ReplyKind::Fast; });
  const PendingReply reply = submit_request(session, make_claim("late").set_timeout(100ms));
  run_for(10ms);
  ASSERT_TRUE(*fast_reply_count == 1 && old_leader.is_serving(first_shard));
  get_network().remove_filter(append_filter);

  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::Indeterminate);
}

TEST_F(ReplayRuleScenario, DoesNotCompleteWriteThatLeadersWitnessRejected) {
  start_cluster();
  const TestSession first_session = open_session();
  const TestSession session = open_session();
  drop_appends();
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::Witness);
  submit_request(first_session, make_set(Strong, "owner", "first"));
  wait_for_witness_records({&wait_for_leader()}, 1);
  get_network().remove_filter(filter);
  const PendingReply reply = submit_request(session, make_set(Strong, "owner", "second"));
  wait_for_witness_records(get_followers(), 1);
  run_for(10ms);
  get_network().end_faults();

  EXPECT_FALSE(wait_for_reply(reply).used_fast_path);
}

TEST_F(ReplayRuleScenario, KeepsWriteWhoseClientsClockIsPastDeadline) {
  start_cluster();
  ASSERT_TRUE(
      execute_request(open_session(false), make_set(Strong, "other", "1").set_expiry(get_key(), 1h))
          .is_ok());
  const TestSession session = open_session();
  session.client->get_process().set_wall_clock_offset(2h);
  drop_appends();
  const PendingReply reply = submit_request(session, make_claim("acknowledged"));
  wait_for_witness_records(get_followers(), 1);
  fail_over_to(*get_followers().front(), {});

  ASSERT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(read_value("owner"), "acknowledged");
}

// The write is then ordered before the expiry, which is sound only if nobody has seen the expiry.
TEST_F(ReplayRuleScenario, ShowsNoPendingExpiryAndReplaysNoWriteBeforeIt) {
  start_cluster();
  const TestSession reader = open_session(false);
  const TestSession session = open_session();
  const TestSession strong_reader = open_session(false);
  ASSERT_TRUE(execute_request(reader, make_set(Strong, "owner", "old").set_expiry(get_key(), 200ms))
                  .is_ok());
  run_for(150ms);
  drop_appends();
  const FilterId filter = filter_requests(FilterAction::Stall, RequestKind::StrongWrite);
  const PendingReply reply = submit_request(session, make_claim("new"));
  wait_for_witness_records(get_followers(), 1);
  run_for(100ms);
  get_network().remove_filter(filter);
  const PendingReply causal_read = submit_request(reader, make_get(Causal, "owner"));
  const PendingReply strong_read = submit_request(strong_reader, make_get(Strong, "owner"));
  run_for(20ms);
  ASSERT_EQ(wait_for_leader().get_counters().expired_records, 1);
  EXPECT_FALSE(reply->has_value() || causal_read->has_value() || strong_read->has_value());
  fail_over_to(*get_followers().front(), {});

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 0);
  EXPECT_EQ(read_value("owner"), "new");
}

TEST_F(ReplayRuleScenario, PassesEpochOfReplayedRequestToItsReaders) {
  options_.shard_count = 2;
  options_.settings.confirm_epochs_ahead = false;
  start_cluster();
  SimulatedNode& first_leader = wait_for_leader(first_shard);
  // One election puts the second shard's epoch ahead of the first shard's.
  SimulatedNode& crashed_node = wait_for_leader(second_shard);
  crashed_node.stop_process(Failure::ProcessCrash);
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    if (&node != &crashed_node && &node != &first_leader) {
      const FilterId filter = restrict_elections(&node);
      write_value("cause", "old", second_shard);
      get_network().remove_filter(filter);
      break;
    }
  }
  crashed_node.start_process();
  run_for(500ms);
  const TestSession reader = open_session();
  const TestSession writer = open_session();
  freeze_route(reader, second_shard);
  const SimulatedNode& old_leader = depose_leader(second_shard);
  get_network().block_both_routes(writer.get_host(), old_leader.get_host());
  ASSERT_TRUE(execute_request(writer, make_set(Strong, "cause", "new", second_shard)).is_ok());
  submit_orphaned_claim(writer, get_followers(first_shard));
  first_leader.stop_process(Failure::ProcessCrash);
  ASSERT_EQ(execute_request(reader, make_get(Causal, "owner")).results.at(0).value, "orphaned");

  EXPECT_FALSE(
      execute_request(reader, make_get(Causal, "cause", second_shard).set_timeout(500ms)).is_ok());
  EXPECT_TRUE(old_leader.is_serving(second_shard));
}

}  // namespace
}  // namespace tandemkv::simulator
