#include "bench/values.h"

#include <array>
#include <charconv>

#include "bench/distributions.h"
#include "common/keys.h"
#include "tandemkv/request.h"

namespace tandemkv::bench {
namespace {

constexpr std::size_t tag_digit_count = 16;
constexpr std::size_t filler_offset_count = std::size_t{1} << 20;
constexpr std::string_view alphabet =
    "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ+/";

// Everything that a value's bytes follow from.
struct ValueParts {
  std::array<char, min_value_bytes> header;
  std::string_view filler;
};

ValueParts get_value_parts(std::uint64_t cell_hash, std::uint64_t tag_bits, std::size_t size) {
  static const std::string filler_source = [] {
    std::string bytes(max_value_bytes + filler_offset_count, 0);
    Random random(0);
    for (char& byte : bytes) {
      byte = alphabet[random.draw_index(alphabet.size())];
    }
    return bytes;
  }();
  const std::uint64_t checksum = combine_hashes(cell_hash + size, tag_bits);
  ValueParts parts{};
  for (std::size_t index = 0; index < min_value_bytes; ++index) {
    const std::uint64_t bits = index < tag_digit_count ? tag_bits : checksum;
    parts.header[index] = alphabet[(bits >> (60 - 4 * (index % tag_digit_count))) & 15];
  }
  parts.filler = std::string_view(filler_source)
                     .substr(checksum % filler_offset_count, size - min_value_bytes);
  return parts;
}

}  // namespace

std::uint64_t hash_cell(std::uint64_t key_hash, std::string_view field) {
  return combine_hashes(key_hash, hash_bytes(field));
}

void encode_value(std::uint64_t cell_hash, ValueTag tag, std::size_t size, std::string& value) {
  const ValueParts parts =
      get_value_parts(cell_hash, (std::uint64_t{tag.writer} << 32) | tag.version, size);
  value.assign(parts.header.data(), parts.header.size()).append(parts.filler);
}

std::optional<ValueTag> decode_value(std::uint64_t cell_hash, std::string_view value) {
  if (value.size() < min_value_bytes) {
    return std::nullopt;
  }
  std::uint64_t tag_bits = 0;
  std::from_chars(value.data(), value.data() + tag_digit_count, tag_bits, 16);
  const ValueParts parts = get_value_parts(cell_hash, tag_bits, value.size());
  if (!value.starts_with({parts.header.data(), parts.header.size()}) ||
      value.substr(min_value_bytes) != parts.filler) {
    return std::nullopt;
  }
  return ValueTag{static_cast<std::uint32_t>(tag_bits >> 32), static_cast<std::uint32_t>(tag_bits)};
}

}  // namespace tandemkv::bench
