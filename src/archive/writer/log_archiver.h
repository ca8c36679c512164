#pragma once

#include <chrono>
#include <optional>

#include "archive/catalog/archive_catalog.h"
#include "archive/writer/archiver_state.h"
#include "archive/writer/segment_builder.h"
#include "archive/writer/segment_uploader.h"
#include "cluster/admin/map_client.h"
#include "cluster/change_feed.h"

namespace tandemkv {

// CB6, CB7, CB10: copies the committed logs of one part's shards into segments.
class LogArchiver {
 public:
  LogArchiver(AdminClient& admin, ArchiveCatalog& catalog, SegmentStream stream,
              SegmentUploader& uploader, ArchiverState& state)
      : admin_(admin),
        map_client_(admin),
        catalog_(catalog),
        stream_(stream),
        uploader_(uploader),
        state_(state) {}

  // Reads once from the nodes, and queues a segment if one is due. Returns true if the nodes have
  // more. After an error, the next call continues from last_segment_.
  Result<bool> run_step();

 private:
  using SteadyClock = std::chrono::steady_clock;

  Status continue_last_segment();
  Status continue_previous_partitioning();
  Status refresh_map();
  Status add_missing_shards();
  void open_feed(const std::vector<ChangeCursor>& cursors);
  Status read_logs();
  void handle_run(const LoggedRun& logged);
  void handle_gap(ShardId shard, const HistoryGap& gap);
  void queue_segment();
  void offer_bases();

  AdminClient& admin_;
  MapClient map_client_;
  ArchiveCatalog& catalog_;
  const SegmentStream stream_;
  SegmentUploader& uploader_;
  ArchiverState& state_;
  ClusterMap map_;
  std::vector<NodeId> source_nodes_;  // Of the last round without an error.
  std::size_t refresh_count_ = 0;
  std::optional<NumberedSegment> last_segment_;  // In uploader_, or in the store.
  std::optional<SegmentBuilder> builder_;
  std::optional<ChangeFeed> feed_;  // It has passed exactly what last_segment_ and builder_ have.
  std::size_t feed_shard_count_ = 0;
  Status handler_status_;  // After an error, the handlers ignore the rest of the round.
  SteadyClock::time_point map_time_;
  SteadyClock::time_point segment_time_;    // When builder_ began.
  SteadyClock::time_point available_time_;  // When every shard last had a reachable leader.
};

}  // namespace tandemkv
