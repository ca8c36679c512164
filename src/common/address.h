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

}  // namespace tandemkv
