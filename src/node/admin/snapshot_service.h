#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "node/admin/admin_command.h"
#include "node/node.h"

namespace tandemkv {

// The admin commands that freeze replicas at marker entries and read them, for backups, exports and
// state hashes. A label names one set of snapshots. It ends when it is not used, and unless several
// processes share it, with the connection that last used it for anything but a read of cells.
class SnapshotService {
 public:
  SnapshotService(Node& node, AdminHandlers& handlers);

  void run_timers();
  void handle_close(ConnectionId connection);

 private:
  // What the paused scans for one chunk have read.
  struct PartialChunk {
    std::string key_prefix;  // These two are the arguments of the call.
    std::string cursor;
    std::string pairs;
    std::string next_key;
  };
  struct Snapshot {
    FrozenShard frozen;  // Its store snapshot is null after release_cells.
    std::uint64_t transaction_hash = 0;
    std::optional<Result<ShardHashes>> hashes;
    std::optional<PartialChunk> partial_chunk;
  };
  struct SnapshotSet {
    Instant expiry_time;
    ConnectionId connection = ConnectionId::None;
    std::uint64_t initial_checkpoint_count = 0;
    DiskBudget initial_disk_budget;
    bool is_revoked = false;  // W4: it has released its snapshots, since the disk needed the space.
    std::shared_ptr<ShardHasher> hasher;
    Instant read_start_time;  // Of the hasher's read.
    std::map<ShardId, Snapshot> snapshots;
    // From share_snapshots.
    std::string shared_name;
    std::string shared_cut;
  };
  struct CellRead {
    std::string label;
    ShardId shard{};
    bool is_hash_only = false;
    AdminResponder responder;
    Instant arrival_time;
    Instant start_time;  // Of its last scan.
    PartialChunk chunk;
  };
  struct Request {
    const std::string& label;
    SnapshotSet& set;
    const nlohmann::json& arguments;
    const AdminResponder& responder;
  };

  void prepare_snapshots(const Request& request);
  void plan_cut(const Request& request);
  void append_markers(const Request& request);
  void list_snapshots(const Request& request);
  void hash_snapshots(const Request& request);
  void read_transactions(const Request& request);
  void read_cells(const Request& request);
  void release_cells(const Request& request);
  void share_snapshots(const Request& request);
  void release_snapshots(const Request& request);

  // Sends an error and returns null if the set has no usable copy of shard.
  static const FrozenShard* find_frozen_shard(const SnapshotSet& set, ShardId shard,
                                              const AdminResponder& responder);
  // Sends an error and returns null if the set has ended.
  SnapshotSet* find_set(const std::string& label, const AdminResponder& responder);
  [[nodiscard]] const SnapshotSet* find_shared_set(const std::string& name) const;
  void start_reads();
  void finish_read(const Result<ScanResult>& result);
  void add_scan_result(CellRead read, const ScanResult& result);
  [[nodiscard]] std::vector<Replica*> get_serving_leaders() const;
  // Also ends the plan and the pause of writes of each such set.
  void release_sets(const std::function<bool(const SnapshotSet&)>& is_released);
  void hash_next_snapshot(const std::string& label);
  void hash_next_chunk(const std::string& label, ShardId shard);

  Node& node_;
  std::map<std::string, SnapshotSet, std::less<>> sets_;
  std::deque<CellRead> queued_reads_;
  std::optional<CellRead> running_read_;  // Absent once it has timed out.
  bool is_reading_ = false;
};

}  // namespace tandemkv
