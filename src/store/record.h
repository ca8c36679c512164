#pragma once

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "store/cell_names.h"

namespace tandemkv {

// Identifies a pending version (data/pending_versions.h). Numbers increase per shard.
using VersionNumber = std::uint64_t;
// Numbers the write-back batches of one process, from 1.
using StoreBatchNumber = std::uint32_t;

// The first 16 bytes of a name, big-endian and padded with zeros. Prefixes sort like names.
struct NamePrefix {
  static constexpr std::size_t byte_count = 16;

  NamePrefix() = default;
  explicit NamePrefix(std::string_view name)
      : high(read_word(name)), low(name.size() > 8 ? read_word(name.substr(8)) : 0) {}

  auto operator<=>(const NamePrefix&) const = default;

  // A cell whose name starts with 'e' and a 16-bit slot is usually at about that index.
  [[nodiscard]] std::size_t guess_index() const {
    return high >> 56 == element_cell_tag ? high >> 40 & 0xFFFF : SIZE_MAX;
  }

  std::uint64_t high = 0;
  std::uint64_t low = 0;

 private:
  static std::uint64_t read_word(std::string_view bytes) {
    std::uint64_t word = 0;
    if (bytes.size() >= sizeof word) {
      std::memcpy(&word, bytes.data(), sizeof word);
      return __builtin_bswap64(word);
    }
    for (std::size_t index = 0; index < bytes.size(); ++index) {
      word |= std::uint64_t{static_cast<std::uint8_t>(bytes[index])} << (56 - 8 * index);
    }
    return word;
  }
};

// The committed value of one cell. An empty value means that the cell is absent.
class Cell {
 public:
  Cell(std::string_view name, std::string_view value);

  [[nodiscard]] std::string_view get_name() const { return {bytes_.get(), name_size_}; }
  [[nodiscard]] const NamePrefix& get_prefix() const { return name_prefix_; }
  // These take NamePrefix(name). Most comparisons read no byte of the name.
  [[nodiscard]] bool has_name(std::string_view name, const NamePrefix& prefix) const {
    return name_prefix_ == prefix && name_size_ == name.size() &&
           (name.size() <= NamePrefix::byte_count || get_name() == name);
  }
  [[nodiscard]] bool is_before(std::string_view name, const NamePrefix& prefix) const {
    if (name_prefix_ != prefix) {
      return name_prefix_ < prefix;
    }
    return name.size() <= NamePrefix::byte_count ? name_size_ < name.size() : get_name() < name;
  }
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
  void allocate_bytes(std::string_view name, std::size_t value_size);

  NamePrefix name_prefix_;
  std::unique_ptr<char[]> bytes_;
  std::uint32_t value_size_ = 0;
  std::uint16_t name_size_;

 public:
  bool is_written : 1 = false;  // The value came from the log, so it overrides the store's.
  bool is_dirty : 1 = false;
  bool freeze_parity : 1 = false;  // That of the cache when the cell was last written.
  bool is_large : 1 = false;       // A field whose bytes the cache may leave to the store.
  bool is_truncated : 1 = false;   // It has done so, and the value is only its tag.

 private:
  std::uint8_t capacity_units_ = 0;  // Of bytes_, if it is small; otherwise 0.
};

// The cells of one record, sorted by name. A large list is split into chunks, so that an insertion
// moves a bounded number of cells. A small list is only its first chunk.
class CellList {
 public:
  // In a larger chunk, a search first tries the guessed index or else the last cell, which finds
  // the elements and the header of a single list at once.
  static constexpr std::size_t small_cell_count = 12;
  static constexpr std::size_t max_chunk_cell_count = 1024;
  // Once there are several chunks, an insertion splits one of this size.
  static constexpr std::size_t split_cell_count = 192;

  [[nodiscard]] bool is_empty() const { return first_chunk_.empty(); }
  [[nodiscard]] std::span<const Cell> get_first_chunk() const { return first_chunk_; }
  // Returns null if there is no such cell.
  [[nodiscard]] const Cell* find_cell(std::string_view name) const;
  // Returns the cell, and true if it was missing and has been inserted with value.
  std::pair<Cell&, bool> insert_cell(std::string_view name, std::string_view value);

  // Calls visit_cell(cell) in order, from the first name that is not less than first_name, until it
  // returns false. It must not insert cells.
  void visit_cells(std::string_view first_name, const auto& visit_cell) const {
    for (Location location = find_lower_bound(first_name); location.chunk < get_chunk_count();
         location = {location.chunk + 1}) {
      for (const Cell& cell : std::span(get_chunk(location.chunk)).subspan(location.index)) {
        if (!visit_cell(cell)) {
          return;
        }
      }
    }
  }

  // Calls update_cell(cell) in order from first_name on, and erases the cells for which it returns
  // false. Stops once has_budget() is false. Returns the name of the next cell, or an empty string.
  std::string update_cells(std::string_view first_name, const auto& has_budget,
                           const auto& update_cell) {
    const Location start = first_name.empty() ? Location{} : find_lower_bound(first_name);
    std::string next_name;
    Location location = start;
    for (; location.chunk < get_chunk_count() && next_name.empty();
         location = {location.chunk + 1}) {
      Chunk& chunk = get_chunk(location.chunk);
      auto cell = chunk.begin() + static_cast<std::ptrdiff_t>(location.index);
      auto kept_end = cell;
      for (; cell != chunk.end() && has_budget(); ++cell) {
        if (update_cell(*cell)) {
          if (kept_end != cell) {
            *kept_end = std::move(*cell);
          }
          ++kept_end;
        }
      }
      if (cell = chunk.erase(kept_end, cell); cell != chunk.end()) {
        next_name = cell->get_name();
      }
    }
    if (later_chunks_) {
      erase_empty_chunks(start.chunk, location.chunk);
    }
    return next_name;
  }

  [[nodiscard]] bool has_several_chunks() const { return later_chunks_ != nullptr; }
  struct ErasedTail {
    std::string first_name;
    std::size_t memory_bytes = 0;
  };
  // Erases a bounded number of the last cells. Precondition: has_several_chunks().
  ErasedTail erase_tail();

 private:
  using Chunk = std::vector<Cell>;
  struct LaterChunks : std::vector<Chunk> {
    std::size_t last_found_index = 0;  // A large request mostly visits cells in order.
  };
  struct Location {
    std::size_t chunk = 0;
    std::size_t index = 0;  // May be the size of the chunk.
    bool is_equal = false;
  };

  [[nodiscard]] std::size_t get_chunk_count() const {
    return later_chunks_ ? later_chunks_->size() + 1 : 1;
  }
  [[nodiscard]] const Chunk& get_chunk(std::size_t index) const {
    return index == 0 ? first_chunk_ : (*later_chunks_)[index - 1];
  }
  Chunk& get_chunk(std::size_t index) {
    return index == 0 ? first_chunk_ : (*later_chunks_)[index - 1];
  }
  [[nodiscard]] Location find_lower_bound(std::string_view name) const;
  void split_chunk(Location insertion);
  // Of those from first_index to before end_index. Each call may move all later chunks, so a slice
  // calls it once. Precondition: has_several_chunks().
  void erase_empty_chunks(std::size_t first_index, std::size_t end_index);

  // Invariant: no chunk is empty, unless the list is.
  Chunk first_chunk_;
  std::unique_ptr<LaterChunks> later_chunks_;
};

// The cached part of one record. Followers hold only the cells that they have written.
class alignas(64) Record {
 public:
  explicit Record(std::string_view key) : key_(key.begin(), key.end()) {}

  [[nodiscard]] std::string_view get_key() const { return {key_.data(), key_.size()}; }
  [[nodiscard]] const Cell* find_deadline() const {
    const Cell* const cell = cells.get_first_chunk().data();
    const bool is_found =
        !cells.is_empty() && cell->has_name(deadline_cell_name, NamePrefix(deadline_cell_name));
    return is_found ? cell : nullptr;
  }

  CellList cells;
  bool is_complete = false;  // cells includes every cell of the store.
  bool is_dirty = false;     // The record is in the cache's dirty list.
  bool is_referenced = false;
  bool is_watched = false;             // A sliced evaluation uses it, and must learn of changes.
  bool has_large_value = false;        // It may stay true when no cell is large any more.
  bool has_truncatable_value = false;  // A large value was loaded or written back, and is whole.
  std::uint8_t large_read_count = 0;   // Since the clock hand last passed. Saturates.
  std::uint32_t pin_count = 0;
  StoreBatchNumber store_batch = 0;  // The batch that holds the cells that were last written back.
  std::size_t memory_bytes = 0;
  VersionNumber newest_version = 0;

 private:
  absl::FixedArray<char, 48> key_;  // A usual key fills the rest of the record's two cache lines.
};

}  // namespace tandemkv
