#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "node/admin/admin_command.h"
#include "node/node.h"

namespace tandemkv {

// The admin commands that freeze replicas at marker entries and read them, for backups, scans and
// state hashes. A label names one set of snapshots, which ends with the connection that last used
// it, or when it is not used.
class SnapshotService {
 public:
  SnapshotService(Node& node, AdminHandlers& handlers);

  void expire_snapshots();
  void handle_close(ConnectionId connection);

 private:
  struct Snapshot {
    FrozenShard frozen;
    std::optional<Result<ShardHashes>> hashes;
  };
  struct SnapshotSet {
    Instant expiry_time;
    ConnectionId connection = ConnectionId::None;
    std::uint64_t initial_checkpoint_count = 0;
    bool is_hashing = false;
    std::map<ShardId, Snapshot> snapshots;
  };
  struct Request {
    const std::string& label;
    SnapshotSet& set;
    const nlohmann::json& arguments;
    const AdminResponder& responder;
  };

  void prepare_snapshots(const Request& request);
  void pause_writes(const Request& request);
  void append_markers(const Request& request);
  void list_snapshots(const Request& request);
  void hash_snapshots(const Request& request);
  void read_transactions(const Request& request);
  void read_cells(const Request& request);
  void release_snapshots(const Request& request);

  // Sends an error and returns null if the set lacks the shard of the request.
  static const FrozenShard* find_frozen_shard(const Request& request);
  [[nodiscard]] std::vector<Replica*> get_serving_leaders() const;
  // Also ends the pause of writes that such a set has started.
  void release_sets(const std::function<bool(const SnapshotSet&)>& is_released);
  void hash_next_snapshot(const std::string& label);

  Node& node_;
  std::map<std::string, SnapshotSet, std::less<>> sets_;
  std::string pause_label_;  // Of the latest pause_writes.
};

}  // namespace tandemkv
