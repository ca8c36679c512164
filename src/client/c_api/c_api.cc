#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <utility>

#include "client/c_api/event_queue.h"
#include "client/c_api/last_error.h"
#include "client/c_api/notification_queue.h"
#include "common/check.h"
#include "common/rate_limited_log.h"
#include "tandemkv/client.h"
#include "tandemkv/tandemkv.h"
#include "wire/collection_arguments.h"

struct TandemkvClient {
  std::shared_ptr<tandemkv::EventQueue> events;
  std::optional<tandemkv::Client> client;  // Empty once closed.
  std::mutex mutex;                        // Guards client.
  bool defers_delivery = false;
  std::shared_ptr<std::atomic<std::size_t>> notification_bytes =
      std::make_shared<std::atomic<std::size_t>>(0);
  pid_t exit_process_id = 0;  // Set by tandemkv_close_client_at_exit.
};

struct TandemkvSubscription {
  tandemkv::NotificationQueue notifications;
  std::string key;
  std::atomic<bool> is_closed = false;
  tandemkv::Subscription subscription;  // Destroyed first, since its callback uses notifications.
};

struct TandemkvSession {
  std::shared_ptr<tandemkv::EventQueue> events;
  std::shared_ptr<tandemkv::Session> session;
};

namespace tandemkv {
namespace {

const ThreadText metrics_text;

std::string_view to_view(TandemkvBytes bytes) { return {bytes.data, bytes.size}; }

ClientOptions convert_options(const TandemkvOptions& input, const TandemkvExtendedOptions& extended,
                              const std::shared_ptr<EventQueue>& events) {
  // The callbacks only queue events, which the program may take many frames later.
  ClientOptions options{.use_witnesses = !input.skip_witnesses, .defers_delivery = true};
  if (input.default_timeout_ms != 0) {
    options.default_timeout = std::chrono::milliseconds(input.default_timeout_ms);
  }
  if (input.max_pending_request_count != 0) {
    options.max_pending_request_count = input.max_pending_request_count;
  }
  if (input.credentials_directory != nullptr) {
    options.credentials_directory = input.credentials_directory;
  }
  options.slow_request_threshold = std::chrono::microseconds(extended.slow_request_threshold_us);
  options.uses_reserved_connections = extended.uses_reserved_connections;
  if (extended.batch_interval_us != 0) {
    options.batch_interval =
        std::chrono::microseconds(extended.batch_interval_us < 0 ? 0 : extended.batch_interval_us);
  }
  if (extended.report_warnings) {
    options.on_warning = [events](std::string_view message) {
      events->add_event(std::make_unique<OwnedEvent>(TANDEMKV_EVENT_WARNING, 0, 0,
                                                     Reply{{.message = std::string(message)}}));
    };
  }
  if (input.report_outcomes) {
    options.on_lost_writes = [events](SessionId session, const std::vector<RequestNumber>& lost) {
      events->add_event(std::make_unique<OwnedEvent>(TANDEMKV_EVENT_LOST_WRITES, session, 0,
                                                     Reply{.lost_writes = lost}));
    };
    options.on_resolved = [events](SessionId session, const Reply& reply) {
      events->add_event(std::make_unique<OwnedEvent>(TANDEMKV_EVENT_RESOLVED, session, 0, reply));
    };
  }
  return options;
}

Request convert_request(const TandemkvRequest& input, const TandemkvIdempotencyKey* key) {
  Request request(input.is_causal ? Consistency::Causal : Consistency::Strong);
  for (const TandemkvOperation& operation : std::span(input.operations, input.operation_count)) {
    request.add_operation({OperationKind{operation.kind}, to_view(operation.key),
                           to_view(operation.field), to_view(operation.value), operation.integer,
                           operation.skip_count});
  }
  if (input.timeout_ms != 0) {
    request.set_timeout(std::chrono::milliseconds(input.timeout_ms));
  }
  if (key != nullptr) {
    request.set_idempotency_key(to_view(key->key),
                                key->time_to_live_ms != 0
                                    ? std::chrono::milliseconds(key->time_to_live_ms)
                                    : default_idempotency_time_to_live);
  }
  request.set_decider(to_view(input.decider));
  return request;
}

std::optional<Range::Bound> convert_bound(const TandemkvBound* bound) {
  if (bound == nullptr) {
    return std::nullopt;
  }
  return Range::Bound{bound->integer, bound->score, std::string(to_view(bound->name)),
                      bound->is_exclusive};
}

std::size_t copy_output(std::string_view bytes, char* buffer, std::size_t capacity) {
  return bytes.size() <= capacity ? bytes.copy(buffer, capacity) : bytes.size();
}

// The queue outlives the callback: a client answers every request before it is freed.
auto make_reply_callback(const TandemkvSession& session, std::uint64_t user_data) {
  return [events = session.events.get(), weak_session = std::weak_ptr(session.session),
          id = session.session->get_id(), user_data](Reply reply) {
    const bool is_interruption = reply.is_interruption();
    auto event =
        std::make_unique<OwnedEvent>(TANDEMKV_EVENT_REPLY, id, user_data, std::move(reply));
    if (is_interruption) {
      event->interrupted_session = weak_session;
    }
    events->add_event(std::move(event));
  };
}

TandemkvEvent* deliver_event(TandemkvClient& client, std::optional<std::uint64_t> user_data,
                             std::int64_t timeout_ms) {
  std::unique_ptr<OwnedEvent> event = client.events->take_event(user_data, timeout_ms);
  if (event && !client.defers_delivery) {
    if (const std::shared_ptr<Session> session = event->interrupted_session.lock()) {
      session->acknowledge_reply(event->request_number);
    }
  }
  return event.release();
}

TandemkvEvent* make_reply_event(const TandemkvSession& session, Reply reply) {
  return new OwnedEvent(TANDEMKV_EVENT_REPLY, session.session->get_id(), 0, std::move(reply));
}

}  // namespace
}  // namespace tandemkv

using namespace tandemkv;

TandemkvClient* tandemkv_open_client(const char* config, const TandemkvOptions* options) {
  return tandemkv_open_extended_client(config, options, nullptr);
}

TandemkvClient* tandemkv_open_extended_client(const char* config, const TandemkvOptions* options,
                                              const TandemkvExtendedOptions* extended_options) {
  auto events = std::make_shared<EventQueue>();
  if (!events->has_descriptor()) {
    return record_error(
        make_error(ErrorCode::IoError, "cannot create an eventfd: {}", std::strerror(errno)));
  }
  const TandemkvOptions input = options != nullptr ? *options : TandemkvOptions{};
  const TandemkvExtendedOptions extended =
      extended_options != nullptr ? *extended_options : TandemkvExtendedOptions{};
  Result<Client> client = Client::open_cluster(config, convert_options(input, extended, events));
  if (!client.is_ok()) {
    return record_error(client.get_status());
  }
  return new TandemkvClient{std::move(events), std::move(*client), {}, input.defers_delivery};
}

void tandemkv_close_client(TandemkvClient* client) {
  const std::lock_guard lock(client->mutex);
  client->client.reset();
  client->events->close_queue();
}

namespace {

void close_and_print_warnings(TandemkvClient* client) {
  tandemkv_close_client(client);
  while (const std::unique_ptr<OwnedEvent> event = client->events->take_event(std::nullopt, 0)) {
    if (event->kind == TANDEMKV_EVENT_WARNING) {
      print_warning(to_view(event->message));
    } else if (event->kind == TANDEMKV_EVENT_LOST_WRITES) {
      print_warning(fmt::format("a failover has lost {} causal writes of session {}",
                                event->lost_write_count, event->session_id));
    }
  }
}

}  // namespace

void tandemkv_close_client_at_exit(TandemkvClient* client) {
  client->exit_process_id = ::getpid();
  ::on_exit(
      [](int /*status*/, void* argument) {
        // A forked process inherits the handler, but not the client's thread.
        if (auto* owner = static_cast<TandemkvClient*>(argument);
            owner->exit_process_id == ::getpid()) {
          close_and_print_warnings(owner);
        }
      },
      client);
}

void tandemkv_free_client(TandemkvClient* client) {
  if (client != nullptr) {
    close_and_print_warnings(client);
    delete client;
  }
}

const char* tandemkv_format_metrics(TandemkvClient* client) {
  const std::lock_guard lock(client->mutex);
  metrics_text.set_text(client->client ? client->client->format_metrics() : "");
  return metrics_text.get_text();
}

TandemkvEvent* tandemkv_take_event(TandemkvClient* client, int64_t timeout_ms) {
  return deliver_event(*client, std::nullopt, timeout_ms);
}

TandemkvEvent* tandemkv_take_matching_event(TandemkvClient* client, uint64_t user_data,
                                            int64_t timeout_ms) {
  return deliver_event(*client, user_data, timeout_ms);
}

int tandemkv_get_event_descriptor(const TandemkvClient* client) {
  return client->events->activate_descriptor();
}

const TandemkvItem* tandemkv_get_items(const TandemkvEvent* event, size_t result_index) {
  return static_cast<const tandemkv::OwnedEvent*>(event)->get_items(result_index);
}

size_t tandemkv_encode_range(const TandemkvRange* range, char* buffer, size_t capacity) {
  using namespace tandemkv;
  return copy_output(
      encode_range({Range::Unit{range->unit}, convert_bound(range->minimum),
                    convert_bound(range->maximum),
                    range->is_descending ? Direction::Descending : Direction::Ascending,
                    std::string(to_view(range->cursor)), range->offset,
                    range->limit != 0 ? range->limit : Range::no_limit, range->deletes_empty_list}),
      buffer, capacity);
}

size_t tandemkv_encode_scored_member(TandemkvBytes member, double score, char* buffer,
                                     size_t capacity) {
  using namespace tandemkv;
  return copy_output(encode_score(score).append(to_view(member)), buffer, capacity);
}

void tandemkv_free_event(TandemkvEvent* event) { delete static_cast<OwnedEvent*>(event); }

TandemkvSession* tandemkv_open_session(TandemkvClient* client, const char* token) {
  const std::lock_guard lock(client->mutex);
  if (!client->client) {
    return record_error({ErrorCode::Unavailable, "the client was closed"});
  }
  Result<Session> session = token != nullptr ? client->client->import_session(token)
                                             : Result<Session>(client->client->open_session());
  if (!session.is_ok()) {
    return record_error(session.get_status());
  }
  return new TandemkvSession{client->events, std::make_shared<Session>(std::move(*session))};
}

uint64_t tandemkv_get_session_id(const TandemkvSession* session) {
  return session->session->get_id();
}

void tandemkv_free_session(TandemkvSession* session) { delete session; }

uint64_t tandemkv_submit_request(TandemkvSession* session, const TandemkvRequest* request,
                                 uint64_t user_data) {
  return tandemkv_submit_idempotent_request(session, request, nullptr, user_data);
}

uint64_t tandemkv_submit_idempotent_request(TandemkvSession* session,
                                            const TandemkvRequest* request,
                                            const TandemkvIdempotencyKey* key, uint64_t user_data) {
  return session->session->submit_request(convert_request(*request, key),
                                          make_reply_callback(*session, user_data));
}

uint64_t tandemkv_submit_flush(TandemkvSession* session, uint64_t user_data) {
  return session->session->submit_flush(make_reply_callback(*session, user_data));
}

uint64_t tandemkv_submit_export(TandemkvSession* session, uint64_t user_data) {
  return session->session->submit_export_request(make_reply_callback(*session, user_data));
}

void tandemkv_acknowledge_reply(TandemkvSession* session, uint64_t request_number) {
  session->session->acknowledge_reply(request_number);
}

TandemkvEvent* tandemkv_execute_request(TandemkvSession* session, const TandemkvRequest* request) {
  return tandemkv_execute_idempotent_request(session, request, nullptr);
}

TandemkvEvent* tandemkv_execute_idempotent_request(TandemkvSession* session,
                                                   const TandemkvRequest* request,
                                                   const TandemkvIdempotencyKey* key) {
  return make_reply_event(*session,
                          session->session->execute_request(convert_request(*request, key)));
}

TandemkvEvent* tandemkv_flush_writes(TandemkvSession* session) {
  return make_reply_event(*session, session->session->flush_writes());
}

TandemkvEvent* tandemkv_export_token(TandemkvSession* session) {
  return make_reply_event(*session, session->session->execute_export_request());
}

TandemkvSubscription* tandemkv_subscribe_key(TandemkvClient* client, const char* key,
                                             size_t key_size, uint64_t user_data) {
  const std::lock_guard lock(client->mutex);
  if (!client->client) {
    return record_error({ErrorCode::Unavailable, "the client was closed"});
  }
  auto* const subscription = new TandemkvSubscription{NotificationQueue(client->notification_bytes),
                                                      std::string(to_view({key, key_size}))};
  subscription->subscription = client->client->subscribe_key(
      subscription->key,
      [subscription, events = client->events, user_data](const Notification& notification) {
        if (subscription->notifications.add_notification(notification) && user_data != 0) {
          events->add_event(
              std::make_unique<OwnedEvent>(TANDEMKV_EVENT_NOTIFICATIONS, 0, user_data, Reply{}));
        }
      });
  return subscription;
}

TandemkvNotification* tandemkv_take_notification(TandemkvSubscription* subscription,
                                                 int64_t timeout_ms) {
  return subscription->notifications.take_notification(timeout_ms).release();
}

void tandemkv_close_subscription(TandemkvSubscription* subscription) {
  if (!subscription->is_closed.exchange(true)) {
    subscription->subscription = {};
    subscription->notifications.add_notification(
        {.kind = NotificationKind::Failed,
         .key = subscription->key,
         .status = {ErrorCode::Unavailable, "the subscription was closed"}});
  }
}

void tandemkv_free_subscription(TandemkvSubscription* subscription) { delete subscription; }

void tandemkv_free_notification(TandemkvNotification* notification) {
  delete static_cast<OwnedNotification*>(notification);
}
