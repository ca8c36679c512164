#include "net/tcp_streams.h"

#include <cerrno>
#include <list>
#include <utility>
#include <vector>

#include "common/check.h"
#include "net/buffer_pool.h"
#include "net/connection_table.h"
#include "net/inbound_memory.h"
#include "net/link_set.h"
#include "net/listener.h"
#include "net/resolver.h"
#include "net/send_limiter.h"
#include "net/setup_queue.h"
#include "net/socket.h"
#include "net/tcp_connection.h"
#include "net/tls_rotation.h"

namespace tandemkv {
namespace {

// The state of a connection, with its allowance of input; and an OpenSSL session with one record.
constexpr std::size_t connection_bytes = kibibyte + InputScheduler::allowance_bytes;
constexpr std::size_t tls_session_bytes = 20 * kibibyte;

using Connection = TcpConnection;
using Phase = TcpConnection::Phase;

}  // namespace

// Handlers may close or open any connection, so a Connection is looked up again after each call.
class TcpStreams::Implementation final : EventLoop::DescriptorHandler, EventLoop::IoHook {
 public:
  Implementation(EventLoop& loop, Security security, const InboundPolicy& policy)
      : loop_(loop),
        security_(std::move(security)),
        resolver_(loop),
        memory_(policy),
        limiter_(memory_.get_budget(),
                 connection_bytes + policy.handler_bytes +
                     (security_.credentials ? tls_session_bytes : 0),
                 get_descriptor_limit()) {
    if (security_.credentials) {
      rotation_ = std::make_unique<TlsRotation>(*security_.credentials, table_.get_slots());
    }
    loop_.add_io_hook(*this);
  }

  ~Implementation() override {
    loop_.remove_io_hook(*this);
    for (const auto& connection : table_.get_slots()) {
      close_socket(*connection);
    }
  }

  Result<std::uint16_t> start_listening(const std::string& address, StreamHandler& handler) {
    Result<FileDescriptor> socket = open_guarded_listener(address, security_);
    if (!socket.is_ok()) {
      return socket.get_status();
    }
    const std::uint16_t port = get_local_port(*socket);
    listeners_.emplace_back(loop_, std::move(*socket), [this, &handler](FileDescriptor accepted) {
      accept_connection(std::move(accepted), handler);
    });
    return port;
  }

  ConnectionId open_connection(const std::string& address, StreamHandler& handler) {
    const ConnectionId id = allocate_connection(handler).id;
    if (const std::optional<Endpoint> endpoint = parse_endpoint(address)) {
      connect_endpoint(id, *endpoint);
    } else {
      resolver_.resolve_address(
          address, [this, id](const Result<Endpoint>& result) { connect_endpoint(id, result); });
    }
    return id;
  }

  void close_connection(ConnectionId id) {
    if (Connection* connection = find_slot(id)) {
      connection->send_output(buffer_pool_);
      free_connection(*connection);
    }
  }

  void close_after_flush(ConnectionId id) {
    if (Connection* connection = find_connection(id);
        connection != nullptr && connection->phase == Phase::Open) {
      connection->handler = nullptr;
      connection->is_paused = true;
      mark_dirty(*connection);
    } else if (connection = find_slot(id);
               connection != nullptr && connection->handler != nullptr) {
      close_connection(id);
    }
  }

  void stop_listening() { listeners_.clear(); }

  // The slot stays allocated until run_deferred_work has called handle_close.
  void fail_connection(Connection& connection, Status reason) {
    if (rotation_ && connection.is_inbound && reason.code == ErrorCode::Unauthorized) {
      security_.credentials->record_rejection(loop_.get_time(), connection.describe_remote(),
                                              reason);
    }
    connection.send_output(buffer_pool_);
    if (connection.handler == nullptr ||
        (connection.is_inbound && connection.phase != Phase::Open)) {
      free_connection(connection);
      return;
    }
    connection.was_output_delivered = connection.is_output_delivered();
    close_socket(connection);
    connection.phase = Phase::Failed;
    failures_.emplace_back(connection.id, std::move(reason));
  }

  [[nodiscard]] Connection* find_slot(ConnectionId id) const { return table_.find_slot(id); }
  [[nodiscard]] Connection* find_connection(ConnectionId id) const {
    return table_.find_connection(id);
  }

  ByteBuffer& get_output(Connection& connection) {
    mark_dirty(connection);
    buffer_pool_.provide_capacity(connection.output);
    return connection.output;
  }

  // Schedules a send and an update of the subscription.
  void mark_dirty(Connection& connection) {
    if (!std::exchange(connection.is_dirty, true)) {
      dirty_connections_.push_back(connection.id);
    }
  }

  void prioritize_input(ConnectionId id) {
    if (Connection* connection = find_connection(id)) {
      links_.add_link(*connection);
      link_handler_ = connection->handler;
    }
  }

  void record_output(Connection& connection) {
    memory_.record_output(connection);
    memory_.spill_output(table_.get_slots(), buffer_pool_, loop_.get_time());
  }

  [[nodiscard]] ConnectionLimiter& get_limiter() { return limiter_; }

  [[nodiscard]] bool has_tls() const { return rotation_ != nullptr; }

 private:
  Connection& allocate_connection(StreamHandler& handler) {
    Connection& connection = table_.allocate_slot();
    connection.handler = &handler;
    loop_.update_time();  // The caller may be outside an iteration.
    setups_.start_timeout(connection.id, loop_.get_time());
    return connection;
  }

  void accept_connection(FileDescriptor socket, StreamHandler& handler) {
    Connection& connection = allocate_connection(handler);
    connection.is_inbound = true;
    connection.ticket = limiter_.add_connection(connection.id, socket.get_number());
    memory_.open_account(connection);
    if (Connection* displaced = find_slot(limiter_.find_displaced_connection())) {
      fail_connection(*displaced, {ErrorCode::Overloaded, "a newer connection displaced it"});
    }
    if (attach_socket(connection, std::move(socket), EPOLLIN)) {
      start_session(connection);
    }
  }

  void free_connection(Connection& connection) {
    close_socket(connection);
    table_.free_slot(connection);
  }

  void close_socket(Connection& connection) {
    limiter_.remove_connection(connection.ticket);
    if (connection.socket.is_open()) {
      loop_.unwatch_descriptor(connection.socket.get_number());
      connection.socket = {};
    }
  }

  void connect_endpoint(ConnectionId id, const Result<Endpoint>& endpoint) {
    Connection* connection = find_connection(id);
    if (connection == nullptr) {
      return;
    }
    Result<FileDescriptor> socket =
        endpoint.is_ok() ? start_connecting(*endpoint) : endpoint.get_status();
    if (socket.is_ok()) {
      attach_socket(*connection, std::move(*socket), EPOLLOUT);
    } else {
      fail_connection(*connection, socket.get_status());
    }
  }

  // This and watch_events return false if they failed the connection.
  bool attach_socket(Connection& connection, FileDescriptor socket, std::uint32_t events) {
    table_.attach_socket(connection, std::move(socket));
    return watch_events(connection, events);
  }

  bool watch_events(Connection& connection, std::uint32_t events) {
    if (std::exchange(connection.watched_events, events) == events ||
        loop_.watch_descriptor(connection.socket.get_number(), events, *this)) {
      return true;
    }
    fail_connection(connection, make_socket_error("cannot watch the socket", errno));
    return false;
  }

  void start_session(Connection& connection) {
    if (!rotation_) {
      report_open(connection);
      return;
    }
    connection.phase = Phase::Handshaking;
    connection.tls = std::make_unique<TlsSession>(rotation_->get_context(), connection.is_inbound);
    mark_dirty(connection);
    if (Status status = connection.tls->decrypt_input({}, shared_input_, connection.wire_output);
        !status.is_ok()) {
      fail_connection(connection, std::move(status));
    }
  }

  void report_open(Connection& connection) {
    connection.phase = Phase::Open;
    mark_dirty(connection);
    connection.handler->handle_open(connection.id);
  }

  void handle_events(int descriptor, std::uint32_t events) override {
    Connection& connection = table_.get_by_descriptor(descriptor);
    if (connection.phase == Phase::Connecting) {
      if (const int error_number = take_socket_error(connection.socket)) {
        fail_connection(connection, make_socket_error("cannot connect", error_number));
      } else {
        start_session(connection);
      }
    } else if (!connection.is_readable() && (events & (EPOLLERR | EPOLLHUP)) != 0) {
      fail_connection(connection, make_socket_error("cannot send", ECONNRESET));
    } else if (!connection.is_readable() && (events & EPOLLRDHUP) != 0) {
      fail_connection(connection, {ErrorCode::IoError, "the other side closed the connection"});
    } else if (connection.phase == Phase::Handshaking && connection.is_inbound &&
               (events & EPOLLIN) != 0) {
      if (!std::exchange(connection.is_paused, true)) {
        setups_.add_handshake(connection.id);
      }
      mark_dirty(connection);
    } else {
      if ((events & EPOLLOUT) != 0 || !connection.is_readable()) {
        mark_dirty(connection);
      }
      // Deferred input is delivered first, which bounds it to one read.
      if (events != EPOLLOUT && connection.is_link) {
        links_.mark_ready(connection.id);
      } else if (events != EPOLLOUT && connection.is_readable() && !connection.has_deferred_input) {
        receive_input(connection);
      }
    }
  }

  void receive_input(Connection& connection) {
    const std::size_t read_bytes = memory_.reserve_read(connection);
    if (read_bytes == 0) {
      mark_dirty(connection);
      return;
    }
    ByteBuffer large_input;
    const bool is_large = std::max(connection.input.get_size(), connection.message_bytes) >
                          Connection::max_copied_input_bytes;
    ByteBuffer& input = is_large ? large_input : shared_input_;
    if (is_large) {
      // One allocation, with room for the last read. Doubling would exceed the reservation.
      connection.input.reserve_tail(connection.get_missing_bytes() + connection.max_read_bytes +
                                    (connection.tls ? 2 * tls_session_bytes : 0));
      large_input = std::move(connection.input);
    } else {
      shared_input_.clear_contents();
      shared_input_.append_bytes(connection.input.get_view());
    }

    const ConnectionId id = connection.id;
    const Status status = sends_.read_socket(connection, read_bytes, input, shared_wire_input_);
    if (connection.get_queued_bytes() > 0) {
      mark_dirty(connection);
    }
    if (connection.phase == Phase::Handshaking && connection.tls->is_established()) {
      rotation_->update_connection(connection);
      report_open(connection);
    }
    if (find_connection(id) != nullptr) {
      deliver_input(connection, input);
    }
    if (!status.is_ok() && find_connection(id) != nullptr) {
      fail_connection(connection, status);
    }
    buffer_pool_.reclaim_capacity(large_input);
  }

  // Replaces connection.input with the part of input that the handler does not consume.
  void deliver_input(Connection& connection, ByteBuffer& input) {
    const ConnectionId id = connection.id;
    std::size_t consumed_bytes = 0;
    if (!input.is_empty() && connection.is_readable()) {
      connection.message_bytes = 0;
      consumed_bytes = connection.handler->handle_input(id, input.get_view());
    }
    if (find_connection(id) == nullptr) {
      return;
    }
    if (consumed_bytes == 0 && &input != &shared_input_) {
      connection.input = std::move(input);
    } else {
      connection.copy_input(input.get_view().substr(consumed_bytes), buffer_pool_);
    }
    InboundMemory::record_input(connection, consumed_bytes);
    if (!connection.input.is_empty() && !connection.is_readable()) {
      connection.has_deferred_input = true;
      mark_dirty(connection);
    }
  }

  [[nodiscard]] Instant get_deadline() const override {
    if (!dirty_connections_.empty() || !resumed_connections_.empty() || !failures_.empty()) {
      return Instant();
    }
    return std::min({setups_.get_deadline(), rotation_ ? rotation_->get_deadline() : Instant::max(),
                     memory_.get_deadline()});
  }

  void run_deferred_work() override {
    if (link_handler_ != nullptr) {
      answer_clients();
      links_.read_links(loop_.is_backlogged(), [this](Connection& link) { receive_input(link); });
    }
    while (Connection* connection = setups_.take_expired_connection(loop_.get_time())) {
      fail_connection(*connection, make_socket_error("cannot connect", ETIMEDOUT));
    }
    for (const ConnectionId id :
         memory_.find_stalled_connections(table_.get_slots(), loop_.get_time())) {
      fail_connection(*find_slot(id),
                      {ErrorCode::Overloaded, "it stalled while memory was scarce"});
    }
    follow_credentials();
    continue_one_handshake();
    for (const ConnectionId id : std::exchange(resumed_connections_, {})) {
      Connection* connection = find_connection(id);
      if (connection != nullptr && std::exchange(connection->has_deferred_input, false)) {
        ByteBuffer input = std::move(connection->input);
        deliver_input(*connection, input);
      }
    }
    for (const auto& [id, reason] : std::exchange(failures_, {})) {
      if (Connection* connection = find_slot(id)) {
        connection->handler->handle_close(id, reason);
        close_connection(id);
      }
    }
  }

  void answer_clients() {
    link_handler_->finish_input();
    for (const ConnectionId id : dirty_connections_) {
      if (Connection* client = find_connection(id);
          client && SendLimiter::may_send_early(*client)) {
        client->send_output(buffer_pool_);
      }
    }
  }

  // A step of a TLS handshake takes about a millisecond, so a burst of them in one iteration would
  // delay heartbeats.
  void continue_one_handshake() {
    if (Connection* connection = setups_.take_handshake()) {
      connection->is_paused = false;
      mark_dirty(*connection);
      receive_input(*connection);
    }
  }

  void follow_credentials() {
    if (!rotation_ || loop_.get_time() < rotation_->get_deadline()) {
      return;
    }
    if (auto [connection, error] = rotation_->run_pending_work(loop_.get_time()); !error.is_ok()) {
      fail_connection(*connection, std::move(error));
    } else if (connection != nullptr) {
      mark_dirty(*connection);
    }
  }

  void flush_output() override {
    for (const ConnectionId id : dirty_connections_) {
      Connection* connection = find_slot(id);
      if (connection == nullptr || connection->phase == Phase::Failed) {
        continue;
      }
      connection->is_dirty = false;
      if (connection->phase == Phase::Connecting) {
        continue;
      }
      // After a pause the kernel would answer each reply with an ACK of its own
      // (journal/fan-in.md).
      if (const Instant now = loop_.get_time();
          !connection->is_inbound && !connection->output.is_empty() &&
          now - std::exchange(connection->send_time, now) >= delayed_ack_timeout) {
        delay_acknowledgements(connection->socket);
      }
      connection->send_output(buffer_pool_, sends_.get_limit(*connection));
      if (connection->handler == nullptr && !connection->has_wire_output()) {
        free_connection(*connection);
        continue;
      }
      record_output(*connection);
      if (connection->has_deferred_input && connection->is_readable()) {
        resumed_connections_.push_back(id);
      }
      watch_events(*connection, connection->get_awaited_events());
    }
    dirty_connections_.clear();
    sends_.end_iteration();
    // Last in the iteration, so that it sees all memory that has been released.
    if (InputScheduler& scheduler = memory_.get_input_scheduler(); scheduler.has_waiters()) {
      scheduler.grant_turns([this](ConnectionId id) { mark_dirty(*find_slot(id)); });
    }
  }

  EventLoop& loop_;
  const Security security_;
  Resolver resolver_;
  InboundMemory memory_;
  ConnectionLimiter limiter_;
  std::list<Listener> listeners_;
  BufferPool buffer_pool_;
  ByteBuffer shared_input_;       // The plaintext of the connection that is being read.
  ByteBuffer shared_wire_input_;  // Its TLS records.
  ConnectionTable table_;
  std::unique_ptr<TlsRotation> rotation_;  // Null without TLS.
  std::vector<ConnectionId> dirty_connections_;
  std::vector<ConnectionId> resumed_connections_;
  LinkSet links_{table_};
  StreamHandler* link_handler_ = nullptr;  // Null until the first link.
  SendLimiter sends_;
  SetupQueue setups_{table_};
  std::vector<std::pair<ConnectionId, Status>> failures_;
};

TcpStreams::TcpStreams(EventLoop& loop, Security security, const InboundPolicy& policy)
    : implementation_(std::make_unique<Implementation>(loop, std::move(security), policy)) {}

TcpStreams::~TcpStreams() = default;

Result<std::uint16_t> TcpStreams::start_listening(const std::string& address,
                                                  StreamHandler& handler) {
  return implementation_->start_listening(address, handler);
}

void TcpStreams::stop_listening() { implementation_->stop_listening(); }

ConnectionId TcpStreams::open_connection(const std::string& address, StreamHandler& handler) {
  return implementation_->open_connection(address, handler);
}

void TcpStreams::close_connection(ConnectionId connection) {
  implementation_->close_connection(connection);
}

void TcpStreams::close_after_flush(ConnectionId connection) {
  implementation_->close_after_flush(connection);
}

void TcpStreams::fail_connection(ConnectionId connection, Status reason) {
  if (Connection* state = implementation_->find_connection(connection)) {
    implementation_->fail_connection(*state, std::move(reason));
  }
}

ByteBuffer* TcpStreams::get_output(ConnectionId connection) {
  Connection* state = implementation_->find_connection(connection);
  return state != nullptr ? &implementation_->get_output(*state) : nullptr;
}

void TcpStreams::adopt_output(ConnectionId connection, ByteBuffer bytes) {
  if (Connection* state = implementation_->find_connection(connection)) {
    state->adopt_output(std::move(bytes));
    implementation_->mark_dirty(*state);
  }
}

bool TcpStreams::is_open(ConnectionId connection) const {
  return implementation_->find_connection(connection) != nullptr;
}

std::size_t TcpStreams::get_queued_bytes(ConnectionId connection) const {
  const Connection* state = implementation_->find_connection(connection);
  return state != nullptr ? state->get_queued_bytes() : 0;
}

std::size_t TcpStreams::get_unconsumed_bytes(ConnectionId connection) const {
  const Connection* state = implementation_->find_connection(connection);
  return state != nullptr ? state->input.get_size() : 0;
}

Rights TcpStreams::get_rights(ConnectionId connection) const {
  if (!implementation_->has_tls()) {
    return {};
  }
  const Connection* state = implementation_->find_connection(connection);
  return state != nullptr && state->tls ? state->tls->get_rights() : no_rights;
}

std::string TcpStreams::get_remote_host(ConnectionId connection) const {
  const Connection* state = implementation_->find_connection(connection);
  return state != nullptr ? tandemkv::get_remote_host(state->socket) : std::string();
}

std::string TcpStreams::describe_remote(ConnectionId connection) const {
  const Connection* state = implementation_->find_connection(connection);
  return state != nullptr ? state->describe_remote() : "a closed connection";
}

bool TcpStreams::is_readable(ConnectionId connection) const {
  const Connection* state = implementation_->find_connection(connection);
  return state != nullptr && state->is_readable();
}

bool TcpStreams::is_output_full(ConnectionId connection) const {
  const Connection* state = implementation_->find_connection(connection);
  return state != nullptr && state->is_output_full();
}

bool TcpStreams::is_output_delivered(ConnectionId connection) const {
  const Connection* state = implementation_->find_slot(connection);
  return state != nullptr && state->is_output_delivered();
}

void TcpStreams::disable_send_timeout(ConnectionId connection) {
  if (const auto* state = implementation_->find_connection(connection)) {
    tandemkv::disable_send_timeout(state->socket);
  }
}

void TcpStreams::set_read_limit(ConnectionId connection, std::size_t max_read_bytes) {
  if (auto* state = implementation_->find_connection(connection)) {
    state->max_read_bytes = max_read_bytes;
  }
}

void TcpStreams::expect_message(ConnectionId connection, std::size_t message_bytes) {
  if (auto* state = implementation_->find_connection(connection)) {
    state->message_bytes = message_bytes;
  }
}

void TcpStreams::record_output(ConnectionId connection) {
  if (auto* state = implementation_->find_connection(connection)) {
    implementation_->record_output(*state);
  }
}

bool TcpStreams::admit_client(ConnectionId connection) {
  Connection* state = implementation_->find_connection(connection);
  return state != nullptr && implementation_->get_limiter().admit_client(state->ticket);
}

void TcpStreams::admit_to_reserve(ConnectionId connection) {
  if (auto* state = implementation_->find_connection(connection)) {
    implementation_->get_limiter().admit_to_reserve(state->ticket);
  }
}

void TcpStreams::prioritize_input(ConnectionId connection) {
  implementation_->prioritize_input(connection);
}

void TcpStreams::set_output_limit(ConnectionId connection, std::size_t max_output_bytes) {
  if (auto* state = implementation_->find_connection(connection)) {
    state->max_output_bytes = max_output_bytes;
  }
}

void TcpStreams::set_input_paused(ConnectionId connection, bool is_paused) {
  Connection* state = implementation_->find_connection(connection);
  if (state == nullptr || std::exchange(state->is_paused, is_paused) == is_paused || is_paused) {
    return;  // A paused connection is unsubscribed only when input arrives, which saves two calls.
  }
  state->has_deferred_input = !state->input.is_empty();
  implementation_->mark_dirty(*state);
}

}  // namespace tandemkv
