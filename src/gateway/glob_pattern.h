#pragma once

#include <string_view>

namespace tandemkv::gateway {

// Redis's patterns, with *, ?, [a-z], [^a] and \. Unlike fnmatch, it accepts any bytes.
bool matches_glob(std::string_view pattern, std::string_view text);

// Returns a prefix of every text that matches pattern.
inline std::string_view get_literal_prefix(std::string_view pattern) {
  return pattern.substr(0, pattern.find_first_of("*?[\\"));
}

}  // namespace tandemkv::gateway
