#include "data/element_cells.h"

#include <algorithm>

namespace tandemkv {
namespace {

// Their cells fit one load of the default slice_cell_count.
constexpr std::uint64_t max_readahead_element_count = 128;

// Returns the name of the cell that is up to `distance` slots or sequence numbers before `name`.
std::string make_preceding_name(std::string_view name, std::uint32_t distance) {
  std::string result;
  if (const std::optional<ElementName> element = parse_element_cell_name(name)) {
    make_element_cell_name(result, element->field,
                           element->slot - std::min(distance, element->slot % overflow_slot_base));
  } else {
    const ItemName item = parse_item_cell_name(name).value();
    const std::int64_t number =
        std::max(decode_sequence_number(item.id), INT64_MIN + std::int64_t{distance}) - distance;
    make_item_cell_name(result, {item.field, encode_sequence_number(number)});
  }
  return result;
}

}  // namespace

bool read_element_cell(OperationContext& context, std::string_view name, Direction direction,
                       std::uint64_t remaining_count, std::string_view& value) {
  const auto element_count =
      static_cast<std::uint32_t>(std::min(remaining_count, max_readahead_element_count));
  const std::size_t cell_count =
      element_count * (name.starts_with(item_cell_tag) ? 1 : readahead_cells_per_element);
  const bool is_ascending = direction == Direction::Ascending;
  if (!context.workspace.peek_cell(*context.record, name, value, is_ascending ? cell_count : 1)) {
    if (!is_ascending && element_count > 1) {  // The store reads only forwards.
      context.workspace.add_load(
          {context.record, make_preceding_name(name, element_count - 1), cell_count});
    }
    return false;
  }
  CHECK_INVARIANT(!value.empty(), "list element {} of key {} is absent", quote_bytes(name),
                  quote_bytes(context.record->get_key()));
  value.remove_prefix(1);
  return true;
}

}  // namespace tandemkv
