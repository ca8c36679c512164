#include <spdlog/spdlog.h>

#include <memory>

#include "cli/command.h"
#include "cluster/discovery/cluster_locator.h"
#include "common/address.h"
#include "common/config_file.h"
#include "common/logging.h"
#include "common/memory_plan.h"
#include "gateway/gateway.h"
#include "gateway/script_worker.h"
#include "net/signal_watcher.h"
#include "net/tcp_transport.h"
#include "runtime/random_seed.h"
#include "server/http_endpoint.h"
#include "server/process_metrics.h"

namespace tandemkv {
namespace {

// Without progress. A running request ends by its own timeout.
constexpr Duration shutdown_timeout = std::chrono::seconds(5);

struct GatewayArguments {
  ConnectionOptions connection;
  std::string host = "127.0.0.1";
  std::uint16_t port = 0;
  std::string metrics_address;
  std::string memory_bytes;
  gateway::GatewayOptions gateway;
};

Status run_gateway(const GatewayArguments& arguments) {
  ignore_nonfatal_signals();
  start_background_logging();
  Result<LocatedCluster> cluster =
      locate_cluster(arguments.connection.config_path,
                     {.role = Role::Gateway,
                      .credentials_directory = arguments.connection.credentials_directory,
                      .load_file = load_gateway_config,
                      .timeout = std::chrono::milliseconds(arguments.gateway.request_timeout_ms),
                      .warning_handler = log_warning});
  if (!cluster.is_ok()) {
    return cluster.get_status();
  }
  ClusterConfig& config = cluster->config;
  const Security& security = cluster->security;
  if (!arguments.memory_bytes.empty()) {
    Status status =
        apply_config_assignment(config, "settings.memory_bytes=" + arguments.memory_bytes);
    if (!status.is_ok()) {
      return status;
    }
  }
  EventLoop loop(config.settings.poll_duration);
  const SignalWatcher signals(loop, security.credentials);
  MemoryBudget budget;
  const std::size_t memory_bytes =
      std::min(config.settings.memory_bytes, get_usable_bytes(find_memory_limit()));
  budget.set_gateway_limits(memory_bytes);
  // It is separate, since no Redis client may delay the replies of the nodes.
  MemoryBudget reply_budget;
  reply_budget.set_limit(MemoryPool::LargeInput, memory_bytes / 8);
  TcpTransport transport(loop, security, &reply_budget);
  transport.require_outbound_reservations();
  const gateway::Gateway* started_gateway = nullptr;  // Only its requests can be indeterminate.
  ClientCore client(
      config, cluster->make_placement(),
      {.default_timeout = std::chrono::milliseconds(arguments.gateway.request_timeout_ms),
       .on_resolved =
           [&](SessionId session, const Reply& reply) {
             started_gateway->handle_resolution(session, reply);
           },
       .slow_request_threshold = config.settings.slow_request_threshold,
       .on_warning = log_warning,
       .is_fenceable = true},
      loop, transport, make_random_seed());
  client.set_result_budget(budget);
  gateway::Gateway gateway(config, arguments.gateway, loop, client, budget, security);
  started_gateway = &gateway;
  const Result<std::uint16_t> port =
      gateway.start_listening(format_address(arguments.host, arguments.port));
  if (!port.is_ok()) {
    return port.get_status();
  }
  HttpEndpoint endpoint(loop);
  endpoint.add_page("/health", [&] {
    if (const Status status = client.get_cluster_status(); !status.is_ok()) {
      return HttpEndpoint::Page{503, status.message + "\n"};
    }
    return signals.get_signal_count() > 0 ? HttpEndpoint::Page{503, "stopping\n"}
                                          : make_credentials_health_page(security);
  });
  endpoint.add_page("/metrics", [&] {
    MetricList list;
    add_process_metrics(list, security);
    gateway.add_metrics(list);
    return HttpEndpoint::Page{.text = list.get_text()};
  });
  if (!arguments.metrics_address.empty()) {
    if (Status status = endpoint.start_listening(arguments.metrics_address, security);
        !status.is_ok()) {
      return status;
    }
  }
  spdlog::info("gateway listens on {} {} TLS", format_address(arguments.host, *port),
               security.credentials ? "with" : "without");
  while (signals.get_signal_count() == 0) {
    loop.run_iteration();
  }
  gateway.begin_shutdown();
  loop.wake_up();
  for (Instant deadline = loop.get_time() + shutdown_timeout;
       !gateway.is_drained() && loop.get_time() < deadline;) {
    loop.run_iteration(std::min(deadline - loop.get_time(), shutdown_timeout / 10));
    deadline = gateway.poll_progress() ? loop.get_time() + shutdown_timeout : deadline;
  }
  return gateway.is_drained()
             ? Status()
             : Status{ErrorCode::Indeterminate, "stopped before all replies were delivered"};
}

void add_gateway_command(CLI::App& program) {
  const auto arguments = std::make_shared<GatewayArguments>();
  CLI::App* command = program.add_subcommand("gateway", "Serve the Redis protocol");
  add_connection_options(*command, arguments->connection);
  command->add_option("--port", arguments->port, "TCP port; 0 picks a free one")->required();
  command->add_option("--host", arguments->host, "Address to bind")->capture_default_str();
  command
      ->add_option("--metrics-address", arguments->metrics_address,
                   "Serve /metrics and /health over HTTP")
      ->type_name("HOST:PORT");
  command
      ->add_option("--memory-bytes", arguments->memory_bytes,
                   "Limit on resident memory (default: memory_bytes of the file, or 4GiB)")
      ->type_name("SIZE");
  command
      ->add_option("--timeout-ms", arguments->gateway.request_timeout_ms, "Timeout of each request")
      ->check(CLI::Range(1, 600000))
      ->capture_default_str();
  command
      ->add_option("--max-connections", arguments->gateway.max_connection_count,
                   "Further connections are refused")
      ->check(CLI::Range(1U, UINT32_MAX))
      ->capture_default_str();
  command
      ->add_option("--script-timeout-ms", arguments->gateway.script_timeout_ms,
                   "A script that runs longer fails and has no effect")
      ->check(CLI::Range(1, 600000))
      ->capture_default_str();
  command->add_flag("--at-least-once", arguments->gateway.accepts_plain_writes,
                    "Also accept writes without an idempotency key, except to strong_only_fields. "
                    "One that a client library resends runs twice");
  command->add_flag("--merge-writes", arguments->gateway.merges_writes,
                    "Run a pipeline's consecutive writes as one request. If that times out, its "
                    "replies wait until its shard serves again");
  set_action(*command, [arguments] { return run_gateway(*arguments); });
  program.add_subcommand(gateway::script_worker_subcommand, "Started by the gateway")
      ->group("")
      ->add_option_function<std::size_t>("memory_bytes", gateway::run_script_worker)
      ->required();
}

const CommandFamily gateway_family(add_gateway_command);

}  // namespace
}  // namespace tandemkv
