#include "client/c_api/batch_format.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <utility>

#include "wire/collection_arguments.h"

namespace tandemkv {
namespace {

static_assert(std::endian::native == std::endian::little);

// After an error, it is at its end and returns zeros.
class BatchReader {
 public:
  explicit BatchReader(std::string_view input) : input_(input) {}

  [[nodiscard]] bool is_ok() const { return is_ok_; }
  [[nodiscard]] bool is_at_end() const { return input_.empty(); }
  [[nodiscard]] std::string_view get_rest() const { return input_; }

  void set_error() {
    is_ok_ = false;
    input_ = {};
  }
  std::int64_t read_number() {
    std::int64_t number = 0;
    take_bytes(sizeof(number)).copy(reinterpret_cast<char*>(&number), sizeof(number));
    return number;
  }
  double read_score() { return std::bit_cast<double>(read_number()); }
  std::string_view read_bytes() { return take_bytes(static_cast<std::size_t>(read_number())); }
  // A number that Integer cannot hold becomes its maximum, which the request's validation refuses.
  template <typename Integer>
  Integer read_narrow_number() {
    const std::int64_t number = read_number();
    return std::in_range<Integer>(number) ? static_cast<Integer>(number)
                                          : std::numeric_limits<Integer>::max();
  }

 private:
  std::string_view take_bytes(std::size_t size) {
    if (size > input_.size()) {
      set_error();
      return {};
    }
    return std::exchange(input_, input_.substr(size)).substr(0, size);
  }

  std::string_view input_;
  bool is_ok_ = true;
};

struct Option {
  std::int64_t kind;
  std::int64_t integer;
  std::string_view text;
};

Option read_option(BatchReader& reader) {
  return {reader.read_number(), reader.read_number(), reader.read_bytes()};
}

std::optional<Range::Bound> read_bound(BatchReader& reader) {
  if (reader.read_number() == 0) {
    return std::nullopt;
  }
  return Range::Bound{reader.read_number(), reader.read_score(), std::string(reader.read_bytes()),
                      reader.read_number() != 0};
}

Range read_range(BatchReader& reader) {
  return {Range::Unit{reader.read_narrow_number<std::uint8_t>()},
          read_bound(reader),
          read_bound(reader),
          Direction{reader.read_narrow_number<std::uint8_t>()},
          std::string(reader.read_bytes()),
          reader.read_number(),
          reader.read_number(),
          reader.read_number() != 0};
}

void read_operation(BatchReader& reader, Request& request) {
  Operation operation{OperationKind{reader.read_narrow_number<std::uint8_t>()},
                      reader.read_bytes(),
                      reader.read_bytes(),
                      reader.read_bytes(),
                      reader.read_number(),
                      reader.read_narrow_number<std::uint32_t>()};
  std::string value;
  if (const std::int64_t kind = reader.read_number(); kind == TANDEMKV_ARGUMENT_SCORE) {
    operation.value = value = encode_score(reader.read_score()).append(operation.value);
  } else if (kind == TANDEMKV_ARGUMENT_RANGE) {
    operation.value = value = encode_range(read_range(reader));
  } else if (kind != TANDEMKV_ARGUMENT_NONE) {
    reader.set_error();
  }
  if (operation.kind == OperationKind::ExpireAfter && operation.integer == 0) {
    request.set_expiry(operation.key, {});  // It makes the request invalid.
  } else {
    request.add_operation(operation);
  }
}

class BatchWriter {
 public:
  explicit BatchWriter(std::string& output) : output_(output) {}

  void write_values(const auto&... values) { (write_value(values), ...); }

 private:
  template <typename Number>
  requires std::is_integral_v<Number> || std::is_enum_v<Number>
  void write_value(Number number) {
    const auto wide_number = static_cast<std::int64_t>(number);
    output_.append(reinterpret_cast<const char*>(&wide_number), sizeof(wide_number));
  }
  void write_value(double score) { write_value(std::bit_cast<std::int64_t>(score)); }
  void write_value(TandemkvBytes bytes) {
    write_value(bytes.size);
    output_.append(bytes.data, bytes.size);
  }
  void write_value(const std::string& bytes) {
    write_value(TandemkvBytes{bytes.data(), bytes.size()});
  }
  void write_value(const std::optional<std::string>& bytes) {
    bytes ? write_value(*bytes) : write_value(-1);
  }
  template <typename Element>
  void write_value(std::span<const Element> elements) {
    write_value(elements.size());
    for (const Element& element : elements) {
      write_value(element);
    }
  }
  template <typename Element>
  void write_value(const std::vector<Element>& elements) {
    write_value(std::span(elements));
  }
  void write_value(const Field& field) {
    write_values(field.name, field.type, field.value, field.elements);
  }
  void write_value(const CollectionItem& item) {
    write_values(item.value, item.score, item.sequence_number);
  }
  void write_value(const OperationResult& result) {
    write_values(result.value, result.is_skipped, result.elements, result.fields, result.items);
  }
  void write_value(const TandemkvChange& change) {
    write_values(change.kind, change.field, change.value, change.integer, change.score);
  }
  void write_value(const std::unique_ptr<OwnedNotification>& notification) {
    write_values(notification->kind, notification->key, notification->index,
                 std::span(notification->changes, notification->change_count));
  }

  std::string& output_;
};

}  // namespace

std::optional<BatchCommand> take_command(std::string_view& batch) {
  BatchReader reader(batch);
  const BatchCommand command{reader.read_number(), static_cast<std::uint64_t>(reader.read_number()),
                             static_cast<std::uint64_t>(reader.read_number()), reader.read_bytes(),
                             reader.read_bytes()};
  batch = reader.get_rest();
  return reader.is_ok() ? std::optional(command) : std::nullopt;
}

std::optional<BatchOptions> decode_client_options(const BatchCommand& command) {
  BatchOptions options;
  BatchReader reader(command.options);
  while (!reader.is_at_end()) {
    const auto [kind, integer, text] = read_option(reader);
    if (kind == TANDEMKV_OPTION_TIMEOUT_MS) {
      options.client.default_timeout = std::chrono::milliseconds(integer);
    } else if (kind == TANDEMKV_OPTION_MAX_PENDING_REQUEST_COUNT) {
      options.client.max_pending_request_count = std::max<std::int64_t>(integer, 0);
    } else if (kind == TANDEMKV_OPTION_CREDENTIALS_DIRECTORY) {
      options.client.credentials_directory = text;
    } else if (kind == TANDEMKV_OPTION_BATCH_INTERVAL_US) {
      options.client.batch_interval = std::chrono::microseconds(integer);
    } else if (kind == TANDEMKV_OPTION_SLOW_REQUEST_THRESHOLD_US) {
      options.client.slow_request_threshold = std::chrono::microseconds(integer);
    } else if (kind == TANDEMKV_OPTION_SKIP_WITNESSES) {
      options.client.use_witnesses = false;
    } else if (kind == TANDEMKV_OPTION_USE_RESERVED_CONNECTIONS) {
      options.client.uses_reserved_connections = true;
    } else if (kind == TANDEMKV_OPTION_REPORT_LOST_WRITES) {
      options.reports_lost_writes = true;
    } else if (kind == TANDEMKV_OPTION_REPORT_RESOLUTIONS) {
      options.reports_resolutions = true;
    } else if (kind == TANDEMKV_OPTION_REPORT_WARNINGS) {
      options.reports_warnings = true;
    } else {
      reader.set_error();
    }
  }
  return reader.is_ok() ? std::optional(std::move(options)) : std::nullopt;
}

std::optional<Request> decode_request(const BatchCommand& command) {
  Request request(command.kind == TANDEMKV_COMMAND_CAUSAL_REQUEST ? Consistency::Causal
                                                                  : Consistency::Strong);
  BatchReader options(command.options);
  for (std::string_view idempotency_key; !options.is_at_end();) {
    const auto [kind, integer, text] = read_option(options);
    if (kind == TANDEMKV_OPTION_TIMEOUT_MS) {
      request.set_timeout(std::chrono::milliseconds(integer));
    } else if (kind == TANDEMKV_OPTION_DECIDER) {
      request.set_decider(text);
    } else if (kind == TANDEMKV_OPTION_IDEMPOTENCY_KEY) {
      idempotency_key = text;
      request.set_idempotency_key(idempotency_key);
    } else if (kind == TANDEMKV_OPTION_IDEMPOTENCY_TIME_TO_LIVE_MS) {
      request.set_idempotency_key(idempotency_key, std::chrono::milliseconds(integer));
    } else {
      options.set_error();
    }
  }
  BatchReader operations(command.data);
  while (!operations.is_at_end()) {
    read_operation(operations, request);
  }
  return options.is_ok() && operations.is_ok() ? std::optional(std::move(request)) : std::nullopt;
}

void append_event(std::string& output, const BatchEvent& event) {
  const Reply& reply = event.reply;
  BatchWriter(output).write_values(
      event.kind, event.call_id, event.session_id, reply.status.code, reply.status.message,
      reply.request_number, reply.used_fast_path, reply.is_repeat, reply.interrupted_by,
      reply.failed_operation_index, reply.lost_writes, reply.results, event.notifications);
}

}  // namespace tandemkv
