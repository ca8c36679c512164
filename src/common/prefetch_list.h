#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "common/prefetch.h"

namespace tandemkv {

// Collects addresses, and prefetches them in one tight loop. A prefetch that misses the TLB blocks
// the instructions behind it, so prefetches with other work between them hardly overlap
// (journal/network/lean-leader.md). The addresses need not be valid.
class PrefetchList {
 public:
  void add_bytes(const void* data, std::size_t byte_count) {
    if (range_count_ == ranges_.size()) [[unlikely]] {
      prefetch_ranges();
    }
    const auto address = reinterpret_cast<std::uintptr_t>(data);
    ranges_[range_count_] = {address / line_bytes * line_bytes, address + byte_count};
    range_count_ += byte_count != 0 ? 1 : 0;
  }
  void add_object(const auto& object) { add_bytes(&object, sizeof object); }

  // Adds two members of one object, and those between them.
  void add_members(const auto& first, const auto& last) {
    add_bytes(&first, reinterpret_cast<std::uintptr_t>(&last + 1) -
                          reinterpret_cast<std::uintptr_t>(&first));
  }

  // Empties the list.
  [[gnu::noinline]] void prefetch_ranges() {
    for (auto [address, end] : std::span(ranges_).first(std::exchange(range_count_, 0))) {
      for (; address < end; address += line_bytes) {
        prefetch_line(reinterpret_cast<const void*>(address));
      }
    }
  }

 private:
  static constexpr std::size_t line_bytes = 64;

  std::size_t range_count_ = 0;
  std::array<std::pair<std::uintptr_t, std::uintptr_t>, 256> ranges_;
};

}  // namespace tandemkv
