#include "net/connection_limiter.h"

#include <algorithm>

namespace tandemkv {
namespace {

constexpr std::size_t max_spare_descriptor_count = 2048;
constexpr std::size_t max_spare_connection_count = 512;

}  // namespace

ConnectionLimiter::ConnectionLimiter(MemoryBudget& budget, std::size_t connection_bytes,
                                     std::size_t descriptor_limit)
    : budget_(budget),
      connection_bytes_(connection_bytes),
      usable_descriptor_count_(descriptor_limit -
                               std::min(descriptor_limit / 4, max_spare_descriptor_count)),
      reservation_(budget.reserve_bytes(MemoryPool::Connections, 0)) {}

std::size_t ConnectionLimiter::get_capacity() const {
  // However many files are open, peers and operators must be able to connect.
  const std::size_t descriptor_count =
      usable_descriptor_count_ -
      std::min(other_descriptor_count_, usable_descriptor_count_ / 8 * 7);
  return std::min(descriptor_count, budget_.get_limit(MemoryPool::Connections) / connection_bytes_);
}

std::size_t ConnectionLimiter::get_max_client_count() const {
  const std::size_t capacity = get_capacity();
  const std::size_t spare_count = std::min(capacity / 4, max_spare_connection_count);
  return capacity - std::min(spare_count + reserved_count_, capacity);
}

ConnectionLimiter::Ticket ConnectionLimiter::add_connection(ConnectionId connection,
                                                            int descriptor) {
  // The kernel assigns the lowest free number, so all lower ones are in use. That is a lower bound,
  // which may replace a higher one only far from the capacity.
  const std::size_t count = get_connection_count();
  other_descriptor_count_ = std::max(std::max<std::size_t>(descriptor, count) - count,
                                     2 * count < get_capacity() ? 0 : other_descriptor_count_);
  unidentified_connections_.emplace(++last_sequence_, connection);
  reservation_.set_byte_count((count + 1) * connection_bytes_);
  return {Ticket::Kind::Unidentified, last_sequence_};
}

ConnectionId ConnectionLimiter::find_displaced_connection() const {
  // The capacity may have shrunk below the admitted connections.
  const std::size_t min_unidentified_count =
      std::min(usable_descriptor_count_ / 16, max_spare_connection_count / 4);
  return get_connection_count() > get_capacity() &&
                 unidentified_connections_.size() > min_unidentified_count
             ? unidentified_connections_.begin()->second
             : ConnectionId::None;
}

bool ConnectionLimiter::admit_client(Ticket& ticket) {
  if (ticket.kind == Ticket::Kind::Unidentified && client_count_ < get_max_client_count()) {
    set_kind(ticket, Ticket::Kind::Client);
  }
  return ticket.kind != Ticket::Kind::Unidentified;
}

void ConnectionLimiter::admit_to_reserve(Ticket& ticket) {
  if (ticket.kind == Ticket::Kind::Unidentified) {
    set_kind(ticket, Ticket::Kind::Reserved);
  }
}

void ConnectionLimiter::remove_connection(Ticket& ticket) { set_kind(ticket, Ticket::Kind::None); }

void ConnectionLimiter::set_kind(Ticket& ticket, Ticket::Kind kind) {
  unidentified_connections_.erase(ticket.sequence);
  client_count_ -= ticket.kind == Ticket::Kind::Client ? 1 : 0;
  reserved_count_ -= ticket.kind == Ticket::Kind::Reserved ? 1 : 0;
  ticket.kind = kind;
  client_count_ += kind == Ticket::Kind::Client ? 1 : 0;
  reserved_count_ += kind == Ticket::Kind::Reserved ? 1 : 0;
  reservation_.set_byte_count(get_connection_count() * connection_bytes_);
}

}  // namespace tandemkv
