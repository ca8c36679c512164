#include "checker/history_writer.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <iterator>

#include "checker/format_names.h"

namespace tandemkv::checker {
namespace {

// Appends JSON text. Every value is followed by a comma, which close_scope removes.
class JsonWriter {
 public:
  JsonWriter& add_key(std::string_view key) {
    text_.append("\"").append(key).append("\":");
    return *this;
  }
  void open_scope(char bracket) { text_ += bracket; }
  void close_scope(char bracket) {
    if (text_.back() == ',') {
      text_.pop_back();
    }
    text_.append({bracket, ','});
  }
  void close_line() {
    close_scope('}');
    text_.back() = '\n';
  }
  template <typename Scalar>
  void add_scalar(Scalar scalar) {
    fmt::format_to(std::back_inserter(text_), FMT_COMPILE("{},"), scalar);
  }
  void add_bytes(std::string_view bytes) {
    text_ += '"';
    for (const char byte : bytes) {
      if (byte < ' ' || byte > '~' || byte == '%' || byte == '"' || byte == '\\') {
        fmt::format_to(std::back_inserter(text_), FMT_COMPILE("%{:02X}"),
                       static_cast<unsigned char>(byte));
      } else {
        text_ += byte;
      }
    }
    text_ += "\",";
  }
  // Omits an empty array.
  template <typename Item, typename AddItem>
  void add_array(std::string_view key, const std::vector<Item>& items, AddItem add_item) {
    if (!items.empty()) {
      add_key(key).open_scope('[');
      for (const Item& item : items) {
        add_item(*this, item);
      }
      close_scope(']');
    }
  }
  std::string take_text() { return std::move(text_); }

 private:
  std::string text_;
};

void add_number(JsonWriter& writer, std::uint64_t number) { writer.add_scalar(number); }
void add_element(JsonWriter& writer, const std::string& element) { writer.add_bytes(element); }

void add_operation(JsonWriter& writer, const RecordedOperation& operation) {
  writer.open_scope('{');
  writer.add_key("kind").add_bytes(get_name(operation_names, operation.kind));
  writer.add_key("key").add_bytes(operation.key);
  if (!operation.field.empty()) {
    writer.add_key("field").add_bytes(operation.field);
  }
  if (!operation.value.empty()) {
    writer.add_key("value").add_bytes(operation.value);
  }
  if (operation.integer != 0) {
    writer.add_key("integer").add_scalar(operation.integer);
  }
  if (operation.skip_count != 0) {
    writer.add_key("skip_count").add_scalar(operation.skip_count);
  }
  writer.close_scope('}');
}

void add_field(JsonWriter& writer, const Field& field) {
  writer.open_scope('{');
  writer.add_key("name").add_bytes(field.name);
  if (!field.is_list) {
    writer.add_key("value").add_bytes(field.value);
  }
  writer.add_array("elements", field.elements, add_element);
  writer.close_scope('}');
}

void add_result(JsonWriter& writer, const OperationResult& result) {
  writer.open_scope('{');
  if (result.value) {
    writer.add_key("value").add_bytes(*result.value);
  }
  writer.add_array("elements", result.elements, add_element);
  writer.add_array("fields", result.fields, add_field);
  if (result.is_skipped) {
    writer.add_key("skipped").add_scalar(true);
  }
  writer.close_scope('}');
}

void open_event(JsonWriter& writer, std::string_view type, Timestamp time) {
  writer.open_scope('{');
  writer.add_key("type").add_bytes(type);
  writer.add_key("time").add_scalar(time.count());
}

void add_request_id(JsonWriter& writer, SessionKey session, RequestNumber request_number) {
  writer.add_key("client").add_scalar(session.client);
  writer.add_key("session").add_scalar(session.session);
  if (request_number != 0) {
    writer.add_key("request").add_scalar(request_number);
  }
}

void add_invocation(JsonWriter& writer, const Invocation& invocation) {
  open_event(writer, "invoke", invocation.time);
  add_request_id(writer, invocation.session, invocation.request_number);
  writer.add_key("consistency").add_bytes(get_name(consistency_names, invocation.consistency));
  writer.add_array("operations", invocation.operations, add_operation);
  writer.close_line();
}

void add_outcome(JsonWriter& writer, const Outcome& outcome) {
  open_event(writer, get_name(outcome_names, outcome.kind), outcome.time);
  add_request_id(writer, outcome.session, outcome.request_number);
  if (outcome.code != ErrorCode::Ok) {
    writer.add_key("status").add_bytes(get_name(status_names, outcome.code));
  }
  if (outcome.code == ErrorCode::ConditionFailed) {
    writer.add_key("failed_index").add_scalar(outcome.failed_operation_index);
  }
  if (outcome.handoff_id != 0) {
    writer.add_key("handoff").add_scalar(outcome.handoff_id);
  }
  writer.add_array("results", outcome.results, add_result);
  writer.add_array("lost", outcome.lost_writes, add_number);
  writer.close_line();
}

void add_change(JsonWriter& writer, const Change& change) {
  writer.open_scope('{');
  writer.add_key("kind").add_bytes(get_change_name(change.kind));
  writer.add_key("field").add_bytes(change.field);
  writer.add_key("value").add_bytes(change.value);
  writer.add_key("integer").add_scalar(change.integer);
  writer.close_scope('}');
}

void add_notification(JsonWriter& writer, const RecordedNotification& notification) {
  open_event(writer, "notification", notification.time);
  writer.add_key("client").add_scalar(notification.subscription.client);
  writer.add_key("subscription").add_scalar(notification.subscription.session);
  writer.add_key("kind").add_bytes(get_notification_name(notification.kind));
  writer.add_key("key").add_bytes(notification.key);
  writer.add_key("index").add_scalar(notification.index);
  writer.add_array("changes", notification.changes, add_change);
  writer.close_line();
}

}  // namespace

std::string format_header(const HistoryHeader& header) {
  JsonWriter writer;
  writer.open_scope('{');
  writer.add_key("type").add_bytes("tandemkv_history");
  writer.add_key("version").add_scalar(history_format_version);
  writer.add_key("shard_count").add_scalar(header.shard_count);
  writer.add_key("initial_state").add_bytes(get_name(initial_state_names, header.initial_state));
  writer.add_key("max_clock_error").add_scalar(header.max_clock_error.count());
  if (header.max_expiry_error) {
    writer.add_key("max_expiry_error").add_scalar(header.max_expiry_error->count());
  }
  writer.add_array("sampled_shards", header.sampled_shards, add_number);
  if (header.has_delivery_order) {
    writer.add_key("has_delivery_order").add_scalar(true);
  }
  if (header.has_merged_requests) {
    writer.add_key("has_merged_requests").add_scalar(true);
  }
  writer.close_line();
  return writer.take_text();
}

std::string format_events(const History& history) {
  JsonWriter writer;
  for (const Invocation& invocation : history.invocations) {
    add_invocation(writer, invocation);
  }
  for (const Outcome& outcome : history.outcomes) {
    add_outcome(writer, outcome);
  }
  for (const RecordedNotification& notification : history.notifications) {
    add_notification(writer, notification);
  }
  for (const ClientCrash& crash : history.client_crashes) {
    open_event(writer, "client_crash", crash.time);
    writer.add_key("client").add_scalar(crash.client);
    writer.close_line();
  }
  for (const MajorityLoss& loss : history.majority_losses) {
    open_event(writer, "majority_loss", loss.start_time);
    writer.add_key("end_time").add_scalar(loss.end_time.count());
    if (loss.shard) {
      writer.add_key("shard").add_scalar(*loss.shard);
    }
    writer.close_line();
  }
  return writer.take_text();
}

}  // namespace tandemkv::checker
