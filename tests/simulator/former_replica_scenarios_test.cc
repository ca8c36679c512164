// V2, V8, V10, V13: old disks, former replicas and cancelled moves.

#include "simulator/storage/simulated_machine.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class FormerReplicaScenario : public ScenarioTest {
 protected:
  FormerReplicaScenario() {
    options_.replica_count = 3;
    options_.spare_node_count = 2;
    options_.has_admin_service = true;
  }

  SimulatedNode& get_node(std::uint32_t id) { return cluster_->get_node(NodeId{id}); }
  ShardId get_metadata_shard() { return cluster_->get_config().get_metadata_shard(); }

  void change_map(const MapChange& change) {
    SimulatedNode& node = wait_for_leader(get_metadata_shard());
    const std::uint64_t version = cluster_->get_map().version;
    node.submit_map_change(change);
    wait_until("the map has changed", [&] { return cluster_->get_map().version > version; });
  }

  void start_replacement(const SimulatedNode& source, std::uint32_t target_id) {
    change_map({.kind = MapChangeKind::DrainNode,
                .node = source.get_id(),
                .new_node = make_map_node(cluster_->get_config().nodes.at(target_id - 1))});
  }

  void replace_voter(const SimulatedNode& source, std::uint32_t target_id) {
    start_replacement(source, target_id);
    wait_until("the moves are complete",
               [&] { return count_replicas(cluster_->get_map(), source.get_id()) == 0; });
    run_for(2s);
  }

  // Replaces outdated_node, which must not notice, and emptied_node. Then stops the voters, and
  // restarts old_node on an old disk and emptied_node on an empty one.
  void restart_earlier_view(SimulatedNode& old_node, const DiskImage& old_disk,
                            SimulatedNode& emptied_node, const SimulatedNode& outdated_node) {
    replace_voter(outdated_node, 4);
    replace_voter(emptied_node, 5);
    write_value("owner", "new");
    for (SimulatedNode* node : {&old_node, &get_node(4), &get_node(5)}) {
      node->stop_process(Failure::PowerLoss);
    }
    old_node.get_storage().restore_disk(old_disk);
    // It must not get the new map from emptied_node.
    const FilterId filter = get_network().add_filter([&](const Envelope& envelope) {
      return envelope.source == &emptied_node.get_host() &&
                     envelope.destination == &old_node.get_host()
                 ? FilterAction::Drop
                 : FilterAction::Deliver;
    });
    old_node.start_process();
    run_for(2s);
    emptied_node.stop_process(Failure::PowerLoss);
    emptied_node.get_storage().wipe_disk();
    get_network().remove_filter(filter);
    emptied_node.start_process();
  }
};

TEST_F(FormerReplicaScenario, ElectsNoLeaderWithOldDiskAndEmptiedFormerVoter) {
  start_cluster();
  write_value("owner", "old");
  const auto old_disk = get_node(1).get_storage().copy_disk();
  get_node(3).stop_process(Failure::PowerLoss);
  restart_earlier_view(get_node(1), *old_disk, get_node(2), get_node(3));
  get_node(3).start_process();
  run_for(10s);
  ASSERT_TRUE(get_node(2).get_node().has_cluster());
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);

  get_node(4).start_process();
  get_node(5).start_process();
  wait_for_leader();  // H6: until then, a request fails at once.
  EXPECT_EQ(read_value("owner"), "new");
}

TEST_F(FormerReplicaScenario, DeposedLeaderCommitsNothingWithOldDiskAndEmptiedFormerVoter) {
  start_cluster();
  write_value("owner", "old");
  const std::vector<SimulatedNode*> followers = get_followers();
  const auto old_disk = followers[0]->get_storage().copy_disk();
  SimulatedNode& deposed_leader = wait_for_leader();
  RaftLeader& raft_leader = *deposed_leader.find_replica(first_shard)->get_raft_leader();
  const LogIndex commit_index = deposed_leader.get_raft_state(first_shard).get_commit_index();
  raft_leader.pause_writes(1h);  // Its next view then names both new boot ids.
  // With its links up, it does not resign.
  const FilterId filter = get_network().add_filter([&](const Envelope& envelope) {
    const bool is_lost =
        (envelope.source == &deposed_leader.get_host() ||
         envelope.destination == &deposed_leader.get_host()) &&
        (envelope.decode_message<Append>() || envelope.decode_message<VoteRequest>() ||
         envelope.decode_message<ClientRequest>() || envelope.decode_message<ShardInfo>());
    return is_lost ? FilterAction::Drop : FilterAction::Deliver;
  });
  wait_until("both shards have other leaders", [&] {
    return cluster_->find_leader(first_shard) != &deposed_leader &&
           cluster_->find_leader(get_metadata_shard()) != &deposed_leader;
  });
  restart_earlier_view(*followers[0], *old_disk, *followers[1], deposed_leader);
  run_for(2s);
  ASSERT_TRUE(deposed_leader.is_serving(first_shard));
  get_network().remove_filter(filter);
  raft_leader.pause_writes(0s);
  run_for(5s);
  ASSERT_GT(deposed_leader.get_raft_state(first_shard).get_log().get_last_index(), commit_index);

  EXPECT_EQ(deposed_leader.get_raft_state(first_shard).get_commit_index(), commit_index);
}

TEST_F(FormerReplicaScenario, OldCopyOfFormerVoterDoesNotLeadMovingShard) {
  options_.replica_count = 1;
  options_.settings.trust_disks_after_reboot = true;  // Or else V2 alone would stop it.
  start_cluster();
  write_value("owner", "old");
  const auto old_disk = get_node(1).get_storage().copy_disk();
  replace_voter(get_node(1), 2);
  write_value("owner", "new");
  get_node(3).stop_process(Failure::PowerLoss);
  start_replacement(get_node(2), 3);
  ASSERT_NE(cluster_->get_map().find_move(first_shard), nullptr);
  filter_messages<ShardSignal>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
    return envelope.destination == &get_node(1).get_host();
  });
  // As if its peers had restarted, and forgotten the end of its WAL (V4).
  filter_messages<WalEndNotice>(FilterAction::Drop,
                                [](const Envelope&, const auto&) { return true; });
  get_node(1).stop_process(Failure::PowerLoss);
  get_node(1).get_storage().restore_disk(*old_disk);
  get_node(1).start_process();
  run_for(5s);

  EXPECT_EQ(get_node(1).get_counters().won_elections, 0);
  EXPECT_EQ(read_value("owner"), "new");
}

// Its grant would help to exempt old disks of the candidate's view from their suspension (V8).
TEST_F(FormerReplicaScenario, RetiredReplicaSupportsNoCandidateThatHasMissedItsRemoval) {
  start_cluster();
  write_value("owner", "old");
  get_node(3).stop_process(Failure::ProcessCrash);
  replace_voter(get_node(1), 4);
  replace_voter(get_node(4), 5);
  write_value("owner", "new");
  wait_until("it has retired",
             [&] { return get_node(4).get_raft_state(first_shard).is_inactive(); });
  drop_appends(first_shard, {&get_node(4)});
  filter_messages<SnapshotChunk>(FilterAction::Drop, [](const Envelope&, const auto& chunk) {
    return chunk.shard == first_shard;
  });
  change_map({MapChangeKind::UndrainNode, NodeId{4}});
  change_map({MapChangeKind::DrainNode, NodeId{5}});
  wait_until("it is placed again",
             [&] { return !get_node(4).get_raft_state(first_shard).is_inactive(); });
  for (const std::uint32_t id : {1, 2, 5}) {
    get_node(id).stop_process(Failure::ProcessCrash);
  }
  const auto request_count =
      count_messages<VoteRequest>([&](const Envelope& envelope, const auto& request) {
        return envelope.destination == &get_node(4).get_host() && request.shard == first_shard &&
               request.is_eligible;
      });
  const auto grant_count = count_messages<VoteReply>([&](const Envelope&, const auto& reply) {
    return reply.shard == first_shard && reply.is_granted;
  });
  get_node(3).start_process();
  run_for(5s);

  EXPECT_GT(*request_count, 0);
  EXPECT_EQ(*grant_count, 0);
}

class FormerMachineScenario : public ScenarioTest {
 protected:
  // Rebuilds node on another machine, and commits a write on it and the leader only. Leaves both
  // stopped, and node with the disk and the marker of its first machine.
  void return_to_former_machine(SimulatedNode& node, SimulatedNode& outdated_node) {
    SimulatedNode& leader = wait_for_leader();
    node.stop_process(Failure::ProcessCrash);
    const auto disk = node.get_storage().copy_disk();
    const auto marker = node.get_storage().get_machine().marker;
    node.get_storage().lose_power();
    node.get_storage().wipe_disk();
    node.start_process();
    cluster_->check_convergence(20s);
    const FilterId filter = drop_appends(first_shard, {&outdated_node});
    write_value("owner", "new");
    leader.stop_process(Failure::ProcessCrash);
    node.stop_process(Failure::ProcessCrash);
    get_network().remove_filter(filter);
    node.get_storage().restore_disk(*disk);
    node.get_storage().get_machine().marker = marker;
  }

  // Moves node to another machine. The result starts it on its first machine again.
  std::function<void()> move_to_other_machine(SimulatedNode& node) {
    node.stop_process(Failure::ProcessCrash);
    const auto disk = node.get_storage().copy_disk();
    const auto marker = node.get_storage().get_machine().marker;
    node.get_storage().lose_power();
    node.start_process();
    cluster_->check_convergence(20s);
    return [&node, disk, marker] {
      node.stop_process(Failure::ProcessCrash);
      node.get_storage().restore_disk(*disk);
      node.get_storage().get_machine().marker = marker;
      node.start_process();
    };
  }

  TestSession open_distant_session(const SimulatedNode& deposed_leader) {
    SimulatedClient& client = cluster_->create_client({.default_timeout = 10s});
    get_network().block_both_routes(client.get_host(), deposed_leader.get_host());
    return {&client, client.open_session()};
  }
};

TEST_F(FormerMachineScenario, ElectsNoLeaderWithDiskThatItsMarkerVerifies) {
  options_.replica_count = 3;
  start_cluster();
  write_value("owner", "old");
  SimulatedNode& leader = wait_for_leader();
  const std::vector<SimulatedNode*> followers = get_followers();
  return_to_former_machine(*followers[0], *followers[1]);
  followers[0]->start_process();
  ASSERT_EQ(followers[0]->get_raft_state(first_shard).get_trust(), Trust::Verified);
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);
  EXPECT_EQ(followers[0]->get_raft_state(first_shard).get_trust(), Trust::Unverified);

  leader.start_process();
  EXPECT_EQ(read_value("owner"), "new");
}

TEST_F(FormerMachineScenario, ConfirmsNoStrongReadOfDeposedLeader) {
  options_.replica_count = 3;
  start_cluster();
  write_value("owner", "old");
  const std::vector<SimulatedNode*> followers = get_followers();
  const auto start_former_machine = move_to_other_machine(*followers[0]);
  const TestSession reader = open_session();
  const Term term = followers[0]->get_raft_state(first_shard).get_term();
  filter_messages<ShardInfo>(FilterAction::Drop, [&](const Envelope& envelope, const auto& info) {
    return envelope.destination == &reader.get_host() && info.term > term;
  });
  const SimulatedNode& deposed_leader = depose_leader();
  ASSERT_TRUE(execute_request(open_distant_session(deposed_leader),
                              make_set(Consistency::Strong, "owner", "new"))
                  .is_ok());
  get_network().block_both_routes(followers[0]->get_host(), followers[1]->get_host());
  start_former_machine();
  const auto answer_count =
      count_messages<ClientReply>([&](const Envelope& envelope, const auto& reply) {
        return envelope.source == &followers[0]->get_host() &&
               reply.kind == ReplyKind::ProbeAnswer && reply.trust == Trust::Verified;
      });

  EXPECT_FALSE(
      execute_request(reader, make_get(Consistency::Strong, "owner").set_timeout(5s)).is_ok());
  EXPECT_GT(*answer_count, 0);
  EXPECT_TRUE(deposed_leader.is_serving(first_shard));
}

TEST_F(FormerMachineScenario, FollowerThatLacksTheViewConfirmsStrongReadIfItsBootIsUnchanged) {
  options_.replica_count = 3;
  start_cluster();
  write_value("owner", "old");
  const std::vector<SimulatedNode*> followers = get_followers();
  SimulatedNode& former_leader = wait_for_leader();
  filter_messages<Append>(FilterAction::Drop, [&](const Envelope& envelope, const auto& append) {
    return envelope.destination == &followers[1]->get_host() && !append.run.entries.empty();
  });
  former_leader.get_process().post_event([&] {
    former_leader.find_replica(first_shard)
        ->get_raft_leader()
        ->transfer_leadership(followers[0]->get_id());
  });
  wait_until("the successor serves", [&] { return followers[0]->is_serving(first_shard); });
  former_leader.stop_process(Failure::ProcessCrash);
  run_for(1s);
  ASSERT_LT(followers[1]->get_raft_state(first_shard).get_last_view().position,
            followers[0]->get_raft_state(first_shard).get_committed_view().position);
  // Its log may diverge from the leader's, so its length must not confirm a later view.
  const auto index_count =
      count_messages<ClientReply>([&](const Envelope& envelope, const auto& reply) {
        return envelope.source == &followers[1]->get_host() &&
               reply.kind == ReplyKind::ProbeAnswer && reply.index != 0;
      });

  EXPECT_EQ(read_value("owner"), "old");
  EXPECT_EQ(*index_count, 0);
}

TEST_F(FormerMachineScenario, ConfirmsNoEpochOfDeposedLeader) {
  options_.replica_count = 3;
  options_.shard_count = 2;
  start_cluster();
  write_value("cause", "old");
  std::vector<SimulatedNode*> followers = get_followers();
  if (followers[0]->is_leader(second_shard)) {
    std::swap(followers[0], followers[1]);
  }
  const auto start_former_machine = move_to_other_machine(*followers[0]);
  const SimulatedNode& deposed_leader = wait_for_leader();
  const TestSession reader = open_session();
  freeze_route(reader);
  // With its links up, a leader does not resign.
  const auto isolate_replica = [&](const SimulatedNode& node) {
    return get_network().add_filter([host = &node.get_host()](const Envelope& envelope) {
      const auto is_of_first_shard = [](const auto& message) {
        return message && message->shard == first_shard;
      };
      const bool is_lost = (envelope.source == host || envelope.destination == host) &&
                           (is_of_first_shard(envelope.decode_message<Append>()) ||
                            is_of_first_shard(envelope.decode_message<VoteRequest>()) ||
                            is_of_first_shard(envelope.decode_message<VoteReply>()));
      return is_lost ? FilterAction::Drop : FilterAction::Deliver;
    });
  };
  const FilterId filter = isolate_replica(deposed_leader);
  wait_until("another leader serves",
             [&] { return cluster_->find_leader(first_shard) != &deposed_leader; });
  ASSERT_NE(&deposed_leader, &wait_for_leader(second_shard));
  const TestSession writer = open_distant_session(deposed_leader);
  ASSERT_TRUE(execute_request(writer, make_set(Consistency::Strong, "cause", "new")).is_ok());
  ASSERT_TRUE(execute_request(writer, make_set(Consistency::Strong, "effect", "new", second_shard))
                  .is_ok());
  ASSERT_EQ(execute_request(reader, make_get(Consistency::Causal, "effect", second_shard))
                .results.at(0)
                .value,
            "new");
  isolate_replica(*followers[1]);
  // The former machine answers the deposed leader, but logs nothing.
  filter_messages<Append>(FilterAction::Drop, [](const Envelope&, const auto& append) {
    return append.shard == first_shard && !append.run.entries.empty();
  });
  start_former_machine();
  run_for(1s);
  get_network().remove_filter(filter);
  run_for(3s);

  EXPECT_FALSE(
      execute_request(reader, make_get(Consistency::Causal, "cause").set_timeout(2s)).is_ok());
  EXPECT_EQ(followers[0]->get_raft_state(first_shard).get_leader_node(), deposed_leader.get_id());
  EXPECT_EQ(followers[0]->get_raft_state(first_shard).get_trust(), Trust::Verified);
}

// The parameter is the index of the candidate among the followers.
class LaggingVoterScenario : public ScenarioTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Candidates, LaggingVoterScenario, testing::Values(0, 1));

TEST_P(LaggingVoterScenario, ElectsNoLeaderWithFormerMachineThatOnlyAnnouncedViewContradicts) {
  options_.replica_count = 3;
  start_cluster();
  write_value("owner", "old");
  SimulatedNode& leader = wait_for_leader();
  const std::vector<SimulatedNode*> followers = get_followers();
  SimulatedNode& moved_node = *followers[0];
  // It answers the leader, but logs nothing.
  const FilterId filter = filter_messages<Append>(
      FilterAction::Drop, [&](const Envelope& envelope, const auto& append) {
        return envelope.destination == &followers[1]->get_host() && !append.run.entries.empty();
      });
  moved_node.stop_process(Failure::ProcessCrash);
  const auto disk = moved_node.get_storage().copy_disk();
  const auto marker = moved_node.get_storage().get_machine().marker;
  moved_node.get_storage().lose_power();
  moved_node.start_process();
  run_for(1s);
  write_value("owner", "new");
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::ProcessCrash);
  }
  get_network().remove_filter(filter);
  moved_node.get_storage().restore_disk(*disk);
  moved_node.get_storage().get_machine().marker = marker;
  const FilterId election_filter = restrict_elections(followers[GetParam()]);
  for (SimulatedNode* node : followers) {
    node->start_process();
    ASSERT_EQ(node->get_raft_state(first_shard).get_trust(), Trust::Verified);
  }
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);

  get_network().remove_filter(election_filter);
  leader.start_process();
  EXPECT_EQ(read_value("owner"), "new");
}

TEST_F(FormerMachineScenario, RevokesVerificationWhenLogNamesAnotherBoot) {
  options_.replica_count = 3;
  start_cluster();
  write_value("owner", "old");
  SimulatedNode& leader = wait_for_leader();
  const std::vector<SimulatedNode*> followers = get_followers();
  return_to_former_machine(*followers[0], *followers[1]);
  leader.start_process();
  wait_for_leader();
  followers[0]->start_process();
  const auto has_trust = [&](Trust trust) {
    return [&, trust] { return followers[0]->get_raft_state(first_shard).get_trust() == trust; };
  };
  followers[1]->stop_process(Failure::ProcessCrash);
  wait_until("the replica is unverified", has_trust(Trust::Unverified));

  followers[1]->start_process();
  wait_until("the replica is verified again", has_trust(Trust::Verified));
}

TEST_F(FormerReplicaScenario, KeepsVoterInMapWhenItsMoveIsCancelled) {
  options_.spare_node_count = 1;
  start_cluster();
  write_value("owner", "player");
  SimulatedNode& source = *get_followers()[0];
  start_replacement(source, 4);
  wait_until("the target is a voter", [&] {
    const SimulatedNode* const leader = cluster_->find_leader(first_shard);
    return leader != nullptr &&
           leader->get_raft_state(first_shard).get_committed_view().has_voter(NodeId{4});
  });
  const FilterId filter = drop_appends();
  change_map({MapChangeKind::UndrainNode, source.get_id()});
  change_map({MapChangeKind::DrainNode, NodeId{4}});
  run_for(300ms);
  EXPECT_GT(count_replicas(cluster_->get_map(), NodeId{4}), 0);

  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
  }
  get_network().remove_filter(filter);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.start_process();
  }
  wait_until("the moves are complete", [&] { return cluster_->get_map().moves.empty(); });
  EXPECT_EQ(count_replicas(cluster_->get_map(), NodeId{4}), 0);
  EXPECT_EQ(read_value("owner"), "player");
}

TEST_F(FormerReplicaScenario, DeposedLeaderDoesNotCompleteMoveBack) {
  options_.replica_count = 5;
  options_.spare_node_count = 1;
  start_cluster();
  // Only the messages of the first shard are lost, so the deposed leader can change the map.
  SimulatedNode& deposed_leader = wait_for_leader();
  const std::vector<SimulatedNode*> followers = get_followers();
  SimulatedNode& source = *followers[0];
  restrict_elections(followers[1]);
  get_network().add_filter([&](const Envelope& envelope) {
    const auto is_of_first_shard = [](const auto& message) {
      return message && message->shard == first_shard;
    };
    const bool is_lost = (envelope.source == &deposed_leader.get_host() ||
                          envelope.destination == &deposed_leader.get_host()) &&
                         (is_of_first_shard(envelope.decode_message<Append>()) ||
                          is_of_first_shard(envelope.decode_message<VoteRequest>()));
    return is_lost ? FilterAction::Drop : FilterAction::Deliver;
  });
  wait_until("another leader serves", [&] { return followers[1]->is_serving(first_shard); });
  // Without the map, it keeps its view. The successor cannot report the move's end.
  const auto drop_requests = [&](const SimulatedNode& node) {
    return filter_messages<ClientRequest>(
        FilterAction::Drop,
        [&](const Envelope& envelope, const auto&) { return envelope.source == &node.get_host(); });
  };
  const FilterId filter = drop_requests(deposed_leader);
  const auto submit_change = [&](const MapChange& change) {
    source.submit_map_change(change);
    run_for(20ms);
  };
  submit_change({.kind = MapChangeKind::DrainNode,
                 .node = source.get_id(),
                 .new_node = make_map_node(cluster_->get_config().nodes.back())});
  const RaftState& successor_state = followers[1]->get_raft_state(first_shard);
  wait_until("the target is a voter",
             [&] { return successor_state.get_committed_view().has_voter(NodeId{6}); });
  drop_requests(*followers[1]);
  submit_change({MapChangeKind::UndrainNode, source.get_id()});
  submit_change({MapChangeKind::DrainNode, NodeId{6}});
  ASSERT_TRUE(cluster_->get_map().is_move_source(first_shard, NodeId{6}));
  get_network().remove_filter(filter);
  run_for(3s);
  ASSERT_TRUE(deposed_leader.is_serving(first_shard));
  ASSERT_TRUE(successor_state.get_committed_view().has_voter(NodeId{6}));

  EXPECT_TRUE(cluster_->get_map().is_move_source(first_shard, NodeId{6}));
}

}  // namespace
}  // namespace tandemkv::simulator
