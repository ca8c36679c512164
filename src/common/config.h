#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "common/evaluation_limits.h"
#include "common/types.h"

namespace tandemkv {

inline constexpr std::size_t kibibyte = 1024;
inline constexpr std::size_t mebibyte = 1024 * kibibyte;

struct NodeConfig {
  NodeId id = NodeId::None;
  std::string address;  // "host:port"
  std::string zone;
  // Founders determine the initial placement. A node that is added later is not a founder.
  bool is_founder = true;
  // Nodes with equal labels share a machine. Empty: the host part of address, unless that is
  // loopback, in which case the node counts as a machine of its own.
  std::string host;
  std::string metrics_address;    // "host:port" of the HTTP endpoint. Empty: none.
  std::uint32_t line_number = 0;  // Of its table in the file, for error messages.
};

// Capacities and timeouts of a node. Byte limits are per node unless the name says otherwise.
struct Settings {
  std::size_t memory_bytes = 4096 * mebibyte;  // Some defaults below are shares of it.

  // Replication.
  Duration batch_window = std::chrono::milliseconds(5);
  Duration tick_interval = std::chrono::milliseconds(20);
  Duration heartbeat_interval = std::chrono::milliseconds(50);
  Duration failure_timeout = std::chrono::milliseconds(450);
  Duration leader_return_delay = std::chrono::seconds(5);
  Duration commit_notice_delay = std::chrono::milliseconds(200);  // 0: clients pull notices.
  bool confirm_epochs_ahead = true;
  // CB1. An archive can be restored only to a logged cut. Off, since each cut writes to the WAL of
  // every idle node. `archive run` turns it on. See journal/protocol/logged-cuts.md.
  Duration cut_interval{};
  // V7. Saves the operator's vouch after a reboot. Off, since an old copy of a disk would then lose
  // writes silently. Turn it on where no disk is ever restored. See
  // journal/bugs/identity/sole-replica-loses-wal-end.md.
  bool trust_disks_after_reboot = false;
  std::size_t min_link_window_bytes = 4 * kibibyte;    // B5. Only the simulator varies it.
  std::size_t retained_log_bytes = memory_bytes / 16;  // Committed entries kept for slow followers.
  std::size_t retained_wal_bytes = 8192 * mebibyte;    // The same on disk.
  std::size_t snapshot_chunk_bytes = 512 * kibibyte;
  std::size_t snapshot_bytes_per_second = 200 * mebibyte;

  // Admission.
  std::size_t max_pending_bytes = memory_bytes / 16;
  std::size_t max_waiting_bytes = memory_bytes / 32;
  std::size_t max_shard_witness_records = 4096;
  Duration witness_report_delay = std::chrono::milliseconds(500);
  Duration lock_timeout = std::chrono::milliseconds(500);
  Duration client_expiry = std::chrono::minutes(10);
  std::size_t expiry_step_cells = 4096;

  // Repair and rebalancing.
  Duration repair_delay = std::chrono::minutes(15);  // 0: silent nodes are never replaced.
  std::size_t max_moves_per_node = 4;
  Duration scrub_interval = std::chrono::hours(24);
  std::size_t scrub_bytes_per_second = 16 * mebibyte;

  // Storage.
  std::size_t cache_bytes = memory_bytes / 8 * 3 - 64 * mebibyte;
  std::size_t min_deferral_bytes = 64 * mebibyte;  // A1. Only tests change it.
  std::size_t large_value_bytes = 4 * kibibyte;
  std::size_t checkpoint_wal_bytes = 1024 * mebibyte;
  Duration checkpoint_interval = std::chrono::seconds(120);
  std::size_t checkpoint_batch_bytes = std::min(memory_bytes / 128, 32 * mebibyte);
  std::size_t wal_segment_bytes = 32 * mebibyte;
  Duration history_retention = std::chrono::days(7);
  std::size_t history_bytes = 1024 * mebibyte;  // A busy node has about that much WAL anyway.

  // Event loop.
  Duration slow_request_threshold = std::chrono::milliseconds(50);  // 0: none is logged.
  Duration pacing_interval = std::chrono::milliseconds(5);
  Duration poll_duration = std::chrono::microseconds(50);
  // Clients reach nodes over UDP where it passes. With 2,000 clients that saves a fifth of the
  // packets and 11 to 14% of the nodes' CPU time (journal/network/datagram-path.md).
  bool datagram_clients = true;
  std::size_t slice_cell_count = 1024;  // Scales all slices of large work. Only tests change it.
  EvaluationLimits evaluation_limits;

  // With its versions and its completion, a small entry takes about a third of a KiB.
  [[nodiscard]] std::size_t get_max_shard_pending_entries() const {
    return std::max<std::size_t>(max_pending_bytes / kibibyte, 1);
  }
  // That many small requests fill about half of their pool, and leave the rest to other shards.
  [[nodiscard]] std::size_t get_max_shard_waiting_requests() const {
    return std::max<std::size_t>(max_waiting_bytes / (2 * kibibyte), 2);
  }
  [[nodiscard]] Duration get_retransmit_interval() const { return 2 * heartbeat_interval; }
  [[nodiscard]] Duration get_idle_interval() const { return 2 * failure_timeout; }
  // R7: a shard keeps a client for this long after its last entry, also when it needs the memory.
  [[nodiscard]] Duration get_min_client_retention() const {
    return std::min<Duration>(client_expiry, std::chrono::seconds(10));
  }
  // After this silence in one shard, a peer counts as failed there although its link is alive.
  [[nodiscard]] Duration get_shard_timeout() const { return 3 * get_idle_interval(); }
  // W6: a snapshot or scrub ends after this time without progress. One step may await a checkpoint.
  [[nodiscard]] Duration get_stall_timeout() const { return 10 * get_shard_timeout(); }
};

struct ClusterConfig {
  std::string name = "tandemkv";
  std::uint32_t shard_count = 16;
  std::uint32_t replica_count = 5;
  // Field names, or prefixes that end in '*', that causal writes may not touch.
  std::vector<std::string> strong_only_fields;
  // Created by `tandemkv credentials create`. Empty: no TLS and no authentication.
  std::string credentials_directory;
  // Permits listening beyond loopback without credentials.
  bool is_network_trusted = false;
  // N7: as format_cluster_id returns it, or any_cluster_id. Empty before the cluster's creation.
  std::string cluster_id;
  std::vector<NodeConfig> nodes;
  Settings settings;

  [[nodiscard]] ShardId get_metadata_shard() const { return ShardId{shard_count}; }
  [[nodiscard]] const NodeConfig* find_node(NodeId id) const {
    const auto node = std::ranges::find(nodes, id, &NodeConfig::id);
    return node == nodes.end() ? nullptr : &*node;
  }
};

}  // namespace tandemkv
