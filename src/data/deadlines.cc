#include "data/deadlines.h"

#include <algorithm>

#include "data/fields.h"

namespace tandemkv {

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
