#pragma once

#include <algorithm>
#include <vector>

#include "common/types.h"
#include "net/connection_table.h"

namespace tandemkv {

// The inbound links between nodes, which an iteration reads after it has answered its clients.
// Their input is the larger part of a node's work, and most requests do not wait for it.
class LinkSet {
 public:
  explicit LinkSet(const ConnectionTable& table) : table_(table) {}

  void add_link(TcpConnection& connection) {
    std::erase_if(links_, [&](ConnectionId id) { return table_.find_connection(id) == nullptr; });
    links_.push_back(connection.id);
    connection.is_link = true;
    connection.account.reset();
  }
  void mark_ready(ConnectionId id) { ready_links_.push_back(id); }

  // Calls read_link for each link that was marked. If is_backlogged, the loop may have missed
  // events, and it then calls read_link for all links too.
  void read_links(bool is_backlogged, const auto& read_link) {
    if (is_backlogged) {
      ready_links_.insert(ready_links_.end(), links_.begin(), links_.end());
    }
    for (const ConnectionId id : ready_links_) {
      TcpConnection* const connection = table_.find_connection(id);
      if (connection != nullptr && connection->phase == TcpConnection::Phase::Open &&
          connection->is_readable() && !connection->has_deferred_input) {
        read_link(*connection);
      }
    }
    ready_links_.clear();
  }

 private:
  const ConnectionTable& table_;
  std::vector<ConnectionId> links_;
  std::vector<ConnectionId> ready_links_;
};

}  // namespace tandemkv
