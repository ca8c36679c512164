#include "data/fields.h"

#include "data/lists.h"

namespace tandemkv {
namespace {

// Deleted fields stay in the cache until a checkpoint, and prefix operations pass over them.
constexpr std::size_t max_absent_field_count = 8 * max_scanned_field_count;

// Calls visit_field(field, cell value) for each field with the prefix until it returns false.
// visit_field reserves the work. A field whose visit is interrupted is visited again.
void scan_fields(OperationContext& context, bool needs_values, const auto& visit_field) {
  RequestTotals& totals = context.totals;
  Workspace& workspace = context.workspace;
  // Tested between operations, so that a single one never fails because of deleted fields.
  if (context.cursor.next_name.empty() && totals.absent_field_count > max_absent_field_count &&
      !context.is_replay) {
    context.fail_at_size_limit(
        fmt::format("the request exceeds the limit of {} recently deleted fields that "
                    "its prefix operations visit; split it",
                    max_absent_field_count));
    return;
  }
  const auto visit_cell = [&](std::string_view name, std::string_view value) {
    if (value.empty()) {
      totals.absent_field_count += workspace.reserve_work(1) ? 1 : 0;
      return !workspace.is_interrupted();
    }
    if (totals.scanned_field_count >= max_scanned_field_count && !context.is_replay) {
      context.fail_at_size_limit(fmt::format(
          "prefix {} of key {} exceeds the limit of {} fields per request; use longer prefixes",
          quote_bytes(context.field_cell_name.substr(1)), quote_bytes(context.operation->key),
          max_scanned_field_count));
      return false;
    }
    const bool should_continue = visit_field(name.substr(1), value);
    totals.scanned_field_count += workspace.is_interrupted() ? 0 : 1;
    return should_continue && !workspace.is_interrupted();
  };
  workspace.scan_cells(*context.record, context.field_cell_name, context.cursor.next_name,
                       needs_values, visit_cell);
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

}  // namespace

// A write that replaces a list stays blind: no client can observe the removal of the elements.
void set_field(OperationContext& context) {
  delete_elements(context, context.operation->field, context.field_value);
  context.workspace.write_cell(*context.record, context.field_cell_name, bytes_value_tag,
                               context.operation->value);
}

void delete_field(OperationContext& context) {
  delete_elements(context, context.operation->field, context.field_value);
  context.workspace.delete_cell(*context.record, context.field_cell_name);
}

void increment_field(OperationContext& context) {
  std::int64_t sum = 0;
  if (__builtin_add_overflow(read_integer(context).value_or(0), context.operation->integer, &sum)) {
    context.fail_field("would overflow");
  }
  const fmt::format_int text(sum);
  context.workspace.write_cell(*context.record, context.field_cell_name, bytes_value_tag,
                               {text.data(), text.size()});
  context.result.add_integer(sum);
}

void read_field(OperationContext& context) {
  if (const std::string_view value = context.field_value; is_list(value)) {
    read_elements(context, ResultItemKind::Element, context.operation->field,
                  decode_list_header(value));
  } else if (value.size() > value_part_bytes) [[unlikely]] {
    read_value_in_parts(context, value.substr(1));
  } else if (!value.empty()) {
    context.result.add_item(ResultItemKind::Value, value.substr(1));
  }
}

void read_prefix(OperationContext& context) {
  scan_fields(context, /*needs_values=*/true, [&](std::string_view field, std::string_view value) {
    if (!context.cursor.next_element_index) {
      if (!context.workspace.reserve_work(2 +
                                          (field.size() + value.size()) / bytes_per_work_unit)) {
        return false;
      }
      context.result.add_item(
          is_list(value) ? ResultItemKind::ListField : ResultItemKind::BytesField,
          is_list(value) ? "" : value.substr(1), field);
    }
    if (is_list(value)) {
      read_elements(context, ResultItemKind::FieldElement, field, decode_list_header(value));
    }
    return !context.result.has_failed();
  });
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
  return is_list(value) ? decode_list_header(value).length : std::ssize(value) - 1;
}

std::optional<std::int64_t> read_integer(OperationContext& context) {
  const std::string_view value = context.field_value;
  if (value.empty()) {
    return 0;
  }
  const auto integer = is_list(value) ? std::nullopt : parse_integer(value.substr(1));
  if (!integer) {
    context.fail_field("is not an integer");
  }
  return integer;
}

}  // namespace tandemkv
