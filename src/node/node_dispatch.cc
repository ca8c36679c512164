// The part of Node that authorizes inbound frames and passes them to replicas.

#include "common/cluster_id.h"
#include "common/keys.h"
#include "node/node.h"
#include "replication/request_validation.h"

namespace tandemkv {

void Node::handle_open(ConnectionId connection) {
  connections_[connection].rights = transport.get_rights(connection);
}

Node::Connection* Node::find_connection(ConnectionId connection) {
  if (recent_connection_.first != connection) {
    const auto item = connections_.find(connection);
    if (item == connections_.end()) {
      return nullptr;
    }
    recent_connection_ = {connection, &item->second};
  }
  return recent_connection_.second;
}

void Node::handle_close(ConnectionId connection, const Status& /*reason*/) {
  recent_connection_ = {};
  const auto item = connections_.extract(connection);
  if (!item.empty() && item.mapped().peer != NodeId::None) {
    links_.handle_inbound_close(item.mapped().peer);
  }
}

void Node::drop_connection(ConnectionId connection) {
  transport.close_connection(connection);
  handle_close(connection, {});
}

void Node::handle_frame(ConnectionId connection, std::string_view payload) {
  Connection* const state = find_connection(connection);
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

Status Node::check_hello(const Hello& hello, Rights rights) const {
  constexpr ErrorCode invalid = ErrorCode::InvalidArgument;
  const bool is_link = hello.sender != NodeId::None;
  if (is_link ? !rights.is_peer : rights == no_rights) {
    return make_error(ErrorCode::Unauthorized, "the credentials do not permit this connection");
  }
  if (hello.cluster_name != config.name || hello.shard_count != config.shard_count ||
      hello.target != node_id || hello.sender == node_id) {
    return make_error(
        invalid,
        "expected node {} of cluster {} with shard_count={}, but reached node {} of {} "
        "with shard_count={}",
        hello.target, quote_bytes(hello.cluster_name), hello.shard_count, node_id,
        quote_bytes(config.name), config.shard_count);
  }
  if ((is_link || hello.placement_hash != 0) && hello.placement_hash != placement_hash_) {
    return make_error(invalid,
                      "the configurations of the two nodes differ in replica_count or in the "
                      "founding nodes");
  }
  return {};
}

bool Node::check_cluster_id(ConnectionId connection, const Hello& hello) {
  if (!identity_.is_other_cluster(hello)) {
    return true;
  }
  COVER_BRANCH("I3_other_cluster_refused");
  const std::string message =
      fmt::format("its data directory belongs to {}, not to {}",
                  describe_cluster(identity_.get_cluster_id()), describe_cluster(hello.cluster_id));
  // During an upgrade, a side without an id may belong to the same cluster.
  const bool is_certain =
      std::min(hello.cluster_id, identity_.get_cluster_id()) > ClusterId::Legacy;
  transport.send_message(connection, Refusal{ErrorCode::InvalidArgument, message, is_certain});
  return false;
}

bool Node::admit_client(ConnectionId connection, Connection& state) {
  std::string_view reason;
  if (!has_cluster()) {
    reason = empty_node_message;
  } else if (identity_.get_cluster_id() == ClusterId::Legacy &&
             state.cluster_id != ClusterId::Legacy) {
    reason = "its upgrade from version 0.1.0 waits for the metadata shard";
  } else if (state.cluster_id == ClusterId::None && !identity_poll_->may_serve_new_clients()) {
    reason = "it is starting, or more nodes belong to another cluster than to its own";
  }
  if (!reason.empty()) {
    transport.send_message(connection, Refusal{ErrorCode::Unavailable, reason});
    return false;
  }
  // The node may have joined a cluster since the Hello.
  state.is_admitted = check_cluster_id(connection, {.cluster_id = state.cluster_id});
  return state.is_admitted;
}

bool Node::handle_hello(ConnectionId connection, Connection& state, std::string_view payload) {
  if (get_frame_type<MessageType>(payload) != Hello::type || !is_ready()) {
    return false;
  }
  Hello hello;
  const bool is_decoded = decode_frame(payload, hello);
  const Status status = is_decoded && hello.version == wire_version
                            ? check_hello(hello, state.rights)
                            : make_error(ErrorCode::InvalidArgument,
                                         "expected a Hello of wire version {}, but got version {}",
                                         wire_version, hello.version);
  if (!status.is_ok()) {
    transport.send_message(connection, Refusal{status.code, status.message});
    return false;
  }
  if (!has_cluster() && hello.sender != NodeId::None) {
    identity_poll_->record_claim(hello.sender, hello.sender_address, hello.cluster_id);
    transport.send_message(connection, Refusal{ErrorCode::Unavailable, empty_node_message});
    return false;
  }
  if (!check_cluster_id(connection, hello)) {
    return false;
  }
  state.has_hello = true;
  state.cluster_id = hello.cluster_id;
  state.peer = hello.sender;
  transport.set_frame_limit(
      connection, state.peer == NodeId::None ? max_client_frame_bytes : max_node_frame_bytes);
  if (state.peer != NodeId::None) {
    // Only the latest connection counts, so every message is of the boot that the link names.
    if (const ConnectionId previous = links_.accept_connection(connection, hello);
        previous != ConnectionId::None) {
      find_connection(previous)->peer = NodeId::None;
      drop_connection(previous);
    }
  }
  return true;
}

bool Node::handle_client_frame(ConnectionId connection, Connection& state,
                               std::string_view payload) {
  const auto type = get_frame_type<MessageType>(payload);
  if (!state.is_admitted && (type == ClientRequest::type || type == ShardLookup::type) &&
      !admit_client(connection, state)) {
    return false;
  }
  if (type == ClientRequest::type) {
    if (!state.notices.writes.empty() && get_time() >= state.notices.piggyback_time) {
      send_notices(state.notices, connection, *this, replicas_);
    }
    return request_batch_.add_request(connection, state.rights, payload.substr(1));
  }
  if (ShardLookup lookup; type == ShardLookup::type && decode_frame(payload, lookup) &&
                          lookup.shard <= config.get_metadata_shard()) {
    send_shard_info(connection, lookup.shard);
    // A new client would otherwise need one round trip for each shard that this node leads.
    if (!std::exchange(state.has_lookup, true)) {
      for (const Replica* replica : get_replicas()) {
        if (replica->get_leader() != nullptr && replica->get_shard() != lookup.shard) {
          send_shard_info(connection, replica->get_shard());
        }
      }
    }
    return true;
  }
  if (IdentityLookup lookup;
      type == IdentityLookup::type && state.rights.is_peer && decode_frame(payload, lookup)) {
    identity_poll_->record_claim(lookup.sender, lookup.sender_address, lookup.cluster_id);
    transport.send_message(connection,
                           IdentityReply{has_cluster() ? get_cluster_map() : ClusterMap{}});
    return true;
  }
  if (AdminRequest request;
      type == AdminRequest::type && decode_frame(payload, request) && admin_handler) {
    admin_handler(connection, request);
    return true;
  }
  return false;
}

void Node::handle_request(DecodedRequest& item) {
  const ConnectionId connection = item.connection;
  const ClientRequest& request = item.request;
  const Status status =
      item.status.is_ok() ? check_request_counters(request, clock.get_wall_time_ms()) : item.status;
  std::swap(operations, item.operations);
  Replica* const replica = find_replica(request.shard);
  // Causal requests make most of the traffic, and no witness holds them.
  const bool is_shed = links_.is_congested() && request.kind <= RequestKind::CausalWrite &&
                       status.is_ok() && replica != nullptr && replica->get_leader() != nullptr;
  if (status.is_ok() && replica != nullptr && !is_shed) [[likely]] {
    if (request.kind <= RequestKind::StrongWrite && request.shard != config.get_metadata_shard() &&
        ++counters.keyed_requests % Counters::key_sample_period == 0) {
      KeySample& sample =
          counters.key_samples[counters.keyed_requests / Counters::key_sample_period %
                               counters.key_samples.size()];
      sample.key = operations.front().key;
      sample.time = get_time();
    }
    replica->handle_request(connection, request, item.encoded_request);
    return;
  }
  ClientReply reply{.shard = request.shard, .tag = request.tag, .trust = Trust::Excluded};
  if (request.kind == RequestKind::Witness || request.kind == RequestKind::Probe) {
    reply.kind =
        request.kind == RequestKind::Witness ? ReplyKind::Rejected : ReplyKind::ProbeAnswer;
  } else if (is_shed) {
    ++counters.overloaded_replies;
    reply.kind = ReplyKind::Overloaded;
    reply.term = request.term;
  } else if (status.is_ok()) {
    send_shard_info(connection, request.shard);
    reply.kind = ReplyKind::NotLeader;
  } else {
    reply.kind = status.code == ErrorCode::Overloaded ? ReplyKind::Overloaded : ReplyKind::Invalid;
    reply.term = request.term;
    reply.outcome = status.code;
    reply.result = status.message;
  }
  transport.send_message(connection, reply);
}

template <typename Message>
bool Node::deliver_message(NodeId sender, std::string_view payload) {
  Message message;
  if (!decode_frame(payload, message) || message.shard > config.get_metadata_shard()) {
    return false;
  }
  // A leader may know of a new replica before this node's cluster map does.
  Replica* replica = find_replica(message.shard);
  if (replica == nullptr && (Message::type == Append::type || Message::type == VoteRequest::type)) {
    replica = &replicas_.open_replica(message.shard);
  }
  if (replica != nullptr) {
    replica->handle_message(sender, message);
  }
  return true;
}

bool Node::handle_peer_frame(NodeId sender, std::string_view payload) {
  switch (get_frame_type<MessageType>(payload)) {
    case MessageType::Append:
      return deliver_message<Append>(sender, payload);
    case MessageType::AppendReply:
      return deliver_message<AppendReply>(sender, payload);
    case MessageType::VoteRequest:
      return deliver_message<VoteRequest>(sender, payload);
    case MessageType::VoteReply:
      return deliver_message<VoteReply>(sender, payload);
    case MessageType::SnapshotChunk:
      return deliver_message<SnapshotChunk>(sender, payload);
    case MessageType::SnapshotReply:
      return deliver_message<SnapshotReply>(sender, payload);
    case MessageType::ShardSignal:
      return deliver_message<ShardSignal>(sender, payload);
    case MessageType::StaleRecord:
      return deliver_message<StaleRecord>(sender, payload);
    case MessageType::StoredIndexes:
      return deliver_message<StoredIndexes>(sender, payload);
    case MessageType::ScrubRequest:
      if (ScrubRequest request; decode_frame(payload, request)) {
        scrub_worker_->handle_request(sender, request);
        return true;
      }
      return false;
    case MessageType::ScrubReply:
      if (ScrubReply reply; decode_frame(payload, reply)) {
        scrub_coordinator_.handle_reply(sender, reply);
        return true;
      }
      return false;
    case MessageType::Heartbeat:
      if (Heartbeat heartbeat; decode_frame(payload, heartbeat)) {
        links_.handle_heartbeat(sender, heartbeat);
        return true;
      }
      return false;
    default:
      return false;
  }
}

}  // namespace tandemkv
