#pragma once

// The keys of the configuration file. Parsing, validation and formatting all visit these tables
// with visit(name, field, description) or visit(name, field, description, range). An integer whose
// name contains "_bytes" is a size.

#include <array>
#include <chrono>
#include <cstdint>

#include "common/config.h"
#include "common/memory_plan.h"

namespace tandemkv {

// Inclusive. Durations are in microseconds.
struct ValueRange {
  std::int64_t min = 1;
  std::int64_t max = std::int64_t{1} << 50;
};

inline constexpr std::int64_t max_shard_count = 4096;
inline constexpr ValueRange duration_range{1, Duration(std::chrono::days(365)).count()};
inline constexpr ValueRange duration_or_zero_range{0, duration_range.max};

void visit_cluster_keys(auto& config, auto&& visit) {
  visit("name", config.name, "Identifies the cluster. Nodes and clients of others are refused.");
  visit("shard_count", config.shard_count, "Number of shards at creation, before any split.",
        ValueRange{1, max_shard_count});
  visit("replica_count", config.replica_count, "Replicas per shard: 1, 3 or 5. Fixed at creation.",
        ValueRange{1, 5});
  visit("strong_only_fields", config.strong_only_fields,
        "Fields that causal writes may not touch, such as 'coins', 'item:*' or 'player:*/coins'.");
  visit("credentials_directory", config.credentials_directory,
        "Output of `tandemkv credentials create`. Empty: no TLS and no authentication.");
  visit("trusted_network", config.is_network_trusted,
        "Permits listening beyond loopback without credentials.");
  visit("cluster_id", config.cluster_id,
        "Written by `tandemkv cluster create`. Clients and empty nodes need it.");
}

void visit_node_keys(auto& node, auto&& visit) {
  visit("id", node.id, "Unique and never reused.", ValueRange{1, 0xffffffff});
  visit("address", node.address, "HOST:PORT at which clients and peers reach the node.");
  visit("zone", node.zone, "Failure domain. Replicas of a shard are spread over zones.");
  visit("host", node.host, "Machine label. Empty: the host part of address, unless loopback.");
  visit("founder", node.is_founder, "False for a node that was added after creation.");
  visit("metrics_address", node.metrics_address, "HOST:PORT of the HTTP endpoint. Empty: none.");
}

// Settings of earlier releases. A file may still name them, without an effect.
inline constexpr std::array removed_settings_keys = {
    "follower_window_bytes",      "max_shard_pending_bytes", "max_shard_pending_entries",
    "max_shard_waiting_requests", "stall_per_mille",
};

void visit_settings_keys(auto& settings, auto&& visit) {
  visit("memory_bytes", settings.memory_bytes,
        "Limit on the resident memory of a node or gateway. A cgroup lowers the default.",
        ValueRange{.min = min_memory_bytes});

  visit("batch_window", settings.batch_window,
        "Longest wait of a causal write before it is written and replicated.",
        duration_or_zero_range);
  visit("tick_interval", settings.tick_interval, "Resolution of protocol timeouts.",
        duration_range);
  visit("heartbeat_interval", settings.heartbeat_interval, "Time between heartbeats to each peer.",
        duration_range);
  visit("failure_timeout", settings.failure_timeout, "Silence after which a peer counts as failed.",
        duration_range);
  visit("leader_return_delay", settings.leader_return_delay,
        "Wait before leadership returns to the preferred node.", duration_or_zero_range);
  visit("commit_notice_delay", settings.commit_notice_delay,
        "Wait before commit positions are pushed to an idle client. 0: clients pull them.",
        duration_or_zero_range);
  visit("confirm_epochs_ahead", settings.confirm_epochs_ahead,
        "Confirms higher epochs before a request needs them.");
  visit("cut_interval", settings.cut_interval,
        "Time between the points to which an archive can be restored. 0: there are none.",
        duration_or_zero_range);
  visit("trust_disks_after_reboot", settings.trust_disks_after_reboot,
        "Replaces `shard vouch`. Only if no disk is ever restored from a copy or snapshot.");
  visit("retained_log_bytes", settings.retained_log_bytes,
        "Committed entries that a node keeps for slow followers.", ValueRange{.min = 0});
  visit("retained_wal_bytes", settings.retained_wal_bytes,
        "WAL from which an absent follower can catch up without a snapshot.", ValueRange{.min = 0});
  visit("history_retention", settings.history_retention,
        "Age up to which a node keeps WAL for `tandemkv changes`.", duration_or_zero_range);
  visit("history_bytes", settings.history_bytes, "Limit on that WAL.", ValueRange{.min = 0});
  visit("snapshot_chunk_bytes", settings.snapshot_chunk_bytes, "Size of one snapshot message.",
        ValueRange{1, 256 * mebibyte});
  visit("snapshot_bytes_per_second", settings.snapshot_bytes_per_second,
        "Rate at which a node sends snapshots.");

  visit("max_pending_bytes", settings.max_pending_bytes,
        "Size of the uncommitted entries of a node.");
  visit("max_waiting_bytes", settings.max_waiting_bytes, "Size of the waiting requests of a node.");
  visit("max_shard_witness_records", settings.max_shard_witness_records,
        "Witness records per replica, beyond which strong writes take the slow path.",
        ValueRange{.min = 0});
  visit("witness_report_delay", settings.witness_report_delay,
        "Age at which a witness reports a record to the leader.", duration_range);
  visit("lock_timeout", settings.lock_timeout,
        "Age of a transaction lock at which its shard asks the other shards for the outcome.",
        duration_range);
  visit("client_expiry", settings.client_expiry,
        "Idle time after which a shard discards a client's completion records.", duration_range);
  visit("expiry_step_cells", settings.expiry_step_cells,
        "Fields and list elements that one log entry removes from an expired record.");

  visit("repair_delay", settings.repair_delay,
        "Silence after which a node's replicas are rebuilt elsewhere. 0: never.",
        duration_or_zero_range);
  visit("max_moves_per_node", settings.max_moves_per_node, "Concurrent replica moves per node.");
  visit("scrub_interval", settings.scrub_interval,
        "Time after which the replicas of a shard are read and compared again.", duration_range);
  visit("scrub_bytes_per_second", settings.scrub_bytes_per_second,
        "Rate at which a node reads its replicas for scrubs.");

  visit("cache_bytes", settings.cache_bytes, "Memory of a node's record cache.");
  visit("large_value_bytes", settings.large_value_bytes,
        "Size above which a stored value stays in the cache only if it is read repeatedly.");
  visit("checkpoint_wal_bytes", settings.checkpoint_wal_bytes,
        "WAL size at which a checkpoint starts.");
  visit("checkpoint_interval", settings.checkpoint_interval, "Longest time between checkpoints.",
        duration_range);
  visit("checkpoint_batch_bytes", settings.checkpoint_batch_bytes,
        "Size of one write of a checkpoint to the record store.");
  visit("wal_segment_bytes", settings.wal_segment_bytes, "Size of one WAL file.",
        ValueRange{64 * kibibyte, 1024 * mebibyte});

  visit("slow_request_threshold", settings.slow_request_threshold,
        "Time after which a node or gateway logs a request with its keys. 0: never.",
        duration_or_zero_range);
  visit("pacing_interval", settings.pacing_interval,
        "Longest wait of a reply, an append or a WAL write for its batch. 0: none.",
        ValueRange{0, 10000});
  visit("poll_duration", settings.poll_duration,
        "Longest time that a busy node polls for input before it sleeps. 0: never polls.",
        ValueRange{0, 1000000});
  visit("datagram_clients", settings.datagram_clients,
        "Clients use UDP, at the port of a node's address, and TCP where that does not pass.");
}

}  // namespace tandemkv
