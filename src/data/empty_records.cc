#include "data/empty_records.h"

#include <algorithm>

#include "common/instrumentation.h"
#include "data/footprint.h"

namespace tandemkv {
namespace {

constexpr std::string_view field_cell_prefix(&field_cell_tag, 1);

// As the request's next operation sees it.
bool has_deadline(Workspace& workspace, Record& record) {
  std::string_view value;
  return workspace.peek_cell(record, deadline_cell_name, value) && !value.empty();
}

// Deleted fields stay in the cache until a checkpoint, and a search in order passes over them all.
// Any field ends the search, so this tries a few cells at both ends and beside the operation's
// field. Returns the cell of a field that the request has not written, or null.
const Cell* probe_fields(const OperationContext& context, const Record& record) {
  constexpr int max_probe_count = 8;
  constexpr char field_cell_end = field_cell_tag + 1;
  const Workspace& workspace = context.workspace;
  const Cell* present_cell = nullptr;
  int probe_count = 0;
  const auto probe_cell = [&](const Cell& cell) {
    if (present_cell != nullptr || !cell.get_name().starts_with(field_cell_tag)) {
      return false;
    }
    if (!workspace.get_shared_value(cell).empty() &&
        !workspace.has_own_value(record, cell.get_name())) {
      present_cell = &cell;
    }
    return present_cell == nullptr && ++probe_count < max_probe_count;
  };
  for (const std::string_view name : {field_cell_prefix, std::string_view(&field_cell_end, 1),
                                      std::string_view(context.field_cell_name)}) {
    probe_count = 0;
    record.cells.visit_cells(name, probe_cell);
    if (present_cell != nullptr) {
      break;
    }
    probe_count = 0;
    const Cell* cell = record.cells.find_previous_cell(name);
    while (cell != nullptr && probe_cell(*cell)) {
      cell = record.cells.find_previous_cell(cell->get_name());
    }
  }
  return present_cell;
}

// It needs no dependency: a write that fills or empties a record with a deadline deletes that.
bool search_shared_field(OperationContext& context) {
  Workspace& workspace = context.workspace;
  FieldSearch& search = context.field_search;
  bool is_empty = probe_fields(context, *context.record) == nullptr;
  if (is_empty) {
    workspace.scan_shared_cells(*context.record, field_cell_prefix, search.next_name,
                                [&](const Cell& cell) {
                                  is_empty = workspace.get_shared_value(cell).empty();
                                  return is_empty && workspace.reserve_work(1);
                                });
  }
  if (workspace.is_interrupted()) {
    return false;
  }
  search.next_name.clear();
  search.last_record = context.record;
  search.is_last_record_empty = is_empty;
  return true;
}

}  // namespace

bool handle_stale_deadline(OperationContext& context) {
  const Operation& operation = *context.operation;
  Workspace& workspace = context.workspace;
  Record& record = *context.record;
  const bool uses_deadline = operation.is_mutation() ? operation.kind != OperationKind::DeleteRecord
                                                     : reads_deadline(operation);
  if (!uses_deadline || !context.field_value.empty() ||
      workspace.has_own_value(record, deadline_cell_name) || !has_deadline(workspace, record)) {
    return true;
  }
  if (context.field_search.last_record != &record && !search_shared_field(context)) {
    return false;
  }
  if (context.field_search.is_last_record_empty) [[unlikely]] {
    COVER_BRANCH("X10_stale_deadline");
    context.has_stale_deadline = true;
    if (operation.is_mutation()) {
      workspace.delete_cell(record, deadline_cell_name);
    }
  }
  return true;
}

void delete_field_cell(OperationContext& context) {
  std::vector<Record*>& records = context.field_search.reduced_records;
  if (has_deadline(context.workspace, *context.record)) {
    context.workspace.keep_own_writes();
    if (std::ranges::find(records, context.record) == records.end()) {
      records.push_back(context.record);
    }
  }
  context.workspace.delete_cell(*context.record, context.field_cell_name);
}

bool delete_deadlines_of_empty_records(OperationContext& context) {
  Workspace& workspace = context.workspace;
  FieldSearch& search = context.field_search;
  for (; !search.reduced_records.empty(); search.reduced_records.pop_back()) {
    Record& record = *search.reduced_records.back();
    if (const Cell* const cell = probe_fields(context, record)) {
      workspace.add_dependency(cell);
      search.next_name.clear();
      continue;
    }
    bool is_empty = true;
    workspace.scan_cells(record, field_cell_prefix, search.next_name, /*needs_values=*/false,
                         [&](std::string_view /*name*/, std::string_view value) {
                           is_empty = value.empty();
                           return is_empty && workspace.reserve_work(1);
                         });
    if (workspace.is_interrupted()) {
      return false;
    }
    search.next_name.clear();
    if (is_empty && has_deadline(workspace, record)) {
      COVER_BRANCH("X10_deadline_deleted");
      workspace.delete_cell(record, deadline_cell_name);
    }
  }
  return true;
}

}  // namespace tandemkv
