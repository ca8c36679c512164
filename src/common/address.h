#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "tandemkv/status.h"

namespace tandemkv {

struct HostPort {
  std::string host;  // Without brackets.
  std::uint16_t port = 0;
};

// Accepts "host:port" and "[ipv6]:port".
Result<HostPort> parse_address(std::string_view address);
// Adds brackets to an IPv6 host that has none. Validates nothing.
std::string format_address(std::string_view host, std::int64_t port);

}  // namespace tandemkv
