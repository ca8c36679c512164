#include "cluster/admin/admin_client.h"

#include <absl/algorithm/container.h>

#include <utility>

#include "cluster/admin/map_json.h"
#include "common/check.h"
#include "common/config_file.h"
#include "wire/messages.h"

namespace tandemkv {
namespace {

Result<IdentityReport> parse_identity(const Result<std::string>& body) {
  const Result<nlohmann::json> reply = parse_admin_reply(body);
  return reply.is_ok() ? Result<IdentityReport>(reply->get<IdentityReport>()) : reply.get_status();
}

}  // namespace

Result<nlohmann::json> parse_admin_reply(const Result<std::string>& body) {
  if (!body.is_ok()) {
    return body.get_status();
  }
  nlohmann::json reply = nlohmann::json::parse(*body, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object()) {
    return Status{ErrorCode::IoError, "the reply to an admin command is not a JSON object"};
  }
  return Result<nlohmann::json>(std::move(reply));
}

Result<std::unique_ptr<AdminClient>> AdminClient::open_cluster(
    ClusterConfig config, const std::filesystem::path& credentials_directory) {
  Result<Security> security = load_security(config, Role::Operator, credentials_directory);
  if (!security.is_ok()) {
    return security.get_status();
  }
  return std::make_unique<AdminClient>(std::move(config), std::move(*security));
}

AdminClient::AdminClient(ClusterConfig config, Security security)
    : config_(std::move(config)), security_(std::move(security)), transport_(loop_, security_) {
  for (const NodeConfig& node : config_.nodes) {
    addresses_[node.id] = node.address;
  }
}

void AdminClient::add_address(NodeId node, const std::string& address) {
  if (addresses_.emplace(node, address).second) {
    const std::scoped_lock lock(shared_addresses_->mutex);
    shared_addresses_->addresses.emplace(node, address);
  }
}

void AdminClient::copy_shared_addresses() {
  const std::scoped_lock lock(shared_addresses_->mutex);
  addresses_.insert(shared_addresses_->addresses.begin(), shared_addresses_->addresses.end());
}

std::unique_ptr<AdminClient> AdminClient::open_sibling() const {
  auto sibling = std::make_unique<AdminClient>(config_, security_);
  sibling->addresses_ = addresses_;
  sibling->shared_addresses_ = shared_addresses_;
  sibling->identity_ = identity_;
  return sibling;
}

ClusterId AdminClient::find_cluster_id(Duration timeout) {
  if (identity_.cluster_id != ClusterId::None) {
    return identity_.cluster_id;
  }
  expected_cluster_id_ = get_configured_cluster_id(config_);
  std::map<ClusterId, std::size_t> node_counts;
  const std::vector<AdminCall> calls = make_calls("get_identity");
  const Replies bodies = send_calls(calls, timeout, [&](std::string_view body) {
    if (const Result<IdentityReport> report = parse_identity(std::string(body));
        report.is_ok() && report->cluster_id > ClusterId::Legacy &&
        (expected_cluster_id_ == ClusterId::None || report->cluster_id == expected_cluster_id_)) {
      const std::size_t node_count = ++node_counts[report->cluster_id];
      identity_ = node_count > node_counts[identity_.cluster_id] ? *report : identity_;
    }
    return 2 * node_counts[identity_.cluster_id] > calls.size();
  });
  // The other nodes get a new Hello, with the id.
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const Result<IdentityReport> report = parse_identity(bodies[index]);
    const auto connection = node_connections_.find(calls[index].node);
    if (connection != node_connections_.end() &&
        (!report.is_ok() || report->cluster_id != identity_.cluster_id)) {
      drop_connection(connection->second, ErrorCode::Unavailable, {});
    }
  }
  return identity_.cluster_id;
}

IdentityReports AdminClient::fetch_identities() {
  const std::vector<AdminCall> calls = make_calls("get_identity");
  const Replies bodies = send_calls(calls, default_admin_timeout);
  IdentityReports reports;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    reports.emplace(calls[index].node, parse_identity(bodies[index]));
  }
  return reports;
}

Status AdminClient::send_initial_map(const ClusterMap& map) {
  const AdminCall call{map.nodes.front().id, "create_cluster", {{"map", map}}};
  return send_calls({call}, default_admin_timeout).front().get_status();
}

std::vector<Result<std::string>> AdminClient::execute_calls(const std::vector<AdminCall>& calls,
                                                            Duration timeout) {
  find_cluster_id(std::min(timeout, default_admin_timeout));
  return send_calls(calls, timeout);
}

std::vector<AdminCall> AdminClient::make_calls(const std::string& command,
                                               const nlohmann::json& arguments) {
  copy_shared_addresses();
  std::vector<AdminCall> calls;
  for (const auto& [node, address] : addresses_) {
    calls.push_back({node, command, arguments});
  }
  return calls;
}

AdminClient::Replies AdminClient::send_calls(const std::vector<AdminCall>& calls, Duration timeout,
                                             std::function<bool(std::string_view)> handle_reply) {
  copy_shared_addresses();
  reply_handler_ = std::move(handle_reply);
  loop_.run_iteration(Duration::zero());  // Detects connections that closed since the last call.
  Instant deadline = loop_.get_time() + timeout;
  std::vector<Result<std::string>> results;
  results.reserve(calls.size());  // pending_calls_ points into it.
  for (const AdminCall& call : calls) {
    results.emplace_back(
        make_error(ErrorCode::InvalidArgument, "node {} has no known address", call.node));
    if (addresses_.contains(call.node)) {
      const ConnectionId connection = get_connection(call.node);
      pending_calls_[++last_tag_] = {connection, &results.back()};
      transport_.send_message(
          connection, AdminRequest{last_tag_, call.command, call.arguments.dump(), call.payload});
    }
  }
  loop_.wake_up();
  for (std::size_t received_bytes = 0; !pending_calls_.empty() && loop_.get_time() < deadline;) {
    loop_.run_iteration(deadline - loop_.get_time());
    // A large reply on a slow link may take any time, as long as its bytes arrive.
    std::size_t byte_count = 0;
    for (const auto& [connection, state] : connections_) {
      byte_count += transport_.get_partial_frame_bytes(connection);
    }
    if (std::exchange(received_bytes, byte_count) < byte_count) {
      deadline = loop_.get_time() + timeout;
    }
  }
  while (!pending_calls_.empty()) {
    const std::string reason =
        fmt::format("{} {} ms", admin_timeout_message, timeout.count() / 1000);
    const PendingCall call = pending_calls_.begin()->second;
    if (const Connection& state = connections_.at(call.connection);
        keeps_silent_connections_ && state.is_open) {
      *call.result = make_error(ErrorCode::Indeterminate, "node {}: {}", state.node, reason);
      pending_calls_.erase(pending_calls_.begin());
    } else {
      drop_connection(call.connection, ErrorCode::Indeterminate, reason);
    }
  }
  reply_handler_ = nullptr;
  return results;
}

Result<nlohmann::json> AdminClient::execute_call(const AdminCall& call, Duration timeout) {
  return parse_admin_reply(execute_calls({call}, timeout).front());
}

std::map<NodeId, Result<nlohmann::json>> AdminClient::execute_on_all(
    const std::string& command, const nlohmann::json& arguments, Duration timeout) {
  const std::vector<AdminCall> calls = make_calls(command, arguments);
  const std::vector<Result<std::string>> bodies = execute_calls(calls, timeout);
  std::map<NodeId, Result<nlohmann::json>> replies;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    replies.emplace(calls[index].node, parse_admin_reply(bodies[index]));
  }
  return replies;
}

std::map<NodeId, ProcessUsage> AdminClient::get_process_usage(Duration timeout) {
  std::map<NodeId, ProcessUsage> usage;
  for (const auto& [node, reply] : execute_on_all("process", nlohmann::json::object(), timeout)) {
    if (reply.is_ok()) {
      reply->get_to(usage[node]);
    }
  }
  return usage;
}

Status AdminClient::throttle_replication(ShardId shard,
                                         std::optional<std::uint64_t> entries_per_second,
                                         Duration duration) {
  const nlohmann::json arguments = {{"shard", shard},
                                    {"entries_per_second", entries_per_second.value_or(0)},
                                    {"duration_us", entries_per_second ? duration.count() : 0}};
  Status status = make_error(ErrorCode::Unavailable, "no leader of shard {} answers", shard);
  std::vector<AdminCall> calls;
  for (const auto& [node, reply] : execute_on_all("get_throttle_fence", {{"shard", shard}})) {
    if (reply.is_ok()) {
      calls.emplace_back(AdminCall{node, "throttle", arguments}).arguments.update(*reply);
    } else if (reply.get_status().code == ErrorCode::Unauthorized) {
      // Only the refusal of the second command is logged.
      calls.push_back({node, "throttle", arguments});
    }
  }
  for (const Result<std::string>& reply : execute_calls(calls)) {
    if (reply.is_ok()) {
      return {};
    }
    if (const ErrorCode code = reply.get_status().code;
        code == ErrorCode::Unauthorized || code == ErrorCode::Conflict) {
      status = reply.get_status();
    }
  }
  return status;
}

ConnectionId AdminClient::get_connection(NodeId node) {
  const auto [position, is_new] = node_connections_.try_emplace(node);
  if (is_new) {
    position->second = transport_.open_connection(addresses_.at(node), *this);
    connections_[position->second].node = node;
    transport_.send_message(
        position->second,
        Hello{.cluster_name = config_.name,
              .shard_count = config_.shard_count,
              .target = node,
              .cluster_id = identity_.cluster_id != ClusterId::None ? identity_.cluster_id
                                                                    : expected_cluster_id_,
              .accepts_legacy_target = absl::c_linear_search(identity_.legacy_nodes, node)});
  }
  return position->second;
}

void AdminClient::handle_open(ConnectionId connection) {
  connections_.at(connection).is_open = true;
}

void AdminClient::handle_frame(ConnectionId connection, std::string_view payload) {
  const auto type = get_frame_type<MessageType>(payload);
  if (Refusal refusal; type == Refusal::type && decode_frame(payload, refusal)) {
    drop_connection(connection, refusal.code, refusal.message);
  } else if (AdminReply reply; type != AdminReply::type || !decode_frame(payload, reply)) {
    drop_connection(connection, ErrorCode::Indeterminate, "malformed reply");
  } else if (const auto call = pending_calls_.extract(reply.tag)) {
    *call.mapped().result =
        reply.code == ErrorCode::Ok
            ? Result<std::string>(std::string(reply.body))
            : make_error(reply.code, "node {}: {}", connections_.at(connection).node, reply.body);
    if (reply.code == ErrorCode::Ok && reply_handler_ && reply_handler_(reply.body)) {
      pending_calls_.clear();
    }
  }
}

void AdminClient::handle_close(ConnectionId connection, const Status& reason) {
  const bool is_unauthorized = reason.code == ErrorCode::Unauthorized;
  drop_connection(connection, is_unauthorized ? reason.code : ErrorCode::Indeterminate,
                  reason.message);
}

void AdminClient::drop_connection(ConnectionId connection, ErrorCode code,
                                  std::string_view reason) {
  const Connection state = connections_.extract(connection).mapped();
  if (code == ErrorCode::Indeterminate && !state.is_open) {
    code = ErrorCode::Unavailable;
  }
  for (auto call = pending_calls_.begin(); call != pending_calls_.end();) {
    if (call->second.connection == connection) {
      *call->second.result = make_error(code, "node {}: {}", state.node, reason);
      call = pending_calls_.erase(call);
    } else {
      ++call;
    }
  }
  node_connections_.erase(state.node);
  transport_.close_connection(connection);
}

}  // namespace tandemkv
