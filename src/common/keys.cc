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

KeyHash get_key_hash(std::string_view key) {
  const std::string_view tag = find_key_tag(key);
  return static_cast<KeyHash>(hash_bytes(tag.empty() ? key : tag) >> 32);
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
