#include "archive/standby/role_client.h"

#include <algorithm>
#include <numeric>
#include <thread>

#include "archive/standby/standby_cursor.h"
#include "cluster/admin/map_client.h"
#include "common/check.h"
#include "wire/frame.h"

namespace tandemkv {

Status RoleClient::refresh_map() {
  Result<ClusterMap> map = MapClient(*admin_).fetch_map();
  if (!map.is_ok()) {
    return map.get_status();
  }
  map_ = std::move(*map);
  return {};
}

Result<ShardTable> RoleClient::fetch_shard_table() {
  const Status status = refresh_map();
  return status.is_ok() ? Result(map_.make_shard_table()) : status;
}

Result<std::string> RoleClient::call_node(const std::vector<AdminCall>& calls) {
  const AdminCall& call = calls.front();
  Result<std::string> body = std::string();
  // That raises the frame limit of the connection.
  if (call.payload.size() > max_request_bytes) {
    AdminCall announcement{call.node, call.command, call.arguments};
    announcement.arguments["is_large_change_next"] = true;
    body = std::move(admin_->execute_calls({announcement}).front());
  }
  if (body.is_ok()) {
    const Duration transfer_time = std::chrono::seconds(call.payload.size() >> 20);
    body = std::move(admin_->execute_calls(calls, default_admin_timeout + transfer_time).front());
  }
  if (body.get_status().message.find(admin_timeout_message) != std::string::npos) {
    silent_nodes_.insert(call.node);
  } else {
    silent_nodes_.erase(call.node);
  }
  return body;
}

Result<RoleState> RoleClient::call_leader(ShardId shard, std::string payload) {
  using namespace std::chrono_literals;
  std::vector<AdminCall> calls{{NodeId::None, "set_role", {{"shard", shard}}, std::move(payload)}};
  Status error = make_error(ErrorCode::Unavailable, "the cluster map lacks it");
  for (const auto deadline = std::chrono::steady_clock::now() + timeout_;;
       std::this_thread::sleep_for(20ms)) {
    std::vector<NodeId> nodes = to_integer(shard) < map_.placement.size()
                                    ? map_.placement[to_integer(shard)]
                                    : std::vector<NodeId>();
    NodeId& leader = leaders_[shard];
    std::ranges::stable_sort(nodes, {}, [&](NodeId node) {
      return std::pair(silent_nodes_.contains(node), node != leader);
    });
    for (const NodeId node : nodes) {
      calls.front().node = leader = node;
      const Result<std::string> body = call_node(calls);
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
  const bool has_changed = *result == RoleState{state.hashes, change.detail};
  state = *result;
  return has_changed ? Status() : make_role_conflict(shard);
}

Status make_role_conflict(ShardId shard) {
  return make_error(ErrorCode::Conflict, "another process or a split has changed shard {}", shard);
}

std::uint64_t compute_fence_digest(const std::set<std::uint64_t>& fence_ids) {
  return fence_ids.empty() || fence_ids.contains(0)
             ? 0
             : std::accumulate(fence_ids.begin(), fence_ids.end(), std::uint64_t{0}) | 1;
}

Result<std::uint64_t> set_cluster_role(RoleClient& client, ShardRole role,
                                       std::optional<FenceLabel> request) {
  const Result<ShardTable> table = client.fetch_shard_table();
  if (!table.is_ok()) {
    return table.get_status();
  }
  // Programs of 0.4.0 cannot read a label, and make no fence request.
  if (request && (request->request_number == 0 || client.get_cluster_version() < 5)) {
    request.reset();
  }
  Status first_error;
  std::set<std::uint64_t> fence_ids;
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
    // The archiver of another part may have applied the same request.
    if (status.code == ErrorCode::Conflict && state.is_ok() && request &&
        state->hashes == table->get_range(shard) &&
        state->detail.fence.has_applied_request(*request)) {
      status = {};
    }
    fence_ids.insert(status.is_ok() ? state->detail.fence.fence_id : 0);
    first_error = first_error.is_ok() ? status : first_error;
  }
  return first_error.is_ok() ? Result(compute_fence_digest(fence_ids)) : first_error;
}

}  // namespace tandemkv
