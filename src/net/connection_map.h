#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "common/prefetch.h"
#include "net/connection_slot.h"

namespace tandemkv {

// A value for some connections of one Transport, in an array by slot. With thousands of clients
// each request finds its connection's value outside the CPU cache, and a hash map would take three
// dependent misses (journal/network/request-path.md). add_value invalidates all pointers to values.
template <typename Value>
class ConnectionMap {
 public:
  [[nodiscard]] std::size_t get_size() const { return size_; }

  // Replaces the value of an earlier connection in the same slot.
  Value& add_value(ConnectionId connection) {
    const std::size_t index = get_slot_index(connection);
    if (index >= slots_.size()) {
      slots_.resize(index + 1);
    }
    size_ += slots_[index].connection == ConnectionId::None ? 1 : 0;
    return reset_slot(slots_[index], connection).value;
  }

  // Returns null if connection has no value.
  [[nodiscard]] Value* find_value(ConnectionId connection) {
    const std::size_t index = get_slot_index(connection);
    return connection != ConnectionId::None && index < slots_.size() &&
                   slots_[index].connection == connection
               ? &slots_[index].value
               : nullptr;
  }

  void erase_value(ConnectionId connection) {
    if (find_value(connection) != nullptr) {
      reset_slot(slots_[get_slot_index(connection)], ConnectionId::None);
      --size_;
    }
  }

  void prefetch_value(ConnectionId connection) const {
    if (const std::size_t index = get_slot_index(connection); index < slots_.size()) {
      prefetch_line(&slots_[index]);
    }
  }

  // In the order of their slots.
  [[nodiscard]] std::vector<ConnectionId> list_connections() const {
    std::vector<ConnectionId> connections;
    for (const Slot& slot : slots_) {
      if (slot.connection != ConnectionId::None) {
        connections.push_back(slot.connection);
      }
    }
    return connections;
  }

 private:
  struct alignas(64) Slot {
    ConnectionId connection = ConnectionId::None;
    Value value{};
  };

  static Slot& reset_slot(Slot& slot, ConnectionId connection) {
    std::destroy_at(&slot);
    return *::new (&slot) Slot{connection};
  }

  std::vector<Slot> slots_;
  std::size_t size_ = 0;
};

}  // namespace tandemkv
