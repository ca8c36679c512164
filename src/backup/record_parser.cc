#include "backup/record_parser.h"

#include <absl/strings/escaping.h>
#include <simdjson.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <stdexcept>

#include "backup/tool_requests.h"
#include "common/check.h"
#include "common/config.h"
#include "common/keys.h"
#include "wire/collection_arguments.h"
#include "wire/idempotency_record.h"
#include "wire/key_deadline.h"

namespace tandemkv {
namespace {

using simdjson::dom::element;

// Only parse_record catches it.
class SchemaError final : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit SchemaError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

[[noreturn]] void reject_value(element value, std::string_view name, std::string_view expected) {
  constexpr std::size_t max_quoted_bytes = 60;
  const std::string text = simdjson::minify(value);
  throw SchemaError("{} is {}{}; expected {}", name, text.substr(0, max_quoted_bytes),
                    text.size() > max_quoted_bytes ? "..." : "", expected);
}

bool has_member(element value, std::string_view name) {
  return value[name].error() == simdjson::SUCCESS;
}

// The first required_count of names must be present.
void check_members(element value, std::initializer_list<std::string_view> names,
                   std::size_t required_count) {
  std::vector<std::string_view> unused_names(names);
  for (const auto [name, member] : simdjson::dom::object(value)) {
    if (std::erase(unused_names, name) == 0) {
      throw SchemaError("member {} is unknown or repeated; expected {}", quote_bytes(name),
                        fmt::join(names, ", "));
    }
  }
  std::for_each_n(names.begin(), required_count, [&](std::string_view name) {
    if (!has_member(value, name)) {
      throw SchemaError("member {} is missing", quote_bytes(name));
    }
  });
}

std::string parse_bytes(element value, std::string_view name, std::size_t max_size) {
  std::string bytes;
  if (std::string_view text; value.get(text) == simdjson::SUCCESS) {
    bytes = text;
  } else if (value.is_int64() || value.is_uint64()) {
    bytes = simdjson::minify(value);
  } else if (value["base64"].get(text) != simdjson::SUCCESS ||
             simdjson::dom::object(value).size() != 1 ||
             !absl::Base64Unescape({text.data(), text.size()}, &bytes)) {
    reject_value(value, name, R"(a string, an integer or {"base64":"..."})");
  }
  if (bytes.size() > max_size) {
    throw SchemaError("{} has {} bytes; the limit is {}", name, bytes.size(), max_size);
  }
  return bytes;
}

std::int64_t parse_number(element value, std::string_view name, std::int64_t minimum,
                          std::int64_t maximum) {
  std::int64_t number = 0;
  if (value.get(number) != simdjson::SUCCESS || number < minimum || number > maximum) {
    reject_value(value, name, fmt::format("an integer from {} to {}", minimum, maximum));
  }
  return number;
}

simdjson::dom::array parse_array(element value, std::string_view name) {
  if (!value.is_array()) {
    reject_value(value, name, "an array");
  }
  return value;
}

std::pair<element, element> parse_pair(element value, std::string_view expected) {
  if (!value.is_array() || simdjson::dom::array(value).size() != 2) {
    reject_value(value, "an item", expected);
  }
  return {value.at(0), value.at(1)};
}

void parse_capped_list(std::string_view key, std::string_view field, element value,
                       Request& request) {
  check_members(value, {"list", "capacity"}, 2);
  const simdjson::dom::array items = parse_array(value["list"], "list");
  const std::int64_t capacity = parse_number(value["capacity"], "capacity", 1, max_list_capacity);
  if (std::cmp_greater(items.size(), capacity)) {
    throw SchemaError("list has {} elements, but capacity={}", items.size(), capacity);
  }
  for (const element item : items) {
    request.append_element(key, field, parse_bytes(item, "an element", max_value_bytes), capacity);
  }
}

void parse_numbered_list(std::string_view key, std::string_view field, element value,
                         Request& request) {
  check_members(value, {"list", "sequence_numbers", "next_sequence_number"}, 1);
  const simdjson::dom::array items = parse_array(value["list"], "list");
  const bool has_numbers = has_member(value, "sequence_numbers");
  const simdjson::dom::array numbers =
      has_numbers ? parse_array(value["sequence_numbers"], "sequence_numbers") : items;
  std::optional<std::int64_t> next_number;  // Absent until the list exists.
  const auto set_next_number = [&](element text, std::int64_t max_number) {
    const std::int64_t number = parse_number(
        text, "a sequence number", next_number.value_or(-max_assigned_sequence_number), max_number);
    if (std::exchange(next_number, number) != number) {
      request.set_next_sequence_number(key, field, number);
    }
  };
  auto item = items.begin();
  auto number = numbers.begin();
  for (; item != items.end() && number != numbers.end(); ++item, ++number) {
    if (has_numbers) {
      set_next_number(*number, max_assigned_sequence_number - 1);
    }
    request.push_back(key, field, parse_bytes(*item, "an element", max_value_bytes));
    next_number = next_number.value_or(1) + 1;
  }
  if (item != items.end() || number != numbers.end()) {
    throw SchemaError("list has {} items, but sequence_numbers has {}", items.size(),
                      numbers.size());
  }
  if (has_member(value, "next_sequence_number")) {
    set_next_number(value["next_sequence_number"], max_assigned_sequence_number);
  } else if (!next_number) {
    request.set_next_sequence_number(key, field, 1);
  }
}

double parse_score(element value) {
  if (value.is_number()) {
    return value;
  }
  std::string_view text;
  if (value.get(text) != simdjson::SUCCESS || (text != "inf" && text != "-inf")) {
    reject_value(value, "a score", R"(a number, "inf" or "-inf")");
  }
  return text == "inf" ? HUGE_VAL : -HUGE_VAL;
}

void parse_value(std::string_view key, std::string_view field, element value, Request& request) {
  if (has_member(value, "list")) {
    (has_member(value, "capacity") ? parse_capped_list : parse_numbered_list)(key, field, value,
                                                                              request);
  } else if (has_member(value, "set")) {
    check_members(value, {"set"}, 1);
    for (const element item : parse_array(value["set"], "set")) {
      request.add_member(key, field, parse_bytes(item, "a member", max_member_bytes));
    }
  } else if (has_member(value, "sorted_set")) {
    check_members(value, {"sorted_set"}, 1);
    for (const element item : parse_array(value["sorted_set"], "sorted_set")) {
      const auto [member, score] = parse_pair(item, "[member, score]");
      request.set_score(key, field, parse_bytes(member, "a member", max_member_bytes),
                        parse_score(score));
    }
  } else {
    request.set_field(key, field, parse_bytes(value, "its value", max_value_bytes));
  }
}

void parse_fields(std::string_view key, element fields, Request& request) {
  std::set<std::string> names;
  const auto add_field = [&](const std::string& name, element value) {
    try {
      if (name.size() > max_field_bytes) {
        throw SchemaError("its name has {} bytes; the limit is {}", name.size(), max_field_bytes);
      }
      if (!names.insert(name).second) {
        throw SchemaError("its name is repeated");
      }
      parse_value(key, name, value, request);
    } catch (const SchemaError& error) {
      throw SchemaError("field {}: {}", quote_bytes(name), error.what());
    }
  };
  if (fields.is_object()) {
    for (const auto [name, value] : simdjson::dom::object(fields)) {
      add_field(std::string(name), value);
    }
  } else if (fields.is_array()) {
    for (const element item : simdjson::dom::array(fields)) {
      const auto [name, value] = parse_pair(item, "[name, value]");
      add_field(parse_bytes(name, "a field name", SIZE_MAX), value);
    }
  } else {
    reject_value(fields, "fields", "an object, or an array of [name, value]");
  }
}

// Any other record would delete a key that is in use, or bypass the comparison of the deadlines,
// which RecordLoader makes only within one request.
void check_idempotency_record(std::string_view key, const Request& record) {
  constexpr std::size_t max_record_operation_count = 64;
  constexpr std::size_t max_record_bytes = max_request_bytes - mebibyte;
  const std::string_view field = is_idempotency_record(key) ? outcome_field : version_1_field;
  const std::vector<Operation> operations = record.get_operations();
  if (operations.back().kind != OperationKind::ExpireAt ||
      std::ranges::none_of(operations, [&](const Operation& operation) {
        return operation.kind == OperationKind::Set && operation.field == field;
      })) {
    throw SchemaError("key {} is of an idempotency key, so it needs expires_at_ms and the field {}",
                      quote_bytes(key), quote_bytes(field));
  }
  if (operations.size() > max_record_operation_count ||
      record.get_encoded_operations().size() > max_record_bytes) {
    throw SchemaError(
        "key {} is of an idempotency key, whose limits are {} operations and {} bytes",
        quote_bytes(key), max_record_operation_count, max_record_bytes);
  }
}

Request parse_object(element record) {
  if (!record.is_object()) {
    reject_value(record, "the record", "one JSON object per line");
  }
  check_members(record, {"key", "fields", "expires_at_ms", "time_to_live_ms"}, 2);
  const std::string key = parse_bytes(record["key"], "key", max_key_bytes);
  if (key.empty() || is_internal_record(key)) {
    throw SchemaError("key {} is empty or has a reserved prefix", quote_bytes(key));
  }
  Request request;
  parse_fields(key, record["fields"], request.delete_record(key));
  if (has_member(record, "expires_at_ms") && !record["expires_at_ms"].is_null()) {
    // A time in seconds would silently delete the record.
    constexpr std::int64_t min_deadline_ms = 100'000'000'000;
    const std::int64_t deadline_ms = parse_number(
        record["expires_at_ms"], "expires_at_ms, a Unix time in ms,", min_deadline_ms, INT64_MAX);
    request.add_operation({.kind = OperationKind::ExpireAt, .key = key, .integer = deadline_ms});
  }
  if (has_member(record, "time_to_live_ms")) {
    if (!is_idempotency_record(key)) {
      throw SchemaError("only an idempotency key can have time_to_live_ms");
    }
    const std::int64_t time_to_live_ms =
        parse_number(record["time_to_live_ms"], "time_to_live_ms", 1, INT64_MAX);
    request.add_operation({.kind = OperationKind::ExpireAt,
                           .key = key,
                           .integer = make_unassigned_deadline(time_to_live_ms)});
  }
  if (holds_idempotency_key(key)) {
    check_idempotency_record(key, request);
  }
  return request;
}

}  // namespace

Result<Request> parse_record(std::string_view line) {
  thread_local simdjson::dom::parser parser;
  try {
    return parse_object(parser.parse(line.data(), line.size()));
  } catch (const SchemaError& error) {
    return Status{ErrorCode::InvalidArgument, error.what()};
  } catch (const simdjson::simdjson_error& error) {
    return make_error(ErrorCode::InvalidArgument, "{} is not one JSON object: {}",
                      quote_bytes(line, 40), error.what());
  }
}

}  // namespace tandemkv
