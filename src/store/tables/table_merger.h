#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "store/tables/opened_store.h"
#include "store/tables/run_cursor.h"
#include "store/tables/table_writer.h"

namespace tandemkv {

// A part of a merge that has been written, and has no effect yet.
struct MergeStep {
  MergePlan plan;
  std::string end_key;  // It covers plan.region up to this key.
  // What replaces those entries: a new table, a slice that only changes its run, or nothing.
  std::optional<WrittenTable> output;
  std::optional<SliceInfo> moved_slice;
  // With either of these two, the step has failed and has left no file.
  Status read_error;
  bool is_out_of_space = false;  // Or the store is closing.
};

// Carries out the plans of a store's MergePlanner. A store has one at a time. It blocks.
class TableMerger {
 public:
  TableMerger(OpenedStore& store, TransferHandler handle_transfer);

  // Call these two alternately. Batches may be written during and between them.
  MergeStep write_step(MergePlan plan);
  void commit_step(const MergeStep& step);

 private:
  Status copy_entries(RunSpan runs, std::uint64_t table_bytes, MergeStep& step);
  Status copy_entry(const RunCursor& entry, ValueReader& values);

  OpenedStore& store_;
  std::uint64_t transferred_bytes_ = 0;  // In the current step.
  const TransferHandler handle_transfer_;
  FileWriter file_;
  TableWriter table_writer_;
};

}  // namespace tandemkv
