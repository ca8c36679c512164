#include "server/founder_lookup.h"

#include <algorithm>

#include "cluster/admin/map_json.h"
#include "cluster/founder_hosts.h"

namespace tandemkv {

void fetch_founder_hosts(const Security& security, ClusterConfig& config) {
  constexpr Duration timeout = std::chrono::seconds(1);
  if (std::ranges::none_of(config.nodes, [](const NodeConfig& node) {
        return node.is_founder && make_map_node(node).host != node.host;
      })) {
    return;
  }
  AdminClient admin(config, security);
  if (admin.find_cluster_id(timeout) == ClusterId::None) {
    return;
  }
  for (const auto& [node, reply] :
       admin.execute_on_all("get_identity", {{"lists_founder_hosts", true}}, timeout)) {
    if (reply.is_ok() && reply->contains("founder_hosts") &&
        reply->at("placement_hash") == admin.get_placement_hash()) {
      restore_founder_hosts(reply->at("founder_hosts"), admin.get_placement_hash(), config);
      return;
    }
  }
}

}  // namespace tandemkv
