#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "store/posix/store_files.h"
#include "store/posix/table_index.h"

namespace tandemkv {

// The views must outlive the cursors.
struct ReadOptions {
  std::string_view begin;
  std::optional<std::string_view> end;
  std::size_t readahead_bytes = 0;
  // Set if all keys are cells of one record, so that filters can rule out tables.
  std::optional<std::uint64_t> record_hash;
  IndexCache* index_cache = nullptr;  // May be null.
  bool is_direct = false;             // Bypasses the page cache.
};

// Reads the entries of one table in key order. It blocks. It ends early after an error, so check
// get_status before using any entry that it has passed.
class TableCursor {
 public:
  TableCursor(const StoreDirectory& directory, const TableInfo& table, bool is_metadata,
              const ReadOptions& options);

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] std::string_view get_key() const { return key_.get_view(); }
  // Empty for a deletion. An encoded ValueLocation if is_location().
  [[nodiscard]] std::string_view get_payload() const { return payload_; }
  [[nodiscard]] bool is_location() const { return is_location_; }
  // Precondition: is_valid().
  void advance_entry();

 private:
  // These return null or false at the end and after an error.
  std::shared_ptr<const IndexBlock> read_index(const BlockHandle& block);
  bool open_data_block();
  bool open_next_data_block();

  const FileNumber file_number_;
  const ReadOptions options_;
  FileReader file_;
  Status status_;
  std::shared_ptr<const IndexBlock> root_;
  std::size_t root_position_ = 0;
  std::shared_ptr<const IndexBlock> index_;
  std::size_t index_position_ = 0;
  std::string_view remaining_entries_;  // Of the data block.
  bool is_last_block_ = false;          // It reaches options_.end.
  bool is_valid_ = false;
  ByteBuffer key_;
  std::string_view payload_;
  bool is_location_ = false;
};

// Reads the newest entry of each key of a partition's tables, in key order.
class MergingCursor {
 public:
  MergingCursor(const StoreDirectory& directory, const Partition& partition,
                std::size_t first_table, const ReadOptions& options);

  // Returns null at the end, and after an error in any table.
  [[nodiscard]] const TableCursor* get_entry() const {
    return order_.empty() ? nullptr : order_.front();
  }
  [[nodiscard]] const Status& get_status() const { return status_; }
  // Precondition: get_entry() is not null.
  void advance_entry();

 private:
  // Moves the cursor at position, whose key has grown, back to its place in order_.
  void restore_order(std::size_t position);

  std::vector<TableCursor> cursors_;  // The newest table first. It never reallocates.
  std::vector<TableCursor*> order_;   // The valid cursors, by key and then by address.
  Status status_;
};

// Reads values from value files, and keeps the last file open.
class ValueReader {
 public:
  ValueReader(const StoreDirectory& directory, bool is_direct)
      : directory_(directory), is_direct_(is_direct) {}

  FileReader& get_file(FileNumber file);
  // The result is valid until the next call, or until entry advances.
  Result<std::string_view> read_value(const TableCursor& entry);

 private:
  const StoreDirectory& directory_;
  const bool is_direct_;
  FileNumber file_number_ = 0;
  std::optional<FileReader> file_;
};

}  // namespace tandemkv
