#include "archive/writer/store_auditor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tandemkv {
namespace {

struct SequenceRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
};
using SegmentRanges = std::map<SegmentStream, SequenceRange>;

// Returns the segments from the base of chunk to last, also those before any repartitioning.
// first_segments caches the first one of each stream, which is empty if the store lacks it.
Result<SegmentRanges> list_needed_segments(ArchiveCatalog& catalog, const SegmentChunk& chunk,
                                           SegmentId last,
                                           std::map<SegmentStream, SegmentIndex>& first_segments) {
  const SegmentId earlier = chunk.base.earlier_segment;
  SegmentRanges ranges;
  while (last.stream.partitioning > earlier.stream.partitioning) {
    ranges[last.stream] = {1, last.sequence};
    if (!first_segments.contains(last.stream)) {
      const auto segment = catalog.find_object<SegmentIndex>(make_segment_name({last.stream, 1}));
      if (!segment.is_ok()) {
        return segment.get_status();
      }
      first_segments[last.stream] = *segment ? (*segment)->index : SegmentIndex();
    }
    const std::vector<SegmentChunk>& chunks = first_segments.at(last.stream).chunks;
    const auto link = std::ranges::find_if(chunks, [&](const SegmentChunk& first) {
      return first.founder == chunk.founder && first.previous_segment.is_set() &&
             first.previous_segment.stream.partitioning < last.stream.partitioning;
    });
    if (link == chunks.end()) {
      return ranges;
    }
    last = link->previous_segment;
  }
  ranges[last.stream] = {earlier.sequence + 1, last.sequence};
  return ranges;
}

}  // namespace

Result<std::string> find_absent_base_object(ArchiveCatalog& catalog, BaseId id) {
  const auto base = catalog.find_object<BaseIndex>(make_base_name(id));
  if (!base.is_ok() || !*base) {
    return base.is_ok() ? Result(make_base_name(id)) : base.get_status();
  }
  const std::string directory = make_base_directory(id);
  const Result<DirectoryListing> listing = catalog.get_store().list_directory(directory);
  if (!listing.is_ok()) {
    return listing.get_status();
  }
  for (std::size_t number = 0; number < (*base)->index.last_keys.size(); ++number) {
    if (std::string name = make_base_piece_name(id, number);
        !std::ranges::binary_search(listing->objects, name.substr(directory.size() + 1))) {
      return name;
    }
  }
  return std::string();
}

Status StoreAuditor::run_step() {
  constexpr int time_share_divisor = 20;
  constexpr std::chrono::nanoseconds max_audit_interval = std::chrono::hours(1);
  const auto start_time = std::chrono::steady_clock::now();
  if (start_time < next_audit_time_) {
    return {};
  }
  Status status = audit_store();
  if (status.is_ok()) {
    next_audit_time_ =
        start_time + std::min(time_share_divisor * (std::chrono::steady_clock::now() - start_time),
                              max_audit_interval);
  }
  return status;
}

Status StoreAuditor::restore_identity() {
  const auto bytes = catalog_.get_store().read_object(archive_identity_name);
  if (!bytes.is_ok() || *bytes) {
    return bytes.get_status();
  }
  spdlog::error("the store has lost object {}; creating it again", archive_identity_name);
  ++state_.loss_count;
  return catalog_.create_identity("").get_status();
}

Result<StoreAuditor::AbsentNames> StoreAuditor::find_absent_objects(
    const NumberedIndex<SegmentIndex>& last) {
  std::map<SegmentStream, SegmentIndex> first_segments;
  std::map<BaseId, SegmentRanges> base_ranges;
  SegmentRanges all_ranges;
  for (const SegmentChunk& chunk : last.index.chunks) {
    if (!chunk.base.is_set()) {
      continue;
    }
    Result<SegmentRanges> ranges =
        list_needed_segments(catalog_, chunk, {stream_, last.number}, first_segments);
    if (!ranges.is_ok()) {
      return ranges.get_status();
    }
    for (const auto& [stream, range] : *ranges) {
      SequenceRange& total = all_ranges.try_emplace(stream, range).first->second;
      total = {std::min(total.first, range.first), std::max(total.last, range.last)};
    }
    base_ranges[chunk.base.id] = std::move(*ranges);
  }
  std::map<SegmentStream, std::uint64_t> absent_sequences;
  for (const auto& [stream, range] : all_ranges) {
    const Result<std::uint64_t> number =
        catalog_.find_absent_number(make_stream_directory(stream), range.first, range.last);
    if (!number.is_ok()) {
      return number.get_status();
    }
    absent_sequences[stream] = *number;
  }
  AbsentNames names;
  for (const auto& [id, ranges] : base_ranges) {
    Result<std::string> name = find_absent_base_object(catalog_, id);
    if (!name.is_ok()) {
      return name.get_status();
    }
    names[id] = std::move(*name);
    for (const auto& [stream, range] : ranges) {
      if (const std::uint64_t sequence = absent_sequences.at(stream); sequence >= range.first) {
        names[id] = make_segment_name({stream, sequence});
      }
    }
  }
  return names;
}

Status StoreAuditor::audit_store() {
  const std::string directory = make_stream_directory(stream_);
  auto last = catalog_.read_last_index<SegmentIndex>(directory);
  if (!last.is_ok() || last->number == 0) {
    return last.get_status();
  }
  // The checksum of that segment shows that the store has an archive of this cluster.
  Status status = restore_identity();
  const Result<AbsentNames> names = status.is_ok() ? find_absent_objects(*last) : status;
  // A base that has been replaced meanwhile may be pruned.
  last = names.is_ok() ? catalog_.read_last_index<SegmentIndex>(directory) : names.get_status();
  if (status = last.is_ok() ? catalog_.check_identity() : last.get_status(); !status.is_ok()) {
    return status;
  }
  for (const SegmentChunk& chunk : last->index.chunks) {
    if (const auto name = names->find(chunk.base.id);
        name != names->end() && state_.set_base_usable(name->first, name->second.empty()) &&
        !name->second.empty()) {
      spdlog::error(
          "the store has lost object {}; no cut is restorable until shard {} has a new "
          "base",
          name->second, chunk.shard);
      ++state_.loss_count;
    }
  }
  return {};
}

}  // namespace tandemkv
