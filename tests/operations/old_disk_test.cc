// Nodes that reboot on old copies of their disks, and the release of shards that wait.

#include <filesystem>

#include "cluster/admin/admin_client.h"
#include "cluster/admin/old_disks.h"
#include "common/files.h"
#include "tests/operations/operations_support.h"

namespace tandemkv {
namespace {

class OldDiskTest : public testing::Test {
 protected:
  void SetUp() override { add_coins("100"); }

  void add_coins(const std::string& amount) {
    ASSERT_THAT(cluster_.run_command({"increment", "player", "coins", amount}), succeeds_with(""));
  }

  ProgramResult read_coins() { return cluster_.run_command({"get", "player", "coins"}); }

  ProgramResult release_shards() {
    return cluster_.run_command(
        {"shard", "vouch", "--all", "--disk-is-current", "--former-machine-is-reset"});
  }

  void start_nodes(std::initializer_list<std::uint32_t> nodes) {
    for (const std::uint32_t node : nodes) {
      cluster_.start_node(NodeId{node});
    }
  }

  void lose_power() {
    cluster_.kill_all_nodes();
    cluster_.clear_runtime_directory();
  }

  // Leaves every node stopped, and verified.
  void copy_disks(std::initializer_list<std::uint32_t> nodes) {
    ASSERT_TRUE(wait_for_status(cluster_, "healthy"));
    cluster_.kill_all_nodes();
    for (const std::uint32_t node : nodes) {
      const std::filesystem::path directory = cluster_.get_node_directory(NodeId{node});
      copy(directory / "data", directory / "copy", std::filesystem::copy_options::recursive);
    }
  }

  void restore_disks(std::initializer_list<std::uint32_t> nodes) {
    for (const std::uint32_t node : nodes) {
      const std::filesystem::path directory = cluster_.get_node_directory(NodeId{node});
      remove_all(directory / "data");
      rename(directory / "copy", directory / "data");
    }
  }

  // Adds 50 coins, and returns when peer has stored that nodes 1 and 2 have that write.
  void add_coins_with_evidence(NodeId peer) {
    add_coins("50");
    const auto admin = AdminClient::open_cluster(cluster_.get_config());
    const LogIndex index = get_status(cluster_).shards.at(0).commit_index;
    ASSERT_TRUE(wait_until([&] {
      add_coins("0");
      NodeReport report = *(*admin)->execute_call({peer, "status"}, std::chrono::seconds(20));
      std::map<NodeId, LogIndex>& indexes = report.replicas.at(0).stored_indexes;
      return indexes[NodeId{1}] > index && indexes[NodeId{2}] > index;
    }));
    // Every replica acknowledges a later entry, so its earlier WAL records are durable.
    add_coins("0");
    ASSERT_TRUE(wait_for_status(cluster_, "0 pending entries, slowest follower 0 behind"));
  }

  TestCluster cluster_{{.node_count = 5, .shard_count = 1}};
};

TEST_F(OldDiskTest, GivesNoAnswerWithTwoOldDisksUntilLastHolderReturns) {
  copy_disks({1, 2});
  start_nodes({1, 2, 3});
  ASSERT_TRUE(wait_for_status(cluster_, "1 of 1 available"));
  add_coins("50");
  cluster_.kill_all_nodes();
  start_nodes({4, 5});
  cluster_.clear_runtime_directory();
  restore_disks({1, 2});
  start_nodes({1, 2});
  ASSERT_TRUE(wait_for_status(cluster_, "(down: node 3; unverified disk: node 1, 2)"));
  EXPECT_THAT(read_coins(), fails_with("unavailable"));

  cluster_.start_all_nodes();
  EXPECT_THAT(read_coins(), succeeds_with("150"));
}

TEST_F(OldDiskTest, ReleasesShardsWithoutDiskThatPeerKnowsToBeOld) {
  copy_disks({1});
  cluster_.start_all_nodes();
  add_coins_with_evidence(NodeId{4});
  lose_power();
  restore_disks({1});
  start_nodes({1, 2, 3, 4});
  ASSERT_TRUE(wait_for_status(cluster_, "(down: node 5; old disk: node 1; unverified disk"));

  EXPECT_THAT(cluster_.run_command({"shard", "vouch", "1", "--disk-is-current"}),
              fails_with("the disk of node 1 is old"));
  EXPECT_THAT(release_shards(), succeeds_with("Released 2 shards"));
  ASSERT_TRUE(wait_for_status(cluster_, "1 of 1 available"));
  EXPECT_THAT(read_coins(), succeeds_with("150"));
}

TEST_F(OldDiskTest, ReleasesNoShardWhoseMajorityWouldNeedOldDisk) {
  copy_disks({1, 2});
  cluster_.start_all_nodes();
  add_coins_with_evidence(NodeId{4});
  lose_power();
  restore_disks({1, 2});
  start_nodes({1, 2, 4, 5});
  ASSERT_TRUE(
      wait_for_status(cluster_, "start the other voters (down: node 3; old disk: node 1, 2;"));

  EXPECT_THAT(release_shards(), fails_with("the disk of node 2 is old"));
  EXPECT_THAT(read_coins(), fails_with("unavailable"));
}

TEST_F(OldDiskTest, WaitsForOperatorAfterPowerLossThatEmptiesOneDisk) {
  ASSERT_TRUE(wait_for_status(cluster_, "healthy"));
  lose_power();
  remove_all(cluster_.get_node_directory(NodeId{1}) / "data");
  start_nodes({1, 2, 3, 4, 5});
  ASSERT_TRUE(wait_for_status(cluster_,
                              "`tandemkv shard vouch --all --disk-is-current` (empty or damaged "
                              "disk: node 1; unverified disk: node 2, 3, 4, 5)"));
  EXPECT_THAT(read_coins(), fails_with("unavailable"));

  EXPECT_THAT(release_shards(), succeeds_with("Released 2 shards"));
  ASSERT_TRUE(wait_for_status(cluster_, "Cluster  healthy"));
  EXPECT_THAT(read_coins(), succeeds_with("100"));
}

TEST_F(OldDiskTest, ReportsLostDataIfMostNodesAreEmpty) {
  cluster_.kill_all_nodes();
  for (const std::uint32_t node : {1, 2, 3}) {
    remove_all(cluster_.get_node_directory(NodeId{node}) / "data");
  }
  start_nodes({1, 2, 3, 4, 5});

  EXPECT_TRUE(wait_for_status(cluster_, "most voters have lost their data"));
}

TEST_F(OldDiskTest, RefusesVouchThatNamesEarlierBoot) {
  const auto admin = AdminClient::open_cluster(cluster_.get_config());
  const auto execute_call = [&](const std::string& command, const nlohmann::json& arguments) {
    return (*admin)->execute_call({NodeId{1}, command, arguments}, std::chrono::seconds(20));
  };
  const NodeReport report = *execute_call("status", nlohmann::json::object());
  lose_power();
  start_nodes({1});

  EXPECT_TRUE(wait_until([&] {
    return execute_call("vouch", {{"boot_id", report.boot_id}}).get_status().code ==
           ErrorCode::Conflict;
  }));
}

TEST_F(OldDiskTest, KeepsRunningWithLogThatFalseVouchContradicts) {
  copy_disks({1});
  start_nodes({1, 2, 3});
  ASSERT_TRUE(wait_for_status(cluster_, "1 of 1 available"));
  add_coins_with_evidence(NodeId{2});
  const Term last_term = get_status(cluster_).shards.at(0).term;
  lose_power();
  restore_disks({1});
  start_nodes({1, 4, 5});
  ASSERT_TRUE(wait_until([&] { return testing::Value(release_shards(), succeeds_with("")); }));
  // With an earlier term, the false majority could elect node 2.
  ASSERT_TRUE(wait_until([&] {
    const ShardStatus shard = get_status(cluster_).shards.at(0);
    const bool is_later = shard.is_available && shard.term > get_successor(last_term);
    if (!is_later) {
      std::ignore =
          cluster_.run_command({"shard", "transfer", "0", shard.leader == NodeId{4} ? "5" : "4"});
    }
    return is_later;
  }));
  start_nodes({2});
  ASSERT_TRUE(
      wait_for_status(cluster_, "writes that the leader lacks, see `shard rebuild`: node 2"));

  EXPECT_THAT(cluster_.run_command({"shard", "rebuild", "0", "2"}), succeeds_with("new copy"));
  EXPECT_TRUE(
      wait_until([&] { return get_status(cluster_).shards[0].problem == "silent: node 3"; }));
  EXPECT_THAT(read_coins(), succeeds_with("100"));
}

TEST_F(OldDiskTest, RefusesOldStoreBesideCurrentWal) {
  const std::filesystem::path directory = cluster_.get_node_directory(NodeId{5});
  copy_disks({5});
  cluster_.start_all_nodes();
  ASSERT_TRUE(wait_until([&] {
    return cluster_.run_command({"shard", "rebuild", "0", "5"}).exit_status == 0;
  }));
  const auto admin = AdminClient::open_cluster(cluster_.get_config());
  ASSERT_TRUE(wait_until([&] {
    const NodeReport report =
        *(*admin)->execute_call({NodeId{5}, "status"}, std::chrono::seconds(20));
    return report.replicas.at(0).condition == CellCondition::Intact;
  }));
  cluster_.kill_node(NodeId{5});
  rename(directory / "data" / "store", directory / "current-store");
  rename(directory / "copy" / "store", directory / "data" / "store");

  EXPECT_ANY_THROW(start_nodes({5}));
  EXPECT_THAT(*read_file(directory / "log", 16 * mebibyte),
              testing::HasSubstr("store/ is older than wal/"));
  remove_all(directory / "data" / "store");
  rename(directory / "current-store", directory / "data" / "store");
  start_nodes({5});
  EXPECT_TRUE(wait_for_status(cluster_, "Cluster  healthy"));
}

TEST(StatusLagTest, IsNotHealthyWhileFollowerLacksCommittedEntries) {
  TestCluster cluster({.shard_count = 1, .adjust_config = [](ClusterConfig& config) {
                         config.settings.retained_log_bytes = 64 * kibibyte;
                         config.settings.snapshot_bytes_per_second = 64 * kibibyte;
                       }});
  ASSERT_TRUE(wait_for_status(cluster, "Cluster  healthy"));
  cluster.stop_node(NodeId{3});
  Client client = cluster.open_client();
  Session session = client.open_session();
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(
        session.execute_request(Request().set_field("player", "save", std::string(100000, 'x')))
            .is_ok());
  }
  cluster.start_node(NodeId{3});
  const auto admin = AdminClient::open_cluster(cluster.get_config());
  ASSERT_TRUE(wait_until([&] {
    const Result<nlohmann::json> reply =
        (*admin)->execute_call({get_status(cluster).shards.at(0).leader, "status"});
    return reply.is_ok() && std::ranges::count(reply->get<NodeReport>().replicas.at(0).followers,
                                               Trust::Verified, &FollowerReport::trust) == 2;
  }));

  EXPECT_TRUE(wait_for_status(cluster, "shard 0: catching up: node 3"));
}

TEST(VouchableNodesTest, IncludesLatestLogInBareMajority) {
  const ReplicaReport outdated{.trust = Trust::Unverified, .last_index = 9, .last_term = Term{1}};
  const ReplicaReport latest{.trust = Trust::Unverified, .last_index = 5, .last_term = Term{2}};
  const ReplicaReports replicas = {
      {NodeId{1}, &outdated}, {NodeId{2}, &outdated}, {NodeId{3}, &outdated}, {NodeId{4}, &latest}};

  EXPECT_THAT(
      select_vouchable_nodes({NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}}, replicas, {}),
      testing::ElementsAre(NodeId{4}, NodeId{1}, NodeId{2}));
}

// Node 1 alone has the pending view that removes node 5, in which nodes 3, 4 and 6 are a quorum.
TEST(VouchableNodesTest, IgnoresPendingViewOfReplicaThatCannotWin) {
  const std::vector<NodeId> voters = {NodeId{1}, NodeId{2}, NodeId{3},
                                      NodeId{4}, NodeId{5}, NodeId{6}};
  const std::vector<NodeId> pending_voters = {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4},
                                              NodeId{6}};
  const ClusterMap map = [&] {
    ClusterMap result{.placement = {pending_voters, pending_voters}};
    for (const NodeId node : voters) {
      result.nodes.push_back({.id = node});
    }
    return result;
  }();
  NodeReports reports;
  for (const NodeId node : voters) {
    const bool is_unverified = node == NodeId{2} || node == NodeId{5};
    reports.emplace(
        node, NodeReport{.replicas = {{.term = Term{1},
                                       .trust = is_unverified ? Trust::Unverified : Trust::Verified,
                                       .commit_index = 51,
                                       .last_index = node == NodeId{5} ? 51U : 53U,
                                       .last_term = Term{1},
                                       .view_index = 50,
                                       .voters = voters}}});
  }
  reports.at(NodeId{1}) = NodeReport{.replicas = {{.term = Term{1},
                                                   .trust = Trust::Excluded,
                                                   .commit_index = 53,
                                                   .last_index = 55,
                                                   .last_term = Term{1},
                                                   .view_index = 55,
                                                   .voters = pending_voters}}};

  const ShardStatus status = merge_reports(map, reports).shards.at(0);
  EXPECT_THAT(status.vouchable_nodes, testing::ElementsAre(NodeId{2}));
  EXPECT_THAT(status.problem, testing::HasSubstr("shard vouch --all"));
}

// The leader keeps what it knows of a follower until the first reply of its next boot.
TEST(ShardStatusTest, TrustsReportOfFollowerThatHasLostItsDisk) {
  const std::vector<NodeId> voters = {NodeId{1}, NodeId{2}, NodeId{3}};
  const ClusterMap map{.nodes = {{.id = NodeId{1}}, {.id = NodeId{2}}, {.id = NodeId{3}}},
                       .placement = {voters, voters}};
  const ReplicaReport follower{
      .term = Term{1}, .leader = NodeId{1}, .trust = Trust::Verified, .voters = voters};
  ReplicaReport leader = follower;
  leader.is_serving = true;
  for (const NodeId node : {NodeId{2}, NodeId{3}}) {
    leader.followers.push_back({.node = node, .trust = Trust::Verified, .is_responsive = true});
  }
  const auto get_problem = [&](const std::vector<ReplicaReport>& third_replicas) {
    const NodeReports reports = {{NodeId{1}, NodeReport{.replicas = {leader}}},
                                 {NodeId{2}, NodeReport{.replicas = {follower}}},
                                 {NodeId{3}, NodeReport{.replicas = third_replicas}}};
    return merge_reports(map, reports).shards.at(0).problem;
  };

  EXPECT_EQ(get_problem({follower}), "");
  EXPECT_EQ(get_problem({}), "catching up: node 3");
  EXPECT_EQ(get_problem({ReplicaReport{.trust = Trust::Excluded}}), "catching up: node 3");
  EXPECT_EQ(get_problem({ReplicaReport{.trust = Trust::Unverified}}), "catching up: node 3");
}

}  // namespace
}  // namespace tandemkv
