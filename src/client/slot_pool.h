#pragma once

#include <cstddef>
#include <memory>
#include <vector>

namespace tandemkv {

// Objects with stable addresses that are reused without being destroyed, most recent first.
template <typename Slot>
class SlotPool {
 public:
  // Calls initialize(slot, index) only if the slot is new.
  Slot& acquire_slot(const auto& initialize) {
    if (free_slots_.empty()) {
      Slot& slot = *slots_.emplace_back(std::make_unique<Slot>());
      initialize(slot, slots_.size() - 1);
      return slot;
    }
    Slot& slot = *free_slots_.back();
    free_slots_.pop_back();
    return slot;
  }
  void release_slot(Slot& slot) { free_slots_.push_back(&slot); }

  // Indexes cover free slots too.
  [[nodiscard]] Slot& get_slot(std::size_t index) const { return *slots_[index]; }
  [[nodiscard]] std::size_t get_slot_count() const { return slots_.size(); }
  [[nodiscard]] std::size_t get_used_count() const { return slots_.size() - free_slots_.size(); }

 private:
  std::vector<std::unique_ptr<Slot>> slots_;
  std::vector<Slot*> free_slots_;
};

}  // namespace tandemkv
