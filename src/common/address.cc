#include "common/address.h"

#include <algorithm>
#include <cctype>

#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {

Result<HostPort> parse_address(std::string_view address) {
  const std::size_t separator = address.rfind(':');
  std::string_view host = address.substr(0, separator);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) {
    host = host.substr(1, host.size() - 2);
  }
  const auto is_host_character = [&](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' ||
           character == '_' || (has_brackets && (character == ':' || character == '%'));
  };
  const std::int64_t port = parse_integer(address.substr(separator + 1)).value_or(-1);
  if (separator == std::string_view::npos || host.empty() ||
      !std::all_of(host.begin(), host.end(), is_host_character) || port < 0 || port > 65535) {
    return make_error(ErrorCode::InvalidArgument,
                      "{} is not HOST:PORT or [IPV6]:PORT with a port up to 65535",
                      quote_bytes(address));
  }
  return HostPort{std::string(host), static_cast<std::uint16_t>(port)};
}

std::string format_address(std::string_view host, std::int64_t port) {
  const bool needs_brackets = host.find(':') != std::string_view::npos && !host.starts_with('[');
  return needs_brackets ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

}  // namespace tandemkv
