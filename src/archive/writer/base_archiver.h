#pragma once

#include <map>
#include <stop_token>
#include <vector>

#include "archive/catalog/catalog_pool.h"
#include "archive/catalog/sequence_follower.h"
#include "archive/writer/archiver_state.h"
#include "cluster/admin/admin_client.h"

namespace tandemkv {

// CB8: takes the bases that the last segment of a stream lacks, or that are due.
class BaseArchiver {
 public:
  // It reads as many shards at a time as pool has jobs.
  BaseArchiver(AdminClient& admin, CatalogPool& pool, SegmentStream stream, Duration base_interval,
               ArchiverState& state)
      : admin_(admin),
        pool_(pool),
        stream_(stream),
        base_interval_ms_(base_interval / std::chrono::milliseconds(1)),
        state_(state),
        renewals_(pool.get_catalog(), renewal_directory),
        segments_(pool.get_catalog(), make_stream_directory(stream)) {}

  // Returns true if it has taken a base.
  Result<bool> run_step(const std::stop_token& stop_token);

 private:
  Status prepare_renewal();
  Status check_finished_base(ArchiveCatalog& catalog, BaseId id) const;
  [[nodiscard]] bool is_due(const BaseReference& base, KeyHash first_hash) const;
  // Those without any base are first.
  [[nodiscard]] std::vector<ShardId> list_due_shards();
  Status take_bases(const std::vector<ShardId>& shards, const std::stop_token& stop_token);

  AdminClient& admin_;
  CatalogPool& pool_;
  const SegmentStream stream_;
  const std::int64_t base_interval_ms_;
  ArchiverState& state_;
  SequenceFollower<RenewalIndex> renewals_;
  SequenceFollower<SegmentIndex> segments_;
  std::uint64_t marked_renewal_number_ = 0;
  std::map<ShardId, LogIndex> renewal_markers_;  // They follow that renewal.
  std::uint64_t ready_renewal_number_ =
      0;                           // No segment after the last has an entry from before it.
  std::size_t failure_count_ = 0;  // Since the last success.
};

}  // namespace tandemkv
