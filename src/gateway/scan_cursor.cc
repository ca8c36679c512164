#include "gateway/scan_cursor.h"

#include "common/keys.h"
#include "gateway/record_layout.h"

namespace tandemkv::gateway {
namespace {

std::string make_cursor_record(std::string_view cursor) {
  return fmt::format("{}cursor:{:.20}", gateway_record_prefix, cursor);
}

}  // namespace

ScanOptions parse_scan_options(const Words& arguments, std::size_t first_index, bool has_type) {
  ScanOptions options;
  for (std::size_t index = first_index; index < arguments.size(); index += 2) {
    const std::string_view name = index + 1 < arguments.size() ? arguments[index].c_str() : "";
    if (is_keyword(name, "match") && arguments[index + 1].size() <= max_key_bytes) {
      options.pattern = arguments[index + 1];
    } else if (is_keyword(name, "type") && has_type) {
      options.type = arguments[index + 1];
    } else if (is_keyword(name, "count") && require_integer(arguments[index + 1]) > 0) {
      options.count = require_integer(arguments[index + 1]);
    } else {
      throw CommandError{std::string(syntax_error)};
    }
  }
  return options;
}

Task<std::optional<std::string>> load_position(ProcedureContext& context, std::string cursor) {
  if (cursor == "0") {
    co_return std::nullopt;
  }
  Request request;
  request.get_field(make_cursor_record(cursor), content_field);
  const Reply reply = co_await context.require_success(std::move(request));
  if (!reply.results[0].value) {
    throw CommandError{"ERR invalid cursor"};
  }
  co_return reply.results[0].value;
}

Task<std::string> store_position(ProcedureContext& context, std::optional<std::string> position) {
  if (!position) {
    co_return "0";
  }
  // JavaScript's and Lua's numbers are exact up to 2^53.
  const std::string cursor = std::to_string(hash_bytes(*position) >> 11 | 1);
  Request request;
  request.set_field(make_cursor_record(cursor), content_field, *position)
      .set_expiry(make_cursor_record(cursor), std::chrono::hours(1));
  co_await context.require_success(std::move(request));
  co_return cursor;
}

}  // namespace tandemkv::gateway
