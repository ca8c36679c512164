#include "cluster/founder_hosts.h"

#include <map>

#include "cluster/cluster_creation.h"
#include "cluster/initial_map.h"
#include "common/check.h"

namespace tandemkv {
namespace {

std::map<NodeId, std::size_t> index_founders(const ClusterConfig& config) {
  std::map<NodeId, std::size_t> indexes;
  for (std::size_t index = 0; index < config.nodes.size(); ++index) {
    if (config.nodes[index].is_founder) {
      indexes[config.nodes[index].id] = index;
    }
  }
  return indexes;
}

}  // namespace

std::vector<std::string> list_founder_hosts(const ClusterConfig& config, const ClusterMap& map) {
  std::vector<std::string> hosts;
  for (const auto& [id, index] : index_founders(config)) {
    const MapNode* const node = map.find_node(id);
    hosts.push_back(node != nullptr ? node->host : make_map_node(config.nodes[index]).host);
  }
  return hosts;
}

void restore_founder_hosts(const std::vector<std::string>& founder_hosts,
                           std::uint64_t placement_hash, ClusterConfig& config) {
  const std::vector<std::string> current_hosts = list_founder_hosts(config);
  if (current_hosts == founder_hosts || current_hosts.size() != founder_hosts.size() ||
      hash_placement(make_initial_map(config).placement) == placement_hash) {
    return;
  }
  auto host = founder_hosts.begin();
  for (const auto& [id, index] : index_founders(config)) {
    if (NodeConfig& node = config.nodes[index]; node.host.empty()) {
      // An empty item stands for a machine of its own.
      node.host = host->empty() ? fmt::format("machine of node {}", id) : *host;
    }
    ++host;
  }
}

}  // namespace tandemkv
