#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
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
  void record_write(std::string_view key, LogIndex index) {
    last_write_index_ = index;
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

 private:
  LogIndex last_write_index_ = 0;  // Of any record.
  // By the hash of the key. An entry of the first overrides one of the second.
  absl::flat_hash_map<std::uint64_t, LogIndex> new_versions_;
  absl::flat_hash_map<std::uint64_t, LogIndex> old_versions_;
};

}  // namespace tandemkv
