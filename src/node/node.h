#pragma once

#include <memory>
#include <vector>

#include "node/disk_voucher.h"
#include "node/fitness_monitor.h"
#include "node/inbound_connections.h"
#include "node/write_spacing.h"

namespace tandemkv {

struct NodeEnvironment {
  const Clock& clock;
  Transport& transport;
  Wal& wal;
  RecordStore& store;
  MemoryBudget& memory_budget;    // The node sets its limits. The transport may share it.
  std::uint64_t random_seed = 0;  // Must differ at every start: it yields the boot id.
};

// One process with its identity, cluster map, links and worker, without I/O or threads. The server
// and the simulator both run it. The environment must outlive it, and must make no call after its
// destruction.
class Node {
 public:
  // Recovers from the store and the WAL. Fails if they belong to another node, cluster or format.
  // Precondition: config lists id.
  static Result<std::unique_ptr<Node>> open_node(ClusterConfig config, NodeId id,
                                                 NodeEnvironment environment,
                                                 const Worker::UsageListener& follow_usage = {});

  // Call after each batch of events, before output is sent. Returns the latest time for the next
  // call, which is the present if background work is waiting.
  Instant run_pending_work();

  // Starts a planned stop: transfers every leadership after draining its log.
  void begin_shutdown();
  [[nodiscard]] bool is_stopping() const { return links_.get_own_state().is_stopping; }
  // Call after each iteration that follows begin_shutdown. It starts the last write of the store.
  bool is_shutdown_complete() { return worker_.is_drained() && worker_.finish_shutdown(); }
  // False until a node with an empty or damaged disk has persisted its exclusion (V3).
  [[nodiscard]] bool is_ready() const {
    return !is_writing_startup_batch_ &&
           (!needs_first_checkpoint_ || get_counters().checkpoints > 0);
  }
  // False while the node is empty. It then only answers operators and looks for its cluster.
  [[nodiscard]] bool has_cluster() const { return map_.cluster_id != ClusterId::None; }

  [[nodiscard]] const ClusterMap& get_cluster_map() const { return map_; }
  // Stores and follows map if its version is later than the current one.
  void set_cluster_map(ClusterMap map) { identity_.update_map(std::move(map)); }

  [[nodiscard]] NodeId get_id() const { return environment_.node_id; }
  [[nodiscard]] BootId get_boot_id() const { return links_.get_own_state().boot_id; }
  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] const ShardTable& get_shard_table() const {
    return worker_.get_replica_set().get_shard_table();
  }
  [[nodiscard]] Instant get_time() const { return environment_.clock.get_time(); }
  [[nodiscard]] std::int64_t get_wall_time_ms() const {
    return environment_.clock.get_wall_time_ms();
  }
  [[nodiscard]] const ClusterClock& get_cluster_clock() const { return cluster_clock_; }
  [[nodiscard]] ClusterClock& get_cluster_clock() { return cluster_clock_; }
  [[nodiscard]] RandomSource& get_random() { return random_; }
  [[nodiscard]] Transport& get_transport() { return environment_.transport; }
  [[nodiscard]] GroupCommit& get_group_commit() { return group_commit_; }
  [[nodiscard]] const GroupCommit& get_group_commit() const { return group_commit_; }
  [[nodiscard]] RecordStore& get_store() const { return environment_.store; }
  [[nodiscard]] const PeerState& get_peer(NodeId node) { return links_.get_peer(node); }
  [[nodiscard]] const PeerLinks& get_links() const { return links_; }
  [[nodiscard]] FitnessMonitor& get_fitness_monitor() { return fitness_; }
  [[nodiscard]] const FitnessMonitor& get_fitness_monitor() const { return fitness_; }
  // For the node's own requests.
  [[nodiscard]] ClientCore& get_client() { return client_; }
  [[nodiscard]] DiskVoucher& get_disk_voucher() { return disk_voucher_; }
  [[nodiscard]] const DiskVoucher& get_disk_voucher() const { return disk_voucher_; }
  [[nodiscard]] NodeIdentity& get_identity() { return identity_; }
  [[nodiscard]] const NodeIdentity& get_identity() const { return identity_; }
  [[nodiscard]] const IdentityPoll& get_identity_poll() const { return *identity_poll_; }
  [[nodiscard]] InboundConnections& get_connections() { return *connections_; }
  [[nodiscard]] std::size_t get_connection_count() const {
    return connections_->get_connection_count();
  }
  [[nodiscard]] Worker& get_worker() { return worker_; }
  [[nodiscard]] const Worker& get_worker() const { return worker_; }
  [[nodiscard]] const Counters& get_counters() const { return worker_.get_counters(); }
  [[nodiscard]] const std::vector<Replica*>& get_replicas() const {
    return worker_.get_replica_set().get_replicas();
  }
  [[nodiscard]] Replica* find_replica(ShardId shard) const {
    return worker_.get_replica_set().find_replica(shard);
  }

 private:
  Node(ClusterConfig config, NodeId id, NodeEnvironment environment);

  Status recover_state(const Worker::UsageListener& follow_usage);
  // Returns whether a tick is due now.
  bool schedule_tick();
  void run_timers(Duration lateness);
  void spread_epoch();
  // CB1. Returns the latest time for the next call.
  Instant tick_cuts();
  // Returns the latest time for the next call.
  Instant renew_marker();
  void spread_cluster_version();
  // V4: these let other nodes notice an old disk of sole replicas.
  void announce_wal_end();
  void check_wal_end(NodeId peer, const WalBoundary& announced_end);
  // Returns the latest time for the next call.
  Instant resume_time_waiters();

  ClusterConfig config_;
  RandomSource random_;
  ClusterMap map_;
  AddressBook addresses_;
  GroupCommit group_commit_;
  ClusterClock cluster_clock_;
  ClientCore client_;
  PeerLinks links_;
  const WorkerEnvironment environment_;
  Worker worker_;
  FitnessMonitor fitness_;
  WriteSpacing write_spacing_;
  MapFollower map_follower_;
  NodeIdentity identity_;
  DiskVoucher disk_voucher_;
  std::optional<IdentityPoll> identity_poll_;
  std::optional<InboundConnections> connections_;

  WalBoundary recovered_wal_end_;
  bool needs_first_checkpoint_ = false;
  bool is_writing_startup_batch_ = false;
  Epoch spread_epoch_ = Epoch::None;
  Epoch sampled_epoch_ = Epoch::None;  // The highest one, at the middle of a cut_interval.
  Instant next_cut_time_ = Instant::min();
  Instant next_tick_time_;
  Instant active_time_;               // Of the last request, WAL write or change of a link.
  std::uint64_t activity_count_ = 0;  // Of those, at that time.
  Instant marker_time_;
  Instant link_refresh_time_ = Instant::min();
};

}  // namespace tandemkv
