#include <fmt/format.h>

#include <csignal>

#include "store/posix/table_store.h"
#include "store/store_keys.h"
#include "tests/operations/operations_support.h"

namespace tandemkv {
namespace {

using testing::HasSubstr;

void write_causally(Session& session, const std::string& key, int write_count) {
  for (int index = 0; index < write_count; ++index) {
    const Reply reply =
        session.execute_request(Request(Consistency::Causal).set_integer(key, "field", index));
    ASSERT_TRUE(reply.is_ok()) << reply.status.message;
  }
}

ProgramResult fetch_page(const std::string& address, const std::string& path) {
  return run_program({"curl", "--silent", "--noproxy", "*", "--max-time", "20", "--write-out",
                      "HTTP %{http_code}", "http://" + address + path});
}

TEST(StatusTest, ExplainsMissingReplicasAndMajority) {
  TestCluster cluster;
  ASSERT_TRUE(wait_for_status(cluster, "healthy"));
  // A node that a loaded machine delays by 1 s counts as down for that one command.
  ProgramResult check;
  EXPECT_TRUE(wait_until([&] {
    check = cluster.run_command({"status", "--check"});
    return check.error_output.find("not healthy") == std::string::npos;
  }));
  EXPECT_THAT(check, succeeds_with("4 of 4 available"));
  cluster.signal_node(NodeId{3}, SIGSTOP);
  EXPECT_TRUE(wait_for_status(cluster, "shard 0-3: silent: node 3"));
  cluster.kill_node(NodeId{3});
  EXPECT_THAT(cluster.run_command({"status", "--check"}), fails_with("not healthy"));
  cluster.kill_node(NodeId{2});
  EXPECT_TRUE(
      wait_for_status(cluster, "shard 0-3: no majority, with 1 of 3 voters up (down: node 2, 3)"));
  cluster.kill_node(NodeId{1});
  EXPECT_THAT(cluster.run_command({"status"}), fails_with("no node answers"));
}

TEST(StatusTest, ServesWithBareMajorityOnceDisksAreVouchedFor) {
  TestCluster cluster;
  ASSERT_THAT(cluster.run_command({"set", "key", "field", "saved"}), succeeds_with(""));
  cluster.kill_all_nodes();
  cluster.clear_runtime_directory();
  cluster.start_node(NodeId{1});
  cluster.start_node(NodeId{2});
  ASSERT_TRUE(wait_for_status(
      cluster,
      "`tandemkv shard vouch --all --disk-is-current` (down: node 3; unverified disk: node 1, 2)"));
  EXPECT_THAT(cluster.run_command({"shard", "vouch", "1"}), fails_with("--disk-is-current"));
  for (const char* node : {"1", "2"}) {
    EXPECT_THAT(cluster.run_command(
                    {"shard", "vouch", node, "--disk-is-current", "--former-machine-is-reset"}),
                succeeds_with("Vouched for 5 replicas"));
  }
  ASSERT_TRUE(wait_for_status(cluster, "4 of 4 available"));
  EXPECT_THAT(cluster.run_command({"get", "key", "field"}), succeeds_with("saved"));
}

TEST(StatusTest, ShowsThrottledBacklogAndHotKey) {
  TestCluster cluster({.shard_count = 1});
  Client client = cluster.open_client();
  Session session = client.open_session();
  write_causally(session, "hot\n\xFF", 1);
  ASSERT_TRUE(session.flush_writes().is_ok());
  ASSERT_THAT(cluster.run_command({"shard", "throttle", "0", "0"}), succeeds_with(""));
  write_causally(session, "hot\n\xFF", 1000);
  EXPECT_GE(get_status(cluster).shards.at(0).pending_entry_count, 1000);
  ASSERT_THAT(cluster.run_command({"shard", "throttle", "0"}), succeeds_with(""));
  EXPECT_TRUE(session.flush_writes().is_ok());
  EXPECT_TRUE(wait_until([&] {
    write_causally(session, "hot\n\xFF", 500);
    return cluster.run_command({"top", "--count", "1", "--interval", "0.1"})
               .output.find("shard 0    hot\\n\\xff\n") != std::string::npos;
  }));
}

TEST(StatusTest, RanksRareExpensiveKeyAboveFrequentCheapKey) {
  TestCluster cluster({.shard_count = 1});
  Client client = cluster.open_client();
  Session session = client.open_session();
  Request writes;
  Request counts(Consistency::Causal);
  for (int index = 0; index < 1000; ++index) {
    writes.set_field("expensive", std::to_string(index), "value");
    counts.count_prefix("expensive", "");
  }
  ASSERT_TRUE(session.execute_request(writes).is_ok());

  EXPECT_TRUE(wait_until([&] {
    write_causally(session, "cheap", 1000);
    session.execute_request(counts);
    const std::vector<HotKey> keys = get_status(cluster).hot_keys;
    return keys.size() == 2 && keys[0].key == "expensive" && keys[1].key == "cheap";
  }));
}

TEST(StatusTest, TransfersLeadership) {
  const TestCluster cluster;
  const NodeId target{to_integer(get_status(cluster).shards.at(2).leader) % 3 + 1};
  ASSERT_THAT(cluster.run_command({"shard", "transfer", "2", fmt::format("{}", target)}),
              succeeds_with("leads shard 2"));
  EXPECT_EQ(get_status(cluster).shards.at(2).leader, target);
  EXPECT_THAT(cluster.run_command({"shard", "transfer", "2", "7"}), fails_with("has no replica"));
  EXPECT_THAT(cluster.run_command({"shard", "transfer", "9", "1"}), fails_with("the last shard"));
}

TEST(StatusTest, FindsReplicaWhoseStateDiffers) {
  TestCluster cluster({.shard_count = 1});
  ASSERT_THAT(cluster.run_command({"set", "key", "field", "value"}), succeeds_with(""));
  ASSERT_THAT(cluster.run_command({"shard", "compare"}), succeeds_with("on node 1, 2, 3"));
  cluster.stop_node(NodeId{3});
  {
    EventLoop loop;
    const auto store =
        open_table_store({cluster.get_node_directory(NodeId{3}) / "data/store"}, loop);
    std::string key;
    append_record_prefix(key, get_generation_prefix(ShardId{0}, 0), "extra");
    StoreBatch batch;
    encode_fields(batch.pairs, StorePair{key + "ffield", "bvalue"});
    (*store)->write_batch(std::move(batch), [&] { loop.request_stop(); });
    loop.run_until_stopped();
  }
  cluster.start_node(NodeId{3});
  ASSERT_TRUE(wait_for_status(cluster, "healthy"));
  const ProgramResult result = cluster.run_command({"shard", "compare", "--shard", "0"});
  EXPECT_THAT(result, fails_with("the replicas of 1 shards differ"));
  EXPECT_THAT(result.output, HasSubstr(" on node 3"));
}

TEST(StatusTest, RefusesClientCredentialsAndInvalidCommands) {
  const TestCluster cluster({.node_count = 1, .use_tls = true});
  const std::string client_credentials = cluster.get_config().credentials_directory + "/client";
  for (const char* command : {"status", "export"}) {
    EXPECT_THAT(cluster.run_command({command}), succeeds_with(""));
    EXPECT_THAT(cluster.run_command({command, "--credentials", client_credentials}),
                fails_with("unauthorized"));
  }
  const auto admin = AdminClient::open_cluster(cluster.get_config());
  const auto get_error = [&](const std::string& command, const nlohmann::json& arguments) {
    return (*admin)->execute_call({NodeId{1}, command, arguments}).get_status().message;
  };
  EXPECT_THAT(get_error("other", {}), HasSubstr("is unknown"));
  EXPECT_THAT(get_error("throttle", {{"shard", "text"}}), HasSubstr("invalid arguments"));
  EXPECT_THAT(get_error("read_cells", {{"label", "none"}}),
              HasSubstr("snapshot \"none\" has ended"));
}

TEST(StatusTest, LogsTheKeyOfARequestThatWaited) {
  const TestCluster cluster({.node_count = 1});
  Client client = cluster.open_client();
  EXPECT_TRUE(wait_until([&] {
    // The write waits for the end of this lease of 200 ms.
    EXPECT_TRUE(client.open_session()
                    .execute_request(Request().permit_reserved_keys().add_operation(
                        {OperationKind::GetVersion, "guild", {}, "200", 1}))
                    .is_ok());
    client.open_session().execute_request(Request().set_field("guild", "coins", "1"));
    return run_program({"grep", R"(strong_write waited for .* keys "guild")",
                        cluster.get_node_directory(NodeId{1}) / "log"})
               .exit_status == 0;
  }));
}

TEST(StatusTest, ServesMetricsAndHealth) {
  const std::string address = fmt::format("127.0.0.1:{}", reserve_ports());
  TestCluster cluster({.adjust_config = [&](ClusterConfig& config) {
    config.nodes.front().metrics_address = address;
  }});
  const auto has_health = [&](const std::string& text) {
    return wait_until([&] { return fetch_page(address, "/health").output == text; });
  };
  EXPECT_TRUE(has_health("ok\nHTTP 200"));
  const std::string metrics = fetch_page(address, "/metrics").output;
  EXPECT_THAT(metrics, HasSubstr("\ntandemkv_replicas 4\n"));
  EXPECT_THAT(metrics, testing::ContainsRegex("\ntandemkv_wal_sync_seconds_count [1-9]"));
  EXPECT_THAT(fetch_page(address, "/").output, HasSubstr("HTTP 404"));

  cluster.kill_node(NodeId{2});
  cluster.kill_node(NodeId{3});
  EXPECT_TRUE(has_health("4 replicas know no leader\nHTTP 503"));
}

}  // namespace
}  // namespace tandemkv
