#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "archive/format/archive_format.h"
#include "store/record_store.h"

namespace tandemkv {

// Returns the next encoded StorePairs of a sequence in key order, or an empty string at its end.
using PairSource = std::function<Result<std::string>()>;
using PairHandler = std::function<Status(const StorePair&)>;

// Passes each key of sources in range once, in key order, with the value of the last source that
// has it. That includes deletions. It ignores range.hashes.
Status merge_pairs(std::vector<PairSource> sources, const KeyRange& range,
                   const PairHandler& handle_pair);

// Returns the items that can have keys of range, given the ascending last key of each.
template <typename Item>
std::span<const Item> select_key_range(const std::vector<Item>& items, const KeyRange& range,
                                       const auto& get_last_key) {
  const auto last = std::ranges::lower_bound(items, range.end, {}, get_last_key);
  return {std::ranges::lower_bound(items, range.begin, {}, get_last_key),
          last == items.end() ? last : last + 1};
}

}  // namespace tandemkv
