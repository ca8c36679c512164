#include "store/store_batch.h"

#include <endian.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <numeric>
#include <span>
#include <tuple>

#include "common/check.h"
#include "common/yield_point.h"
#include "store/table_format.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t digit_bytes = sizeof(std::uint64_t);

constexpr std::size_t min_radix_sort_count = 128;

// Decodes pairs that another core wrote long ago. Each one's position depends on the one before, so
// without prefetching each costs a whole memory access.
class PairReader {
 public:
  explicit PairReader(std::string_view encoded_pairs)
      : input_(encoded_pairs), decoder_(encoded_pairs) {}

  [[nodiscard]] bool is_at_end() const { return decoder_.is_at_end(); }
  [[nodiscard]] std::size_t get_offset() const {
    return input_.size() - decoder_.get_remainder().size();
  }
  StorePair read_pair() {
    yield_if_due();
    constexpr std::size_t distance_bytes = 4096;
    const std::size_t offset = get_offset();
    const std::size_t end = std::min(offset + distance_bytes, input_.size());
    for (prefetched_end_ = std::max(prefetched_end_, offset); prefetched_end_ < end;
         prefetched_end_ += 64) {
      __builtin_prefetch(input_.data() + prefetched_end_);
    }
    StorePair pair;
    decoder_(pair.key, pair.value);
    CHECK_INVARIANT(decoder_.is_ok(), "the pair at offset {} of a store batch is malformed",
                    offset);
    return pair;
  }

 private:
  const std::string_view input_;
  Decoder decoder_;
  std::size_t prefetched_end_ = 0;
};

// Consecutive encoded pairs of one group.
struct GroupRun {
  std::string_view group;
  std::size_t begin = 0;
  std::size_t end = 0;
  std::size_t pair_count = 0;
};

std::vector<GroupRun> list_group_runs(std::string_view encoded_pairs) {
  std::vector<GroupRun> runs;
  for (PairReader reader(encoded_pairs); !reader.is_at_end();) {
    const std::size_t offset = reader.get_offset();
    const std::string_view key = reader.read_pair().key;
    const bool has_same_prefix =
        !runs.empty() && runs.back().group.size() == generation_prefix_bytes &&
        key.size() >= generation_prefix_bytes &&
        std::memcmp(key.data(), runs.back().group.data(), generation_prefix_bytes) == 0;
    if (!has_same_prefix && (runs.empty() || runs.back().group != get_key_group(key))) {
      runs.push_back({get_key_group(key), offset});
    }
    runs.back().end = reader.get_offset();
    ++runs.back().pair_count;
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
    const auto end =
        std::find_if(run, runs.end(), [&](auto& other) { return other.group != group; });
    std::size_t pair_count = 0;
    std::for_each(run, end, [&](const GroupRun& other) { pair_count += other.pair_count; });
    pairs_.clear();
    samples_.clear();
    slots_.assign(std::bit_ceil(pair_count + pair_count / 2 + 1), {});
    shared_bytes_ = SIZE_MAX;
    for (; run != end; ++run) {
      for (PairReader reader(encoded_pairs.substr(run->begin, run->end - run->begin));
           !reader.is_at_end();) {
        add_pair(reader.read_pair());
      }
    }
    sort_group();
    visit_group(sorted_pairs_);
  }
}

// A replica that defers its effects has one pair for each write, so about half are overwritten.
void BatchSorter::add_pair(const StorePair& pair) {
  const std::uint32_t hash = get_live_sample(pair.key);
  const std::size_t mask = slots_.size() - 1;
  std::size_t index = hash & mask;
  for (; slots_[index].pair_index != no_pair; index = (index + 1) & mask) {
    if (slots_[index].key_hash == hash && pairs_[slots_[index].pair_index].key == pair.key) {
      pairs_[slots_[index].pair_index] = pair;  // The writer prefetches a key with its value.
      return;
    }
  }
  slots_[index] = {hash, static_cast<std::uint32_t>(pairs_.size())};
  pairs_.push_back(pair);
  samples_.push_back(hash);
  shared_bytes_ = count_shared_bytes(pairs_.front().key.substr(0, shared_bytes_), pair.key);
}

void BatchSorter::list_samples(std::vector<Sample>& written, std::vector<Sample>& deleted) const {
  for (std::size_t index = 0; index < pairs_.size(); ++index) {
    (pairs_[index].value.empty() ? deleted : written).push_back(samples_[index]);
  }
}

void BatchSorter::sort_group() {
  items_.resize(pairs_.size());
  for (std::uint32_t index = 0; index < items_.size(); ++index) {
    items_[index].pair_index = index;
  }
  sorted_pairs_.clear();
  for (ranges_ = {{items_, shared_bytes_}}; !ranges_.empty();) {
    yield_if_due();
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
    yield_if_due();
    const std::string_view bytes = pairs_[item.pair_index].key.substr(range.depth);
    std::uint64_t digit = 0;
    if (bytes.size() >= digit_bytes) {
      std::memcpy(&digit, bytes.data(), digit_bytes);
    } else if (!bytes.empty() && range.depth + bytes.size() >= digit_bytes) {
      // The key's last 8 bytes, since a copy of variable size is a call.
      std::memcpy(&digit, bytes.data() + bytes.size() - digit_bytes, digit_bytes);
      digit >>= 8 * (digit_bytes - bytes.size());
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
    ranges_.push_back({range.items.subspan(begin, end - begin), range.depth + digit_bytes});
    end = begin;
  }
}

// Comparisons of random keys mispredict, so a large range is sorted by its varying bytes.
void BatchSorter::sort_items(std::span<Item> items) {
  const auto is_less = [](const Item& left, const Item& right) {
    return std::tie(left.digit, left.digit_size) < std::tie(right.digit, right.digit_size);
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
    yield_if_due(items.size() / 8);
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
