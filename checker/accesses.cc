#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>

#include "checker/model.h"
#include "common/keys.h"

namespace tandemkv::checker {
namespace {

using Kind = Value::Kind;

// Longer than any history, and short enough for sums of timestamps.
constexpr std::int64_t max_time_to_live_ms = std::int64_t{1} << 40;

struct Record {
  absl::btree_map<std::string_view, Index> cells;  // Every field that the history names.
  bool is_sampled = true;
  bool is_written = false;
  std::vector<Timestamp> expiry_times;  // For each expiry that may occur, a time before it.
  std::size_t deadline_change_count = 0;
};

Predicate make_list_predicate(const std::vector<std::string>& elements, bool is_whole_list) {
  const auto length = static_cast<std::int64_t>(elements.size());
  return {.value = {Kind::List, elements.back(), is_whole_list ? length : 0},
          .minimum = length,
          .maximum = is_whole_list ? length : max_integer};
}

// Runs each request symbolically, to find the versions it writes and the facts it observes.
class AccessExtractor {
 public:
  explicit AccessExtractor(Model& model) : model_(model) {}

  void extract_accesses() {
    const auto request_count = static_cast<Index>(model_.requests.size());
    for (request_ = 0; request_ < request_count; ++request_) {
      register_cells();
    }
    last_versions_.assign(model_.cells.size(), 0);
    for (request_ = 0; request_ < request_count; ++request_) {
      if (model_.requests[request_].invocation != nullptr) {
        run_request();
      }
    }
    for (Record& record : records_) {
      add_expiries(record);
    }
    if (model_.history.header.initial_state != InitialState::Unknown) {
      observe_adjacent_elements();
    }
  }

 private:
  struct ListResult {
    Index reader;
    Index cell;
    const std::vector<std::string>* elements;
  };
  struct AppendedElement {
    Index writer = no_index;  // no_index if the element is appended more than once.
    std::optional<std::string_view> predecessor;
  };

  Record& get_record(std::string_view key) {
    const auto [entry, is_new] = record_indexes_.try_emplace(key, records_.size());
    if (is_new) {
      records_.push_back({.is_sampled = model_.history.header.is_sampled(key)});
    }
    return records_[entry->second];
  }

  void register_cell(std::string_view key, std::string_view field) {
    Record& record = get_record(key);
    const auto cell = static_cast<Index>(model_.cells.size());
    if (record.is_sampled && record.cells.try_emplace(field, cell).second) {
      const bool is_empty = model_.history.header.initial_state == InitialState::Empty;
      model_.cells.push_back({key, field, {static_cast<Index>(model_.versions.size())}});
      model_.versions.push_back({cell, initial_request, {is_empty ? Kind::Absent : Kind::Unknown}});
    }
  }

  void register_cells() {
    const RequestState& state = model_.requests[request_];
    if (state.invocation == nullptr) {
      return;
    }
    const std::vector<RecordedOperation>& operations = state.invocation->operations;
    for (std::size_t index = 0; index < operations.size(); ++index) {
      const RecordedOperation& operation = operations[index];
      if (names_field(operation.kind)) {
        register_cell(operation.key, operation.field);
      } else if (state.outcome != nullptr && index < state.outcome->results.size()) {
        for (const Field& field : state.outcome->results[index].fields) {
          register_cell(operation.key, field.name);
        }
      }
    }
  }

  static bool names_field(OperationKind kind) {
    using enum OperationKind;
    return kind != RequirePrefix && kind != RequireNoPrefix && kind != DeleteRecord &&
           kind != ExpireAt && kind != ExpireAfter && kind != GetPrefix && kind != CountPrefix &&
           kind != GetExpiry && kind != RequireExpiryAtLeast && kind != RequireExpiryAtMost &&
           kind != GetTimeToLive && kind != RequireTimeToLiveAtLeast &&
           kind != RequireTimeToLiveAtMost;
  }

  void run_request() {
    RequestState& state = model_.requests[request_];
    const std::vector<RecordedOperation>& operations = state.invocation->operations;
    const bool has_results = state.is_answered() && state.outcome->code == ErrorCode::Ok;
    const bool has_failed = state.is_answered() && !has_results;
    const std::size_t failed_index = has_failed ? state.outcome->failed_operation_index : 0;
    if ((has_results && state.outcome->results.size() != operations.size()) ||
        (has_failed && (failed_index >= operations.size() ||
                        !Operation{.kind = operations[failed_index].kind}.is_condition()))) {
      report_wrong_result("does not correspond to its operations");
      return;
    }
    state.first_version = static_cast<Index>(model_.versions.size());
    // Without results, it is not known which operations a false condition skipped.
    is_opaque_ = !has_results && std::any_of(operations.begin(), operations.end(),
                                             [](const auto& item) { return item.skip_count != 0; });
    const bool is_refused = state.final_status == FinalStatus::Refused;
    std::size_t skipped_end = 0;
    for (std::size_t index = 0; index < operations.size(); ++index) {
      const RecordedOperation& operation = operations[index];
      const OperationResult* result = has_results ? &state.outcome->results[index] : nullptr;
      is_void_ = is_refused || index < skipped_end || (has_failed && index > failed_index);
      const bool is_false = has_failed ? index == failed_index : result && result->is_skipped;
      if (is_false && !is_void_) {
        skipped_end = index + 1 + operation.skip_count;
      }
      // The shards of a failed transaction did not evaluate their conditions at one instant.
      is_observing_ =
          !is_void_ && !is_opaque_ && (!has_failed || is_false || state.is_single_shard);
      Record& record = get_record(operation.key);
      if (record.is_sampled) {
        run_operation(record, operation, result, is_false);
      }
    }
    state.end_version = static_cast<Index>(model_.versions.size());
    for (Index version = state.first_version; has_failed && version < state.end_version;
         ++version) {
      model_.versions[version].is_void = true;
    }
  }

  void run_operation(Record& record, const RecordedOperation& operation,
                     const OperationResult* result, bool is_false) {
    const Index cell = names_field(operation.kind) ? record.cells.at(operation.field) : no_index;
    const Operation header{.kind = operation.kind};
    if (header.is_mutation()) {
      record.is_written = true;
      run_mutation(record, cell, operation, is_void_ ? nullptr : result);
    } else if (is_observing_ && header.is_condition()) {
      observe_condition(record, cell, operation, is_false);
    } else if (is_observing_ && result != nullptr) {
      observe_read(record, cell, operation, *result);
    }
  }

  void observe_condition(const Record& record, Index cell, const RecordedOperation& operation,
                         bool is_false) {
    using enum OperationKind;
    constexpr auto range = Predicate::Kind::IntegerRange;
    if (operation.kind == RequireExists || operation.kind == RequireAbsent) {
      observe_cell(cell, {.is_negated = (operation.kind == RequireExists) != is_false});
    } else if (operation.kind == RequireEqual) {
      observe_cell(cell, {.is_negated = is_false, .value = Value::parse_bytes(operation.value)});
    } else if (operation.kind == RequireAtLeast) {
      observe_cell(cell, {.kind = range, .is_negated = is_false, .minimum = operation.integer});
    } else if (operation.kind == RequireAtMost) {
      observe_cell(cell, {.kind = range, .is_negated = is_false, .maximum = operation.integer});
    } else if (operation.kind == (is_false ? RequirePrefix : RequireNoPrefix)) {
      observe_prefix(record, operation.field, {});
    } else {
      ++model_.report.coverage.unchecked_observation_count;
    }
  }

  void observe_read(const Record& record, Index cell, const RecordedOperation& operation,
                    const OperationResult& result) {
    using enum OperationKind;
    const auto element_count = static_cast<std::int64_t>(result.elements.size());
    if (operation.kind == GetPrefix) {
      observe_prefix(record, operation.field, result.fields);
    } else if (operation.kind == CountPrefix && result.value == "0") {
      observe_prefix(record, operation.field, {});
    } else if (operation.kind == CountPrefix || operation.kind == GetExpiry ||
               operation.kind == GetTimeToLive) {
      ++model_.report.coverage.unchecked_observation_count;
    } else if (operation.kind == GetListTail && element_count > operation.integer) {
      report_wrong_result("has more elements than were requested");
    } else if (element_count != 0) {
      observe_list(cell, result.elements,
                   operation.kind == Get || element_count < operation.integer);
    } else if (operation.kind == GetListTail) {
      if (operation.integer > 0) {
        observe_cell(cell, {.kind = Predicate::Kind::NotList});
      }
    } else if (!result.value) {
      observe_cell(cell, {});
    } else if (operation.kind == GetSize) {
      observe_cell(cell, {.kind = Predicate::Kind::Size, .minimum = parse_result(result)});
    } else {
      observe_cell(cell, {.value = Value::parse_bytes(*result.value)});
    }
  }

  void observe_prefix(const Record& record, std::string_view prefix,
                      const std::vector<Field>& fields) {
    auto field = fields.begin();
    for (auto entry = record.cells.lower_bound(prefix);
         entry != record.cells.end() && entry->first.starts_with(prefix); ++entry) {
      if (field == fields.end() || field->name != entry->first) {
        observe_cell(entry->second, {});
        continue;
      }
      if (field->elements.empty()) {
        observe_cell(entry->second, {.value = Value::parse_bytes(field->value)});
      } else {
        observe_list(entry->second, field->elements, true);
      }
      ++field;
    }
    if (field != fields.end()) {
      report_wrong_result("has a field that is out of order or lacks the prefix");
    }
  }

  void observe_list(Index cell, const std::vector<std::string>& elements, bool is_whole_list) {
    observe_cell(cell, make_list_predicate(elements, is_whole_list));
    if (model_.requests[request_].final_status == FinalStatus::Effective) {
      list_results_.push_back({request_, cell, &elements});
    }
  }

  // Returns the version of cell that the current request has written so far, or null.
  Version* find_own_version(Index cell) {
    Version& version = model_.versions[last_versions_[cell]];
    return version.writer == request_ ? &version : nullptr;
  }

  void observe_cell(Index cell, const Predicate& predicate) {
    const Version* own_version = find_own_version(cell);
    if (own_version == nullptr) {
      model_.cells[cell].observations.push_back({.reader = request_, .predicate = predicate});
    } else if (model_.requests[request_].is_answered() &&
               !predicate.may_accept(own_version->value)) {
      report_wrong_result("contradicts its own write of " + model_.format_cell_name(cell));
    }
  }

  void run_mutation(Record& record, Index cell, const RecordedOperation& operation,
                    const OperationResult* result) {
    using enum OperationKind;
    if (operation.kind == Set) {
      write_cell(cell, Value::parse_bytes(operation.value));
    } else if (operation.kind == DeleteField) {
      write_cell(cell, {});
    } else if (operation.kind == DeleteRecord) {
      delete_record(record);
    } else if (operation.kind == Increment) {
      run_increment(cell, operation.integer, result);
    } else if (operation.kind == AddToField) {
      run_increment(cell, operation.integer, /*result=*/nullptr);
    } else if (operation.kind == Append) {
      run_append(cell, operation, result);
    } else if (operation.kind == TrimList) {
      write_cell(cell, {Kind::Unknown});
    } else {
      change_deadline(record, operation, result != nullptr);
    }
  }

  // A time to live counts from an instant between the request's invocation and its reply.
  void change_deadline(Record& record, const RecordedOperation& operation, bool has_succeeded) {
    ++record.deadline_change_count;
    const Interval interval = model_.get_recorded_interval(request_);
    const std::optional<Timestamp> max_error = model_.history.header.max_expiry_error;
    const bool is_relative = operation.kind == OperationKind::ExpireAfter;
    if (!is_relative || !max_error) {
      if (is_relative || operation.integer != 0) {
        record.expiry_times.push_back(model_.requests[request_].interval.earliest);
      }
      return;
    }
    const std::chrono::milliseconds time_to_live(std::min(operation.integer, max_time_to_live_ms));
    record.expiry_times.push_back(interval.earliest +
                                  std::max(time_to_live - *max_error, Timestamp(0)));
    for (const auto& [field, cell] : record.cells) {
      if (Version* version = find_own_version(cell); version != nullptr && has_succeeded) {
        version->max_deadline = interval.latest + time_to_live + *max_error;
      }
    }
  }

  void run_increment(Index cell, std::int64_t amount, const OperationResult* result) {
    const Version* own_version = find_own_version(cell);
    Value sum{.kind = Kind::UnknownInteger, .number = amount};
    if (result != nullptr) {
      sum = {.kind = Kind::Integer, .number = parse_result(*result)};
      const std::int64_t previous = subtract_integers(sum.number, amount);
      observe_cell(
          cell, {.kind = Predicate::Kind::IntegerRange, .minimum = previous, .maximum = previous});
    } else if (own_version != nullptr) {
      sum = {.kind = own_version->value.is_known() ? Kind::Integer : own_version->value.kind,
             .number = add_integers(own_version->value.number, amount)};
    }
    write_cell(cell, sum, amount > 0 && (own_version == nullptr || own_version->is_increasing));
  }

  void run_append(Index cell, const RecordedOperation& operation, const OperationResult* result) {
    const std::int64_t length = result != nullptr ? parse_result(*result) : 0;
    if (result != nullptr && (length < 1 || length > operation.integer)) {
      report_wrong_result("has a list length outside 1 to the capacity");
    } else if (result != nullptr && length < operation.integer) {
      observe_cell(cell, length == 1
                             ? Predicate{}
                             : Predicate{.kind = Predicate::Kind::Size, .minimum = length - 1});
    }
    write_cell(cell, {Kind::List, operation.value, length});
    const auto [entry, is_new] =
        appends_.try_emplace({cell, operation.value}, AppendedElement{request_});
    if (!is_new) {
      entry->second.writer = no_index;
    }
  }

  void delete_record(const Record& record) {
    for (const auto& [field, cell] : record.cells) {
      write_cell(cell, {});
    }
  }

  // A version that its own request overwrites stays as a void one.
  void write_cell(Index cell, const Value& value, bool is_increasing = false) {
    const auto version = static_cast<Index>(model_.versions.size());
    if (!is_void_) {
      if (Version* own_version = find_own_version(cell)) {
        own_version->is_void = true;
      }
      last_versions_[cell] = version;
    }
    model_.cells[cell].versions.push_back(version);
    model_.versions.push_back({cell, request_, is_opaque_ ? Value{Kind::Unknown} : value, is_void_,
                               is_increasing && !is_opaque_});
  }

  // An expiry is a DeleteRecord with an unknown outcome.
  void add_expiries(Record& record) {
    // Another change may have postponed or removed a deadline.
    if (record.deadline_change_count > 1) {
      for (const auto& [field, cell] : record.cells) {
        for (const Index version : model_.cells[cell].versions) {
          model_.versions[version].max_deadline = Timestamp::max();
        }
      }
    }
    if (model_.history.header.initial_state != InitialState::Empty &&
        (!record.is_written || !record.expiry_times.empty())) {
      record.expiry_times.push_back(Timestamp::min());
    }
    is_void_ = is_opaque_ = false;
    for (const Timestamp time : record.expiry_times) {
      request_ = static_cast<Index>(model_.requests.size());
      model_.requests.push_back({.interval = {.earliest = time},
                                 .is_write = true,
                                 .first_version = static_cast<Index>(model_.versions.size())});
      delete_record(record);
      model_.requests.back().end_version = static_cast<Index>(model_.versions.size());
    }
  }

  // If a list holds `a` directly before `b`, then the append of `b` observed a list ending in `a`.
  void observe_adjacent_elements() {
    for (const auto& [reader, cell, elements] : list_results_) {
      for (std::size_t index = 1; index < elements->size(); ++index) {
        const std::string_view predecessor = (*elements)[index - 1];
        const auto append = appends_.find({cell, (*elements)[index]});
        if (append == appends_.end() || append->second.writer == no_index ||
            append->second.predecessor == predecessor) {
          continue;
        }
        append->second.predecessor = predecessor;
        const auto other = appends_.find({cell, predecessor});
        if (other == append || other == appends_.end() ||
            (other->second.writer != append->second.writer && other->second.writer != no_index)) {
          model_.cells[cell].observations.push_back(
              {.reader = append->second.writer,
               .predicate = {.value = {Kind::List, predecessor}},
               .witness = reader});
        }
      }
    }
  }

  std::int64_t parse_result(const OperationResult& result) {
    const std::optional<std::int64_t> integer = parse_integer(result.value.value_or(""));
    if (!integer) {
      report_wrong_result("lacks an integer");
    }
    return integer.value_or(0);
  }

  void report_wrong_result(const std::string& problem) {
    model_.add_violation(
        ViolationKind::WrongResult,
        fmt::format("The reply to {} {}.", model_.format_request_name(request_), problem),
        {request_});
  }

  Model& model_;
  absl::flat_hash_map<std::string_view, std::size_t> record_indexes_;
  std::vector<Record> records_;
  std::vector<Index> last_versions_;  // By cell.
  absl::flat_hash_map<std::pair<Index, std::string_view>, AppendedElement> appends_;
  std::vector<ListResult> list_results_;

  Index request_ = 0;  // The current request, and the state of its current operation.
  bool is_opaque_ = false;
  bool is_void_ = false;
  bool is_observing_ = false;
};

}  // namespace

void extract_accesses(Model& model) { AccessExtractor(model).extract_accesses(); }

}  // namespace tandemkv::checker
