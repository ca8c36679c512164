#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// Self-describing values. A value is a header of 20 hexadecimal digits (writer, version, checksum
// of the cell and size) and printable, incompressible filler that follows from the header. A reader
// can therefore verify every byte without knowing what was written.
namespace tandemkv::bench {

inline constexpr std::size_t min_value_bytes = 20;
inline constexpr std::size_t item_value_bytes = 48;

struct ValueTag {
  std::uint32_t writer = 0;   // The session, or the record's index for a loaded value.
  std::uint32_t version = 0;  // Unique per writer. 0 for a loaded value.

  bool operator==(const ValueTag&) const = default;
};

// The version of an element that is appended to a subscribed record is its time in the run.
inline std::uint32_t make_message_version(double run_seconds) {
  return static_cast<std::uint32_t>(static_cast<std::int64_t>(run_seconds * 1e6));
}

// Identifies a field of a record in checksums and in the ledger.
std::uint64_t hash_cell(std::uint64_t key_hash, std::string_view field);

// Replaces the content of value. size is from min_value_bytes to max_value_bytes.
void encode_value(std::uint64_t cell_hash, ValueTag tag, std::size_t size, std::string& value);
// Returns nothing if value is damaged, truncated or belongs to another cell.
std::optional<ValueTag> decode_value(std::uint64_t cell_hash, std::string_view value);

}  // namespace tandemkv::bench
