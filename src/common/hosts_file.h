#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/status.h"

namespace tandemkv {

// One machine of the input of `tandemkv configure`.
struct HostEntry {
  std::string host;
  std::string zone;  // Empty for all entries or for none. One zone has one spelling.
  std::int64_t node_count = 0;

  bool operator==(const HostEntry&) const = default;
};

// Parses lines of HOST [ZONE [NODES_ON_HOST]]. An ambiguous line is an error that names it.
Result<std::vector<HostEntry>> parse_hosts_file(std::string_view text,
                                                std::int64_t default_node_count);

}  // namespace tandemkv
