#pragma once

#include <map>
#include <vector>

#include "archive/catalog/archive_catalog.h"

namespace tandemkv {

// CB17: what the segments have after the last manifest.
struct ArchiveTail {
  // The archived end of one shard's log. item.cut has its index, and the shard's last CutDetail.
  struct LogEnd {
    ManifestIndex::Shard item;
    std::vector<std::string> strong_only_fields;
  };

  // The last manifest, and then the complete cuts that have none, with the numbers that part 1
  // gives them. Their manifests are yet to be created, or lost.
  std::vector<Manifest> cuts;
  std::map<ShardId, LogEnd> log_ends;
  // A part has more segments after the last of cuts than while it only awaits the next cut.
  bool has_later_segments = false;
  Status error;  // Of a segment, at which the reading of its stream has ended.

  // Returns the last of cuts with each shard at the end of its log, or unchanged if that shard has
  // a gap or no base. It is no cut. The time of each shard is that of its last Cut entry.
  [[nodiscard]] Manifest make_incomplete_manifest() const;
};

Result<ArchiveTail> read_tail_after(ArchiveCatalog& catalog, const Manifest& last);

}  // namespace tandemkv
