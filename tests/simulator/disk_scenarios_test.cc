// Replicas whose disks are empty, old, corrupt or failing.

#include "simulator/storage/simulated_machine.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class DiskScenario : public ScenarioTest {
 protected:
  // Commits a write on the leader and two followers only. damage_disk then gets the stopped first
  // follower, which is the only holder that the other two followers can reach.
  void expect_no_loss(const std::function<void(SimulatedNode&)>& damage_disk) {
    SimulatedNode& leader = wait_for_leader();
    const auto followers = get_followers();
    drop_appends(first_shard, {followers[2], followers[3]});
    write_value("owner", "committed");
    leader.stop_process(Failure::ProcessCrash);
    followers[1]->stop_process(Failure::ProcessCrash);
    followers[0]->stop_process(Failure::ProcessCrash);
    damage_disk(*followers[0]);
    followers[0]->start_process();
    ASSERT_NE(followers[0]->get_raft_state(first_shard).get_trust(), Trust::Verified);
    get_network().end_faults();
    run_for(10s);
    EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);

    followers[1]->start_process();
    EXPECT_EQ(read_value("owner"), "committed");
  }
};

TEST_F(DiskScenario, ElectsNoOutdatedReplicaWithOldDiskAndRemovedReplica) {
  options_.replica_count = 3;
  options_.spare_node_count = 1;
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  SimulatedNode& outdated_node = *get_followers().front();
  SimulatedNode& removed_node = *get_followers().back();
  SimulatedNode& new_node = cluster_->get_node(NodeId{4});
  const auto old_disk = leader.get_storage().copy_disk();
  outdated_node.stop_process(Failure::PowerLoss);
  replace_node(removed_node, new_node);
  wait_until("the removed replica is erased", [&] {
    return removed_node.find_replica(first_shard)->get_raft_state().is_inactive();
  });
  ASSERT_TRUE(execute_request(open_session(), make_set(Strong, "owner", "committed")).is_ok());
  for (SimulatedNode* node : {&leader, &removed_node, &new_node}) {
    node->stop_process(Failure::PowerLoss);
  }
  leader.get_storage().restore_disk(*old_disk);
  for (SimulatedNode* node : {&leader, &removed_node, &outdated_node}) {
    node->start_process();
  }
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);

  new_node.start_process();
  EXPECT_EQ(read_value("owner"), "committed");
}

TEST_F(DiskScenario, ElectsNoLeaderAmongOldDisksOfEarlierView) {
  options_.replica_count = 3;
  options_.spare_node_count = 2;
  start_cluster();
  write_value("owner", "old");
  const auto get_node = [&](std::uint32_t id) -> auto& { return cluster_->get_node(NodeId{id}); };
  const std::array old_disks{get_node(1).get_storage().copy_disk(),
                             get_node(2).get_storage().copy_disk(),
                             get_node(3).get_storage().copy_disk()};
  replace_node(get_node(2), get_node(4));
  replace_node(get_node(3), get_node(5));
  cluster_->complete_moves();
  ASSERT_TRUE(execute_request(open_session(), make_set(Strong, "owner", "new")).is_ok());
  // The current leader must not be the first to reach the old disks.
  const FilterId appends = drop_appends();
  const FilterId signals = filter_messages<ShardSignal>(
      FilterAction::Drop, [](const Envelope&, const ShardSignal&) { return true; });
  for (std::uint32_t id = 1; id <= old_disks.size(); ++id) {
    get_node(id).stop_process(Failure::PowerLoss);
    get_node(id).get_storage().restore_disk(*old_disks[id - 1]);
    get_node(id).start_process();
  }
  const FilterId votes = restrict_elections(&get_node(2));
  run_for(5s);
  EXPECT_EQ(get_node(2).get_counters().won_elections, 0);

  for (const FilterId filter : {appends, signals, votes}) {
    get_network().remove_filter(filter);
  }
  EXPECT_EQ(read_value("owner"), "new");
}

TEST_F(DiskScenario, ExcludesLeaderThatRestartsUnnoticedWithEmptyDisk) {
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  const auto followers = get_followers();
  drop_appends(first_shard, {followers[2], followers[3]});
  write_value("owner", "committed");
  // Its vote would make a majority for this follower, which lacks the write.
  restrict_elections(followers[2]);
  leader.stop_process(Failure::PowerLoss);
  leader.get_storage().wipe_disk();
  leader.start_process();
  run_for(5s);
  ASSERT_EQ(leader.get_raft_state(first_shard).get_trust(), Trust::Excluded);
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);
  get_network().end_faults();

  EXPECT_EQ(read_value("owner"), "committed");
}

TEST_F(DiskScenario, KeepsEntryWhenSharedReplicaRestartsWithUndetectedOldDisk) {
  start_cluster();
  const auto image = get_followers().front()->get_storage().copy_disk();
  expect_no_loss([&](SimulatedNode& node) {
    node.get_storage().lose_power();
    node.get_storage().restore_disk(*image);
  });
}

TEST_F(DiskScenario, KeepsEntryWhenSharedReplicaRestartsWithDetectedOldDisk) {
  start_cluster();
  const auto image = get_followers().front()->get_storage().copy_disk();
  expect_no_loss([&](SimulatedNode& node) { node.get_storage().restore_disk(*image); });
}

TEST_F(DiskScenario, KeepsEntryWhenSharedReplicaRestartsWithCorruptDisk) {
  start_cluster();
  expect_no_loss([](SimulatedNode& node) { node.get_storage().corrupt_store(); });
}

TEST_F(DiskScenario, WaitsForLastHolderWhenTwoReplicasRestartWithOldDisks) {
  start_cluster();
  SimulatedNode& leader = wait_for_leader();
  const auto followers = get_followers();
  const std::array images = {followers[0]->get_storage().copy_disk(),
                             followers[1]->get_storage().copy_disk()};
  followers[2]->stop_process(Failure::ProcessCrash);
  followers[3]->stop_process(Failure::ProcessCrash);
  write_value("owner", "committed");
  leader.stop_process(Failure::ProcessCrash);
  for (const std::size_t index : {0, 1}) {
    followers[index]->stop_process(Failure::PowerLoss);
    followers[index]->get_storage().restore_disk(*images.at(index));
  }
  for (SimulatedNode* follower : followers) {
    follower->start_process();
  }
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);

  leader.start_process();
  EXPECT_EQ(read_value("owner"), "committed");
}

TEST_F(DiskScenario, CommitsNothingWithOldDisksThatForgotLaterTerm) {
  start_cluster();
  const auto followers = get_followers();
  const std::array images = {followers[0]->get_storage().copy_disk(),
                             followers[1]->get_storage().copy_disk()};
  restrict_elections(followers[2]);
  SimulatedNode& deposed_leader = depose_leader();
  const LogIndex commit_index = deposed_leader.get_raft_state(first_shard).get_commit_index();
  for (const std::size_t index : {0, 1}) {
    followers[index]->stop_process(Failure::PowerLoss);
    followers[index]->get_storage().restore_disk(*images.at(index));
    followers[index + 2]->stop_process(Failure::PowerLoss);
  }
  run_for(100ms);
  get_network().end_faults();
  followers[0]->start_process();
  followers[1]->start_process();
  run_for(100ms);
  deposed_leader.get_process().set_clock_rate(100);
  for (const SimulatedNode* node : {followers[0], followers[1]}) {
    wait_until("the deposed leader names the new boot id", [&] {
      return node->get_raft_state(first_shard).get_log().get_last_index() > commit_index;
    });
  }
  run_for(2s);
  ASSERT_TRUE(deposed_leader.is_leader(first_shard));

  EXPECT_EQ(deposed_leader.get_raft_state(first_shard).get_commit_index(), commit_index);
}

TEST_F(DiskScenario, ElectsNoLeaderAmongDisksThatAreKnownToBeOld) {
  options_.replica_count = 3;
  start_cluster();
  std::map<SimulatedNode*, std::shared_ptr<const DiskImage>> images;
  for (SimulatedNode& node : cluster_->get_nodes()) {
    images[&node] = node.get_storage().copy_disk();
  }
  write_value("owner", "committed");
  const auto swap_disks = [&](Failure failure) {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.stop_process(failure);
      node.get_storage().restore_disk(
          *std::exchange(images[&node], node.get_storage().copy_disk()));
    }
    cluster_->end_faults();
  };
  // Without a reboot, each node's marker shows that its disk is old (V4).
  swap_disks(Failure::ProcessCrash);
  run_for(5s);
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);

  swap_disks(Failure::PowerLoss);
  EXPECT_EQ(read_value("owner"), "committed");
}

TEST_F(DiskScenario, DoesNotElectFormerLeaderTwiceInOneTerm) {
  start_cluster();
  SimulatedNode& first_leader = wait_for_leader();
  SimulatedNode& candidate = *get_followers().front();
  const auto image = candidate.get_storage().copy_disk();
  restrict_elections(&candidate);
  // Without its entries, the voters' logs do not reveal that the candidate has won before.
  const FilterId append_filter = drop_appends();
  first_leader.stop_process(Failure::ProcessCrash);
  wait_until("the candidate wins", [&] { return candidate.is_leader(first_shard); });
  const Term term = candidate.get_raft_state(first_shard).get_hard_state().term;
  run_for(5ms);
  candidate.stop_process(Failure::PowerLoss);
  candidate.get_storage().restore_disk(*image);
  const auto request_count =
      count_messages<VoteRequest>([=](const Envelope&, const VoteRequest& request) {
        return request.shard == first_shard && request.term == term;
      });
  get_network().remove_filter(append_filter);
  candidate.start_process();

  EXPECT_GT(wait_for_leader().get_raft_state(first_shard).get_hard_state().term, term);
  EXPECT_GT(*request_count, 0);
}

TEST_F(DiskScenario, ContinuesWithoutNodeWhoseWritesFail) {
  start_cluster();
  const TestSession session = open_session();
  SimulatedNode& leader = wait_for_leader();
  const auto acknowledgement_count =
      count_messages<ClientReply>([&](const Envelope& envelope, const ClientReply& reply) {
        return envelope.source == &leader.get_host() && reply.kind == ReplyKind::Fast;
      });
  leader.get_storage().set_writes_failing(true);

  EXPECT_TRUE(execute_request(session, make_set(Strong, "owner", "player:42")).is_ok());
  EXPECT_EQ(read_value("owner"), "player:42");
  EXPECT_FALSE(leader.is_running());
  EXPECT_EQ(*acknowledgement_count, 0);
}

TEST_F(DiskScenario, ReplacesTwoDeadReplicas) {
  options_.spare_node_count = 2;
  start_cluster();
  write_value("owner", "player:42");
  SimulatedNode& leader = wait_for_leader();
  const auto followers = get_followers();
  leader.stop_process(Failure::PowerLoss);
  followers[0]->stop_process(Failure::PowerLoss);
  replace_node(leader, cluster_->get_node(NodeId{6}));
  replace_node(*followers[0], cluster_->get_node(NodeId{7}));

  // The shard now needs both replacements.
  followers[1]->stop_process(Failure::ProcessCrash);
  followers[2]->stop_process(Failure::ProcessCrash);
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(DiskScenario, KeepsWipedReplicasExcludedAcrossReboots) {
  start_cluster();
  write_value("owner", "player:42");
  const auto followers = get_followers();
  const std::vector<SimulatedNode*> wiped_nodes = {followers[0], followers[1]};
  // They receive the log, but never learn that the view with their boot ids has committed.
  const LogIndex commit_index = wait_for_leader().get_raft_state(first_shard).get_commit_index();
  filter_messages<Append>(FilterAction::Drop, [=](const Envelope& envelope, const Append& append) {
    return append.shard == first_shard && append.commit_index > commit_index &&
           (envelope.destination == &wiped_nodes[0]->get_host() ||
            envelope.destination == &wiped_nodes[1]->get_host());
  });
  for (SimulatedNode* node : wiped_nodes) {
    node->stop_process(Failure::PowerLoss);
    node->get_storage().wipe_disk();
  }
  for (int boot_count = 0; boot_count < 3; ++boot_count) {
    for (SimulatedNode* node : wiped_nodes) {
      node->start_process();
      run_for(500ms);
      ASSERT_EQ(node->get_raft_state(first_shard).get_trust(), Trust::Excluded);
      node->stop_process(Failure::PowerLoss);
    }
  }
  // With the other three unverified, the shard waits for an operator (V2).
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
  }
  get_network().end_faults();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.start_process();
  }
  run_for(5s);
  EXPECT_EQ(cluster_->find_leader(first_shard), nullptr);
  cluster_->start_vouching();

  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(DiskScenario, ReportsVerificationOnlyOnceItIsDurable) {
  start_cluster();
  SimulatedNode& node = *get_followers()[0];
  Replica& replica = *node.find_replica(first_shard);
  ASSERT_TRUE(cluster_->is_verified_everywhere(node));

  HardState hard_state = replica.get_raft_state().get_hard_state();
  hard_state.is_excluded = true;
  replica.get_raft().get_state().set_hard_state(hard_state);
  replica.get_raft().vouch_for_disk();
  EXPECT_EQ(replica.get_raft_state().get_trust(), Trust::Verified);
  EXPECT_EQ(replica.get_raft_state().get_durable_trust(), Trust::Excluded);
  EXPECT_FALSE(cluster_->is_verified_everywhere(node));

  wait_until("the verification is durable", [&] { return cluster_->is_verified_everywhere(node); });
}

}  // namespace
}  // namespace tandemkv::simulator
