#include "cluster/admin/map_client.h"

#include <algorithm>

#include "cluster/admin/map_json.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_contact_count = 3;

}  // namespace

Result<ClusterMap> MapClient::fetch_map(NodeId node) {
  contact_ = node == NodeId::None ? contact_ : node;
  return request_map({.command = "get_map"}, default_admin_timeout);
}

Result<ClusterMap> MapClient::change_map(const std::vector<MapChange>& changes) {
  return request_map({.command = "change_map", .arguments = {{"changes", changes}}},
                     std::chrono::seconds(15));
}

// Trying another node is safe, since every change is idempotent.
Result<ClusterMap> MapClient::request_map(AdminCall call, Duration timeout) {
  if (contact_ != NodeId::None) {
    if (Result<ClusterMap> map = request_from_contact(call, timeout); map.is_ok()) {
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
  contacts.resize(std::min(contacts.size(), max_contact_count));
  for (const auto& [version, node] : contacts) {
    contact_ = node;
    map = request_from_contact(call, timeout);
    if (map.is_ok() || map.get_status().code == ErrorCode::InvalidArgument) {
      break;
    }
  }
  return map;
}

Result<ClusterMap> MapClient::request_from_contact(AdminCall& call, Duration timeout) {
  call.node = contact_;
  const Result<nlohmann::json> reply = admin_.execute_call(call, timeout);
  if (!reply.is_ok()) {
    return reply.get_status();
  }
  auto map = reply->get<ClusterMap>();
  for (const MapNode& node : map.nodes) {
    admin_.add_address(node.id, node.address);
  }
  return map;
}

}  // namespace tandemkv
