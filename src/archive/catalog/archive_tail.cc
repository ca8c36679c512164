#include "archive/catalog/archive_tail.h"

#include <algorithm>

#include "archive/catalog/cut_assembler.h"

namespace tandemkv {
namespace {

void update_log_ends(ArchiveTail& tail, SegmentId id, const SegmentIndex& segment) {
  for (const SegmentChunk& chunk : segment.chunks) {
    // Only a child is new here. No lock or kept result moves to it.
    const CutDetail unknown_detail{.is_time_precise = true, .oldest_open_index = chunk.first_index};
    ArchiveTail::LogEnd& end =
        tail.log_ends.try_emplace(chunk.shard, ArchiveTail::LogEnd{{.cut = {0, unknown_detail}}})
            .first->second;
    // A stream whose manifests are lost can end before the last cut.
    if (chunk.next_index <= end.item.cut.index) {
      continue;
    }
    CutDetail detail = chunk.cuts.empty() ? end.item.cut.detail : chunk.cuts.back().detail;
    detail.hashes = chunk.hashes;
    end = {{chunk.shard, {chunk.next_index - 1, detail}, id, chunk.base, chunk.gapless_index},
           segment.strong_only_fields};
  }
}

// Returns the last sequence of each stream that can have a later cut than manifest.
Result<std::map<SegmentStream, std::uint64_t>> list_later_streams(ArchiveCatalog& catalog,
                                                                  const ManifestIndex& manifest) {
  const Result<DirectoryListing> listing = catalog.get_store().list_directory(segment_directory);
  if (!listing.is_ok()) {
    return listing.get_status();
  }
  std::map<SegmentStream, std::uint64_t> sequences;
  for (const std::string& name : listing->directories) {
    if (const std::optional<SegmentStream> stream = parse_stream_directory(name);
        stream && (stream->partitioning == manifest.partitioning ||
                   stream->partitioning.generation > manifest.partitioning.generation)) {
      const Result<std::uint64_t> sequence =
          catalog.find_last_number(make_stream_directory(*stream));
      if (!sequence.is_ok()) {
        return sequence.get_status();
      }
      sequences[*stream] = *sequence;
    }
  }
  return sequences;
}

}  // namespace

Result<ArchiveTail> read_tail_after(ArchiveCatalog& catalog, const Manifest& last) {
  const auto streams = list_later_streams(catalog, last.index);
  if (!streams.is_ok()) {
    return streams.get_status();
  }
  ArchiveTail tail{.cuts = {last}};
  for (const ManifestIndex::Shard& item : last.index.shards) {
    tail.log_ends[item.shard] = {item, last.index.strong_only_fields};
  }
  std::optional<Partitioning> partitioning;
  CutAssembler assembler;
  for (const auto& [stream, last_sequence] : *streams) {
    if (std::exchange(partitioning, stream.partitioning) != stream.partitioning) {
      assembler = {};
      assembler.skip_manifest(tail.cuts.back().index);
    }
    for (SegmentId id{stream, std::max<std::uint64_t>(last.index.find_sequences(stream).first, 1)};
         id.sequence <= last_sequence; ++id.sequence) {
      const auto segment = catalog.read_object<SegmentIndex>(make_segment_name(id));
      if (!segment.is_ok()) {
        tail.error = segment.get_status();
        break;
      }
      update_log_ends(tail, id, segment->index);
      assembler.add_segment(id, segment->index);
      while (std::optional<ManifestIndex> cut = assembler.find_complete_cut()) {
        const Manifest& previous = tail.cuts.back();
        if (Status status = complete_manifest(*cut, previous.index, stream.partitioning,
                                              segment->index.strong_only_fields);
            !status.is_ok()) {
          return status;
        }
        assembler.skip_manifest(*cut);
        tail.cuts.push_back({previous.number + 1, std::move(*cut)});
      }
    }
  }
  tail.has_later_segments = std::ranges::any_of(*streams, [&](const auto& item) {
    return item.second > tail.cuts.back().index.find_sequences(item.first).second + 1;
  });
  return tail;
}

Manifest ArchiveTail::make_incomplete_manifest() const {
  std::map<KeyHash, const LogEnd*> ends;  // By their first hash.
  for (const auto& [shard, end] : log_ends) {
    // A shard whose Split entry is in a gap has no known hashes before its first Cut entry.
    if (end.item.base.is_set()) {
      ends.try_emplace(end.item.cut.detail.hashes.first, &end);
    }
  }
  Manifest manifest = cuts.back();
  manifest.index.shards.clear();
  for (const ManifestIndex::Shard& earlier : cuts.back().index.shards) {
    const CutDetail& earlier_cut = earlier.cut.detail;
    std::vector<ManifestIndex::Shard> items;
    std::uint64_t next_hash = earlier_cut.hashes.first;
    while (next_hash <= earlier_cut.hashes.last && ends.contains(static_cast<KeyHash>(next_hash))) {
      const LogEnd& end = *ends.at(static_cast<KeyHash>(next_hash));
      CutDetail& detail = items.emplace_back(end.item).cut.detail;
      detail.time_ms = std::max(detail.time_ms, earlier_cut.time_ms);
      next_hash = std::uint64_t{detail.hashes.last} + 1;
      for (const std::string& field : end.strong_only_fields) {
        if (std::ranges::count(manifest.index.strong_only_fields, field) == 0) {
          manifest.index.strong_only_fields.push_back(field);
        }
      }
    }
    if (next_hash != std::uint64_t{earlier_cut.hashes.last} + 1) {
      items = {earlier};
    }
    manifest.index.shards.insert(manifest.index.shards.end(), items.begin(), items.end());
  }
  return manifest;
}

}  // namespace tandemkv
