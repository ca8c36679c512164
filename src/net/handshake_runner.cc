#include "net/handshake_runner.h"

#include <algorithm>
#include <cerrno>
#include <string>
#include <thread>
#include <utility>

#include "net/datagram_socket.h"
#include "net/socket.h"

namespace tandemkv {
namespace {

// Keeps a thread busy for an iteration of a loaded event loop.
constexpr std::size_t jobs_per_thread = 8;
constexpr std::size_t max_step_input_bytes = 16 * kibibyte;

// A nice value has no effect on other cgroups and sessions, so half of the cores stay free for the
// other nodes of the machine.
std::size_t get_thread_count(unsigned max_count) {
  return std::clamp(std::thread::hardware_concurrency() / 2, 1U, max_count);
}

// Leaves the input in the socket. Fails if it has ended.
Result<std::string> peek_input(const FileDescriptor& socket) {
  std::string input(max_step_input_bytes, '\0');
  const ssize_t byte_count = ::recv(socket.get_number(), input.data(), input.size(), MSG_PEEK);
  if (byte_count == 0) {
    return Status{ErrorCode::IoError, "the other side closed the connection"};
  }
  if (byte_count < 0 && errno != EAGAIN) {
    return make_socket_error("cannot receive", errno);
  }
  return input.substr(0, std::max<ssize_t>(byte_count, 0));
}

}  // namespace

// The worker thread owns it while the step runs, so the connection may close meanwhile.
struct HandshakeRunner::Step {
  std::shared_ptr<const TlsContext> context;
  std::unique_ptr<TlsSession> session;
  std::string input;
  std::size_t consumed_bytes = 0;
  ByteBuffer output;
  Status status;
};

HandshakeRunner::Queue::Queue(EventLoop& loop, std::size_t thread_count, ThreadPriority priority)
    : max_job_count(thread_count * jobs_per_thread),
      pool(loop, "tkv-handshake", thread_count, priority) {}

HandshakeRunner::HandshakeRunner(EventLoop& loop, const Security& security,
                                 ConnectionSet& connections, const TlsRotation& rotation,
                                 std::function<void(TcpConnection&)> on_established)
    : loop_(loop),
      credentials_(*security.credentials),
      connections_(connections),
      rotation_(rotation),
      on_established_(std::move(on_established)),
      cipher_(security.uses_compact_sessions ? std::make_unique<AesGcm>(TlsRecords::key_bytes)
                                             : nullptr),
      priority_queue_(loop, get_thread_count(2), ThreadPriority::Foreground),
      inbound_queue_(loop, get_thread_count(8), ThreadPriority::Background),
      outbound_queue_(loop, get_thread_count(2), ThreadPriority::Background) {}

HandshakeRunner::Queue& HandshakeRunner::choose_queue(TcpConnection& connection) {
  if (!connection.is_inbound) {
    return rotation_.get_context()->get_rights().is_operator ? priority_queue_ : outbound_queue_;
  }
  if (!connection.tls) {
    const Result<std::string> input = peek_input(connection.socket);
    connection.claims_priority = input.is_ok() && TlsSession::claims_priority(*input);
  }
  return connection.claims_priority ? priority_queue_ : inbound_queue_;
}

void HandshakeRunner::queue_step(TcpConnection& connection) {
  connections_.mark_dirty(connection);
  if (std::exchange(connection.is_paused, true)) {
    return;
  }
  Queue& queue = choose_queue(connection);
  if (connection.tls) {
    queue.started_connections.push_back(connection.id);
  } else {
    queue.new_connections.push_back(connection.id);
  }
  start_steps(queue);
}

void HandshakeRunner::start_steps(Queue& queue) {
  while (queue.job_count < queue.max_job_count &&
         !(queue.started_connections.empty() && queue.new_connections.empty())) {
    ConnectionId id = ConnectionId::None;
    if (queue.started_connections.empty()) {
      id = queue.new_connections.back();
      queue.new_connections.pop_back();
    } else {
      id = queue.started_connections.front();
      queue.started_connections.pop_front();
    }
    if (TcpConnection* connection = connections_.find_connection(id)) {
      start_step(queue, *connection);
    }
  }
}

void HandshakeRunner::start_step(Queue& queue, TcpConnection& connection) {
  // The first step costs a signature, and a client that has given up cannot answer it.
  Result<std::string> input =
      !connection.tls && connection.is_inbound && is_closed_by_remote(connection.socket)
          ? make_socket_error("cannot connect", ECONNRESET)
          : peek_input(connection.socket);
  if (!input.is_ok()) {
    connections_.fail_connection(connection, input.get_status());
    return;
  }
  const auto step = std::make_shared<Step>(
      Step{rotation_.get_context(), std::move(connection.tls), std::move(*input)});
  ++queue.job_count;
  queue.pool.submit_job(
      [step, is_inbound = connection.is_inbound, cipher = cipher_.get(),
       &tickets = credentials_.get_tickets(),
       endpoint = connection.is_inbound ? std::nullopt : find_remote_endpoint(connection.socket)] {
        // A program that used OpenSSL before it loaded this library still has its exit handler.
        if (OPENSSL_init_ssl(0, nullptr) != 1) {
          step->status = {ErrorCode::Unavailable, "OpenSSL was shut down"};
          return;
        }
        if (!step->session) {
          step->session = std::make_unique<TlsSession>(step->context, is_inbound, cipher);
          if (endpoint) {
            step->session->use_tickets(tickets, make_datagram_address(*endpoint));
          }
        }
        std::string_view rest = step->input;
        step->status = step->session->continue_handshake(rest, step->output);
        step->consumed_bytes = step->input.size() - rest.size();
      },
      [this, &queue, step, id = connection.id] {
        --queue.job_count;
        if (TcpConnection* waiting_connection = connections_.find_connection(id)) {
          finish_step(*waiting_connection, *step);
        }
        start_steps(queue);
      });
}

void HandshakeRunner::finish_step(TcpConnection& connection, Step& step) {
  // What follows the handshake stays in the socket for StreamReader. After a failure, unread input
  // would turn the close into a reset, which could discard the alert.
  const std::size_t byte_count = step.status.is_ok() ? step.consumed_bytes : step.input.size();
  if (byte_count > 0) {
    ::recv(connection.socket.get_number(), step.input.data(), byte_count, 0);
  }
  connection.total_received_bytes += byte_count;
  connection.wire_output.append_bytes(step.output.get_view());
  connection.tls = std::move(step.session);
  connection.is_paused = false;
  connections_.mark_dirty(connection);
  if (connection.first_handshake_time == Instant()) {
    connection.first_handshake_time = loop_.get_time();
  }
  if (!step.status.is_ok()) {
    connections_.fail_connection(connection, std::move(step.status));
    return;
  }
  const ConnectionId id = connection.id;
  connections_.get_limiter().record_session(connection);
  connections_.fail_displaced_connections();
  if (connections_.find_connection(id) != nullptr && connection.tls->is_established()) {
    credentials_.record_handshake(connection.tls->has_used_ticket());
    connection.tls->send_ticket(connection.wire_output);
    on_established_(connection);
  }
}

}  // namespace tandemkv
