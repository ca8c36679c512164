#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/notification.h"
#include "tandemkv/reply.h"
#include "tandemkv/request.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Unique within one Client, and never reused.
using SessionId = std::uint64_t;
using ReplyCallback = std::function<void(Reply)>;
using TokenCallback = std::function<void(Result<std::string>)>;

struct ClientOptions {
  // If true, the client runs one thread for I/O and callbacks, and every function is thread-safe.
  // If false, one thread makes all calls and drives the client with Client::poll_events.
  bool use_io_thread = true;
  std::chrono::milliseconds default_timeout{2000};
  // Requests beyond this many unanswered ones, over all sessions, fail with Overloaded.
  std::size_t max_pending_request_count = 262144;
  // If false, strong writes skip the witnesses and complete when they commit.
  bool use_witnesses = true;
  // Directory with this client's certificate and key. Empty: the one in the cluster configuration.
  std::filesystem::path credentials_directory;
  // Called once when a failover lost acknowledged causal writes, also for an idle session. The
  // writes are a suffix of the session's writes. Its next request fails with RolledBack.
  std::function<void(SessionId, const std::vector<RequestNumber>&)> on_lost_writes;
  // Called when the outcome of an Indeterminate request is known. The reply is the request's own
  // if it was executed, Unavailable if it never will be, and Indeterminate if that is unknowable.
  std::function<void(SessionId, const Reply&)> on_resolved;
  // For callbacks that only queue their replies. If true, a reply that is_interruption() counts as
  // delivered at Session::acknowledge_reply, not in its callback.
  bool defers_delivery = false;
  // Requests that take this long go to on_warning with their keys, about one per second. 0: none.
  std::chrono::microseconds slow_request_threshold{0};
  // Gets one line about a slow request, a certificate that expires soon, or a reload of the
  // credentials. It is a callback like the others. If empty, the lines go to standard error.
  std::function<void(std::string_view)> on_warning;
  // Concurrent requests to one node wait for up to half of its round trip, so that they share
  // packets, but never longer than this. A lone request does not wait. 0: never wait.
  std::chrono::microseconds batch_interval{10000};
  // For an operator's tools: nodes accept the connections even while clients are at their limit.
  // With TLS, that needs operator credentials.
  bool uses_reserved_connections = false;
  // For gateways and an operator's tools: Client::fence_shards, of any client, applies to this
  // client's writes. Each fence costs its next write to that shard a second attempt.
  bool is_fenceable = false;
};

class ClientRuntime;
class ShardTable;

// One causal order of requests, normally one player's. Requests run one at a time in the order of
// submission. A session costs no connection. Destroying it lets submitted requests finish.
// Callbacks must not block, and before ~Client never run inside the call that submits them.
// If a reply is_interruption(), no later request that was submitted before the delivery of that
// reply takes effect. For other threads, a reply is delivered when its callback has returned.
class Session {
 public:
  Session(Session&& other) noexcept;
  Session& operator=(Session&& other) noexcept;
  ~Session();

  [[nodiscard]] SessionId get_id() const { return id_; }

  // Calls callback exactly once, no later than the request's timeout. See ~Client for afterwards.
  RequestNumber submit_request(Request request, ReplyCallback callback);
  // Completes when all earlier writes of this session are committed, or fails with RolledBack.
  RequestNumber submit_flush(ReplyCallback callback);
  // Flushes, then yields a printable token with which Client::import_session continues this order.
  RequestNumber submit_export(TokenCallback callback);
  // Like submit_export, with the flush's whole reply. The token is the value of its only result.
  RequestNumber submit_export_request(ReplyCallback callback);
  // See ClientOptions::defers_delivery. Has no effect on any other reply.
  void acknowledge_reply(RequestNumber number);

  // Blocking forms. Inside a callback they fail with InvalidArgument.
  Reply execute_request(Request request);
  Reply flush_writes();
  Result<std::string> export_token();
  Reply execute_export_request();

 private:
  friend class Client;
  Session(std::shared_ptr<ClientRuntime> runtime, SessionId id);

  std::shared_ptr<ClientRuntime> runtime_;
  SessionId id_;
  RequestNumber last_request_number_ = 0;
};

// Destroying it ends the subscription. Its callback is then neither called again nor running on
// another thread, so do not destroy it while holding a lock that the callback takes.
class Subscription {
 public:
  Subscription();  // Subscribes to nothing.
  Subscription(Subscription&& other) noexcept;
  Subscription& operator=(Subscription&& other) noexcept;
  ~Subscription();

 private:
  friend class Client;
  struct State;

  std::shared_ptr<ClientRuntime> runtime_;
  std::shared_ptr<State> state_;  // Only with an I/O thread.
  SubscriptionId id_ = 0;
};

// The connection of one process to a cluster. It connects to nodes on demand.
class Client {
 public:
  // config is a list of node addresses, such as "kv1:7400,kv2:7400", or the path of the cluster's
  // configuration file. With addresses, the call waits up to default_timeout for a node to answer.
  static Result<Client> open_cluster(const std::filesystem::path& config,
                                     ClientOptions options = {});
  Client(Client&& other) noexcept;
  Client& operator=(Client&& other) noexcept;
  // Fails unanswered requests with Unavailable or Indeterminate, and waits up to 2 s for causal
  // writes. Must not run in a callback of this client. A later request of a surviving Session fails
  // inside the call that submits it, and one that the callback of such a failure submits is
  // discarded.
  ~Client();

  // Opens an independent client on the event loop and with the credentials of this one, so that one
  // thread can drive thousands. poll_events on any of them drives all. Neither may use_io_thread.
  Result<Client> open_sibling(ClientOptions options);

  Session open_session();
  Result<Session> import_session(std::string_view token);

  // Passes the committed changes of the record to callback, in order. It continues through
  // failovers and outages. callback is called like those of requests, and must not be empty.
  [[nodiscard]] Subscription subscribe_key(std::string key, NotificationCallback callback);

  // Blocks until no write that an is_fenceable client has sent to shards, or to those split from
  // them, before this call can still take effect, unless that client is running and has not
  // reported it as Indeterminate. Fails with InvalidArgument below cluster version 4, and inside a
  // callback.
  Status fence_shards(const std::vector<std::uint32_t>& shards, std::chrono::milliseconds timeout);

  // Without use_io_thread: sends, receives and runs callbacks. Waits at most timeout for an event.
  // While requests queue behind others of their session, it may go on for an eighth of the time
  // since the previous call, up to 4 ms. Must not be called from a callback. At its end, it throws
  // the first exception that a callback has thrown since the previous call. The others go to
  // on_warning.
  void poll_events(std::chrono::microseconds timeout);

  // Returns this client's metrics in the Prometheus text format. Waits for the I/O thread, so it
  // must not be called from a callback of another client.
  [[nodiscard]] std::string format_metrics() const;

  // These two reflect the splits that this client has met so far, so their results can change.
  // Every result of get_shard is below the count. After a split, one number below it has no key.
  [[nodiscard]] std::uint32_t get_shard_count() const;
  [[nodiscard]] std::uint32_t get_shard(std::string_view key) const;

 private:
  friend ShardTable get_shard_table(const Client& client);  // For the project's own tools.

  explicit Client(std::shared_ptr<ClientRuntime> runtime);

  std::shared_ptr<ClientRuntime> runtime_;
};

}  // namespace tandemkv
