#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "replication/cell_integrity.h"
#include "replication/election.h"
#include "replication/messages.h"
#include "replication/replica_host.h"
#include "replication/shard_state.h"

namespace tandemkv {

class Leader;
class SnapshotReceiver;

// One replica of one shard: a follower and a witness, and at times a candidate or the leader.
// Deterministic and not thread-safe.
class Replica {
 public:
  Replica(ReplicaHost& host, ShardId shard, const std::vector<NodeId>& initial_voters);
  ~Replica();

  void handle_message(NodeId sender, const Append& message);
  void handle_message(NodeId sender, const AppendReply& message);
  void handle_message(NodeId sender, const VoteRequest& message);
  void handle_message(NodeId sender, const VoteReply& message);
  void handle_message(NodeId sender, const SnapshotChunk& message);
  void handle_message(NodeId sender, const SnapshotReply& message);
  void handle_message(NodeId sender, const ShardSignal& message);
  void handle_message(NodeId sender, const StaleRecord& message);
  void handle_message(NodeId sender, const StoredIndexes& message);
  // request is valid, and is decoded from encoded_request; host.operations holds its operations.
  void handle_request(ConnectionId connection, const ClientRequest& request,
                      std::string_view encoded_request);
  // The link to node came up or went down.
  void handle_peer_change(NodeId node);
  void run_timers();

  // The replicas according to the cluster map, with the preferred leader first.
  void set_placement(std::vector<NodeId> placement);
  [[nodiscard]] const std::vector<NodeId>& get_placement() const { return placement_; }
  // V2: the operator declares this replica's disk current.
  void vouch_for_disk();
  // I1, I2: call when the node joins a cluster. Precondition: the replica is in no term.
  void set_initial_trust(Trust trust);

  [[nodiscard]] ShardId get_shard() const { return shard_; }
  [[nodiscard]] Term get_term() const { return state.get_hard_state().term; }
  // The live leader of the current term, or None.
  [[nodiscard]] NodeId get_leader_node() const { return leader_node_; }
  // Null unless this replica leads.
  [[nodiscard]] Leader* get_leader() const { return leader_.get(); }
  // True if it holds no state and the cluster map does not list it. It then sends nothing unasked.
  [[nodiscard]] bool is_dormant() const {
    return !is_placed_ && state.log.get_last_index() == 0 && state.get_hard_state().is_excluded;
  }
  // True if no view is pending, and the members are exactly the placement, all as voters.
  [[nodiscard]] bool is_view_settled() const;
  // True while new metadata is being written to the store, and the log must not change.
  [[nodiscard]] bool is_replacing_state() const { return is_replacing_state_; }
  // D2: false while the cells are damaged and the other replicas may still elect a leader.
  [[nodiscard]] bool may_campaign() const;
  // The present generation, and that of a snapshot that is being received.
  [[nodiscard]] std::vector<std::uint32_t> list_live_generations() const;

  // For the parts of a replica.
  // Enters term as a follower if it is later than the current one.
  void observe_term(Term term);
  void become_leader(const std::vector<Vote>& votes);
  void raise_epoch(Epoch epoch);
  // Applies the entries up to index, and then tests V1 against the leader's last view entry.
  void commit_entries(LogIndex index, LogIndex leader_view_index);
  // Chooses the generation of the next replace_state, and returns its prefix.
  std::string open_generation();
  // Writes batch and metadata to the store, and then installs the metadata.
  void replace_state(StoreBatch batch, ShardMetadata metadata);
  // The store keys of the generations that the present one has replaced.
  [[nodiscard]] KeyRange get_stale_range() const;

  ShardState state;
  CellIntegrity integrity;
  // The index of the metadata in the store, from which a snapshot starts.
  LogIndex checkpoint_index = 0;
  // Cells may reflect entries up to this index although they are not applied yet.
  LogIndex newest_cell_index = 0;
  // The store may hold cells of earlier generations, which the next checkpoint deletes.
  bool has_stale_generation = false;
  // The flushes that the host has scheduled.
  bool has_scheduled_flush = false;
  bool has_urgent_flush = false;

 private:
  // Returns false, and tells the sender the current term, if term is earlier.
  bool accept_leader(NodeId sender, Term term);
  void apply_announced_entries();
  SlowReason record_request(const ClientRequest& request);
  void forget_leader();
  void step_down();
  void report_stale_records();
  void retire_replica(const ShardSignal& message);

  ReplicaHost& host_;
  const ShardId shard_;
  NodeId leader_node_ = NodeId::None;
  Instant leader_contact_time_;
  Instant leader_loss_time_;
  std::uint32_t next_generation_ = 0;
  // What leaders have said of this follower's log. It applies committed entries in batches.
  LogIndex announced_commit_index_ = 0;
  LogIndex announced_replicated_index_ = 0;
  std::unique_ptr<Leader> leader_;
  bool is_replacing_state_ = false;
  bool is_placed_ = false;
  Election election_;
  std::unique_ptr<SnapshotReceiver> snapshot_receiver_;
  std::vector<NodeId> placement_;
  Instant next_background_time_;
};

}  // namespace tandemkv
