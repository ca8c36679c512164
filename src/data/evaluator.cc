#include "data/evaluator.h"

#include <algorithm>

#include "data/deadlines.h"
#include "data/empty_records.h"
#include "data/fields.h"
#include "data/item_ranges.h"
#include "data/lists.h"
#include "data/numbered_lists.h"
#include "data/record_deletion.h"
#include "data/sets.h"
#include "wire/idempotency_record.h"
#include "wire/names_only_mode.h"

namespace tandemkv {
namespace {

bool scans_only_names(const Operation& operation) {
  using enum OperationKind;
  return operation.kind == DeleteRecord || operation.kind == CountPrefix ||
         operation.kind == RequirePrefix || operation.kind == RequireNoPrefix ||
         (operation.kind == GetPrefix && operation.integer == names_only_mode);
}

}  // namespace

void Evaluator::begin_request(const EvaluationInput& input, const PendingVersions& versions,
                              std::size_t max_deleted_field_count) {
  input_ = input;
  max_deleted_field_count_ = max_deleted_field_count;
  operation_index_ = 0;
  has_operation_started_ = false;
  skip_end_ = 0;
  savepoint_.reset();
  context_.workspace.begin_request(versions, input.point);
  context_.result.begin_request();
  context_.totals = {};
  context_.field_search.reset_state();
  context_.limits = input.limits;
  context_.time_ms = std::max(input.time_ms, removal_deadline);
  context_.is_replay = input.is_replay;
  context_.pending_additions = input.pending_additions;
  context_.additions.clear_contents();
  if (!context_.nodes.is_empty()) [[unlikely]] {
    context_.nodes.discard_nodes();
  }
  for (const Record* record : input.records) {
    context_.workspace.add_dependency(record->find_deadline());
  }
}

SliceEnd Evaluator::run_slice(WorkLimit limit) {
  Workspace& workspace = context_.workspace;
  workspace.begin_slice(limit);
  for (; operation_index_ < input_.operations.size() && !context_.result.has_failed();
       ++operation_index_) {
    context_.result.set_operation_index(operation_index_);
    if (operation_index_ < skip_end_) {
      context_.result.add_item(ResultItemKind::Skipped);
      continue;
    }
    if (operation_index_ + 1 == input_.operations.size() &&
        context_.field_search.reduced_records.empty()) {
      workspace.skip_own_writes();
    }
    if (open_operation(operation_index_) && start_operation()) {
      run_operation();
    }
    if (workspace.is_interrupted() && !context_.result.has_failed()) {
      return workspace.get_slice_end();
    }
    has_operation_started_ = false;
    if (workspace.take_large_read() && context_.record->large_read_count < UINT8_MAX) {
      ++context_.record->large_read_count;
    }
  }
  if (!context_.field_search.reduced_records.empty() && !context_.result.has_failed() &&
      !delete_deadlines_of_empty_records(context_)) [[unlikely]] {
    return workspace.get_slice_end();
  }
  if (!context_.nodes.is_empty() && !context_.result.has_failed() &&
      !context_.nodes.flush_nodes(workspace)) [[unlikely]] {
    return workspace.get_slice_end();
  }
  if (is_preview(input_.operations)) [[unlikely]] {
    workspace.truncate_effects(0);
  } else if (savepoint_) [[unlikely]] {
    store_outcome(*savepoint_);
  } else if (context_.result.has_failed()) {
    workspace.truncate_effects(0);
  }
  workspace.end_request();
  return SliceEnd::Complete;
}

Evaluation Evaluator::get_evaluation() const {
  const RequestTotals& totals = context_.totals;
  if (totals.awaits_additions) [[unlikely]] {
    return {
        .outcome = ErrorCode::Conflict, .has_ineffective_mutation = true, .awaits_additions = true};
  }
  return {context_.result.get_outcome(),
          context_.result.get_items(),
          context_.workspace.get_effects(),
          context_.workspace.get_last_write_index(),
          totals.has_ineffective_mutation || context_.result.has_failed(),
          totals.has_reached_size_limit,
          totals.depends_on_time,
          /*result_buffer=*/nullptr,
          context_.additions.get_view(),
          /*awaits_additions=*/false,
          totals.exceeds_outcome_limit};
}

std::vector<CellLoad> Evaluator::list_missing_cells() {
  constexpr std::size_t max_lookahead_count = 16;
  std::vector<CellLoad> loads = context_.workspace.get_added_loads();
  loads.push_back(context_.workspace.get_missing_cells());
  loads.back().needs_large_values &= !scans_only_names(*context_.operation);
  const std::size_t end =
      std::min(input_.operations.size(), operation_index_ + max_lookahead_count);
  for (std::uint32_t index = operation_index_ + 1; index < end; ++index) {
    if (!open_operation(index)) {
      loads.push_back(context_.workspace.get_missing_cells());
    }
  }
  return loads;
}

bool Evaluator::open_operation(std::uint32_t index) {
  using enum OperationTraits::Footprint;
  const Operation& operation = *(context_.operation = &input_.operations[index]);
  Record& record = *(context_.record = input_.records[index]);
  const OperationTraits traits = get_traits(operation.kind);
  const std::string_view name = make_field_cell_name(context_.field_cell_name, operation.field);
  context_.field_value = {};
  if (traits.footprint != Field) {
    return true;
  }
  return traits.has_flag(OperationTraits::Blind)
             ? context_.workspace.peek_field(record, name, context_.field_value)
             : context_.workspace.read_cell(record, name, context_.field_value);
}

// Scans and the reads of list elements reserve more as they proceed.
bool Evaluator::start_operation() {
  if (!has_operation_started_) {
    context_.has_stale_deadline = false;
    if (context_.record->find_deadline() != nullptr && !handle_stale_deadline(context_)) {
      return false;
    }
    const Operation& operation = *context_.operation;
    const std::size_t byte_count =
        operation.field.size() + operation.value.size() +
        (operation.kind == OperationKind::Get && context_.field_value.size() <= value_part_bytes
             ? context_.field_value.size()
             : 0);
    context_.cursor.reset_position();
    has_operation_started_ = context_.workspace.reserve_work(
        cell_lookup_work + (operation.is_mutation() ? cell_write_work : 0) +
        byte_count / bytes_per_work_unit);
  }
  return has_operation_started_;
}

void Evaluator::run_operation() {
  using enum OperationKind;
  const std::int64_t integer = context_.operation->integer;
  const std::string_view value = context_.field_value;
  switch (context_.operation->kind) {
    case RequireExists:
      return apply_condition(!value.empty());
    case RequireAbsent:
      return apply_condition(value.empty());
    case RequireEqual:
      return apply_condition(value.starts_with(bytes_value_tag) &&
                             value.substr(1) == context_.operation->value);
    case RequireAtLeast:
      return apply_condition(read_integer(context_) >= integer);
    case RequireAtMost:
      return apply_condition(read_integer(context_) <= integer);
    case RequirePrefix:
      return apply_condition(has_prefix(context_));
    case RequireNoPrefix:
      return apply_condition(!has_prefix(context_));
    case RequireExpiryAtLeast:
      return apply_condition(read_deadline(context_).value_or(INT64_MAX) >= integer);
    case RequireExpiryAtMost:
      return apply_condition(read_deadline(context_).value_or(INT64_MAX) <= integer);
    case RequireSizeAtMost:
      return apply_condition(read_size(context_).value_or(0) <= integer);
    case RequireTimeToLiveAtLeast:
      return apply_condition(read_time_to_live(context_).value_or(INT64_MAX) >= integer);
    case RequireTimeToLiveAtMost:
      return apply_condition(read_time_to_live(context_).value_or(INT64_MAX) <= integer);
    case RequireUnclaimed:
      if (!value.empty()) {
        context_.result.fail_request(ErrorCode::Duplicate, value.substr(1));
      }
      return;
    case GetVersion:
    case GetKeyPrefixVersion:
      return context_.result.add_item(ResultItemKind::Value, read_version());
    case RequireVersion:
    case RequireKeyPrefixVersion:
      return apply_condition(read_version() == context_.operation->value);
    case Preview:
      context_.totals.has_ineffective_mutation = true;
      return;
    case Set:
      return set_field(context_);
    case DeleteField:
      return delete_field(context_);
    case Increment:
      return increment_field(context_);
    case AddToField:
      return add_to_field(context_);
    case Append:
      return append_element(context_);
    case DeleteRecord:
      return delete_record(context_, max_deleted_field_count_, is_record_used_again());
    case ExpireAt:
      return write_deadline(context_, integer);
    case ExpireAfter:
      return write_time_to_live(context_);
    case TrimList:
      return trim_list(context_);
    case StoreOutcome:
      if (context_.nodes.flush_nodes(context_.workspace)) {
        savepoint_ = {operation_index_, context_.workspace.get_effects().size()};
      }
      return;
    case Get:
      return read_field(context_);
    case GetPrefix:
      return read_prefix(context_);
    case GetListTail:
      return read_list_tail(context_);
    case GetSize:
      return context_.result.add_integer(read_size(context_));
    case CountPrefix:
      return count_prefix(context_);
    case ScanKeys:  // A leader evaluates the operations of its KeyPage instead.
      return context_.result.fail_request(ErrorCode::InvalidArgument, "a key scan must be a read");
    case GetExpiry:
      return context_.result.add_integer(read_deadline(context_));
    case GetTimeToLive:
      return context_.result.add_integer(read_time_to_live(context_));
    case RequireType:
      return apply_condition(value.empty() ||
                             get_field_type(value) == static_cast<FieldType>(integer));
    case RequireMember:
      return apply_condition(has_member(context_));
    case RequireNoMember:
      return apply_condition(!has_member(context_));
    case AddMember:
      return add_member(context_);
    case SetScore:
      return set_score(context_);
    case RemoveMember:
      return remove_member(context_);
    case PushFront:
    case PushBack:
      return push_element(context_);
    case PushElements:
      return push_elements(context_);
    case SetElement:
      return set_element(context_);
    case RemoveElements:
      return remove_elements(context_);
    case SetNextSequenceNumber:
      return set_next_sequence_number(context_);
    case RemoveRange:
      return remove_range(context_, /*returns_items=*/false);
    case PopRange:
      return remove_range(context_, /*returns_items=*/true);
    case KeepRange:
      return keep_range(context_);
    case GetType:
      return context_.result.add_integer(static_cast<std::int64_t>(get_field_type(value)));
    case GetMember:
      return read_member(context_, /*returns_rank=*/false);
    case GetRank:
      return read_member(context_, /*returns_rank=*/true);
    case GetRange:
      return read_range(context_);
    case CountRange:
      return count_range(context_);
    case GetFieldRange:
      return read_field_range(context_);
  }
}

std::string Evaluator::read_version() {
  context_.totals.depends_on_time = true;  // G2: a replay finds another version.
  const Operation& operation = *context_.operation;
  return operation.kind == OperationKind::GetVersion ||
                 operation.kind == OperationKind::RequireVersion
             ? context_.workspace.read_version(*context_.record)
             : context_.workspace.read_key_prefix_version(operation.field);
}

void Evaluator::apply_condition(bool is_true) {
  if (is_true || context_.workspace.is_interrupted()) {
    return;
  }
  const std::uint32_t skip_count = context_.operation->skip_count;
  if (skip_count == 0) {
    context_.result.fail_request(ErrorCode::ConditionFailed, {});
  }
  context_.result.add_item(ResultItemKind::Skipped);
  skip_end_ = std::size_t{operation_index_} + 1 + skip_count;
  context_.totals.has_ineffective_mutation = true;
}

bool Evaluator::is_record_used_again() {
  context_.workspace.record_work((input_.records.size() - operation_index_ - 1) / 64);
  for (std::size_t index = operation_index_ + 1; index < input_.records.size(); ++index) {
    if (input_.records[index] == context_.record && !is_false_condition(input_.operations[index])) {
      return true;
    }
  }
  return false;
}

// I2. One entry holds the outcome and the effects, so no failover or backup has only one of them.
void Evaluator::store_outcome(const Savepoint& savepoint) {
  const Operation& operation = input_.operations[savepoint.operation_index];
  ResultBuilder& result = context_.result;
  if (const std::size_t size = operation.value.size() + result.get_items().size() +
                               static_cast<std::uint64_t>(operation.integer) / omitted_bytes_factor;
      size > max_stored_outcome_bytes && !result.has_failed()) {
    context_.totals.exceeds_outcome_limit = true;
    result.set_operation_index(0);
    result.fail_request(ErrorCode::InvalidArgument,
                        describe_outcome_limit(size, max_stored_outcome_bytes));
  }
  if (result.has_failed() && (operation.integer & success_only_mode) != 0) {
    context_.workspace.truncate_effects(0);
    return;
  }
  if (result.has_failed()) {
    context_.workspace.truncate_effects(savepoint.effect_bytes);
  }
  context_.workspace.skip_own_writes();
  context_.workspace.write_cell(
      *input_.records[savepoint.operation_index],
      make_field_cell_name(context_.name_buffer, operation.field), bytes_value_tag,
      std::string(operation.value) + encode_to_string(result.get_outcome(), result.get_items()));
}

}  // namespace tandemkv
