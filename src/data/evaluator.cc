#include "data/evaluator.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "common/instrumentation.h"
#include "data/effects.h"
#include "wire/idempotency_record.h"

namespace tandemkv {
namespace {

// Bounds one log entry. Only a change of a list's capacity writes much more than the request holds.
constexpr std::size_t max_resized_list_bytes = max_reply_bytes;
// Deleted fields stay in the cache until a checkpoint, and prefix operations pass over them.
constexpr std::size_t max_absent_field_count = 8 * max_scanned_field_count;

bool is_list(std::string_view cell_value) { return cell_value.starts_with(list_value_tag); }

ListHeader decode_header(std::string_view cell_value) {
  return decode_trusted<ListHeader>(cell_value.substr(1));
}

}  // namespace

Evaluation Evaluator::evaluate_operations(Operations operations, std::span<Record* const> records,
                                          PendingVersions& versions, ReadPoint point,
                                          std::int64_t time_ms, bool is_replay) {
  workspace_.begin_request(versions, point);
  result_.clear_contents();
  evaluation_ = {};
  is_replay_ = is_replay;
  time_ms_ = std::max(time_ms, removal_deadline);
  has_set_time_to_live_ = false;
  resized_bytes_ = 0;
  scanned_field_count_ = 0;
  absent_field_count_ = 0;
  deleted_cell_count_ = 0;
  savepoint_.reset();
  for (const Record* record : records) {
    workspace_.read_cell(record->find_deadline());
  }
  std::size_t skip_end = 0;
  for (operation_index_ = 0;
       operation_index_ < operations.size() && evaluation_.outcome == ErrorCode::Ok;
       ++operation_index_) {
    operation_ = &operations[operation_index_];
    record_ = records[operation_index_];
    if (operation_index_ + 1 == operations.size()) {
      workspace_.skip_tentative_versions();
    }
    if (operation_index_ < skip_end) {
      add_item(ResultItemKind::Skipped);
    } else if (get_traits(operation_->kind).has_flag(OperationTraits::Internal)) {
      run_internal_operation();
    } else if (operation_->is_mutation()) {
      run_mutation(operations.subspan(operation_index_ + 1));
    } else if (!operation_->is_condition()) {
      run_read();
    } else if (!test_condition()) {
      if (operation_->skip_count == 0) {
        fail_request(ErrorCode::ConditionFailed, {});
      }
      add_item(ResultItemKind::Skipped);
      skip_end = std::size_t{operation_index_} + 1 + operation_->skip_count;
      evaluation_.has_ineffective_mutation = true;
    }
  }
  if (savepoint_) [[unlikely]] {
    store_outcome(*savepoint_);
  } else if (evaluation_.outcome != ErrorCode::Ok) {
    workspace_.truncate_effects(0);
  }
  workspace_.end_request();
  evaluation_.result = result_.get_view();
  evaluation_.effects = workspace_.get_effects();
  evaluation_.last_write_index = workspace_.get_last_write_index();
  return evaluation_;
}

void Evaluator::run_internal_operation() {
  if (operation_->kind == OperationKind::StoreOutcome) {
    savepoint_ = {operation_, record_, workspace_.get_effects().size()};
  } else if (const std::string_view value = read_field();
             !value.empty() && !IS_MUTATED("I1_execute_repeat")) {
    fail_request(ErrorCode::Duplicate, value.substr(1));
  }
}

// I2. One entry holds the outcome and the effects, so no failover or backup has only one of them.
void Evaluator::store_outcome(const Savepoint& savepoint) {
  const Operation& operation = *savepoint.operation;
  if (const std::size_t size = operation.value.size() + result_.get_size();
      size > max_stored_outcome_bytes) {
    operation_index_ = 0;
    fail_request(ErrorCode::InvalidArgument,
                 describe_outcome_limit(size, max_stored_outcome_bytes));
  }
  if (evaluation_.outcome != ErrorCode::Ok) {
    workspace_.truncate_effects(savepoint.effect_bytes);
  }
  workspace_.write_cell(
      *savepoint.record, make_field_cell_name(name_, operation.field), bytes_value_tag,
      std::string(operation.value) + encode_to_string(evaluation_.outcome, result_.get_view()));
}

std::string_view Evaluator::evaluate_expiry(Record& record, PendingVersions& versions,
                                            std::size_t max_cell_count, std::string& next_name) {
  workspace_.begin_request(versions, {});
  workspace_.skip_tentative_versions();
  next_name = workspace_.delete_cells(record, next_name, max_cell_count);
  if (next_name.empty()) {
    workspace_.delete_cell(record, deadline_cell_name);
  } else if (!IS_MUTATED("expiry_step_keeps_deadline")) {
    write_removal_deadline(record);
  }
  return workspace_.get_effects();
}

void Evaluator::write_removal_deadline(Record& record) {
  workspace_.write_cell(record, deadline_cell_name, bytes_value_tag,
                        std::to_string(removal_deadline));
}

// Expiry removes a record that is too large for one entry, before any later request uses it.
void Evaluator::delete_record(Operations later_operations) {
  const std::size_t room = max_deleted_cell_count - deleted_cell_count_;
  if (const std::size_t count = workspace_.count_cells(*record_, room + 1); count <= room) {
    deleted_cell_count_ += count;
    workspace_.delete_record(*record_);
    return;
  }
  deleted_cell_count_ = max_deleted_cell_count;
  evaluation_.has_reached_size_limit = true;
  if (std::none_of(later_operations.begin(), later_operations.end(),
                   [&](const Operation& later) { return later.key == operation_->key; })) {
    write_removal_deadline(*record_);
  } else if (is_replay_) {
    workspace_.delete_record(*record_);
  } else {
    fail_request(ErrorCode::InvalidArgument,
                 fmt::format("deleting key {} exceeds the limit of {} fields and list elements "
                             "for a request that uses it again; delete it in a request of its own",
                             quote_bytes(operation_->key), max_deleted_cell_count));
  }
}

std::string_view Evaluator::read_field() {
  return workspace_.read_cell(
      record_->cells.find_cell(make_field_cell_name(name_, operation_->field)));
}

std::optional<std::int64_t> Evaluator::read_size() {
  const std::string_view value = read_field();
  if (value.empty()) {
    return std::nullopt;
  }
  return is_list(value) ? decode_header(value).length : std::ssize(value) - 1;
}

std::optional<std::int64_t> Evaluator::read_deadline() {
  evaluation_.depends_on_time |= has_set_time_to_live_;
  return parse_deadline(workspace_.read_cell(record_->find_deadline()));
}

std::optional<std::int64_t> Evaluator::read_time_to_live() {
  const std::optional<std::int64_t> deadline_ms = read_deadline();
  if (!deadline_ms) {
    return std::nullopt;
  }
  evaluation_.depends_on_time = true;
  return std::max<std::int64_t>(*deadline_ms - time_ms_, 0);
}

std::optional<std::int64_t> Evaluator::read_integer() {
  const std::string_view value = read_field();
  if (value.empty()) {
    return 0;
  }
  const auto integer = is_list(value) ? std::nullopt : parse_integer(value.substr(1));
  if (!integer) {
    fail_field("is not an integer");
  }
  return integer;
}

std::optional<ListHeader> Evaluator::read_list() {
  const std::string_view value = read_field();
  if (value.empty()) {
    return ListHeader{};
  }
  if (!is_list(value)) {
    fail_field("is not a list");
    return std::nullopt;
  }
  return decode_header(value);
}

// Whoever writes an element writes the header too, and the caller has read that.
std::string_view Evaluator::peek_element(std::string_view field, std::uint32_t slot) {
  const std::string_view value =
      workspace_.peek_cell(record_->cells.find_cell(make_element_cell_name(name_, field, slot)));
  CHECK_INVARIANT(!value.empty(), "slot={} of list {} in key {} is absent", slot,
                  quote_bytes(field), quote_bytes(record_->get_key()));
  return value.substr(1);
}

void Evaluator::visit_prefix(std::string_view prefix, const auto& visit_field) {
  // Tested between operations, so that a single one never fails because of deleted fields.
  if (absent_field_count_ > max_absent_field_count && !is_replay_) {
    evaluation_.has_reached_size_limit = true;
    fail_request(ErrorCode::InvalidArgument,
                 fmt::format("the request exceeds the limit of {} recently deleted fields that "
                             "its prefix operations visit; split it",
                             max_absent_field_count));
    return;
  }
  // Field cells sort last.
  record_->cells.visit_cells(make_field_cell_name(name_, prefix), [&](const Cell& cell) {
    const std::string_view field = cell.get_name().substr(1);
    if (!field.starts_with(prefix)) {
      return false;
    }
    const std::string_view value = workspace_.read_cell(&cell);
    absent_field_count_ += value.empty() ? 1 : 0;
    if (!value.empty() && ++scanned_field_count_ > max_scanned_field_count && !is_replay_) {
      evaluation_.has_reached_size_limit = true;
      fail_request(
          ErrorCode::InvalidArgument,
          fmt::format("prefix {} of key {} exceeds the limit of {} fields per request; "
                      "use longer prefixes",
                      quote_bytes(prefix), quote_bytes(operation_->key), max_scanned_field_count));
      return false;
    }
    return value.empty() || visit_field(field, value);
  });
}

bool Evaluator::has_prefix(std::string_view prefix) {
  bool is_found = false;
  visit_prefix(prefix, [&](std::string_view, std::string_view) {
    is_found = true;
    return false;
  });
  return is_found;
}

bool Evaluator::test_condition() {
  using enum OperationKind;
  switch (operation_->kind) {
    case RequireExists:
      return !read_field().empty();
    case RequireAbsent:
      return read_field().empty();
    case RequireEqual: {
      const std::string_view value = read_field();
      return value.starts_with(bytes_value_tag) && value.substr(1) == operation_->value;
    }
    case RequireAtLeast:
      return read_integer() >= operation_->integer;
    case RequireAtMost:
      return read_integer() <= operation_->integer;
    case RequireExpiryAtLeast:
      return read_deadline().value_or(INT64_MAX) >= operation_->integer;
    case RequireExpiryAtMost:
      return read_deadline().value_or(INT64_MAX) <= operation_->integer;
    case RequireTimeToLiveAtLeast:
      return read_time_to_live().value_or(INT64_MAX) >= operation_->integer;
    case RequireTimeToLiveAtMost:
      return read_time_to_live().value_or(INT64_MAX) <= operation_->integer;
    case RequireSizeAtMost:
      return read_size().value_or(0) <= operation_->integer;
    case RequirePrefix:
      return has_prefix(operation_->field);
    default:
      return !has_prefix(operation_->field);
  }
}

void Evaluator::run_mutation(Operations later_operations) {
  using enum OperationKind;
  const std::string_view field = operation_->field;
  switch (operation_->kind) {
    case Set:
      delete_elements(field);
      workspace_.write_cell(*record_, make_field_cell_name(name_, field), bytes_value_tag,
                            operation_->value);
      break;
    case DeleteField:
      delete_elements(field);
      workspace_.delete_cell(*record_, make_field_cell_name(name_, field));
      break;
    case Increment: {
      std::int64_t sum = 0;
      if (__builtin_add_overflow(read_integer().value_or(0), operation_->integer, &sum)) {
        fail_field("would overflow");
      }
      const fmt::format_int text(sum);
      workspace_.write_cell(*record_, make_field_cell_name(name_, field), bytes_value_tag,
                            {text.data(), text.size()});
      add_integer(sum);
      break;
    }
    case Append:
      append_element();
      break;
    case TrimList:
      trim_list();
      break;
    case DeleteRecord:
      delete_record(later_operations);
      break;
    case ExpireAt:
      write_deadline(operation_->integer);
      break;
    default:
      has_set_time_to_live_ = true;
      // Conditions take INT64_MAX for the absence of a deadline.
      write_deadline(time_ms_ + std::min(operation_->integer, INT64_MAX - 1 - time_ms_));
  }
}

// A write that replaces a list stays blind: no client can observe the removal of the elements.
void Evaluator::delete_elements(std::string_view field) {
  const std::string_view value =
      workspace_.peek_cell(record_->cells.find_cell(make_field_cell_name(name_, field)));
  if (is_list(value)) {
    const ListHeader header = decode_header(value);
    delete_oldest_elements(header, header.length);
  }
}

void Evaluator::delete_oldest_elements(const ListHeader& header, std::uint32_t element_count) {
  for (std::uint32_t index = element_count; index > 0; --index) {
    workspace_.delete_cell(
        *record_, make_element_cell_name(name_, operation_->field, header.get_slot(index - 1)));
  }
}

void Evaluator::write_deadline(std::int64_t deadline_ms) {
  if (deadline_ms == 0) {
    workspace_.delete_cell(*record_, deadline_cell_name);
  } else if (has_prefix("")) {
    workspace_.write_cell(*record_, deadline_cell_name, bytes_value_tag,
                          std::to_string(deadline_ms));
  } else {
    evaluation_.has_ineffective_mutation = true;
  }
}

void Evaluator::append_element() {
  std::optional<ListHeader> header = read_list();
  if (!header) {
    return;
  }
  const auto capacity = static_cast<std::uint32_t>(operation_->integer);
  if (header->capacity != capacity) {
    resize_list(*header, capacity);
  }
  const std::uint32_t slot = header->get_slot(header->length);
  if (header->length < capacity) {
    ++header->length;
  } else {
    header->first_slot = header->get_slot(1);
  }
  workspace_.write_cell(*record_, make_element_cell_name(name_, operation_->field, slot),
                        bytes_value_tag, operation_->value);
  write_header(*header);
  add_integer(header->length);
}

void Evaluator::trim_list() {
  std::optional<ListHeader> header = read_list();
  if (header && header->length > operation_->integer) {
    const auto removed_count = static_cast<std::uint32_t>(header->length - operation_->integer);
    delete_oldest_elements(*header, removed_count);
    *header = {header->capacity, header->length - removed_count, header->get_slot(removed_count)};
    write_header(*header);
  } else {
    evaluation_.has_ineffective_mutation = true;
  }
}

void Evaluator::write_header(const ListHeader& header) {
  header_bytes_.clear_contents();
  encode_fields(header_bytes_, header);
  workspace_.write_cell(*record_, make_field_cell_name(name_, operation_->field), list_value_tag,
                        header_bytes_.get_view());
}

// Moves the elements that fit into capacity to the slots from 0.
void Evaluator::resize_list(ListHeader& header, std::uint32_t capacity) {
  const std::string_view field = operation_->field;
  const std::uint32_t length = std::min(header.length, capacity);
  if (header.first_slot != 0 || length < header.length) {
    std::vector<std::string_view> elements;
    for (std::uint32_t index = header.length - length; index < header.length; ++index) {
      resized_bytes_ += elements.emplace_back(peek_element(field, header.get_slot(index))).size() +
                        field.size() + 1;
    }
    if (resized_bytes_ > max_resized_list_bytes) {
      fail_field("is too large for a change of its capacity");
      elements.clear();
    }
    for (std::uint32_t slot = 0; slot < elements.size(); ++slot) {
      workspace_.write_cell(*record_, make_element_cell_name(name_, field, slot), bytes_value_tag,
                            elements[slot]);
    }
    for (std::uint32_t index = 0; index < header.length; ++index) {
      if (const std::uint32_t slot = header.get_slot(index); slot >= elements.size()) {
        workspace_.delete_cell(*record_, make_element_cell_name(name_, field, slot));
      }
    }
  }
  header = {capacity, length, 0};
}

void Evaluator::run_read() {
  using enum OperationKind;
  const std::string_view field = operation_->field;
  switch (operation_->kind) {
    case Get:
      if (const std::string_view value = read_field(); is_list(value)) {
        add_elements(ResultItemKind::Element, field, decode_header(value), max_list_capacity);
      } else if (!value.empty()) {
        add_item(ResultItemKind::Value, value.substr(1));
      }
      break;
    case GetPrefix:
      visit_prefix(field, [&](std::string_view name, std::string_view value) {
        if (is_list(value)) {
          add_item(ResultItemKind::ListField, {}, name);
          add_elements(ResultItemKind::FieldElement, name, decode_header(value), max_list_capacity);
        } else {
          add_item(ResultItemKind::BytesField, value.substr(1), name);
        }
        return evaluation_.outcome == ErrorCode::Ok;
      });
      break;
    case GetListTail:
      if (const std::optional<ListHeader> header = read_list()) {
        add_elements(ResultItemKind::Element, field, *header, operation_->integer);
      }
      break;
    case GetSize:
      add_integer(read_size());
      break;
    case CountPrefix: {
      std::int64_t field_count = 0;
      visit_prefix(field, [&](std::string_view, std::string_view) { return ++field_count > 0; });
      add_integer(field_count);
      break;
    }
    case GetTimeToLive:
      add_integer(read_time_to_live());
      break;
    default:
      add_integer(read_deadline());
  }
}

void Evaluator::add_item(ResultItemKind kind, std::string_view value, std::string_view name) {
  if (evaluation_.outcome != ErrorCode::Ok) {
    return;
  }
  encode_fields(result_, ResultItem{kind, operation_index_, name, value});
  if (result_.get_size() > max_reply_bytes) {
    fail_request(ErrorCode::InvalidArgument,
                 fmt::format("the reply exceeds the limit of {} bytes", max_reply_bytes));
  }
}

void Evaluator::add_integer(std::optional<std::int64_t> value) {
  if (value) {
    const fmt::format_int text(*value);
    add_item(ResultItemKind::Value, {text.data(), text.size()});
  }
}

void Evaluator::add_elements(ResultItemKind kind, std::string_view field, const ListHeader& header,
                             std::int64_t max_count) {
  const auto count = static_cast<std::uint32_t>(std::min<std::int64_t>(header.length, max_count));
  elements_.clear();
  for (std::uint32_t index = header.length - count; index < header.length; ++index) {
    prefetch_line(elements_.emplace_back(peek_element(field, header.get_slot(index))).data());
  }
  for (const std::string_view element : elements_) {
    add_item(kind, element);
  }
}

// The first failure stands.
void Evaluator::fail_request(ErrorCode outcome, std::string_view message) {
  if (evaluation_.outcome == ErrorCode::Ok) {
    result_.clear_contents();
    add_item(ResultItemKind::Failure, message);
    evaluation_.outcome = outcome;
    evaluation_.has_ineffective_mutation = true;
  }
}

void Evaluator::fail_field(std::string_view reason) {
  fail_request(ErrorCode::InvalidArgument,
               fmt::format("field {} of key {} {}", quote_bytes(operation_->field),
                           quote_bytes(operation_->key), reason));
}

}  // namespace tandemkv
