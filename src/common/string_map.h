#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <string>
#include <string_view>

namespace tandemkv {

struct StringViewHash : absl::Hash<std::string_view> {
  using is_transparent = void;  // NOLINT(readability-identifier-naming)
};

// Its keys and values never move, and a lookup by std::string_view copies nothing.
template <typename Value>
using StringMap = absl::node_hash_map<std::string, Value, StringViewHash, std::equal_to<>>;

}  // namespace tandemkv
