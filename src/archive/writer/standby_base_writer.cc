#include "archive/writer/standby_base_writer.h"

#include <algorithm>

namespace tandemkv {

StandbyBaseWriter::StandbyBaseWriter(RoleClient& client, ArchiveCatalog& catalog,
                                     Partitioning partitioning, const ArchiverState& state)
    : client_(client),
      partitioning_(partitioning),
      state_(state),
      bases_(catalog, standby_base_directory) {
  for (std::uint32_t number = 1; number <= partitioning.part_count; ++number) {
    streams_.emplace_back(catalog, make_stream_directory({partitioning, number}));
  }
}

// One shard suffices, since a manifest needs a cut of each.
Result<bool> StandbyBaseWriter::is_cluster_standby() {
  const Result<ShardTable> table = client_.fetch_shard_table();
  const Result<RoleState> state =
      table.is_ok() ? client_.read_role(*table, ShardId{0}) : table.get_status();
  return state.is_ok() ? Result(state->detail.role == ShardRole::Standby) : state.get_status();
}

// The last manifest would keep everything after it from being pruned.
Status StandbyBaseWriter::refuse_earlier_manifests() {
  constexpr std::uint64_t max_stalled_step_count = 10;
  const std::uint64_t number = state_.manifest_number;
  stalled_step_count_ =
      std::exchange(manifest_number_, number) == number ? stalled_step_count_ + 1 : 0;
  if (stalled_step_count_ < max_stalled_step_count) {
    return {};
  }
  stalled_step_count_ = 0;
  const Result<bool> is_standby = is_cluster_standby();
  return is_standby.is_ok() && *is_standby
             ? Status{ErrorCode::InvalidArgument,
                      "the archive has cuts from before the cluster became a standby, and could "
                      "never be pruned; delete it, and archive to a new URL"}
             : Status();
}

Status StandbyBaseWriter::run_step() {
  client_.get_admin().poll_connections();
  if (state_.manifest_number != 0) {
    return refuse_earlier_manifests();
  }
  StandbyBasesIndex index;
  for (std::uint32_t part_number = 0; SequenceFollower<SegmentIndex> & stream : streams_) {
    Status status = stream.read_new_objects();
    const auto& [sequence, segment] = stream.get_last();
    if (!status.is_ok() || sequence == 0 ||
        !std::ranges::all_of(segment.chunks, [](const auto& item) { return item.base.is_set(); })) {
      return status;
    }
    index.segments.push_back({{partitioning_, ++part_number}, sequence});
    for (const SegmentChunk& chunk : segment.chunks) {
      index.bases.push_back(chunk.base);
    }
  }
  if (Status status = bases_.read_new_objects();
      !status.is_ok() || std::ranges::equal(index.bases, bases_.get_last().index.bases, {},
                                            &BaseReference::id, &BaseReference::id)) {
    return status;
  }
  // The role is from after those segments, so they have no cut that follows the promotion.
  const Result<bool> is_standby = is_cluster_standby();
  return is_standby.is_ok() && *is_standby && bases_.is_recent()
             ? bases_.create_next_object(std::move(index))
             : is_standby.get_status();
}

}  // namespace tandemkv
