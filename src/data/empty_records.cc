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

// It needs no dependency: a write that fills or empties a record with a deadline deletes that.
bool search_shared_field(OperationContext& context) {
  Workspace& workspace = context.workspace;
  FieldSearch& search = context.field_search;
  bool is_empty = true;
  workspace.scan_shared_cells(*context.record, field_cell_prefix, search.next_name,
                              [&](const Cell& cell) {
                                is_empty = workspace.get_shared_value(cell).empty();
                                return is_empty && workspace.reserve_work(1);
                              });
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
