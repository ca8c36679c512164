#include "cluster/admin/settings_client.h"

#include <algorithm>
#include <thread>

#include "cluster/admin/map_client.h"
#include "common/check.h"
#include "common/strong_only_rule.h"

namespace tandemkv {
namespace {

// A node of release 0.2.0 would take a rule with a key pattern for the name of a field.
Status check_feature_level(AdminClient& admin, const std::vector<std::string>& changes) {
  constexpr int key_pattern_feature_level = 2;
  const auto has_key_pattern = [](const std::string& change) {
    StoredSettings settings;
    ClusterConfig config;
    std::ignore = change_stored_settings(settings, {change});  // The cluster reports an error.
    apply_stored_settings(settings, config);
    return std::ranges::any_of(config.strong_only_fields, [](const std::string& text) {
      return StrongOnlyRule(text).has_key_pattern;
    });
  };
  if (std::ranges::none_of(changes, has_key_pattern)) {
    return {};
  }
  for (const auto& [node, reply] : admin.execute_on_all("status", {{"summary", true}})) {
    if (reply.is_ok() && reply->at("process").at("feature_level") < key_pattern_feature_level) {
      return make_error(ErrorCode::InvalidArgument,
                        "a rule with a key pattern needs feature level {}, which the shards of "
                        "node {} lack; upgrade and start all nodes first",
                        key_pattern_feature_level, node);
    }
  }
  return {};
}

}  // namespace

Result<std::vector<NodeId>> set_stored_settings(AdminClient& admin,
                                                const std::vector<std::string>& changes) {
  using namespace std::chrono_literals;
  if (Status status = check_feature_level(admin, changes); !status.is_ok()) {
    return status;
  }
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
