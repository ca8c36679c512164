#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/admin/admin_client.h"
#include "cluster/snapshot_replies.h"

namespace tandemkv {

// Receives one line of text, many times per second.
using ProgressHandler = std::function<void(std::string_view)>;

// The states of shards at marker entries. The replicas hold them until this object is destroyed,
// its connection closes, or it has made no call for a minute. Reads prefer followers, and fail over
// between replicas.
class ClusterSnapshot {
 public:
  // What one holder has computed from its own copy.
  struct HolderHashes {
    std::string state_hash;
    std::uint64_t cell_hash = 0;
    std::uint64_t transaction_hash = 0;
    bool is_intact = false;
  };
  struct ShardSnapshot {
    Position position;
    NodeId leader = NodeId::None;
    std::vector<NodeId> holders;  // The leader is last.
    std::map<NodeId, HolderHashes> hashes;
    std::map<NodeId, std::string> defects;  // The nodes whose copies are unusable, and why.
    std::optional<HolderHashes> agreed_hashes;
  };
  // Receives encoded StorePairs. Returning false ends the stream of all shards.
  using PairsHandler = std::function<bool(ShardId, std::string_view pairs, bool is_last)>;
  // For each shard, the nodes that have each state hash.
  using Hashes = std::map<ShardId, std::map<std::string, std::set<NodeId>>>;

  explicit ClusterSnapshot(AdminClient& admin) : admin_(admin) {}
  ClusterSnapshot(const ClusterSnapshot&) = delete;
  ~ClusterSnapshot() { release_snapshots(); }

  // Marks one shard, or all data shards. With a max_pause other than 0, writes pause until all are
  // marked, which makes the states one cut of the causal order.
  Status mark_shards(const std::vector<ShardId>& shards, Duration max_pause = {});
  [[nodiscard]] const std::map<ShardId, ShardSnapshot>& get_shards() const { return shards_; }
  // The time for which the successful attempt of mark_shards paused writes, at most.
  [[nodiscard]] Duration get_pause_duration() const { return pause_duration_; }
  // The Unix time just before that attempt. Its markers follow every write acknowledged by then.
  [[nodiscard]] std::int64_t get_cut_time_ms() const { return cut_time_ms_; }

  // Waits until enough replicas of each shard have reached its marker. Returns a shard that has too
  // few if no replica of any shard arrives for stall_timeout.
  std::optional<ShardId> wait_for_holders(const std::function<std::size_t(ShardId)>& get_min_count,
                                          Duration stall_timeout);
  // Each holder hashes its own copy.
  Hashes compute_hashes(const ProgressHandler& report_progress);
  // D5. Fails unless two replicas of each shard agree, or its only one is readable. Afterwards the
  // reads use only those that agree, and fail unless the bytes that they received have that hash.
  Status agree_on_hashes(const ProgressHandler& report_progress);
  Result<TransactionsReply> read_transactions(ShardId shard);
  // Precondition: key_prefix is empty after agree_on_hashes.
  Status stream_cells(std::string_view key_prefix, const PairsHandler& handle_pairs);

 private:
  [[nodiscard]] AdminCall make_call(NodeId node, std::string command, ShardId shard) const;
  // Chooses a new label, and returns the nodes that lead a shard.
  std::vector<NodeId> prepare_nodes();
  Status attempt_marking(const std::vector<ShardId>& shards, Duration max_pause);
  void record_markers(const std::vector<AdminCall>& calls,
                      const std::vector<Result<std::string>>& replies);
  // Also extends the lifetime of the snapshots.
  void refresh_holders();
  [[nodiscard]] NodeId get_reader(ShardId shard) const;
  // Call after a read at node has failed with error. Fails if shard has no other holder.
  Status discard_holder(NodeId node, ShardId shard, const Status& error);
  // Returns an error with text, and the failures of the nodes, which may be its cause.
  [[nodiscard]] Status make_node_error(std::string text) const;
  void release_snapshots();
  void execute_on_nodes(const std::string& command,
                        const std::function<void(NodeId, const nlohmann::json&)>& handle_reply);

  AdminClient& admin_;
  std::string label_;
  std::vector<NodeId> nodes_;             // Those that have answered every call for this label.
  std::map<NodeId, Status> node_errors_;  // Why the others have not.
  std::map<ShardId, ShardSnapshot> shards_;
  std::chrono::steady_clock::time_point refresh_time_;
  Duration pause_duration_{};
  std::int64_t cut_time_ms_ = 0;
};

std::vector<ShardId> get_data_shards(const ClusterConfig& config);

}  // namespace tandemkv
