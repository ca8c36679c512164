#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <random>
#include <string_view>
#include <utility>
#include <vector>

#include "common/config.h"
#include "common/types.h"
#include "execution/entry.h"
#include "execution/evaluator.h"
#include "net/transport.h"
#include "replication/cluster_clock.h"
#include "replication/counters.h"
#include "replication/group_commit.h"
#include "replication/output_budget.h"
#include "storage/cell_cache.h"
#include "storage/prefetcher.h"
#include "storage/record_store.h"
#include "wire/messages.h"

namespace tandemkv {

class Replica;

struct PeerState {
  ConnectionId connection = ConnectionId::None;  // For sending.
  BootId boot_id = BootId::None;                 // Of the last Hello.
  bool is_alive = false;                         // Frames pass in both directions.
  bool is_stopping = false;
  Instant change_time;           // When is_alive last changed, or the link was first needed.
  Duration timeout_extension{};  // Added to the timeouts for silence while the link is congested.
};

// What the replicas of one node share, and what they need from that node.
class ReplicaHost {
 public:
  ReplicaHost(ClusterConfig cluster_config, NodeId id, const Clock& node_clock,
              Transport& node_transport, Wal& wal, RecordStore& record_store, std::uint64_t seed)
      : config(std::move(cluster_config)),
        settings(config.settings),
        node_id(id),
        clock(node_clock),
        transport(node_transport),
        store(record_store),
        group_commit(wal, node_transport),
        output_budget(node_transport, 3 * settings.max_waiting_bytes),
        cluster_clock(node_clock, config.replica_count, settings.failure_timeout),
        random(seed) {
    cache_account.large_value_bytes = settings.large_value_bytes;
  }
  virtual ~ReplicaHost() = default;

  // Opens a link if there is none. For this node itself the connection is own_connection.
  virtual const PeerState& get_peer(NodeId node) = 0;
  // Calls Leader::flush_log at the end of the batch window, or with the next group commit.
  virtual void schedule_flush(Replica& replica, bool is_urgent) = 0;
  virtual void send_shard_info(ConnectionId connection, ShardId shard) = 0;
  // R4: tells the connection later that position has committed.
  virtual void schedule_commit_notice(ConnectionId connection, ShardId shard,
                                      Position position) = 0;
  // T4: as ClientCore::send_control_request, with an epoch of at least request.epoch.
  virtual void send_control_request(ClientRequest request,
                                    std::function<void(const ClientReply&)> callback) = 0;
  virtual void request_checkpoint() = 0;
  // R9: the sum of ControlState::get_large_result_bytes over the committed states of all replicas.
  [[nodiscard]] virtual std::size_t get_stored_result_bytes() const = 0;
  // The replica has applied a marker entry and nothing after it.
  virtual void handle_marker(Replica& replica, std::string_view label) = 0;

  [[nodiscard]] Instant get_time() const { return clock.get_time(); }
  [[nodiscard]] bool has_reached_result_limit() const {
    return get_stored_result_bytes() >= settings.max_waiting_bytes;
  }
  // Returns a duration from base to twice base.
  Duration add_jitter(Duration base) {
    return base + Duration(random() % static_cast<std::uint64_t>(base.count() + 1));
  }
  void send_to_peer(NodeId node, const auto& message) {
    transport.send_message(get_peer(node).connection, message);
  }
  void send_after_sync(NodeId node, const auto& message) {
    group_commit.send_after_sync(get_peer(node).connection, message);
  }

  // Timeouts that follow from the settings.
  [[nodiscard]] Duration get_retransmit_interval() const { return 2 * settings.heartbeat_interval; }
  [[nodiscard]] Duration get_idle_interval() const { return 2 * settings.failure_timeout; }
  // After this silence in one shard, a peer counts as failed there although its link is alive.
  [[nodiscard]] Duration get_shard_timeout() const { return 3 * get_idle_interval(); }

  const ClusterConfig config;
  const Settings& settings;
  const NodeId node_id;
  const Clock& clock;
  Transport& transport;
  RecordStore& store;
  GroupCommit group_commit;
  OutputBudget output_budget;
  ClusterClock cluster_clock;
  std::mt19937_64 random;

  BootId boot_id = BootId::None;
  bool is_stopping = false;
  // Dirty records fill the cache, so the node takes no entries until a checkpoint makes room.
  bool is_cache_exhausted = false;
  Epoch highest_epoch = Epoch::None;  // In any shard that this node has heard of.
  std::size_t log_bytes = 0;
  std::size_t pending_bytes = 0;  // Of uncommitted entries in the shards that this node leads.
  std::size_t waiting_bytes = 0;
  std::size_t waiter_budget = 0;  // Waiting requests that may still resume in this loop iteration.
  std::size_t snapshot_sender_count = 0;
  std::uint64_t last_transfer_id = 0;
  Instant next_snapshot_time;        // Paces the chunks of all transfers.
  Instant urgent_snapshot_end_time;  // Until then, only the chunks of urgent transfers are taken.
  Instant next_transfer_time;        // Paces the return of leaderships.
  Instant next_expiry_scan_time;
  CacheAccount cache_account;
  Counters counters;

  // Scratch space for one request at a time.
  Evaluator evaluator;
  std::vector<Operation> operations;
  std::vector<Record*> records;
  ByteBuffer entry_buffer;
  ByteBuffer detail_buffer;
  // Scratch space for one batch of committed entries.
  std::vector<Entry> entries;
  Prefetcher prefetcher;
};

}  // namespace tandemkv
