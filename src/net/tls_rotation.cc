#include "net/tls_rotation.h"

#include <algorithm>
#include <utility>

#include "net/connection_slot.h"

namespace tandemkv {
namespace {

// A check and the answer to it verify up to three signatures. At this interval, thousands of
// connections take a small share of the event loop.
constexpr Duration check_interval = std::chrono::milliseconds(5);
constexpr Duration answer_timeout = std::chrono::seconds(10);
// After the removal of an authority, answer_timeout counts from the removal. So the checks then
// take at most this period, and leave each connection at least min_answer_timeout.
constexpr Duration removal_check_period = std::chrono::seconds(4);
constexpr Duration min_answer_timeout = std::chrono::seconds(5);
constexpr std::size_t max_checks_per_iteration = 256;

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

void TlsRotation::poll_credentials(Instant now) {
  poll_time_ = credentials_.poll_files(now);
  const auto previous = std::exchange(context_, credentials_.get_context());
  if (previous == context_) {
    return;
  }
  if (!context_->has_authorities_of(*previous)) {
    removal_time_ = now;
  }
  unchecked_connections_.clear();
  for (const auto& connection : slots_) {
    if (connection->phase == TcpConnection::Phase::Open && connection->tls) {
      update_connection(*connection);
    }
  }
}

std::size_t TlsRotation::count_due_checks(Instant now) const {
  if (!removal_time_) {
    return 1;
  }
  const auto interval_count = static_cast<std::size_t>(
      std::max<Duration::rep>((*removal_time_ + removal_check_period - now) / check_interval, 1));
  return std::min(unchecked_connections_.size() / interval_count + 1, max_checks_per_iteration);
}

std::vector<TlsRotation::Action> TlsRotation::run_pending_work(Instant now) {
  if (now >= poll_time_) {
    poll_credentials(now);
  }
  std::vector<Action> actions;
  if (now < check_time_) {
    return actions;
  }
  // Without the issuer, the check of a distrusted certificate verifies no signature.
  for (; !answer_deadlines_.empty() && now >= answer_deadlines_.begin()->first &&
         actions.size() < max_checks_per_iteration;
       answer_deadlines_.erase(answer_deadlines_.begin())) {
    if (TcpConnection* connection = find_open_connection(answer_deadlines_.begin()->second)) {
      actions.push_back(check_answer(*connection));
    }
  }
  for (const std::size_t max_count = count_due_checks(now);
       !unchecked_connections_.empty() && actions.size() < max_count;
       unchecked_connections_.pop_front()) {
    if (TcpConnection* connection = find_open_connection(unchecked_connections_.front())) {
      actions.push_back(check_connection(*connection, now));
    }
  }
  if (unchecked_connections_.empty()) {
    removal_time_.reset();
  }
  if (!actions.empty()) {
    check_time_ = now + check_interval;
  }
  return actions;
}

Instant TlsRotation::get_deadline() const {
  if (!unchecked_connections_.empty()) {
    return std::min(poll_time_, check_time_);
  }
  return answer_deadlines_.empty()
             ? poll_time_
             : std::min(poll_time_, std::max(check_time_, answer_deadlines_.begin()->first));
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
  answer_deadlines_.emplace(
      std::max(removal_time_.value_or(now) + answer_timeout, now + min_answer_timeout),
      connection.id);
  return {&connection};
}

// An unacceptable answer has already ended the session. This ends one that gave none.
TlsRotation::Action TlsRotation::check_answer(TcpConnection& connection) {
  return connection.tls->is_trusted_by(*context_)
             ? Action{}
             : Action{&connection, make_distrust_error(connection)};
}

}  // namespace tandemkv
