#include "wal/wal_format.h"

#include <xxhash.h>

#include <bit>
#include <cstring>

#include "common/check.h"
#include "common/checksum.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

std::uint64_t get_header_checksum(FragmentHeader header, std::uint64_t log_id,
                                  WalPosition position) {
  header.header_checksum = std::bit_cast<std::uint64_t>(position);
  return XXH3_64bits_withSeed(&header, sizeof header, log_id);
}

}  // namespace

std::uint64_t extend_checksum(std::uint64_t previous_checksum, std::string_view payload) {
  return compute_checksum(payload, previous_checksum);
}

void encode_fragment_header(FragmentHeader header, std::uint64_t log_id, WalPosition position,
                            char* output) {
  header.header_checksum = get_header_checksum(header, log_id, position);
  std::memcpy(output, &header, sizeof header);
}

std::optional<FragmentHeader> decode_fragment_header(std::string_view input, std::uint64_t log_id,
                                                     WalPosition position) {
  FragmentHeader header;
  if (input.size() < sizeof header) {
    return std::nullopt;
  }
  std::memcpy(&header, input.data(), sizeof header);
  if (header.header_checksum != get_header_checksum(header, log_id, position)) {
    return std::nullopt;
  }
  return header;
}

Status check_wal_version(std::uint8_t version) {
  return version == wal_format_version
             ? Status()
             : make_error(ErrorCode::InvalidArgument,
                          "the WAL has format version {}; this program reads version {}", version,
                          wal_format_version);
}

std::string encode_cursor(const WalBoundary& boundary) {
  return encode_to_string(wal_format_version, boundary);
}

WalBoundary decode_cursor(std::string_view cursor) {
  std::uint8_t version = 0;
  WalBoundary boundary;
  const bool is_valid = decode_fields(cursor, version, boundary);
  CHECK_INVARIANT(is_valid && version == wal_format_version,
                  "the WAL cursor of {} bytes with version={} is malformed", cursor.size(),
                  version);
  return boundary;
}

}  // namespace tandemkv
