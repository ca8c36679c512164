#pragma once

// How fields map to the cells of a record.
//
//   cell name               cell value
//   'd'                     'b' and the expiry deadline in Unix ms, as decimal text
//   'e' slot:2 field        'b' and one list element
//   'f' field               'b' and the bytes, or 'l' and a ListHeader
//
// A list is a ring of slots, so an append writes the header and one slot and deletes nothing.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/keys.h"
#include "store/record.h"

namespace tandemkv {

inline constexpr char list_value_tag = 'l';

// The deadline of a record that is being removed in steps. It has passed on every clock, and hides
// the remaining cells until the last step deletes it.
inline constexpr std::int64_t removal_deadline = 1;

struct ListHeader {
  std::uint32_t capacity = 0;
  std::uint32_t length = 0;
  std::uint32_t first_slot = 0;  // Of the oldest element.

  [[nodiscard]] std::uint32_t get_slot(std::uint32_t element_index) const {
    return (first_slot + element_index) % capacity;
  }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.capacity, self.length, self.first_slot);
  }
};

// These two build the name in buffer and return it.
inline std::string_view make_field_cell_name(std::string& buffer, std::string_view field) {
  buffer.clear();
  buffer += field_cell_tag;
  return buffer += field;
}

inline std::string_view make_element_cell_name(std::string& buffer, std::string_view field,
                                               std::uint32_t slot) {
  buffer = {element_cell_tag, static_cast<char>(slot >> 8), static_cast<char>(slot)};
  return buffer += field;
}

// Returns the deadline in Unix ms, or nothing for an absent cell.
inline std::optional<std::int64_t> parse_deadline(std::string_view cell_value) {
  return cell_value.empty() ? std::nullopt : parse_integer(cell_value.substr(1));
}

}  // namespace tandemkv
