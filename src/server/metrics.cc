#include "server/metrics.h"

#include <algorithm>

#include "cluster/admin/cluster_status.h"
#include "cluster/failure_domains.h"
#include "common/metric_list.h"
#include "node/admin/report_builder.h"
#include "server/process_metrics.h"

namespace tandemkv {
namespace {

void add_request_metrics(MetricList& list, const Counters& counters) {
  for (const auto& [kind, count] : {std::pair("causal_read", counters.causal_reads),
                                    {"causal_write", counters.causal_writes},
                                    {"strong_read", counters.strong_reads},
                                    {"strong_write", counters.strong_writes},
                                    {"prepare", counters.prepares},
                                    {"barrier", counters.flushes}}) {
    list.add_counter("requests_total", "Requests served as a leader", count, {{"kind", kind}});
  }
  for (const bool is_leader : {true, false}) {
    for (std::size_t reason = 0; reason < slow_reason_names.size(); ++reason) {
      list.add_counter(
          "fast_path_verdicts_total", "Verdicts on strong writes; reason none is an acceptance",
          (is_leader ? counters.leader_verdicts : counters.witness_verdicts)[reason],
          {{"role", is_leader ? "leader" : "witness"}, {"reason", slow_reason_names[reason]}});
    }
  }
  list.add_histogram("commit_wait_seconds", "Time that replies waited for a commit",
                     counters.commit_wait_time);
  list.add_histogram("queue_wait_seconds", "Time until execution, of requests that had to wait",
                     counters.queue_wait_time);
  list.add_counter("overloaded_replies_total", "Requests refused", counters.overloaded_replies);
  for (std::uint8_t reason = 0; reason < to_integer(RefusalReason::Unknown); ++reason) {
    list.add_counter("refused_requests_total", "Requests refused, by reason",
                     counters.refusals[reason],
                     {{"reason", std::string(get_refusal_text(RefusalReason{reason}).name)}});
  }
  list.add_counter("rolled_back_replies_total", "Reports of lost writes to sessions",
                   counters.rolled_back_replies);
  list.add_counter("slow_requests_total", "Requests that ran or waited for slow_request_threshold",
                   counters.slow_requests.get_slow_count());
  list.add_counter("postponed_requests_total", "Waits of requests for their connection's share",
                   counters.postponed_requests);
  list.add_counter("lock_timeouts_total", "Locks that outlasted lock_timeout",
                   counters.lock_timeouts);
  list.add_counter("expired_records_total", "Records that expired", counters.expired_records);
  list.add_gauge("subscription_streams", "Pairs of a client and a shard with subscriptions",
                 counters.subscription_stream_count);
  list.add_counter("change_notices_total", "Changes sent to subscribed clients",
                   counters.change_notices);
  list.add_counter("subscription_gaps_total", "Streams that could not resume without a gap",
                   counters.subscription_gaps);
}

void add_replication_metrics(MetricList& list, const Node& node) {
  list.add_gauge("history_age_seconds", "How far back the retained WAL reaches",
                 node.get_worker().get_wal_history().get_history_age_ms() / 1000);
  const NodeReport report = build_node_report(node, /*is_summary=*/false);
  LogIndex max_lag = 0;
  std::size_t degraded_count = 0;
  std::size_t unavailable_count = 0;
  std::uint64_t waiting_count = 0;
  for (const ReplicaReport& replica : report.replicas) {
    std::size_t ready_count = 1;
    for (const FollowerReport& follower : replica.followers) {
      max_lag =
          std::max(max_lag, follower.is_responsive ? replica.last_index - follower.match_index : 0);
      ready_count += follower.is_responsive && follower.trust == Trust::Verified &&
                             !follower.needs_snapshot && !is_damaged(follower.condition)
                         ? 1
                         : 0;
    }
    degraded_count += replica.is_serving && ready_count < node.get_config().replica_count ? 1 : 0;
    if (replica.shard != node.get_config().get_metadata_shard() &&
        node.find_replica(replica.shard)->get_leader() != nullptr && !is_shard_available(replica)) {
      ++unavailable_count;
    }
    waiting_count += replica.waiting_request_count;
  }
  list.add_gauge("has_cluster", "0 while the node is empty and has joined no cluster",
                 node.has_cluster());
  list.add_gauge("cluster_shards", "Data shards in the cluster",
                 node.get_shard_table().get_data_shard_count());
  list.add_gauge("cluster_replicas_per_shard", "The setting replica_count",
                 node.get_config().replica_count);
  list.add_gauge("concentrated_shards", "Shards with an avoidable majority in one zone or machine",
                 FailureDomains(node.get_cluster_map()).count_concentrated_shards());
  list.add_gauge("replicas", "Replicas of data shards", report.replica_count);
  list.add_gauge("leaders", "Data shards led", report.leader_count);
  list.add_gauge("unavailable_shards", "Data shards led that cannot commit or refuse requests",
                 unavailable_count);
  list.add_gauge("leaderless_replicas", "Replicas that know no leader", report.leaderless_count);
  list.add_gauge("degraded_shards", "Shards led that lack a live, verified replica",
                 degraded_count);
  list.add_gauge("pending_entries", "Uncommitted entries", report.pending_entry_count);
  list.add_gauge("pending_bytes", "Size of the uncommitted entries",
                 node.get_worker().get_memory_budget().get_used_bytes(MemoryPool::PendingEntries));
  list.add_gauge("max_follower_lag_entries", "Lag of the slowest live follower", max_lag);
  list.add_gauge("waiting_requests", "Requests that wait at this node", waiting_count);
  list.add_gauge(
      "clock_error_seconds", "This node's wall clock minus the cluster time",
      std::chrono::duration<double>(node.get_cluster_clock().get_wall_clock_error()).count());
  list.add_gauge("clock_problem", "1 if status reports this node's clock",
                 report.clock_problem.empty() ? 0 : 1);
  for (const char* const name : std::span(fitness_names).subspan(1)) {
    list.add_gauge("unfit_to_lead", "1 while the node avoids leaderships for this reason",
                   report.fitness == name ? 1 : 0, {{"reason", name}});
  }
  const NodeLoad& load = node.get_links().get_own_state().load;
  list.add_gauge("loop_busy_ratio", "Share of the last seconds in which the event loop had work",
                 load.busy_percent / 100.0);
  list.add_gauge("loop_cpu_wait_ratio", "Share of the last seconds in which it had work but no CPU",
                 load.cpu_wait_percent / 100.0);
  list.add_gauge("limited_links", "Links to peers whose bandwidth limits replication",
                 node.get_links().count_limited_links());
  list.add_gauge("map_version", "Version of the cluster map", report.map_version);
  list.add_gauge("moving_replicas", "Moves in the cluster map",
                 node.get_cluster_map().moves.size());
  const Counters& counters = node.get_counters();
  list.add_counter("lost_causal_writes_total", "Causal writes truncated from this node's logs",
                   counters.get_lost_causal_writes());
  list.add_counter("replayed_writes_total", "Strong writes recovered from witnesses",
                   counters.replayed_writes);
  list.add_counter("elections_total", "Elections started", counters.elections);
  list.add_counter("leadership_transfers_total", "Elections started at the request of a leader",
                   counters.transfers);
  list.add_counter("won_elections_total", "Elections won", counters.won_elections);
  list.add_counter("installed_snapshots_total", "Replicas rebuilt", counters.installed_snapshots);
  list.add_counter("sent_wal_bytes_total", "Sent from the WAL to followers that catch up",
                   counters.sent_wal_bytes);
  list.add_counter("bad_entries_total", "Received or stored log entries with a wrong checksum",
                   counters.bad_entries);
  list.add_counter("sent_snapshot_bytes_total", "Sent to rebuild replicas",
                   counters.sent_snapshot_bytes);
}

void add_damage_metrics(MetricList& list, const Node& node) {
  std::size_t damaged_count = 0;
  std::size_t conflict_count = 0;
  std::optional<std::int64_t> scrub_time_ms;
  for (const Replica* replica : node.get_replicas()) {
    if (!replica->get_raft_state().is_inactive()) {
      damaged_count += replica->get_integrity().has_damage() ? 1 : 0;
      conflict_count +=
          replica->get_leader() != nullptr && replica->get_committed_mismatch().is_set() ? 1 : 0;
      scrub_time_ms =
          std::min(scrub_time_ms.value_or(INT64_MAX), replica->get_integrity().get_scrub_time_ms());
    }
  }
  list.add_gauge("damaged_replicas", "Replicas with unreadable or diverged data", damaged_count);
  list.add_counter("damage_detections_total", "Replicas found damaged",
                   node.get_counters().damaged_replicas);
  list.add_gauge("conflicting_shards", "Shards led whose replicas differ without a majority",
                 conflict_count);
  list.add_gauge("scrub_timestamp_seconds",
                 "Unix time since which every replica has been scrubbed, or 0",
                 scrub_time_ms.value_or(0) / 1000);
}

void add_memory_metrics(MetricList& list, const Node& node) {
  list.add_gauge("memory_limit_bytes", "The setting memory_bytes",
                 node.get_config().settings.memory_bytes);
  node.get_worker().get_memory_budget().add_metrics(list);
  list.add_counter("refused_connections_total", "Clients refused at the limit on connections",
                   node.get_counters().refused_connections);
}

void add_storage_metrics(MetricList& list, const Node& node, const Wal& wal) {
  const CacheAccount& cache = node.get_worker().get_cache_account();
  list.add_gauge("cache_bytes", "Size of the cell cache", cache.total_bytes);
  list.add_gauge("cache_dirty_bytes", "Cached records not yet in the store", cache.dirty_bytes);
  list.add_gauge("cache_limit_bytes", "The setting cache_bytes, less what clients have borrowed",
                 node.get_worker().get_memory_budget().get_cache_limit());
  list.add_counter("cache_misses_total", "Records loaded from the store", cache.load_count);
  list.add_counter("cache_evictions_total", "Records evicted", cache.eviction_count);
  list.add_counter("written_cells_total", "Cells written to the store", cache.written_cell_count);
  list.add_counter("checkpoints_total", "Checkpoints completed", node.get_counters().checkpoints);
  list.add_gauge("checkpoint_backlog_ratio",
                 "What awaits checkpoints, as a share of its limit. Writes slow down above 0.625",
                 node.get_worker().get_checkpoint_pacer().get_backlog_ratio());
  list.add_gauge("wal_bytes", "WAL since the last checkpoint", wal.get_live_bytes());
}

}  // namespace

std::string format_metrics(const Node& node, const Wal& wal, const ProcessMonitor& monitor,
                           const Security& security, const TcpTransport& transport) {
  MetricList list;
  add_process_metrics(list, security);
  add_request_metrics(list, node.get_counters());
  add_replication_metrics(list, node);
  add_memory_metrics(list, node);
  add_storage_metrics(list, node, wal);
  add_damage_metrics(list, node);
  const ProcessUsage usage = monitor.get_usage();
  list.add_histogram("wal_sync_seconds", "Time of a group commit", usage.wal_sync_latency);
  list.add_histogram("request_batch_seconds", "Time to execute a batch of requests",
                     monitor.get_iteration_time());
  list.add_gauge("connections", "Inbound connections", node.get_connection_count());
  transport.add_metrics(list);
  const std::filesystem::space_info space = monitor.get_disk_space();
  list.add_gauge(
      "disk_full", "1 if the node's replicas take no writes that add data",
      node.get_worker().get_disk_limiter().get_condition() >= DiskCondition::Full ? 1 : 0);
  list.add_gauge("disk_available_bytes", "Free space for the data directory", space.available);
  list.add_gauge("disk_capacity_bytes", "Size of its file system", space.capacity);
  return list.get_text();
}

}  // namespace tandemkv
