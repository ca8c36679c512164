#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/types.h"

namespace tandemkv {

// The gateways of release 0.2 stored records with this key prefix. See RecordConverter.
inline constexpr std::string_view obsolete_record_prefix = "tandemkv:gateway:v1:";

// See shard/state/result_record.h. No request may name a key with this prefix.
inline constexpr std::string_view result_record_prefix = "\xFF\xFFtandemkv:result:";

// The commands restore, import and delete-prefix of release 0.3 stored counters with this prefix.
inline constexpr std::string_view fence_record_prefix = "\xFF\xFFtandemkv:fence:";

// Scans, backups and exports omit such a record.
inline bool is_internal_record(std::string_view key) {
  return key.starts_with(obsolete_record_prefix) || key.starts_with(result_record_prefix) ||
         key.starts_with(fence_record_prefix);
}

// Stable across releases and machines.
std::uint64_t hash_bytes(std::string_view bytes);

// Returns the text between the first '{' and the next '}', or an empty view.
std::string_view find_key_tag(std::string_view key);

// Hashes the key's tag if it is not empty, or else the whole key.
ShardId get_key_shard(std::string_view key, std::uint32_t shard_count);

// Returns one key of each shard, indexed by shard. Each is a key tag, such as "{12}".
std::vector<std::string> make_key_per_shard(std::uint32_t shard_count);

// Accepts only canonical decimal text: no sign but '-', no leading zero, no space.
std::optional<std::int64_t> parse_integer(std::string_view text);

// Returns a short quoted form of user bytes, with control characters escaped, for messages.
std::string quote_bytes(std::string_view bytes, std::size_t max_quoted_bytes = 80);

}  // namespace tandemkv
