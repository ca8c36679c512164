#include "data/deadlines.h"

#include <algorithm>

#include "common/instrumentation.h"
#include "data/fields.h"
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

bool has_deadline_until(const PendingVersions& versions, std::span<Record* const> records,
                        std::int64_t time_ms) {
  return std::ranges::any_of(records, [&](const Record* record) {
    const std::optional<std::int64_t> deadline = find_assigned_deadline(versions, *record);
    return deadline && *deadline <= time_ms;
  });
}

std::optional<std::int64_t> read_deadline(OperationContext& context) {
  if (context.has_stale_deadline) [[unlikely]] {
    return std::nullopt;
  }
  context.totals.depends_on_time |= context.totals.has_set_time_to_live;
  std::string_view value;
  CHECK_INVARIANT(context.workspace.read_cell(*context.record, deadline_cell_name, value),
                  "the deadline of key {} is not loaded", quote_bytes(context.operation->key));
  const std::optional<std::int64_t> deadline_ms = parse_deadline(value);
  const std::optional<std::int64_t> time_to_live_ms =
      find_unassigned_time_to_live(context.operation->key, deadline_ms);
  context.totals.depends_on_time |= time_to_live_ms.has_value();
  return time_to_live_ms ? make_assigned_deadline(context.time_ms, *time_to_live_ms) : deadline_ms;
}

std::optional<std::int64_t> read_time_to_live(OperationContext& context) {
  const std::optional<std::int64_t> deadline_ms = read_deadline(context);
  if (!deadline_ms) {
    return std::nullopt;
  }
  context.totals.depends_on_time = true;
  return std::max<std::int64_t>(*deadline_ms - context.time_ms, 0);
}

void write_deadline(OperationContext& context, std::int64_t deadline_ms) {
  make_field_cell_name(context.field_cell_name, "");
  if (deadline_ms == 0) {
    context.workspace.delete_cell(*context.record, deadline_cell_name);
  } else if (has_prefix(context)) {
    context.workspace.write_cell(*context.record, deadline_cell_name, bytes_value_tag,
                                 std::to_string(deadline_ms));
  } else if (!context.workspace.is_interrupted()) {
    context.totals.has_ineffective_mutation = true;
  }
}

void write_time_to_live(OperationContext& context) {
  if (!needs_cluster_time(*context.operation)) {
    write_deadline(context, make_unassigned_deadline(context.operation->integer));
    return;
  }
  context.totals.has_set_time_to_live = true;
  // Conditions take INT64_MAX for the absence of a deadline.
  write_deadline(context, context.time_ms + std::min(context.operation->integer,
                                                     INT64_MAX - 1 - context.time_ms));
}

}  // namespace tandemkv
