#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "client/client_core.h"
#include "cluster/cluster_map.h"
#include "common/config.h"
#include "common/types.h"
#include "net/transport.h"
#include "node/checkpointer.h"
#include "node/commit_notices.h"
#include "node/damage_handler.h"
#include "node/frozen_shard.h"
#include "node/identity_poll.h"
#include "node/node_identity.h"
#include "node/peer_links.h"
#include "node/replica_set.h"
#include "node/request_batch.h"
#include "node/scrub_coordinator.h"
#include "node/scrub_worker.h"
#include "replication/replica_host.h"
#include "storage/record_store.h"
#include "storage/wal.h"

namespace tandemkv {

struct NodeEnvironment {
  const Clock& clock;
  Transport& transport;
  Wal& wal;
  RecordStore& store;
  std::uint64_t random_seed = 0;  // Must differ at every start: it yields the boot id.
};

// Why an empty node refuses requests and commands.
inline constexpr std::string_view empty_node_message =
    "belongs to no cluster yet; it joins a running one, or `tandemkv cluster create` creates one";

// All replicas of one process, without I/O or threads. The server and the simulator both run it.
// It is the handler of inbound connections. The environment must outlive it, and must make no call
// after its destruction. Start-up is in node_recovery.cc, and frame handling in node_dispatch.cc.
class Node final : public TransportHandler, public ReplicaHost {
 public:
  // Recovers from the store and the WAL. Fails if they belong to another node, cluster or format.
  // Precondition: config lists id.
  static Result<std::unique_ptr<Node>> open_node(ClusterConfig config, NodeId id,
                                                 NodeEnvironment environment);

  // Call after each batch of events, before output is sent. Returns the latest time for the next
  // call, which is the present if background work is waiting.
  Instant run_pending_work();

  // Starts a planned stop: transfers every leadership after draining its log.
  void begin_shutdown();
  [[nodiscard]] bool is_shutdown_complete() const;

  // False until a node with an empty or damaged disk has persisted its exclusion (V3).
  [[nodiscard]] bool is_ready() const {
    return !is_writing_startup_batch_ && (!needs_first_checkpoint_ || counters.checkpoints > 0);
  }
  // False while the node is empty. It then only answers operators and looks for its cluster.
  [[nodiscard]] bool has_cluster() const { return identity_.get_cluster_id() != ClusterId::None; }
  [[nodiscard]] NodeIdentity& get_identity() { return identity_; }
  [[nodiscard]] const NodeIdentity& get_identity() const { return identity_; }
  [[nodiscard]] const std::vector<Replica*>& get_replicas() const {
    return replicas_.get_replicas();
  }
  [[nodiscard]] Replica* find_replica(ShardId shard) const { return replicas_.find_replica(shard); }
  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }
  [[nodiscard]] const ClusterMap& get_cluster_map() const { return replicas_.get_map(); }
  // Stores and follows map if its version is later than the current one.
  void set_cluster_map(ClusterMap map) { identity_.update_map(std::move(map)); }
  // For the node's own requests.
  [[nodiscard]] ClientCore& get_client() { return client_; }
  [[nodiscard]] DamageHandler& get_damage_handler() { return *damage_handler_; }

  // Gets the AdminRequests of operators, and sends each an AdminReply, at once or later.
  std::function<void(ConnectionId, const AdminRequest&)> admin_handler;
  // Decides whether this node freezes a replica at a marker entry with this label.
  std::function<bool(const Replica&, std::string_view label)> marker_filter;
  std::function<void(FrozenShard)> frozen_shard_handler;

  void handle_open(ConnectionId connection) override;
  void handle_frame(ConnectionId connection, std::string_view payload) override;
  void handle_close(ConnectionId connection, const Status& reason) override;

  const PeerState& get_peer(NodeId node) override { return links_.get_peer(node); }
  void schedule_flush(Replica& replica, bool is_urgent) override {
    replicas_.schedule_flush(replica, is_urgent);
  }
  void send_shard_info(ConnectionId connection, ShardId shard) override;
  void schedule_commit_notice(ConnectionId connection, ShardId shard, Position position) override;
  void send_control_request(ClientRequest request,
                            std::function<void(const ClientReply&)> callback) override;
  void request_checkpoint() override { checkpointer_->request_checkpoint(); }
  [[nodiscard]] std::size_t get_stored_result_bytes() const override;
  void handle_marker(Replica& replica, std::string_view label) override;

 private:
  struct Connection {
    bool has_hello = false;
    bool has_lookup = false;
    bool is_admitted = false;                // May send lookups and requests.
    ClusterId cluster_id = ClusterId::None;  // Of the Hello.
    Rights rights;
    NodeId peer = NodeId::None;  // Set on a replication link.
    NoticeList notices;
  };

  Node(ClusterConfig cluster_config, NodeId id, NodeEnvironment environment);
  Status recover_state();
  void recover_record(std::string_view payload);
  void follow_map(ClusterMap map);

  Connection* find_connection(ConnectionId connection);
  void drop_connection(ConnectionId connection);
  [[nodiscard]] Status check_hello(const Hello& hello, Rights rights) const;
  // These return false if the frame is malformed or not allowed.
  bool handle_hello(ConnectionId connection, Connection& state, std::string_view payload);
  bool check_cluster_id(ConnectionId connection, const Hello& hello);
  bool admit_client(ConnectionId connection, Connection& state);
  bool handle_client_frame(ConnectionId connection, Connection& state, std::string_view payload);
  bool handle_peer_frame(NodeId sender, std::string_view payload);
  template <typename Message>
  bool deliver_message(NodeId sender, std::string_view payload);
  void handle_request(DecodedRequest& item);

  // Returns whether a tick is due now.
  bool schedule_tick();
  void run_timers();
  void renew_waiter_budget();
  void push_commit_notices();
  void spread_epoch();
  void select_clock_peers();
  // Returns the latest time for the next call.
  Instant resume_time_waiters();

  Wal& wal_;
  ReplicaSet replicas_;
  const std::uint64_t placement_hash_;
  NodeIdentity identity_;
  std::optional<IdentityPoll> identity_poll_;
  RequestBatch request_batch_;
  PeerLinks links_;
  ClientCore client_;
  std::optional<Checkpointer> checkpointer_;
  std::unique_ptr<DamageHandler> damage_handler_;
  std::unique_ptr<ScrubWorker> scrub_worker_;
  ScrubCoordinator scrub_coordinator_{*this, replicas_};
  bool needs_first_checkpoint_ = false;
  bool is_writing_startup_batch_ = false;
  absl::node_hash_map<ConnectionId, Connection> connections_;
  std::pair<ConnectionId, Connection*> recent_connection_{};
  std::deque<std::pair<Instant, ConnectionId>> notice_queue_;
  std::vector<NodeId> clock_peers_;
  Epoch spread_epoch_ = Epoch::None;
  Instant next_tick_time_;
  Instant active_time_;               // Of the last request, WAL write or change of a link.
  std::uint64_t activity_count_ = 0;  // Of requests and WAL writes, at that time.
  Instant next_link_refresh_time_;
  Instant previous_work_time_;
};

}  // namespace tandemkv
