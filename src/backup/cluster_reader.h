#pragma once

#include <map>
#include <memory>
#include <thread>

#include "backup/backup_format.h"
#include "backup/cluster_snapshot.h"

namespace tandemkv {

struct CutOptions {
  // The processes of all parts pass the same name, and that of part 1 takes the cut.
  BackupPart part;
  std::string name;
};

// Fails if a ClusterReader of admin would compare no replica with a second one.
Status check_replica_count(const AdminClient& admin, const ClusterMap& map);

// The records of a running cluster at one cut of the causal order, with every transaction whole or
// absent.
class ClusterReader final : public RecordSource {
 public:
  // Each job needs one of job_clients.
  ClusterReader(AdminClient& admin, std::vector<std::unique_ptr<AdminClient>> job_clients)
      : job_clients_(std::move(job_clients)), snapshot_(admin) {}

  // After a success, another thread uses admin until this object is destroyed.
  Status open_cut(const CutOptions& options, const ProgressHandler& report_progress);
  // Replaces open_cut, for read_cells. The states of shards are no cut. Returns their transactions.
  Result<std::map<ShardId, TransactionsReply>> open_markers(const std::vector<ShardId>& shards);
  [[nodiscard]] const ClusterSnapshot& get_snapshot() const { return snapshot_; }

  [[nodiscard]] std::vector<ShardId> list_shards() const override { return shards_; }
  // Passes the records in key order, and then releases the shard's snapshots.
  Status read_shard(std::size_t job_index, ShardId shard, std::string_view key_prefix,
                    const OperationHandler& handle_operation) override;
  // As read_shard, but passes the encoded StorePairs of the cells, without the effects of locks.
  Status read_cells(std::size_t job_index, ShardId shard, std::string_view key_prefix,
                    const std::function<Status(std::string_view)>& handle_pairs);

 private:
  Result<std::map<ShardId, TransactionsReply>> read_transactions();
  void start_polling();
  // D5: returns the CellsReply on which enough replicas agree.
  Result<std::string> read_chunk(AdminClient& client, ShardId shard, std::string_view key_prefix,
                                 std::string_view cursor);

  const std::vector<std::unique_ptr<AdminClient>> job_clients_;
  ClusterSnapshot snapshot_;
  std::vector<ShardId> shards_;
  std::vector<std::pair<ShardId, std::string>> committed_effects_;  // Of the locks in the cut.
  std::jthread poll_thread_;  // Runs while all jobs wait for their output. It must end first.
};

}  // namespace tandemkv
