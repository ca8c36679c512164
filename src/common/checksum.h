#pragma once

#include <cstdint>
#include <string_view>

namespace tandemkv {

// XXH3-64 with the widest vector instructions of the CPU. For a key, hash_bytes is faster.
std::uint64_t compute_checksum(std::string_view bytes, std::uint64_t seed = 0);

}  // namespace tandemkv
