#include "archive/writer/manifest_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "archive/catalog/manifest_search.h"

namespace tandemkv {

ManifestWriter::ManifestWriter(CatalogPool& pool, SegmentStream stream, ArchiverState& state)
    : pool_(pool),
      partitioning_(stream.partitioning),
      state_(state),
      manifests_(pool.get_catalog(), manifest_directory),
      cursors_(stream.part_number == 1 ? partitioning_.part_count : 0) {
  discard_segments();
}

void ManifestWriter::discard_segments() {
  for (std::uint32_t number = 0; StreamCursor & cursor : cursors_) {
    cursor = {{{partitioning_, ++number}, 1}};
  }
  assembler_ = {};
  adopted_number_ = 0;
}

Status ManifestWriter::adopt_last_manifest(const Status& status) {
  read_time_ = SteadyClock::now() + std::chrono::milliseconds(cursors_.empty() ? 0 : 2000);
  const auto& [number, manifest] = manifests_.get_last();
  if (number < adopted_number_) {
    spdlog::error("the store has lost the manifests after cut:{}, up to cut:{}", number,
                  adopted_number_);
    ++state_.loss_count;
    discard_segments();
  }
  if (number == 0) {
    state_.manifest_number = 0;
    return status.is_ok() && !cursors_.empty() ? skip_standby_segments() : status;
  }
  if (manifest.partitioning != partitioning_) {
    return make_error(ErrorCode::InvalidArgument,
                      "the archive was repartitioned, and now needs processes with --part N/{}",
                      manifest.partitioning.part_count);
  }
  // Only the cuts before an unusable base can be restorable.
  std::int64_t recovery_time_ms = manifest.get_earliest_time_ms();
  for (const ManifestIndex::Shard& item : manifest.shards) {
    if (!state_.is_base_usable(item.base.id)) {
      recovery_time_ms = std::min(recovery_time_ms, item.base.time_ms);
    }
  }
  state_.recovery_time_ms = recovery_time_ms;
  if (state_.manifest_number.exchange(number) == 0) {
    spdlog::info("the archive is restorable up to {}", describe_manifest(manifests_.get_last()));
  }
  assembler_.skip_manifest(manifest);
  if (std::exchange(adopted_number_, number) != number) {
    for (StreamCursor& cursor : cursors_) {
      cursor.skip_segments(manifest.find_sequences(cursor.next_segment.stream).first);
    }
  }
  return status;
}

void ManifestWriter::StreamCursor::skip_segments(std::uint64_t sequence) {
  if (sequence > next_segment.sequence) {
    next_segment.sequence = sequence;
    previous_index.reset();
    check_time = {};
  }
}

Status ManifestWriter::skip_standby_segments() {
  const auto last = pool_.get_catalog().read_last_index<StandbyBasesIndex>(standby_base_directory);
  for (const SegmentId& segment : last.is_ok() ? last->index.segments : std::vector<SegmentId>()) {
    for (StreamCursor& cursor : cursors_) {
      if (cursor.next_segment.stream == segment.stream) {
        cursor.skip_segments(segment.sequence);
      }
    }
  }
  return last.get_status();
}

Result<std::optional<SegmentIndex>> ManifestWriter::read_next_segment(ArchiveCatalog& catalog,
                                                                      StreamCursor& cursor) {
  SegmentId& id = cursor.next_segment;
  if (SteadyClock::now() > cursor.check_time + max_observation_age) {
    const Result<std::uint64_t> last = catalog.find_last_number(make_stream_directory(id.stream));
    if (Status status = last.is_ok() ? catalog.check_identity() : last.get_status();
        !status.is_ok()) {
      return status;
    }
    cursor.listed_sequence = *last;
    cursor.check_time = SteadyClock::now();
    // The store has lost the segments that the last manifest names, so they are created again.
    id.sequence = cursor.previous_index ? id.sequence : std::min(id.sequence, *last + 1);
  }
  auto segment = catalog.find_object<SegmentIndex>(make_segment_name(id));
  if (!segment.is_ok()) {
    return segment.get_status();
  }
  return *segment ? std::optional(std::move((*segment)->index)) : std::nullopt;
}

Result<bool> ManifestWriter::has_previous_segments() {
  std::atomic<bool> has_segments = true;
  const Status status =
      pool_.process_items(cursors_.size(), [&](std::size_t job, std::size_t index) {
        const StreamCursor& cursor = cursors_[index];
        const SegmentId id{cursor.next_segment.stream, cursor.next_segment.sequence - 1};
        const Result<bool> has_segment =
            cursor.previous_index
                ? pool_.get_catalog(job).has_object(make_segment_name(id), *cursor.previous_index)
                : true;
        if (has_segment.is_ok() && !*has_segment) {
          has_segments = false;
        }
        return has_segment.get_status();
      });
  return status.is_ok() ? Result(has_segments.load()) : status;
}

// The StoreAuditor of its part asks for the new bases that end the gap.
Status ManifestWriter::skip_lost_segment(StreamCursor& cursor) {
  // The whole store may have changed since the listing.
  const Result<std::uint64_t> last =
      pool_.get_catalog().find_last_number(make_stream_directory(cursor.next_segment.stream));
  const auto segment =
      last.is_ok()
          ? pool_.get_catalog().find_object<SegmentIndex>(make_segment_name(cursor.next_segment))
          : last.get_status();
  if (!segment.is_ok()) {
    return segment.get_status();
  }
  cursor.listed_sequence = *last;
  if (!*segment && cursor.next_segment.sequence < *last) {
    spdlog::error("{}; no cut completes until the next bases",
                  make_absence_error(make_segment_name(cursor.next_segment)).message);
    ++state_.loss_count;
    cursor.lost_segment = cursor.next_segment;
    ++cursor.next_segment.sequence;
    cursor.previous_index.reset();
    has_skipped_segment_ = true;
  }
  return {};
}

Result<bool> ManifestWriter::read_next_segments(bool is_check_due) {
  std::vector<Result<std::optional<SegmentIndex>>> segments(cursors_.size(), Status());
  const Status status =
      pool_.process_items(cursors_.size(), [&](std::size_t job, std::size_t index) {
        segments[index] = read_next_segment(pool_.get_catalog(job), cursors_[index]);
        return segments[index].get_status();
      });
  if (!status.is_ok()) {
    return status;
  }
  // CB15: assembler_ must have nothing from a segment that the store has lost.
  if (is_check_due ||
      std::ranges::any_of(segments, [](const auto& segment) { return segment->has_value(); })) {
    if (const Result<bool> has_segments = has_previous_segments();
        !has_segments.is_ok() || !*has_segments) {
      if (has_segments.is_ok()) {
        discard_segments();
        manifests_.expire_observation();
        read_time_ = {};
      }
      return has_segments;
    }
  }
  bool has_found_segment = false;
  for (std::size_t index = 0; index < cursors_.size(); ++index) {
    StreamCursor& cursor = cursors_[index];
    if (std::optional<SegmentIndex>& segment = *segments[index]) {
      cursor.previous_index = segment;
      for (SegmentChunk& chunk : segment->chunks) {
        if (cursor.lost_segment.is_set() && chunk.base.earlier_segment < cursor.lost_segment) {
          chunk.base = {};
        }
      }
      assembler_.add_segment(cursor.next_segment, *segment);
      strong_only_fields_ = segment->strong_only_fields;
      ++cursor.next_segment.sequence;
      cursor.check_time = SteadyClock::now();
      has_found_segment = true;
    } else if (cursor.next_segment.sequence < cursor.listed_sequence) {
      if (Status skip_status = skip_lost_segment(cursor); !skip_status.is_ok()) {
        return skip_status;
      }
      has_found_segment = true;
    }
  }
  return has_found_segment;
}

Status ManifestWriter::create_manifests() {
  while (std::optional<ManifestIndex> manifest = assembler_.find_complete_cut()) {
    const ManifestIndex& previous = manifests_.get_last().index;
    const std::uint64_t gap_count = previous.gap_count;
    Status status = complete_manifest(*manifest, previous, partitioning_, strong_only_fields_);
    manifest->gap_count = has_skipped_segment_ ? gap_count + 1 : manifest->gap_count;
    if (status.is_ok()) {
      status = manifests_.is_recent() ? manifests_.create_next_object(std::move(*manifest))
                                      : manifests_.read_new_objects();
    }
    has_skipped_segment_ &= manifests_.get_last().index.gap_count == gap_count;
    if (status = adopt_last_manifest(status); !status.is_ok()) {
      return status;
    }
  }
  return {};
}

// Each call to the store can take a round trip to another region, so a cut needs only four.
Result<bool> ManifestWriter::run_step() {
  const bool is_read_due = SteadyClock::now() >= read_time_;
  if (is_read_due) {
    if (Status status = adopt_last_manifest(manifests_.read_new_objects()); !status.is_ok()) {
      read_time_ = {};
      return status;
    }
  }
  Result<bool> has_found_segment = read_next_segments(is_read_due);
  const Status status = has_found_segment.is_ok() ? create_manifests() : Status();
  return status.is_ok() ? has_found_segment : status;
}

Result<Partitioning> find_partitioning(ArchiveCatalog& catalog, std::uint32_t part_count) {
  const Result<Manifest> last = catalog.read_last_index<ManifestIndex>(manifest_directory);
  if (!last.is_ok() || last->number == 0) {
    return last.is_ok() ? Result(Partitioning{0, part_count}) : last.get_status();
  }
  if (last->index.partitioning.part_count != part_count) {
    return make_error(ErrorCode::InvalidArgument,
                      "--part has COUNT={}, but the archive has {} parts; `tandemkv archive "
                      "repartition` changes that",
                      part_count, last->index.partitioning.part_count);
  }
  return last->index.partitioning;
}

Status change_partitioning(ArchiveCatalog& catalog, std::uint32_t part_count) {
  while (true) {
    Result<Manifest> last = read_last_manifest(catalog);
    if (!last.is_ok()) {
      return last.get_status();
    }
    // The metadata shard has the first id after the founding shards.
    std::uint32_t founding_count = 0;
    while (std::ranges::count(last->index.shards, ShardId{founding_count},
                              &ManifestIndex::Shard::shard) > 0) {
      ++founding_count;
    }
    if (part_count > founding_count) {
      return make_error(ErrorCode::InvalidArgument,
                        "COUNT={}, but the cluster was created with shard_count={}", part_count,
                        founding_count);
    }
    last->index.partitioning = {last->index.partitioning.generation + 1, part_count};
    const Result<bool> is_created = catalog.create_object(
        make_numbered_name(manifest_directory, last->number + 1), last->index);
    if (!is_created.is_ok() || *is_created) {
      return is_created.get_status();
    }
  }
}

}  // namespace tandemkv
