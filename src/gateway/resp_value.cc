#include "gateway/resp_value.h"

#include <cstdlib>
#include <stdexcept>

namespace tandemkv::gateway {

RespValue take_resp_value(std::string_view& input, int depth) {
  using enum RespValue::Type;
  constexpr int max_depth = 1024;
  const std::size_t line_bytes = input.find("\r\n");
  if (line_bytes == std::string_view::npos || input.find_first_of("_+-:,$*~%") != 0 ||
      depth > max_depth) {
    throw std::invalid_argument("a reply has no header, or is nested too deeply");
  }
  RespValue value{static_cast<RespValue::Type>(input[0]),
                  std::string(input.substr(1, line_bytes - 1))};
  input.remove_prefix(line_bytes + 2);
  if (value.type != Bulk && value.type != Array && value.type != Set && value.type != Map) {
    return value;
  }
  if (value.text == "-1") {
    return {};
  }
  const auto length = static_cast<std::size_t>(value.get_integer());
  if (length > input.size()) {
    throw std::invalid_argument("a reply is truncated");
  }
  if (value.type == Bulk) {
    value.text = input.substr(0, length);
    input = input.substr(length + 2);
  } else {
    for (std::size_t index = 0; index < (value.type == Map ? 2 * length : length); ++index) {
      value.elements.push_back(take_resp_value(input, depth + 1));
    }
  }
  return value;
}

void write_resp_value(const RespValue& value, RespWriter& writer) {
  using enum RespValue::Type;
  switch (value.type) {
    case Null:
      return writer.write_null();
    case Status:
      return writer.write_status(value.text);
    case Error:
      return writer.write_error(value.text);
    case Integer:
      return writer.write_integer(value.get_integer());
    case Double:
      return writer.write_double(std::strtod(value.text.c_str(), nullptr));
    case Bulk:
      return writer.write_bulk(value.text);
    case Array:
      writer.write_array_header(value.elements.size());
      break;
    case Set:
      writer.write_set_header(value.elements.size());
      break;
    case Map:
      writer.write_map_header(value.elements.size() / 2);
      break;
  }
  for (const RespValue& element : value.elements) {
    write_resp_value(element, writer);
  }
}

}  // namespace tandemkv::gateway
