#pragma once

#include <cstdint>

namespace tandemkv {

// A release that adds a message type, an entry kind or any other behavior that its predecessor
// would misread raises this level. See "Evolution" in docs/wire-format.md.
std::uint32_t get_feature_level();

}  // namespace tandemkv
