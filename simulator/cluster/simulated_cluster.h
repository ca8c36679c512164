#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "checker/recorder.h"
#include "simulator/cluster/replica_invariants.h"
#include "simulator/cluster/simulated_client.h"
#include "simulator/cluster/simulated_node.h"

namespace tandemkv::simulator {

struct ClusterOptions {
  std::uint64_t seed = 1;
  bool is_tracing = false;
  std::uint32_t replica_count = 5;
  std::uint32_t shard_count = 1;
  std::uint32_t extra_founder_count = 0;  // Founders beyond replica_count.
  std::uint32_t spare_node_count = 0;     // Nodes with no initial replica. They have the last ids.
  std::uint32_t zone_count = 1;           // The zone of a node is its id modulo this.
  // If true, the nodes keep the cluster map in the metadata shard and replace silent nodes.
  // Otherwise the map changes only by set_placement.
  bool has_admin_service = false;
  // The cluster starts without an id, as after an upgrade (N5). Needs has_admin_service.
  bool is_legacy = false;
  bool has_table_store = false;  // See SimulatedStorageOptions.
  // With one replica per shard, the operator vouches for current disks before start_vouching too.
  bool vouches_for_sole_replicas = true;
  std::vector<std::string> strong_only_fields;
  Settings settings;
  std::optional<DatagramOptions> datagrams;  // Without them, clients use TCP.
  // A lower one lasts until raise_cluster_version, or with has_admin_service until all have run.
  ClusterVersion cluster_version = current_cluster_version;
};

// Production nodes and clients on a simulated network, clock and disk. Simulated time advances
// only in run_for, wait_until and the checks, and stops at the first violation.
class SimulatedCluster {
 public:
  // Starts every node, and repeats create_cluster until a node has committed an entry.
  explicit SimulatedCluster(const ClusterOptions& options);

  Scheduler& get_scheduler() { return scheduler_; }
  Random& get_random() { return scheduler_.get_random(); }
  Network& get_network() { return network_; }
  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }
  std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  SimulatedNode& get_node(NodeId id) { return nodes_.at(to_integer(id) - 1); }
  SimulatedClient& create_client(ClientOptions options);

  void run_for(Duration duration);
  // Tests predicate after every event. Returns false after timeout or a violation.
  bool wait_until(const std::function<bool()>& predicate, Duration timeout);
  void set_iteration_observer(SimulatedNode::Observer observer) { observer_ = std::move(observer); }

  // Returns the serving leader with the highest term, or null.
  SimulatedNode* find_leader(ShardId shard);
  bool is_created(ShardId shard) { return invariants_.get_commit_index(shard) > 0; }
  [[nodiscard]] const CutChecker& get_cuts() const { return invariants_.get_cuts(); }
  // One attempt of `tandemkv cluster create`.
  void create_cluster();
  // True if node runs on a disk that the cluster refuses.
  [[nodiscard]] bool has_foreign_disk(const SimulatedNode& node) const;
  // Restarts such a node on an empty disk, as an operator does.
  void replace_foreign_disk(SimulatedNode& node) const;
  // From now on, the operator vouches for the current disks of each shard that has no quorum
  // because a voter is excluded (V2).
  void start_vouching() { vouches_for_disks_ = true; }
  // True if node runs, and is verified in every shard whose view may list it.
  bool is_verified_everywhere(const SimulatedNode& node);
  [[nodiscard]] bool has_admin_service() const { return has_admin_service_; }
  // True if a run lasts long enough for scrubs to find damage that no request meets.
  [[nodiscard]] bool has_frequent_scrubs() const {
    return config_.settings.scrub_interval < Settings().scrub_interval;
  }
  // The latest version.
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  // Returns one of that map.
  ShardId draw_data_shard() {
    return get_random().draw_item(map_.make_shard_table().list_data_shards());
  }
  // Creates the next version of the cluster map. The caller passes it to the nodes.
  void set_placement(ShardId shard, std::vector<NodeId> placement);
  // Gives the running nodes a map with current_cluster_version. The others learn it from these.
  // Precondition: there is no admin service.
  void raise_cluster_version();
  // Call before a vouch that loses committed entries.
  void stop_log_checks() { checks_logs_ = false; }
  // Gives the nodes a map without moves. Precondition: every view has reached its placement.
  void complete_moves();
  // Takes the place of the admin service's reports (V13). Returns true if no move remains.
  bool complete_finished_moves();
  // Restores the network, the clocks and the disks, and starts every node with the latest map.
  // From then on, foreign disks are replaced, and the operator vouches.
  void end_faults();

  // Requires that every shard reaches its placement with verified replicas that have equal state
  // hashes, and that no lock, kept result, witness record or retired replica remains.
  void check_convergence(Duration timeout);
  void check_history();
  // The number of further nodes whose clocks may be wrong with deadlines still holding (X2).
  // Negative if too many have been.
  [[nodiscard]] std::ptrdiff_t get_clock_fault_budget() const;
  // Returns nothing if that budget is negative.
  [[nodiscard]] std::optional<checker::Timestamp> get_max_expiry_error() const;
  [[nodiscard]] const checker::History& get_history() const { return recorder_.get_history(); }
  checker::HistoryRecorder& get_recorder() { return recorder_; }
  // Keeps the first violation only.
  void report_violation(std::string description);
  [[nodiscard]] bool has_violation() const { return !violation_.empty(); }
  [[nodiscard]] const std::string& get_violation() const { return violation_; }

 private:
  void run_operator();
  void configure_cluster_id();
  void vouch_for_current_disks(SimulatedNode& node);
  void observe_node(SimulatedNode& node);
  // These two return a violation, or "".
  std::string find_unlisted_voter(const SimulatedNode& node);
  [[nodiscard]] std::string find_unintended_split() const;
  void inherit_loss_counts(std::size_t old_split_count);
  void record_majority_loss();
  // Returns what keeps the shard from being converged, or "".
  std::string find_divergence(ShardId shard);
  std::string compare_state_hashes(ShardId shard);

  Scheduler scheduler_;
  Network network_;
  ClusterConfig config_;
  const bool has_admin_service_;
  const bool vouches_for_sole_replicas_;
  const ClusterId initial_cluster_id_;
  const ClusterVersion initial_cluster_version_;
  bool checks_logs_ = true;
  bool replaces_foreign_disks_ = false;
  bool vouches_for_disks_ = false;
  // The state loss count of each replica's disk when the replica was last verified.
  std::map<std::pair<NodeId, ShardId>, std::uint64_t> verified_loss_counts_;
  ClusterMap map_;
  checker::HistoryRecorder recorder_;
  ReplicaInvariants invariants_;
  SimulatedNode::Observer observer_;
  std::optional<checker::Timestamp> majority_loss_time_;
  std::ptrdiff_t running_count_ = 0;
  std::string violation_;
  std::uint64_t marker_count_ = 0;
  std::deque<SimulatedNode> nodes_;
  std::deque<SimulatedClient> clients_;
};

}  // namespace tandemkv::simulator
