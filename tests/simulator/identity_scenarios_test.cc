// N2 to N5: disks and clients of another cluster, and the id of an upgraded one.

#include <absl/algorithm/container.h>
#include <gmock/gmock.h>

#include "node/heartbeat.h"
#include "simulator/cluster/foreign_disks.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class IdentityScenario : public ScenarioTest {
 protected:
  IdentityScenario() { options_.replica_count = 3; }

  SimulatedNode& get_node(std::uint32_t id) { return cluster_->get_node(NodeId{id}); }

  static ClusterId get_cluster_id(const SimulatedNode& node) {
    return node.get_node().get_cluster_map().cluster_id;
  }

  // Returns the node's previous disk.
  static std::shared_ptr<const DiskImage> swap_disk(SimulatedNode& node, const DiskImage& image) {
    node.stop_process(Failure::PowerLoss);
    auto previous_image = node.get_storage().copy_disk();
    node.get_storage().restore_disk(image);
    node.start_process();
    return previous_image;
  }

  std::shared_ptr<const DiskImage> insert_foreign_disk(SimulatedNode& node) {
    return swap_disk(
        node, *make_foreign_disks(cluster_->get_config(), ~options_.seed, 5).at(node.get_id()));
  }

  void wait_for_legacy_nodes(const std::vector<NodeId>& nodes) {
    wait_until("the other nodes have the id", [&] {
      return absl::c_all_of(cluster_->get_nodes(), [&](const SimulatedNode& node) {
        return !node.is_running() || (get_cluster_id(node) > ClusterId::Legacy &&
                                      node.get_node().get_cluster_map().legacy_nodes == nodes);
      });
    });
  }

  // Returns when every replica runs and no node has the id.
  void start_legacy_cluster() {
    options_.has_admin_service = options_.is_legacy = true;
    start_nodes();
    const FilterId filter = filter_requests(FilterAction::Stall, RequestKind::StrongRead);
    cluster_->check_convergence(20s);
    ASSERT_EQ(cluster_->get_map().cluster_id, ClusterId::Legacy);
    get_network().remove_filter(filter);
  }
};

TEST_F(IdentityScenario, RefusesForeignDiskWithHigherTerm) {
  start_cluster();
  write_value("owner", "player:42");
  const Term term = get_node(1).find_replica(first_shard)->get_term();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::ProcessCrash);
    node.start_process();
  }
  insert_foreign_disk(get_node(1));
  ASSERT_GT(get_node(1).find_replica(first_shard)->get_term(), get_successor(term));
  const auto answer_count =
      count_messages<Heartbeat>([&](const Envelope& envelope, const Heartbeat& heartbeat) {
        return envelope.source == &get_node(1).get_host() && heartbeat.hears_receiver;
      });
  run_for(3s);

  EXPECT_EQ(*answer_count, 0) << "the foreign node has a link";
  EXPECT_TRUE(cluster_->has_foreign_disk(get_node(1)));
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(IdentityScenario, ServesNewClientThatFirstHearsForeignNode) {
  start_cluster();
  write_value("owner", "player:42");
  insert_foreign_disk(get_node(1));
  run_for(3s);
  const auto refusal_count = count_messages<Refusal>([&](const Envelope& envelope, const Refusal&) {
    return envelope.source == &get_node(1).get_host();
  });
  filter_messages<ShardInfo>(FilterAction::Stall, [&](const Envelope& envelope, const ShardInfo&) {
    return envelope.source != &get_node(1).get_host();
  });
  SimulatedClient& client = cluster_->create_client({.default_timeout = 10s});
  const PendingReply reply =
      submit_request({&client, client.open_session()}, make_get(Consistency::Strong, "owner"));
  run_for(500ms);
  ASSERT_GT(*refusal_count, 0);
  get_network().end_faults();

  ASSERT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, "player:42");
}

TEST_F(IdentityScenario, KeepsWipedNodeEmptyBesideForeignMajority) {
  start_cluster();
  const FilterId filter = restrict_elections(nullptr);
  DiskImages images;
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
    images[node.get_id()] = node.get_storage().copy_disk();
    node.get_storage().wipe_disk();
    node.start_process();
  }
  insert_foreign_disk(get_node(2));
  insert_foreign_disk(get_node(3));
  run_for(3s);

  EXPECT_EQ(get_cluster_id(get_node(1)), ClusterId::None);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    swap_disk(node, *images.at(node.get_id()));
  }
  get_network().remove_filter(filter);
}

TEST_F(IdentityScenario, ServesNoNewClientFromForeignSoleReplica) {
  options_.replica_count = 1;
  options_.settings.trust_disks_after_reboot = true;
  options_.extra_founder_count = 2;
  start_cluster();
  write_value("owner", "player:42");
  SimulatedNode& node = wait_for_leader();
  const auto image = insert_foreign_disk(node);
  wait_until("the foreign replica leads", [&] { return node.is_serving(first_shard); });

  EXPECT_THAT(read_value("owner"), testing::HasSubstr("its data directory belongs to cluster"));
  swap_disk(node, *image);
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(IdentityScenario, NamesReplacedClusterToRunningClient) {
  start_cluster();
  write_value("owner", "player:42");
  const TestSession session = open_session();
  DiskImages images;
  for (SimulatedNode& node : cluster_->get_nodes()) {
    images[node.get_id()] = insert_foreign_disk(node);
  }
  const FilterId filter = restrict_elections(nullptr);

  const Reply reply = execute_request(session, make_get(Consistency::Causal, "owner"));
  EXPECT_EQ(reply.status.code, ErrorCode::InvalidArgument);
  EXPECT_THAT(reply.status.message, testing::HasSubstr("the cluster was replaced"));
  for (SimulatedNode& node : cluster_->get_nodes()) {
    swap_disk(node, *images.at(node.get_id()));
  }
  get_network().remove_filter(filter);
}

TEST_F(IdentityScenario, GivesIdToNodeThatWasDownDuringUpgrade) {
  start_legacy_cluster();
  get_node(3).stop_process(Failure::PowerLoss);
  write_value("owner", "player:42");
  wait_for_legacy_nodes({NodeId{3}});
  // The late node is needed for a quorum before it can read the id.
  get_node(1).stop_process(Failure::PowerLoss);
  get_node(1).start_process();
  get_node(3).start_process();

  wait_for_legacy_nodes({});
  EXPECT_EQ(get_cluster_id(get_node(3)), get_cluster_id(get_node(1)));
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(IdentityScenario, UpgradesAfterPowerLossOfAllNodesWithOneEmptyDisk) {
  start_legacy_cluster();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
  }
  get_node(2).get_storage().wipe_disk();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.start_process();
  }
  cluster_->start_vouching();

  wait_for_legacy_nodes({});
  write_value("owner", "player:42");
}

TEST_F(IdentityScenario, RemovedNodesOnCopiesFromBeforeUpgradeElectNoLeader) {
  options_.spare_node_count = 3;
  start_legacy_cluster();
  DiskImages images;
  for (const std::uint32_t id : {1, 2, 3}) {
    images[NodeId{id}] = get_node(id).get_storage().copy_disk();
  }
  wait_until("the upgrade is complete", [&] {
    return cluster_->get_map().cluster_id > ClusterId::Legacy &&
           cluster_->get_map().legacy_nodes.empty();
  });
  run_for(5s);
  for (const std::uint32_t id : {1, 2, 3}) {
    get_node(id).submit_map_change(
        {.kind = MapChangeKind::DrainNode,
         .node = NodeId{id},
         .new_node = make_map_node(cluster_->get_config().nodes.at(id + 2))});
    wait_until("the moves are complete",
               [&] { return count_replicas(cluster_->get_map(), NodeId{id}) == 0; });
  }
  for (const auto& [id, image] : images) {
    swap_disk(cluster_->get_node(id), *image);
  }
  run_for(10s);

  for (const std::uint32_t id : {1, 2, 3}) {
    EXPECT_EQ(get_node(id).get_counters().won_elections, 0);
    EXPECT_EQ(get_cluster_id(get_node(id)), ClusterId::Legacy);
  }
}

TEST_F(IdentityScenario, RefusesLegacyDiskOfUpgradedNode) {
  start_legacy_cluster();
  const auto image = get_node(3).get_storage().copy_disk();
  wait_for_legacy_nodes({});
  swap_disk(get_node(3), *image);
  run_for(5s);

  EXPECT_EQ(get_cluster_id(get_node(3)), ClusterId::Legacy);
  EXPECT_EQ(get_node(3).find_replica(first_shard)->get_raft_state().get_leader_node(),
            NodeId::None);
}

// The seeds fail a minority after convergence. The operator's wipe would then be one fault too
// many.
TEST_F(IdentityScenario, ConvergenceIncludesReplacementOfLegacyDisk) {
  options_.extra_founder_count = 4;
  start_legacy_cluster();
  // A replica would fail the check of convergence by being unverified.
  SimulatedNode& node = *absl::c_find_if(cluster_->get_nodes(), [](const SimulatedNode& founder) {
    return founder.get_node().get_replicas().empty();
  });
  const auto image = node.get_storage().copy_disk();
  wait_for_legacy_nodes({});
  cluster_->end_faults();
  cluster_->check_convergence(20s);
  swap_disk(node, *image);
  // The operator's next round is then as far away as possible.
  wait_until("the operator replaces the disk", [&] { return !cluster_->has_foreign_disk(node); });
  swap_disk(node, *image);
  ASSERT_TRUE(cluster_->has_foreign_disk(node));

  cluster_->check_convergence(20s);
  EXPECT_FALSE(cluster_->has_foreign_disk(node));
}

}  // namespace
}  // namespace tandemkv::simulator
