#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "net/credentials.h"
#include "net/tcp_connection.h"

namespace tandemkv {

// Applies reloaded credentials to the open connections of one TcpStreams. The other side of
// one whose authority has been removed must present another certificate. Closing it instead would
// look like the failure of a node, and lose causal writes
// (journal/network/certificate-rotation.md).
class TlsRotation {
 public:
  using Slots = std::vector<std::unique_ptr<TcpConnection>>;

  // What the caller must do: fail connection with error, or if that is Ok, send its output.
  struct Action {
    TcpConnection* connection = nullptr;
    Status error;
  };

  TlsRotation(Credentials& credentials, const Slots& slots)
      : credentials_(credentials), slots_(slots), context_(credentials.get_context()) {}

  [[nodiscard]] const std::shared_ptr<const TlsContext>& get_context() const { return context_; }
  // Call at the end of a handshake, which may have begun before the last reload.
  void update_connection(TcpConnection& connection);
  // Call when connection has taken over the session of another, whose checks end with it.
  void adopt_session(const TcpConnection& connection) {
    unchecked_connections_.push_back(connection.id);
  }
  // Checks a bounded number of connections.
  [[nodiscard]] std::vector<Action> run_pending_work(Instant now);
  [[nodiscard]] Instant get_deadline() const;

 private:
  [[nodiscard]] TcpConnection* find_open_connection(ConnectionId id) const;
  void poll_credentials(Instant now);
  [[nodiscard]] std::size_t count_due_checks(Instant now) const;
  Action check_connection(TcpConnection& connection, Instant now);
  Action check_answer(TcpConnection& connection);

  Credentials& credentials_;
  const Slots& slots_;
  std::shared_ptr<const TlsContext> context_;
  Instant poll_time_;
  Instant check_time_;  // The earliest for the next check of a connection.
  // When a reload removed an authority. It is reset once every connection has been checked.
  std::optional<Instant> removal_time_;
  std::deque<ConnectionId> unchecked_connections_;
  std::multimap<Instant, ConnectionId> answer_deadlines_;
};

}  // namespace tandemkv
