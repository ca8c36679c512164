#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "common/config_file.h"
#include "common/files.h"
#include "net/listener.h"
#include "server/data_directory.h"
#include "tests/support/test_cluster.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class ClusterCommandTest : public testing::Test {
 protected:
  ClusterCommandTest() {
    ::setenv("TANDEMKV_RUNTIME_DIRECTORY", runtime_directory.get_path().c_str(), 1);
  }
  ~ClusterCommandTest() override { run_cluster_command("stop"); }

  ProgramResult run_cluster_command(const std::string& verb,
                                    std::vector<std::string> options = {}) {
    options.insert(options.begin(), {"cluster", verb, "--data-directory", root});
    return run_tandemkv(options);
  }
  ProgramResult create_cluster(std::vector<std::string> options = {}) {
    options.insert(options.end(), {"--nodes", "3", "--shards", "4", "--base-port", port, "--set",
                                   "settings.wal_segment_bytes=1MiB"});
    return run_cluster_command("start", options);
  }
  ProgramResult run_with_config(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--config", root / "cluster.toml"});
    return run_tandemkv(arguments);
  }
  pid_t read_pid(const std::string& node) { return std::stoi(*read_file(root / node / "pid", 16)); }

  TemporaryDirectory directory;
  TemporaryDirectory runtime_directory{memory_directory};
  fs::path root = directory.get_path() / "a cluster";
  std::string port = std::to_string(reserve_ports(3));
};

TEST_F(ClusterCommandTest, KeepsDataAcrossStopAndStart) {
  ASSERT_EQ(create_cluster({"--tls"}).error_output, "");
  EXPECT_EQ(find_lock_holder(root / "node-3/data"), read_pid("node-3"));
  EXPECT_EQ(run_with_config({"set", "key", "field", "value"}).exit_status, 0);
  ASSERT_EQ(run_cluster_command("stop").error_output, "");
  EXPECT_EQ(find_lock_holder(root / "node-3/data"), std::nullopt);
  EXPECT_THAT(*read_file(root / "node-3/log", mebibyte), HasSubstr("stopped\n"));

  ASSERT_EQ(run_cluster_command("start", {"--set", "settings.cache_bytes=64MiB"}).error_output, "");
  EXPECT_EQ(load_config(root / "cluster.toml")->settings.cache_bytes, 64 * mebibyte);
  EXPECT_EQ(run_with_config({"get", "key", "field"}).output, "value\n");
}

TEST_F(ClusterCommandTest, RestartsOnlyTheNodeThatIsNotRunning) {
  ASSERT_EQ(create_cluster().error_output, "");
  const pid_t running = read_pid("node-1");
  const pid_t killed = read_pid("node-2");
  ASSERT_EQ(::kill(killed, SIGKILL), 0);
  ASSERT_EQ(create_cluster().error_output, "");
  EXPECT_EQ(read_pid("node-1"), running);
  EXPECT_NE(read_pid("node-2"), killed);
  EXPECT_EQ(find_lock_holder(root / "node-2/data"), read_pid("node-2"));
}

// Like a process that is slow to exit, a paused one holds its lock and its listener.
TEST_F(ClusterCommandTest, RestartsANodeThatExitsDuringTheCommand) {
  ASSERT_EQ(create_cluster().error_output, "");
  const pid_t killed = read_pid("node-2");
  ASSERT_EQ(::kill(killed, SIGSTOP), 0);
  const std::jthread killer([&] {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    ::kill(killed, SIGKILL);
  });
  ASSERT_EQ(create_cluster().error_output, "");
  EXPECT_NE(read_pid("node-2"), killed);
  EXPECT_EQ(find_lock_holder(root / "node-2/data"), read_pid("node-2"));
}

TEST_F(ClusterCommandTest, PinsOnlyTheEventLoop) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer replaces the default attributes of new threads";
#endif
  const int core = ::sched_getcpu();
  ASSERT_EQ(run_cluster_command("start", {"--nodes", "1", "--base-port", port, "--first-loop-core",
                                          std::to_string(core)})
                .error_output,
            "");
  const pid_t process = read_pid("node-1");
  cpu_set_t inherited_cores;
  ::sched_getaffinity(0, sizeof inherited_cores, &inherited_cores);
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process))) {
    const pid_t thread = std::stoi(task.path().filename());
    cpu_set_t cores;
    ASSERT_EQ(::sched_getaffinity(thread, sizeof cores, &cores), 0);
    EXPECT_TRUE(CPU_ISSET(core, &cores));
    EXPECT_EQ(CPU_COUNT(&cores), thread == process ? 1 : CPU_COUNT(&inherited_cores));
  }
}

TEST_F(ClusterCommandTest, RefusesALoopCoreThatDoesNotExist) {
  EXPECT_THAT(create_cluster({"--first-loop-core", "5000"}).error_output,
              HasSubstr("core 5000 is not available"));
}

TEST_F(ClusterCommandTest, StopsAPausedNodeAndIgnoresAStalePidFile) {
  ASSERT_EQ(create_cluster().error_output, "");
  ASSERT_EQ(::kill(read_pid("node-1"), SIGSTOP), 0);
  ASSERT_EQ(::kill(read_pid("node-2"), SIGKILL), 0);
  // A signal to the pid in the file would end this test.
  ASSERT_TRUE(replace_file(root / "node-2/pid", std::to_string(::getpid())).is_ok());
  EXPECT_EQ(run_cluster_command("stop").error_output, "");
  EXPECT_EQ(find_lock_holder(root / "node-1/data"), std::nullopt);
}

TEST_F(ClusterCommandTest, RefusesToChangeTheShapeOfAnExistingCluster) {
  ASSERT_EQ(create_cluster().error_output, "");
  const std::string expected = *read_file(root / "cluster.toml", mebibyte);
  for (const char* option : {"--shards=5", "--nodes=5", "--replicas=1", "--base-port=1"}) {
    EXPECT_THAT(run_cluster_command("start", {option}).error_output, HasSubstr("cannot change"));
  }
  EXPECT_EQ(*read_file(root / "cluster.toml", mebibyte), expected);
}

TEST_F(ClusterCommandTest, CreatesNothingForBadOptionsOrABusyPort) {
  EXPECT_THAT(create_cluster({"--replicas", "5"}).error_output, HasSubstr("replica_count=5"));
  EXPECT_THAT(create_cluster({"--set", "cache=1"}).error_output, HasSubstr("unknown key"));
  const Result<FileDescriptor> listener = open_guarded_listener("127.0.0.1:" + port, {});
  EXPECT_THAT(create_cluster().error_output, HasSubstr("Address already in use"));
  EXPECT_FALSE(fs::exists(root));
}

TEST_F(ClusterCommandTest, ReportsWhyANodeExited) {
  fs::permissions(runtime_directory.get_path(), fs::perms::all);
  const ProgramResult result = create_cluster();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("that only user"));
}

TEST_F(ClusterCommandTest, RefusesARuntimeDirectoryOnADisk) {
  const TemporaryDirectory disk_directory("/var/tmp");
  ::setenv("TANDEMKV_RUNTIME_DIRECTORY", disk_directory.get_path().c_str(), 1);
  EXPECT_THAT(create_cluster().error_output, HasSubstr("a reboot would not clear it"));
}

TEST(ServerTest, RefusesAWrongNodeAddressOrDataDirectory) {
  TestCluster cluster;
  const fs::path unused_directory = cluster.get_directory() / "unused";
  const fs::path first_directory = cluster.get_node_directory(NodeId{1}) / "data";
  const auto get_error = [&](const char* node, const fs::path& data, const std::string& address) {
    return cluster
        .run_command({"server", "--node-id", node, "--data-directory", data, "--listen-address",
                      address, "--runtime-directory", cluster.get_runtime_directory()})
        .error_output;
  };
  const std::string free_address = fmt::format("127.0.0.1:{}", reserve_ports());
  EXPECT_THAT(get_error("9", unused_directory, free_address), HasSubstr("no node with id = 9"));
  EXPECT_THAT(get_error("1", unused_directory, "0.0.0.0:0"), HasSubstr("trusted_network"));
  EXPECT_FALSE(fs::exists(unused_directory));
  EXPECT_THAT(get_error("1", first_directory, free_address), HasSubstr("is in use by process"));

  ASSERT_EQ(cluster.run_command({"set", "key", "field", "value"}).exit_status, 0);
  cluster.kill_all_nodes();
  EXPECT_THAT(get_error("2", first_directory, free_address), HasSubstr("node 1"));
  cluster.clear_runtime_directory();
  cluster.start_all_nodes();
  EXPECT_EQ(cluster.run_command({"get", "key", "field"}).output, "value\n");
}

}  // namespace
}  // namespace tandemkv
