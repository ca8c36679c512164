#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "data/operation_context.h"
#include "wire/operations.h"

namespace tandemkv {

// The spans must stay valid until the evaluation is complete.
struct EvaluationInput {
  Operations operations;
  std::span<Record* const> records;  // Of each operation. Their deadline cells are loaded.
  ReadPoint point;
  // See OperationContext.
  std::int64_t time_ms = 0;
  bool is_replay = false;
  const PendingAdditions* pending_additions = nullptr;
  const EvaluationLimits* limits = &default_evaluation_limits;
};

// The views are valid until the evaluator's next request.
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
  ByteBuffer* result_buffer = nullptr;  // If set, it holds result, and the reply may take it.
  std::string_view additions;  // T11: the amounts of the AddToField operations that have run.
  // T11: the outcome is Conflict, since an overflow depends on undecided additions.
  bool awaits_additions = false;
  bool exceeds_outcome_limit =
      false;  // I2: no operation has failed, but the results are too large.
};

// Computes the result and the effects of operations in slices, and changes no cell.
class Evaluator {
 public:
  // See delete_record for max_deleted_field_count.
  void begin_request(const EvaluationInput& input, const PendingVersions& versions,
                     std::size_t max_deleted_field_count);
  // Continues where the previous slice ended. Precondition: the records have been pinned since
  // then, and no cell of theirs has changed its value at the read point.
  SliceEnd run_slice(WorkLimit limit);

  [[nodiscard]] std::size_t get_slice_work() const { return context_.workspace.get_slice_work(); }
  // The operations, and the fields and elements of scans, that no later slice visits again.
  [[nodiscard]] std::size_t count_completed_steps() const {
    return operation_index_ + context_.totals.scanned_field_count +
           context_.totals.absent_field_count;
  }
  // Of the last operation that the slice reached.
  [[nodiscard]] std::string_view get_slice_key() const { return context_.operation->key; }
  [[nodiscard]] const CellLoad& get_missing_cells() const {
    return context_.workspace.get_missing_cells();
  }
  // After SliceEnd::MissingCells: those cells, and some that the following operations lack.
  std::vector<CellLoad> list_missing_cells();
  // U3: true if the evaluation needs no cell again that it has passed on its way to those.
  [[nodiscard]] bool is_scanning_forwards() const {
    return !context_.totals.has_descending_scan &&
           !get_missing_cells().first_name.starts_with(node_cell_tag);
  }
  // After SliceEnd::Complete.
  [[nodiscard]] Evaluation get_evaluation() const;
  ByteBuffer& get_result_buffer() { return context_.result.get_buffer(); }

 private:
  // An operation of kind StoreOutcome that has run, and the size of the effects before it.
  struct Savepoint {
    std::uint32_t operation_index;
    std::size_t effect_bytes;
  };

  // Sets the operation of context_, and what follows from its footprint. Returns false if it
  // interrupts the slice.
  bool open_operation(std::uint32_t index);
  bool start_operation();
  void run_operation();
  std::string read_version();
  void apply_condition(bool is_true);
  bool is_record_used_again();
  void store_outcome(const Savepoint& savepoint);

  EvaluationInput input_;
  std::size_t max_deleted_field_count_ = 0;
  OperationContext context_;
  std::uint32_t operation_index_ = 0;
  bool has_operation_started_ = false;
  std::size_t skip_end_ = 0;  // A false condition skips the operations before this index.
  std::optional<Savepoint> savepoint_;
};

}  // namespace tandemkv
