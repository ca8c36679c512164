#include "cluster/cluster_creation.h"

#include <algorithm>
#include <map>

#include "cluster/initial_map.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "common/keys.h"
#include "common/name_normalization.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

// The initial placement would count each spelling as a failure domain of its own.
Status check_spellings(const ClusterConfig& config, std::string_view label_name,
                       std::string MapNode::*label,
                       std::string (*normalize_name)(std::string_view)) {
  std::map<std::string, MapNode> first_nodes;
  for (const NodeConfig& node_config : config.nodes) {
    const MapNode node = make_map_node(node_config);
    const std::string name = normalize_name(node.*label);
    const MapNode& first_node = first_nodes.emplace(name, node).first->second;
    const bool is_blank = name.empty() && !(node.*label).empty();
    if (is_blank || first_node.*label != node.*label) {
      return make_error(ErrorCode::InvalidArgument,
                        "node {} at line {} of the configuration has {} {}, which is {}; correct "
                        "it, and restart the nodes",
                        node.id, node_config.line_number, label_name, quote_bytes(node.*label),
                        is_blank ? "blank"
                                 : fmt::format("another spelling of {} of node {}",
                                               quote_bytes(first_node.*label), first_node.id));
    }
  }
  return {};
}

}  // namespace

bool is_awaiting_cluster_id(const IdentityReports& reports) {
  ClusterId highest_id = ClusterId::None;
  for (const auto& [node, report] : reports) {
    highest_id = report.is_ok() ? std::max(highest_id, report->cluster_id) : highest_id;
  }
  return highest_id == ClusterId::Legacy;
}

std::uint64_t hash_placement(const Placement& placement) {
  return hash_bytes(encode_to_string(placement));
}

Result<ClusterMap> plan_creation(const ClusterConfig& config, const IdentityReports& reports,
                                 ClusterId cluster_id) {
  for (const Status& status : {check_spellings(config, "zone", &MapNode::zone, normalize_zone),
                               check_spellings(config, "host", &MapNode::host, normalize_host)}) {
    if (!status.is_ok()) {
      return status;
    }
  }
  ClusterMap map = make_initial_map(config);
  map.settings = {1, list_stored_assignments(config)};
  map.cluster_id = cluster_id;
  map.cluster_version = current_cluster_version;
  const std::uint64_t placement_hash = hash_placement(map.placement);
  // The nodes that are no founders count too, since a cluster may have moved to them.
  for (const NodeConfig& node : config.nodes) {
    const Result<IdentityReport>& report = reports.at(node.id);
    if (!report.is_ok()) {
      return make_error(report.get_status().code,
                        "{}; every node of the configuration must be running, to show that it "
                        "holds no cluster",
                        report.get_status().message);
    }
    if (report->cluster_id != ClusterId::None) {
      return make_error(ErrorCode::InvalidArgument, "node {} already belongs to {}", node.id,
                        describe_cluster(report->cluster_id));
    }
    if (report->placement_hash != placement_hash) {
      return make_error(ErrorCode::InvalidArgument,
                        "the configuration of node {} differs from this one in replica_count or "
                        "in the founding nodes; restart it with this file",
                        node.id);
    }
    if (report->max_cluster_version < min_cluster_version) {
      return make_error(ErrorCode::InvalidArgument, "node {} {}", node.id,
                        outdated_cluster_message);
    }
    map.cluster_version = std::min(map.cluster_version, report->max_cluster_version);
    // N7: the other nodes too, which may still expect the cluster that this one replaces.
    map.founding_disks.push_back(report->disk_id);
    if (report->start_id != report->disk_id && report->start_id != DiskId::None) {
      map.founding_disks.push_back(report->start_id);
    }
  }
  return map;
}

}  // namespace tandemkv
