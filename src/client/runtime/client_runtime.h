#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "client/client_core.h"
#include "client/timer_queue.h"
#include "cluster/discovery/cluster_locator.h"
#include "net/tcp_transport.h"
#include "runtime/event_loop.h"

namespace tandemkv {

// The event loop and the configuration that a client shares with its siblings.
struct ClientHost {
  explicit ClientHost(LocatedCluster cluster);

  // Passes message to the on_warning of the oldest open client.
  void report_warning(std::string_view message) const;

  const ClusterConfig config;
  const std::vector<std::vector<NodeId>> placement;
  const std::vector<KeyHash> split_hashes;  // Of placement.
  const Security security;
  TimerQueue core_timers;  // One timer per ClientCore that has work.
  EventLoop loop;
  TcpTransport transport;
  Instant poll_return_time = Instant::max();
  Instant frame_end_time;  // Until then, the program is expected to stay away from poll_events.
  std::vector<const ClientCore*> cores;
  std::vector<const WarningHandler*> warning_handlers;  // Of the open clients.
  std::exception_ptr callback_exception;                // For Client::poll_events to throw.
  bool has_close_timed_out = false;                     // Since the last poll_events.
};

// Runs one ClientCore on a host, from an I/O thread or from poll_events.
class ClientRuntime {
 public:
  ClientRuntime(std::shared_ptr<ClientHost> host, ClientOptions options);

  [[nodiscard]] const std::shared_ptr<ClientHost>& get_host() const { return host_; }
  [[nodiscard]] bool has_io_thread() const { return has_io_thread_; }
  [[nodiscard]] static bool is_in_callback();
  // Of the replies that go to the application's callbacks.
  [[nodiscard]] Delivery get_callback_delivery() const { return callback_delivery_; }
  SessionId allocate_session_id() {
    ++open_session_count_;
    return ++last_session_id_;
  }

  // Numbers a request and passes it to the core. Without request, it is a flush.
  RequestNumber submit_request(SessionId session, RequestNumber& last_number,
                               std::optional<Request> request, ReplyCallback callback,
                               Delivery delivery, bool is_blocking = false);
  void acknowledge_reply(SessionId session, RequestNumber number);
  void close_session(SessionId session);
  Status import_token(SessionId session, const SessionToken& token);
  // Callable only from the callback of a successful request.
  [[nodiscard]] SessionToken make_token() const { return core_->make_token(); }

  void read_shard_table(const std::function<void(const ShardTable&)>& read) const {
    core_->read_shard_table(read);
  }

  SubscriptionId subscribe_key(std::string key, NotificationCallback callback);
  void cancel_subscription(SubscriptionId id);

  // Precondition: the client is not closed.
  void fence_shards(std::vector<ShardId> shards, Duration timeout, FenceCallback callback);

  std::string format_metrics();
  void poll_events(Duration timeout);
  // Answers every request, closes the connections and ends the I/O thread.
  void close_client();

 private:
  // A request or flush, or else any other task. As a closure, a request would need an allocation.
  struct Command {
    SessionId session = 0;
    RequestNumber number = 0;
    std::optional<Request> request;
    ReplyCallback callback;
    Delivery delivery = Delivery::AtCallback;
    bool is_independent = false;  // See ClientCore::record_submission.
    std::function<void()> task;
  };

  // Without an I/O thread, the result counts as a running callback and throws nothing. An exception
  // would unwind through the event loop and the core, and leave their work half done.
  template <typename... Arguments>
  std::function<void(Arguments...)> guard_callback(std::function<void(Arguments...)> callback);
  ClientOptions guard_callbacks(ClientOptions options);
  void report_exception(const std::exception_ptr& exception);

  // These two run their argument on the loop's thread, in the order of the calls. The caller holds
  // lock_state().
  void post_command(Command&& command);
  void run_on_loop(std::function<void()> task) { post_command({.task = std::move(task)}); }
  void run_command(Command& command);
  void run_posted_commands();
  void deliver_interruption(SessionId session, const ReplyCallback& callback, Reply reply);
  std::unique_lock<std::mutex> lock_state();
  void schedule_core(Instant time);
  // Runs on the loop's thread, outside the loop.
  void close_core();

  const std::shared_ptr<ClientHost> host_;
  const bool has_io_thread_;
  const Delivery callback_delivery_;
  int running_callback_count_ = 0;  // Without an I/O thread.
  const WarningHandler warning_handler_;
  std::unique_ptr<ClientCore> core_;  // Used only on the loop's thread.
  QueuedTimer core_timer_;
  std::atomic<SessionId> last_session_id_ = 0;
  std::atomic<SubscriptionId> last_subscription_id_ = 0;
  std::atomic<std::size_t> open_session_count_ = 0;
  // With an I/O thread, guards the next four members and the sessions' request numbers.
  std::mutex mutex_;
  bool is_closed_ = false;
  SessionId interrupted_session_ = 0;  // Set while the callback of interruption_ runs.
  Interruption interruption_;
  std::vector<Command> posted_commands_;
  std::vector<Command> running_commands_;
  std::thread io_thread_;
};

}  // namespace tandemkv
