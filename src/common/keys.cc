#include "common/keys.h"

#define XXH_INLINE_ALL
#include <absl/strings/escaping.h>
#include <xxhash.h>

#include <charconv>

namespace tandemkv {

std::uint64_t hash_bytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::string_view find_key_tag(std::string_view key) {
  const std::size_t open = key.find('{');
  const std::size_t close = key.find('}', open);
  return close != std::string_view::npos ? key.substr(open + 1, close - open - 1) : "";
}

ShardId get_key_shard(std::string_view key, std::uint32_t shard_count) {
  if (const std::string_view tag = find_key_tag(key); !tag.empty()) {
    key = tag;
  }
  return ShardId{static_cast<std::uint32_t>(((hash_bytes(key) >> 32) * shard_count) >> 32)};
}

std::vector<std::string> make_key_per_shard(std::uint32_t shard_count) {
  std::vector<std::string> keys(shard_count);
  for (std::uint32_t number = 0, found_count = 0; found_count < shard_count; ++number) {
    const std::string tag = '{' + std::to_string(number) + '}';
    if (std::string& key = keys[to_integer(get_key_shard(tag, shard_count))]; key.empty()) {
      key = tag;
      ++found_count;
    }
  }
  return keys;
}

std::optional<std::int64_t> parse_integer(std::string_view text) {
  std::int64_t value = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, value);
  if (error != std::errc{} || stop != end || text.starts_with("-0") ||
      (text.size() > 1 && text[0] == '0')) {
    return std::nullopt;
  }
  return value;
}

std::string quote_bytes(std::string_view bytes, std::size_t max_quoted_bytes) {
  const std::size_t size = std::min(bytes.size(), max_quoted_bytes);
  return '"' + absl::CHexEscape({bytes.data(), size}) + (size < bytes.size() ? "\"..." : "\"");
}

}  // namespace tandemkv
