#include "cluster/admin/settings_client.h"

#include <algorithm>
#include <set>
#include <thread>

#include "cluster/admin/cluster_status.h"
#include "cluster/admin/map_client.h"
#include "common/check.h"

namespace tandemkv {
namespace {

constexpr std::chrono::seconds enforcement_timeout{15};

// A node gets the settings from each peer before that peer's vote. So no leader with the old ones
// can commit once the present leader and a majority have stored them, however a move then ends.
// The witness of a node without them accepts outdated writes, whose replay only the log can
// prevent.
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
    if (missing_count > 0 &&
        (2 * missing_count >= shard.voters.size() || !shard.is_available ||
         !synced_nodes.contains(shard.leader) || shard.has_unlogged_settings)) {
      shards.push_back(shard.shard);
    }
  }
  return shards;
}

}  // namespace

Result<std::vector<NodeId>> set_stored_settings(AdminClient& admin,
                                                const std::vector<std::string>& changes) {
  using namespace std::chrono_literals;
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
      if (replies[index].is_ok()) {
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
