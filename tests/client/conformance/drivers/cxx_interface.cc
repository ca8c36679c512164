#include <condition_variable>
#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <utility>

#include "tests/client/conformance/drivers/native_interface.h"

namespace tandemkv {
namespace {

class CxxInterface : public NativeInterface {
 public:
  Status open_client(const std::string& config, ClientOptions options) override {
    options.defers_delivery = true;
    Result<Client> client = Client::open_cluster(config, std::move(options));
    if (client.is_ok()) {
      sessions_.clear();
      client_ = std::move(*client);
    }
    return client.get_status();
  }
  void close_client() override { client_.reset(); }

  Result<SessionId> open_session(const std::optional<std::string>& token) override {
    Result<Session> session =
        token ? get_client()->import_session(*token) : Result(get_client()->open_session());
    if (!session.is_ok()) {
      return session.get_status();
    }
    const SessionId id = session->get_id();
    sessions_.emplace(id, std::move(*session));
    return id;
  }

  RequestNumber submit_request(SessionId session, Request request) override {
    const auto promise = std::make_shared<std::promise<Reply>>();
    const RequestNumber number = sessions_.at(session).submit_request(
        std::move(request), [promise](Reply reply) { promise->set_value(std::move(reply)); });
    replies_[{session, number}] = promise->get_future();
    return number;
  }

  std::optional<Reply> wait_for_reply(SessionId session, RequestNumber number,
                                      Milliseconds timeout) override {
    std::future<Reply>& reply = replies_.at({session, number});
    if (reply.wait_for(timeout) != std::future_status::ready) {
      return std::nullopt;
    }
    sessions_.at(session).acknowledge_reply(number);
    return reply.get();
  }

  Reply execute_request(SessionId session, Request request) override {
    return sessions_.at(session).execute_request(std::move(request));
  }
  Reply flush_writes(SessionId session, bool exports_token) override {
    return exports_token ? sessions_.at(session).execute_export_request()
                         : sessions_.at(session).flush_writes();
  }

  void subscribe_key(const std::string& name, const std::string& key) override {
    subscriptions_[name] = get_client()->subscribe_key(key, [this, name](const Notification& next) {
      const std::lock_guard lock(mutex_);
      notifications_[name].push_back(next);
      arrival_.notify_all();
    });
  }

  std::optional<Notification> take_notification(const std::string& name,
                                                Milliseconds timeout) override {
    std::unique_lock lock(mutex_);
    std::deque<Notification>& queue = notifications_[name];
    if (!arrival_.wait_for(lock, timeout, [&] { return !queue.empty(); })) {
      return std::nullopt;
    }
    Notification notification = std::move(queue.front());
    queue.pop_front();
    return notification;
  }

  std::string format_metrics() override { return get_client()->format_metrics(); }
  void deliver_reports() override {}
  Client* get_client() override { return client_ ? &*client_ : nullptr; }

 private:
  std::mutex mutex_;
  std::condition_variable arrival_;
  std::map<std::string, std::deque<Notification>> notifications_;
  std::optional<Client> client_;
  std::map<SessionId, Session> sessions_;
  std::map<std::pair<SessionId, RequestNumber>, std::future<Reply>> replies_;
  std::map<std::string, Subscription> subscriptions_;
};

}  // namespace

std::unique_ptr<NativeInterface> make_cxx_interface() { return std::make_unique<CxxInterface>(); }

}  // namespace tandemkv
