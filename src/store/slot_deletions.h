#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <tuple>

#include "common/range_set.h"

namespace tandemkv {

struct SlotRange {
  std::uint32_t first_slot = 0;
  std::uint32_t slot_count = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.first_slot, self.slot_count); }
};

// List slots whose deletion is committed and has not been written back. No list header covers them,
// so no read needs to know of them.
class SlotDeletions {
 public:
  [[nodiscard]] bool is_empty() const { return lists_.empty(); }

  void add_slots(std::string_view key, std::string_view field, SlotRange range) {
    lists_[ListName(key, field)].add_range(range.first_slot, range.first_slot + range.slot_count);
  }

  // Returns false if the set lacks the slot.
  bool erase_slot(std::string_view key, std::string_view field, std::uint32_t slot) {
    const auto list = lists_.find(std::tuple(key, field));
    if (list == lists_.end() || list->second.find_end(slot) == nullptr) {
      return false;
    }
    erase_slots(list, slot, slot + 1);
    return true;
  }

  // Removes slots of one range. Calls visit_slot(key, field, slot) for each, until that returns
  // false. Precondition: !is_empty().
  void take_slots(const auto& visit_slot) {
    const auto list = lists_.begin();
    const auto& [key, field] = list->first;
    const auto [begin, end] = *list->second.get_ranges().begin();
    std::uint32_t slot = begin;
    while (visit_slot(key, field, slot++) && slot < end) {
    }
    erase_slots(list, begin, slot);
  }

 private:
  using ListName = std::tuple<std::string, std::string>;  // The key and the field.
  struct ListNameOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    using View = std::tuple<std::string_view, std::string_view>;
    bool operator()(const View& left, const View& right) const { return left < right; }
  };
  using Lists = std::map<ListName, RangeSet<std::uint32_t>, ListNameOrder>;

  void erase_slots(Lists::iterator list, std::uint32_t begin, std::uint32_t end) {
    list->second.erase_range(begin, end);
    if (list->second.get_ranges().empty()) {
      lists_.erase(list);
    }
  }

  Lists lists_;  // Invariant: no set is empty.
};

}  // namespace tandemkv
