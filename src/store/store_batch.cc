#include "store/store_batch.h"

#include <endian.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <tuple>

#include "common/check.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t digit_bytes = sizeof(std::uint64_t);

// Keys share long prefixes and are scattered over the batch, so a comparison of whole keys costs
// two cache misses. Sorting on 8 bytes at a time reads each key once per digit instead.
struct SortItem {
  std::uint64_t digit = 0;       // The key's bytes at the current depth, padded with zeros.
  std::uint32_t digit_size = 0;  // The number of those bytes that are not padding.
  std::uint32_t pair_index = 0;
};

// Items whose keys are equal in their first depth bytes.
struct SortRange {
  std::span<SortItem> items;
  std::size_t depth = 0;
};

// Sorts range by one digit, and adds the groups of equal digits to ranges, the lowest last.
void split_range(const std::vector<StorePair>& pairs, SortRange range,
                 std::vector<SortRange>& ranges) {
  for (SortItem& item : range.items) {
    const std::string_view bytes = pairs[item.pair_index].key.substr(range.depth, digit_bytes);
    std::uint64_t digit = 0;
    std::copy_n(bytes.data(), bytes.size(), reinterpret_cast<char*>(&digit));
    item.digit = be64toh(digit);
    item.digit_size = bytes.size();
  }
  const auto compare = [](const SortItem& left, const SortItem& right) {
    return std::tie(left.digit, left.digit_size) < std::tie(right.digit, right.digit_size);
  };
  if (!std::is_sorted(range.items.begin(), range.items.end(), compare)) {
    std::sort(range.items.begin(), range.items.end(), compare);
  }
  for (std::size_t end = range.items.size(); end > 0;) {
    std::size_t begin = end - 1;
    while (begin > 0 && !compare(range.items[begin - 1], range.items[begin])) {
      --begin;
    }
    std::span<SortItem> group = range.items.subspan(begin, end - begin);
    if (group.front().digit_size < digit_bytes) {  // The keys are equal.
      group = {&*std::max_element(group.begin(), group.end(),
                                  [](const auto& left, const auto& right) {
                                    return left.pair_index < right.pair_index;
                                  }),
               1};
    }
    ranges.push_back({group, range.depth + digit_bytes});
    end = begin;
  }
}

}  // namespace

std::vector<StorePair> sort_pairs(std::string_view encoded_pairs) {
  std::vector<StorePair> pairs;
  std::vector<SortItem> items;
  for (Decoder decoder(encoded_pairs); !decoder.is_at_end();) {
    items.push_back({.pair_index = static_cast<std::uint32_t>(pairs.size())});
    decoder(pairs.emplace_back());
    CHECK_INVARIANT(decoder.is_ok(), "pair {} of a store batch is malformed", pairs.size());
  }
  std::vector<StorePair> sorted_pairs;
  sorted_pairs.reserve(pairs.size());
  for (std::vector<SortRange> ranges = {{items}}; !ranges.empty();) {
    const SortRange range = ranges.back();
    ranges.pop_back();
    if (range.items.size() == 1) {
      sorted_pairs.push_back(pairs[range.items.front().pair_index]);
    } else {
      split_range(pairs, range, ranges);
    }
  }
  return sorted_pairs;
}

void copy_pairs(std::string_view pairs, std::size_t removed_size, std::string_view prefix,
                ByteBuffer& output) {
  std::string key;
  for (Decoder decoder(pairs); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    key.assign(prefix).append(pair.key.substr(removed_size));
    encode_fields(output, StorePair{key, pair.value});
  }
}

}  // namespace tandemkv
