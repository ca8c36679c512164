#include "simulator/simulation.h"

#include <chrono>

#include "simulator/cluster/simulated_cluster.h"
#include "simulator/fault_injector.h"
#include "simulator/store_faults.h"
#include "simulator/workload.h"

namespace tandemkv::simulator {
namespace {

using namespace std::chrono_literals;

constexpr Duration liveness_timeout = 60s;

// Each setting keeps its default in most seeds, and is tiny in the others.
Settings draw_settings(Random& random) {
  Settings settings;
  const double probability = random.draw_item({0.1, 0.3, 0.3, 0.6});
  const auto vary_size = [&](std::size_t& size, std::initializer_list<std::size_t> sizes) {
    size = random.draw_boolean(probability) ? random.draw_item(sizes) : size;
  };
  const auto vary_duration = [&](Duration& duration, Duration minimum, Duration maximum) {
    duration = random.draw_boolean(probability) ? random.draw_duration(minimum, maximum) : duration;
  };
  const int speedup = random.draw_item({1, 3, 8});
  for (Duration* duration :
       {&settings.tick_interval, &settings.heartbeat_interval, &settings.failure_timeout,
        &settings.commit_notice_delay, &settings.witness_report_delay, &settings.lock_timeout}) {
    *duration /= speedup;
  }
  const Duration failure_timeout = settings.failure_timeout;
  settings.leader_return_delay = random.draw_duration(failure_timeout, 16 * failure_timeout);
  vary_duration(settings.batch_window, 50us, 30ms);
  vary_duration(settings.witness_report_delay, 1ms, 2s);
  vary_duration(settings.lock_timeout, 1ms, 100ms);
  vary_duration(settings.client_expiry, 20ms, 2s);
  vary_duration(settings.repair_delay, failure_timeout, 4 * failure_timeout);
  vary_duration(settings.checkpoint_interval, failure_timeout / 2, 4 * failure_timeout);
  if (random.draw_boolean(probability)) {
    settings.commit_notice_delay = Duration::zero();
  }
  settings.confirm_epochs_ahead = random.draw_boolean(0.5);
  vary_size(settings.min_link_window_bytes, {16, 128});
  vary_size(settings.retained_log_bytes, {1, 1, 2048, 16384});
  // Not in proportion to probability, so that half of the lagging followers still need a snapshot.
  settings.retained_wal_bytes =
      random.draw_item<std::size_t>({0, 0, 32768, settings.retained_wal_bytes});
  settings.history_bytes = random.draw_item<std::size_t>({0, 65536, settings.history_bytes});
  vary_size(settings.expiry_step_cells, {1, 3});
  vary_size(settings.slice_cell_count, {1, 3, 8, 32});
  vary_size(settings.snapshot_chunk_bytes, {1, 200, 2048});
  vary_size(settings.max_pending_bytes, {2048, 4096, 16384, 65536});
  vary_size(settings.max_waiting_bytes, {2048, 16384, 65536});
  vary_size(settings.max_shard_witness_records, {1, 2, 8});
  vary_size(settings.memory_bytes, {256 * kibibyte, mebibyte});  // For client tables and witnesses.
  vary_size(settings.cache_bytes, {1024, 4096, 32768});
  settings.large_value_bytes = random.draw_item<std::size_t>({1, 1, 8, 4096});
  settings.min_deferral_bytes = random.draw_item<std::size_t>({0, 0, 2048, 8192});
  vary_size(settings.checkpoint_wal_bytes, {8192, 32768});
  vary_size(settings.checkpoint_batch_bytes, {1, 512});
  // A checkpoint reserves a buffer of this size.
  settings.checkpoint_batch_bytes = std::min(settings.checkpoint_batch_bytes, 64 * kibibyte);
  settings.wal_segment_bytes = random.draw_item<std::size_t>({4096, 16384, 65536});
  if (random.draw_boolean(0.4)) {
    settings.scrub_interval = random.draw_duration(failure_timeout, 20 * failure_timeout);
  }
  vary_size(settings.scrub_bytes_per_second, {100000});
  return settings;
}

DatagramOptions draw_datagram_options(Random& random) {
  const auto draw_rate = [&](double max_rate) {
    return random.draw_item({0.0, 0.0, max_rate / 10, max_rate});
  };
  return {.client_share = random.draw_item({0.5, 1.0}),
          .is_authenticated = random.draw_boolean(0.5),
          .has_icmp = random.draw_boolean(0.5),
          .loss_probability = draw_rate(0.1),
          .duplication_probability = draw_rate(0.2),
          .reordering_probability = draw_rate(0.1),
          .corruption_probability = draw_rate(0.02),
          .replay_probability = draw_rate(0.01),
          .rebinding_probability = draw_rate(0.002),
          .pause_probability = draw_rate(0.02)};
}

ClusterOptions draw_options(std::uint64_t seed) {
  Random random(~seed);
  ClusterOptions options{.seed = seed};
  options.replica_count = random.draw_item({1U, 3U, 3U, 3U, 3U, 5U, 5U, 5U, 5U, 5U});
  options.shard_count = random.draw_item({1U, 2U, 2U, 3U});
  options.extra_founder_count = random.draw_item({0U, 0U, 0U, 1U});
  options.spare_node_count = random.draw_item({0U, 0U, 1U, 2U});
  options.has_admin_service = random.draw_boolean(0.3);
  options.is_legacy = options.has_admin_service && random.draw_boolean(0.25);
  options.settings = draw_settings(random);
  if (random.draw_boolean(0.05)) {
    options.strong_only_fields = {"coins", "item:*"};
  }
  options.has_table_store = random.draw_boolean(0.25);
  if (random.draw_boolean(0.15)) {
    options.cluster_version = min_cluster_version;
  }
  if (random.draw_boolean(0.4)) {
    options.datagrams = draw_datagram_options(random);
  }
  if (random.draw_boolean(0.2)) {
    const Duration failure_timeout = options.settings.failure_timeout;
    options.settings.cut_interval = random.draw_duration(failure_timeout / 2, 2 * failure_timeout);
  }
  if (random.draw_boolean(0.5)) {
    // The scans and deletions of the workloads that check their results stay below these.
    options.settings.evaluation_limits = {
        .removed_item_count = random.draw_item<std::size_t>({2, 5, 1000}),
        .removed_item_bytes = random.draw_item<std::size_t>({30, 4096}),
        .scanned_field_count = 256,
        .absent_field_count = 256,
        .replaced_cell_count = 48};
  }
  return options;
}

// A minority of the nodes stays down, paused, or cut off in one direction or both.
void fail_minority(SimulatedCluster& cluster) {
  Random& random = cluster.get_random();
  for (std::uint32_t count = cluster.get_config().replica_count / 2; count > 0; --count) {
    SimulatedNode& node = cluster.get_nodes()[random.draw_index(cluster.get_nodes().size())];
    const std::size_t kind = random.draw_index(5);
    if (kind == 0) {
      node.stop_process(random.draw_item({Failure::ProcessCrash, Failure::PowerLoss}));
    } else if (kind == 1) {
      node.get_process().set_paused(true);
    }
    for (const SimulatedNode& other : cluster.get_nodes()) {
      if (kind == 2 || kind == 4) {
        cluster.get_network().block_route(node.get_host(), other.get_host());
      }
      if (kind == 3 || kind == 4) {
        cluster.get_network().block_route(other.get_host(), node.get_host());
      }
    }
  }
}

}  // namespace

SimulationResult run_simulation(std::uint64_t seed, bool is_tracing) {
  ClusterOptions options = draw_options(seed);
  options.is_tracing = is_tracing;
  SimulatedCluster cluster(options);
  Random& random = cluster.get_random();
  if (random.draw_boolean(0.8)) {
    cluster.check_convergence(liveness_timeout);
  }
  const Duration period = options.settings.failure_timeout * random.draw_item({6, 15, 30});
  // A few long runs reach states that take many faults in a row.
  const int period_count = random.draw_boolean(0.02) ? 8 : 1;
  Workload workload(cluster, period);
  FaultInjector fault_injector(cluster, workload, period / random.draw_item({4, 10, 20}));
  if (options.cluster_version < current_cluster_version && !options.has_admin_service) {
    cluster.get_scheduler().schedule_action(random.draw_duration(1ms, period * period_count),
                                            [&cluster] { cluster.raise_cluster_version(); });
  }
  cluster.run_for(period * period_count);
  fault_injector.end_faults();
  workload.check_liveness(liveness_timeout);
  cluster.check_convergence(liveness_timeout);
  if (!options.has_admin_service &&
      !cluster.wait_until([&] { return cluster.complete_finished_moves(); }, liveness_timeout)) {
    cluster.report_violation("liveness: a move is not complete");
  }
  if (random.draw_boolean(0.25)) {
    workload.restart_traffic();
    cluster.run_for(2ms);
    fail_minority(cluster);
    workload.check_liveness(liveness_timeout);
    cluster.end_faults();
    cluster.check_convergence(liveness_timeout);
  }
  if (cluster.has_frequent_scrubs() && !cluster.has_violation() && random.draw_boolean(0.5)) {
    check_repair_of_lost_cell(cluster, liveness_timeout);
  }
  workload.record_change_history(10 * liveness_timeout);
  cluster.check_history();
  return {cluster.get_violation(), cluster.get_scheduler().get_fingerprint(),
          cluster.get_history().invocations.size()};
}

}  // namespace tandemkv::simulator
