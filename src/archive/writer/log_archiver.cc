#include "archive/writer/log_archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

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
  if (std::optional<NumberedSegment> start = uploader_.take_new_start()) {
    last_segment_ = std::move(start);
    builder_.reset();
    feed_.reset();
  }
  if (!last_segment_ || uploader_.is_full()) {
    admin_.poll_connections();
    return false;
  }
  Status status = refresh_map();
  if (status.is_ok() && !builder_) {
    status = continue_last_segment();
  }
  status = status.is_ok() ? read_logs() : status;
  if (status.is_ok() && builder_->has_changes() &&
      (builder_->has_cut_of_each_shard() ||
       SteadyClock::now() > segment_time_ + max_segment_interval)) {
    queue_segment();
  }
  if (status.is_ok()) {
    return feed_->has_progress();
  }
  builder_.reset();
  feed_.reset();
  return status;
}

Status LogArchiver::refresh_map() {
  if (SteadyClock::now() < map_time_ + map_refresh_interval) {
    return {};
  }
  // The contact may be cut off, and miss the moves and splits.
  const bool is_outdated = feed_ && (feed_->find_unavailable_shard().has_value() ||
                                     feed_shard_count_ != builder_->get_shard_count());
  // It would miss new strong_only_fields too, whereas the shards' leaders reach their peers.
  const NodeId contact =
      source_nodes_.empty() ? NodeId::None : source_nodes_[++refresh_count_ % source_nodes_.size()];
  Result<ClusterMap> map =
      is_outdated ? map_client_.fetch_newest_map() : map_client_.fetch_map(contact);
  if (!map.is_ok()) {
    return map.get_status();
  }
  if (map->version >= map_.version) {
    map_ = std::move(*map);
  }
  map_time_ = SteadyClock::now();
  return builder_ ? add_missing_shards() : Status();
}

Status LogArchiver::continue_last_segment() {
  segment_time_ = available_time_ = SteadyClock::now();
  const std::optional<NumberedSegment>& last = last_segment_;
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
  // No process would continue or prune this stream. The ManifestWriter ends this one.
  if (manifest->number != 0 && manifest->index.partitioning != stream_.partitioning) {
    return make_error(ErrorCode::Unavailable,
                      "cut:{} has another partitioning than at the start of this process",
                      manifest->number);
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
  if (last_error.is_ok()) {
    source_nodes_.clear();
    for (const auto& [node, query] : queries) {
      source_nodes_.push_back(node);
    }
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
    queue_segment();
  }
}

void LogArchiver::handle_gap(ShardId shard, const HistoryGap& gap) {
  if (handler_status_.is_ok() && builder_->get_run_bytes() > 0) {
    queue_segment();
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

void LogArchiver::queue_segment() {
  const SegmentId id = builder_->get_id();
  builder_->complete_anchors(feed_->list_cursors());
  std::string blocks;
  SegmentIndex index = builder_->make_index(blocks);
  ClusterConfig config;
  apply_stored_settings(map_.settings, config);
  index.strong_only_fields = config.strong_only_fields;
  last_segment_ = {id.sequence, index};
  uploader_.add_segment(*last_segment_, std::move(blocks), builder_->get_run_bytes());
  segment_time_ = SteadyClock::now();
  builder_.emplace(stream_, map_.get_metadata_shard(), id.sequence + 1);
  builder_->continue_segment(id, index);
  offer_bases();
}

void LogArchiver::offer_bases() {
  for (const auto& [shard, base] : state_.get_bases()) {
    builder_->offer_base(base);
  }
}

}  // namespace tandemkv
