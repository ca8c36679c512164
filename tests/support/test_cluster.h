#pragma once

#include <cstdint>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/config.h"
#include "server/local_cluster.h"
#include "tandemkv/client.h"
#include "tests/support/process.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {

struct TestClusterOptions {
  std::size_t node_count = 3;  // replica_count is the most that this allows.
  std::uint32_t shard_count = 4;
  bool use_tls = false;  // The credentials are in get_config().credentials_directory.
  std::function<void(ClusterConfig&)> adjust_config;
};

// Real node processes on free loopback ports, in a temporary directory. The constructor returns
// when every shard serves. Functions throw std::runtime_error on failure. Destruction kills the
// nodes, and prints their logs if the test has failed.
class TestCluster {
 public:
  explicit TestCluster(const TestClusterOptions& options = {});

  [[nodiscard]] const ClusterConfig& get_config() const { return processes_->get_config(); }
  [[nodiscard]] std::filesystem::path get_config_path() const;
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  [[nodiscard]] const std::filesystem::path& get_runtime_directory() const {
    return runtime_directory_.get_path();
  }
  // Holds log and data.
  [[nodiscard]] std::filesystem::path get_node_directory(NodeId node) const;
  [[nodiscard]] bool is_running(NodeId node) const;

  // The default timeout is raised to 20 s unless options changes it.
  [[nodiscard]] Client open_client(ClientOptions options = {}) const;
  // Runs tandemkv with arguments. $TANDEMKV_CONFIG supplies this cluster's --config.
  [[nodiscard]] ProgramResult run_command(const std::vector<std::string>& arguments) const;

  void kill_node(NodeId node);  // SIGKILL; waits for the exit.
  void stop_node(NodeId node);  // SIGTERM; waits for the exit.
  void signal_node(NodeId node, int signal_number);
  void start_node(NodeId node);  // Waits until it accepts connections.
  void kill_all_nodes();
  void start_all_nodes();  // Starts those that are not running, and waits until all shards serve.
  void create_cluster();   // Like start_all_nodes, for nodes that are all empty.
  void wait_until_serving();
  // Deletes the V4 markers, as a reboot does. Call while no node is running.
  void clear_runtime_directory();

 private:
  struct ProcessKiller {
    void operator()(LocalCluster* processes) const;
  };

  TemporaryDirectory directory_;
  TemporaryDirectory runtime_directory_{memory_directory};
  // Input of a shell that stops the nodes when it is closed, so also if the test crashes.
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> watchdog_;
  std::unique_ptr<LocalCluster, ProcessKiller> processes_;
};

}  // namespace tandemkv
