#include "node/inbound_connections.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/cluster_description.h"
#include "common/cluster_id.h"
#include "common/config_keys.h"
#include "common/instrumentation.h"
#include "common/keys.h"

namespace tandemkv {

void InboundConnections::handle_open(ConnectionId connection) {
  connections_.add_value(connection).rights = transport_.get_rights(connection);
  worker_.add_connection(connection);
}

void InboundConnections::handle_close(ConnectionId connection, const Status& /*reason*/) {
  worker_.remove_connection(connection);
  reachability_.remove_client(connection);
  if (admin_close_handler_) {
    admin_close_handler_(connection);
  }
  const Connection* const state = connections_.find_value(connection);
  const NodeId peer = state != nullptr ? state->peer : NodeId::None;
  connections_.erase_value(connection);
  if (peer != NodeId::None) {
    links_.handle_inbound_close(peer);
  }
}

void InboundConnections::drop_connection(ConnectionId connection) {
  transport_.close_connection(connection);
  handle_close(connection, {});
}

void InboundConnections::handle_frame(ConnectionId connection, std::string_view payload) {
  Connection* const state = connections_.find_value(connection);
  bool is_valid = state != nullptr;
  if (is_valid && state->peer != NodeId::None) {
    links_.note_contact(state->peer);
    is_valid = handle_peer_frame(state->peer, payload);
  } else if (is_valid) {
    is_valid = state->has_hello ? handle_client_frame(connection, *state, payload)
                                : handle_hello(connection, *state, payload);
  }
  if (!is_valid) {
    drop_connection(connection);
  }
}

// J2: such a node would misread the entries and messages that the cluster now uses.
Status InboundConnections::check_node_version(ClusterVersion max_cluster_version) const {
  if (max_cluster_version < map_.cluster_version) {
    return make_error(ErrorCode::InvalidArgument,
                      "the cluster has version {}, and the connecting node's program supports only "
                      "version {}; upgrade that node",
                      map_.cluster_version, max_cluster_version);
  }
  return {};
}

void InboundConnections::follow_cluster_version() {
  for (const ConnectionId connection : connections_.list_connections()) {
    const Connection& state = *connections_.find_value(connection);
    const bool has_version = check_node_version(state.max_cluster_version).is_ok();
    if (state.peer != NodeId::None && !has_version) {
      drop_connection(connection);
    } else if (state.has_lookup && has_version) {
      worker_.get_replica_set().send_shard_info(connection, config_.get_metadata_shard());
    }
  }
}

Status InboundConnections::check_hello(const Hello& hello, Rights rights) const {
  constexpr ErrorCode invalid = ErrorCode::InvalidArgument;
  const bool is_link = hello.sender != NodeId::None;
  if (is_link ? !rights.is_peer : rights == no_rights) {
    return make_error(ErrorCode::Unauthorized, "the credentials do not permit this connection");
  }
  if (hello.max_cluster_version < min_cluster_version) {
    return make_error(
        invalid,
        "this node needs cluster version {}, and the connecting program supports only {}; upgrade "
        "that program, and the nodes of a release before 0.4.0 all at once (docs/upgrade.md)",
        min_cluster_version, hello.max_cluster_version);
  }
  if (!is_link && hello.target == NodeId::None) {
    return {};
  }
  if (hello.cluster_name != config_.name || hello.shard_count != config_.shard_count ||
      hello.target != node_id_ || hello.sender == node_id_) {
    return make_error(
        invalid,
        "expected node {} of cluster {} with shard_count={}, but reached node {} of {} "
        "with shard_count={}",
        hello.target, quote_bytes(hello.cluster_name), hello.shard_count, node_id_,
        quote_bytes(config_.name), config_.shard_count);
  }
  if ((is_link || hello.placement_hash != 0) && hello.placement_hash != placement_hash_) {
    return make_error(invalid,
                      "the configurations of the two nodes differ in replica_count or in the "
                      "founding nodes");
  }
  return is_link ? check_node_version(hello.max_cluster_version) : Status();
}

bool InboundConnections::check_cluster_id(ConnectionId connection, const Hello& hello) {
  if (!identity_.is_other_cluster(hello)) {
    return true;
  }
  COVER_BRANCH("N3_other_cluster_refused");
  const std::string message =
      fmt::format("its data directory belongs to {}, not to {}",
                  describe_cluster(identity_.get_cluster_id()), describe_cluster(hello.cluster_id));
  // During an upgrade, a side without an id may belong to the same cluster.
  const bool is_certain =
      std::min(hello.cluster_id, identity_.get_cluster_id()) > ClusterId::Legacy;
  const ErrorCode code = is_certain ? ErrorCode::InvalidArgument : ErrorCode::Unavailable;
  transport_.send_message(connection, Refusal{code, message, is_certain});
  return false;
}

std::string InboundConnections::find_refusal_reason(ClusterId client_cluster_id) const {
  if (!has_cluster()) {
    return identity_poll_.describe_empty_node();
  }
  if (identity_.get_cluster_id() == ClusterId::Legacy && client_cluster_id != ClusterId::Legacy) {
    return "its upgrade from version 0.1.0 waits for the metadata shard";
  }
  if (client_cluster_id == ClusterId::None && identity_poll_.has_foreign_disk()) {
    return "its data directory belongs to another cluster than the expected one; see `tandemkv "
           "status`";
  }
  return {};
}

bool InboundConnections::send_description(ConnectionId connection, Connection& state) {
  if (std::exchange(state.has_description, true)) {
    return false;
  }
  if (const std::string reason = find_refusal_reason(ClusterId::None); !reason.empty()) {
    transport_.send_message(connection, Refusal{ErrorCode::Unavailable, reason});
    return false;
  }
  ClusterDescription description{config_.name, config_.shard_count, config_.replica_count,
                                 config_.is_network_trusted, map_};
  // An operator changes a node's address in the configuration, and the map keeps the first one.
  for (MapNode& node : description.map.nodes) {
    if (const NodeConfig* const configured_node = config_.find_node(node.id)) {
      node.address = configured_node->address;
    }
  }
  // The map may grow, so no field can follow it. A client ignores a setting that it does not know.
  description.map.settings.assignments.push_back(
      fmt::format("settings.datagram_clients={}", config_.settings.datagram_clients));
  transport_.send_message(connection, description);
  return true;  // Closing the connection here could truncate a large description.
}

bool InboundConnections::admit_client(ConnectionId connection, Connection& state) {
  std::string reason = find_refusal_reason(state.cluster_id);
  if (reason.empty() && !transport_.admit_client(connection)) {
    reason = "it has as many clients as its memory_bytes and its limit on open files permit";
    ++worker_.get_counters().refused_connections;
  }
  if (!reason.empty()) {
    transport_.send_message(connection, Refusal{ErrorCode::Unavailable, reason});
    return false;
  }
  // The node may have joined a cluster since the Hello.
  state.is_admitted = check_cluster_id(connection, {.cluster_id = state.cluster_id});
  return state.is_admitted;
}

bool InboundConnections::handle_hello(ConnectionId connection, Connection& state,
                                      std::string_view payload) {
  if (get_frame_type<MessageType>(payload) != Hello::type || !is_accepting_) {
    return false;
  }
  Hello hello;
  const bool is_decoded = decode_frame(payload, hello);
  if (hello.version != wire_version) {
    const std::string message = fmt::format(
        "expected a Hello of wire version {}, but got version {}; upgrade the older program",
        wire_version, hello.version);
    transport_.send_message(connection, VersionRefusal{{.message = message}});
    return false;
  }
  const Status status = is_decoded ? check_hello(hello, state.rights)
                                   : Status{ErrorCode::InvalidArgument, "the Hello is malformed"};
  if (!status.is_ok()) {
    transport_.send_message(connection, Refusal{status.code, status.message});
    return false;
  }
  if (hello.target == NodeId::None) {
    return send_description(connection, state);
  }
  if (!has_cluster() && hello.sender != NodeId::None) {
    identity_poll_.record_claim(hello.sender, hello.sender_address, hello.cluster_id);
    transport_.send_message(connection, Refusal{ErrorCode::Unavailable, empty_node_message});
    return false;
  }
  if (!check_cluster_id(connection, hello)) {
    return false;
  }
  if (hello.sender != NodeId::None ||
      (hello.uses_reserve && (state.rights.is_peer || state.rights.is_operator))) {
    transport_.admit_to_reserve(connection);
  }
  state.has_hello = true;
  state.max_cluster_version = hello.max_cluster_version;
  state.cluster_id = hello.cluster_id;
  state.peer = hello.sender;
  transport_.set_frame_limit(
      connection, state.peer == NodeId::None ? max_client_frame_bytes : max_node_frame_bytes);
  if (state.peer != NodeId::None) {
    // Only the latest connection counts, so every message is of the boot that the link names.
    if (const ConnectionId previous = links_.accept_connection(connection, hello);
        previous != ConnectionId::None) {
      connections_.find_value(previous)->peer = NodeId::None;
      drop_connection(previous);
    }
    // The peer may be the only way to a newer map, if all nodes of this node's map are gone.
    client_.set_node_address(state.peer, addresses_.get_address(state.peer));
  }
  return true;
}

bool InboundConnections::handle_client_frame(ConnectionId connection, Connection& state,
                                             std::string_view payload) {
  const auto type = get_frame_type<MessageType>(payload);
  if (!state.is_admitted && (type == ClientRequest::type || type == ShardLookup::type) &&
      !admit_client(connection, state)) {
    return false;
  }
  if (type == ClientRequest::type) {
    reachability_.note_request(connection, payload.size());
    return worker_.add_request(connection, state.rights, payload.substr(1));
  }
  if (ShardLookup lookup; type == ShardLookup::type && decode_frame(payload, lookup) &&
                          to_integer(lookup.shard) <= max_shard_count) {
    ReplicaSet& replicas = worker_.get_replica_set();
    const std::uint32_t watcher_count =
        state.has_lookup ? replicas.watch_leader(connection, lookup.shard) : 0;
    replicas.send_shard_info(connection, lookup.shard,
                             lookup.split_count < replicas.get_shard_table().get_split_count(),
                             watcher_count);
    // A new client would otherwise need one round trip for each shard that this node leads.
    if (!std::exchange(state.has_lookup, true)) {
      if (!lookup.is_from_node) {
        reachability_.add_client(connection);
      }
      for (const Replica* replica : replicas.get_replicas()) {
        if (replica->get_leader() != nullptr && replica->get_shard() != lookup.shard) {
          replica->send_shard_info(connection);
        }
      }
    }
    return true;
  }
  if (UnreachableNode report;
      type == UnreachableNode::type && state.is_admitted && decode_frame(payload, report)) {
    if (map_.find_node(report.node) != nullptr) {
      reachability_.add_report(connection, report.node);
    }
    return true;
  }
  if (type == PingReply::type && state.is_admitted) {
    reachability_.record_answer();
    for (const NodeId node : reachability_.take_reports(connection)) {
      links_.handle_client_report(node);
    }
    return true;
  }
  if (IdentityLookup lookup;
      type == IdentityLookup::type && state.rights.is_peer && decode_frame(payload, lookup)) {
    if (const Status status = check_node_version(state.max_cluster_version); !status.is_ok()) {
      transport_.send_message(connection, Refusal{status.code, status.message});
      return false;
    }
    transport_.admit_to_reserve(connection);
    identity_poll_.record_claim(lookup.sender, lookup.sender_address, lookup.cluster_id);
    if (lookup.needs_wal_end) {
      transport_.send_message(connection, WalEndNotice{links_.find_wal_end(lookup.sender)});
    }
    transport_.send_message(connection, IdentityReply{has_cluster() ? map_ : ClusterMap{}});
    return true;
  }
  if (AdminRequest request;
      type == AdminRequest::type && decode_frame(payload, request) && admin_handler_) {
    if (state.rights.is_operator) {
      transport_.admit_to_reserve(connection);
    }
    admin_handler_(connection, request);
    return true;
  }
  return false;
}

bool InboundConnections::handle_peer_frame(NodeId sender, std::string_view payload) {
  const auto type = get_frame_type<MessageType>(payload);
  if (Heartbeat heartbeat; type == Heartbeat::type && decode_frame(payload, heartbeat)) {
    links_.handle_heartbeat(sender, heartbeat);
    return true;
  }
  if (SettingsNotice notice; get_frame_type<MessageType>(payload) == SettingsNotice::type &&
                             decode_frame(payload, notice)) {
    identity_.update_settings(std::move(notice.settings));
    identity_.raise_cluster_version(notice.cluster_version);
    return true;
  }
  if (WindowProbe probe; type == WindowProbe::type && decode_frame(payload, probe)) {
    links_.handle_window_probe(sender, probe);
    return true;
  }
  if (WindowReply reply; type == WindowReply::type && decode_frame(payload, reply)) {
    links_.handle_window_reply(sender, reply);
    return true;
  }
  if (FrameFragment fragment; type == FrameFragment::type && decode_frame(payload, fragment)) {
    const std::optional<std::string> whole_payload = links_.handle_fragment(sender, fragment);
    return !whole_payload || worker_.handle_peer_frame(sender, *whole_payload);
  }
  return worker_.handle_peer_frame(sender, payload);
}

}  // namespace tandemkv
