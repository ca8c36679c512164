#include "client/runtime/client_runtime.h"

#include <absl/cleanup/cleanup.h>
#include <sys/prctl.h>

#include <algorithm>
#include <future>
#include <system_error>

#include "client/client_context.h"
#include "common/check.h"
#include "runtime/random_seed.h"

namespace tandemkv {
namespace {

// The longest wait for causal writes at the close. It covers a failover.
constexpr Duration close_timeout = std::chrono::seconds(2);

// One request of each of so many sessions takes a client milliseconds, so that even a program that
// waits for every reply always has requests to submit.
constexpr std::size_t min_independent_session_count = 2048;
// An eighth of a frame at 30 Hz.
constexpr Duration max_catch_up_duration = std::chrono::milliseconds(4);
// A longer absence from poll_events is a frame of a game.
constexpr Duration min_frame_duration = std::chrono::milliseconds(2);
constexpr Duration max_frame_duration = std::chrono::milliseconds(100);

// The host whose callbacks this thread is running, if any.
thread_local const ClientHost* running_host = nullptr;
// This thread is running the callback of a request that failed because its client is closed.
thread_local bool is_failing_request = false;
thread_local bool is_reporting_exception = false;

// Sets variable to value until the result is destroyed.
template <typename Value>
[[nodiscard]] auto override_value(Value& variable, std::type_identity_t<Value> value) {
  return absl::Cleanup(
      [&variable, previous = std::exchange(variable, value)] { variable = previous; });
}

// The event loop on which a client with siblings waits for its causal writes at the close. The
// shared loop would run the callbacks of other clients inside this one's destructor, or may be
// running it.
struct ClosingLoop {
  ClosingLoop(const ClientHost& host, ClientCore& core) : transport(loop, host.security) {
    core.close_client_ids();
    core.replace_transport(transport);
    loop.add_work_hook([this, &host, &core] {
      host.loop.update_time();  // It is the core's clock.
      const Instant time = core.run_pending_work();
      return time == Instant::max() ? time : loop.get_time() + (time - host.loop.get_time());
    });
  }

  EventLoop loop;
  TcpTransport transport;
};

}  // namespace

ClientHost::ClientHost(LocatedCluster cluster)
    : config(cluster.config),
      placement(cluster.make_placement()),
      split_hashes(cluster.split_hashes),
      security(std::move(cluster.security)),
      loop(config.settings.poll_duration),
      transport(loop, security) {
  if (config.settings.datagram_clients) {
    transport.enable_datagrams();
  }
  loop.add_work_hook([this] { return core_timers.run_due_timers(loop.get_time()); });
}

void ClientHost::report_warning(std::string_view message) const {
  if (warning_handlers.empty()) {
    print_warning(message);
  } else {
    (*warning_handlers.front())(message);
  }
}

template <typename... Arguments>
std::function<void(Arguments...)> ClientRuntime::guard_callback(
    std::function<void(Arguments...)> callback) {
  if (has_io_thread_ || !callback) {
    return callback;
  }
  return [this, callback = std::move(callback)](Arguments... arguments) {
    const auto scope = override_value(running_callback_count_, running_callback_count_ + 1);
    try {
      callback(std::forward<Arguments>(arguments)...);
    } catch (...) {
      if (!host_->callback_exception) {
        host_->callback_exception = std::current_exception();
      } else {
        report_exception(std::current_exception());
      }
    }
  };
}

ClientOptions ClientRuntime::guard_callbacks(ClientOptions options) {
  options.on_lost_writes = guard_callback(std::move(options.on_lost_writes));
  options.on_resolved = guard_callback(std::move(options.on_resolved));
  options.on_warning = warning_handler_;
  return options;
}

void ClientRuntime::report_exception(const std::exception_ptr& exception) {
  std::string message = "a callback threw an exception";
  try {
    std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    message += fmt::format(": {}", error.what());
  } catch (...) {
    message += " that is no std::exception";
  }
  // on_warning itself may be the callback that throws.
  if (is_reporting_exception) {
    print_warning(message);
  } else {
    const auto scope = override_value(is_reporting_exception, true);
    warning_handler_(message);
  }
}

ClientRuntime::ClientRuntime(std::shared_ptr<ClientHost> host, ClientOptions options)
    : host_(std::move(host)),
      has_io_thread_(options.use_io_thread),
      callback_delivery_(options.defers_delivery ? Delivery::Deferred : Delivery::AtCallback),
      warning_handler_(guard_callback(get_warning_handler(options))),
      core_(std::make_unique<ClientCore>(host_->config, host_->placement,
                                         guard_callbacks(std::move(options)), host_->loop,
                                         host_->transport, make_random_seed())) {
  core_->add_splits(host_->split_hashes, host_->placement);
  host_->cores.push_back(core_.get());
  host_->warning_handlers.push_back(&warning_handler_);
  core_timer_.callback = [this] { schedule_core(core_->run_pending_work()); };
  core_->set_wake_handler([this](Instant time) {
    schedule_core(time);
    if (running_host != host_.get()) {
      host_->loop.wake_up();
    }
  });
  if (has_io_thread_) {
    core_->set_interruption_handler(std::bind_front(&ClientRuntime::deliver_interruption, this));
    // Submissions then join the waiting batches without a wake-up each.
    host_->loop.defer_wake_ups_while([this] { return host_->transport.has_waiting_batch(); });
    io_thread_ = std::thread([this] {
      ::prctl(PR_SET_TIMERSLACK, 1);  // The default adds 50 microseconds to each batch.
      running_host = host_.get();
      host_->loop.run_until_stopped();
      close_core();
    });
  }
}

bool ClientRuntime::is_in_callback() { return running_host != nullptr || is_failing_request; }

void ClientRuntime::schedule_core(Instant time) {
  if (time <= host_->loop.get_time()) {
    host_->core_timers.schedule_now(core_timer_);
  } else if (time != Instant::max()) {
    host_->core_timers.schedule_exactly(core_timer_, time);
  }
}

std::unique_lock<std::mutex> ClientRuntime::lock_state() {
  return has_io_thread_ ? std::unique_lock(mutex_) : std::unique_lock<std::mutex>();
}

void ClientRuntime::post_command(Command&& command) {
  if (!has_io_thread_) {
    run_command(command);
    return;
  }
  posted_commands_.push_back(std::move(command));
  if (posted_commands_.size() == 1) {
    host_->loop.post_task([this] { run_posted_commands(); });
  }
}

void ClientRuntime::run_command(Command& command) {
  if (command.task) {
    command.task();
  } else if (command.request) {
    core_->record_submission(command.is_independent);
    core_->submit_request(command.session, command.number, std::move(*command.request),
                          std::move(command.callback), command.delivery);
  } else {
    core_->submit_flush(command.session, command.number, std::move(command.callback),
                        command.delivery);
  }
}

void ClientRuntime::run_posted_commands() {
  {
    const std::unique_lock lock = lock_state();
    running_commands_.swap(posted_commands_);
  }
  for (Command& command : running_commands_) {
    run_command(command);
  }
  running_commands_.clear();
}

RequestNumber ClientRuntime::submit_request(SessionId session, RequestNumber& last_number,
                                            std::optional<Request> request, ReplyCallback callback,
                                            Delivery delivery, bool is_blocking) {
  std::unique_lock lock = lock_state();
  const RequestNumber number = ++last_number;
  if (is_closed_) {
    lock = {};
    if (!is_failing_request && callback) {
      const auto scope = override_value(is_failing_request, true);
      callback({{ErrorCode::Unavailable, "the client was closed"}, number});
    }
    return number;
  }
  if (!has_io_thread_ && running_host != host_.get()) {
    host_->loop.update_time();  // The timeout starts now, not at the last poll_events.
  }
  if (has_io_thread_ && delivery == Delivery::AtCallback) {
    // The core cannot see the requests that other threads have posted, or are about to.
    delivery = Delivery::ByHandler;
  }
  if (session == interrupted_session_ && running_host != host_.get()) {
    // The running callback may or may not have told this thread. If not, the request must fail. If
    // it has, the thread expects the request to run, so its failure is a new interruption.
    run_on_loop([this, session, number, error = interruption_.make_follower_error(),
                 callback = std::move(callback), delivery]() mutable {
      core_->refuse_request(session, number, std::move(error), std::move(callback), delivery);
    });
    return number;
  }
  post_command({session, number, std::move(request), guard_callback(std::move(callback)), delivery,
                !is_blocking && open_session_count_ >= min_independent_session_count});
  return number;
}

// The acknowledgement shares the queue of the submissions, so the core gets it after every request
// that was submitted before the callback, and before those that the callback submits.
void ClientRuntime::deliver_interruption(SessionId session, const ReplyCallback& callback,
                                         Reply reply) {
  std::unique_lock lock = lock_state();
  interrupted_session_ = session;
  interruption_ = {reply.request_number, reply.status.code};
  lock.unlock();
  acknowledge_reply(session, reply.request_number);
  callback(std::move(reply));
  lock.lock();
  interrupted_session_ = 0;
}

void ClientRuntime::acknowledge_reply(SessionId session, RequestNumber number) {
  if (const std::unique_lock lock = lock_state(); !is_closed_) {
    run_on_loop([this, session, number] { core_->acknowledge_reply(session, number); });
  }
}

void ClientRuntime::close_session(SessionId session) {
  --open_session_count_;
  if (const std::unique_lock lock = lock_state(); !is_closed_) {
    run_on_loop([this, session] { core_->close_session(session); });
  }
}

Status ClientRuntime::import_token(SessionId session, const SessionToken& token) {
  const std::unique_lock lock = lock_state();
  if (is_closed_) {
    return {};
  }
  Status status = core_->check_token(token);
  if (status.is_ok()) {
    run_on_loop([this, session, token] { core_->import_token(session, token); });
  }
  return status;
}

SubscriptionId ClientRuntime::subscribe_key(std::string key, NotificationCallback callback) {
  const SubscriptionId id = ++last_subscription_id_;
  // Only a callback can subscribe while its Client is being destroyed.
  if (const std::unique_lock lock = lock_state(); !is_closed_) {
    run_on_loop([this, id, key = std::move(key), callback = std::move(callback)]() mutable {
      core_->subscribe_key(id, std::move(key), guard_callback(std::move(callback)));
    });
  }
  return id;
}

void ClientRuntime::cancel_subscription(SubscriptionId id) {
  // Without an I/O thread, a callback may cancel another subscription during close_core.
  if (const std::unique_lock lock = lock_state(); has_io_thread_ ? !is_closed_ : core_ != nullptr) {
    run_on_loop([this, id] { core_->cancel_subscription(id); });
  }
}

void ClientRuntime::fence_shards(std::vector<ShardId> shards, Duration timeout,
                                 FenceCallback callback) {
  const std::unique_lock lock = lock_state();
  run_on_loop([this, shards = std::move(shards), timeout, callback = std::move(callback)] {
    core_->fence_shards(shards, timeout, callback);
  });
}

std::string ClientRuntime::format_metrics() {
  const auto task = std::make_shared<std::packaged_task<std::string()>>([this] {
    MetricList list;
    core_->add_metrics(list);
    host_->transport.add_metrics(list);
    if (host_->security.credentials) {
      host_->security.credentials->add_metrics(list);
    }
    return list.get_text();
  });
  std::future<std::string> text = task->get_future();
  if (running_host == host_.get()) {
    (*task)();
  } else {
    const std::unique_lock lock = lock_state();
    run_on_loop([task] { (*task)(); });
  }
  return text.get();
}

void ClientRuntime::poll_events(Duration timeout) {
  CHECK_INVARIANT(!has_io_thread_, "poll_events requires use_io_thread=false");
  CHECK_INVARIANT(running_host != host_.get(), "poll_events was called from a callback");
  const auto scope = override_value(running_host, host_.get());
  host_->has_close_timed_out = false;
  EventLoop& loop = host_->loop;
  loop.update_time();
  const Duration absence = loop.get_time() - std::min(host_->poll_return_time, loop.get_time());
  if (absence > min_frame_duration) {
    host_->frame_end_time = loop.get_time() + std::min(absence, max_frame_duration);
  }
  const Instant catch_up_end = loop.get_time() + std::min(absence / 8, max_catch_up_duration);
  const bool is_in_frame = loop.get_time() < host_->frame_end_time;
  loop.run_iteration(timeout);
  // One iteration completes one request per session, which a game's frame may have submitted too.
  while (is_in_frame) {
    host_->transport.send_waiting_batches();
    loop.update_time();
    if (loop.get_time() >= catch_up_end ||
        !(loop.is_backlogged() ||
          std::ranges::any_of(host_->cores, &ClientCore::has_queued_request))) {
      break;
    }
    loop.run_iteration(loop.is_backlogged() ? Duration::zero() : catch_up_end - loop.get_time());
  }
  loop.update_time();
  host_->poll_return_time = loop.get_time();
}

void ClientRuntime::close_client() {
  CHECK_INVARIANT(has_io_thread_ ? running_host != host_.get() : running_callback_count_ == 0,
                  "a Client was destroyed in one of its callbacks");
  std::unique_lock lock = lock_state();
  is_closed_ = true;
  if (has_io_thread_) {
    run_on_loop([this] { host_->loop.request_stop(); });
    lock.unlock();
    io_thread_.join();
  } else {
    close_core();
  }
}

void ClientRuntime::close_core() {
  const auto host_scope = override_value(running_host, host_.get());
  const auto failure_scope = override_value(is_failing_request, true);
  core_->fail_unanswered_requests();
  host_->loop.update_time();
  // So that the closes of many siblings during an outage wait only once.
  const Instant deadline =
      host_->loop.get_time() + (host_->has_close_timed_out ? Duration::zero() : close_timeout);
  std::optional<ClosingLoop> closing_loop;
  core_->resolve_causal_writes([&] {
    if (host_->loop.get_time() >= deadline) {
      host_->has_close_timed_out = true;
      return false;
    }
    if (!closing_loop && host_->cores.size() > 1) {
      try {
        closing_loop.emplace(*host_, *core_);
      } catch (const std::system_error& error) {
        warning_handler_(error.what());
        return false;
      }
    }
    (closing_loop ? closing_loop->loop : host_->loop)
        .run_iteration(deadline - host_->loop.get_time());
    return true;
  });
  core_->close_client_ids();
  core_timer_.unlink();
  std::erase(host_->cores, core_.get());
  core_.reset();
  if (host_->cores.empty() && host_->callback_exception) {
    report_exception(host_->callback_exception);  // No poll_events will throw it.
  }
  std::erase(host_->warning_handlers, &warning_handler_);
}

}  // namespace tandemkv
