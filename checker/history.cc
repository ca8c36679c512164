#include "checker/history.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/keys.h"

namespace tandemkv::checker {

bool HistoryHeader::is_sampled(std::string_view key) const {
  return sampled_shards.empty() ||
         std::find(sampled_shards.begin(), sampled_shards.end(),
                   static_cast<std::uint32_t>(get_key_shard(key, shard_count))) !=
             sampled_shards.end();
}

std::string abbreviate_value(std::string_view value) {
  constexpr std::size_t max_literal_bytes = 48;
  if (value.size() <= max_literal_bytes && !value.starts_with('#')) {
    return std::string(value);
  }
  return fmt::format("#{}:{:x}", value.size(), hash_bytes(value));
}

std::int64_t get_original_size(std::string_view abbreviated_value) {
  if (!abbreviated_value.starts_with('#')) {
    return static_cast<std::int64_t>(abbreviated_value.size());
  }
  return parse_integer(abbreviated_value.substr(1, abbreviated_value.find(':') - 1)).value_or(0);
}

}  // namespace tandemkv::checker
