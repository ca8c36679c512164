#pragma once

#include <cstddef>
#include <cstdint>

namespace tandemkv {

// GCC treats a function that only prefetches as free of effects, and drops the calls to it. The
// empty asm statement prevents that.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// The range may be empty or exceed its object, so the addresses are computed as integers.
inline void prefetch_bytes(const void* data, std::size_t byte_count) {
  constexpr std::size_t line_bytes = 64;
  const auto address = reinterpret_cast<std::uintptr_t>(data);
  for (std::size_t offset = 0; offset < byte_count; offset += line_bytes) {
    prefetch_line(reinterpret_cast<const void*>(address + offset));
  }
  prefetch_line(reinterpret_cast<const void*>(address + byte_count - 1));
}

// object may be null.
template <typename Object>
void prefetch_object(const Object* object) {
  if (object != nullptr) {
    prefetch_bytes(object, sizeof(Object));
  }
}

}  // namespace tandemkv
