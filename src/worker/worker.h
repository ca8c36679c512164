#pragma once

#include "worker/checkpointer.h"
#include "worker/damage_handler.h"
#include "worker/disk_limiter.h"
#include "worker/file_purger.h"
#include "worker/history_reader.h"
#include "worker/leader_balancer.h"
#include "worker/readability_checker.h"
#include "worker/replica_set.h"
#include "worker/request_batch.h"
#include "worker/scrub_coordinator.h"
#include "worker/scrub_worker.h"
#include "worker/shard_freezer.h"
#include "worker/shard_splitter.h"
#include "worker/wal_catch_up.h"

namespace tandemkv {

// What a Worker uses of its node. All of it must outlive the worker.
struct WorkerEnvironment {
  NodeId node_id;
  const ClusterConfig& config;
  const ClusterMap& map;  // The initial one at construction, and later the current one.
  const AddressBook& addresses;
  const Clock& clock;
  RandomSource& random;
  Transport& transport;
  Wal& wal;
  GroupCommit& group_commit;
  RecordStore& store;
  PeerChannel& peers;
  ClusterClock& cluster_clock;
  ClientCore& client;
  MemoryBudget& memory_budget;
};

// The replicas of one event loop, the limits that they share, and their background work.
class Worker {
 public:
  // Receives count_used_bytes() during a recovery, in which the event loop does not run.
  using UsageListener = std::function<void(std::size_t)>;

  explicit Worker(const WorkerEnvironment& environment);

  // Rebuilds the replicas from the store and the WAL, and changes no file. Checkpoints then store
  // metadata, with a new cursor.
  Result<WalRecovery> recover_replicas(const NodeMetadata& metadata,
                                       const UsageListener& follow_usage);
  // Call once the WAL has started writing. Starts the store's writes, and excludes a bad disk (V3).
  Status finish_recovery(const WalRecovery& recovery);
  // The memory of the cache and the logs.
  [[nodiscard]] std::size_t count_used_bytes() const {
    return cache_account_.total_bytes + replicas_.get_log_bytes();
  }

  void add_connection(ConnectionId connection) { commit_notices_.add_connection(connection); }
  void remove_connection(ConnectionId connection) { commit_notices_.remove_connection(connection); }
  // These two return false if the input is malformed.
  bool add_request(ConnectionId connection, Rights rights, std::string_view encoded_request) {
    return request_batch_.add_request(connection, rights, encoded_request);
  }
  bool handle_peer_frame(NodeId sender, std::string_view payload);
  // Runs the added requests now, instead of in run_requests.
  void run_request_batch() { request_batch_.run_requests(); }
  // Prepares for the handling of frames, which may be malformed. It changes no state.
  void prefetch_peer_frames(std::string_view frames);
  // The link to node came up or went down.
  void handle_peer_change(NodeId node);
  // B5: it is the turn of shard in the window of the link to node.
  void resume_link(NodeId node, ShardId shard);
  // Call after ClusterClock::update_bounds, while samples are requested.
  void handle_time_change();
  void propose_epoch(Epoch epoch);
  // As ShardLeader::advance_epoch, for each leader.
  void advance_epochs(Epoch highest_epoch);

  // One loop iteration calls these in order, and start_tick only if a tick is due.
  // Runs the requests that have arrived or may resume, and sends what has become durable.
  void run_requests();
  void start_tick();
  // These two return the latest time for the next iteration.
  Instant run_replicas();
  Instant run_storage_work();

  // True if a request or a transfer depends on timely ticks.
  [[nodiscard]] bool is_busy() const;
  // True if no leadership remains that could be handed over.
  [[nodiscard]] bool is_drained() const;

  // Call once is_drained. Returns true when the process may exit.
  bool finish_shutdown() { return checkpointer_.store_final_wal_end(); }

  void request_checkpoint() { checkpoint_signals_.request_checkpoint(); }
  [[nodiscard]] ReplicaSet& get_replica_set() { return replicas_; }
  [[nodiscard]] const ReplicaSet& get_replica_set() const { return replicas_; }
  [[nodiscard]] LeaderBalancer& get_balancer() { return balancer_; }
  [[nodiscard]] const LeaderBalancer& get_balancer() const { return balancer_; }
  [[nodiscard]] ShardSplitter& get_splitter() { return splitter_; }
  [[nodiscard]] HistoryReader& get_history_reader() { return history_reader_; }
  [[nodiscard]] const WalHistory& get_wal_history() const { return wal_history_; }
  [[nodiscard]] FilePurger& get_file_purger() { return file_purger_; }
  [[nodiscard]] ShardFreezer& get_freezer() { return freezer_; }
  [[nodiscard]] DamageHandler& get_damage_handler() { return damage_handler_; }
  [[nodiscard]] DiskLimiter& get_disk_limiter() { return disk_limiter_; }
  [[nodiscard]] const DiskLimiter& get_disk_limiter() const { return disk_limiter_; }
  [[nodiscard]] Counters& get_counters() { return counters_; }
  [[nodiscard]] const Counters& get_counters() const { return counters_; }
  [[nodiscard]] const MemoryBudget& get_memory_budget() const { return memory_budget_; }
  [[nodiscard]] const CacheAccount& get_cache_account() const { return cache_account_; }
  [[nodiscard]] const CheckpointSignals& get_checkpoint_signals() const {
    return checkpoint_signals_;
  }
  [[nodiscard]] const CheckpointPacer& get_checkpoint_pacer() const { return checkpoint_pacer_; }
  WorkScheduler& get_work_scheduler() { return work_scheduler_; }
  [[nodiscard]] const AdmissionControl& get_admission_control() const { return admission_; }
  // H2: nothing else finds a hung disk at a leader whose records are all in memory.
  [[nodiscard]] bool has_hung_snapshot_read() const;

 private:
  template <typename Message>
  bool deliver_message(NodeId sender, std::string_view payload);
  void handle_stream_reply(NodeId sender, const StreamReply& stream_reply);

  const ClusterConfig& config_;
  ShardTable shard_table_;
  SharedGenerations shared_generations_;
  Wal& wal_;
  Counters counters_;
  MemoryBudget& memory_budget_;
  CacheAccount cache_account_;
  FlushSchedule flush_schedule_;
  ShardInfoSender info_sender_;
  CommitNotices commit_notices_;
  CheckpointSignals checkpoint_signals_;
  FairQueue fair_queue_;
  AdmissionControl admission_;
  WorkScheduler work_scheduler_;
  SnapshotPacer snapshot_pacer_;
  ShardFreezer freezer_;
  ShardSplitter splitter_{environment_, replicas_, checkpointer_};
  WalHistory wal_history_;
  ScratchBuffers scratch_;
  const ShardEnvironment environment_;

  ReplicaSet replicas_;
  RequestBatch request_batch_;
  HistoryReader history_reader_;
  WalCatchUp wal_catch_up_;
  CheckpointPacer checkpoint_pacer_;
  Checkpointer checkpointer_;
  DiskLimiter disk_limiter_;
  DamageHandler damage_handler_;
  ScrubWorker scrub_worker_;
  ScrubCoordinator scrub_coordinator_;
  ReadabilityChecker readability_checker_{environment_, replicas_};
  FilePurger file_purger_{environment_, wal_, wal_history_};
  LeaderBalancer balancer_{environment_, replicas_};
  // These two keep their capacity between calls.
  std::vector<ShardId> shards_;
  std::vector<AppendReply> confirmed_replies_;
  Instant previous_storage_time_;
};

}  // namespace tandemkv
