#include "backup/record_formatter.h"

#include <algorithm>
#include <cmath>

#include "common/check.h"
#include "common/json_bytes.h"
#include "wire/collection_arguments.h"
#include "wire/key_deadline.h"

namespace tandemkv {

std::string FormattedRecord::format_line() const {
  std::vector<std::string> names;
  for (const auto& [name, value] : fields) {
    append_json_bytes(names.emplace_back(), name);
  }
  // The names of a JSON object must be strings.
  const bool is_object =
      std::ranges::all_of(names, [](const auto& name) { return name[0] == '"'; });
  std::string line = R"({"key":)";
  append_json_bytes(line, key);
  line.append(R"(,"fields":)").append(is_object ? "{" : "[[");
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (index > 0) {
      line += is_object ? "," : "],[";
    }
    line.append(names[index]).append(is_object ? ":" : ",").append(fields[index].second);
  }
  line += is_object ? "}" : "]]";
  if (deadline_ms) {
    line += fmt::format(R"(,"expires_at_ms":{})", *deadline_ms);
  }
  if (time_to_live_ms) {
    line += fmt::format(R"(,"time_to_live_ms":{})", *time_to_live_ms);
  }
  line += "}\n";
  return line;
}

Status RecordFormatter::add_operation(const Operation& operation) {
  Status status;
  if (operation.kind == OperationKind::DeleteRecord) {
    status = finish_records();
    record_.key = operation.key;
  } else if (operation.kind == OperationKind::Set) {
    close_field();
    append_json_bytes(record_.fields.emplace_back(operation.field, "").second, operation.value);
  } else if (operation.kind == OperationKind::Append) {
    open_collection(operation, fmt::format(R"({{"capacity":{},"list":[)", operation.integer));
    append_json_bytes(begin_item(), operation.value);
  } else if (operation.kind == OperationKind::PushBack ||
             operation.kind == OperationKind::SetNextSequenceNumber) {
    add_list_operation(operation);
  } else if (operation.kind == OperationKind::AddMember) {
    open_collection(operation, R"({"set":[)");
    append_json_bytes(begin_item(), operation.value);
  } else if (operation.kind == OperationKind::SetScore) {
    open_collection(operation, R"({"sorted_set":[)");
    std::string& items = begin_item();
    append_json_bytes(items += '[', operation.value.substr(sortable_number_bytes));
    const double score = decode_score(operation.value);
    items += std::isinf(score) ? fmt::format(R"(,"{}"])", score) : fmt::format(",{}]", score);
  } else if (operation.kind == OperationKind::ExpireAt) {
    record_.time_to_live_ms = find_unassigned_time_to_live(operation.key, operation.integer);
    record_.deadline_ms = record_.time_to_live_ms ? std::nullopt : std::optional(operation.integer);
  } else if (operation.kind == OperationKind::DeleteField) {
    record_ = {};  // It has only a deadline, which no line can hold.
  } else {
    return make_error(ErrorCode::InvalidArgument, "an operation of kind={} recreates no record",
                      operation.kind);
  }
  return status;
}

Status RecordFormatter::finish_records() {
  close_field();
  return record_.key.empty() ? Status() : handle_record_(std::exchange(record_, {}));
}

void RecordFormatter::open_collection(const Operation& operation, std::string_view opening) {
  if (!is_collection_open_ || record_.fields.back().first != operation.field) {
    close_field();
    is_collection_open_ = true;
    record_.fields.emplace_back(operation.field, opening);
  }
}

std::string& RecordFormatter::begin_item() {
  std::string& value = record_.fields.back().second;
  return value.ends_with('[') ? value : value += ',';
}

void RecordFormatter::add_list_operation(const Operation& operation) {
  open_collection(operation, R"({"list":[)");
  if (operation.kind == OperationKind::PushBack) {
    append_json_bytes(begin_item(), operation.value);
    next_sequence_number_ = sequence_numbers_.emplace_back(next_sequence_number_.value_or(1)) + 1;
  } else {
    next_sequence_number_ = operation.integer;
  }
}

void RecordFormatter::close_field() {
  if (!std::exchange(is_collection_open_, false)) {
    return;
  }
  const std::optional<std::int64_t> next_number = std::exchange(next_sequence_number_, {});
  record_.fields.back().second +=
      next_number ? fmt::format(R"(],"sequence_numbers":[{}],"next_sequence_number":{}}})",
                                fmt::join(sequence_numbers_, ","), *next_number)
                  : "]}";
  sequence_numbers_.clear();
}

}  // namespace tandemkv
