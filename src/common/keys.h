#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/hash_range.h"
#include "common/types.h"

namespace tandemkv {

// The gateways of release 0.2 stored records with this key prefix. See RecordConverter.
inline constexpr std::string_view obsolete_record_prefix = "tandemkv:gateway:v1:";

// See shard/state/result_record.h. No request may name a key with this prefix.
inline constexpr std::string_view result_record_prefix = "\xFF\xFFtandemkv:result:";

// In such a key of a child shard, it precedes the first hash of that shard in decimal.
inline constexpr char result_hash_separator = '@';

// The commands restore, import and delete-prefix of release 0.3 stored counters with this prefix.
inline constexpr std::string_view fence_record_prefix = "\xFF\xFFtandemkv:fence:";
// Y6: a node reads such a key to confirm that it leads. Nothing writes such a record, so its read
// waits for no lock and no commit.
inline constexpr std::string_view history_probe_prefix = "\xFF\xFFtandemkv:history:";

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
KeyHash get_key_hash(std::string_view key);

// These two hold only for a cluster without splits. Routing uses a ShardTable.
inline ShardId get_founding_shard(KeyHash hash, std::uint32_t founding_count) {
  return ShardId{static_cast<std::uint32_t>((std::uint64_t{hash} * founding_count) >> 32)};
}
inline ShardId get_key_shard(std::string_view key, std::uint32_t founding_count) {
  return get_founding_shard(get_key_hash(key), founding_count);
}

// Accepts only canonical decimal text: no sign but '-', no leading zero, no space.
std::optional<std::int64_t> parse_integer(std::string_view text);

// Returns a short quoted form of user bytes, with control characters escaped, for messages.
std::string quote_bytes(std::string_view bytes, std::size_t max_quoted_bytes = 80);

}  // namespace tandemkv
