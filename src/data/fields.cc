#include "data/fields.h"

#include "data/collection.h"
#include "data/empty_records.h"
#include "data/lists.h"
#include "data/numbered_lists.h"
#include "store/store_keys.h"
#include "wire/names_only_mode.h"

namespace tandemkv {
namespace {

// Tested between operations, so that a single one never fails because of deleted fields.
bool check_absent_fields(OperationContext& context) {
  if (context.totals.absent_field_count <= context.limits->absent_field_count ||
      context.is_replay) {
    return true;
  }
  context.fail_at_size_limit(
      fmt::format("the request exceeds the limit of {} recently deleted fields that "
                  "its prefix operations visit; split it",
                  context.limits->absent_field_count));
  return false;
}

// Returns false if the scan ends or is interrupted at this cell.
bool visit_field_cell(OperationContext& context, std::string_view name, std::string_view value,
                      const auto& visit_field) {
  RequestTotals& totals = context.totals;
  Workspace& workspace = context.workspace;
  if (value.empty()) {
    totals.absent_field_count += workspace.reserve_work(1) ? 1 : 0;
    return !workspace.is_interrupted();
  }
  if (totals.scanned_field_count >= context.limits->scanned_field_count) {
    context.fail_at_size_limit(fmt::format(
        "prefix {} of key {} exceeds the limit of {} fields per request; use longer prefixes",
        quote_bytes(context.field_cell_name.substr(1)), quote_bytes(context.operation->key),
        context.limits->scanned_field_count));
    return false;
  }
  const bool should_continue = visit_field(name.substr(1), value);
  totals.scanned_field_count += workspace.is_interrupted() ? 0 : 1;
  return should_continue && !workspace.is_interrupted();
}

// Calls visit_field(field, cell value) for each field with the prefix until it returns false.
// visit_field reserves the work. A field whose visit is interrupted is visited again.
void scan_fields(OperationContext& context, bool needs_values, const auto& visit_field) {
  if (context.cursor.next_name.empty() && !check_absent_fields(context)) {
    return;
  }
  context.workspace.scan_cells(*context.record, context.field_cell_name, context.cursor.next_name,
                               needs_values, [&](std::string_view name, std::string_view value) {
                                 return visit_field_cell(context, name, value, visit_field);
                               });
}

// The same from before cursor.next_name down to first_name. A large value may be only its tag.
void scan_fields_descending(OperationContext& context, std::string_view first_name,
                            const auto& visit_field) {
  Workspace& workspace = context.workspace;
  Record& record = *context.record;
  context.totals.has_descending_scan = true;
  std::string& end_name = context.cursor.next_name;
  for (std::string_view name;
       workspace.find_previous_name(record, first_name, end_name, name) && !name.empty();
       end_name = name) {
    workspace.record_work(cell_lookup_work);
    workspace.add_dependency(record.cells.find_cell(name));
    if (std::string_view value; !workspace.peek_cell(record, name, value) ||
                                !visit_field_cell(context, name, value, visit_field)) {
      return;
    }
  }
}

KeyRange select_cell_names(std::string_view prefix, const Range& range) {
  KeyRange names = get_prefix_range(std::string(prefix));
  const auto make_name = [](std::string_view field, bool is_after) {
    return (field_cell_tag + std::string(field)).append(is_after ? 1 : 0, '\0');
  };
  if (range.minimum) {
    names.begin =
        std::max(names.begin, make_name(range.minimum->name, range.minimum->is_exclusive));
  }
  if (range.maximum) {
    names.end = std::min(names.end, make_name(range.maximum->name, !range.maximum->is_exclusive));
  }
  if (!range.cursor.empty() && range.direction == Direction::Ascending) {
    names.begin = std::max(names.begin, make_name(range.cursor.substr(1), /*is_after=*/true));
  } else if (!range.cursor.empty()) {
    names.end = std::min(names.end, make_name(range.cursor.substr(1), /*is_after=*/false));
  }
  return names;
}

// Adds a field to the result of a prefix or a field range. Returns false if the scan ends here.
[[gnu::always_inline]] inline bool add_field(OperationContext& context, std::string_view field,
                                             std::string_view value) {
  if (!context.cursor.next_element_index) {
    if (!context.workspace.reserve_work(2 + (field.size() + value.size()) / bytes_per_work_unit)) {
      return false;
    }
    if (value.front() == bytes_value_tag) [[likely]] {
      context.result.add_item(ResultItemKind::BytesField, value.substr(1), field);
    } else if (get_field_type(value) == FieldType::List) {
      context.result.add_item(ResultItemKind::ListField, {}, field);
    } else {
      context.result.add_item(value.front() == set_value_tag ? ResultItemKind::SetField
                                                             : ResultItemKind::SortedSetField,
                              std::to_string(decode_collection_header(value).item_count), field);
    }
  }
  if (is_list(value)) {
    read_elements(context, ResultItemKind::FieldElement, field, decode_list_header(value));
  } else if (value.front() == numbered_list_value_tag) {
    read_numbered_elements(context, ResultItemKind::FieldElement, field,
                           decode_collection_header(value));
  }
  return !context.result.has_failed();
}

// Deletes the elements or members of the operation's field. Returns false unless that is complete.
bool clear_field(OperationContext& context) {
  if (is_list(context.field_value)) [[unlikely]] {
    delete_elements(context, context.operation->field, context.field_value);
  }
  return !is_collection(context.field_value) || clear_collection(context);
}

void read_value_in_parts(OperationContext& context, std::string_view value) {
  for (std::size_t& offset = context.cursor.copied_bytes; offset < value.size();) {
    const std::string_view part = value.substr(offset, value_part_bytes);
    if (!context.workspace.reserve_work(part.size() / bytes_per_work_unit)) {
      return;
    }
    if (offset == 0) {
      context.result.begin_value(value.size());
    }
    if (context.result.has_failed()) {
      return;
    }
    context.result.append_part(part);
    offset += part.size();
  }
}

std::int64_t write_sum(OperationContext& context) {
  std::int64_t sum = 0;
  if (__builtin_add_overflow(read_integer(context).value_or(0), context.operation->integer, &sum)) {
    context.fail_field("would overflow");
  }
  const fmt::format_int text(sum);
  context.workspace.write_cell(*context.record, context.field_cell_name, bytes_value_tag,
                               {text.data(), text.size()});
  return sum;
}

}  // namespace

// A write that replaces a list stays blind: no client can observe the removal of the elements.
void set_field(OperationContext& context) {
  if (clear_field(context)) {
    context.workspace.write_cell(*context.record, context.field_cell_name, bytes_value_tag,
                                 context.operation->value);
  }
}

void delete_field(OperationContext& context) {
  if (clear_field(context)) {
    delete_field_cell(context);
  }
}

void increment_field(OperationContext& context) { context.result.add_integer(write_sum(context)); }

// T11. Other mutations of the field have waited for the pending additions, but this one has not.
void add_to_field(OperationContext& context) {
  const Operation& operation = *context.operation;
  const absl::int128 sum = absl::int128(read_integer(context).value_or(0)) + operation.integer;
  if (context.pending_additions != nullptr && !context.result.has_failed() &&
      context.pending_additions->may_overflow(operation, sum)) {
    context.totals.awaits_additions = true;
    context.result.fail_request(ErrorCode::Conflict, {});
  }
  write_sum(context);
  append_addition(context.additions, operation);
}

void read_field(OperationContext& context) {
  if (const std::string_view value = context.field_value; is_list(value)) {
    read_elements(context, ResultItemKind::Element, context.operation->field,
                  decode_list_header(value));
  } else if (is_collection(value)) [[unlikely]] {
    if (std::optional<Collection> collection = open_collection(context)) {
      collection->read_items({0, collection->get_size()}, Direction::Ascending,
                             context.cursor.collection->visited_count, ResultItemKind::Element);
    }
  } else if (value.size() > value_part_bytes) [[unlikely]] {
    read_value_in_parts(context, value.substr(1));
  } else if (!value.empty()) {
    context.result.add_item(ResultItemKind::Value, value.substr(1));
  }
}

[[gnu::flatten]] void read_prefix(OperationContext& context) {
  const bool needs_values = context.operation->integer != names_only_mode;
  scan_fields(context, needs_values, [&](std::string_view field, std::string_view value) {
    return add_field(context, field, needs_values ? value : std::string_view(&bytes_value_tag, 1));
  });
}

void read_field_range(OperationContext& context) {
  const Range range = decode_range(context.operation->value).value();
  const KeyRange names = select_cell_names(context.field_cell_name, range);
  if (names.begin >= names.end || range.limit == 0) {
    return;
  }
  OperationCursor& cursor = context.cursor;
  const auto visit_field = [&](std::string_view field, std::string_view value) {
    const std::string name = field_cell_tag + std::string(field);
    if (name >= names.end) {
      return false;
    }
    if (cursor.field_count < range.offset) {
      cursor.field_count += context.workspace.reserve_work(1) ? 1 : 0;
      return true;
    }
    if (cursor.field_count - range.offset == range.limit) {
      context.result.add_item(ResultItemKind::Value, cursor_tag + cursor.last_field);
      return false;
    }
    if (!context.workspace.read_cell(*context.record, name, value) ||
        !add_field(context, field, value) || context.workspace.is_interrupted()) {
      return false;
    }
    cursor.last_field = field;
    ++cursor.field_count;
    return true;
  };
  const bool is_ascending = range.direction == Direction::Ascending;
  if (cursor.next_name.empty()) {
    if (!check_absent_fields(context)) {
      return;
    }
    cursor.next_name = is_ascending ? names.begin : names.end;
  }
  if (is_ascending) {
    scan_fields(context, /*needs_values=*/false, visit_field);
  } else {
    scan_fields_descending(context, names.begin, visit_field);
  }
}

void count_prefix(OperationContext& context) {
  scan_fields(context, /*needs_values=*/false, [&](std::string_view, std::string_view) {
    context.cursor.field_count += context.workspace.reserve_work(1) ? 1 : 0;
    return true;
  });
  if (!context.workspace.is_interrupted()) {
    context.result.add_integer(context.cursor.field_count);
  }
}

bool has_prefix(OperationContext& context) {
  bool is_found = false;
  scan_fields(context, /*needs_values=*/false, [&](std::string_view, std::string_view) {
    is_found = true;
    return false;
  });
  return is_found;
}

std::optional<std::int64_t> read_size(const OperationContext& context) {
  const std::string_view value = context.field_value;
  if (value.empty()) {
    return std::nullopt;
  }
  if (is_collection(value)) {
    return static_cast<std::int64_t>(decode_collection_header(value).item_count);
  }
  return is_list(value) ? decode_list_header(value).length : std::ssize(value) - 1;
}

std::optional<std::int64_t> read_integer(OperationContext& context) {
  const std::string_view value = context.field_value;
  if (value.empty()) {
    return 0;
  }
  const auto integer =
      value.front() == bytes_value_tag ? parse_integer(value.substr(1)) : std::nullopt;
  if (!integer) {
    context.fail_field("is not an integer");
  }
  return integer;
}

}  // namespace tandemkv
