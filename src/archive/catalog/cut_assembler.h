#pragma once

#include <deque>
#include <map>
#include <optional>

#include "archive/format/archive_format.h"

namespace tandemkv {

// CB5, CB9: finds the complete cuts among the Cut entries of segments. It does no I/O.
class CutAssembler {
 public:
  // Pass the segments of each stream in ascending order.
  void add_segment(SegmentId segment, const SegmentIndex& index);
  // Discards the cuts up to that of manifest, and the later ones that the same entries close.
  void skip_manifest(const ManifestIndex& manifest);
  // Returns the earliest complete cut, with only epoch and shards set.
  std::optional<ManifestIndex> find_complete_cut();

 private:
  // By their first hash, which a shard keeps for life.
  std::map<KeyHash, std::deque<ManifestIndex::Shard>> entries_;
  Epoch next_epoch_ = Epoch::None;  // No earlier cut will be returned.
};

// Sets the other fields of a complete cut, whose manifest follows previous, and checks it.
Status complete_manifest(ManifestIndex& manifest, const ManifestIndex& previous,
                         Partitioning partitioning, std::vector<std::string> strong_only_fields);

}  // namespace tandemkv
