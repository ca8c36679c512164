#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

#include "common/prefetch_list.h"
#include "common/probing_table.h"

namespace tandemkv {

// A multimap from hashes to array indexes. A small one is a few cache lines that can be prefetched
// without a key.
class HashIndex {
 public:
  using Hash = std::uint32_t;

  void prefetch_slots(PrefetchList& list) const {
    const std::span<const Slot> slots = table_.get_slots();
    list.add_bytes(slots.data(), std::min<std::size_t>(slots.size_bytes(), 256));
  }

  // Calls visit_value(value) for each pair with hash, until it returns false.
  void visit_values(Hash hash, const auto& visit_value) const {
    std::ignore = table_.find_slot(
        hash, [&](const Slot& slot) { return slot.hash == hash && !visit_value(slot.value); });
  }

  void insert_pair(Hash hash, std::uint32_t value) { table_.insert_slot({hash, value}); }

  // Precondition for these two: the pair exists.
  void replace_value(Hash hash, std::uint32_t value, std::uint32_t new_value) {
    find_pair(hash, value).value = new_value;
  }
  void erase_pair(Hash hash, std::uint32_t value) { table_.erase_slot(find_pair(hash, value)); }

 private:
  struct Slot {
    Hash hash = 0;
    std::uint32_t value = UINT32_MAX;

    [[nodiscard]] bool is_used() const { return value != UINT32_MAX; }
    [[nodiscard]] Hash get_hash() const { return hash; }
  };

  Slot& find_pair(Hash hash, std::uint32_t value) {
    return *table_.find_slot(
        hash, [&](const Slot& slot) { return slot.hash == hash && slot.value == value; });
  }

  ProbingTable<Slot, 16, 50> table_;
};

}  // namespace tandemkv
