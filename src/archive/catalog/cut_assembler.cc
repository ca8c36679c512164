#include "archive/catalog/cut_assembler.h"

#include <algorithm>

namespace tandemkv {

void CutAssembler::add_segment(SegmentId segment, const SegmentIndex& index) {
  for (const SegmentChunk& chunk : index.chunks) {
    for (const ArchivedCut& cut : chunk.cuts) {
      entries_[cut.detail.hashes.first].push_back(
          {chunk.shard, cut, segment, chunk.base, chunk.gapless_index});
    }
  }
}

void CutAssembler::skip_manifest(const ManifestIndex& manifest) {
  const auto get_last_epoch = [](const ManifestIndex::Shard& item) {
    return item.cut.detail.last_epoch;
  };
  next_epoch_ = std::max(next_epoch_, get_successor(get_last_epoch(*std::ranges::min_element(
                                          manifest.shards, {}, get_last_epoch))));
}

// The epochs of a shard's entries ascend, and a child's exceed those of its parent before the
// split. So a cut that the next entry at a range's end does not close will never be complete.
std::optional<ManifestIndex> CutAssembler::find_complete_cut() {
  ManifestIndex manifest;
  for (std::uint64_t next_hash = 0; next_hash <= UINT32_MAX;) {
    std::deque<ManifestIndex::Shard>& entries = entries_[static_cast<KeyHash>(next_hash)];
    while (!entries.empty() && entries.front().cut.detail.last_epoch < next_epoch_) {
      entries.pop_front();
    }
    if (entries.empty()) {
      return std::nullopt;
    }
    const ManifestIndex::Shard& item = entries.front();
    const CutDetail& cut = item.cut.detail;
    if (item.base.is_set() && cut.first_epoch <= next_epoch_) {
      manifest.shards.push_back(item);
      next_hash = std::uint64_t{cut.hashes.last} + 1;
    } else {
      next_epoch_ = item.base.is_set() ? cut.first_epoch : get_successor(cut.last_epoch);
      manifest.shards.clear();
      next_hash = 0;
    }
  }
  manifest.epoch = next_epoch_;
  return manifest;
}

Status complete_manifest(ManifestIndex& manifest, const ManifestIndex& previous,
                         Partitioning partitioning, std::vector<std::string> strong_only_fields) {
  // A child continues the indexes of its parent.
  const bool has_gap =
      !previous.shards.empty() && std::ranges::any_of(manifest.shards, [&](const auto& item) {
        return item.gapless_index > previous.get_source_shard(item).cut.index + 1;
      });
  manifest.strong_only_fields = std::move(strong_only_fields);
  manifest.partitioning = partitioning;
  manifest.gap_count = previous.gap_count + (has_gap ? 1 : 0);
  return check_manifest(manifest);
}

}  // namespace tandemkv
