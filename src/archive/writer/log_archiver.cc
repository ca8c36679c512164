#include "archive/writer/log_archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/catalog/sequence_follower.h"
#include "cluster/admin/change_round.h"
#include "cluster/admin/cluster_status.h"

namespace tandemkv {
namespace {

// With the run that exceeds it, a segment stays within max_object_bytes.
constexpr std::size_t segment_run_bytes = std::size_t{16} << 20;
// A segment normally ends as soon as it has a cut of each shard.
constexpr std::chrono::milliseconds max_segment_interval(1500);
constexpr std::chrono::seconds map_refresh_interval(1);
constexpr std::chrono::seconds outage_warning_interval(10);

}  // namespace

Result<bool> LogArchiver::run_step() {
  Status status = refresh_map();
  if (status.is_ok() && !builder_) {
    status = load_last_segment();
  }
  status = status.is_ok() ? read_logs() : status;
  if (status.is_ok() && builder_->has_changes() &&
      (builder_->has_cut_of_each_shard() ||
       SteadyClock::now() > segment_time_ + max_segment_interval)) {
    status = create_segment();
  }
  if (status.is_ok()) {
    return feed_->has_progress();
  }
  builder_.reset();
  feed_.reset();
  return status.code == ErrorCode::Conflict ? Result(false) : status;
}

Status LogArchiver::refresh_map() {
  if (SteadyClock::now() < map_time_ + map_refresh_interval) {
    return {};
  }
  // The contact may be cut off, and miss the moves and splits.
  const bool is_outdated = feed_ && (feed_->find_unavailable_shard().has_value() ||
                                     feed_shard_count_ != builder_->get_shard_count());
  Result<ClusterMap> map = is_outdated ? map_client_.fetch_newest_map() : map_client_.fetch_map();
  if (!map.is_ok()) {
    return map.get_status();
  }
  if (map->version >= map_.version) {
    map_ = std::move(*map);
  }
  map_time_ = SteadyClock::now();
  return builder_ ? add_missing_shards() : Status();
}

Status LogArchiver::load_last_segment() {
  segment_time_ = available_time_ = SteadyClock::now();
  const auto last = catalog_.read_last_index<SegmentIndex>(make_stream_directory(stream_));
  if (!last.is_ok()) {
    return last.get_status();
  }
  builder_.emplace(stream_, map_.get_metadata_shard(), last->number + 1);
  builder_->continue_segment({stream_, last->number}, last->index);
  if (last->number == 0 && stream_.partitioning.generation > 0) {
    if (Status status = continue_previous_partitioning(); !status.is_ok()) {
      return status;
    }
  }
  offer_bases();
  return add_missing_shards();
}

// No manifest can follow the last one before this stream has a segment.
Status LogArchiver::continue_previous_partitioning() {
  const Result<Manifest> manifest = catalog_.read_last_index<ManifestIndex>(manifest_directory);
  if (!manifest.is_ok()) {
    return manifest.get_status();
  }
  std::map<SegmentStream, SegmentId> last_segments;
  for (const ManifestIndex::Shard& item : manifest->index.shards) {
    SegmentId& segment = last_segments[item.segment.stream];
    segment = std::max(segment, item.segment);
  }
  for (const auto& [stream, segment] : last_segments) {
    const auto object = catalog_.read_object<SegmentIndex>(make_segment_name(segment));
    if (!object.is_ok()) {
      return object.get_status();
    }
    builder_->continue_segment(segment, object->index);
  }
  return {};
}

Status LogArchiver::add_missing_shards() {
  const ShardTable table = map_.make_shard_table();
  const std::vector<ShardId> shards = builder_->list_missing_shards(table);
  if (shards.empty()) {
    return {};
  }
  const Result<ClusterStatus> status = fetch_cluster_status(admin_);
  if (!status.is_ok()) {
    return status.get_status();
  }
  for (const ShardStatus& shard : status->shards) {
    if (shard.leader != NodeId::None && std::ranges::binary_search(shards, shard.shard)) {
      builder_->add_shard(table, shard.shard, shard.commit_index + 1);
    }
  }
  return {};
}

void LogArchiver::open_feed(const std::vector<ChangeCursor>& cursors) {
  feed_shard_count_ = cursors.size();
  feed_.emplace(cursors, /*start_time_ms=*/0, std::bind_front(&LogArchiver::handle_run, this),
                std::bind_front(&LogArchiver::handle_gap, this));
}

Status LogArchiver::read_logs() {
  if (!feed_ || feed_shard_count_ != builder_->get_shard_count()) {
    if (feed_) {
      builder_->complete_anchors(feed_->list_cursors());
    }
    std::vector<ChangeCursor> cursors = builder_->list_cursors();
    // The map has a child only after its parent's leader has reported the split.
    std::erase_if(cursors, [&](const ChangeCursor& cursor) {
      return to_integer(cursor.shard) >= map_.placement.size();
    });
    if (!feed_ || cursors.size() != feed_shard_count_) {
      open_feed(cursors);
    }
  }
  handler_status_ = {};
  Status last_error;
  std::map<NodeId, ChangeQuery> queries = feed_->make_queries(map_.placement);
  if (Status status = run_change_round(admin_, *feed_, queries, last_error); !status.is_ok()) {
    return status;
  }
  if (const std::optional<ShardId> shard = feed_->find_replaced_shard()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the cluster was replaced by an earlier copy of itself: shard {} lacks "
                      "entries that the archive has; start a new archive at another URL",
                      *shard);
  }
  if (const std::optional<ShardId> shard = feed_->find_unavailable_shard(); !shard) {
    available_time_ = SteadyClock::now();
  } else if (SteadyClock::now() > available_time_ + outage_warning_interval) {
    available_time_ = SteadyClock::now();
    spdlog::warn(
        "no cut completes, since shard {} has no reachable leader, or its replicas "
        "differ; the last error was {}",
        *shard, last_error.is_ok() ? "none" : last_error.message);
  }
  return handler_status_;
}

void LogArchiver::handle_run(const LoggedRun& logged) {
  if (handler_status_.is_ok()) {
    handler_status_ = builder_->add_run(logged.shard, logged.run);
  }
  if (handler_status_.is_ok() && builder_->get_run_bytes() >= segment_run_bytes) {
    handler_status_ = create_segment();
  }
}

void LogArchiver::handle_gap(ShardId shard, const HistoryGap& gap) {
  if (handler_status_.is_ok() && builder_->get_run_bytes() > 0) {
    handler_status_ = create_segment();
  }
  if (handler_status_.is_ok()) {
    builder_->skip_gap(shard, gap);
    ++state_.gap_count;
    spdlog::error(
        "the archive has a gap until the next base of shard {}, since no replica retains "
        "its entries from index={} to {}; see history_bytes and history_retention",
        shard, gap.first_index, gap.end_index - 1);
  }
}

Status LogArchiver::create_segment() {
  const SegmentId id = builder_->get_id();
  const SteadyClock::time_point start_time = SteadyClock::now();
  if (start_time > segment_time_ + max_observation_age) {
    const Result<std::uint64_t> last = catalog_.find_last_number(make_stream_directory(stream_));
    if (!last.is_ok() || *last + 1 != id.sequence) {
      return last.is_ok() ? Status{ErrorCode::Conflict} : last.get_status();
    }
  }
  builder_->complete_anchors(feed_->list_cursors());
  std::string blocks;
  SegmentIndex index = builder_->make_index(blocks);
  ClusterConfig config;
  apply_stored_settings(map_.settings, config);
  index.strong_only_fields = config.strong_only_fields;
  const Result<bool> is_created = catalog_.create_object(make_segment_name(id), index, blocks);
  if (!is_created.is_ok() || !*is_created) {
    return is_created.is_ok() ? Status{ErrorCode::Conflict} : is_created.get_status();
  }
  state_.log_bytes += builder_->get_run_bytes();
  state_.segment_bytes += blocks.size();
  segment_time_ = start_time;
  builder_.emplace(stream_, map_.get_metadata_shard(), id.sequence + 1);
  builder_->continue_segment(id, index);
  offer_bases();
  return {};
}

void LogArchiver::offer_bases() {
  for (const auto& [shard, base] : state_.get_bases()) {
    builder_->offer_base(base);
  }
}

}  // namespace tandemkv
