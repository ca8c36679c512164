#include "cluster/admin/map_client.h"

#include <algorithm>

#include "cluster/admin/map_json.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_contact_count = 3;
constexpr int max_attempt_count = 20;  // While other commands change the map.

}  // namespace

Result<ClusterMap> MapClient::fetch_map(NodeId node) {
  contact_ = node == NodeId::None ? contact_ : node;
  return request_map({.command = "get_map"}, default_admin_timeout);
}

Result<ClusterMap> MapClient::fetch_newest_map() {
  contact_ = NodeId::None;
  return fetch_map();
}

Result<ClusterMap> MapClient::change_map(const std::vector<MapChange>& changes) {
  Result<ClusterMap> map = Status{ErrorCode::Conflict};
  for (int count = 0; count < max_attempt_count && map.get_status().code == ErrorCode::Conflict;
       ++count) {
    map = request_map({.command = "change_map", .arguments = {{"changes", changes}}},
                      std::chrono::seconds(15));
  }
  return map;
}

// Trying another node is safe, since every change is idempotent, and a success fences all earlier
// attempts. See MapStore::change_map.
Result<ClusterMap> MapClient::request_map(AdminCall call, Duration timeout) {
  if (contact_ != NodeId::None) {
    if (Result<ClusterMap> map = request_from_contact(call, timeout);
        map.is_ok() || map.get_status().code == ErrorCode::Conflict) {
      return map;
    }
  }
  Result<ClusterMap> map = Status{};
  std::vector<std::pair<std::uint64_t, NodeId>> contacts;
  for (const auto& [node, reply] : admin_.execute_on_all("status", {{"summary", true}})) {
    if (reply.is_ok()) {
      contacts.emplace_back(reply->at("map_version"), node);
    } else if (map.get_status().code != ErrorCode::Unauthorized) {
      map = Status{reply.get_status().code, "no node answers; " + reply.get_status().message};
    }
  }
  std::sort(contacts.rbegin(), contacts.rend());
  if (call.command == "change_map") {
    // A node that is cut off from the metadata shard can have the newest map too.
    const auto counts = admin_.execute_on_all("get_command_count");
    std::stable_partition(contacts.begin(), contacts.end(),
                          [&](const auto& contact) { return counts.at(contact.second).is_ok(); });
  }
  contacts.resize(std::min(contacts.size(), max_contact_count));
  for (const auto& [version, node] : contacts) {
    contact_ = node;
    map = request_from_contact(call, timeout);
    if (map.is_ok() || map.get_status().code == ErrorCode::InvalidArgument ||
        map.get_status().code == ErrorCode::Conflict) {
      break;
    }
  }
  return map;
}

Result<ClusterMap> MapClient::request_from_contact(AdminCall& call, Duration timeout) {
  call.node = contact_;
  if (call.command == "change_map") {
    const Result<nlohmann::json> count =
        admin_.execute_call({contact_, "get_command_count"}, timeout);
    if (!count.is_ok()) {
      return count.get_status();
    }
    call.arguments["command_count"] = count->at("command_count");
  }
  const Result<nlohmann::json> reply = admin_.execute_call(call, timeout);
  if (!reply.is_ok()) {
    return reply.get_status();
  }
  if (reply->value("cluster_version", ClusterVersion{0}) < min_cluster_version) {
    return make_error(ErrorCode::InvalidArgument, "node {} {}", contact_, outdated_cluster_message);
  }
  auto map = reply->get<ClusterMap>();
  for (const MapNode& node : map.nodes) {
    admin_.add_address(node.id, node.address);
  }
  return map;
}

}  // namespace tandemkv
