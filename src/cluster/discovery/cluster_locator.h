#pragma once

// Every client and tool names its cluster by a locator: the path of a configuration file, or a
// list of node addresses such as "kv1:7400,kv2:7400".

#include <chrono>
#include <filesystem>

#include "cluster/cluster_map.h"
#include "common/config_file.h"
#include "net/credentials.h"

namespace tandemkv {

struct LocatorOptions {
  // Selects the subdirectory of a file's credentials_directory.
  Role role = Role::Client;
  // The role's own directory. With addresses, empty means no TLS.
  std::filesystem::path credentials_directory;
  Result<ClusterConfig> (*load_file)(const std::filesystem::path&) = load_client_config;
  Duration timeout = std::chrono::seconds(2);
  WarningHandler warning_handler = print_warning;
  // Without it, a file's cluster_id is returned as it is, even if that names no cluster.
  bool needs_cluster_id = true;
};

struct LocatedCluster {
  ClusterConfig config;
  Security security;
  Placement reported_placement;       // Empty if config is from a file.
  std::vector<KeyHash> split_hashes;  // Of reported_placement.

  // A first guess of each shard's replicas.
  [[nodiscard]] Placement make_placement() const;
};

// True if locator has a colon and no slash, and names no file.
bool is_address_list(const std::filesystem::path& locator);

// N4: the error of a program whose file has no cluster_id.
Status make_missing_id_error(const std::filesystem::path& path);

// Reads the file, or blocks until the nodes at the addresses have described their cluster. It also
// asks the nodes of a file that has any_cluster_id.
Result<LocatedCluster> locate_cluster(const std::filesystem::path& locator,
                                      const LocatorOptions& options);

}  // namespace tandemkv
