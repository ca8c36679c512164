#include "net/stream_mover.h"

#include <utility>

namespace tandemkv {
namespace {

// A connection is busy if it carries busy_bytes within busy_duration. The largest save is not.
constexpr std::uint64_t busy_bytes = 4 * mebibyte;
constexpr Duration busy_duration = std::chrono::seconds(4);

StreamMove make_stream_move(const DatagramStream& stream) {
  return {stream.get_remote_id(), stream.get_id(), stream.get_received_offset()};
}

}  // namespace

void StreamMover::handle_request(ConnectionId carrier_id, std::string_view payload) {
  TcpConnection& carrier = connections_.get_connection(carrier_id);
  DatagramEndpoint& endpoint = connections_.get_datagram_port()->get_endpoint();
  StreamMove move;
  TcpConnection* const owner =
      decode_frame(payload, move)
          ? connections_.find_connection(endpoint.find_owner(move.destination, move.source))
          : nullptr;
  // The ids are visible on the network, and the node has recorded the rights of the stream.
  if (owner != nullptr && carrier.socket.is_open() && owner->get_rights() == carrier.get_rights() &&
      replace_stream(*owner, carrier, move) && owner->inbound_kind == InboundKind::Client) {
    connections_.get_limiter().limit_socket_buffers(*owner);
  }
  connections_.fail_connection(carrier, {ErrorCode::IoError, "it was only to replace a stream"});
}

void StreamMover::move_if_busy(TcpConnection& connection) {
  const Instant now = loop_.get_time();
  const bool is_first_check = connection.next_check_bytes == 0;
  connection.next_check_bytes =
      connection.total_received_bytes + connection.total_sent_bytes + busy_bytes;
  if (now - std::exchange(connection.stream_origin->check_time, now) < busy_duration &&
      !is_first_check) {
    connection.next_check_bytes = UINT64_MAX;
    TcpConnection& carrier = opener_.allocate_connection(*this);
    owners_[carrier.id] = connection.id;
    opener_.connect_socket(carrier, connection.stream_origin->address);
  }
}

TcpConnection* StreamMover::find_owner(ConnectionId carrier) const {
  return connections_.find_connection(owners_.at(carrier));
}

bool StreamMover::replace_stream(TcpConnection& owner, TcpConnection& carrier,
                                 const StreamMove& move) {
  const DatagramStream& stream = *owner.stream;
  const std::optional<std::string_view> missing_bytes = stream.find_output(move.received_offset);
  if (!missing_bytes || move.destination != stream.get_id() ||
      move.source != stream.get_remote_id()) {
    return false;
  }
  ByteBuffer first_output;
  if (owner.is_inbound) {
    append_frame(first_output, make_stream_move(stream));
  }
  first_output.append_bytes(*missing_bytes);
  owner.prepend_output(std::move(first_output));
  owner.datagram_endpoint->close_stream(*std::exchange(owner.stream, nullptr));
  opener_.transfer_socket(carrier, owner);
  ++move_count_;
  return true;
}

void StreamMover::handle_open(ConnectionId carrier_id) {
  TcpConnection& carrier = connections_.get_connection(carrier_id);
  if (TcpConnection* const owner = find_owner(carrier_id)) {
    owner->datagram_endpoint->set_suspended(*owner->stream, true);
    append_frame(carrier.output, make_stream_move(*owner->stream));
  } else {
    connections_.fail_connection(carrier, {ErrorCode::IoError, "its stream has ended"});
  }
}

std::size_t StreamMover::handle_input(ConnectionId carrier_id, std::string_view input) {
  const std::optional<std::string_view> payload = take_frame(input);
  if (!payload && input.size() < max_hello_frame_bytes) {
    return 0;
  }
  TcpConnection& carrier = connections_.get_connection(carrier_id);
  TcpConnection* const owner = find_owner(carrier_id);
  if (StreamMove move; owner != nullptr && payload &&
                       get_frame_type<MessageType>(*payload) == StreamMove::type &&
                       decode_frame(*payload, move) && replace_stream(*owner, carrier, move)) {
    owner->input.append_bytes(input);
    owner->has_deferred_input = !owner->input.is_empty();
  }
  connections_.fail_connection(carrier, {ErrorCode::IoError, "it was only to replace a stream"});
  return 0;
}

// If the node has already left the stream, its next packet gets a Reset.
void StreamMover::handle_close(ConnectionId carrier, const Status& /*reason*/) {
  if (TcpConnection* const owner = find_owner(carrier);
      owner != nullptr && owner->stream != nullptr) {
    owner->datagram_endpoint->set_suspended(*owner->stream, false);
    owner->next_check_bytes = 0;
  }
  owners_.erase(carrier);
}

}  // namespace tandemkv
