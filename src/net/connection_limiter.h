#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "common/types.h"
#include "runtime/memory_budget.h"

namespace tandemkv {

// Shares the descriptors and MemoryPool::Connections among inbound connections.
//
// Files and outbound connections keep a reserve that no inbound connection can take. Clients may
// take only a part of the rest. A new connection is always accepted, since it may be a peer's or an
// operator's: at the capacity it displaces the oldest one that has not identified itself.
class ConnectionLimiter {
 public:
  // The state of one connection. A default one does not count.
  struct Ticket {
    enum class Kind : std::uint8_t { None, Unidentified, Client, Reserved };
    Kind kind = Kind::None;
    std::uint64_t sequence = 0;
  };

  ConnectionLimiter(MemoryBudget& budget, std::size_t connection_bytes,
                    std::size_t descriptor_limit);

  Ticket add_connection(ConnectionId connection, int descriptor);
  // Returns the connection to close if there is one too many, or else None.
  [[nodiscard]] ConnectionId find_displaced_connection() const;
  // Returns false, and changes nothing, if clients are at their limit.
  bool admit_client(Ticket& ticket);
  void admit_to_reserve(Ticket& ticket);
  void remove_connection(Ticket& ticket);

  [[nodiscard]] std::size_t get_max_client_count() const;

 private:
  [[nodiscard]] std::size_t get_capacity() const;
  [[nodiscard]] std::size_t get_connection_count() const {
    return unidentified_connections_.size() + client_count_ + reserved_count_;
  }
  void set_kind(Ticket& ticket, Ticket::Kind kind);

  const MemoryBudget& budget_;
  const std::size_t connection_bytes_;
  const std::size_t usable_descriptor_count_;
  Reservation reservation_;
  std::size_t other_descriptor_count_ = 0;  // An estimate of those that are not inbound sockets.
  std::size_t client_count_ = 0;
  std::size_t reserved_count_ = 0;
  std::uint64_t last_sequence_ = 0;
  std::map<std::uint64_t, ConnectionId> unidentified_connections_;  // By sequence.
};

}  // namespace tandemkv
