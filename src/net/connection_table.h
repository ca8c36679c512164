#pragma once

#include <memory>
#include <vector>

#include "net/connection_slot.h"
#include "net/tcp_connection.h"

namespace tandemkv {

// The connections of one TcpStreams, by id. A connection's address is stable.
class ConnectionTable {
 public:
  using Slots = std::vector<std::unique_ptr<TcpConnection>>;

  // Includes the free slots, whose id is None.
  [[nodiscard]] const Slots& get_slots() const { return slots_; }

  // Precondition: the connection has not been freed.
  [[nodiscard]] TcpConnection& get_connection(ConnectionId id) const {
    return *slots_[get_slot_index(id)];
  }

  // Returns null if the connection has been freed.
  [[nodiscard]] TcpConnection* find_slot(ConnectionId id) const {
    const std::size_t index = get_slot_index(id);
    return id != ConnectionId::None && index < slots_.size() && slots_[index]->id == id
               ? slots_[index].get()
               : nullptr;
  }

  // Also returns null if the connection is closing or has failed.
  [[nodiscard]] TcpConnection* find_connection(ConnectionId id) const {
    TcpConnection* connection = find_slot(id);
    return connection != nullptr && connection->phase != TcpConnection::Phase::Failed &&
                   connection->handler != nullptr
               ? connection
               : nullptr;
  }

  TcpConnection& allocate_slot() {
    if (free_ids_.empty()) {
      free_ids_.push_back(ConnectionId{slots_.size()});
      slots_.push_back(std::make_unique<TcpConnection>());
    }
    // The upper half of an id counts the uses of its slot.
    const ConnectionId id{to_integer(free_ids_.back()) + (std::uint64_t{1} << 32)};
    free_ids_.pop_back();
    TcpConnection& connection = *slots_[get_slot_index(id)];
    connection.id = id;
    return connection;
  }

  void free_slot(TcpConnection& connection) {
    free_ids_.push_back(connection.id);
    connection = {};
  }

  void attach_socket(TcpConnection& connection, FileDescriptor socket) {
    const std::size_t descriptor = socket.get_number();
    if (descriptor >= connections_by_descriptor_.size()) {
      connections_by_descriptor_.resize(descriptor + 1);
    }
    connections_by_descriptor_[descriptor] = &connection;
    connection.socket = std::move(socket);
  }

  // Precondition: descriptor is an attached socket that is still open.
  [[nodiscard]] TcpConnection& get_by_descriptor(int descriptor) const {
    return *connections_by_descriptor_[descriptor];
  }

 private:
  Slots slots_;
  std::vector<ConnectionId> free_ids_;  // The last id of each free slot.
  std::vector<TcpConnection*> connections_by_descriptor_;
};

}  // namespace tandemkv
