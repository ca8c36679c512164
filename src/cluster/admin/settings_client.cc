#include "cluster/admin/settings_client.h"

#include <algorithm>
#include <set>
#include <thread>

#include "cluster/admin/cluster_status.h"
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

constexpr std::chrono::seconds enforcement_timeout{15};

// A node gets the settings from each peer before that peer's vote. So no leader with the old ones
// can commit once the present leader and a majority have stored them, however a move then ends.
std::vector<ShardId> list_unenforced_shards(const ClusterStatus& status,
                                            const std::set<NodeId>& synced_nodes) {
  std::vector<ShardId> shards;
  for (const ShardStatus& shard : status.shards) {
    std::set<NodeId> members(shard.voters.begin(), shard.voters.end());
    for (const ReplicaMove& move : status.moves) {
      if (move.shard == shard.shard) {
        members.insert(move.target);
      }
    }
    const std::size_t missing_count =
        std::ranges::count_if(members, [&](NodeId node) { return !synced_nodes.contains(node); });
    if (missing_count > 0 && (2 * missing_count >= shard.voters.size() || !shard.is_available ||
                              !synced_nodes.contains(shard.leader))) {
      shards.push_back(shard.shard);
    }
  }
  return shards;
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
  std::set<NodeId> called_nodes;
  std::set<NodeId> synced_nodes;
  for (const auto deadline = std::chrono::steady_clock::now() + enforcement_timeout;;
       std::this_thread::sleep_for(50ms)) {
    const bool is_last_attempt = std::chrono::steady_clock::now() > deadline;
    std::vector<AdminCall> calls;
    std::vector<NodeId> outdated_nodes;
    for (const auto& [node, reply] : admin.execute_on_all("status", {{"summary", true}})) {
      if (map->find_node(node) == nullptr || called_nodes.contains(node) || !reply.is_ok()) {
        continue;
      }
      if (reply->at("map_version") < map->version) {
        outdated_nodes.push_back(node);
      } else {
        calls.push_back({node, "sync_map"});
        called_nodes.insert(node);
      }
    }
    const std::vector<Result<std::string>> replies =
        admin.execute_calls(calls, enforcement_timeout);
    for (std::size_t index = 0; index < calls.size(); ++index) {
      // Release 0.2 does not know that command.
      if (replies[index].is_ok() ||
          replies[index].get_status().code == ErrorCode::InvalidArgument) {
        synced_nodes.insert(calls[index].node);
      }
    }
    std::vector<NodeId> silent_nodes;
    for (const MapNode& node : map->nodes) {
      if (!synced_nodes.contains(node.id)) {
        silent_nodes.push_back(node.id);
      }
    }
    if (silent_nodes.empty()) {
      return silent_nodes;
    }
    std::string problem = fmt::format("has not reached node {}", fmt::join(outdated_nodes, ", "));
    if (outdated_nodes.empty()) {
      const Result<ClusterStatus> status = fetch_cluster_status(admin, default_admin_timeout);
      const std::vector<ShardId> shards =
          status.is_ok() ? list_unenforced_shards(*status, synced_nodes) : std::vector<ShardId>();
      if (status.is_ok() && shards.empty()) {
        return silent_nodes;
      }
      problem = fmt::format("node {} has not stored it, so it is not enforced in {} shards",
                            fmt::join(silent_nodes, ", "),
                            status.is_ok() ? shards.size() : admin.get_config().shard_count);
    }
    if (is_last_attempt) {
      return make_error(ErrorCode::Unavailable,
                        "the change is committed, but {}; repeat the command later", problem);
    }
  }
}

}  // namespace tandemkv
