// States that separate one rule of elections or commits from its mutation.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class ElectionRuleScenario : public ScenarioTest {
 protected:
  // Loses the Appends to node, and delivers payload instead of each.
  void replace_appends(const SimulatedNode& node, const std::string& payload) {
    filter_messages<Append>(
        FilterAction::Drop, [&node, payload, this](const Envelope& envelope, const Append& append) {
          const bool is_replaced =
              envelope.destination == &node.get_host() && append.shard == first_shard;
          if (is_replaced) {
            get_network().inject_frame(envelope.connection, payload);
          }
          return is_replaced;
        });
  }

  static std::string encode_payload(const auto& message) {
    return static_cast<char>(message.type) + encode_to_string(message);
  }

  // An Append without entries that node accepts in its present state.
  static Append make_matching_append(const SimulatedNode& node) {
    const RaftState& state = node.get_raft_state(first_shard);
    return {.shard = first_shard,
            .term = state.get_hard_state().term,
            .commit_index = state.get_commit_index(),
            .view_index = state.get_last_view().position.index,
            .run = {.previous = state.get_log().get_last_position()}};
  }
};

// N6: the client knows a leader of a later history from the same copy of the disks.
TEST_F(ElectionRuleScenario, ClientReportsRollbackIfItsTermHadOtherLeader) {
  start_cluster();
  rewrite_messages<ShardInfo>([](ShardInfo& info) {
    for (TermLeader& leader : info.recent_leaders) {
      leader.boot_id = get_successor(leader.boot_id);
    }
    return true;
  });
  const TestSession session = open_session();
  ASSERT_TRUE(execute_request(session, make_set(Consistency::Strong, "owner", "a")).is_ok());
  get_network().end_faults();
  wait_for_leader().stop_process(Failure::ProcessCrash);

  EXPECT_EQ(execute_request(session, make_get(Consistency::Strong, "owner")).status.code,
            ErrorCode::InvalidArgument);
}

// N6: on a copy of the disks, the election for the client's term has failed.
TEST_F(ElectionRuleScenario, ClientReportsRollbackIfLogOmitsItsTerm) {
  options_.settings.leader_return_delay = 1min;
  start_cluster();
  const auto crash_leader = [&] {
    SimulatedNode& leader = wait_for_leader();
    leader.stop_process(Failure::ProcessCrash);
    wait_for_leader();
    run_for(1s);
  };
  crash_leader();
  const TestSession session = open_session();
  ASSERT_TRUE(execute_request(session, make_set(Consistency::Strong, "owner", "a")).is_ok());
  const Term term = wait_for_leader().find_replica(first_shard)->get_term();
  rewrite_messages<ShardInfo>([term](ShardInfo& info) {
    return std::erase_if(info.recent_leaders,
                         [&](const TermLeader& leader) { return leader.term == term; }) > 0;
  });
  crash_leader();

  EXPECT_EQ(execute_request(session, make_get(Consistency::Strong, "owner")).status.code,
            ErrorCode::InvalidArgument);
}

// N6: as above, but no ShardInfo has told the client that its term has committed.
TEST_F(ElectionRuleScenario, ClientReportsRollbackIfLogOmitsTermOfItsReplies) {
  options_.settings.leader_return_delay = 1min;
  start_cluster();
  const auto crash_leader = [&] {
    wait_for_leader().stop_process(Failure::ProcessCrash);
    wait_for_leader();
    run_for(1s);
  };
  crash_leader();
  const Term term = wait_for_leader().find_replica(first_shard)->get_term();
  rewrite_messages<ShardInfo>([term](ShardInfo& info) {
    if (info.logged_term == term) {
      info.logged_term = Term::None;
      return true;
    }
    return info.logged_term > term &&
           std::erase_if(info.recent_leaders,
                         [&](const TermLeader& leader) { return leader.term == term; }) > 0;
  });
  const TestSession session = open_session();
  ASSERT_TRUE(execute_request(session, make_set(Consistency::Strong, "owner", "a")).is_ok());
  crash_leader();

  EXPECT_EQ(execute_request(session, make_get(Consistency::Strong, "owner")).status.code,
            ErrorCode::InvalidArgument);
}

// N6: the tokens of other histories name another leader, or a term that the shard has not reached.
TEST_F(ElectionRuleScenario, SessionFailsUnlessClusterHasTermOfItsToken) {
  start_cluster();
  const TestSession session = open_session();
  ASSERT_TRUE(execute_request(session, make_set(Consistency::Strong, "owner", "a")).is_ok());
  std::optional<SessionToken> token;
  session.client->submit_export(session.id, [&](auto exported) { token = exported; });
  wait_until("the session has a token", [&] { return token.has_value(); });
  wait_for_leader().stop_process(Failure::ProcessCrash);
  wait_for_leader();
  SimulatedClient& client = cluster_->create_client({});
  const auto read_with = [&](const ServedTerm& served) {
    SessionToken copy = *token;
    copy.contents.served_term = served;
    return execute_request({&client, client.import_session(copy)},
                           make_get(Consistency::Causal, "owner"))
        .status.code;
  };
  const auto [shard, term, boot_id] = token->contents.served_term;

  EXPECT_EQ(read_with({shard, term, get_successor(boot_id)}), ErrorCode::InvalidArgument);
  EXPECT_EQ(read_with({shard, Term{1000}, boot_id}), ErrorCode::Unavailable);
  EXPECT_EQ(read_with({shard, term, boot_id}), ErrorCode::Ok);
}

// N6: the client knows a view that never committed, and the next leader's replay is slow.
TEST_F(ElectionRuleScenario, ClientReportsNoRollbackBeforeFirstViewOfLaterTerm) {
  options_.settings.leader_return_delay = 1min;
  start_cluster();
  const TestSession session = open_session();
  SimulatedNode& first = wait_for_leader();
  SimulatedNode& second = *get_followers()[0];
  SimulatedNode& third = *get_followers()[1];
  // The replay must read the record from the store.
  write_value("coins", "1");
  const std::uint64_t checkpoint_count = third.get_counters().checkpoints;
  third.request_checkpoint();
  wait_until("a checkpoint ends",
             [&] { return third.get_counters().checkpoints > checkpoint_count; });
  third.stop_process(Failure::ProcessCrash);
  third.start_process();
  run_for(1s);
  const Position first_view = first.get_raft_state(first_shard).get_last_view().position;
  const auto old_disk = second.get_storage().copy_disk();
  complete_unlogged_write(make_claim("replayed"));
  restrict_elections(&second);
  first.stop_process(Failure::ProcessCrash);
  const auto report_count = count_messages<ShardInfo>([&](const Envelope&, const ShardInfo& info) {
    return info.shard == first_shard && info.view > first_view;
  });
  const PendingReply reply =
      submit_request(session, make_get(Consistency::Strong, "owner").set_timeout(30s));
  wait_until("the client gets the uncommitted view", [&] { return *report_count > 0; });
  run_for(10ms);
  second.stop_process(Failure::PowerLoss);
  second.get_storage().restore_disk(*old_disk);
  get_network().end_faults();
  restrict_elections(&third);
  first.start_process();
  third.get_storage().set_extra_latency(DiskOperation::Read, 1min);
  second.start_process();
  wait_until("the third node leads", [&] { return third.is_leader(first_shard); });
  run_for(20s);
  ASSERT_EQ(third.get_raft_state(first_shard).get_last_view().position, first_view);
  third.get_storage().clear_extra_latencies();

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_TRUE(execute_request(session, make_get(Consistency::Strong, "owner")).is_ok());
}

TEST_F(ElectionRuleScenario, DoesNotCommitEntryOfEarlierTermByCountingReplicas) {
  options_.replica_count = 3;
  start_cluster();
  const TestSession session = open_session(false);
  SimulatedNode& first = wait_for_leader();
  SimulatedNode& voter = *get_followers()[0];
  SimulatedNode& second = *get_followers()[1];
  const LogIndex index = first.get_raft_state(first_shard).get_log().get_last_index() + 1;
  const Term first_term = first.get_raft_state(first_shard).get_hard_state().term;
  const auto elect_node = [&](SimulatedNode& node) {
    const FilterId filter = restrict_elections(&node);
    node.start_process();
    wait_until("the node wins", [&] { return node.is_leader(first_shard); });
    get_network().remove_filter(filter);
  };
  const FilterId append_filter = drop_appends();
  submit_request(session, make_claim("overwritten"));
  run_for(10ms);
  session.client->crash_process(Failure::ProcessCrash);
  first.stop_process(Failure::ProcessCrash);
  elect_node(second);
  run_for(10ms);
  second.stop_process(Failure::ProcessCrash);
  elect_node(first);
  get_network().remove_filter(append_filter);
  filter_messages<Append>(FilterAction::Drop, [=](const Envelope&, const Append& append) {
    return append.shard == first_shard && append.run.term > first_term;
  });
  wait_until("a majority holds the entry", [&] {
    return voter.get_raft_state(first_shard).get_log().has_position({first_term, index});
  });
  run_for(10ms);
  first.stop_process(Failure::ProcessCrash);
  get_network().end_faults();
  elect_node(second);

  EXPECT_EQ(read_value("owner"), "absent");
}

TEST_F(ElectionRuleScenario, DoesNotVoteTwiceForOneNodeWithTwoBootIds) {
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& candidate = *get_followers().front();
  const auto image = candidate.get_storage().copy_disk();
  const Append append = make_matching_append(candidate);
  // The leader stays in its term. A transfer skips the pre-vote, which would reveal the next term.
  get_network().add_filter([&leader, &candidate, append, this](const Envelope& envelope) {
    const MessageType type = envelope.get_type();
    const bool is_lost = (envelope.destination == &leader.get_host() && type > Heartbeat::type) ||
                         (envelope.source == &candidate.get_host() && type == Append::type);
    if (type == Heartbeat::type && envelope.source == &leader.get_host() &&
        envelope.destination == &candidate.get_host()) {
      const ShardSignal signal{first_shard, append.term, SignalKind::Campaign};
      get_network().inject_frame(envelope.connection, encode_payload(append));
      get_network().inject_frame(envelope.connection, encode_payload(signal));
    }
    return is_lost ? FilterAction::Drop : FilterAction::Deliver;
  });
  restrict_elections(&candidate);
  wait_until("the candidate wins", [&] { return candidate.is_leader(first_shard); });
  const Term term = candidate.get_raft_state(first_shard).get_hard_state().term;
  candidate.stop_process(Failure::PowerLoss);
  candidate.get_storage().restore_disk(*image);
  filter_messages<VoteRequest>(FilterAction::Drop, [](const Envelope&, const VoteRequest& request) {
    return request.is_pre_vote;
  });
  const FilterId vote_filter = filter_messages<VoteRequest>(
      FilterAction::Stall, [](const Envelope&, const VoteRequest&) { return true; });
  const auto reply_count = count_messages<VoteReply>([=](const Envelope&, const VoteReply& reply) {
    return reply.shard == first_shard && reply.term == term;
  });
  candidate.start_process();
  run_for(200ms);  // Until the voters have links on which to answer.
  get_network().remove_filter(vote_filter);
  wait_until("three voters answer", [&] { return *reply_count >= 3; });
  run_for(5ms);

  EXPECT_FALSE(candidate.is_leader(first_shard));
}

TEST_F(ElectionRuleScenario, DoesNotVerifyOldDiskByDelayedAppend) {
  options_.replica_count = 3;
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  const auto followers = get_followers();
  const auto image = followers[0]->get_storage().copy_disk();
  const Append delayed_append = make_matching_append(*followers[0]);
  drop_appends(first_shard, {followers[1]});
  write_value("owner", "committed");
  followers[0]->stop_process(Failure::PowerLoss);
  followers[0]->get_storage().restore_disk(*image);
  replace_appends(*followers[0], encode_payload(delayed_append));
  followers[0]->start_process();
  wait_until("the delayed Append arrives", [&] {
    return followers[0]->find_replica(first_shard)->get_raft_state().get_leader_node() ==
           leader.get_id();
  });
  leader.stop_process(Failure::ProcessCrash);
  get_network().end_faults();
  run_for(3s);
  leader.start_process();

  EXPECT_EQ(read_value("owner"), "committed");
}

TEST_F(ElectionRuleScenario, DoesNotCountTwoDisksThatAreKnownToBeOld) {
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  const auto followers = get_followers();
  const std::array images = {followers[0]->get_storage().copy_disk(),
                             followers[1]->get_storage().copy_disk()};
  drop_appends(first_shard, {followers[2], followers[3]});
  write_value("owner", "committed");
  leader.stop_process(Failure::ProcessCrash);
  for (std::size_t index = 0; index < images.size(); ++index) {
    followers[index]->stop_process(Failure::ProcessCrash);
    followers[index]->get_storage().restore_disk(*images.at(index));
    followers[index]->start_process();
  }
  get_network().end_faults();
  run_for(3s);
  leader.start_process();

  EXPECT_EQ(read_value("owner"), "committed");
}

TEST_F(ElectionRuleScenario, ElectsLearnerWhoseLogBlocksEveryVoter) {
  options_.spare_node_count = 1;
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  const auto followers = get_followers();
  SimulatedNode& learner = cluster_->get_node(NodeId{6});
  const RaftState& state = leader.get_raft_state(first_shard);
  // Only the leader logs the promotion of the learner.
  filter_messages<Append>(FilterAction::Drop, [&](const Envelope& envelope, const Append& append) {
    return envelope.source == &leader.get_host() && append.shard == first_shard &&
           leader.is_running() &&
           leader.get_raft_state(first_shard).get_last_view().has_voter(NodeId{6});
  });
  std::vector<NodeId> placement = cluster_->get_map().placement.front();
  placement.back() = learner.get_id();
  cluster_->set_placement(first_shard, placement);
  leader.set_cluster_map(cluster_->get_map());
  wait_until("the promotion is logged", [&] { return state.get_last_view().has_voter(NodeId{6}); });
  run_for(10ms);
  leader.stop_process(Failure::ProcessCrash);
  // Only the learner gets the next leader's view.
  drop_appends(first_shard, followers);
  restrict_elections(followers[0]);
  wait_until("the learner's log is the latest", [&] {
    return learner.get_raft_state(first_shard).has_pending_view() &&
           followers[0]->is_leader(first_shard);
  });
  followers[0]->stop_process(Failure::ProcessCrash);
  followers[1]->stop_process(Failure::ProcessCrash);
  run_for(10ms);
  get_network().end_faults();
  leader.start_process();

  EXPECT_EQ(read_value("owner"), "absent");
  EXPECT_GT(learner.get_counters().won_elections, 0);
}

TEST_F(ElectionRuleScenario, IgnoresMissingEntriesOfEarlierTerm) {
  start_cluster();
  SimulatedNode& old_leader = wait_for_leader();
  const Log& log = old_leader.get_raft_state(first_shard).get_log();
  const Position last_entry = log.get_last_position();
  const TestSession session = open_session();
  const FilterId filter = drop_appends();
  ASSERT_TRUE(execute_request(session, make_set(Consistency::Causal, "owner", "lost")).is_ok());
  const std::string entries = encode_to_string(log.get_entry(last_entry.index + 1));
  old_leader.stop_process(Failure::ProcessCrash);
  get_network().remove_filter(filter);
  SimulatedNode& follower = *get_followers().back();
  const RaftState& state = follower.get_raft_state(first_shard);
  replace_appends(follower, encode_payload(MissingEntries{first_shard,
                                                          {last_entry, last_entry.term, entries}}));
  ASSERT_EQ(state.get_commit_index(), last_entry.index);
  ASSERT_EQ(state.get_log().get_last_position().term, state.get_term());

  run_for(1s);
  EXPECT_EQ(state.get_log().get_last_position().term, state.get_term());
}

// A full interface queue delays packets by a second, and TCP then backs off for several.
TEST_F(ElectionRuleScenario, KeepsLeaderThroughMinutesOfDelaysAndRetransmissions) {
  start_cluster();
  const SimulatedNode& leader = wait_for_leader();
  const Term term = leader.get_raft_state(first_shard).get_term();
  for (const Duration delay : {300ms, 600ms, 900ms}) {
    for (const SimulatedNode* follower : get_followers()) {
      get_network().delay_route(leader.get_host(), follower->get_host(), delay);
    }
    run_for(1s);
  }
  for (int count = 0; count < 12; ++count) {
    const FilterId stall = get_network().add_filter([&](const Envelope& envelope) {
      return envelope.source == &leader.get_host() ? FilterAction::Stall : FilterAction::Deliver;
    });
    run_for(7s);
    get_network().remove_filter(stall);
    run_for(3s);
  }

  EXPECT_TRUE(leader.is_serving(first_shard));
  EXPECT_EQ(leader.get_raft_state(first_shard).get_term(), term);
}

TEST_F(ElectionRuleScenario, KeepsLeaderIfLastingCongestionReturnsAfterLull) {
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  const Term term = leader.get_raft_state(first_shard).get_hard_state().term;
  const std::vector<SimulatedNode*> followers = get_followers();
  for (const auto& [delay, duration] :
       {std::pair(300ms, 5s), {0ms, 10s}, {3000ms, 5s}, {0ms, 20s}}) {
    for (const SimulatedNode* follower : followers) {
      get_network().delay_route(leader.get_host(), follower->get_host(), delay);
    }
    run_for(duration);
    ASSERT_EQ(leader.get_raft_state(first_shard).get_hard_state().term, term);
  }

  leader.get_process().set_paused(true);
  run_for(2s);
  EXPECT_TRUE(std::ranges::any_of(
      followers, [](const SimulatedNode* node) { return node->is_serving(first_shard); }));
}

TEST_F(ElectionRuleScenario, KeepsLeaderIfBriefSevereCongestionReturnsAfterLull) {
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  const Term term = leader.get_raft_state(first_shard).get_hard_state().term;
  const std::vector<SimulatedNode*> followers = get_followers();
  for (const auto& [delay, duration] :
       {std::pair(200ms, 400ms), {700ms, 1200ms}, {0ms, 5000ms}, {3000ms, 5000ms}}) {
    for (const SimulatedNode* follower : followers) {
      get_network().delay_route(leader.get_host(), follower->get_host(), delay);
    }
    run_for(duration);
    ASSERT_EQ(leader.get_raft_state(first_shard).get_hard_state().term, term);
  }
}

// A node that is paused repeatedly sends one late heartbeat between its pauses.
TEST_F(ElectionRuleScenario, LateHeartbeatsBetweenPausesLeaveNoTimeoutExtension) {
  start_cluster();
  SimulatedNode& observer = wait_for_leader();
  SimulatedNode& sender = *get_followers().front();
  bool is_paused = false;
  bool is_heartbeat_allowed = false;
  filter_messages<Heartbeat>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
    return envelope.source == &sender.get_host() && envelope.destination == &observer.get_host() &&
           is_paused && !std::exchange(is_heartbeat_allowed, false);
  });
  const auto is_sender_alive = [&] {
    return std::ranges::count(observer.get_node().get_links().list_live_peers(), sender.get_id()) >
           0;
  };
  is_paused = true;
  get_network().delay_route(observer.get_host(), sender.get_host(), 1s);
  run_for(1500ms);
  for (int heartbeat_count = 0; heartbeat_count < 5; ++heartbeat_count) {
    is_heartbeat_allowed = true;
    run_for(1s);
    ASSERT_FALSE(is_heartbeat_allowed);
  }
  get_network().restore_routes();
  run_for(1500ms);
  is_paused = false;
  run_for(1s);
  ASSERT_TRUE(is_sender_alive());

  sender.get_process().set_paused(true);
  run_for(options_.settings.failure_timeout + 100ms);
  EXPECT_FALSE(is_sender_alive());
}

TEST_F(ElectionRuleScenario, KeepsLeaderOnCongestedLinksAndReplacesItOnIdleOnes) {
  start_cluster();
  const TestSession session = open_session();
  SimulatedNode& leader = wait_for_leader();
  const Term term = leader.get_raft_state(first_shard).get_hard_state().term;
  for (const SimulatedNode* follower : get_followers()) {
    get_network().delay_route(leader.get_host(), follower->get_host(), 200ms);
  }
  run_for(1s);
  const Request write = make_set(Consistency::Causal, "position", "1").set_timeout(200ms);
  EXPECT_TRUE(execute_request(session, write).is_ok());
  // As during the retransmission of a lost packet.
  const FilterId stall = get_network().add_filter([&](const Envelope& envelope) {
    return envelope.source == &leader.get_host() ? FilterAction::Stall : FilterAction::Deliver;
  });
  run_for(1s);
  get_network().remove_filter(stall);
  get_network().restore_routes();
  run_for(1s);
  EXPECT_EQ(leader.get_raft_state(first_shard).get_hard_state().term, term);
  EXPECT_TRUE(execute_request(session, write).is_ok());

  leader.get_process().set_paused(true);
  wait_until(
      "another leader serves", [&] { return cluster_->find_leader(first_shard) != &leader; },
      options_.settings.failure_timeout + 100ms);
}

TEST_F(ElectionRuleScenario, ServesCausalRequestsAfterLastingIncreaseOfLatency) {
  start_cluster();
  const TestSession session = open_session();
  for (const SimulatedNode* follower : get_followers()) {
    get_network().delay_route(wait_for_leader().get_host(), follower->get_host(), 200ms);
  }
  const Request read = make_get(Consistency::Causal, "position");
  run_for(29s);
  EXPECT_EQ(execute_request(session, read).status.code, ErrorCode::Ok);
  run_for(2s);
  EXPECT_EQ(execute_request(session, read).status.code, ErrorCode::Ok);
}

TEST_F(ElectionRuleScenario, KeepsLogOfLeaderThatResignedWithUnflushedEntry) {
  options_.replica_count = 3;
  options_.settings.batch_window = 1s;
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  const auto followers = get_followers();
  const TestSession session = open_session();
  ASSERT_TRUE(execute_request(session, make_set(Consistency::Causal, "first", "1")).is_ok());
  followers[0]->stop_process(Failure::ProcessCrash);
  followers[1]->stop_process(Failure::ProcessCrash);
  wait_until("the leader resigns", [&] { return !leader.is_leader(first_shard); });
  followers[0]->start_process();
  write_value("owner", "committed");
  followers[0]->stop_process(Failure::ProcessCrash);
  leader.stop_process(Failure::ProcessCrash);
  leader.start_process();
  followers[1]->start_process();

  EXPECT_EQ(read_value("owner"), "committed");
}

TEST_F(ElectionRuleScenario, ReplicatesUncommittedLogOfNewLeaderInFewRoundTrips) {
  constexpr int window_count = 64;
  constexpr Duration round_trip = 100ms;
  options_.replica_count = 3;
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  const auto followers = get_followers();
  const TestSession session = open_session();
  restrict_elections(&leader);
  const FilterId append_filter = drop_appends();
  const std::string value(16 * kibibyte, 'v');  // Too large to share a message.
  for (int index = 0; index < window_count; ++index) {
    ASSERT_TRUE(execute_request(session, make_set(Consistency::Causal, "save", value)).is_ok());
  }
  run_for(50ms);
  leader.stop_process(Failure::ProcessCrash);
  get_network().remove_filter(append_filter);
  for (const SimulatedNode* follower : followers) {
    get_network().delay_route(follower->get_host(), leader.get_host(), round_trip);
  }
  leader.start_process();
  wait_until("the leader is elected again", [&] { return leader.is_leader(first_shard); });

  EXPECT_TRUE(cluster_->wait_until([&] { return cluster_->find_leader(first_shard) != nullptr; },
                                   window_count / 8 * round_trip));
}

TEST_F(ElectionRuleScenario, ResumesWaitingRequestsOfNewLeaderInSeveralIterations) {
  constexpr std::size_t request_count = 2400;
  options_.settings.slice_cell_count = 128;
  start_cluster();
  const SimulatedNode& successor = *get_followers().front();
  std::vector<TestSession> sessions(request_count);
  SimulatedClient& client = *open_session().client;
  std::ranges::generate(sessions, [&] { return TestSession{&client, client.open_session()}; });
  restrict_elections(&successor);
  const FilterId append_filter = drop_appends();
  wait_for_leader().stop_process(Failure::ProcessCrash);
  wait_until("the successor is elected", [&] { return successor.is_leader(first_shard); });
  std::vector<PendingReply> replies(request_count);
  std::ranges::transform(sessions, replies.begin(), [&](const TestSession& session) {
    return submit_request(session, make_set(Consistency::Causal, "position", "3,4"));
  });
  run_for(300ms);
  get_network().remove_filter(append_filter);
  std::uint64_t write_count = 0;
  std::uint64_t max_iteration_write_count = 0;
  wait_until("all writes have run", [&] {
    const auto previous_count = std::exchange(write_count, successor.get_counters().causal_writes);
    max_iteration_write_count = std::max(max_iteration_write_count, write_count - previous_count);
    return write_count == request_count;
  });

  EXPECT_LT(max_iteration_write_count, request_count / 4);
  for (const PendingReply& reply : replies) {
    EXPECT_TRUE(wait_for_reply(reply).is_ok());
  }
}

// The parameters are the longest WAL write in ms, and the number of nodes that crash.
class SlowDiskScenario : public ScenarioTest,
                         public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(SlowDiskScenario, ElectsLeaderWithinAFewWalWrites) {
  const std::chrono::milliseconds max_latency(std::get<0>(GetParam()));
  start_cluster();
  std::vector<SimulatedNode*> nodes = get_followers();
  nodes.insert(nodes.begin(), &wait_for_leader());
  for (SimulatedNode* node : nodes) {
    node->set_disk_latency(max_latency);
  }
  for (int index = 0; index < std::get<1>(GetParam()); ++index) {
    nodes[index]->stop_process(Failure::ProcessCrash);
  }
  EXPECT_TRUE(cluster_->wait_until([&] { return cluster_->find_leader(first_shard) != nullptr; },
                                   12 * max_latency));
}

INSTANTIATE_TEST_SUITE_P(Latencies, SlowDiskScenario,
                         testing::Combine(testing::Values(300, 1000, 3000), testing::Values(1, 2)));

}  // namespace
}  // namespace tandemkv::simulator
