// The steps that `status` names for a shard's problem.

#include <gmock/gmock.h>

#include "cluster/admin/cluster_status.h"

namespace tandemkv {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string explain_excluded_sole_replica(bool is_exclusion_revocable) {
  const NodeId node{1};
  NodeReports reports;
  reports.emplace(node,
                  NodeReport{.replicas = {{.term = Term{1},
                                           .trust = Trust::Excluded,
                                           .voters = {node},
                                           .is_exclusion_revocable = is_exclusion_revocable}}});
  ClusterMap map{.placement = {{node}, {node}}};
  map.nodes.push_back({.id = node});
  return merge_reports(map, reports).shards.front().problem;
}

TEST(StatusAdviceTest, NamesVouchOnlyForSoleReplicaThatItCanRelease) {
  EXPECT_THAT(explain_excluded_sole_replica(true),
              HasSubstr("`tandemkv shard vouch 1 --disk-is-current`"));
  EXPECT_THAT(explain_excluded_sole_replica(false), Not(HasSubstr("vouch")));
}

}  // namespace
}  // namespace tandemkv
