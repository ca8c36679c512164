#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "store/cell_hints.h"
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
  // Of the name that consists of tag and suffix.
  NamePrefix(char tag, std::string_view suffix)
      : high(read_byte(&tag, 0) | read_word(suffix) >> 8),
        low(suffix.size() > 7 ? read_word(suffix.substr(7)) : 0) {}

  // These two have no branch.
  bool operator==(const NamePrefix& other) const { return get_number() == other.get_number(); }
  bool operator<(const NamePrefix& other) const { return get_number() < other.get_number(); }

  // A hash, which is never 0.
  [[nodiscard]] std::uint8_t get_fingerprint() const {
    constexpr std::uint64_t multiplier = 0x9E3779B97F4A7C15;
    const std::uint64_t hash = (__builtin_bswap64(high) + __builtin_bswap64(low) * 31) * multiplier;
    return std::max<std::uint8_t>(hash >> 56, 1);
  }
  [[nodiscard]] bool is_element() const { return high >> 56 == element_cell_tag; }
  // Precondition: is_element().
  [[nodiscard]] std::size_t get_slot() const { return high >> 40 & 0xFFFF; }

  std::uint64_t high = 0;
  std::uint64_t low = 0;

 private:
  [[nodiscard]] __uint128_t get_number() const { return __uint128_t{high} << 64 | low; }
  static std::uint64_t read_byte(const char* bytes, std::size_t offset) {
    return std::uint64_t{static_cast<std::uint8_t>(bytes[offset])} << (56 - 8 * offset);
  }
  static std::uint64_t read_half_word(const char* bytes, std::size_t offset) {
    std::uint32_t half_word = 0;
    std::memcpy(&half_word, bytes + offset, sizeof half_word);
    return std::uint64_t{__builtin_bswap32(half_word)} << (32 - 8 * offset);
  }
  // Overlapping reads cover each size without a loop.
  static std::uint64_t read_word(std::string_view bytes) {
    const std::size_t size = std::min<std::size_t>(bytes.size(), 8);
    const char* const data = bytes.data();
    if (size >= 4) {
      return read_half_word(data, 0) | read_half_word(data, size - 4);
    }
    return size == 0 ? 0
                     : read_byte(data, 0) | read_byte(data, size / 2) | read_byte(data, size - 1);
  }
};

// The committed value of one cell. An empty value means that the cell is absent. A short name is in
// the cell, and so is a short value beside it, so their views are valid only until the cell moves.
class Cell {
 public:
  Cell(std::string_view name, std::string_view value);
  Cell(Cell&& other) noexcept { *this = std::move(other); }
  Cell& operator=(Cell&& other) noexcept {
    free_block();
    *this = std::as_const(other);
    other.forget_block();
    return *this;
  }
  ~Cell() { free_block(); }

  [[nodiscard]] std::string_view get_name() const {
    return {has_long_name() ? storage_.block : name_start_.data(), name_size_};
  }
  [[nodiscard]] NamePrefix get_prefix() const {
    const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(name_start_);
    NamePrefix prefix;
    prefix.high = __builtin_bswap64(words[0]);
    prefix.low = __builtin_bswap64(words[1]);
    return prefix;
  }
  // These take NamePrefix(name). Most comparisons read no byte of the name.
  [[nodiscard]] bool has_name(std::string_view name, const NamePrefix& prefix) const {
    return get_prefix() == prefix && name_size_ == name.size() &&
           (name.size() <= NamePrefix::byte_count || get_name() == name);
  }
  [[nodiscard]] bool is_before(std::string_view name, const NamePrefix& prefix) const {
    if (get_prefix() != prefix) {
      return get_prefix() < prefix;
    }
    return name.size() <= NamePrefix::byte_count ? name_size_ < name.size() : get_name() < name;
  }
  [[nodiscard]] std::string_view get_value() const {
    return {has_block() ? storage_.block + get_value_offset() : storage_.short_value.data(),
            value_size_};
  }
  // Empty if the cell has none.
  [[nodiscard]] std::string_view get_block() const {
    return has_block() ? std::string_view(storage_.block, get_value_offset() + value_size_)
                       : std::string_view();
  }
  // An estimate, in which a short name stands for the unused end of the block.
  [[nodiscard]] std::size_t get_memory_bytes() const {
    return sizeof(Cell) + name_size_ + value_size_;
  }
  // Precondition: value is not a view of this cell.
  void set_value(std::string_view value);

  // The newest pending version, unless it is below the cache's first live version.
  VersionNumber newest_version = 0;

 private:
  static constexpr std::size_t max_short_value_bytes = sizeof(char*);
  static constexpr std::size_t capacity_unit_bytes = 16;

  // Shares the block.
  Cell& operator=(const Cell&) = default;

  [[nodiscard]] bool has_long_name() const { return name_size_ > NamePrefix::byte_count; }
  [[nodiscard]] bool has_block() const {
    return has_long_name() || value_size_ > max_short_value_bytes;
  }
  [[nodiscard]] std::size_t get_value_offset() const { return has_long_name() ? name_size_ : 0; }
  // Precondition: has_block().
  [[nodiscard]] std::size_t get_capacity() const {
    return capacity_units_ != 0 ? capacity_units_ * capacity_unit_bytes
                                : get_value_offset() + value_size_;
  }
  void forget_block() {
    name_size_ = 0;
    value_size_ = 0;
  }
  void free_block() {
    if (has_block()) {
      std::allocator<char>().deallocate(storage_.block, get_capacity());
    }
  }
  // long_name is empty for a short name.
  void replace_block(std::string_view long_name, std::size_t value_size);

  std::array<char, NamePrefix::byte_count> name_start_{};
  union {
    char* block;  // A long name, and the value.
    std::array<char, max_short_value_bytes> short_value;
  } storage_{};
  std::uint32_t value_size_ = 0;
  std::uint16_t name_size_ = 0;

 public:
  bool is_written : 1 = false;  // The value came from the log, so it overrides the store's.
  bool is_dirty : 1 = false;
  bool freeze_parity : 1 = false;  // That of the cache when the cell was last written.
  bool is_large : 1 = false;       // A field whose bytes the cache may leave to the store.
  bool is_truncated : 1 = false;   // It has done so, and the value is only its tag.

 private:
  std::uint8_t capacity_units_ = 0;  // Of a small block. A large one is always full.
};

// Returns the index of the first of the sorted cells whose prefix is not less than prefix.
inline std::size_t find_prefix(std::span<const Cell> cells, const NamePrefix& prefix) {
  const auto is_before = [&](const Cell& cell) { return cell.get_prefix() < prefix; };
  return static_cast<std::size_t>(std::ranges::partition_point(cells, is_before) - cells.begin());
}

// The cells of one record, sorted by name. A large list is split into chunks, so that an insertion
// moves a bounded number of cells. A small list is only its first chunk.
class CellList {
 public:
  static constexpr std::size_t small_cell_count = CellHints::small_cell_count;
  static constexpr std::size_t max_chunk_cell_count = 1024;
  // Once there are several chunks, an insertion splits one of this size.
  static constexpr std::size_t split_cell_count = 192;

  [[nodiscard]] bool is_empty() const { return first_chunk_.empty(); }
  [[nodiscard]] std::span<const Cell> get_first_chunk() const { return first_chunk_; }
  // Returns the cell that probably has the name, or null, without reading any cell. Without a hint,
  // it finds the elements and the header of a record with a single list.
  [[nodiscard]] const Cell* guess_cell(const NamePrefix& prefix) const {
    if (first_chunk_.size() <= small_cell_count) {
      const std::size_t index = hints_.find_fingerprint(prefix.get_fingerprint());
      return index != CellHints::no_index ? &first_chunk_[index] : nullptr;
    }
    const std::size_t index = prefix.is_element()
                                  ? prefix.get_slot()
                                  : hints_.find_recent_index(prefix.get_fingerprint());
    return &first_chunk_[std::min(index, first_chunk_.size() - 1)];
  }
  // These two return null if there is no such cell.
  [[nodiscard]] const Cell* find_cell(std::string_view name) const;
  [[nodiscard]] const Cell* find_first_cell(std::string_view name) const {
    const NamePrefix prefix(name);
    return hints_.get_first_fingerprint() == prefix.get_fingerprint() &&
                   first_chunk_.front().has_name(name, prefix)
               ? first_chunk_.data()
               : nullptr;
  }
  // Returns the last cell before name, or null.
  [[nodiscard]] const Cell* find_previous_cell(std::string_view name) const;
  // Returns the cell at index of the first chunk if it has name, or else null.
  Cell* find_cell_at(std::size_t index, std::string_view name) {
    return index < first_chunk_.size() && first_chunk_[index].has_name(name, NamePrefix(name))
               ? &first_chunk_[index]
               : nullptr;
  }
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
    const std::size_t old_first_size = first_chunk_.size();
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
    const bool has_first_chunk_changed = first_chunk_.size() != old_first_size;
    if (later_chunks_) {
      erase_empty_chunks(start.chunk, location.chunk);
    }
    if (has_first_chunk_changed) {
      update_fingerprints(0);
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
  void update_fingerprints(std::size_t first_index);
  void split_chunk(Location insertion);
  // Of those from first_index to before end_index. Each call may move all later chunks, so a slice
  // calls it once. Precondition: has_several_chunks().
  void erase_empty_chunks(std::size_t first_index, std::size_t end_index);

  // Invariant: no chunk is empty, unless the list is.
  Chunk first_chunk_;
  std::unique_ptr<LaterChunks> later_chunks_;
  mutable CellHints hints_;  // For first_chunk_.
};

// The cached part of one record. Followers hold only the cells that they have written.
class alignas(64) Record {
 public:
  explicit Record(std::string_view key) : key_(key.begin(), key.end()) {}

  [[nodiscard]] std::string_view get_key() const { return {key_.data(), key_.size()}; }
  [[nodiscard]] const Cell* find_deadline() const {
    return cells.find_first_cell(deadline_cell_name);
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
  absl::InlinedVector<char, 40> key_;  // A usual key fills the rest of two cache lines.
};

}  // namespace tandemkv
