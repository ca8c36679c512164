#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "data/cells.h"
#include "data/workspace.h"
#include "wire/operations.h"
#include "wire/results.h"

namespace tandemkv {

// The views are valid until the evaluator's next call.
struct Evaluation {
  ErrorCode outcome = ErrorCode::Ok;
  std::string_view result;
  std::string_view effects;  // If outcome is not Ok, only those that store it (I2).
  // The last pending entry that writes a cell, lock or deadline on which the result depends, or 0.
  LogIndex last_write_index = 0;
  bool has_ineffective_mutation = false;  // The effects do not cover the write footprint.
  // The outcome or the effects depend on the size of a record, which the footprint does not cover.
  bool has_reached_size_limit = false;
  // At another time, more could differ than the value of a deadline that it writes.
  bool depends_on_time = false;
};

// Computes the result and the effects of operations, and changes nothing.
class Evaluator {
 public:
  // records[i] is the complete record of operations[i]. A replay fails at no limit on the size of
  // records, since its first execution may have found them smaller (F2).
  // A time to live counts from time_ms.
  Evaluation evaluate_operations(Operations operations, std::span<Record* const> records,
                                 PendingVersions& versions, ReadPoint point, std::int64_t time_ms,
                                 bool is_replay = false);
  // Returns the effects of one step, which deletes up to max_cell_count cells from next_name on.
  // next_name is empty before the first step and after the last.
  std::string_view evaluate_expiry(Record& record, PendingVersions& versions,
                                   std::size_t max_cell_count, std::string& next_name);

 private:
  // An operation of kind StoreOutcome that has run, and the size of the effects before it.
  struct Savepoint {
    const Operation* operation;
    Record* record;
    std::size_t effect_bytes;
  };

  void store_outcome(const Savepoint& savepoint);

  // These act on operation_ and record_.
  bool test_condition();
  void run_mutation(Operations later_operations);
  void run_read();
  void run_internal_operation();
  void append_element();
  void trim_list();
  void write_header(const ListHeader& header);
  void resize_list(ListHeader& header, std::uint32_t capacity);
  void delete_elements(std::string_view field);
  void delete_oldest_elements(const ListHeader& header, std::uint32_t element_count);
  void write_deadline(std::int64_t deadline_ms);
  void delete_record(Operations later_operations);
  void write_removal_deadline(Record& record);

  std::string_view read_field();
  std::optional<std::int64_t> read_size();
  std::optional<std::int64_t> read_deadline();
  std::optional<std::int64_t> read_time_to_live();
  // These two fail the request if the field has another type.
  std::optional<std::int64_t> read_integer();
  std::optional<ListHeader> read_list();
  std::string_view peek_element(std::string_view field, std::uint32_t slot);
  // Calls visit_field(field, cell value) for each field with the prefix until it returns false.
  void visit_prefix(std::string_view prefix, const auto& visit_field);
  bool has_prefix(std::string_view prefix);

  void add_item(ResultItemKind kind, std::string_view value = {}, std::string_view name = {});
  void add_integer(std::optional<std::int64_t> value);
  void add_elements(ResultItemKind kind, std::string_view field, const ListHeader& header,
                    std::int64_t max_count);
  void fail_request(ErrorCode outcome, std::string_view message);
  void fail_field(std::string_view reason);

  Workspace workspace_;
  ByteBuffer result_;
  ByteBuffer header_bytes_;
  std::string name_;
  std::vector<std::string_view> elements_;
  Evaluation evaluation_;
  std::optional<Savepoint> savepoint_;
  bool is_replay_ = false;
  std::int64_t time_ms_ = 0;
  bool has_set_time_to_live_ = false;
  std::size_t resized_bytes_ = 0;
  std::size_t scanned_field_count_ = 0;
  std::size_t absent_field_count_ = 0;
  std::size_t deleted_cell_count_ = 0;
  std::uint32_t operation_index_ = 0;
  const Operation* operation_ = nullptr;
  Record* record_ = nullptr;
};

}  // namespace tandemkv
