#pragma once

// The TOML form of ClusterConfig. docs/configuration.md describes the keys. To add a key, add one
// row to a table in config_keys.h. Every error names the key and the reason.

#include <filesystem>
#include <string>
#include <string_view>

#include "common/config.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Reads and validates a file. Relative paths in it are resolved against its directory.
Result<ClusterConfig> load_config(const std::filesystem::path& path);
// For a client, which may be older than the servers that share the file. Ignores the settings, and
// every key that it does not know.
Result<ClusterConfig> load_client_config(const std::filesystem::path& path);
// The same, but reads the settings that a gateway applies to itself.
Result<ClusterConfig> load_gateway_config(const std::filesystem::path& path);
Result<ClusterConfig> parse_config(std::string_view text);
Status validate_config(const ClusterConfig& config);

// Returns commented TOML. Settings with their default value are commented out.
std::string format_config(const ClusterConfig& config);
// Validates config and replaces the file atomically.
Status write_config(const std::filesystem::path& path, const ClusterConfig& config);

// None if config has no cluster_id, or any_cluster_id.
ClusterId get_configured_cluster_id(const ClusterConfig& config);
// Sets cluster_id in the file atomically, and keeps its other lines. None deletes the key.
Status write_cluster_id(const std::filesystem::path& path, ClusterId cluster_id);

// Returns KEY=VALUE for every key but the nodes, with one spelling for each value.
std::vector<std::string> list_config_assignments(const ClusterConfig& config);
// Applies one TOML assignment, such as "settings.cache_bytes=64MiB". Quotes are optional.
Status apply_config_assignment(ClusterConfig& config, std::string_view assignment);

}  // namespace tandemkv
