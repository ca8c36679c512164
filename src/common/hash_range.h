#pragma once

#include <cstdint>

namespace tandemkv {

// See get_key_hash.
using KeyHash = std::uint32_t;

// Both ends are inclusive, so it is never empty. The default has all hashes.
struct HashRange {
  KeyHash first = 0;
  KeyHash last = UINT32_MAX;

  [[nodiscard]] bool is_full() const { return first == 0 && last == UINT32_MAX; }
  [[nodiscard]] std::uint64_t get_size() const { return std::uint64_t{last} - first + 1; }
  [[nodiscard]] bool has_range(const HashRange& other) const {
    return first <= other.first && other.last <= last;
  }
  [[nodiscard]] bool has_common_hash(const HashRange& other) const {
    return first <= other.last && other.first <= last;
  }
  [[nodiscard]] bool has_hash(KeyHash hash) const { return first <= hash && hash <= last; }

  auto operator<=>(const HashRange&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.first, self.last); }
};

}  // namespace tandemkv
