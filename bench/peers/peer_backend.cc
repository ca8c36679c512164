#include "bench/peers/peer_backend.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <vector>

#include "common/keys.h"

namespace tandemkv::bench {
namespace {

class PeerBackend final : public Backend {
 public:
  PeerBackend(BackendOptions options, const std::vector<std::string>& shard_addresses,
              const PeerConnector& connect_peer)
      : options_(std::move(options)),
        shard_count_(static_cast<std::uint32_t>(shard_addresses.size())),
        streams_(loop_),
        sessions_(options_.session_count) {
    for (std::size_t index = 0; index < options_.client_count; ++index) {
      for (const std::string& address : shard_addresses) {
        links_.push_back({connect_peer(streams_, address, Consistency::Causal)});
        links_.push_back({connect_peer(streams_, address, Consistency::Strong)});
      }
    }
    loop_.add_work_hook([this] { return run_pending_work(); });
  }

  RequestNumber submit_request(std::size_t session_index, Request request,
                               ReplyCallback callback) override {
    SessionState& session = sessions_[session_index];
    if (session.calls.empty()) {
      ready_sessions_.push_back(session_index);
      loop_.wake_up();
    }
    session.calls.push_back(
        {std::move(request), std::move(callback), {.request_number = ++session.last_number}});
    return session.last_number;
  }

  // A peer reports no losses, so a flush only waits for the session's earlier requests.
  RequestNumber submit_flush(std::size_t session_index, ReplyCallback callback) override {
    return submit_request(session_index, Request(), std::move(callback));
  }

  void poll_events(std::chrono::microseconds timeout) override { loop_.run_iteration(timeout); }

 private:
  struct Call {
    Request request;
    ReplyCallback callback;
    Reply reply;
    std::size_t unanswered_count = 0;
  };
  struct SessionState {
    std::list<Call> calls;  // The first is in flight or ready.
    RequestNumber last_number = 0;
  };
  struct Link {
    std::unique_ptr<PeerConnection> connection;
    bool has_new_commands = false;
  };

  Instant run_pending_work() {
    while (!ready_sessions_.empty()) {
      for (const std::size_t session_index : std::exchange(ready_sessions_, {})) {
        start_call(session_index);
      }
    }
    for (Link* link : active_links_) {
      link->has_new_commands = false;
      link->connection->finish_batch();
    }
    active_links_.clear();
    return Instant::max();
  }

  void start_call(std::size_t session_index) {
    Call& call = sessions_[session_index].calls.front();
    const std::vector<Operation> operations = call.request.get_operations();
    if (operations.empty()) {
      return finish_call(session_index);
    }
    const std::size_t first_shard_index = session_index % options_.client_count * shard_count_;
    call.reply.results.resize(operations.size());
    call.unanswered_count = operations.size();
    for (std::size_t index = 0; index < operations.size(); ++index) {
      const Operation& operation = operations[index];
      if (operation.kind != OperationKind::Set && operation.kind != OperationKind::Get) {
        throw std::runtime_error("a peer runs only set and get operations, and no --run-id");
      }
      const std::size_t causal_index =
          2 * (first_shard_index + to_integer(get_key_shard(operation.key, shard_count_)));
      const bool uses_strong_link = call.request.get_consistency() == Consistency::Strong &&
                                    links_[causal_index + 1].connection != nullptr;
      Link& link = links_[causal_index + (uses_strong_link ? 1 : 0)];
      if (!std::exchange(link.has_new_commands, true)) {
        active_links_.push_back(&link);
      }
      link.connection->send_command(
          fmt::format("{}:{}", operation.key, operation.field),
          operation.is_mutation() ? std::optional(operation.value) : std::nullopt,
          [this, &call, session_index, index](Status status, std::optional<std::string> value) {
            call.reply.results[index].value = std::move(value);
            if (!status.is_ok()) {
              call.reply.status = std::move(status);
            }
            if (--call.unanswered_count == 0) {
              finish_call(session_index);
            }
          });
    }
  }

  void finish_call(std::size_t session_index) {
    std::list<Call>& calls = sessions_[session_index].calls;
    Call call = std::move(calls.front());
    calls.pop_front();
    if (!calls.empty()) {
      ready_sessions_.push_back(session_index);
    }
    if (call.reply.is_ok()) {
      return call.callback(std::move(call.reply));
    }
    const std::vector<Operation> operations = call.request.get_operations();
    if (std::none_of(operations.begin(), operations.end(), std::mem_fn(&Operation::is_mutation))) {
      call.reply.status.code = ErrorCode::Unavailable;
    }
    call.callback(call.reply);
    if (call.reply.status.code == ErrorCode::Indeterminate && options_.client_options.on_resolved) {
      options_.client_options.on_resolved(session_index, call.reply);
    }
  }

  BackendOptions options_;
  std::uint32_t shard_count_;
  EventLoop loop_;
  TcpStreams streams_;
  // For each client and shard, the causal one and the strong one, which may have no connection.
  std::vector<Link> links_;
  std::vector<Link*> active_links_;
  std::vector<SessionState> sessions_;
  std::vector<std::size_t> ready_sessions_;
};

}  // namespace

std::unique_ptr<Backend> open_peer_backend(BackendOptions options,
                                           const std::vector<std::string>& shard_addresses,
                                           const PeerConnector& connect_peer) {
  return std::make_unique<PeerBackend>(std::move(options), shard_addresses, connect_peer);
}

}  // namespace tandemkv::bench
