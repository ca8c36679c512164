#include "data/record_deletion.h"

#include "data/effects.h"
#include "data/lists.h"

namespace tandemkv {
namespace {

// A long name also costs its copies in the log and in each replica's cache.
std::size_t get_deletion_work(const Cell& cell) {
  return cell_write_work + cell.get_name().size() / 32 * 8;
}

void add_removal_deadline(Workspace& workspace, Record& record) {
  workspace.add_effect(record, deadline_cell_name,
                       bytes_value_tag + std::to_string(removal_deadline));
}

// Returns false if the scan ends here.
bool delete_shared_field(OperationContext& context, const Cell& cell, std::size_t max_field_count,
                         bool has_limit) {
  Workspace& workspace = context.workspace;
  RequestTotals& totals = context.totals;
  const bool needs_deletion = workspace.needs_deletion(cell);
  const bool is_deleted = needs_deletion && totals.deleted_field_count < max_field_count;
  if (!workspace.reserve_work(is_deleted ? cell_lookup_work : 1)) {
    return false;
  }
  const std::string_view value = workspace.get_shared_value(cell);
  // The items and nodes of collections follow the fields.
  const bool is_field = cell.get_name().starts_with(field_cell_tag);
  if (is_deleted) {
    totals.deleted_field_count += get_deletion_work(cell) / cell_write_work;
    if (is_field) {
      delete_elements(context, cell.get_name().substr(1), value);
    }
    workspace.add_effect(*context.record, cell.get_name(), {});
  }
  context.cursor.has_undeleted_field |= needs_deletion && !is_deleted;
  if (!has_limit || !is_field) {
    return !context.cursor.has_undeleted_field;
  }
  totals.replaced_cell_count +=
      (value.empty() ? 0 : 1) + (is_list(value) ? decode_list_header(value).length : 0);
  if (totals.replaced_cell_count > context.limits->replaced_cell_count) {
    context.fail_at_size_limit(
        fmt::format("deleting key {} exceeds the limit of {} fields and list elements "
                    "for a request that uses it again; delete it in a request of its own",
                    quote_bytes(context.operation->key), context.limits->replaced_cell_count));
  }
  return !context.result.has_failed();
}

}  // namespace

void delete_record(OperationContext& context, std::size_t max_field_count, bool is_used_again) {
  Workspace& workspace = context.workspace;
  Record& record = *context.record;
  if (!workspace.is_cleared(record)) {
    if (context.cursor.next_name.empty()) {
      context.cursor.next_name = field_cell_tag;
    }
    workspace.scan_shared_cells(record, "", context.cursor.next_name, [&](const Cell& cell) {
      return delete_shared_field(context, cell, max_field_count,
                                 is_used_again && !context.is_replay);
    });
    if (workspace.is_interrupted()) {
      return;
    }
    // The cell is absent. The effect tells describe_effects that the whole record is deleted.
    workspace.add_effect(record, replacement_cell_name, {});
    if (context.cursor.has_undeleted_field) {
      context.totals.has_reached_size_limit = true;
      add_removal_deadline(workspace, record);
    } else {
      workspace.add_effect(record, deadline_cell_name, {});
    }
  } else {  // Only the request's own cells are left.
    workspace.add_effect(record, replacement_cell_name, {});
    workspace.add_effect(record, deadline_cell_name, {});
  }
  context.nodes.discard_nodes(record);
  workspace.clear_record(record, context.cursor.has_undeleted_field);
}

void run_expiry_step(Workspace& workspace, Record& record, std::size_t max_cell_count,
                     std::string& next_name) {
  workspace.begin_slice({max_cell_count * cell_write_work});
  std::string_view replacement;
  if (!workspace.peek_cell(record, replacement_cell_name, replacement)) {
    return;
  }
  workspace.scan_shared_cells(record, "", next_name, [&](const Cell& cell) {
    if (cell.get_name() <= replacement_cell_name) {
      return true;
    }
    if (!workspace.needs_deletion(cell)) {
      return workspace.reserve_work(1);
    }
    if (workspace.reserve_work(get_deletion_work(cell))) {
      workspace.add_effect(record, cell.get_name(), {});
    }
    return !workspace.is_interrupted();
  });
  if (!workspace.is_interrupted()) {
    workspace.add_effect(record, deadline_cell_name, {});
    if (!replacement.empty()) {
      workspace.add_effect(record, replacement_cell_name, {});
      visit_effects(replacement, [&](const Effect& effect, bool /*is_new_record*/) {
        workspace.add_effect(record, effect.cell_name, effect.value);
      });
    }
  } else if (workspace.get_slice_end() == SliceEnd::WorkLimit || !workspace.get_effects().empty()) {
    add_removal_deadline(workspace, record);
  }
}

}  // namespace tandemkv
