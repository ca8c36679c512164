#include "net/tcp_connection.h"

#include <sys/epoll.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "net/datagram/datagram_endpoint.h"
#include "net/datagram_socket.h"
#include "net/socket.h"

namespace tandemkv {
namespace {

// Encrypting more than the next send takes would hold the loop for a whole large reply.
constexpr std::size_t max_encrypted_bytes = 128 * kibibyte;

void encrypt_bytes(TcpConnection& connection, std::string_view plaintext, BufferPool& pool) {
  pool.provide_capacity(connection.wire_output);
  if (!connection.tls->encrypt_output(plaintext, connection.wire_output).is_ok()) {
    ::shutdown(connection.socket.get_number(), SHUT_RDWR);
  }
}

void take_sealed_output(TcpConnection& connection, BufferPool& pool) {
  ByteBuffer& buffer = connection.sealed_output.front();
  if (connection.tls) {
    const std::string_view slice =
        buffer.get_view().substr(connection.encrypted_bytes, max_encrypted_bytes);
    encrypt_bytes(connection, slice, pool);
    connection.sealed_bytes -= slice.size();
    if ((connection.encrypted_bytes += slice.size()) < buffer.get_size()) {
      return;
    }
  } else {
    connection.sealed_bytes -= buffer.get_size();
    std::swap(buffer, connection.wire_output);
  }
  connection.encrypted_bytes = 0;
  pool.reclaim_capacity(buffer);
  connection.sealed_output.pop_front();
}

// Moves output to the empty wire_output. Returns false if there is nothing to send.
bool refill_wire_output(TcpConnection& connection, BufferPool& pool) {
  if (connection.phase != TcpConnection::Phase::Open ||
      (connection.tls && !connection.tls->can_encrypt())) {
    return false;
  }
  if (connection.tls && connection.output.get_size() > max_encrypted_bytes) {
    connection.adopt_output({});
  }
  if (!connection.sealed_output.empty()) {
    take_sealed_output(connection, pool);
  } else if (!connection.tls) {
    std::swap(connection.output, connection.wire_output);
  } else if (!connection.output.is_empty()) {
    encrypt_bytes(connection, connection.output.get_view(), pool);
    connection.output.clear_contents();
  }
  if (connection.output.is_empty()) {
    pool.reclaim_capacity(connection.output);
  }
  if (connection.wire_output.is_empty()) {
    pool.reclaim_capacity(connection.wire_output);
  }
  return !connection.wire_output.is_empty();
}

void write_to_stream(TcpConnection& connection, BufferPool& pool) {
  while (!connection.wire_output.is_empty() || refill_wire_output(connection, pool)) {
    const std::string_view unsent = connection.wire_output.get_view().substr(connection.sent_bytes);
    const std::size_t byte_count =
        connection.datagram_endpoint->write_bytes(*connection.stream, unsent);
    connection.total_sent_bytes += byte_count;
    if (byte_count < unsent.size()) {
      connection.sent_bytes += byte_count;
      return;
    }
    connection.sent_bytes = 0;
    pool.reclaim_capacity(connection.wire_output);
  }
}

}  // namespace

std::string TcpConnection::describe_remote() const {
  if (stream != nullptr) {
    const PacketCipher* const cipher = stream->get_cipher();
    return fmt::format("{} at {}",
                       cipher != nullptr ? cipher->describe_remote() : "an unauthenticated client",
                       format_datagram_host(stream->get_address()));
  }
  return fmt::format(
      "{} at {}",
      tls && tls->is_established() ? tls->describe_remote() : "an unauthenticated client",
      get_remote_host(socket));
}

bool TcpConnection::is_output_delivered() const {
  return get_queued_bytes() == 0 &&
         (stream != nullptr ? !stream->awaits_acknowledgement() : is_output_acknowledged(socket));
}

Rights TcpConnection::get_rights() const {
  if (stream != nullptr && stream->get_cipher() != nullptr) {
    return stream->get_cipher()->get_rights();
  }
  return tls ? tls->get_rights() : Rights();
}

std::uint32_t TcpConnection::get_awaited_events() const {
  // A reset cannot be masked, so its level would wake the loop in every iteration.
  if (is_reset && !awaits_input() && may_have_undelivered_input()) {
    return EPOLLET;
  }
  return (awaits_input() ? std::uint32_t{EPOLLIN} : 0) |
         (has_wire_output() ? std::uint32_t{EPOLLOUT} : 0);
}

void TcpConnection::copy_input(std::string_view bytes, BufferPool& pool) {
  input = {};
  // A recycled buffer may be of any size, which a connection's account could not afford.
  if (!account && message_bytes > max_copied_input_bytes) {
    pool.provide_capacity(input);
  }
  input.append_bytes(bytes);
}

Status TcpConnection::read_socket(std::size_t read_bytes, ByteBuffer& plaintext,
                                  ByteBuffer& scratch) {
  char* destination = (tls ? scratch : plaintext).reserve_tail(read_bytes);
  const ssize_t byte_count = ::recv(socket.get_number(), destination, read_bytes, 0);
  if (byte_count == 0) {
    has_input_ended = true;
    return {ErrorCode::IoError, "the other side closed the connection"};
  }
  if (byte_count < 0) {
    return errno == EAGAIN ? Status() : make_socket_error("cannot receive", errno);
  }
  total_received_bytes += byte_count;
  if (tls) {
    Status status = tls->decrypt_input({destination, static_cast<std::size_t>(byte_count)},
                                       plaintext, wire_output);
    has_input_ended = !status.is_ok() && tls->has_received_close();
    return status;
  }
  plaintext.set_size(plaintext.get_size() + byte_count);
  return {};
}

void TcpConnection::send_output(BufferPool& pool, std::size_t max_bytes) {
  if (phase != Phase::Open && phase != Phase::Handshaking) {
    return;
  }
  if (stream != nullptr) {
    write_to_stream(*this, pool);
    return;
  }
  if (const std::size_t spilled_bytes = spill_file.get_unsent_bytes()) {
    if (!spill_file.send_bytes(socket)) {
      ::shutdown(socket.get_number(), SHUT_RDWR);
    }
    total_sent_bytes += spilled_bytes - spill_file.get_unsent_bytes();
  }
  while (spill_file.get_unsent_bytes() == 0 &&
         (!wire_output.is_empty() || refill_wire_output(*this, pool))) {
    const std::string_view unsent = wire_output.get_view().substr(sent_bytes);
    const ssize_t byte_count = ::send(socket.get_number(), unsent.data(),
                                      std::min(unsent.size(), max_bytes), MSG_NOSIGNAL);
    total_sent_bytes += std::max<ssize_t>(byte_count, 0);
    max_bytes -= std::max<ssize_t>(byte_count, 0);
    if (byte_count < 0 && errno != EAGAIN) {
      ::shutdown(socket.get_number(), SHUT_RDWR);
    } else if (std::cmp_less(byte_count, unsent.size())) {
      sent_bytes += std::max<ssize_t>(byte_count, 0);
      return;
    }
    sent_bytes = 0;
    pool.reclaim_capacity(wire_output);
  }
}

void TcpConnection::adopt_output(ByteBuffer bytes) {
  for (ByteBuffer* buffer : {&output, &bytes}) {
    if (!buffer->is_empty()) {
      sealed_bytes += buffer->get_size();
      sealed_output.push_back(std::move(*buffer));
    }
  }
}

void TcpConnection::prepend_output(ByteBuffer bytes) {
  bytes.append_bytes(wire_output.get_view().substr(std::exchange(sent_bytes, 0)));
  wire_output = {};
  if (!bytes.is_empty()) {
    sealed_bytes += bytes.get_size();
    sealed_output.push_front(std::move(bytes));
  }
}

std::size_t TcpConnection::count_session_bytes() const {
  // With its keys, and the reply that the next request will acknowledge.
  constexpr std::size_t stream_bytes = 512 + SendBuffer::max_small_bytes;
  return (tls ? tls->count_memory_bytes() : 0) + (stream != nullptr ? stream_bytes : 0);
}

std::size_t TcpConnection::count_output_capacity() const {
  const std::size_t stream_bytes = stream != nullptr ? stream->count_held_bytes() : 0;
  if (get_queued_bytes() == 0) {
    return stream_bytes;
  }
  std::size_t capacity = stream_bytes + output.get_capacity() + wire_output.get_capacity();
  for (const ByteBuffer& buffer : sealed_output) {
    capacity += buffer.get_capacity();
  }
  return capacity;
}

Status TcpConnection::spill_output(BufferPool& pool) {
  while (!wire_output.is_empty() || refill_wire_output(*this, pool)) {
    if (Status status = spill_file.append_bytes(wire_output.get_view().substr(sent_bytes));
        !status.is_ok()) {
      return status;
    }
    sent_bytes = 0;
    pool.reclaim_capacity(wire_output);
  }
  return {};
}

}  // namespace tandemkv
