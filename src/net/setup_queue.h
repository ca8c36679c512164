#pragma once

#include <chrono>
#include <deque>
#include <utility>
#include <vector>

#include "net/connection_table.h"

namespace tandemkv {

// The connections that are not open yet: their timeouts, and the order of inbound TLS handshakes.
class SetupQueue {
 public:
  explicit SetupQueue(const ConnectionTable& table) : table_(table) {}

  void start_timeout(ConnectionId id, Instant now) { deadlines_.emplace_back(id, now + timeout); }
  // For an inbound connection that is paused and has input.
  void add_handshake(ConnectionId id) { handshakes_.push_back(id); }

  [[nodiscard]] Instant get_deadline() const {
    if (!handshakes_.empty()) {
      return Instant();
    }
    return deadlines_.empty() ? Instant::max() : deadlines_.front().second;
  }

  // Returns null if no setup has timed out.
  TcpConnection* take_expired_connection(Instant now) {
    for (; !deadlines_.empty(); deadlines_.pop_front()) {
      const auto [id, deadline] = deadlines_.front();
      if (TcpConnection* connection = table_.find_connection(id);
          connection != nullptr && connection->phase != TcpConnection::Phase::Open) {
        if (now < deadline) {
          return nullptr;
        }
        deadlines_.pop_front();
        return connection;
      }
    }
    return nullptr;
  }

  // Returns the newest, or null. Under overload the oldest are about to time out.
  TcpConnection* take_handshake() {
    TcpConnection* connection = nullptr;
    for (; connection == nullptr && !handshakes_.empty(); handshakes_.pop_back()) {
      connection = table_.find_connection(handshakes_.back());
    }
    return connection;
  }

 private:
  // Covers the name lookup and the TCP and TLS handshakes.
  static constexpr Duration timeout = std::chrono::seconds(10);

  const ConnectionTable& table_;
  std::vector<ConnectionId> handshakes_;
  std::deque<std::pair<ConnectionId, Instant>> deadlines_;  // In ascending order.
};

}  // namespace tandemkv
