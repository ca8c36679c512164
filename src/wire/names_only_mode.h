#pragma once

#include <cstdint>

namespace tandemkv {

// As the integer of GetPrefix, makes each field an empty byte string. Any other integer is ignored.
inline constexpr std::int64_t names_only_mode = INT64_MIN;

}  // namespace tandemkv
