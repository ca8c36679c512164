#include "store/store_batch.h"

#include <endian.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <numeric>
#include <span>
#include <tuple>

#include "common/check.h"
#include "store/table_format.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t digit_bytes = sizeof(std::uint64_t);

constexpr std::size_t min_radix_sort_count = 128;

// Consecutive encoded pairs of one group.
struct GroupRun {
  std::string_view group;
  std::string_view encoded_pairs;
};

std::vector<GroupRun> list_group_runs(std::string_view encoded_pairs) {
  std::vector<GroupRun> runs;
  for (Decoder decoder(encoded_pairs); !decoder.is_at_end();) {
    const char* const start = decoder.get_remainder().data();
    __builtin_prefetch(start + 1024);
    StorePair pair;
    decoder(pair);
    CHECK_INVARIANT(decoder.is_ok(), "the pair at offset {} of a store batch is malformed",
                    start - encoded_pairs.data());
    if (const std::string_view group = get_key_group(pair.key);
        runs.empty() || runs.back().group != group) {
      runs.push_back({group, {start, start}});
    }
    runs.back().encoded_pairs = {runs.back().encoded_pairs.data(), decoder.get_remainder().data()};
  }
  std::ranges::stable_sort(runs, {}, &GroupRun::group);
  return runs;
}

}  // namespace

void BatchSorter::visit_groups(std::string_view encoded_pairs,
                               const std::function<void(std::span<const StorePair>)>& visit_group) {
  const std::vector<GroupRun> runs = list_group_runs(encoded_pairs);
  for (auto run = runs.begin(); run != runs.end();) {
    const std::string_view group = run->group;
    pairs_.clear();
    for (; run != runs.end() && run->group == group; ++run) {
      for (Decoder decoder(run->encoded_pairs); !decoder.is_at_end();) {
        __builtin_prefetch(decoder.get_remainder().data() + 1024);
        decoder(pairs_.emplace_back());
      }
    }
    sort_group(group.size());
    visit_group(sorted_pairs_);
  }
}

void BatchSorter::sort_group(std::size_t shared_bytes) {
  items_.resize(pairs_.size());
  for (std::uint32_t index = 0; index < items_.size(); ++index) {
    items_[index].pair_index = index;
  }
  sorted_pairs_.clear();
  for (ranges_ = {{items_, shared_bytes}}; !ranges_.empty();) {
    const Range range = ranges_.back();
    ranges_.pop_back();
    if (range.items.size() == 1) {
      sorted_pairs_.push_back(pairs_[range.items.front().pair_index]);
    } else {
      split_range(range);
    }
  }
}

void BatchSorter::split_range(Range range) {
  for (Item& item : range.items) {
    const std::string_view bytes = pairs_[item.pair_index].key.substr(range.depth);
    std::uint64_t digit = 0;
    if (bytes.size() >= digit_bytes) {
      std::memcpy(&digit, bytes.data(), digit_bytes);
    } else {
      std::copy_n(bytes.data(), bytes.size(), reinterpret_cast<char*>(&digit));
    }
    item.digit = be64toh(digit);
    item.digit_size = std::min(bytes.size(), digit_bytes);
  }
  sort_items(range.items);
  for (std::size_t end = range.items.size(); end > 0;) {
    const Item& last = range.items[end - 1];
    std::size_t begin = end - 1;
    while (begin > 0 && range.items[begin - 1].digit == last.digit &&
           range.items[begin - 1].digit_size == last.digit_size) {
      --begin;
    }
    const std::span<Item> items = range.items.subspan(begin, end - begin);
    const bool are_keys_equal = last.digit_size < digit_bytes;
    ranges_.push_back({are_keys_equal ? items.last(1) : items, range.depth + digit_bytes});
    end = begin;
  }
}

// Stable. Comparisons of random keys mispredict, so a large range is sorted by its varying bytes.
void BatchSorter::sort_items(std::span<Item> items) {
  const auto is_less = [](const Item& left, const Item& right) {
    return std::tie(left.digit, left.digit_size, left.pair_index) <
           std::tie(right.digit, right.digit_size, right.pair_index);
  };
  if (std::is_sorted(items.begin(), items.end(), is_less)) {
    return;
  }
  if (items.size() < min_radix_sort_count) {
    std::sort(items.begin(), items.end(), is_less);
    return;
  }
  Item varying_bits;
  for (const Item& item : items) {
    varying_bits.digit |= item.digit ^ items.front().digit;
    varying_bits.digit_size |= item.digit_size ^ items.front().digit_size;
  }
  spare_items_.resize(std::max(spare_items_.size(), items.size()));
  std::span<Item> source = items;
  std::span<Item> target = std::span(spare_items_).first(items.size());
  const auto sort_by_byte = [&](const auto& get_byte) {
    if (get_byte(varying_bits) == 0) {
      return;
    }
    std::array<std::uint32_t, 256> offsets{};
    for (const Item& item : source) {
      ++offsets[get_byte(item)];
    }
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    for (const Item& item : source) {
      target[offsets[get_byte(item)]++] = item;
    }
    std::swap(source, target);
  };
  sort_by_byte([](const Item& item) { return item.digit_size; });
  for (unsigned shift = 0; shift < 8 * digit_bytes; shift += 8) {
    sort_by_byte([shift](const Item& item) { return item.digit >> shift & 0xFF; });
  }
  if (source.data() != items.data()) {
    std::ranges::copy(source, items.begin());
  }
}

std::vector<StorePair> sort_pairs(std::string_view encoded_pairs) {
  std::vector<StorePair> sorted_pairs;
  BatchSorter().visit_groups(encoded_pairs, [&](std::span<const StorePair> pairs) {
    sorted_pairs.insert(sorted_pairs.end(), pairs.begin(), pairs.end());
  });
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
