#include "cluster/admin/cluster_creator.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "cluster/admin/map_client.h"
#include "cluster/founder_hosts.h"
#include "cluster/initial_map.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "common/config_file.h"
#include "runtime/random_seed.h"

namespace tandemkv {
namespace {

constexpr std::chrono::milliseconds retry_delay{20};

using NodesByCluster = std::map<ClusterId, std::vector<NodeId>>;

NodesByCluster group_nodes(const IdentityReports& reports) {
  NodesByCluster groups;
  for (const auto& [node, report] : reports) {
    if (report.is_ok()) {
      groups[report->cluster_id].push_back(node);
    }
  }
  return groups;
}

Status make_replacement_error(const NodesByCluster& groups) {
  std::vector<std::string> descriptions;
  for (const auto& [cluster_id, nodes] : groups) {
    descriptions.push_back(
        fmt::format("node {}: {}", fmt::join(nodes, ", "), describe_cluster(cluster_id)));
  }
  return make_error(
      ErrorCode::InvalidArgument,
      "refusing to replace a cluster ({}); start its other nodes on their own disks. "
      "An empty node joins once it is restarted with cluster_id in its configuration. "
      "These data directories may have the last copies of its data; to discard that "
      "for good, give every node an empty data directory",
      fmt::join(descriptions, "; "));
}

// Returns the nodes that have not shown that they have no other cluster.
std::vector<NodeId> list_unconfirmed_nodes(const IdentityReports& reports) {
  std::vector<NodeId> nodes;
  for (const auto& [node, report] : reports) {
    if (!report.is_ok()) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

// True if a node reports that its cluster was created with the founders of the configuration.
bool has_configured_founders(AdminClient& admin) {
  ClusterConfig config = admin.get_config();
  for (const auto& [node, reply] :
       admin.execute_on_all("get_identity", {{"lists_founder_hosts", true}})) {
    if (reply.is_ok() && reply->contains("founder_hosts")) {
      const std::vector<std::string> hosts = reply->at("founder_hosts");
      const std::uint64_t placement_hash = reply->at("placement_hash");
      // A founder without a replica has no effect on placement_hash.
      if (hosts.size() != list_founder_hosts(config).size() ||
          hosts.size() < config.replica_count) {
        return false;
      }
      restore_founder_hosts(hosts, placement_hash, config);
      return hash_placement(make_initial_map(config).placement) == placement_hash;
    }
  }
  return false;
}

// A removed founder stays in the configuration, and never answers again. Any other node that the
// map lacks may belong to another cluster, and so may a founder that was never in the map.
void erase_removed_founders(AdminClient& admin, std::vector<NodeId>& nodes) {
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  for (const NodeConfig& node : admin.get_config().nodes) {
    if (map.is_ok() && node.is_founder && map->find_node(node.id) == nullptr) {
      std::erase(nodes, node.id);
    }
  }
}

}  // namespace

Result<CreationOutcome> create_cluster(AdminClient& admin, Duration timeout,
                                       const std::function<void()>& delete_configured_id) {
  ClusterId proposed_id = ClusterId::None;
  ClusterId expected_id = get_configured_cluster_id(admin.get_config());
  bool have_all_nodes_confirmed = false;
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;;
       std::this_thread::sleep_for(retry_delay)) {
    const IdentityReports reports = admin.fetch_identities();
    const NodesByCluster groups = group_nodes(reports);
    Status status;
    std::vector<NodeId> unconfirmed_nodes = list_unconfirmed_nodes(reports);
    have_all_nodes_confirmed |= groups.size() == 1 && unconfirmed_nodes.empty();
    const bool has_member = groups.size() > groups.count(ClusterId::None);
    if (has_member) {
      const auto& [cluster_id, nodes] = *groups.begin();
      if (groups.size() == 1 && nodes.size() > admin.get_config().replica_count / 2) {
        if (expected_id != ClusterId::None && expected_id != cluster_id) {
          return make_error(ErrorCode::InvalidArgument,
                            "the nodes belong to {}, but the configuration has cluster_id = "
                            "\"{}\"; correct the key if these are the right disks",
                            describe_cluster(cluster_id), format_cluster_id(expected_id));
        }
        if (have_all_nodes_confirmed) {
          unconfirmed_nodes.clear();
        } else if (expected_id == ClusterId::None && has_configured_founders(admin)) {
          erase_removed_founders(admin, unconfirmed_nodes);
        }
        return CreationOutcome{cluster_id, cluster_id == proposed_id, std::move(unconfirmed_nodes)};
      }
      status = make_replacement_error(groups);  // Unless the other nodes join in time.
    } else if (const Result<ClusterMap> map =
                   plan_creation(admin.get_config(), reports, make_cluster_id(make_random_seed()));
               map.is_ok()) {
      if (std::exchange(expected_id, ClusterId::None) != ClusterId::None) {
        delete_configured_id();
      }
      status = admin.send_initial_map(*map);
      if (status.is_ok() || status.code == ErrorCode::Conflict) {
        proposed_id = status.is_ok() ? map->cluster_id : proposed_id;
        status = make_error(ErrorCode::Indeterminate,
                            "node {} has not stored the new cluster yet; repeat the command",
                            map->nodes.front().id);
      }
    } else {
      status = map.get_status();
    }
    const bool is_final = !has_member && (status.code == ErrorCode::InvalidArgument ||
                                          status.code == ErrorCode::Unauthorized);
    if (is_final || std::chrono::steady_clock::now() >= deadline) {
      return status;
    }
  }
}

}  // namespace tandemkv
