#include "net/connection_limiter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "net/socket.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_spare_descriptor_count = 2048;
constexpr std::size_t max_spare_connection_count = 512;
constexpr Duration spill_retry_delay = std::chrono::seconds(1);
// Two packets of the largest size. Bytes in flight do not count, so this limits no throughput.
constexpr std::size_t max_unsent_bytes = 128 * kibibyte;
// Twice the initial size, so that no advertised window shrinks.
constexpr std::size_t fixed_receive_bytes = 256 * kibibyte;
constexpr std::size_t max_tuned_receive_bytes = 6 * mebibyte;  // The default of net.ipv4.tcp_rmem.
// Some 20 times what it takes to measure a socket.
constexpr Duration check_pause_per_connection = std::chrono::microseconds(10);
constexpr Duration min_check_pause = std::chrono::milliseconds(10);

// total_bytes counts all that the connection has transferred in one direction.
bool is_stalled(ConnectionAccount::Progress& progress, bool is_blocking, std::uint64_t total_bytes,
                Instant now) {
  // Only consecutive checks count, so neither an idle period nor a pause of this process does.
  if (!is_blocking || total_bytes - progress.start_bytes >= ConnectionLimiter::min_progress_bytes ||
      now - progress.check_time > ConnectionLimiter::stall_timeout) {
    progress = {.start_bytes = total_bytes, .start_time = now};
  }
  progress.check_time = now;
  return now - progress.start_time >= ConnectionLimiter::stall_timeout;
}

}  // namespace

ConnectionLimiter::ConnectionLimiter(const InboundPolicy& policy, std::size_t connection_bytes,
                                     std::size_t descriptor_limit)
    : budget_(policy.budget != nullptr ? *policy.budget : unlimited_budget_),
      spills_output_(policy.spills_output),
      connection_bytes_(connection_bytes),
      usable_descriptor_count_(descriptor_limit -
                               std::min(descriptor_limit / 4, max_spare_descriptor_count)),
      input_scheduler_(budget_, policy.consumer_pool),
      reservation_(budget_.reserve_bytes(MemoryPool::Connections, 0)) {}

bool ConnectionLimiter::Holders::has_room_for_client(std::size_t capacity) const {
  return admitted_count + std::min(capacity / 4, max_spare_connection_count) < capacity;
}

void ConnectionLimiter::Holders::change_kind(const TcpConnection& connection, InboundKind old_kind,
                                             InboundKind kind) {
  admitted_count -= old_kind > InboundKind::Unidentified ? 1 : 0;
  admitted_count += kind > InboundKind::Unidentified ? 1 : 0;
  if (kind == InboundKind::Unidentified) {
    unidentified_connections.emplace(connection.accept_sequence, connection.id);
  } else {
    unidentified_connections.erase(connection.accept_sequence);
  }
}

// However many files are open, peers and operators must be able to connect.
std::size_t ConnectionLimiter::get_descriptor_capacity() const {
  return usable_descriptor_count_ -
         std::min(other_descriptor_count_, usable_descriptor_count_ / 8 * 7);
}

// Further connections are assumed to have sessions of the mean size.
std::size_t ConnectionLimiter::get_memory_capacity() const {
  const std::size_t mean_session_bytes =
      session_bytes_ / std::max<std::size_t>(memory_holders_.get_count(), 1);
  return budget_.get_limit(MemoryPool::Connections) / (connection_bytes_ + mean_session_bytes);
}

void ConnectionLimiter::add_connection(TcpConnection& connection, std::optional<int> descriptor) {
  // The kernel assigns the lowest free number, so all lower ones are in use. That is a lower bound,
  // which may replace a higher one only far from the capacity.
  if (const std::size_t count = descriptor_holders_.get_count(); descriptor) {
    other_descriptor_count_ =
        std::max(std::max<std::size_t>(*descriptor, count) - count,
                 2 * count < get_descriptor_capacity() ? 0 : other_descriptor_count_);
  }
  connection.accept_sequence = ++last_sequence_;
  connection.holds_descriptor = descriptor.has_value();
  set_kind(connection, InboundKind::Unidentified);
  open_account(connection);
}

void ConnectionLimiter::record_session(TcpConnection& connection) {
  if (!connection.is_inbound) {
    return;
  }
  // A stream may have moved to a socket.
  if (connection.socket.is_open() && !std::exchange(connection.holds_descriptor, true)) {
    descriptor_holders_.change_kind(connection, InboundKind::None, connection.inbound_kind);
  }
  session_bytes_ -= std::exchange(connection.session_bytes, connection.count_session_bytes());
  session_bytes_ += connection.session_bytes;
  reservation_.set_byte_count(memory_holders_.get_count() * connection_bytes_ + session_bytes_);
}

void ConnectionLimiter::remove_connection(TcpConnection& connection) {
  session_bytes_ -= std::exchange(connection.session_bytes, 0);
  set_kind(connection, InboundKind::None);
}

ConnectionId ConnectionLimiter::find_displaced_connection() const {
  // The capacity may have shrunk below the admitted connections.
  const std::size_t min_unidentified_count =
      std::min(usable_descriptor_count_ / 16, max_spare_connection_count / 4);
  for (const auto& [holders, capacity] :
       {std::pair(&descriptor_holders_, get_descriptor_capacity()),
        std::pair(&memory_holders_, get_memory_capacity())}) {
    if (holders->get_count() > capacity &&
        holders->unidentified_connections.size() > min_unidentified_count) {
      return holders->unidentified_connections.begin()->second;
    }
  }
  return ConnectionId::None;
}

void ConnectionLimiter::open_account(TcpConnection& connection) {
  connection.account = std::make_unique<ConnectionAccount>(
      input_scheduler_, connection.id, budget_.reserve_bytes(MemoryPool::Output, 0));
}

bool ConnectionLimiter::admit_client(TcpConnection& connection) {
  if (connection.inbound_kind == InboundKind::Unidentified &&
      memory_holders_.has_room_for_client(get_memory_capacity()) &&
      (!connection.holds_descriptor ||
       descriptor_holders_.has_room_for_client(get_descriptor_capacity()))) {
    set_kind(connection, InboundKind::Client);
  }
  if (connection.stream == nullptr) {
    limit_socket_buffers(connection);
  }
  return connection.inbound_kind != InboundKind::Unidentified;
}

void ConnectionLimiter::admit_to_reserve(TcpConnection& connection) {
  if (connection.inbound_kind == InboundKind::Unidentified) {
    set_kind(connection, InboundKind::Reserved);
  }
}

void ConnectionLimiter::set_kind(TcpConnection& connection, InboundKind kind) {
  const InboundKind old_kind = std::exchange(connection.inbound_kind, kind);
  memory_holders_.change_kind(connection, old_kind, kind);
  if (connection.holds_descriptor) {
    descriptor_holders_.change_kind(connection, old_kind, kind);
  }
  reservation_.set_byte_count(memory_holders_.get_count() * connection_bytes_ + session_bytes_);
}

// A fixed buffer limits the throughput over a long round trip, so the kernel may tune those that
// fit.
void ConnectionLimiter::limit_socket_buffers(TcpConnection& connection) const {
  limit_unsent_bytes(connection.socket, max_unsent_bytes);
  const bool is_tuned =
      !spills_output_ &&
      descriptor_holders_.get_count() <= budget_.get_socket_limit() / 2 / max_tuned_receive_bytes;
  if (!is_tuned) {
    set_receive_buffer(connection.socket, fixed_receive_bytes);
  }
  if (connection.account) {
    connection.account->socket_usage.max_receive_bytes =
        is_tuned ? max_tuned_receive_bytes : fixed_receive_bytes;
  }
}

void ConnectionLimiter::estimate_socket_memory(TcpConnection& connection) {
  ConnectionAccount::SocketUsage& usage = connection.account->socket_usage;
  // A read that leaves a backlog in the socket rarely ends with a whole message.
  const bool may_have_backlog = !connection.is_readable() || !connection.input.is_empty();
  const std::size_t byte_count = usage.measured_bytes + connection.total_sent_bytes -
                                 usage.total_sent_bytes +
                                 (may_have_backlog ? usage.max_receive_bytes : 0);
  if (byte_count > usage.estimated_bytes) {
    socket_bytes_ += byte_count - std::exchange(usage.estimated_bytes, byte_count);
  }
}

void ConnectionLimiter::record_output(TcpConnection& connection) {
  if (ConnectionAccount* account = connection.account.get()) {
    const bool is_sent = connection.get_queued_bytes() == 0;
    account->output.set_byte_count(connection.count_output_capacity());
    account->is_output_blocked = !is_sent && !spills_output_ && budget_.is_full(MemoryPool::Output);
    if (is_sent) {
      account->output_progress = {};
    }
    if (connection.stream == nullptr) {
      estimate_socket_memory(connection);
    }
  }
}

// Spilling the largest leaves the pool to clients that read, or that send a whole pipeline first.
void ConnectionLimiter::spill_output(const ConnectionTable::Slots& connections, BufferPool& pool,
                                     Instant now) {
  if (!spills_output_ || !budget_.is_full(MemoryPool::Output) || now < next_spill_time_) {
    return;
  }
  std::vector<TcpConnection*> holders;
  for (const auto& connection : connections) {
    if (connection->account && connection->phase == TcpConnection::Phase::Open &&
        connection->account->output.get_byte_count() > 0) {
      holders.push_back(connection.get());
    }
  }
  std::ranges::sort(holders, std::greater(), [](const TcpConnection* connection) {
    return connection->account->output.get_byte_count();
  });
  for (TcpConnection* connection : holders) {
    if (!budget_.is_half_full(MemoryPool::Output)) {
      return;
    }
    const Status status = connection->spill_output(pool);
    record_output(*connection);
    if (!status.is_ok()) {
      spdlog::warn("the memory for replies is full, and commands wait: {}", status.message);
      next_spill_time_ = now + spill_retry_delay;
      return;
    }
  }
}

std::vector<std::pair<ConnectionId, const char*>> ConnectionLimiter::find_excess_connections(
    const ConnectionTable::Slots& connections, Instant now) {
  std::vector<std::pair<ConnectionId, const char*>> excess_connections;
  if (now < get_deadline()) {
    return excess_connections;
  }
  const bool measures_sockets = socket_bytes_ > budget_.get_socket_limit();
  socket_bytes_ = measures_sockets ? 0 : socket_bytes_;
  std::vector<std::pair<std::size_t, TcpConnection*>> holders;
  std::size_t total_bytes = 0;
  for (const auto& connection : connections) {
    ConnectionAccount* const account = connection->account.get();
    if (account == nullptr || connection->phase != TcpConnection::Phase::Open) {
      continue;
    }
    if (is_stalled(account->input_progress,
                   connection->is_readable() && account->input.is_blocking_others(),
                   connection->total_received_bytes, now) ||
        is_stalled(account->output_progress,
                   is_output_scarce() && account->output.get_byte_count() > 0,
                   connection->total_sent_bytes, now)) {
      excess_connections.emplace_back(connection->id, "it stalled while memory was scarce");
    } else if (auto& usage = account->socket_usage; measures_sockets && usage.estimated_bytes > 0) {
      usage = {measure_socket_memory(connection->socket), connection->total_sent_bytes, 0,
               usage.max_receive_bytes};
      estimate_socket_memory(*connection);
      holders.emplace_back(usage.measured_bytes, connection.get());
      total_bytes += usage.measured_bytes;
    }
  }
  next_check_time_ = now + std::clamp(check_pause_per_connection * std::ssize(connections),
                                      min_check_pause, stall_timeout / 4);
  if (total_bytes > budget_.get_socket_limit()) {
    // The margin keeps these warnings rare.
    for (std::ranges::sort(holders); total_bytes > budget_.get_socket_limit() / 8 * 7;
         holders.pop_back()) {
      const auto [byte_count, connection] = holders.back();
      discard_buffers_at_close(connection->socket);
      excess_connections.emplace_back(connection->id, "the memory for sockets is full");
      total_bytes -= byte_count;
    }
    spdlog::warn("socket buffers exceed their {} MiB; closing {} connections",
                 budget_.get_socket_limit() / mebibyte, excess_connections.size());
  }
  return excess_connections;
}

}  // namespace tandemkv
