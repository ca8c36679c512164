#include "cluster/discovery/cluster_locator.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <system_error>
#include <utility>

#include "cluster/discovery/description_poll.h"
#include "cluster/initial_map.h"
#include "common/address.h"
#include "common/check.h"
#include "common/cluster_id.h"

namespace tandemkv {
namespace {

Result<std::vector<std::string>> parse_address_list(const std::string& text) {
  std::vector<std::string> addresses;
  for (std::string address : std::vector<std::string>(absl::StrSplit(text, ','))) {
    absl::StripAsciiWhitespace(&address);
    if (const Result<HostPort> parts = parse_address(address); !parts.is_ok()) {
      return parts.get_status();
    }
    if (!absl::c_linear_search(addresses, address)) {
      addresses.push_back(std::move(address));
    }
  }
  return addresses;
}

Result<LocatedCluster> discover_cluster(const std::string& address_list, Security security,
                                        Duration timeout) {
  const Result<std::vector<std::string>> addresses = parse_address_list(address_list);
  if (!addresses.is_ok()) {
    return addresses.get_status();
  }
  Result<ClusterDescription> description = fetch_description(*addresses, security, timeout);
  if (!description.is_ok()) {
    return description.get_status();
  }
  ClusterConfig config{.name = description->name,
                       .shard_count = description->shard_count,
                       .replica_count = description->replica_count,
                       .is_network_trusted = description->is_network_trusted};
  config.cluster_id = format_cluster_id(description->map.cluster_id);
  for (const MapNode& node : description->map.nodes) {
    config.nodes.push_back(
        {.id = node.id, .address = node.address, .zone = node.zone, .host = node.host});
  }
  apply_stored_settings(description->map.settings, config);
  security.is_network_trusted = config.is_network_trusted;
  return LocatedCluster{std::move(config), std::move(security),
                        std::move(description->map.placement),
                        std::move(description->map.split_hashes)};
}

Status resolve_cluster_id(const std::filesystem::path& path, const Security& security,
                          Duration timeout, ClusterConfig& config) {
  if (config.cluster_id != any_cluster_id) {
    return config.cluster_id.empty() ? make_missing_id_error(path) : Status();
  }
  std::vector<std::string> addresses;
  for (const NodeConfig& node : config.nodes) {
    addresses.push_back(node.address);
  }
  const Result<ClusterDescription> description = fetch_description(addresses, security, timeout);
  if (description.is_ok()) {
    config.cluster_id = format_cluster_id(description->map.cluster_id);
  }
  return description.get_status();
}

}  // namespace

Status make_missing_id_error(const std::filesystem::path& path) {
  return make_error(ErrorCode::InvalidArgument,
                    "{} has no cluster_id, so another cluster at its addresses could be taken for "
                    "the right one; `tandemkv cluster create --config {}` writes the key, also for "
                    "an existing cluster, and `tandemkv status` prints the id",
                    path.native(), path.native());
}

Placement LocatedCluster::make_placement() const {
  return reported_placement.empty() ? make_initial_map(config).placement : reported_placement;
}

bool is_address_list(const std::filesystem::path& locator) {
  std::error_code error;
  return locator.native().find(':') != std::string::npos && !locator.has_parent_path() &&
         !std::filesystem::exists(locator, error);
}

Result<LocatedCluster> locate_cluster(const std::filesystem::path& locator,
                                      const LocatorOptions& options) {
  const bool has_file = !is_address_list(locator);
  Result<ClusterConfig> config = has_file ? options.load_file(locator) : ClusterConfig{};
  if (!config.is_ok()) {
    return config.get_status();
  }
  Result<Security> security =
      load_security(*config, options.role, options.credentials_directory, options.warning_handler);
  if (!security.is_ok()) {
    return security.get_status();
  }
  if (!has_file) {
    return discover_cluster(locator.native(), std::move(*security), options.timeout);
  }
  if (options.needs_cluster_id) {
    if (Status status = resolve_cluster_id(locator, *security, options.timeout, *config);
        !status.is_ok()) {
      return status;
    }
  }
  return LocatedCluster{std::move(*config), std::move(*security), {}};
}

}  // namespace tandemkv
