#include "player_session.h"

#include <chrono>
#include <iostream>
#include <random>
#include <thread>
#include <utility>

namespace game {
namespace {

using namespace std::chrono_literals;
using tandemkv::ErrorCode;
using tandemkv::Reply;
using tandemkv::Request;
using tandemkv::Status;

// A time and not a count, since attempts fail at once while a shard is known to be unavailable.
constexpr auto retry_timeout = 20s;
constexpr auto retry_delay = 100ms;
constexpr auto idempotency_key_lifetime = 1h;  // Of the keys for this process's own retries.
constexpr std::size_t max_uncommitted_write_count = 256;

std::string make_token() {
  std::random_device device;
  return std::to_string(std::uniform_int_distribution<std::uint64_t>()(device));
}

bool is_transient(ErrorCode code) {
  return code == ErrorCode::RolledBack || code == ErrorCode::Conflict ||
         code == ErrorCode::Unavailable || code == ErrorCode::Overloaded;
}

}  // namespace

PlayerSession::PlayerSession(tandemkv::Client& client, const std::string& player_name)
    : session_(client.open_session()), token_(make_token()), player_key_("player:" + player_name) {}

Reply PlayerSession::run_repeatable(const Request& request) {
  return retry_call(true, [&] { return session_.execute_request(request); });
}

Reply PlayerSession::run_causal_write(const Request& request) {
  if (uncommitted_writes_.size() >= max_uncommitted_write_count) {
    if (Status status = flush_writes(); !status.is_ok()) {
      return {.status = std::move(status)};
    }
  }
  Reply reply = retry_call(false, [&] { return session_.execute_request(request); });
  if (reply.is_ok()) {
    uncommitted_writes_.emplace(reply.request_number, request);
  }
  return reply;
}

Status PlayerSession::run_once(Request request) {
  return run_once(std::move(request), make_write_id(), idempotency_key_lifetime).status;
}

std::string PlayerSession::make_write_id() { return token_ + ":" + std::to_string(++write_count_); }

Reply PlayerSession::run_once(Request request, const std::string& id,
                              std::chrono::milliseconds id_lifetime) {
  // The key's shard is the decider. The braces select one that the request uses in any case.
  const std::string& tag = request.get_decider().empty() ? player_key_ : request.get_decider();
  request.set_idempotency_key("{" + tag + "}:" + id, id_lifetime);
  Reply reply = run_repeatable(request);
  // A transient error covers only the last attempt.
  if (is_transient(reply.status.code)) {
    reply.status.code = ErrorCode::Indeterminate;
  }
  return reply;
}

Status PlayerSession::flush_writes() {
  const Reply reply = retry_call(true, [&] { return session_.flush_writes(); });
  if (reply.is_ok()) {
    uncommitted_writes_.clear();
  }
  return reply.status;
}

Reply PlayerSession::retry_call(bool is_repeatable, const std::function<Reply()>& execute) {
  const auto deadline = std::chrono::steady_clock::now() + retry_timeout;
  while (true) {
    Reply reply = restore_lost_writes();
    if (reply.is_ok()) {
      reply = execute();
    }
    const ErrorCode code = reply.status.code;
    if (code == ErrorCode::RolledBack) {
      queue_lost_writes(reply);
    }
    if (std::chrono::steady_clock::now() >= deadline ||
        !(is_transient(code) || (is_repeatable && code == ErrorCode::Indeterminate))) {
      return reply;
    }
    std::this_thread::sleep_for(retry_delay);
  }
}

void PlayerSession::queue_lost_writes(const Reply& reply) {
  std::cerr << "rolled_back: restoring " << reply.lost_writes.size() << " causal writes\n";
  for (auto number = reply.lost_writes.rbegin(); number != reply.lost_writes.rend(); ++number) {
    if (auto write = uncommitted_writes_.extract(*number)) {
      // As a strong write with a key, it can be repeated after a timeout and is not lost again.
      lost_writes_.push_front(Request()
                                  .add_operations(write.mapped())
                                  .set_idempotency_key("{" + player_key_ + "}:" + make_write_id(),
                                                       idempotency_key_lifetime));
    }
  }
}

// Lost writes never reappear, so applying them again cannot duplicate them.
Reply PlayerSession::restore_lost_writes() {
  for (; !lost_writes_.empty(); lost_writes_.pop_front()) {
    Reply reply = session_.execute_request(lost_writes_.front());
    if (reply.status.code == ErrorCode::Indeterminate) {
      reply.status.code = ErrorCode::Unavailable;  // The caller's own request was not sent.
    }
    if (is_transient(reply.status.code)) {
      return reply;
    }
    if (!reply.is_ok()) {
      std::cerr << "cannot restore a causal write: " << reply.status.message << '\n';
    }
  }
  return {};
}

}  // namespace game
