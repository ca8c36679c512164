#pragma once

// R9: a write's result above max_small_result_bytes is the only field of an internal record, so the
// cache, checkpoints and snapshots treat it as they treat other data. The write's entry creates the
// record, and the entry that frees the last completion with that result deletes it.

#include <string>
#include <string_view>

#include "common/keys.h"
#include "data/effects.h"

namespace tandemkv {

// Stands for such a result in entries and completions. No ResultItemKind has this value.
inline constexpr std::string_view result_record_marker = "\x7F";
inline constexpr std::string_view result_cell_name(&field_cell_tag, 1);  // The field has no name.

// index is that of the write's entry, and range is SplitState::range. A child repeats its parent's
// indexes in the same generation, so its keys also have its first hash. See get_stored_hash.
inline std::string make_result_key(LogIndex index, HashRange range) {
  const std::string key = std::string(result_record_prefix) + std::to_string(index);
  return range.first == 0 ? key : key + result_hash_separator + std::to_string(range.first);
}

// Encodes an Effect, without a second copy of result for its tag.
inline void append_result_effect(ByteBuffer& effects, std::string_view key,
                                 std::string_view result) {
  encode_fields(effects, key, result_cell_name, result.size() + 1);
  effects.append_byte(bytes_value_tag);
  effects.append_bytes(result);
}

}  // namespace tandemkv
