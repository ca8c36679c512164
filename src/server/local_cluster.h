#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/config.h"
#include "tandemkv/status.h"

namespace tandemkv {

// The node processes of a cluster on this machine. directory holds cluster.toml, and for each node
// N, node-N/pid, node-N/log and node-N/data. A node's process is the holder of the lock on its
// data directory, so a stale pid file has no effect. All functions block.
class LocalCluster {
 public:
  // server_command is the path of the tandemkv program, "server", and any further options.
  // With first_loop_core, the event loops are pinned to consecutive cores, by node id.
  LocalCluster(const std::filesystem::path& directory, ClusterConfig config,
               std::vector<std::string> server_command,
               std::optional<unsigned> first_loop_core = {});

  static std::filesystem::path get_config_path(const std::filesystem::path& directory) {
    return directory / "cluster.toml";
  }
  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] std::filesystem::path get_node_directory(NodeId node) const;
  [[nodiscard]] std::optional<pid_t> find_process(NodeId node) const;

  // Starts those of nodes that are not running, and waits until all of them accept connections.
  Status start_nodes(const std::vector<NodeId>& nodes) const;
  // Sends signal_number to those of nodes that are running, and waits until they have exited.
  // After a timeout it sends SIGKILL.
  Status stop_nodes(const std::vector<NodeId>& nodes, int signal_number) const;
  // Creates the cluster if all nodes are running and empty, and writes its id into the file.
  Status create_if_empty(Duration timeout);
  // If the file has no cluster_id, writes that of most nodes, and restarts the empty ones with it.
  Status add_missing_id(Duration timeout);
  // Waits until every data shard has answered a strong read.
  Status wait_until_serving(Duration timeout) const;

  [[nodiscard]] std::vector<NodeId> get_node_ids() const;

 private:
  Status store_cluster_id(ClusterId cluster_id);
  Result<pid_t> spawn_node(NodeId node) const;
  Status wait_until_accepting(const NodeConfig& node, std::optional<pid_t> child) const;

  std::filesystem::path directory_;
  ClusterConfig config_;
  std::vector<std::string> server_command_;
  std::optional<unsigned> first_loop_core_;
};

// Returns a configuration with one loopback node per port, numbered from 1. Its name is random, so
// that its nodes and clients refuse those of another local cluster on the same ports.
ClusterConfig make_local_config(const std::vector<std::uint16_t>& ports);

}  // namespace tandemkv
