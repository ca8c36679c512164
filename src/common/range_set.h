#pragma once

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <utility>

namespace tandemkv {

// A set of keys, as ranges that exclude their ends. No two ranges overlap or touch.
template <typename Key>
class RangeSet {
 public:
  using Ranges = std::map<Key, Key, std::less<>>;  // From begin to end.

  [[nodiscard]] const Ranges& get_ranges() const { return ranges_; }

  // Returns the end of the range that contains key, or null.
  [[nodiscard]] const Key* find_end(const auto& key) const {
    const auto next = ranges_.upper_bound(key);
    return next != ranges_.begin() && key < std::prev(next)->second ? &std::prev(next)->second
                                                                    : nullptr;
  }

  // Precondition of these two: begin < end.
  void add_range(Key begin, Key end) {
    auto range = ranges_.upper_bound(begin);
    if (range != ranges_.begin() && begin <= std::prev(range)->second) {
      begin = (--range)->first;
    }
    for (; range != ranges_.end() && range->first <= end; range = ranges_.erase(range)) {
      end = std::max(end, range->second);
    }
    ranges_.emplace(std::move(begin), std::move(end));
  }

  void erase_range(const Key& begin, const Key& end) {
    if (const Key* old_end = find_end(end)) {
      ranges_.emplace(end, *old_end);
    }
    const auto next = ranges_.erase(ranges_.lower_bound(begin), ranges_.lower_bound(end));
    if (next != ranges_.begin() && begin < std::prev(next)->second) {
      std::prev(next)->second = begin;
    }
  }

 private:
  Ranges ranges_;
};

}  // namespace tandemkv
