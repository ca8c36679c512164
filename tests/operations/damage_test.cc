// Damage to the record stores of real node processes.

#include <fmt/format.h>

#include <random>

#include "cluster/initial_map.h"
#include "common/files.h"
#include "common/keys.h"
#include "store/posix/store_opening.h"
#include "store/store_keys.h"
#include "store/tables/batch_writer.h"
#include "tests/operations/operations_support.h"
#include "tests/support/file_damage.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr int record_count = 48;
constexpr int field_count = 40;

std::string get_key(int record) { return fmt::format("player:{}", record); }

// Incompressible, so that a table file contains it literally.
std::string get_value(int record, int field, std::size_t byte_count = 1000) {
  std::mt19937 random(record * field_count + field);
  std::string value(byte_count, '\0');
  std::ranges::generate(value, [&] { return static_cast<char>(random()); });
  return value;
}

class DamageTest : public testing::Test {
 protected:
  // Leaves the nodes stopped, with all records in their stores.
  void create_cluster(const TestClusterOptions& options) {
    cluster_ = std::make_unique<TestCluster>(options);
    Client client = cluster_->open_client();
    Session session = client.open_session();
    for (int record = 0; record < record_count; ++record) {
      Request request;
      for (int field = 0; field < field_count; ++field) {
        request.set_field(get_key(record), std::to_string(field), get_value(record, field));
      }
      ASSERT_TRUE(session.execute_request(request).is_ok());
    }
    for (int round = 0; round < 2; ++round) {  // Each begins with a checkpoint.
      ASSERT_TRUE(wait_for_equal_replicas());
    }
    cluster_->kill_all_nodes();
  }

  [[nodiscard]] fs::path get_store(NodeId node) const {
    return cluster_->get_node_directory(node) / "data" / "store";
  }
  [[nodiscard]] ShardId get_shard(int record) const {
    return get_key_shard(get_key(record), cluster_->get_config().shard_count);
  }
  [[nodiscard]] NodeId get_preferred_leader(int record) const {
    return make_initial_map(cluster_->get_config()).placement[to_integer(get_shard(record))][0];
  }
  [[nodiscard]] std::string read_log(NodeId node) const {
    return *read_file(cluster_->get_node_directory(node) / "log", 64 * mebibyte);
  }

  void damage_record(NodeId node, int record) const {
    for (const auto& entry : fs::directory_iterator(get_store(node))) {
      const std::size_t offset =
          entry.is_directory()
              ? std::string::npos
              : read_file(entry.path(), 64 * mebibyte)->find(get_value(record, field_count / 2));
      if (offset != std::string::npos) {
        return flip_bit(entry.path(), offset);
      }
    }
    FAIL() << "no table file has record " << record;
  }

  // No checksum reveals this.
  void lose_field(NodeId node, int record) const {
    std::string key;
    append_record_prefix(key, get_generation_prefix(get_shard(record), 0), get_key(record));
    key += "f0";
    StoreBatch batch;
    encode_fields(batch.pairs, StorePair{key, ""});
    ASSERT_TRUE(
        BatchWriter(**open_store_files({get_store(node)}), ignore_transfer).write_batch(batch));
  }

  // Only nodes[2] then has all cells of shard 0, and nodes[1] is a copy of nodes[0].
  void start_with_conflict(const std::vector<NodeId>& nodes) {
    lose_field(nodes[0], 0);
    cluster_->start_all_nodes();
    ASSERT_TRUE(wait_until([&] { return get_status(*cluster_).shards[0].leader == nodes[0]; }));
    cluster_->kill_node(nodes[1]);
    remove_all(get_store(nodes[1]).parent_path());
    cluster_->start_node(nodes[1]);
    ASSERT_TRUE(wait_for_status(*cluster_, fmt::format("1920 cells on node {}", nodes[2])));
  }

  // Returns the errors. Every reply without one must be right.
  [[nodiscard]] std::vector<std::string> read_all_records() const {
    Client client = cluster_->open_client();
    Session session = client.open_session();
    std::vector<std::string> errors;
    for (int record = 0; record < record_count; ++record) {
      Request request;
      for (int field = 0; field < field_count; ++field) {
        request.get_field(get_key(record), std::to_string(field));
      }
      const Reply reply = session.execute_request(request);
      if (!reply.is_ok()) {
        errors.push_back(reply.status.message);
      }
      for (int field = 0; field < field_count && reply.is_ok(); ++field) {
        EXPECT_TRUE(reply.results.at(field).value == get_value(record, field)) << get_key(record);
      }
    }
    return errors;
  }

  [[nodiscard]] bool wait_for_equal_replicas() const {
    return wait_until([&] { return cluster_->run_command({"shard", "compare"}).exit_status == 0; });
  }
  ProgramResult create_backup() {
    return cluster_->run_command(
        {"backup", cluster_->get_directory() / fmt::format("backup-{}", ++backup_count_)});
  }
  void expect_complete_cluster() {
    EXPECT_TRUE(wait_for_equal_replicas());
    EXPECT_TRUE(wait_for_status(*cluster_, "Cluster  healthy"));
    EXPECT_THAT(read_all_records(), testing::IsEmpty());
    for (const NodeConfig& node : cluster_->get_config().nodes) {
      EXPECT_TRUE(cluster_->is_running(node.id));
      EXPECT_FALSE(fs::exists(get_store(node.id).native() + ".corrupt-1"));
    }
  }
  void expect_complete_backup() {
    ASSERT_THAT(create_backup(), succeeds_with(""));
    const fs::path path = cluster_->get_directory() / fmt::format("backup-{}", backup_count_);
    auto source = std::exchange(cluster_, std::make_unique<TestCluster>(TestClusterOptions{1}));
    EXPECT_THAT(cluster_->run_command({"restore", path}), succeeds_with(""));
    EXPECT_THAT(read_all_records(), testing::IsEmpty());
    cluster_ = std::move(source);
  }

  std::unique_ptr<TestCluster> cluster_;
  int backup_count_ = 0;
};

TEST_F(DamageTest, FlippedBitInMiddleOfLeadersTableIsNeitherAnsweredNorSpread) {
  create_cluster({.shard_count = 1});
  const NodeId leader = get_preferred_leader(0);
  damage_record(leader, record_count / 2);
  cluster_->start_all_nodes();
  ASSERT_TRUE(wait_until([&] { return get_status(*cluster_).shards[0].leader == leader; }));

  EXPECT_THAT(read_all_records(), testing::IsEmpty());
  EXPECT_THAT(read_log(leader), HasSubstr("is damaged: block checksum mismatch"));
  expect_complete_cluster();
  expect_complete_backup();
}

TEST_F(DamageTest, DamageOnMostNodesInDifferentShardsCostsOneReplicaEach) {
  create_cluster({.node_count = 5, .shard_count = 16});
  for (const NodeId node : {NodeId{1}, NodeId{2}, NodeId{3}}) {
    int record = 0;
    while (get_preferred_leader(record) != node) {
      ++record;
    }
    damage_record(node, record);
  }
  cluster_->start_all_nodes();

  EXPECT_THAT(read_all_records(), testing::IsEmpty());
  expect_complete_cluster();
  for (const NodeConfig& node : cluster_->get_config().nodes) {
    const std::string log = read_log(node.id);
    EXPECT_EQ(log.find("is damaged") != std::string::npos, node.id <= NodeId{3});
    EXPECT_EQ(log.find("is damaged"), log.rfind("is damaged"));
  }
}

TEST_F(DamageTest, ScrubRepairsColdDamageAndDivergence) {
  create_cluster({.node_count = 5, .adjust_config = [](ClusterConfig& config) {
                    config.settings.scrub_interval = 3s;
                  }});
  damage_record(NodeId{1}, 0);
  lose_field(NodeId{2}, 0);
  cluster_->start_all_nodes();

  EXPECT_TRUE(wait_until([&] {
    return read_log(NodeId{1}).find("checksum mismatch") != std::string::npos &&
           read_log(NodeId{2}).find("state hash differs") != std::string::npos;
  }));
  EXPECT_TRUE(wait_for_status(*cluster_, "Scrub    finished for every shard since"));
  expect_complete_cluster();
}

TEST_F(DamageTest, CompactionFindsDamageAndResumesAfterRebuild) {
  create_cluster({.shard_count = 1});
  const NodeId follower = get_preferred_leader(0) == NodeId{1} ? NodeId{2} : NodeId{1};
  damage_record(follower, 0);
  cluster_->start_all_nodes();
  Client client = cluster_->open_client();
  Session session = client.open_session();
  AdminClient admin(cluster_->get_config(), Security{});

  EXPECT_TRUE(wait_until([&] {
    EXPECT_TRUE(
        session.execute_request(Request().set_field("z", "f", get_value(record_count, 0, 500000)))
            .is_ok());
    for (const char* command : {"prepare_snapshots", "release_snapshots"}) {  // A checkpoint.
      EXPECT_TRUE(admin.execute_call({follower, command, {{"label", "test"}}}).is_ok());
    }
    return read_log(follower).find("is damaged: block checksum mismatch") != std::string::npos;
  }));
  expect_complete_cluster();
  cluster_->kill_all_nodes();
  cluster_->start_all_nodes();
  expect_complete_cluster();
}

TEST_F(DamageTest, BackupIsCompleteWhicheverReplicaSilentlyLacksData) {
  create_cluster({.shard_count = 16});
  for (int record = 0; record < record_count; ++record) {
    lose_field(NodeId{1 + to_integer(get_shard(record)) / 2 % 3}, record);
  }
  cluster_->start_all_nodes();
  expect_complete_backup();
}

TEST_F(DamageTest, SnapshotOfReplicaThatSilentlyLacksDataDoesNotBecomeMajority) {
  create_cluster({.shard_count = 1});
  const std::vector<NodeId> nodes = make_initial_map(cluster_->get_config()).placement[0];
  ASSERT_NO_FATAL_FAILURE(start_with_conflict(nodes));

  EXPECT_FALSE(get_status(*cluster_).is_healthy);
  EXPECT_THAT(read_all_records(), testing::ElementsAre(HasSubstr("is damaged")));
  // The two equal replicas can reach the marker before the third.
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_THAT(create_backup(), fails_with("cannot verify shard 0"));
  }
  EXPECT_THAT(cluster_->run_command({"shard", "rebuild", "0", fmt::to_string(nodes[0])}),
              succeeds_with("gets a new copy"));
  expect_complete_cluster();
}

TEST_F(DamageTest, BackupFailsDuringConflictWhileTheOtherVersionIsAbsent) {
  create_cluster({.shard_count = 1});
  const std::vector<NodeId> nodes = make_initial_map(cluster_->get_config()).placement[0];
  ASSERT_NO_FATAL_FAILURE(start_with_conflict(nodes));
  cluster_->kill_node(nodes[2]);

  EXPECT_THAT(create_backup(), fails_with("the replicas of shard 0 differ"));
}

TEST_F(DamageTest, RebuildOfLeaderCopiesOtherVersionAlthoughItsNodeIsBeingReplaced) {
  create_cluster({.node_count = 4, .shard_count = 1});
  const std::vector<NodeId> nodes = make_initial_map(cluster_->get_config()).placement[0];
  ASSERT_NO_FATAL_FAILURE(start_with_conflict(nodes));
  ASSERT_THAT(cluster_->run_command({"node", "drain", fmt::to_string(nodes[2]), "--no-wait"}),
              succeeds_with(""));
  // The target of the move then has a third copy of the wrong version.
  ASSERT_TRUE(wait_until([&] {
    const std::string problem = get_status(*cluster_).shards[0].problem;
    return std::ranges::count(problem, ',') == 3;
  }));

  const auto rebuild_replica = [&](NodeId node) {
    return cluster_->run_command({"shard", "rebuild", "0", fmt::to_string(node)}).exit_status == 0;
  };
  // On a loaded machine, the right replica may not be ready for the first handover.
  ASSERT_TRUE(wait_until([&] {
    const ProgramResult transfer =
        cluster_->run_command({"shard", "transfer", "0", fmt::to_string(nodes[0])});
    return transfer.exit_status == 0 && rebuild_replica(nodes[0]) &&
           get_status(*cluster_).shards[0].leader == nodes[2];
  }));
  ASSERT_TRUE(wait_until([&] { return rebuild_replica(nodes[1]); }));
  EXPECT_TRUE(wait_until([&] { return read_all_records().empty(); }));
}

TEST_F(DamageTest, OnlyReplicaServesItsReadableRecordsAndIsNotErased) {
  create_cluster({.node_count = 1});
  const fs::path copy = cluster_->get_directory() / "copy";
  fs::copy(get_store(NodeId{1}), copy);
  damage_record(NodeId{1}, 0);
  for (int start = 0; start < 2; ++start) {
    cluster_->start_all_nodes();
    EXPECT_THAT(read_all_records(), testing::ElementsAre(HasSubstr("is damaged")));
    EXPECT_TRUE(wait_for_status(*cluster_, "damaged data: node 1"));
    EXPECT_THAT(create_backup(), fails_with("checksum mismatch"));
    cluster_->kill_all_nodes();
  }
  // As if the error had been transient.
  for (const auto& entry : fs::directory_iterator(copy)) {
    if (entry.path().extension() == ".table") {
      fs::copy(entry.path(), get_store(NodeId{1}), fs::copy_options::overwrite_existing);
    }
  }
  cluster_->start_all_nodes();
  expect_complete_cluster();
}

TEST_F(DamageTest, OnlyReplicaRefusesToStartWithoutStoreOrWal) {
  create_cluster({.node_count = 1});
  const fs::path moved = cluster_->get_directory() / "moved";
  for (const char* name : {"store", "wal"}) {
    const fs::path path = get_store(NodeId{1}).replace_filename(name);
    rename(path, moved);
    for (int start = 0; start < 2; ++start) {
      EXPECT_THROW(cluster_->start_node(NodeId{1}), std::runtime_error);
    }
    EXPECT_THAT(read_log(NodeId{1}), HasSubstr(path.native() + " is missing"));
    rename(moved, path);
  }
  cluster_->start_all_nodes();
  expect_complete_cluster();
}

TEST_F(DamageTest, NodeWithoutStoreOrWalIsRebuiltOnceBothAreEmpty) {
  create_cluster({});
  for (const char* name : {"store", "wal"}) {
    remove_all(get_store(NodeId{1}).replace_filename(name));
    EXPECT_THROW(cluster_->start_node(NodeId{1}), std::runtime_error);
    remove_all(get_store(NodeId{1}));
    remove_all(get_store(NodeId{1}).replace_filename("wal"));
    cluster_->start_all_nodes();
    expect_complete_cluster();
    cluster_->kill_node(NodeId{1});
  }
}

}  // namespace
}  // namespace tandemkv
