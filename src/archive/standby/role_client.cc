#include "archive/standby/role_client.h"

#include <thread>

#include "archive/standby/standby_cursor.h"
#include "cluster/admin/map_client.h"
#include "common/check.h"
#include "wire/codec.h"

namespace tandemkv {

Status RoleClient::refresh_map() {
  Result<ClusterMap> map = MapClient(*admin_).fetch_map();
  if (!map.is_ok()) {
    return map.get_status();
  }
  if (constexpr ClusterVersion role_cluster_version = 4;
      map->cluster_version < role_cluster_version) {
    return make_error(ErrorCode::Unavailable, "roles need cluster version {}; finish the upgrade",
                      role_cluster_version);
  }
  map_ = std::move(*map);
  return {};
}

Result<ShardTable> RoleClient::fetch_shard_table() {
  const Status status = refresh_map();
  return status.is_ok() ? Result(map_.make_shard_table()) : status;
}

Result<RoleState> RoleClient::call_leader(ShardId shard, std::string payload) {
  using namespace std::chrono_literals;
  std::vector<AdminCall> calls{{NodeId::None, "set_role", {{"shard", shard}}, std::move(payload)}};
  Status error = make_error(ErrorCode::Unavailable, "the cluster map lacks it");
  for (const auto deadline = std::chrono::steady_clock::now() + timeout_;;
       std::this_thread::sleep_for(20ms)) {
    const std::vector<NodeId> nodes = to_integer(shard) < map_.placement.size()
                                          ? map_.placement[to_integer(shard)]
                                          : std::vector<NodeId>();
    std::size_t& leader_index = leader_indexes_[shard];
    for (std::size_t count = 0; count < nodes.size(); ++count, ++leader_index) {
      calls.front().node = nodes[leader_index % nodes.size()];
      const Result<std::string> body = std::move(admin_->execute_calls(calls).front());
      if (RoleState state; body.is_ok() && decode_fields(*body, state)) {
        return state;
      }
      error = body.is_ok() ? Status{ErrorCode::IoError, "a reply is malformed"} : body.get_status();
      if (error.code == ErrorCode::Unauthorized || error.code == ErrorCode::InvalidArgument) {
        return error;
      }
      if (error.code == ErrorCode::Overloaded) {
        break;
      }
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::Unavailable, "no leader of shard {} answers; the last error: {}",
                        shard, error.message);
    }
    if (Status status = error.code == ErrorCode::Overloaded ? Status() : refresh_map();
        !status.is_ok()) {
      return status;
    }
  }
}

Result<RoleState> RoleClient::read_role(const ShardTable& table, ShardId shard) {
  Result<RoleState> state = call_leader(shard, {});
  if (state.is_ok() && state->hashes != table.get_range(shard)) {
    return make_error(ErrorCode::Conflict, "shard {} is being split", shard);
  }
  return state;
}

Status RoleClient::change_role(ShardId shard, RoleState& state, RoleDetail detail,
                               std::string_view effects) {
  const RoleChange change{state, std::move(detail), effects};
  const Result<RoleState> result = call_leader(shard, encode_to_string(change));
  if (!result.is_ok()) {
    return result.get_status();
  }
  if (*result != RoleState{state.hashes, change.detail}) {
    return make_error(ErrorCode::Conflict, "another process or a split has changed shard {}",
                      shard);
  }
  state = *result;
  return {};
}

Status set_cluster_role(RoleClient& client, ShardRole role, std::optional<FenceLabel> request) {
  const Result<ShardTable> table = client.fetch_shard_table();
  if (!table.is_ok()) {
    return table.get_status();
  }
  // Programs of 0.4.0 cannot read a label, and make no fence request.
  if (request && (request->request_number == 0 || client.get_cluster_version() < 5)) {
    request.reset();
  }
  Status first_error;
  for (const ShardId shard : table->list_data_shards()) {
    Result<RoleState> state = client.read_role(*table, shard);
    Status status = state.get_status();
    if (status.is_ok() && state->detail.role == ShardRole::Standby) {
      status =
          make_error(ErrorCode::InvalidArgument,
                     "shard {} is of a standby, which only a promotion makes consistent", shard);
    } else if (status.is_ok() &&
               (state->detail.role != role ||
                (request && !state->detail.fence.has_applied_request(*request)))) {
      // A promoted cluster must stay recognizable as one.
      StandbyCursor cursor = decode_standby_cursor(state->detail.cursor).value_or(StandbyCursor());
      FenceLabel fence = request.value_or(FenceLabel());
      if (request) {
        const std::uint64_t fence_id = state->detail.fence.fence_id;
        fence.fence_id = fence_id != 0 ? fence_id : make_random_seed() | 1;
      }
      status = client.change_role(shard, *state, {role, encode_new_cursor(cursor), fence});
    }
    first_error = first_error.is_ok() ? status : first_error;
  }
  return first_error;
}

}  // namespace tandemkv
