#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "backup/record_stream.h"
#include "cluster/admin/admin_client.h"
#include "cluster/snapshot_replies.h"
#include "common/shard_table.h"

namespace tandemkv {

// A node reports a disk read that hangs well before this.
inline constexpr Duration snapshot_read_timeout = std::chrono::seconds(15);
// A replica writes its dirty cells to the store before it holds the snapshot.
inline constexpr Duration holder_timeout = std::chrono::seconds(30);

// The states of shards at marker entries, and the replicas that hold them. They do so until no
// process has made a call for a minute. Unless the cut is shared, they stop earlier when this
// object is destroyed or its connection closes.
class ClusterSnapshot {
 public:
  struct Holder {
    NodeId node = NodeId::None;
    bool is_intact = false;
    std::uint64_t transaction_hash = 0;  // Of its TransactionsReply.
  };
  struct ShardSnapshot {
    Position position;
    NodeId leader = NodeId::None;
    std::vector<Holder> holders;            // The leader is last.
    std::map<NodeId, std::string> defects;  // The nodes whose copies are unusable, and why.
    KeyHash last_hash = UINT32_MAX;         // As in SplitState::range, from a holder.
    std::size_t running_replica_count = 0;  // A node of 0.4.0 counts for every shard.
  };
  // For each shard, the nodes that have each state hash.
  using Hashes = std::map<ShardId, std::map<std::string, std::set<NodeId>>>;

  explicit ClusterSnapshot(AdminClient& admin)
      : admin_(admin), shard_table_(admin.get_config().shard_count) {}
  ClusterSnapshot(const ClusterSnapshot&) = delete;
  ~ClusterSnapshot();

  // Marks each of shards independently of the others.
  Status mark_shards(const std::vector<ShardId>& shards);
  // Marks all data shards, so that their states are one cut of the causal order.
  Status take_cut();
  // Lets other processes find the marked states under name.
  Status share_cut(const std::string& name, std::uint32_t part_count);
  // Replaces take_cut. It waits for another process to call share_cut, and fails
  // if that has another part_count.
  Status join_cut(const std::string& name, std::uint32_t part_count);
  // Unique to the cut.
  [[nodiscard]] const std::string& get_label() const { return label_; }
  [[nodiscard]] const std::map<ShardId, ShardSnapshot>& get_shards() const { return shards_; }
  // SP9: after take_cut or join_cut, get_shards has exactly its data shards, with its ranges.
  [[nodiscard]] const ShardTable& get_shard_table() const { return shard_table_; }
  // The Unix time just before the cut. Its markers follow every write acknowledged by then.
  [[nodiscard]] std::int64_t get_cut_time_ms() const { return cut_time_ms_; }
  // False if the nodes' clocks disagreed, so that the true time may have been much later.
  [[nodiscard]] bool is_cut_time_precise() const { return is_cut_time_precise_; }

  // Waits until enough replicas of each shard have reached its marker. Returns a shard that has too
  // few if no replica of any shard arrives for stall_timeout.
  std::optional<ShardId> wait_for_holders(const std::function<std::size_t(ShardId)>& get_min_count,
                                          Duration stall_timeout);
  // Each holder hashes its own copy.
  Hashes compute_hashes(const ProgressHandler& report_progress);
  Result<TransactionsReply> read_transactions(ShardId shard);

  // The remaining functions are thread-safe.
  [[nodiscard]] AdminCall make_call(NodeId node, std::string command, ShardId shard) const;
  // Waits for min_count holders while more may arrive. Also extends the lifetime of the snapshots.
  std::vector<Holder> list_holders(ShardId shard, std::size_t min_count);
  // Call after a read at node has failed with error. Unless is_final, the node may be listed again.
  void discard_holder(NodeId node, ShardId shard, const Status& error, bool is_final = true);
  // Returns an error with text, and the reasons for which holders were discarded.
  Status make_shard_error(ShardId shard, std::string text);
  // Lets the connections that hold the snapshots prove a new certificate. It extends no lifetime.
  void poll_connections();
  // Frees the disk space of the shard's snapshots. Its transactions stay readable.
  void release_shard(ShardId shard);

 private:
  // The nodes that lead a shard.
  struct Leaders {
    std::vector<NodeId> nodes;
    Epoch highest_epoch = Epoch::None;
  };

  Status repeat_marking(const std::vector<ShardId>& shards, bool is_cut);
  Status attempt_marking(const std::vector<ShardId>& shards, bool is_cut);
  // Chooses a new label.
  Leaders prepare_nodes();
  // Returns once no request with the cut's epoch would wait (E7).
  Status plan_cut(const Leaders& leaders);
  [[nodiscard]] std::vector<AdminCall> make_calls(const std::vector<NodeId>& nodes,
                                                  const std::string& command,
                                                  nlohmann::json arguments) const;
  void append_markers(const Leaders& leaders, const nlohmann::json& arguments);
  void record_time(const nlohmann::json& reply);
  // Also extends the lifetime of the snapshots.
  void refresh_holders();
  // Returns an error with text, and the failures of the nodes, which may be its cause.
  [[nodiscard]] Status make_node_error(std::string text) const;
  void release_snapshots();
  void execute_on_nodes(const std::string& command,
                        const std::function<void(NodeId, const nlohmann::json&)>& handle_reply,
                        nlohmann::json arguments = nlohmann::json::object());
  void select_all_nodes();
  // Asks the nodes again whose last call has timed out. Returns false if there is none.
  bool select_silent_nodes();

  std::mutex mutex_;
  AdminClient& admin_;
  bool is_shared_ = false;
  std::string label_;
  std::vector<NodeId> nodes_;             // Those that have answered every call for this label.
  std::map<NodeId, Status> node_errors_;  // Why the others have not.
  std::map<ShardId, ShardSnapshot> shards_;
  ShardTable shard_table_;
  std::vector<KeyHash> marked_splits_;  // The longest list in the holders' states.
  std::size_t split_count_ = 0;         // The highest that a node has reported.
  std::chrono::steady_clock::time_point refresh_time_;
  std::chrono::steady_clock::time_point silent_selection_time_ = std::chrono::steady_clock::now();
  std::int64_t cut_time_ms_ = 0;
  bool is_cut_time_precise_ = false;
};

// SP9: fails unless snapshots has each data shard of table, with its range in table.
Status check_cover(const ShardTable& table,
                   const std::map<ShardId, ClusterSnapshot::ShardSnapshot>& snapshots);

}  // namespace tandemkv
