#pragma once

#include <chrono>
#include <optional>

#include "archive/catalog/archive_catalog.h"
#include "archive/writer/archiver_state.h"
#include "archive/writer/segment_builder.h"
#include "cluster/admin/map_client.h"
#include "cluster/change_feed.h"

namespace tandemkv {

// CB6, CB7, CB10: copies the committed logs of one part's shards into segments.
class LogArchiver {
 public:
  LogArchiver(AdminClient& admin, ArchiveCatalog& catalog, SegmentStream stream,
              ArchiverState& state)
      : admin_(admin), map_client_(admin), catalog_(catalog), stream_(stream), state_(state) {}

  // Reads once from the nodes, and creates a segment if one is due. Returns true if the nodes have
  // more. After an error, the next call continues from the last segment in the archive.
  Result<bool> run_step();

 private:
  using SteadyClock = std::chrono::steady_clock;

  Status load_last_segment();
  Status continue_previous_partitioning();
  Status refresh_map();
  Status add_missing_shards();
  void open_feed(const std::vector<ChangeCursor>& cursors);
  Status read_logs();
  void handle_run(const LoggedRun& logged);
  void handle_gap(ShardId shard, const HistoryGap& gap);
  // Returns Conflict if another process has created it.
  Status create_segment();
  void offer_bases();

  AdminClient& admin_;
  MapClient map_client_;
  ArchiveCatalog& catalog_;
  const SegmentStream stream_;
  ArchiverState& state_;
  ClusterMap map_;
  std::optional<SegmentBuilder> builder_;
  std::optional<ChangeFeed> feed_;  // It has passed exactly what the archive and builder_ have.
  std::size_t feed_shard_count_ = 0;
  Status handler_status_;  // After an error, the handlers ignore the rest of the round.
  SteadyClock::time_point map_time_;
  SteadyClock::time_point segment_time_;    // When builder_'s predecessor was last in the archive.
  SteadyClock::time_point available_time_;  // When every shard last had a reachable leader.
};

}  // namespace tandemkv
