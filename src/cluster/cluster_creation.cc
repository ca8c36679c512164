#include "cluster/cluster_creation.h"

#include "common/check.h"
#include "common/cluster_id.h"
#include "common/instrumentation.h"
#include "common/keys.h"
#include "wire/codec.h"

namespace tandemkv {

std::uint64_t hash_placement(const Placement& placement) {
  return hash_bytes(encode_to_string(placement));
}

Result<ClusterMap> plan_creation(const ClusterConfig& config, const IdentityReports& reports,
                                 ClusterId cluster_id) {
  ClusterMap map = make_initial_map(config);
  map.cluster_id = cluster_id;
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
    if (report->cluster_id != ClusterId::None && !IS_MUTATED("I1_create_again")) {
      return make_error(ErrorCode::InvalidArgument, "node {} already belongs to {}", node.id,
                        describe_cluster(report->cluster_id));
    }
    if (report->placement_hash != placement_hash) {
      return make_error(ErrorCode::InvalidArgument,
                        "the configuration of node {} differs from this one in replica_count or "
                        "in the founding nodes",
                        node.id);
    }
    if (node.is_founder) {
      map.founding_disks.push_back(report->disk_id);
    }
  }
  return map;
}

}  // namespace tandemkv
