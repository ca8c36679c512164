#include "data/lists.h"

#include <algorithm>
#include <array>

#include "common/instrumentation.h"
#include "common/prefetch.h"
#include "data/effects.h"
#include "data/element_cells.h"
#include "data/numbered_lists.h"

namespace tandemkv {
namespace {

// Fails the request if the field has another type.
[[gnu::always_inline]] inline std::optional<ListHeader> read_header(OperationContext& context) {
  if (context.field_value.empty()) {
    return ListHeader{};
  }
  if (!is_list(context.field_value)) {
    context.fail_field("is not a list");
    return std::nullopt;
  }
  return decode_list_header(context.field_value);
}

void write_header(OperationContext& context, const ListHeader& header) {
  context.value_buffer.clear_contents();
  encode_fields(context.value_buffer, header);
  context.workspace.write_cell(*context.record, context.field_cell_name, list_value_tag,
                               context.value_buffer.get_view());
}

// Removes from header up to max_count of the oldest elements, whose slots are consecutive.
SlotRange take_oldest_slots(ListHeader& header, std::uint32_t max_count) {
  SlotRange range{header.get_slot(0), max_count};
  const auto advance_ring = [&](std::uint32_t& offset, std::uint32_t ring_size) {
    range.slot_count = std::min(range.slot_count, ring_size - offset);
    offset = (offset + range.slot_count) % ring_size;
  };
  if (!header.uses_overflow_ring()) {
    advance_ring(header.first_slot, header.capacity);
  } else if (header.old_ring_length > 0) {
    range.slot_count = std::min(range.slot_count, header.old_ring_length);
    advance_ring(header.first_slot, header.old_ring_size);
    header.old_ring_length -= range.slot_count;
  } else {
    advance_ring(header.overflow_offset, ListHeader::overflow_ring_size);
  }
  header.length -= range.slot_count;
  return range;
}

void shorten_list(OperationContext& context, std::string_view field, ListHeader& header,
                  std::uint32_t max_length) {
  std::string& name = context.name_buffer;
  while (header.length > max_length) {
    const SlotRange range = take_oldest_slots(header, header.length - max_length);
    if (range.slot_count == 1) {
      context.workspace.add_effect(*context.record,
                                   make_element_cell_name(name, field, range.first_slot), {});
    } else {
      context.workspace.add_effect(*context.record, name.assign(1, slot_range_tag).append(field),
                                   encode_to_string(range));
    }
  }
}

// Leaves a free slot for one element.
void set_capacity(OperationContext& context, ListHeader& header, std::uint32_t capacity) {
  shorten_list(context, context.operation->field, header, capacity - 1);
  if (header.length == 0) {
    header = {};
  } else if (!header.uses_overflow_ring() &&
             header.first_slot + header.length > std::min(header.capacity, capacity)) {
    COVER_BRANCH("U4_list_uses_overflow_ring");
    header.old_ring_size = header.capacity;
    header.old_ring_length = header.length;
  }
  header.capacity = capacity;
}

}  // namespace

void append_element(OperationContext& context) {
  if (is_collection(context.field_value)) [[unlikely]] {
    return push_element(context);
  }
  std::optional<ListHeader> header = read_header(context);
  if (!header) {
    return;
  }
  const Operation& operation = *context.operation;
  const auto capacity = static_cast<std::uint32_t>(operation.integer);
  if (header->capacity != capacity || header->uses_overflow_ring()) {
    set_capacity(context, *header, capacity);
  }
  const std::uint32_t slot = header->get_slot(header->length);
  if (header->length < capacity) {
    ++header->length;
  } else {
    header->first_slot = header->get_slot(1);
  }
  context.workspace.write_cell(*context.record,
                               make_element_cell_name(context.name_buffer, operation.field, slot),
                               bytes_value_tag, operation.value);
  write_header(context, *header);
  context.result.add_integer(header->length);
}

void trim_list(OperationContext& context) {
  if (is_collection(context.field_value)) {
    return trim_numbered_list(context);
  }
  const auto max_length = static_cast<std::uint32_t>(context.operation->integer);
  if (std::optional<ListHeader> header = read_header(context);
      header && header->length > max_length) {
    shorten_list(context, context.operation->field, *header, max_length);
    write_header(context, *header);
  } else {
    context.totals.has_ineffective_mutation = true;
  }
}

void read_list_tail(OperationContext& context) {
  if (context.field_value.starts_with(numbered_list_value_tag)) [[unlikely]] {
    read_numbered_elements(context, ResultItemKind::Element, context.operation->field,
                           decode_collection_header(context.field_value),
                           context.operation->integer);
  } else if (const std::optional<ListHeader> header = read_header(context)) {
    read_elements(context, ResultItemKind::Element, context.operation->field, *header,
                  context.operation->integer);
  }
}

// Whoever writes an element writes the header too, and the result already depends on that.
void read_elements(OperationContext& context, ResultItemKind kind, std::string_view field,
                   const ListHeader& header, std::int64_t max_count) {
  Workspace& workspace = context.workspace;
  std::uint32_t index = context.cursor.next_element_index.value_or(
      header.length - static_cast<std::uint32_t>(std::min<std::int64_t>(header.length, max_count)));
  while (index < header.length && !workspace.is_interrupted() && !context.result.has_failed()) {
    // The cache misses of a batch overlap.
    std::array<std::string_view, 32> values;
    std::size_t count = 0;
    for (; count < values.size() && index < header.length; ++count, ++index) {
      const std::string_view name =
          make_element_cell_name(context.name_buffer, field, header.get_slot(index));
      std::string_view& value = values[count];
      if (!workspace.peek_cell(*context.record, name, value,
                               readahead_cells_per_element * (header.length - index)) ||
          !workspace.reserve_work(cell_lookup_work +
                                  (name.size() + value.size()) / bytes_per_work_unit)) {
        break;
      }
      CHECK_INVARIANT(!value.empty(), "slot={} of list {} in key {} is absent",
                      header.get_slot(index), quote_bytes(field),
                      quote_bytes(context.record->get_key()));
      prefetch_line(value.data());
    }
    for (const std::string_view value : std::span(values).first(count)) {
      context.result.add_item(kind, value.substr(1));
    }
  }
  context.cursor.next_element_index =
      workspace.is_interrupted() ? std::optional(index) : std::nullopt;
}

bool read_ring_items(OperationContext& context, const ListHeader& header,
                     const RangeSelection& selection, std::uint64_t& read_count) {
  const RankRange ranks = selection.ranks;
  const bool is_ascending = selection.direction == Direction::Ascending;
  for (; read_count < ranks.get_size() && !context.result.has_failed(); ++read_count) {
    const std::uint32_t slot = header.get_slot(static_cast<std::uint32_t>(
        is_ascending ? ranks.begin + read_count : ranks.end - 1 - read_count));
    std::string_view value;
    if (!read_element_cell(
            context, make_element_cell_name(context.name_buffer, context.operation->field, slot),
            selection.direction, ranks.get_size() - read_count, value) ||
        !context.workspace.reserve_work(cell_lookup_work + value.size() / bytes_per_work_unit)) {
      return false;
    }
    context.result.add_item(ResultItemKind::Member, value);
  }
  return true;
}

void guess_element_cells(const Record& record, const Operation& operation,
                         std::vector<const Cell*>& elements) {
  constexpr std::uint32_t max_count = 16;
  const std::span<const Cell> cells =
      record.cells.get_first_chunk().subspan(record.find_deadline() != nullptr ? 1 : 0);
  const NamePrefix prefix(field_cell_tag, operation.field);
  const std::size_t header_index = !cells.empty() && cells.back().get_prefix() == prefix
                                       ? cells.size() - 1
                                       : find_prefix(cells, prefix);
  if (header_index == cells.size() || !is_list(cells[header_index].get_value())) {
    return;
  }
  const ListHeader header = decode_list_header(cells[header_index].get_value());
  const bool is_append = operation.kind == OperationKind::Append;
  const std::uint32_t end = header.length + (is_append ? 1 : 0);
  const auto count = static_cast<std::uint32_t>(
      std::min<std::int64_t>(is_append ? 1 : operation.integer, std::min(end, max_count)));
  for (std::uint32_t index = end - count; index < end; ++index) {
    if (const std::uint32_t slot = header.get_slot(index); slot < cells.size()) {
      elements.push_back(&cells[slot]);
    }
  }
}

void delete_elements(OperationContext& context, std::string_view field,
                     std::string_view cell_value) {
  if (is_list(cell_value)) {
    ListHeader header = decode_list_header(cell_value);
    shorten_list(context, field, header, 0);
  } else if (cell_value.starts_with(numbered_list_value_tag)) {
    ListHeader header = decode_collection_header(cell_value).ring;
    shorten_list(context, field, header, 0);
  }
}

}  // namespace tandemkv
