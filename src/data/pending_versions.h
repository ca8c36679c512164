#pragma once

#include <cstddef>
#include <deque>
#include <limits>
#include <span>
#include <string_view>

#include "common/types.h"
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
  explicit PendingVersions(CellCache& cache) : cache_(cache) {}
  PendingVersions(const PendingVersions&) = delete;
  PendingVersions& operator=(const PendingVersions&) = delete;
  ~PendingVersions() { cache_.first_live_version += versions_.size(); }

  // Indexes must not decrease from call to call.
  void add_effects(std::string_view effects, LogIndex index);
  // Records that the entry's footprint writes these cells, whatever its effects were.
  void mark_mutations(Operations operations, LogIndex index);
  // Records that the entry writes locks in these records. It marks the deadline cell, which every
  // request on a record reads.
  void mark_records(Operations operations, LogIndex index);
  // Drops the versions up to commit_index, whose effects the cache now holds.
  void release_versions(LogIndex commit_index);

  // Returns the cell's value, or an empty view if it is absent.
  [[nodiscard]] std::string_view read_cell(const Cell& cell, const ReadPoint& point) const;
  // Returns the index of the last pending entry whose footprint writes cell, or 0.
  [[nodiscard]] LogIndex get_last_write_index(const Cell& cell) const {
    const Version* version = find_version(cell.newest_version);
    return version != nullptr ? version->index : 0;
  }

  // Counts the versions that were added to records with is_watched.
  [[nodiscard]] std::uint64_t get_watched_version_count() const { return watched_version_count_; }
  [[nodiscard]] const CellCache& get_cache() const { return cache_; }

 private:
  struct Version {
    LogIndex index = 0;
    VersionNumber older = 0;  // The next older version that has an effect.
    std::string_view value;
    bool has_effect = true;
  };

  [[nodiscard]] const Version* find_version(VersionNumber number) const {
    return number < cache_.first_live_version ? nullptr
                                              : &versions_[number - cache_.first_live_version];
  }
  void add_version(Record& record, std::string_view name, Version version);

  CellCache& cache_;
  std::deque<Version> versions_;  // Numbered from cache_.first_live_version.
  std::uint64_t watched_version_count_ = 0;
};

}  // namespace tandemkv
