#pragma once

// The byte formats of the WAL. See docs/disk-format.md.

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/types.h"
#include "tandemkv/status.h"

namespace tandemkv {

inline constexpr std::uint8_t wal_format_version = 1;

// Increases along the log, possibly with gaps. A recycled file gets a new number.
using SegmentNumber = std::uint32_t;

struct WalPosition {
  SegmentNumber segment = 0;
  std::uint32_t offset = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive in the generated comparison.
  auto operator<=>(const WalPosition&) const = default;
};

// The end of a prefix of one log. Equal boundaries imply equal prefixes.
struct WalBoundary {
  std::uint64_t log_id = 0;  // Random.
  WalPosition position;
  std::uint64_t checksum = 0;  // Chained over all preceding fragments.

  bool operator==(const WalBoundary&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.log_id, self.position.segment, self.position.offset, self.checksum);
  }
};

// V4: the last acknowledged write, in a file that survives a process crash but not a reboot.
struct WalMarker {
  WalBoundary durable_end;
  BootId boot_id = BootId::None;
};

inline constexpr std::uint32_t max_fragment_bytes = 1 << 20;  // With the header.

// A batch is one or more fragments. Each starts at a block boundary and lies within one segment.
struct FragmentHeader {
  std::uint16_t magic = 0x4B54;  // "TK"
  std::uint8_t version = wal_format_version;
  std::uint8_t is_last = 0;
  std::uint32_t payload_bytes = 0;
  WalPosition batch_start;  // The end of the preceding batch.
  std::uint64_t checksum = 0;
  // Also covers the log id and the fragment's position, so a stale or moved header is invalid.
  std::uint64_t header_checksum = 0;
};
static_assert(sizeof(FragmentHeader) == 32);

// Returns the size of a fragment with its header and padding.
constexpr std::uint64_t get_fragment_bytes(std::uint64_t payload_bytes, std::uint32_t block_bytes) {
  return (sizeof(FragmentHeader) + payload_bytes + block_bytes - 1) / block_bytes * block_bytes;
}

std::uint64_t extend_checksum(std::uint64_t previous_checksum, std::string_view payload);

// Writes header, with its header_checksum, to output.
void encode_fragment_header(FragmentHeader header, std::uint64_t log_id, WalPosition position,
                            char* output);
// Returns nothing unless input starts with a header that was encoded for log_id and position.
std::optional<FragmentHeader> decode_fragment_header(std::string_view input, std::uint64_t log_id,
                                                     WalPosition position);
// version is that of a header, or the first byte of a cursor.
Status check_wal_version(std::uint8_t version);

std::string encode_cursor(const WalBoundary& boundary);
// Precondition: cursor has the current format version.
WalBoundary decode_cursor(std::string_view cursor);

}  // namespace tandemkv
