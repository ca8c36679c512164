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
  ClusterMap map{.placement = {{node}}};
  map.nodes.push_back({.id = node});
  return merge_reports(map, reports).metadata_shard.problem;
}

TEST(StatusAdviceTest, NamesVouchOnlyForSoleReplicaThatItCanRelease) {
  EXPECT_THAT(explain_excluded_sole_replica(true),
              HasSubstr("`tandemkv shard vouch 1 --disk-is-current`"));
  EXPECT_THAT(explain_excluded_sole_replica(false), Not(HasSubstr("vouch")));
}

// The sole replica of a shard moves from node 1 to node 2.
std::string explain_move(const std::string& source_version, const std::string& target_version) {
  const NodeId source{1};
  const NodeId target{2};
  NodeReports reports;
  reports.emplace(source, NodeReport{.process = {.version = source_version},
                                     .replicas = {{.term = Term{1},
                                                   .leader = source,
                                                   .is_serving = true,
                                                   .trust = Trust::Verified,
                                                   .voters = {source}}}});
  reports.emplace(target, NodeReport{.process = {.version = target_version}});
  ClusterMap map{.placement = {{target}}};
  map.nodes = {{.id = source}, {.id = target}};
  map.moves.push_back({ShardId{0}, source, target});
  return merge_reports(map, reports).metadata_shard.problem;
}

TEST(StatusAdviceTest, NamesUpgradeOfTargetThatCannotDecodeTheLog) {
  EXPECT_THAT(explain_move("0.3.2", "0.2.0"), HasSubstr("upgrade node 2"));
  EXPECT_EQ(explain_move("0.2.0", "0.2.0"), "");
  EXPECT_EQ(explain_move("0.3.2", "0.3.0"), "");
}

}  // namespace
}  // namespace tandemkv
