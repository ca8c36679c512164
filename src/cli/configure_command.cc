#include <algorithm>
#include <map>
#include <set>

#include "cli/command.h"
#include "cluster/cluster_map.h"
#include "cluster/initial_map.h"
#include "common/address.h"
#include "common/check.h"
#include "common/config_file.h"
#include "common/files.h"
#include "common/hosts_file.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

struct ConfigureOptions {
  std::filesystem::path hosts_path;
  std::filesystem::path output_path;
  ClusterConfig config;
  std::int64_t nodes_per_host = 1;
  std::uint16_t base_port = 7400;
  std::uint16_t metrics_base_port = 9400;
};

Status add_hosts(std::string_view text, ConfigureOptions& options) {
  const Result<std::vector<HostEntry>> entries = parse_hosts_file(text, options.nodes_per_host);
  if (!entries.is_ok()) {
    return make_error(ErrorCode::InvalidArgument, "{}, {}", options.hosts_path.string(),
                      entries.get_status().message);
  }
  for (const auto& [host, zone, node_count] : *entries) {
    if (options.metrics_base_port != 0 &&
        std::abs(options.metrics_base_port - options.base_port) < node_count) {
      return make_error(ErrorCode::InvalidArgument,
                        "the {} ports of host {} from --base-port={} overlap those from "
                        "--metrics-base-port={}",
                        node_count, quote_bytes(host), options.base_port,
                        options.metrics_base_port);
    }
    for (std::int64_t index = 0; index < node_count; ++index) {
      NodeConfig& node = options.config.nodes.emplace_back();
      node.id = static_cast<NodeId>(options.config.nodes.size());
      node.address = format_address(host, options.base_port + index);
      node.zone = zone;
      node.host = host;
      if (options.metrics_base_port != 0) {
        node.metrics_address = format_address(host, options.metrics_base_port + index);
      }
    }
  }
  return {};
}

void print_failure_domain(const ClusterMap& map, std::string_view name,
                          std::string MapNode::*label) {
  std::size_t max_count = 0;
  for (const std::vector<NodeId>& members : map.placement) {
    std::map<std::string_view, std::size_t> counts;
    for (const NodeId member : members) {
      max_count = std::max(max_count, ++counts[map.find_node(member)->*label]);
    }
  }
  const std::size_t replica_count = map.placement.front().size();
  fmt::print("Losing one {} costs a shard at most {} of {} replicas{}.\n", name, max_count,
             replica_count, max_count > replica_count / 2 ? ", which STOPS it" : "");
}

// X2. The clocks of the other zones would be a minority.
void print_clock_warnings(const ClusterMap& map) {
  std::map<std::string_view, std::set<std::string_view>> hosts_by_zone;
  std::size_t host_count = 0;
  for (const MapNode& node : map.nodes) {
    host_count += hosts_by_zone[node.zone].insert(node.host).second ? 1 : 0;
  }
  for (const auto& [zone, hosts] : hosts_by_zone) {
    if (hosts_by_zone.size() > 1 && 2 * hosts.size() > host_count) {
      fmt::print(
          "Zone {} has {} of {} clocks. Losing it STOPS all requests with an idempotency key or a "
          "deadline.\n",
          quote_bytes(zone), hosts.size(), host_count);
    }
  }
}

Status run_configure(ConfigureOptions& options) {
  if (std::filesystem::exists(options.output_path)) {
    return make_error(ErrorCode::InvalidArgument, "{} already exists",
                      options.output_path.string());
  }
  const Result<std::string> text = read_file(options.hosts_path, mebibyte);
  Status status = text.is_ok() ? add_hosts(*text, options) : text.get_status();
  if (status.is_ok()) {
    status = write_config(options.output_path, options.config);
  }
  if (status.is_ok()) {
    const ClusterMap map = make_initial_map(options.config);
    fmt::print("Wrote {} with {} nodes and {} shards.\n", options.output_path.string(),
               map.nodes.size(), options.config.shard_count);
    print_failure_domain(map, "machine", &MapNode::host);
    if (std::any_of(map.nodes.begin(), map.nodes.end(),
                    [](const MapNode& node) { return !node.zone.empty(); })) {
      print_failure_domain(map, "zone", &MapNode::zone);
      print_clock_warnings(map);
    }
    fmt::print("Start every node, and then run: tandemkv cluster create --config {}\n",
               options.output_path.string());
  }
  return status;
}

void add_configure_command(CLI::App& program) {
  auto options = std::make_shared<ConfigureOptions>();
  CLI::App& command =
      *program.add_subcommand("configure", "Create a cluster configuration from a list of hosts");
  command.option_defaults()->always_capture_default();
  command.add_option("--hosts", options->hosts_path, "File of lines: HOST [ZONE [NODES_ON_HOST]]")
      ->required();
  command.add_option("--output", options->output_path, "Configuration file to create")->required();
  command.add_option("--name", options->config.name, "Cluster name");
  command.add_option("--shards", options->config.shard_count, "Shard count at creation");
  command.add_option("--replicas", options->config.replica_count, "Replicas per shard");
  command.add_option("--nodes-per-host", options->nodes_per_host, "Default NODES_ON_HOST");
  command.add_option("--base-port", options->base_port, "Port of the first node on each host");
  command.add_option("--metrics-base-port", options->metrics_base_port,
                     "HTTP metrics port of the first node on each host; 0 for none");
  command.add_option("--credentials-directory", options->config.credentials_directory,
                     "Output of `tandemkv credentials create`, relative to the configuration");
  command.add_flag("--trusted-network", options->config.is_network_trusted,
                   "Permit listening beyond loopback without credentials");
  set_action(command, [options] { return run_configure(*options); });
}

const CommandFamily configure_family(add_configure_command);

}  // namespace
}  // namespace tandemkv
