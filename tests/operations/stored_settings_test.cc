// The settings that the cluster stores, against the files of its nodes.

#include <fstream>

#include "cluster/admin/admin_client.h"
#include "common/config_file.h"
#include "tests/operations/operations_support.h"

namespace tandemkv {
namespace {

class StoredSettingsTest : public testing::Test {
 protected:
  ProgramResult write_causally(const std::string& field) {
    return cluster_.run_command({"set", "player", field, "1", "--consistency", "causal"});
  }

  void transfer_leadership(const std::string& node) {
    ASSERT_THAT(cluster_.run_command({"shard", "transfer", "0", node}), succeeds_with("leads"));
  }

  TestCluster cluster_{{.shard_count = 1, .adjust_config = [](ClusterConfig& config) {
                          config.strong_only_fields = {"coins"};
                        }}};
};

TEST_F(StoredSettingsTest, OverrideTheFileOfARestartedNode) {
  EXPECT_THAT(cluster_.run_command({"config", "diff"}), succeeds_with(""));
  ClusterConfig config = cluster_.get_config();
  config.strong_only_fields.clear();
  ASSERT_TRUE(write_config(cluster_.get_config_path(), config).is_ok());
  cluster_.kill_node(NodeId{2});
  cluster_.start_node(NodeId{2});
  transfer_leadership("2");

  EXPECT_THAT(write_causally("coins"), fails_with("strong-only"));
  const ProgramResult difference = cluster_.run_command({"config", "diff"});
  EXPECT_EQ(difference.exit_status, 1);
  EXPECT_EQ(difference.output,
            "strong_only_fields is [ \"coins\" ] in the cluster, but [] in the file\n");

  cluster_.kill_node(NodeId{3});
  remove_all(cluster_.get_node_directory(NodeId{3}) / "data");
  cluster_.start_node(NodeId{3});
  transfer_leadership("3");
  EXPECT_THAT(write_causally("coins"), fails_with("strong-only"));
}

TEST_F(StoredSettingsTest, ChangeWithoutRestartAndSurviveOne) {
  EXPECT_THAT(write_causally("gems"), succeeds_with(""));
  cluster_.kill_node(NodeId{3});
  EXPECT_THAT(cluster_.run_command(
                  {"config", "set", "strong_only_fields=['gem*']", "failure_timeout = 1s"}),
              succeeds_with("Node 3 does not answer"));
  EXPECT_THAT(write_causally("gems"), fails_with("strong-only"));
  EXPECT_THAT(write_causally("coins"), succeeds_with(""));

  cluster_.kill_all_nodes();
  cluster_.start_all_nodes();
  transfer_leadership("3");
  EXPECT_THAT(write_causally("gems"), fails_with("strong-only"));
  EXPECT_EQ(cluster_.run_command({"config", "get", "settings.failure_timeout"}).output, "\"1s\"\n");
}

TEST_F(StoredSettingsTest, LateTransferDoesNotUndoALaterOne) {
  transfer_leadership("2");
  transfer_leadership("3");
  AdminClient admin(cluster_.get_config(), Security{});
  // Node 3 refuses it as outdated only while it leads and has the later map.
  EXPECT_TRUE(wait_until([&] {
    return admin
               .execute_call({NodeId{3},
                              "transfer_leadership",
                              {{"shard", 0}, {"target", 2}, {"map_version", 0}}})
               .get_status()
               .code == ErrorCode::Conflict;
  }));
}

TEST_F(StoredSettingsTest, RefuseAnInvalidChangeAsAWhole) {
  const std::string original = cluster_.run_command({"config", "get"}).output;
  for (const auto& [change, message] :
       {std::pair("memory_bytes=1GiB", "does not store \"memory_bytes\""),
        {"failure_timeout=1ms", "must exceed heartbeat_interval"},
        {"failure_timeout=soon", "expected a duration"},
        {"failure_timeout", "is not KEY=VALUE"},
        {"strong_only_fields=['a*b']", "'*' before its end"}}) {
    EXPECT_THAT(cluster_.run_command({"config", "set", "repair_delay=1h", change}),
                fails_with(message));
  }
  EXPECT_EQ(cluster_.run_command({"config", "get"}).output, original);
}

TEST_F(StoredSettingsTest, ClientIgnoresKeysOfALaterRelease) {
  std::string text = format_config(cluster_.get_config());
  text.insert(text.find("[settings]\n") + 11, "future_setting = 1\n");
  std::ofstream(cluster_.get_config_path()) << "future_key = 1\n" << text << "future_label = 1\n";

  EXPECT_THAT(write_causally("position"), succeeds_with(""));
  EXPECT_THAT(load_config(cluster_.get_config_path()).get_status().message,
              testing::HasSubstr("unknown key"));
}

}  // namespace
}  // namespace tandemkv
