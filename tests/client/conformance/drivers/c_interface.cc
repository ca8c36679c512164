#include <map>
#include <span>
#include <utility>

#include "tandemkv/tandemkv.h"
#include "tests/client/conformance/drivers/native_interface.h"

namespace tandemkv {
namespace {

TandemkvBytes view_text(std::string_view text) { return {text.data(), text.size()}; }

std::string copy_text(TandemkvBytes bytes) { return {bytes.data, bytes.data + bytes.size}; }

std::vector<std::string> copy_elements(const TandemkvBytes* elements, std::size_t count) {
  std::vector<std::string> copies;
  for (const TandemkvBytes& element : std::span(elements, count)) {
    copies.push_back(copy_text(element));
  }
  return copies;
}

Status get_last_error() {
  return {ErrorCode{tandemkv_get_last_error_code()}, tandemkv_get_last_error_message()};
}

Reply consume_event(TandemkvEvent* event) {
  Reply reply{{ErrorCode{event->code}, copy_text(event->message)},
              event->request_number,
              {},
              event->failed_operation_index,
              {event->lost_writes, event->lost_writes + event->lost_write_count},
              event->used_fast_path,
              event->is_repeat,
              event->interrupted_by};
  for (const TandemkvResult& result : std::span(event->results, event->result_count)) {
    const TandemkvItem* const items = tandemkv_get_items(event, reply.results.size());
    OperationResult& copy = reply.results.emplace_back();
    if (result.value.data != nullptr) {
      copy.value = copy_text(result.value);
    }
    copy.elements = copy_elements(result.elements, result.element_count);
    copy.is_skipped = result.is_skipped;
    for (const TandemkvField& field : std::span(result.fields, result.field_count)) {
      copy.fields.push_back({copy_text(field.name), field.value.data == nullptr,
                             copy_text(field.value),
                             copy_elements(field.elements, field.element_count)});
    }
    for (const TandemkvItem& item : std::span(items, result.item_count)) {
      copy.items.push_back({copy_text(item.value), item.score, item.sequence_number});
    }
  }
  tandemkv_free_event(event);
  return reply;
}

// Calls submit with the request and its idempotency key in the form of the C API.
auto call_with_request(const Request& request, const auto& submit) {
  std::vector<TandemkvOperation> operations;
  for (const Operation& operation : request.get_operations()) {
    operations.push_back({static_cast<std::uint8_t>(operation.kind), view_text(operation.key),
                          view_text(operation.field), view_text(operation.value), operation.integer,
                          operation.skip_count});
  }
  const TandemkvRequest native_request{
      operations.data(), operations.size(), request.get_consistency() == Consistency::Causal,
      request.get_timeout().value_or(std::chrono::milliseconds(0)).count(),
      view_text(request.get_decider())};
  if (request.get_idempotency_keys().empty()) {
    return submit(&native_request, nullptr);
  }
  const IdempotencyKey& key = request.get_idempotency_keys().front();
  const TandemkvIdempotencyKey native_key{view_text(key.key), key.time_to_live.count()};
  return submit(&native_request, &native_key);
}

class CInterface : public NativeInterface {
 public:
  Status open_client(const std::string& config, ClientOptions options) override {
    options_ = std::move(options);
    const bool has_callbacks = options_.on_warning != nullptr;
    const TandemkvOptions basic{.default_timeout_ms = options_.default_timeout.count(),
                                .max_pending_request_count = options_.max_pending_request_count,
                                .credentials_directory = options_.credentials_directory.c_str(),
                                .report_outcomes = has_callbacks};
    const TandemkvExtendedOptions extended{.report_warnings = has_callbacks};
    client_ = tandemkv_open_extended_client(config.c_str(), &basic, &extended);
    if (client_ == nullptr) {
      return get_last_error();
    }
    tandemkv_close_client_at_exit(client_);
    sessions_.clear();
    return {};
  }
  void close_client() override { tandemkv_close_client(client_); }

  Result<SessionId> open_session(const std::optional<std::string>& token) override {
    TandemkvSession* const session =
        tandemkv_open_session(client_, token ? token->c_str() : nullptr);
    if (session == nullptr) {
      return get_last_error();
    }
    return sessions_.emplace(tandemkv_get_session_id(session), session).first->first;
  }

  RequestNumber submit_request(SessionId session, Request request) override {
    const std::uint64_t user_data = user_data_.size() + 1;
    const RequestNumber number = call_with_request(request, [&](auto... arguments) {
      return tandemkv_submit_idempotent_request(sessions_.at(session), arguments..., user_data);
    });
    user_data_[{session, number}] = user_data;
    return number;
  }

  std::optional<Reply> wait_for_reply(SessionId session, RequestNumber number,
                                      Milliseconds timeout) override {
    TandemkvEvent* const event =
        tandemkv_take_matching_event(client_, user_data_.at({session, number}), timeout.count());
    return event != nullptr ? std::optional(consume_event(event)) : std::nullopt;
  }

  Reply execute_request(SessionId session, Request request) override {
    return consume_event(call_with_request(request, [&](auto... arguments) {
      return tandemkv_execute_idempotent_request(sessions_.at(session), arguments...);
    }));
  }
  Reply flush_writes(SessionId session, bool exports_token) override {
    return consume_event(
        (exports_token ? tandemkv_export_token : tandemkv_flush_writes)(sessions_.at(session)));
  }

  void subscribe_key(const std::string& name, const std::string& key) override {
    subscriptions_[name] = tandemkv_subscribe_key(client_, key.data(), key.size(), 0);
  }

  std::optional<Notification> take_notification(const std::string& name,
                                                Milliseconds timeout) override {
    TandemkvNotification* const next =
        tandemkv_take_notification(subscriptions_.at(name), timeout.count());
    if (next == nullptr) {
      return std::nullopt;
    }
    Notification copy{NotificationKind{next->kind},
                      copy_text(next->key),
                      next->index,
                      {},
                      {ErrorCode{next->code}, copy_text(next->message)}};
    for (const TandemkvChange& change : std::span(next->changes, next->change_count)) {
      copy.changes.push_back({ChangeKind{change.kind}, copy_text(change.field),
                              copy_text(change.value), change.integer, change.score});
    }
    tandemkv_free_notification(next);
    return copy;
  }

  std::string format_metrics() override { return tandemkv_format_metrics(client_); }

  void deliver_reports() override {
    while (TandemkvEvent* const event = tandemkv_take_matching_event(client_, 0, 0)) {
      const std::uint8_t kind = event->kind;
      const SessionId session = event->session_id;
      const Reply reply = consume_event(event);
      if (kind == TANDEMKV_EVENT_LOST_WRITES) {
        options_.on_lost_writes(session, reply.lost_writes);
      } else if (kind == TANDEMKV_EVENT_RESOLVED) {
        options_.on_resolved(session, reply);
      } else {
        options_.on_warning(reply.status.message);
      }
    }
  }
  Client* get_client() override { return nullptr; }

 private:
  ClientOptions options_;
  TandemkvClient* client_ = nullptr;
  std::map<SessionId, TandemkvSession*> sessions_;
  std::map<std::pair<SessionId, RequestNumber>, std::uint64_t> user_data_;
  std::map<std::string, TandemkvSubscription*> subscriptions_;
};

}  // namespace

std::unique_ptr<NativeInterface> make_c_interface() { return std::make_unique<CInterface>(); }

}  // namespace tandemkv
