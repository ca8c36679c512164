#pragma once

#include <cstddef>
#include <deque>
#include <limits>
#include <span>
#include <string>
#include <string_view>

#include "common/types.h"
#include "data/record_versions.h"
#include "store/cell_cache.h"
#include "wire/operations.h"

namespace tandemkv {

// The pending entries whose effects a read sees.
struct ReadPoint {
  LogIndex snapshot_index = std::numeric_limits<LogIndex>::max();
  std::span<const LogIndex> completed_indexes;  // C3: fast entries beyond the snapshot.
};

// C2: a leader's uncommitted cell values, as one chain per cell from the newest to the oldest.
// Values are views into the log. Destruction discards every version.
class PendingVersions {
 public:
  explicit PendingVersions(CellCache& cache, Term term = {}) : cache_(cache), term_(term) {}

  // SP9: it is part of the version of each key prefix, which a split therefore changes.
  void set_split_count(std::size_t split_count) { split_count_ = split_count; }
  PendingVersions(const PendingVersions&) = delete;
  PendingVersions& operator=(const PendingVersions&) = delete;
  ~PendingVersions() { cache_.first_live_version += versions_.size(); }

  // Indexes must not decrease from call to call.
  void add_effects(std::string_view effects, LogIndex index, bool is_expiry = false);
  // Records that the entry's footprint writes these cells, whatever its effects were.
  void mark_mutations(Operations operations, LogIndex index);
  // Records that the entry writes locks in these records. It marks the deadline cell, which every
  // request on a record reads.
  void mark_records(Operations operations, LogIndex index);
  // Writes the effects of the entry at index to the cache, without a lookup, and drops its
  // versions.
  // Precondition: the cache holds the effects of all earlier entries.
  void commit_entry(LogIndex index);
  // These two prefetch, in this order, what commit_entry needs for the next entries.
  void prefetch_oldest(std::size_t entry_count, PrefetchList& list) const;
  void prefetch_commits(LogIndex last_index, PrefetchList& list) const;
  // Drops the versions up to commit_index, whose effects the cache now holds.
  void release_versions(LogIndex commit_index);

  // Returns the cell's value, or an empty view if it is absent.
  [[nodiscard]] std::string_view read_cell(const Cell& cell, const ReadPoint& point) const;
  // Returns the index of the last pending entry whose footprint writes cell, or 0.
  [[nodiscard]] LogIndex get_last_write_index(const Cell& cell) const {
    const Version* version = find_version(cell.newest_version);
    return version != nullptr ? version->index : 0;
  }

  // True if the field of cell may be a collection in the committed or any pending state.
  [[nodiscard]] bool may_be_collection(const Cell& cell) const;

  // Returns the index of the last pending entry whose footprint writes a cell of record, or 0.
  [[nodiscard]] LogIndex get_last_write_index(const Record& record) const {
    const Version* version = find_version(record.newest_version);
    return version != nullptr ? version->index : 0;
  }
  // G1: returns the version of record in the latest state. No other leader returns the same.
  [[nodiscard]] std::string read_record_version(const Record& record) const;
  // K3: the same for all records whose keys start with key_prefix.
  [[nodiscard]] std::string read_key_prefix_version(std::string_view key_prefix) const;

  // B1: the memory of the versions, and of the records that they keep in the cache.
  [[nodiscard]] std::size_t get_pinned_bytes() const { return pinned_bytes_; }
  // Counts the versions that were added to records with is_watched.
  [[nodiscard]] std::uint64_t get_watched_version_count() const { return watched_version_count_; }
  // Counts the steps that reads have taken along chains.
  [[nodiscard]] std::uint64_t get_search_step_count() const { return search_step_count_; }
  [[nodiscard]] const CellCache& get_cache() const { return cache_; }

 private:
  struct Version {
    [[nodiscard]] bool has_effect() const { return name != nullptr; }
    [[nodiscard]] std::string_view get_name() const { return {name, name_size}; }
    [[nodiscard]] std::string_view get_value() const { return {value, value_size}; }
    [[nodiscard]] std::size_t get_pinned_bytes() const {
      return sizeof(Version) + sizeof(Cell) + name_size + record_bytes;
    }

    LogIndex index = 0;
    VersionNumber older = 0;  // The next older version that has an effect.
    const char* name = nullptr;
    const char* value = nullptr;
    std::uint32_t value_size = 0;
    std::uint16_t name_size = 0;
    // The locations of the cell and its block when the version was added. They may have moved
    // since.
    std::uint16_t cell_index = 0;
    const void* cell_address = nullptr;
    const void* block_address = nullptr;
    Record* record = nullptr;  // A record with a version is not evicted.
    // The version that is 2^skip_level - 1 steps of `older` away, as in a skew-binary list.
    VersionNumber skip = 0;
    std::uint8_t skip_level = 1;
    // This version, or an older one that was pending when it was added, is a collection's header.
    bool follows_collection = false;
    std::uint32_t record_bytes = 0;  // 0 unless this is the newest version of record.
  };

  [[nodiscard]] const Version* find_version(VersionNumber number) const {
    return number < cache_.first_live_version ? nullptr
                                              : &versions_[number - cache_.first_live_version];
  }
  // Returns the newest of version and its older ones whose index is at most max_index, or null.
  // It takes logarithmic time, since a hot cell can have 100,000 versions.
  [[nodiscard]] const Version* find_older_version(const Version* version, LogIndex max_index) const;
  // Returns the version, which has no effect yet.
  Version& add_version(Record& record, std::string_view name, LogIndex index);
  void apply_version(const Version& version);
  void pop_oldest_version();

  CellCache& cache_;
  std::deque<Version> versions_;  // Numbered from cache_.first_live_version.
  std::size_t pinned_bytes_ = 0;  // The sum over versions_.
  std::uint64_t watched_version_count_ = 0;
  mutable std::uint64_t search_step_count_ = 0;
  const Term term_;
  std::size_t split_count_ = 0;
  mutable RecordVersions record_versions_;
};

}  // namespace tandemkv
