#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "store/record_store.h"
#include "store/table_format.h"

namespace tandemkv {

// Sorts StoreBatch::pairs by one key group at a time, which usually fits in the CPU's caches.
class BatchSorter {
 public:
  // Passes the last pair of each key to visit_group, in key order, with one call per group. The
  // pairs point into encoded_pairs.
  void visit_groups(std::string_view encoded_pairs,
                    const std::function<void(std::span<const StorePair>)>& visit_group);

  // During visit_group: appends the sample of each key of that group to one of the two.
  void list_samples(std::vector<Sample>& written, std::vector<Sample>& deleted) const;

 private:
  static constexpr std::uint32_t no_pair = UINT32_MAX;

  // Keys share long prefixes and are scattered over the batch, so a comparison of whole keys costs
  // two cache misses. Sorting on 8 bytes at a time reads each key once per digit instead.
  struct Item {
    std::uint64_t digit = 0;       // The key's bytes at the current depth, padded with zeros.
    std::uint32_t digit_size = 0;  // The number of those bytes that are not padding.
    std::uint32_t pair_index = 0;
  };
  // Items whose keys are equal in their first depth bytes.
  struct Range {
    std::span<Item> items;
    std::size_t depth = 0;
  };

  // Of a hash table of the keys in pairs_.
  struct Slot {
    std::uint32_t key_hash = 0;
    std::uint32_t pair_index = no_pair;
  };

  void add_pair(const StorePair& pair);
  void sort_group();
  // Sorts range by one digit, and adds the runs of equal digits to ranges_, the lowest last.
  void split_range(Range range);
  void sort_items(std::span<Item> items);

  std::vector<StorePair> pairs_;  // Their keys are distinct.
  std::size_t shared_bytes_ = 0;  // The common prefix of those.
  std::vector<Sample> samples_;   // Of those.
  std::vector<Slot> slots_;
  std::vector<StorePair> sorted_pairs_;
  std::vector<Item> items_;
  std::vector<Item> spare_items_;
  std::vector<Range> ranges_;
};

// Decodes StoreBatch::pairs and returns the last pair of each key, in key order. The result points
// into encoded_pairs.
std::vector<StorePair> sort_pairs(std::string_view encoded_pairs);

// Appends pairs to output, with the first removed_size bytes of each key replaced by prefix.
void copy_pairs(std::string_view pairs, std::size_t removed_size, std::string_view prefix,
                ByteBuffer& output);

}  // namespace tandemkv
