#include "archive/writer/manifest_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/catalog/manifest_search.h"

namespace tandemkv {
namespace {

// Splits only divide ranges, and a child continues the indexes of its parent.
bool has_gap(const ManifestIndex& earlier, const ManifestIndex& later) {
  return !earlier.shards.empty() && std::ranges::any_of(later.shards, [&](const auto& item) {
    const auto source = std::ranges::lower_bound(
        earlier.shards, item.cut.detail.hashes.first, {},
        [](const ManifestIndex::Shard& candidate) { return candidate.cut.detail.hashes.last; });
    return item.gapless_index > source->cut.index + 1;
  });
}

}  // namespace

ManifestWriter::ManifestWriter(ArchiveCatalog& catalog, SegmentStream stream, ArchiverState& state)
    : catalog_(catalog),
      partitioning_(stream.partitioning),
      state_(state),
      manifests_(catalog, manifest_directory) {
  for (std::uint32_t number = 1; stream.part_number == 1 && number <= partitioning_.part_count;
       ++number) {
    cursors_.push_back({{{partitioning_, number}, 1}});
  }
}

Status ManifestWriter::read_new_manifests() {
  if (Status status = manifests_.read_new_objects(); !status.is_ok()) {
    return status;
  }
  const auto& [number, manifest] = manifests_.get_last();
  if (number == 0) {
    return {};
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
  return {};
}

Result<bool> ManifestWriter::read_next_segment(StreamCursor& cursor) {
  SegmentId& id = cursor.next_segment;
  std::uint64_t last_sequence = 0;
  if (SteadyClock::now() > cursor.check_time + max_observation_age) {
    const Result<std::uint64_t> last = catalog_.find_last_number(make_stream_directory(id.stream));
    if (!last.is_ok()) {
      return last.get_status();
    }
    last_sequence = *last;
    cursor.check_time = SteadyClock::now();
  }
  const auto segment = catalog_.find_object<SegmentIndex>(make_segment_name(id));
  if (!segment.is_ok()) {
    return segment.get_status();
  }
  if (!*segment) {
    return id.sequence <= last_sequence ? make_absence_error(make_segment_name(id)) : Result(false);
  }
  assembler_.add_segment(id, (*segment)->index);
  strong_only_fields_ = (*segment)->index.strong_only_fields;
  ++id.sequence;
  cursor.check_time = SteadyClock::now();
  return true;
}

Result<bool> ManifestWriter::run_step() {
  Status status = read_new_manifests();
  bool has_found_segment = false;
  for (std::size_t index = 0; index < cursors_.size() && status.is_ok(); ++index) {
    const Result<bool> is_found = read_next_segment(cursors_[index]);
    status = is_found.get_status();
    has_found_segment |= is_found.is_ok() && *is_found;
  }
  while (status.is_ok()) {
    std::optional<ManifestIndex> manifest = assembler_.find_complete_cut();
    if (!manifest) {
      return has_found_segment;
    }
    manifest->strong_only_fields = strong_only_fields_;
    manifest->partitioning = partitioning_;
    const std::uint64_t last_number = manifests_.get_last().number;
    const ManifestIndex& previous = manifests_.get_last().index;
    manifest->gap_count = previous.gap_count + (has_gap(previous, *manifest) ? 1 : 0);
    status = check_manifest(*manifest);
    // The reads above can have taken so long that the next number has been created and pruned.
    status = status.is_ok() ? read_new_manifests() : status;
    if (status.is_ok() && manifests_.get_last().number == last_number) {
      status =
          catalog_.create_object(make_numbered_name(manifest_directory, last_number + 1), *manifest)
              .get_status();
      status = status.is_ok() ? read_new_manifests() : status;
    }
  }
  return status;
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
    last->index.partitioning = {last->index.partitioning.generation + 1, part_count};
    const Result<bool> is_created = catalog.create_object(
        make_numbered_name(manifest_directory, last->number + 1), last->index);
    if (!is_created.is_ok() || *is_created) {
      return is_created.get_status();
    }
  }
}

}  // namespace tandemkv
