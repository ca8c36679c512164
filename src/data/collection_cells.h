#pragma once

// The cells of a collection: a set, a sorted set, or a list with sequence numbers.
//
//   cell name                      cell value
//   'f' field                      the tag of its type, and a CollectionHeader
//   'm' size field member          's' in a set, or 'z' and the score in a sorted set
//   'm' size field number:8        'b' and the element of a list with that sequence number
//   'n' id:6 ('c' | 'k') field     'n' and the counts or the keys of a node of its OrderTree

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "data/cells.h"
#include "tandemkv/range.h"
#include "wire/collection_arguments.h"

namespace tandemkv {

inline constexpr char set_value_tag = 's';
inline constexpr char sorted_set_value_tag = 'z';
inline constexpr char numbered_list_value_tag = 'q';

// Q1: every change of a collection writes its header, so a result depends on no other cell of it.
struct CollectionHeader {
  std::uint64_t item_count = 0;  // The tree has no node if this is 0.
  std::uint64_t root_id = 0;
  std::uint32_t root_level = 0;  // Leaves have level 0.
  std::uint64_t next_node_id = 0;
  std::int64_t next_sequence_number = 1;
  // The header of a list when it got its sequence numbers, which moved no element. The element with
  // a number from 1 to ring.length is still in its slot.
  ListHeader ring;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.item_count, self.root_id, self.root_level, self.next_node_id,
          self.next_sequence_number);
    visit.visit_added_if(self.ring.length != 0, self.ring);
  }
};

inline bool is_collection(std::string_view field_value) {
  return !field_value.empty() && field_value.front() >= numbered_list_value_tag;
}

inline FieldType get_field_type(std::string_view field_value) {
  if (field_value.empty() || field_value.front() == bytes_value_tag) {
    return field_value.empty() ? FieldType::Absent : FieldType::Bytes;
  }
  if (field_value.front() == set_value_tag) {
    return FieldType::Set;
  }
  return field_value.front() == sorted_set_value_tag ? FieldType::SortedSet : FieldType::List;
}

inline CollectionHeader decode_collection_header(std::string_view field_value) {
  return decode_trusted<CollectionHeader>(field_value.substr(1));
}

struct ItemName {
  std::string_view field;
  std::string_view id;  // A member, or an encoded sequence number.
};

// Builds the name in buffer and returns it.
inline std::string_view make_item_cell_name(std::string& buffer, ItemName name) {
  buffer.assign(1 + max_varint_bytes, item_cell_tag);
  buffer.resize(write_varint(&buffer[1], name.field.size()) - buffer.data());
  return buffer.append(name.field).append(name.id);
}

inline std::optional<ItemName> parse_item_cell_name(std::string_view cell_name) {
  if (!cell_name.starts_with(item_cell_tag)) {
    return std::nullopt;
  }
  Decoder decoder(cell_name.substr(1));
  std::string_view field;
  decoder(field);
  return ItemName{field, decoder.get_remainder()};
}

}  // namespace tandemkv
