#pragma once

// L4: an entry keeps the checksum of the leader that created it, so a replica whose memory changes
// its copy cannot pass that change on. The checksum follows the entry's first byte, which has its
// kind and a flag. Entries of earlier releases have neither; see legacy_entries.h.

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "common/types.h"

namespace tandemkv {

struct EntryRun;

inline constexpr std::uint8_t entry_checksum_flag = 0x60;
inline constexpr std::uint8_t entry_kind_mask = 0x1F;
inline constexpr std::size_t entry_checksum_bytes = 4;

// The first byte and the checksum.
using EntryHeader = std::array<char, 1 + entry_checksum_bytes>;

// Precondition of these three: entry is not empty.
inline std::uint8_t get_entry_kind(std::string_view entry) {
  return static_cast<std::uint8_t>(entry.front()) & entry_kind_mask;
}
inline bool has_entry_checksum(std::string_view entry) {
  return static_cast<std::uint8_t>(entry.front()) > entry_kind_mask;
}
// Returns what follows the first byte and any checksum.
inline std::string_view get_entry_body(std::string_view entry) {
  return entry.substr(has_entry_checksum(entry) ? std::min(sizeof(EntryHeader), entry.size()) : 1);
}

// Precondition: kind <= entry_kind_mask.
EntryHeader make_entry_header(ShardId shard, Position position, std::uint8_t kind,
                              std::string_view body);

// True if entry has the checksum of this shard and position.
bool is_entry_intact(ShardId shard, Position position, std::string_view entry);

// Returns the index of the first entry of run that may be bad, and removes it and the later ones
// from run. Returns 0 if there is none. An entry up to skipped_index may be bad if an intact one
// follows, which shows that the sizes are right.
LogIndex cut_run_at_bad_entry(ShardId shard, EntryRun& run, LogIndex skipped_index = 0);

}  // namespace tandemkv
