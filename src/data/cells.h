#pragma once

// The values of the cells that store/cell_names.h lists.

#include <cstdint>
#include <optional>
#include <string_view>
#include <type_traits>

#include "common/keys.h"
#include "store/cell_names.h"
#include "wire/codec.h"

namespace tandemkv {

inline constexpr char list_value_tag = 'l';

// The deadline of a record that is being removed in steps. It has passed on every clock, and hides
// the remaining cells until the last step deletes it.
inline constexpr std::int64_t removal_deadline = 1;

// A list is a ring of `capacity` slots, so an append writes the header and one slot. A change of
// the capacity moves no element. If they do not fit the new ring where they are, the old ring keeps
// them, and all later elements go to the overflow ring, which has room for any capacity.
struct ListHeader {
  static constexpr std::uint32_t overflow_ring_size = 1 << 16;

  std::uint32_t capacity = 0;
  std::uint32_t length = 0;
  std::uint32_t first_slot = 0;  // Of the oldest element outside the overflow ring.
  // These are 0, and are not encoded, unless the list uses the overflow ring.
  std::uint32_t old_ring_size = 0;
  std::uint32_t old_ring_length = 0;
  std::uint32_t overflow_offset = 0;  // Of the oldest element in the overflow ring.

  [[nodiscard]] bool uses_overflow_ring() const { return old_ring_size != 0; }
  [[nodiscard]] std::uint32_t get_slot(std::uint32_t element_index) const {
    if (!uses_overflow_ring()) {
      return (first_slot + element_index) % capacity;
    }
    return element_index < old_ring_length
               ? (first_slot + element_index) % old_ring_size
               : overflow_slot_base +
                     (overflow_offset + element_index - old_ring_length) % overflow_ring_size;
  }

  template <typename Self>
  static void visit_fields(Self& self, auto& visit) {
    visit(self.capacity, self.length, self.first_slot);
    if (!std::is_const_v<Self> || self.uses_overflow_ring()) {
      visit.visit_added(self.old_ring_size, self.old_ring_length, self.overflow_offset);
    }
  }
};

inline bool is_list(std::string_view cell_value) { return cell_value.starts_with(list_value_tag); }

inline ListHeader decode_list_header(std::string_view cell_value) {
  return decode_trusted<ListHeader>(cell_value.substr(1));
}

// Returns the deadline in Unix ms, or nothing for an absent cell.
inline std::optional<std::int64_t> parse_deadline(std::string_view cell_value) {
  return cell_value.empty() ? std::nullopt : parse_integer(cell_value.substr(1));
}

}  // namespace tandemkv
