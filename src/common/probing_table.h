#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

namespace tandemkv {

// A hash table in one array, with linear probing. The address of a key's first slot follows from
// its hash, so one prefetch reaches it, where a Swiss table needs two dependent ones. The order of
// the slots depends only on the calls.
//
// Slot has `bool is_used() const`, which is false for Slot{}, and `get_hash() const`. An insertion
// or an erasure invalidates all pointers to slots.
template <typename Slot, std::size_t MinSlotCount, std::size_t MaxLoadPercent = 75>
class ProbingTable {
 public:
  [[nodiscard]] std::size_t get_size() const { return used_count_; }
  // Includes the unused slots.
  [[nodiscard]] std::span<const Slot> get_slots() const { return slots_; }
  [[nodiscard]] const Slot* get_first_slot(std::size_t hash) const {
    return &slots_[wrap_index(hash)];
  }

  // These return the first used slot in the probe sequence for which is_match is true, or null.
  [[nodiscard]] const Slot* find_slot(std::size_t hash, const auto& is_match) const {
    for (std::size_t index = wrap_index(hash); slots_[index].is_used();
         index = wrap_index(index + 1)) {
      if (is_match(slots_[index])) {
        return &slots_[index];
      }
    }
    return nullptr;
  }
  Slot* find_slot(std::size_t hash, const auto& is_match) {
    return const_cast<Slot*>(std::as_const(*this).find_slot(hash, is_match));
  }

  // True if the next insertion moves the other slots.
  [[nodiscard]] bool is_full() const {
    return 100 * (used_count_ + 1) > MaxLoadPercent * slots_.size();
  }
  Slot& insert_slot(Slot slot) {
    if (is_full()) [[unlikely]] {
      resize_slots(2 * slots_.size());
    }
    ++used_count_;
    Slot& free_slot = find_free_slot(slot.get_hash());
    return free_slot = std::move(slot);
  }

  // Moves later slots back into the gap, so that lookups need no tombstones.
  void erase_slot(const Slot& slot) {
    auto gap = static_cast<std::size_t>(&slot - slots_.data());
    for (std::size_t index = wrap_index(gap + 1); slots_[index].is_used();
         index = wrap_index(index + 1)) {
      if (wrap_index(index - slots_[index].get_hash()) >= wrap_index(index - gap)) {
        slots_[std::exchange(gap, index)] = std::move(slots_[index]);
      }
    }
    slots_[gap] = {};
    if (--used_count_ < slots_.size() / 16 && slots_.size() > 2 * MinSlotCount) [[unlikely]] {
      resize_slots(slots_.size() / 2);
    }
  }

  // For a destruction in steps. No other function may follow.
  std::vector<Slot>& release_slots() { return slots_; }

 private:
  [[nodiscard]] std::size_t wrap_index(std::size_t index) const {
    return index & (slots_.size() - 1);
  }
  Slot& find_free_slot(std::size_t hash) {
    std::size_t index = wrap_index(hash);
    while (slots_[index].is_used()) {
      index = wrap_index(index + 1);
    }
    return slots_[index];
  }
  void resize_slots(std::size_t slot_count) {
    for (Slot& slot : std::exchange(slots_, std::vector<Slot>(slot_count))) {
      if (slot.is_used()) {
        Slot& free_slot = find_free_slot(slot.get_hash());
        free_slot = std::move(slot);
      }
    }
  }

  std::vector<Slot> slots_ = std::vector<Slot>(MinSlotCount);  // The size is a power of two.
  std::size_t used_count_ = 0;
};

}  // namespace tandemkv
