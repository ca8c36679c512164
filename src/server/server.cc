#include "server/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>

#include "common/check.h"
#include "common/memory_plan.h"
#include "migration/record_converter.h"
#include "net/listener.h"
#include "net/signal_watcher.h"
#include "net/tcp_transport.h"
#include "node/admin/admin_service.h"
#include "node/admin/report_builder.h"
#include "node/node.h"
#include "runtime/core_affinity.h"
#include "runtime/core_pinner.h"
#include "runtime/disk_space.h"
#include "runtime/event_loop.h"
#include "runtime/random_seed.h"
#include "runtime/system_clocks.h"
#include "runtime/thread_scheduling.h"
#include "server/clock_synchronization.h"
#include "server/data_directory.h"
#include "server/founder_lookup.h"
#include "server/heap_reserve.h"
#include "server/http_endpoint.h"
#include "server/metrics.h"
#include "server/single_node_clock.h"
#include "server/version.h"
#include "store/posix/table_store.h"
#include "store/store_keys.h"
#include "wal/posix/posix_wal.h"

namespace tandemkv {
namespace {

constexpr Duration shutdown_timeout = std::chrono::seconds(3);

struct Storage {
  FileDescriptor lock;
  FileSystems file_systems;
  std::unique_ptr<Wal> wal;
  std::unique_ptr<RecordStore> store;
  std::filesystem::path marker_path;
};

Result<Storage> open_storage(const ClusterConfig& config, const ServerOptions& options,
                             const NodeConfig& self, EventLoop& loop) {
  Result<FileDescriptor> lock = lock_data_directory(options.data_directory);
  if (!lock.is_ok()) {
    return lock.get_status();
  }
  if (Status status = check_data_directory(options.data_directory, config.replica_count > 1);
      !status.is_ok()) {
    return status;
  }
  const Result<std::filesystem::path> marker_path =
      prepare_marker_path(options.runtime_directory, options.data_directory,
                          fmt::format("{} {}", options.node_id, config.name), self.address);
  if (!marker_path.is_ok()) {
    return marker_path.get_status();
  }
  spdlog::info("data directory {}, runtime marker {}", options.data_directory.native(),
               marker_path->native());
  FileSystems file_systems = open_file_systems(options.data_directory, &loop.get_background_gate());
  const MemoryPlan plan(config.settings);
  auto store = open_table_store({.directory = options.data_directory / "store",
                                 .can_quarantine_corrupt_store = config.replica_count > 1,
                                 .last_shard = config.get_metadata_shard(),
                                 .count_split_shards = count_stored_splits,
                                 .index_cache_bytes = plan.index_cache_bytes,
                                 .max_loaded_bytes = plan.max_loaded_bytes,
                                 .disk_space = file_systems.store.get(),
                                 .defers_writing = true,
                                 .wal_directory = options.data_directory / "wal"},
                                loop);
  if (!store.is_ok()) {
    return store.get_status();
  }
  // After the store, which may set the segments aside.
  auto wal = open_posix_wal({.directory = options.data_directory / "wal",
                             .marker_file = *marker_path,
                             .segment_bytes = config.settings.wal_segment_bytes,
                             .disk_space = file_systems.wal.get(),
                             .accepts_damage = config.replica_count > 1,
                             .end_file = options.data_directory / "wal-end"},
                            loop);
  if (!wal.is_ok()) {
    return wal.get_status();
  }
  return Storage{std::move(*lock), std::move(file_systems), std::move(*wal), std::move(*store),
                 *marker_path};
}

HttpEndpoint::Page make_health_page(const Node& node, const Security& security) {
  const NodeReport report = build_node_report(node, /*is_summary=*/true);
  if (!node.is_ready() || node.is_stopping()) {
    return {503, node.is_stopping() ? "stopping\n" : "starting\n"};
  }
  if (!node.has_cluster()) {
    return {503, fmt::format("{}\n", node.get_identity_poll().describe_empty_node())};
  }
  if (report.is_faulty) {
    return {503, fmt::format("unfit to lead: {}\n", report.fitness_problem)};
  }
  if (report.leaderless_count > 0) {
    return {503, fmt::format("{} replicas know no leader\n", report.leaderless_count)};
  }
  HttpEndpoint::Page page = make_credentials_health_page(security);
  // A supervisor that restarted the node because of its leader backoff would only prolong that.
  if (!report.fitness_problem.empty()) {
    page.text += fmt::format("unfit to lead: {}\n", report.fitness_problem);
  }
  return page;
}

void add_process_report(const Security& security, NodeReport& report) {
  report.process.version = get_version();
  if (security.credentials) {
    const CredentialStatus status = security.credentials->get_status();
    report.process.certificate_expiry_time = status.expiry_time;
    report.process.certificate_warning = status.warning;
  }
}

// A fraction of the cost of the precise clock, which matters once per request. It ticks every few
// ms.
Duration read_coarse_clock() { return read_system_clock(CLOCK_MONOTONIC_COARSE); }

// Returns when a planned stop is complete or has timed out, or at a second signal.
void serve_until_signal(EventLoop& loop, const SignalWatcher& signals, Node& node) {
  while (signals.get_signal_count() == 0) {
    loop.run_iteration();
  }
  spdlog::info("stopping: transferring leaderships");
  node.begin_shutdown();
  loop.wake_up();
  const Instant deadline = loop.get_time() + shutdown_timeout;
  do {
    loop.run_iteration(deadline - loop.get_time());
  } while (!node.is_shutdown_complete() && loop.get_time() < deadline &&
           signals.get_signal_count() == 1);
  spdlog::info(node.is_shutdown_complete() ? "stopped" : "stopped before all transfers completed");
}

}  // namespace

Status run_server(const ClusterConfig& config, const ServerOptions& options) {
  const NodeConfig* const self = config.find_node(options.node_id);
  if (self == nullptr) {
    return make_error(ErrorCode::InvalidArgument, "the configuration has no node with id = {}",
                      options.node_id);
  }
  const std::string& address =
      options.listen_address.empty() ? self->address : options.listen_address;
  const Result<Security> security =
      load_security(config, Role::Peer, options.credentials_directory, log_warning);
  if (!security.is_ok()) {
    return security.get_status();
  }
  // Refuses an unusable address before the data directory changes. The real listener opens after
  // recovery, so that clients are refused during it instead of waiting.
  if (const auto listener = open_guarded_listener(address, *security);
      !listener.is_ok() && !find_lock_holder(options.data_directory)) {
    return listener.get_status();
  }

  EventLoop loop(config.settings.poll_duration);
  SignalWatcher signals(loop, security->credentials);
  MemoryBudget memory_budget;
  const std::size_t memory_bytes = config.settings.memory_bytes;
  memory_budget.set_socket_limit(std::max(find_memory_limit(), memory_bytes / 10 * 11) -
                                 memory_bytes);
  TcpTransport transport(loop, *security, &memory_budget);
  Result<Storage> storage = open_storage(config, options, *self, loop);
  if (!storage.is_ok()) {
    return storage.get_status();
  }
  // Recovery precedes the DiskLimiter's first tick, and would otherwise create spare segments for
  // twice the recovered bytes.
  storage->wal->limit_spare_bytes(storage->file_systems.wal->get_budget().get_max_wal_bytes());
  const auto get_runtime_path = [&](const char* extension) {
    return std::filesystem::path(storage->marker_path).replace_extension(extension);
  };
  ClusterConfig node_config = config;
  if (!storage->store->read_value(cluster_map_store_key)) {
    fetch_founder_hosts(*security, node_config);
  }
  loop.update_time();
  HeapReserve heap_reserve(loop, config.settings);
  const Result<std::unique_ptr<Node>> node = Node::open_node(
      std::move(node_config), options.node_id,
      {loop, transport, *storage->wal, *storage->store, memory_budget, make_random_seed()},
      std::bind_front(&HeapReserve::follow_usage, &heap_reserve));
  if (!node.is_ok()) {
    return node.get_status();
  }
  (*node)->get_worker().get_counters().read_coarse_clock = read_coarse_clock;
  (*node)->get_worker().get_counters().slow_requests =
      SlowRequestLog(config.settings.slow_request_threshold, log_warning);
  (*node)->get_worker().get_disk_limiter().set_budget_source([spaces = storage->file_systems] {
    return DiskLimiter::Budgets{spaces.wal->get_budget(), spaces.store->get_budget()};
  });
  AdminService admin(**node);
  admin.complete_report = std::bind_front(add_process_report, *security);
  ProcessMonitor monitor(**node, *storage->wal, options.data_directory);
  admin.add_command("process", [&](const nlohmann::json&, const AdminResponder& responder) {
    responder.send_json(monitor.get_usage());
  });
  RecordConverter record_converter(**node);
  admin.get_map_controller().is_shard_converted =
      std::bind_front(&RecordConverter::is_shard_converted, &record_converter);
  SingleNodeClock single_node_clock(get_runtime_path(".clock"), (*node)->get_cluster_clock(), loop,
                                    read_uptime, is_clock_synchronized);
  if ((*node)->has_cluster()) {
    single_node_clock.recover_time();
  }
  admin.add_command("confirm_clock", [&](const nlohmann::json& arguments,
                                         const AdminResponder& responder) {
    const bool is_confirmed =
        (*node)->get_cluster_clock().has_only_own_clock() &&
        (!arguments.value("is_for_boot", false) || single_node_clock.is_unconfirmed_since_boot());
    if (is_confirmed) {
      single_node_clock.confirm_wall_clock();
    }
    responder.send_json({{"confirmed_count", is_confirmed ? 1 : 0},
                         {"time_ms", loop.get_wall_time().count() / 1000}});
  });
  loop.add_work_hook([&] {
    if ((*node)->has_cluster()) {
      single_node_clock.run_pending_work();
    }
    record_converter.run_pending_work();
    heap_reserve.follow_usage((*node)->get_worker().count_used_bytes());
    const Instant admin_time = admin.run_pending_work();
    const Instant node_time = (*node)->run_pending_work();
    monitor.record_iteration();
    return std::min(admin_time, node_time);
  });
  HttpEndpoint endpoint(loop);
  if (!self->metrics_address.empty()) {
    endpoint.add_page("/health", [&] { return make_health_page(**node, *security); });
    endpoint.add_page("/metrics", [&] {
      return HttpEndpoint::Page{
          .text = format_metrics(**node, *storage->wal, monitor, *security, transport)};
    });
    if (Status status = endpoint.start_listening(self->metrics_address, *security);
        !status.is_ok()) {
      return status;
    }
  }
  // Only now, since the threads of recovery would inherit the loop's core.
  CorePinner core_pinner(options.loop_core, wal_commit_thread_name,
                         {store_batch_thread_name, store_merge_thread_name});
  set_thread_priority(ThreadPriority::EventLoop);
  (*node)->get_fitness_monitor().set_loop_time_source([&] {
    return LoopTimes{loop.get_idle_time(), read_system_clock(CLOCK_THREAD_CPUTIME_ID),
                     core_pinner.get_stolen_share(), core_pinner.is_core_crowded()};
  });
  if (Status status = options.loop_core ? pin_thread(*options.loop_core) : Status();
      !status.is_ok()) {
    return status;
  }
  while (!(*node)->is_ready()) {
    loop.run_iteration();
  }
  // First, since a client that finds only the TCP port open keeps that connection.
  if (const Status status =
          config.settings.datagram_clients
              ? transport.accept_datagrams(address, options.node_id, (*node)->get_connections())
              : Status();
      !status.is_ok()) {
    spdlog::warn("clients will use TCP: {}: {}", address, status.message);
  }
  if (const auto port = transport.start_listening(address, (*node)->get_connections());
      !port.is_ok()) {
    return port.get_status();
  }
  spdlog::info("node {} listens on {} {} TLS", options.node_id, address,
               security->credentials ? "with" : "without");
  serve_until_signal(loop, signals, **node);
  return {};
}

}  // namespace tandemkv
