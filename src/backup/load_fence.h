#pragma once

// The requests of a command that has ended can still be in transit. Each shard therefore has a
// counter, which a command that replaces or deletes records increments before it reads or writes
// them. Each of its writes requires the value that it has last read. A command that is still
// running reads the counter again and repeats that write, so concurrent commands all complete.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/keys.h"
#include "tandemkv/operation.h"

namespace tandemkv {

inline constexpr std::string_view fence_field = "command_count";

// Returns the key of each shard's counter.
inline std::vector<std::string> make_fence_keys(std::uint32_t shard_count) {
  std::vector<std::string> keys = make_key_per_shard(shard_count);
  for (std::string& key : keys) {
    key.insert(0, fence_record_prefix);
  }
  return keys;
}

inline Operation make_fence_condition(std::string_view fence_key, std::int64_t command_count) {
  return {OperationKind::RequireAtMost, fence_key, fence_field, {}, command_count};
}

}  // namespace tandemkv
