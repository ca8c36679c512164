#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "common/keys.h"
#include "common/types.h"

namespace tandemkv {

// G1: the versions of the records that requests have recently asked a leader about. A record's
// version grows with every entry that has an effect on it. It may also grow when the table forgets
// the record, or with a write to a key that has the same hash.
class RecordVersions {
 public:
  // A record is forgotten after requests for one to two times as many others.
  static constexpr std::size_t generation_size = 7168;  // The load limit of 8,191 slots.

  // Indexes must not decrease from call to call.
  void record_write(std::string_view key, LogIndex index, bool is_expiry = false) {
    last_write_index_ = index;
    // An expiry creates no record, and no lease delays it, so it would fail large rollbacks (K3).
    if (!prefix_versions_.empty() && !is_expiry) [[unlikely]] {
      forget_prefixes(key);
    }
    if (!new_versions_.empty()) [[unlikely]] {
      const std::uint64_t hash = hash_bytes(key);
      if (const auto entry = new_versions_.find(hash); entry != new_versions_.end()) {
        entry->second = index;
      }
      old_versions_.erase(hash);
    }
  }

  LogIndex read_version(std::string_view key) {
    const std::uint64_t hash = hash_bytes(key);
    if (const auto entry = new_versions_.find(hash); entry != new_versions_.end()) {
      return entry->second;
    }
    const auto entry = old_versions_.find(hash);
    const LogIndex version = entry != old_versions_.end() ? entry->second : last_write_index_;
    if (new_versions_.size() == generation_size) {
      old_versions_ = std::exchange(new_versions_, {});
    }
    return new_versions_[hash] = version;
  }

  // K3: grows with every write, other than an expiry, to a record whose key starts with key_prefix.
  LogIndex read_prefix_version(std::string_view key_prefix) {
    if (prefix_versions_.size() == 2 * generation_size) {
      prefix_versions_.clear();
    }
    prefix_read_index_ = last_write_index_;
    return prefix_versions_.emplace(key_prefix, last_write_index_).first->second;
  }

 private:
  // After this many entries without a request for a prefix, writes no longer pay for the search.
  static constexpr LogIndex max_prefix_age = 1 << 20;

  // The last entry at or before key is a prefix of key, or else shares with it all that are.
  void forget_prefixes(std::string_view key) {
    if (last_write_index_ > prefix_read_index_ + max_prefix_age) {
      prefix_versions_.clear();
    }
    for (auto next = prefix_versions_.upper_bound(key); next != prefix_versions_.begin();
         next = prefix_versions_.upper_bound(key)) {
      if (const auto entry = std::prev(next); key.starts_with(entry->first)) {
        prefix_versions_.erase(entry);
      } else {
        key = {key.begin(), std::ranges::mismatch(key, entry->first).in1};
      }
    }
  }

  LogIndex last_write_index_ = 0;  // Of any record.
  // By the hash of the key. An entry of the first overrides one of the second.
  absl::flat_hash_map<std::uint64_t, LogIndex> new_versions_;
  absl::flat_hash_map<std::uint64_t, LogIndex> old_versions_;
  std::map<std::string, LogIndex, std::less<>> prefix_versions_;  // Of those without a later write.
  LogIndex prefix_read_index_ = 0;
};

}  // namespace tandemkv
