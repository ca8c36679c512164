#include "archive/writer/manifest_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/catalog/manifest_search.h"

namespace tandemkv {
namespace {

// A child continues the indexes of its parent.
bool has_gap(const ManifestIndex& earlier, const ManifestIndex& later) {
  return !earlier.shards.empty() && std::ranges::any_of(later.shards, [&](const auto& item) {
    return item.gapless_index > earlier.get_source_shard(item).cut.index + 1;
  });
}

}  // namespace

ManifestWriter::ManifestWriter(CatalogPool& pool, SegmentStream stream, ArchiverState& state)
    : pool_(pool),
      partitioning_(stream.partitioning),
      state_(state),
      manifests_(pool.get_catalog(), manifest_directory) {
  for (std::uint32_t number = 1; stream.part_number == 1 && number <= partitioning_.part_count;
       ++number) {
    cursors_.push_back({{{partitioning_, number}, 1}});
  }
}

Status ManifestWriter::adopt_last_manifest(const Status& status) {
  read_time_ = SteadyClock::now() + std::chrono::milliseconds(cursors_.empty() ? 0 : 2000);
  const auto& [number, manifest] = manifests_.get_last();
  if (number == 0) {
    return status.is_ok() && !cursors_.empty() ? skip_standby_segments() : status;
  }
  if (manifest.partitioning != partitioning_) {
    return make_error(ErrorCode::InvalidArgument,
                      "the archive was repartitioned, and now needs processes with --part N/{}",
                      manifest.partitioning.part_count);
  }
  state_.recovery_time_ms = manifest.get_earliest_time_ms();
  if (state_.manifest_number.exchange(number) == 0) {
    spdlog::info("the archive is restorable up to {}", describe_manifest(manifests_.get_last()));
  }
  assembler_.skip_manifest(manifest);
  for (StreamCursor& cursor : cursors_) {
    std::optional<SegmentId> first_segment;
    for (const ManifestIndex::Shard& item : manifest.shards) {
      if (item.segment.stream == cursor.next_segment.stream) {
        first_segment = std::min(first_segment.value_or(item.segment), item.segment);
      }
    }
    cursor.next_segment = std::max(cursor.next_segment, first_segment.value_or(SegmentId()));
  }
  return status;
}

Status ManifestWriter::skip_standby_segments() {
  const auto last = pool_.get_catalog().read_last_index<StandbyBasesIndex>(standby_base_directory);
  for (const SegmentId& segment : last.is_ok() ? last->index.segments : std::vector<SegmentId>()) {
    for (StreamCursor& cursor : cursors_) {
      if (cursor.next_segment.stream == segment.stream) {
        cursor.next_segment = std::max(cursor.next_segment, segment);
      }
    }
  }
  return last.get_status();
}

Result<std::optional<SegmentIndex>> ManifestWriter::read_next_segment(ArchiveCatalog& catalog,
                                                                      StreamCursor& cursor) {
  const SegmentId id = cursor.next_segment;
  std::uint64_t last_sequence = 0;
  if (SteadyClock::now() > cursor.check_time + max_observation_age) {
    const Result<std::uint64_t> last = catalog.find_last_number(make_stream_directory(id.stream));
    if (!last.is_ok()) {
      return last.get_status();
    }
    last_sequence = *last;
    cursor.check_time = SteadyClock::now();
  }
  auto segment = catalog.find_object<SegmentIndex>(make_segment_name(id));
  if (!segment.is_ok()) {
    return segment.get_status();
  }
  if (!*segment && id.sequence <= last_sequence) {
    return make_absence_error(make_segment_name(id));
  }
  return *segment ? std::optional(std::move((*segment)->index)) : std::nullopt;
}

Result<bool> ManifestWriter::read_next_segments() {
  std::vector<Result<std::optional<SegmentIndex>>> segments(cursors_.size(), Status());
  const Status status =
      pool_.process_items(cursors_.size(), [&](std::size_t job, std::size_t index) {
        segments[index] = read_next_segment(pool_.get_catalog(job), cursors_[index]);
        return segments[index].get_status();
      });
  if (!status.is_ok()) {
    return status;
  }
  bool has_found_segment = false;
  for (std::size_t index = 0; index < cursors_.size(); ++index) {
    if (const std::optional<SegmentIndex>& segment = *segments[index]) {
      StreamCursor& cursor = cursors_[index];
      assembler_.add_segment(cursor.next_segment, *segment);
      strong_only_fields_ = segment->strong_only_fields;
      ++cursor.next_segment.sequence;
      cursor.check_time = SteadyClock::now();
      has_found_segment = true;
    }
  }
  return has_found_segment;
}

Status ManifestWriter::create_manifests() {
  while (std::optional<ManifestIndex> manifest = assembler_.find_complete_cut()) {
    const ManifestIndex& previous = manifests_.get_last().index;
    manifest->strong_only_fields = strong_only_fields_;
    manifest->partitioning = partitioning_;
    manifest->gap_count = previous.gap_count + (has_gap(previous, *manifest) ? 1 : 0);
    Status status = check_manifest(*manifest);
    if (status.is_ok()) {
      status = manifests_.is_recent() ? manifests_.create_next_object(std::move(*manifest))
                                      : manifests_.read_new_objects();
    }
    if (status = adopt_last_manifest(status); !status.is_ok()) {
      return status;
    }
  }
  return {};
}

// Each call to the store can take a round trip to another region, so a cut needs only two.
Result<bool> ManifestWriter::run_step() {
  if (SteadyClock::now() >= read_time_) {
    if (Status status = adopt_last_manifest(manifests_.read_new_objects()); !status.is_ok()) {
      return status;
    }
  }
  Result<bool> has_found_segment = read_next_segments();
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
