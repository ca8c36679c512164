#include <fmt/format.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "common/config_file.h"
#include "tests/operations/operations_support.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using testing::UnorderedElementsAreArray;

constexpr int counter_count = 32;

// Runs strong increments during a change of the nodes, and checks that each took effect once.
class RepairTest : public testing::Test {
 protected:
  void start_cluster(std::uint32_t replica_count, std::size_t spare_count, Duration repair_delay) {
    cluster.emplace(TestClusterOptions{.node_count = replica_count + spare_count,
                                       .adjust_config = [=](ClusterConfig& config) {
                                         config.replica_count = replica_count;
                                         config.settings.repair_delay = repair_delay;
                                         for (NodeConfig& node : config.nodes) {
                                           node.is_founder = to_integer(node.id) <= replica_count;
                                         }
                                       }});
    writer_ = std::jthread([this](const std::stop_token& stop) {
      Client client = cluster->open_client();
      Session session = client.open_session();
      while (!stop.stop_requested()) {
        const Reply reply = session.execute_request(Request().increment_field(
            fmt::format("counter:{}", increment_count_ % counter_count), "value", 1));
        ASSERT_TRUE(reply.is_ok()) << reply.status.message;
        ++increment_count_;
        std::this_thread::sleep_for(1ms);
      }
    });
    ASSERT_TRUE(wait_until([&] { return increment_count_ > counter_count; }));
  }

  void expect_data_on(const std::vector<std::uint32_t>& expected_nodes) {
    ASSERT_TRUE(wait_for_status(*cluster, "healthy"));
    const ClusterStatus status = get_status(*cluster);
    for (std::uint32_t shard = 0; shard <= status.shards.size(); ++shard) {
      std::vector<std::uint32_t> voters;
      for (const NodeId voter : status.get_shard(ShardId{shard}).voters) {
        voters.push_back(to_integer(voter));
      }
      EXPECT_THAT(voters, UnorderedElementsAreArray(expected_nodes)) << "shard " << shard;
    }
    EXPECT_THAT(cluster->run_command({"shard", "compare"}), succeeds_with("shard 3 at index"));
    writer_ = {};
    Client client = cluster->open_client();
    Session session = client.open_session();
    std::int64_t sum = 0;
    for (int index = 0; index < counter_count; ++index) {
      sum += session.execute_request(Request().get_field(fmt::format("counter:{}", index), "value"))
                 .results.at(0)
                 .get_integer()
                 .value();
    }
    EXPECT_EQ(sum, increment_count_);
  }

  std::optional<TestCluster> cluster;

 private:
  std::atomic<std::int64_t> increment_count_ = 0;
  std::jthread writer_;
};

TEST(ZoneTest, DrainsOneOfThreeZonesOnlyOnRequestAndThenIsNotHealthy) {
  const TestCluster cluster({.node_count = 7, .adjust_config = [](ClusterConfig& config) {
                               for (NodeConfig& node : config.nodes) {
                                 node.zone =
                                     std::string_view("aaabbcc").substr(to_integer(node.id) - 1, 1);
                               }
                             }});
  ASSERT_TRUE(wait_for_status(cluster, "healthy"));
  for (const char* verb : {"drain", "remove"}) {
    EXPECT_THAT(cluster.run_command({"node", verb, "6", "7"}),
                fails_with("one zone would get a majority"));
  }
  EXPECT_TRUE(get_status(cluster).evacuations.empty());

  ASSERT_THAT(cluster.run_command({"node", "drain", "6", "7", "--allow-reduced-tolerance"}),
              succeeds_with(""));
  EXPECT_TRUE(wait_for_status(cluster, "shard 0-3: a majority of the voters is in zone \"a\""));
  EXPECT_THAT(cluster.run_command({"status", "--check"}), fails_with("not healthy"));
  ASSERT_THAT(cluster.run_command({"node", "undrain", "6", "7"}), succeeds_with(""));
  EXPECT_TRUE(wait_for_status(cluster, "healthy"));
}

TEST_F(RepairTest, RefusesANewNodeThatCountsItselfAsAFounder) {
  start_cluster(3, 1, 0s);
  ClusterConfig config = cluster->get_config();
  config.nodes.back().is_founder = true;
  cluster->stop_node(NodeId{4});
  std::filesystem::remove_all(cluster->get_node_directory(NodeId{4}) / "data");
  ASSERT_TRUE(write_config(cluster->get_config_path(), config).is_ok());
  cluster->start_node(NodeId{4});
  EXPECT_THAT(cluster->run_command({"node", "add", "4"}), fails_with("`founder = false`"));
  EXPECT_THAT(cluster->run_command({"node", "replace", "1", "4"}), fails_with("`founder = false`"));
  EXPECT_EQ(get_status(*cluster).nodes.size(), 3);

  cluster->stop_node(NodeId{4});
  std::filesystem::remove_all(cluster->get_node_directory(NodeId{4}) / "data");
  ASSERT_TRUE(write_config(cluster->get_config_path(), cluster->get_config()).is_ok());
  cluster->start_node(NodeId{4});
  EXPECT_THAT(cluster->run_command({"node", "replace", "1", "4"}), succeeds_with("Removed node 1"));
  expect_data_on({2, 3, 4});
}

TEST_F(RepairTest, ReplacesTwoOfFiveDeadNodes) {
  start_cluster(5, 2, 0s);
  cluster->kill_node(NodeId{1});
  cluster->kill_node(NodeId{2});
  ASSERT_THAT(cluster->run_command({"node", "replace", "1", "6"}), succeeds_with("Removed node 1"));
  ASSERT_THAT(cluster->run_command({"node", "replace", "2", "7"}), succeeds_with("Removed node 2"));
  expect_data_on({3, 4, 5, 6, 7});

  // The new nodes carry a majority.
  cluster->kill_node(NodeId{3});
  cluster->kill_node(NodeId{4});
  EXPECT_THAT(cluster->run_command({"increment", "other", "value", "5"}), succeeds_with("5"));
}

TEST_F(RepairTest, AddsAndRemovesNodesAndKeepsMapAcrossRestart) {
  start_cluster(3, 1, 0s);
  EXPECT_THAT(cluster->run_command({"node", "remove", "1"}), fails_with("add a node first"));
  EXPECT_THAT(cluster->run_command({"node", "add", "9"}), fails_with("not in the configuration"));
  ASSERT_THAT(cluster->run_command({"node", "add", "4"}), succeeds_with("No replica is moving"));
  EXPECT_GE(get_status(*cluster).nodes.at(3).replica_count, 2);
  ASSERT_THAT(cluster->run_command({"node", "remove", "1"}), succeeds_with("Removed node 1"));
  ASSERT_TRUE(wait_for_status(*cluster, "3 of 3 up"));
  cluster->kill_all_nodes();
  for (const std::uint32_t node : {2, 3, 4}) {
    cluster->start_node(NodeId{node});
  }
  expect_data_on({2, 3, 4});
}

TEST_F(RepairTest, ServesAfterEveryFounderIsReplaced) {
  start_cluster(3, 3, 0s);
  for (const std::uint32_t node : {1, 2, 3}) {
    ASSERT_THAT(
        cluster->run_command({"node", "replace", std::to_string(node), std::to_string(node + 3)}),
        succeeds_with("Removed"));
    cluster->kill_node(NodeId{node});
  }
  cluster->kill_all_nodes();
  for (const std::uint32_t node : {4, 5, 6}) {
    cluster->start_node(NodeId{node});
  }
  EXPECT_THAT(cluster->run_command({"shard", "transfer", "0", "5"}), succeeds_with("leads"));
  expect_data_on({4, 5, 6});
}

TEST_F(RepairTest, RepairsLostNodeAndUsesItAgainWhenItReturns) {
  start_cluster(3, 1, 2s);
  ASSERT_THAT(cluster->run_command({"node", "add", "4"}), succeeds_with("No replica is moving"));
  cluster->kill_node(NodeId{2});
  ASSERT_TRUE(wait_for_status(*cluster, "node 2 is lost, and still votes in 0 shards"));
  ASSERT_TRUE(wait_until([&] { return get_status(*cluster).moves.empty(); }));
  expect_data_on({1, 3, 4});

  cluster->start_node(NodeId{2});
  EXPECT_TRUE(wait_until([&] {
    const ClusterStatus status = get_status(*cluster);
    return status.evacuations.empty() && status.moves.empty() && status.is_healthy &&
           status.nodes.at(1).replica_count >= 2;
  }));
  EXPECT_THAT(cluster->run_command({"shard", "compare"}), succeeds_with("shard 3 at index"));
}

}  // namespace
}  // namespace tandemkv
