#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "store/tables/table_reader.h"

namespace tandemkv {

// The views must outlive the cursors.
struct ReadOptions {
  std::string_view begin;
  std::string_view end;
  // Set if all keys are cells of one record, so that filters can rule out tables.
  std::optional<std::uint64_t> record_hash;
  // For each run if record_hash is set. Otherwise the runs share it in proportion to their sizes.
  std::size_t readahead_bytes = 0;
  TableAccess access;
  HashRange hashes;  // As in KeyRange. Cursors ignore it.
};

// Reads the entries of one run in key order. It blocks. It ends early after an error, so check
// get_status before using any entry that it has passed.
class RunCursor {
 public:
  RunCursor(StoreFiles& files, const Run& run, const ReadOptions& options);

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] std::string_view get_key() const { return key_.get_view(); }
  // Empty for a deletion. An encoded ValueLocation if is_location().
  [[nodiscard]] std::string_view get_payload() const { return payload_; }
  [[nodiscard]] bool is_location() const { return is_location_; }
  [[nodiscard]] const Table& get_table() const { return *table_; }
  // Precondition: is_valid().
  void advance_entry();

 private:
  // These two return false at the end and after an error.
  bool find_next_block();
  bool open_next_block();
  void decode_entry();

  StoreFiles& files_;
  const ReadOptions options_;
  std::span<const Slice> next_slices_;
  Status status_;
  // Of the current slice.
  const Table* table_ = nullptr;
  std::optional<TableReader> reader_;
  std::string_view begin_;
  std::string_view end_;
  // Of the current data block.
  std::string_view remaining_entries_;
  bool is_first_block_ = false;  // It may have keys before begin_.
  bool is_last_block_ = false;   // It may have keys from end_ on.
  // Of the current entry.
  bool is_valid_ = false;
  ByteBuffer key_;
  std::string_view payload_;
  bool is_location_ = false;
};

// Reads the newest entry of each key of some runs, in key order.
class MergingCursor {
 public:
  MergingCursor(StoreFiles& files, RunSpan runs, const ReadOptions& options);

  // Returns null at the end, and after an error in any run.
  [[nodiscard]] const RunCursor* get_entry() const {
    return order_.empty() ? nullptr : order_.front();
  }
  [[nodiscard]] const Status& get_status() const { return status_; }
  // Returns the size of the entry and of the older ones that it hides.
  // Precondition: get_entry() is not null.
  std::size_t advance_entry();

 private:
  // Moves the cursor at position, whose key has grown, back to its place in order_.
  void restore_order(std::size_t position);

  std::vector<RunCursor> cursors_;  // The newest run first. It never reallocates.
  std::vector<RunCursor*> order_;   // The valid cursors, by key and then by address.
  Status status_;
};

// Reads the values that are stored beside the blocks, and keeps the last file open.
class ValueReader {
 public:
  ValueReader(StoreFiles& files, const TableAccess& access) : files_(files), access_(access) {}

  // location is that of entry.
  FileReader& get_file(const RunCursor& entry, const ValueLocation& location);
  // The result is valid until the next call, or until entry advances.
  Result<std::string_view> read_value(const RunCursor& entry);

 private:
  StoreFiles& files_;
  const TableAccess access_;
  std::optional<FileReader> file_;
};

}  // namespace tandemkv
