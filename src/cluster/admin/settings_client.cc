#include "cluster/admin/settings_client.h"

#include <thread>

#include "cluster/admin/map_client.h"
#include "common/check.h"

namespace tandemkv {

Result<std::vector<NodeId>> set_stored_settings(AdminClient& admin,
                                                const std::vector<std::string>& changes) {
  using namespace std::chrono_literals;
  const Result<ClusterMap> map = MapClient(admin).change_map(
      {{.kind = MapChangeKind::ChangeSettings, .assignments = changes}});
  if (!map.is_ok()) {
    return map.get_status();
  }
  for (const auto deadline = std::chrono::steady_clock::now() + 15s;;
       std::this_thread::sleep_for(50ms)) {
    std::vector<NodeId> silent_nodes;
    std::vector<NodeId> outdated_nodes;
    for (const auto& [node, reply] : admin.execute_on_all("status", {{"summary", true}})) {
      if (map->find_node(node) == nullptr) {
        continue;
      }
      if (!reply.is_ok()) {
        silent_nodes.push_back(node);
      } else if (reply->at("map_version") < map->version) {
        outdated_nodes.push_back(node);
      }
    }
    if (outdated_nodes.empty()) {
      return silent_nodes;
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::Unavailable,
                        "the change is committed, but has not reached node {}",
                        fmt::join(outdated_nodes, ", "));
    }
  }
}

}  // namespace tandemkv
