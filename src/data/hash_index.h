#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/prefetch.h"

namespace tandemkv {

// A multimap from hashes to array indexes, in one array with linear probing. Its order depends only
// on the calls, and a small one is a few cache lines that can be prefetched without a key.
class HashIndex {
 public:
  using Hash = std::uint32_t;

  void prefetch_slots() const {
    prefetch_bytes(slots_.data(), std::min<std::size_t>(slots_.size() * sizeof(Slot), 256));
  }

  // Calls visit_value(value) for each pair with hash, until it returns false.
  void visit_values(Hash hash, const auto& visit_value) const {
    for (std::size_t index = wrap_index(hash); slots_[index].is_used();
         index = wrap_index(index + 1)) {
      if (slots_[index].hash == hash && !visit_value(slots_[index].value)) {
        return;
      }
    }
  }

  void insert_pair(Hash hash, std::uint32_t value) {
    if (2 * ++pair_count_ > slots_.size()) {
      resize_slots(2 * slots_.size());
    }
    slots_[find_slot(hash, no_value)] = {hash, value};
  }

  // Precondition for these two: the pair exists.
  void replace_value(Hash hash, std::uint32_t value, std::uint32_t new_value) {
    slots_[find_slot(hash, value)].value = new_value;
  }
  void erase_pair(Hash hash, std::uint32_t value) {
    std::size_t gap = find_slot(hash, value);
    for (std::size_t index = wrap_index(gap + 1); slots_[index].is_used();
         index = wrap_index(index + 1)) {
      if (wrap_index(index - slots_[index].hash) >= wrap_index(index - gap)) {
        slots_[std::exchange(gap, index)] = slots_[index];
      }
    }
    slots_[gap] = {};
    if (--pair_count_ < slots_.size() / 16 && slots_.size() > 2 * min_slot_count) {
      resize_slots(slots_.size() / 2);
    }
  }

 private:
  static constexpr std::uint32_t no_value = UINT32_MAX;
  static constexpr std::size_t min_slot_count = 16;

  struct Slot {
    Hash hash = 0;
    std::uint32_t value = no_value;

    [[nodiscard]] bool is_used() const { return value != no_value; }
  };

  [[nodiscard]] std::size_t wrap_index(std::size_t index) const {
    return index & (slots_.size() - 1);
  }
  // Returns the slot of the pair, or else the first free one for hash.
  [[nodiscard]] std::size_t find_slot(Hash hash, std::uint32_t value) const {
    std::size_t index = wrap_index(hash);
    while (slots_[index].is_used() &&
           (slots_[index].hash != hash || slots_[index].value != value)) {
      index = wrap_index(index + 1);
    }
    return index;
  }
  void resize_slots(std::size_t slot_count) {
    for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(slot_count))) {
      if (slot.is_used()) {
        slots_[find_slot(slot.hash, no_value)] = slot;
      }
    }
  }

  std::vector<Slot> slots_ = std::vector<Slot>(min_slot_count);  // The size is a power of two.
  std::size_t pair_count_ = 0;
};

}  // namespace tandemkv
