#pragma once

#include <fmt/format.h>

#include <optional>
#include <string_view>

#include "tandemkv/request.h"
#include "wire/codec.h"
#include "wire/results.h"

namespace tandemkv {

// The outcome and the result items of one request. The first failure stands.
class ResultBuilder {
 public:
  void begin_request() {
    items_.clear_contents();
    outcome_ = ErrorCode::Ok;
  }
  void set_operation_index(std::uint32_t index) { operation_index_ = index; }

  [[nodiscard]] ErrorCode get_outcome() const { return outcome_; }
  [[nodiscard]] bool has_failed() const { return outcome_ != ErrorCode::Ok; }
  [[nodiscard]] std::string_view get_items() const { return items_.get_view(); }

  void add_item(ResultItemKind kind, std::string_view value = {}, std::string_view name = {}) {
    if (has_failed()) {
      return;
    }
    encode_fields(items_, ResultItem{kind, operation_index_, name, value});
    if (items_.get_size() <= max_doubled_bytes) [[likely]] {
      return;
    }
    if (items_.get_size() <= max_reply_bytes) {
      items_.reserve_tail(max_reply_bytes - items_.get_size());
    } else {
      fail_at_reply_limit();
    }
  }

  // Adds a Value item, whose value_bytes follow in calls of append_part.
  void begin_value(std::size_t value_bytes) {
    encode_fields(items_, ResultItemKind::Value, operation_index_, std::string_view(), value_bytes);
    const std::size_t size = items_.get_size() + value_bytes;
    if (size > max_reply_bytes) {
      fail_at_reply_limit();
    } else {
      items_.reserve_tail(size > max_doubled_bytes ? max_reply_bytes - items_.get_size()
                                                   : value_bytes);
    }
  }
  void append_part(std::string_view bytes) { items_.append_bytes(bytes); }
  // The caller may move the items out of it.
  ByteBuffer& get_buffer() { return items_; }

  void add_integer(std::optional<std::int64_t> value) {
    if (value) {
      const fmt::format_int text(*value);
      add_item(ResultItemKind::Value, {text.data(), text.size()});
    }
  }

  void fail_request(ErrorCode outcome, std::string_view message) {
    if (!has_failed()) {
      items_.clear_contents();
      encode_fields(items_, ResultItem{ResultItemKind::Failure, operation_index_, {}, message});
      outcome_ = outcome;
    }
  }

 private:
  void fail_at_reply_limit() {
    fail_request(ErrorCode::InvalidArgument,
                 fmt::format("the reply exceeds the limit of {} bytes", max_reply_bytes));
  }

  // Beyond this, growing by doubling would stall the loop with large copies.
  static constexpr std::size_t max_doubled_bytes = std::size_t{2} << 20;

  ByteBuffer items_;
  ErrorCode outcome_ = ErrorCode::Ok;
  std::uint32_t operation_index_ = 0;
};

}  // namespace tandemkv
