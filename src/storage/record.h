#pragma once

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <string_view>
#include <vector>

namespace tandemkv {

// The cell that holds a record's expiry deadline. It sorts before every other cell name.
inline constexpr std::string_view deadline_cell_name = "d";
inline constexpr char element_cell_tag = 'e';

// Identifies a pending version (execution/pending_versions.h). Numbers increase per shard.
using VersionNumber = std::uint64_t;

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

 private:
  std::uint8_t capacity_units_ = 0;  // Of bytes_, if it is small; otherwise 0.
};

// The cached part of one record. Followers hold only the cells that they have written.
class alignas(64) Record {
 public:
  // In a larger record, a search first tries the guessed index or else the last cell, which finds
  // the elements and the header of a single list at once.
  static constexpr std::size_t small_cell_count = 12;

  explicit Record(std::string_view key) : key_(key.begin(), key.end()) {}

  [[nodiscard]] std::string_view get_key() const { return {key_.data(), key_.size()}; }
  // Returns the index of the first cell whose name is not less than name.
  [[nodiscard]] std::size_t find_lower_bound(std::string_view name, bool& is_equal) const;
  // Returns null if the record has no such cell.
  [[nodiscard]] const Cell* find_cell(std::string_view name) const;
  [[nodiscard]] const Cell* find_deadline() const {
    const bool is_found = !cells.empty() && cells.front().has_name(deadline_cell_name,
                                                                   NamePrefix(deadline_cell_name));
    return is_found ? cells.data() : nullptr;
  }

  std::vector<Cell> cells;   // Sorted by name.
  bool is_complete = false;  // cells includes every cell of the store.
  bool is_dirty = false;     // The record is in the cache's dirty list.
  bool is_referenced = false;
  bool is_loading = false;
  std::uint32_t pin_count = 0;
  std::size_t memory_bytes = 0;
  VersionNumber newest_version = 0;
  std::uint64_t store_batch = 0;  // The batch that holds the cells that were last written back.

 private:
  absl::FixedArray<char, 56> key_;  // A usual key fills the rest of the record's two cache lines.
};

}  // namespace tandemkv
