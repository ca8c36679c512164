#pragma once

#include <memory>
#include <optional>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

using PendingRole = std::shared_ptr<std::optional<Result<RoleState>>>;

// Posts what the admin command set_role does. Without expected_state, it expects the latest one.
inline PendingRole submit_role_change(SimulatedNode& leader, ShardId shard, RoleDetail detail,
                                      std::string effects = {},
                                      std::optional<RoleState> expected_state = {}) {
  const auto reply = std::make_shared<std::optional<Result<RoleState>>>();
  leader.get_process().post_event([=, &leader] {
    ShardLeader& shard_leader = *leader.find_replica(shard)->get_leader();
    const RoleState latest_state{leader.get_node().get_shard_table().get_range(shard),
                                 shard_leader.get_latest().get_role()};
    const RoleChange change{expected_state.value_or(latest_state), detail, effects};
    shard_leader.get_role_changes().change_role(
        &change, [reply](const Result<RoleState>& state) { *reply = state; });
  });
  return reply;
}

}  // namespace tandemkv::simulator
