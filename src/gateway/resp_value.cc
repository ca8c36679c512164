#include "gateway/resp_value.h"

namespace tandemkv::gateway {

RespValue take_resp_value(std::string_view& input) {
  using enum RespValue::Type;
  const std::size_t line_bytes = input.find('\r');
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
  if (value.type == Bulk) {
    value.text = input.substr(0, length);
    input.remove_prefix(length + 2);
  } else {
    value.elements.resize(value.type == Map ? 2 * length : length);
    for (RespValue& element : value.elements) {
      element = take_resp_value(input);
    }
  }
  return value;
}

}  // namespace tandemkv::gateway
