#include "net/tcp_transport.h"

#include <utility>

#include "common/check.h"
#include "common/prefetch.h"

namespace tandemkv {

TcpTransport::TcpTransport(EventLoop& loop, Security security, MemoryBudget* budget)
    : streams_(loop, std::move(security), {.budget = budget, .handler_bytes = kibibyte}) {}

Result<std::uint16_t> TcpTransport::start_listening(const std::string& address,
                                                    TransportHandler& handler) {
  inbound_handler_ = &handler;
  return streams_.start_listening(address, *this);
}

Status TcpTransport::accept_datagrams(const std::string& address, NodeId node_id,
                                      TransportHandler& handler) {
  inbound_handler_ = &handler;
  datagrams_ = &streams_.enable_datagrams(node_id);
  return datagrams_->start_listening(address, *this);
}

void TcpTransport::add_metrics(MetricList& list) const {
  if (datagrams_ != nullptr) {
    datagrams_->add_metrics(list);
  }
}

ConnectionId TcpTransport::open_connection(const std::string& address, TransportHandler& handler) {
  return start_framing(streams_.open_connection(address, *this), handler);
}

ConnectionId TcpTransport::open_client_connection(const std::string& address, NodeId target,
                                                  TransportHandler& handler) {
  return datagrams_ != nullptr && inbound_handler_ == nullptr
             ? start_framing(datagrams_->open_connection(address, target, *this), handler)
             : open_connection(address, handler);
}

ConnectionId TcpTransport::start_framing(ConnectionId connection, TransportHandler& handler) {
  get_framing(connection) = {connection, &handler, max_node_frame_bytes};
  if (requires_outbound_reservations_) {
    streams_.require_input_reservations(connection);
  }
  return connection;
}

void TcpTransport::close_connection(ConnectionId connection) {
  streams_.close_connection(connection);
}

ByteBuffer* TcpTransport::get_output(ConnectionId connection) {
  return streams_.get_output(connection);
}

std::size_t TcpTransport::get_queued_bytes(ConnectionId connection) const {
  return streams_.get_queued_bytes(connection);
}

Rights TcpTransport::get_rights(ConnectionId connection) const {
  return streams_.get_rights(connection);
}

std::string TcpTransport::describe_remote(ConnectionId connection) const {
  return streams_.describe_remote(connection);
}

void TcpTransport::set_frame_limit(ConnectionId connection, std::size_t max_payload_bytes) {
  if (Framing& framing = get_framing(connection); framing.connection == connection) {
    framing.max_payload_bytes = max_payload_bytes;
    // Under overload each connection is read to its limit in every iteration. Links between nodes
    // must then carry all that the clients add, or the backlog grows (journal/network/overload.md).
    const bool is_link = max_payload_bytes >= max_node_frame_bytes;
    streams_.set_read_limit(connection, is_link ? mebibyte : 16 * kibibyte);
    if (is_link) {
      streams_.prioritize_input(connection);
    }
  }
}

void TcpTransport::handle_open(ConnectionId connection) {
  Framing& framing = get_framing(connection);
  if (framing.connection != connection) {
    framing = {connection, inbound_handler_, max_hello_frame_bytes};
  }
  framing.handler->handle_open(connection);
}

void TcpTransport::prefetch_connection(ConnectionId connection) {
  prefetch_object(&get_framing(connection));
  inbound_handler_->prefetch_connection(connection);
}

std::size_t TcpTransport::handle_input(ConnectionId connection, std::string_view input) {
  if (const Framing& framing = framings_[get_slot_index(connection)];
      framing.max_payload_bytes >= max_node_frame_bytes) {
    framing.handler->preview_frames(input);
  }
  std::string_view rest = input;
  do {
    // The handler may change the limit or reallocate framings_.
    const Framing& framing = framings_[get_slot_index(connection)];
    if (const std::size_t size = get_payload_size(rest).value_or(0);
        size > framing.max_payload_bytes) [[unlikely]] {
      streams_.fail_connection(
          connection, make_error(ErrorCode::InvalidArgument,
                                 "payload_bytes={} of a frame exceeds max_payload_bytes={}", size,
                                 framing.max_payload_bytes));
      break;
    }
    const std::optional<std::string_view> payload = take_frame(rest);
    if (!payload) {
      streams_.expect_message(connection, frame_header_bytes + get_payload_size(rest).value_or(0));
      break;
    }
    if (framing.max_payload_bytes == max_hello_frame_bytes && datagrams_ != nullptr &&
        get_frame_type<MessageType>(*payload) == StreamMove::type) [[unlikely]] {
      datagrams_->get_mover().handle_request(connection, *payload);
      break;
    }
    framing.handler->handle_frame(connection, *payload);
  } while (!rest.empty() && streams_.is_readable(connection));
  return input.size() - rest.size();
}

void TcpTransport::finish_input() {
  if (inbound_handler_ != nullptr) {
    inbound_handler_->finish_client_frames();
  }
}

void TcpTransport::handle_close(ConnectionId connection, const Status& reason) {
  get_framing(connection).handler->handle_close(connection, reason);
}

TcpTransport::Framing& TcpTransport::get_framing(ConnectionId connection) {
  const std::size_t index = get_slot_index(connection);
  if (index >= framings_.size()) {
    framings_.resize(index + 1);
  }
  return framings_[index];
}

}  // namespace tandemkv
