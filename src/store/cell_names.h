#pragma once

// The cells of a record, in the order of their names.
//
//   cell name               cell value
//   "d"                     'b' and the expiry deadline in Unix ms, as decimal text
//   "da"                    the effects that follow the record's removal in steps
//   "de" slot:2 field       as the next, for the slots from overflow_slot_base on
//   'e' slot:2 field        'b' and one list element
//   'f' field               'b' and the bytes, or 'l' and a ListHeader
//   'm' and 'n'             the items and tree nodes of collections: see data/collection_cells.h

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tandemkv {

inline constexpr std::string_view deadline_cell_name = "d";
inline constexpr std::string_view replacement_cell_name = "da";
inline constexpr std::string_view overflow_cell_prefix = "de";
inline constexpr char element_cell_tag = 'e';
inline constexpr char field_cell_tag = 'f';
inline constexpr char item_cell_tag = 'm';
inline constexpr char node_cell_tag = 'n';
inline constexpr std::string_view cell_name_end = "o";  // Follows every name.
inline constexpr char bytes_value_tag = 'b';
inline constexpr std::uint32_t overflow_slot_base = 1 << 16;

// These two build the name in buffer and return it.
inline std::string_view make_field_cell_name(std::string& buffer, std::string_view field) {
  buffer.clear();
  buffer += field_cell_tag;
  return buffer += field;
}

inline std::string_view make_element_cell_name(std::string& buffer, std::string_view field,
                                               std::uint32_t slot) {
  buffer.clear();
  buffer += element_cell_tag;
  buffer += static_cast<char>(slot >> 8);
  buffer += static_cast<char>(slot);
  if (slot >= overflow_slot_base) {
    buffer.replace(0, 1, overflow_cell_prefix);
  }
  return buffer += field;
}

struct ElementName {
  std::string_view field;
  std::uint32_t slot = 0;
};

inline std::optional<ElementName> parse_element_cell_name(std::string_view name) {
  const bool is_overflow = name.starts_with(overflow_cell_prefix);
  if (!is_overflow && !name.starts_with(element_cell_tag)) {
    return std::nullopt;
  }
  name.remove_prefix(is_overflow ? overflow_cell_prefix.size() : 1);
  const std::uint32_t slot =
      static_cast<std::uint8_t>(name[0]) * 256U + static_cast<std::uint8_t>(name[1]);
  return ElementName{name.substr(2), is_overflow ? overflow_slot_base + slot : slot};
}

}  // namespace tandemkv
