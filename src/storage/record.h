#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace tandemkv {

// The cell that holds a record's expiry deadline. It sorts before every other cell name.
inline constexpr std::string_view deadline_cell_name = "d";

// Identifies a pending version (execution/pending_versions.h). Numbers increase per shard.
using VersionNumber = std::uint64_t;

// The committed value of one cell. An empty value means that the cell is absent.
class Cell {
 public:
  Cell(std::string_view name, std::string_view value);

  [[nodiscard]] std::string_view get_name() const { return {bytes_.get(), name_size_}; }
  [[nodiscard]] std::string_view get_value() const {
    return {bytes_.get() + name_size_, value_size_};
  }
  [[nodiscard]] std::size_t get_memory_bytes() const {
    return sizeof(Cell) + name_size_ + value_size_;
  }
  void set_value(std::string_view value);

  // The newest pending version, unless it is below the cache's first live version.
  VersionNumber newest_version = 0;

 private:
  friend struct Record;

  std::uint64_t name_prefix_;  // Big-endian, so that most comparisons need not read bytes_.
  std::unique_ptr<char[]> bytes_;
  std::uint32_t value_size_;
  std::uint16_t name_size_;

 public:
  bool is_written = false;  // The value came from the log, so it overrides the store's.
  bool is_dirty = false;
};

// The cached part of one record. Followers hold only the cells that they have written.
struct Record {
  // Returns the index of the first cell whose name is not less than name.
  [[nodiscard]] std::size_t find_lower_bound(std::string_view name) const;
  // Returns null if the record has no such cell.
  [[nodiscard]] const Cell* find_cell(std::string_view name) const;
  [[nodiscard]] bool has_cell_at(std::size_t index, std::string_view name) const;

  std::string key;
  std::vector<Cell> cells;   // Sorted by name.
  bool is_complete = false;  // cells includes every cell of the store.
  bool is_dirty = false;     // The record is in one of the cache's dirty lists.
  bool is_referenced = false;
  bool is_loading = false;
  std::uint32_t pin_count = 0;
  std::size_t memory_bytes = 0;
  VersionNumber newest_version = 0;
  std::uint64_t store_batch = 0;  // The batch that holds the cells that were last written back.
  std::unique_ptr<Record> next_in_bucket;
};

}  // namespace tandemkv
