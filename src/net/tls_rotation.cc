#include "net/tls_rotation.h"

#include <algorithm>

#include "net/connection_slot.h"

namespace tandemkv {
namespace {

// A check and the answer to it verify up to three signatures. At this interval, thousands of
// connections take a small share of the event loop.
constexpr Duration check_interval = std::chrono::milliseconds(5);
constexpr Duration answer_timeout = std::chrono::seconds(10);

// The server of an outbound connection may only be of a release that cannot prove its certificate.
// A new connection then succeeds.
Status make_distrust_error(const TcpConnection& connection) {
  return {connection.is_inbound ? ErrorCode::Unauthorized : ErrorCode::Unavailable,
          "the authority of its certificate has been removed from ca.crt"};
}

}  // namespace

void TlsRotation::update_connection(TcpConnection& connection) {
  if (connection.tls->replace_context(context_)) {
    unchecked_connections_.push_back(connection.id);
  }
}

TlsRotation::Action TlsRotation::run_pending_work(Instant now) {
  if (now >= poll_time_) {
    poll_time_ = credentials_.poll_files(now);
    if (const auto previous = std::exchange(context_, credentials_.get_context());
        previous != context_) {
      unchecked_connections_.clear();
      for (const auto& connection : slots_) {
        if (connection->phase == TcpConnection::Phase::Open && connection->tls) {
          update_connection(*connection);
        }
      }
    }
  }
  while (now >= check_time_ && !answer_deadlines_.empty() &&
         now >= answer_deadlines_.front().second) {
    TcpConnection* connection = find_open_connection(answer_deadlines_.front().first);
    answer_deadlines_.pop_front();
    if (connection != nullptr) {
      check_time_ = now + check_interval;
      return check_answer(*connection);
    }
  }
  while (now >= check_time_ && !unchecked_connections_.empty()) {
    TcpConnection* connection = find_open_connection(unchecked_connections_.front());
    unchecked_connections_.pop_front();
    if (connection != nullptr) {
      check_time_ = now + check_interval;
      return check_connection(*connection, now);
    }
  }
  return {};
}

Instant TlsRotation::get_deadline() const {
  if (!unchecked_connections_.empty()) {
    return std::min(poll_time_, check_time_);
  }
  return answer_deadlines_.empty()
             ? poll_time_
             : std::min(poll_time_, std::max(check_time_, answer_deadlines_.front().second));
}

TcpConnection* TlsRotation::find_open_connection(ConnectionId id) const {
  TcpConnection* connection = slots_[get_slot_index(id)].get();
  return connection->id == id && connection->phase == TcpConnection::Phase::Open ? connection
                                                                                 : nullptr;
}

TlsRotation::Action TlsRotation::check_connection(TcpConnection& connection, Instant now) {
  if (connection.tls->is_trusted_by(*context_)) {
    // The answer to a request gets a ticket too.
    return (connection.tls->has_unproved_certificate()
                ? connection.tls->request_certificate(connection.wire_output)
                : connection.tls->send_ticket(connection.wire_output))
               ? Action{&connection}
               : Action{};
  }
  if (connection.is_inbound && !connection.tls->request_certificate(connection.wire_output)) {
    return {&connection, make_distrust_error(connection)};
  }
  answer_deadlines_.emplace_back(connection.id, now + answer_timeout);
  return {&connection};
}

// An unacceptable answer has already ended the session. This ends one that gave none.
TlsRotation::Action TlsRotation::check_answer(TcpConnection& connection) {
  return connection.tls->is_trusted_by(*context_)
             ? Action{}
             : Action{&connection, make_distrust_error(connection)};
}

}  // namespace tandemkv
