#include "cli/admin_support.h"
#include "cluster/admin/map_client.h"
#include "common/address.h"
#include "common/check.h"
#include "common/files.h"
#include "net/socket.h"

namespace tandemkv {
namespace {

struct TargetOptions {
  std::vector<std::string> gateway_addresses;
  std::vector<std::string> archiver_addresses;
  std::filesystem::path output_path;
};

bool is_loopback(const std::string& address) {
  const std::optional<Endpoint> endpoint = parse_endpoint(address);
  return endpoint ? endpoint->is_loopback() : address.starts_with("localhost:");
}

// Returns the address at which another machine reaches the metrics of node id.
Result<std::string> find_target(const ClusterConfig& config, NodeId id) {
  const NodeConfig* node = config.find_node(id);
  if (node == nullptr || node->metrics_address.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the configuration has no metrics_address for node {}", id);
  }
  if (is_loopback(node->metrics_address) && !is_loopback(node->address)) {
    return make_error(ErrorCode::InvalidArgument,
                      "metrics_address={} of node {} is on loopback, where no other machine can "
                      "reach it; use the host of address={}, and restart the node",
                      node->metrics_address, id, node->address);
  }
  const HostPort metrics = *parse_address(node->metrics_address);
  const bool is_wildcard = metrics.host == "0.0.0.0" || metrics.host == "::";
  return is_wildcard ? format_address(parse_address(node->address)->host, metrics.port)
                     : node->metrics_address;
}

// The configuration also lists removed founders, so the cluster map selects the nodes.
Status write_targets(AdminClient& admin, const TargetOptions& options) {
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  if (!map.is_ok()) {
    return map.get_status();
  }
  nlohmann::json groups = nlohmann::json::array();
  const auto add_target = [&](const std::string& address,
                              std::map<std::string, std::string> labels) {
    labels["cluster"] = admin.get_config().name;
    groups.push_back({{"targets", nlohmann::json::array({address})}, {"labels", labels}});
  };
  for (const MapNode& node : map->nodes) {
    const Result<std::string> address = find_target(admin.get_config(), node.id);
    if (!address.is_ok()) {
      return address.get_status();
    }
    add_target(*address,
               {{"job", "tandemkv"}, {"node", fmt::format("{}", node.id)}, {"zone", node.zone}});
  }
  for (const auto& [job, addresses] : {std::pair{"tandemkv-gateway", &options.gateway_addresses},
                                       {"tandemkv-archive", &options.archiver_addresses}}) {
    for (const std::string& address : *addresses) {
      if (const Result<HostPort> parts = parse_address(address); !parts.is_ok()) {
        return parts.get_status();
      }
      add_target(address, {{"job", job}});
    }
  }
  const std::string text = groups.dump(2) + '\n';
  if (!options.output_path.empty()) {
    return replace_file(options.output_path, text);
  }
  fmt::print("{}", text);
  return {};
}

void add_metrics_targets_command(CLI::App& program) {
  auto options = std::make_shared<TargetOptions>();
  CLI::App& command = add_admin_command(
      program, "metrics-targets", "List the cluster's nodes as a target file for Prometheus",
      [options](AdminClient& admin, const auto&) { return write_targets(admin, *options); },
      IdRequirement::Optional);
  require_config_file(command);
  command
      .add_option("--gateway", options->gateway_addresses,
                  "The --metrics-address of a gateway (repeatable)")
      ->type_name("HOST:PORT");
  command
      .add_option("--archiver", options->archiver_addresses,
                  "The --metrics-address of an archiver or of `standby follow` (repeatable)")
      ->type_name("HOST:PORT");
  command
      .add_option("--output", options->output_path,
                  "Replace this file atomically instead of printing")
      ->type_name("FILE");
}

const CommandFamily metrics_targets_family(add_metrics_targets_command);

}  // namespace
}  // namespace tandemkv
