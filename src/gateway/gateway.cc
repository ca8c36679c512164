#include "gateway/gateway.h"

#include <algorithm>
#include <random>
#include <utility>

namespace tandemkv::gateway {
namespace {

constexpr Duration stall_retry_interval = std::chrono::milliseconds(5);
constexpr Duration interruption_check_interval = std::chrono::milliseconds(50);

std::string make_run_id() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random(),
                     random());
}

}  // namespace

Gateway::Gateway(const ClusterConfig& config, GatewayOptions options, EventLoop& loop,
                 ClientCore& client, MemoryBudget& budget, Security security)
    : options_(options),
      loop_(loop),
      streams_(loop, std::move(security),
               {.budget = &budget,
                .handler_bytes = Connection::get_fixed_bytes(),
                .consumer_pool = MemoryPool::WaitingRequests,
                .spills_output = true,
                .permits_half_close = true}),
      script_cache_(budget.get_limit(MemoryPool::Input)),
      script_pool_(loop, budget.get_limit(MemoryPool::Output)),
      unresolved_writes_(client),
      fence_rounds_(client, loop, std::chrono::milliseconds(options.request_timeout_ms)),
      environment_{config,
                   loop,
                   client,
                   budget,
                   timers_,
                   wait_queue_,
                   waiting_pops_,
                   contended_records_,
                   cluster_time_,
                   script_cache_,
                   script_pool_,
                   channels_,
                   unresolved_writes_,
                   fence_rounds_,
                   std::chrono::milliseconds(options.request_timeout_ms),
                   std::chrono::milliseconds(options.script_timeout_ms),
                   options.accepts_plain_writes,
                   make_run_id()},
      channels_(environment_, streams_),
      output_evictor_(environment_, streams_, [this] { return list_connections(); }),
      services_{environment_, streams_} {
  services_.merges_writes = options.merges_writes;
  loop.add_work_hook([this] { return run_pending_work(); });
}

Result<std::uint16_t> Gateway::start_listening(const std::string& address) {
  Result<std::uint16_t> port = streams_.start_listening(address, *this);
  if (port.is_ok()) {
    environment_.port = *port;
  }
  return port;
}

void Gateway::begin_shutdown() {
  is_shutting_down_ = true;
  streams_.stop_listening();
  for (auto& [id, connection] : connections_) {
    connection.begin_shutdown();
  }
}

bool Gateway::poll_progress() {
  bool has_running_request = false;
  std::size_t output_bytes = 0;
  for (const auto& [id, connection] : connections_) {
    has_running_request |= connection.has_running_request();
    output_bytes += streams_.get_queued_bytes(id);
  }
  return std::exchange(polled_output_bytes_, output_bytes) != output_bytes || has_running_request;
}

void Gateway::handle_resolution(SessionId session, const Reply& reply) const {
  if (const auto entry = services_.resolution_handlers.find(session);
      entry != services_.resolution_handlers.end()) {
    entry->second(reply);
  }
}

void Gateway::add_metrics(MetricList& list) const {
  environment_.memory_budget.add_metrics(list);
  list.add_histogram("gateway_command_seconds", "Time from reading a command to its reply",
                     services_.command_latency);
  list.add_gauge("gateway_connections", "Connections of Redis clients", connections_.size());
  list.add_gauge("gateway_max_connections", "The option --max-connections",
                 options_.max_connection_count);
  list.add_counter("gateway_refused_connections_total", "Refused at --max-connections",
                   refused_connection_count_);
  environment_.client.add_metrics(list);
}

void Gateway::handle_open(ConnectionId id) {
  std::string error;
  if (streams_.get_rights(id) == no_rights) {
    error = "NOPERM the certificate has no client right";
  } else if (connections_.size() >= options_.max_connection_count || !streams_.admit_client(id)) {
    ++refused_connection_count_;
    error = "ERR max number of clients reached";
  } else if (!is_shutting_down_) {
    // A reset would make a client that is slow to read resend its commands.
    streams_.disable_send_timeout(id);
    streams_.set_output_limit(id, max_output_bytes);
    connections_.try_emplace(id, id, ++services_.last_session_id, services_);
    environment_.connection_count = connections_.size();
    return;
  }
  if (ByteBuffer* output = streams_.get_output(id); output != nullptr && !error.empty()) {
    RespWriter(*output, Protocol::Resp2).write_error(error);
  }
  streams_.close_connection(id);
}

std::size_t Gateway::handle_input(ConnectionId id, std::string_view input) {
  return connections_.at(id).handle_input(input);
}

void Gateway::handle_input_end(ConnectionId id) { connections_.at(id).handle_input_end(); }

void Gateway::handle_reset(ConnectionId id) { connections_.at(id).handle_reset(); }

void Gateway::handle_close(ConnectionId id, const Status& /*reason*/) {
  connections_.at(id).handle_close();
}

std::vector<ConnectionId> Gateway::list_connections() const {
  std::vector<ConnectionId> ids;
  ids.reserve(connections_.size());
  for (const auto& [id, connection] : connections_) {
    ids.push_back(id);
  }
  return ids;
}

void Gateway::check_interruptions() {
  if (loop_.get_time() < interruption_check_time_) {
    return;
  }
  interruption_check_time_ = loop_.get_time() + interruption_check_interval;
  unresolved_writes_.remove_resolved_writes();
  for (const ConnectionId id : std::exchange(services_.interrupted_connections, {})) {
    if (const auto entry = connections_.find(id); entry != connections_.end()) {
      services_.interrupted_connections.push_back(id);
      entry->second.check_interruption();
    }
  }
}

Instant Gateway::run_pending_work() {
  for (const ConnectionId id : std::exchange(services_.stalled_connections, {})) {
    if (const auto entry = connections_.find(id); entry != connections_.end()) {
      entry->second.resume_after_stall();
    }
  }
  check_interruptions();
  timers_.resume_due_procedures(loop_.get_time());
  fence_rounds_.start_due_round();
  const Instant client_deadline = environment_.client.run_pending_work();
  const Instant deadline = std::min(
      {client_deadline, timers_.get_deadline(), fence_rounds_.get_deadline(),
       output_evictor_.check_output(),
       services_.interrupted_connections.empty() ? Instant::max() : interruption_check_time_});
  for (const ConnectionId id : std::exchange(services_.finished_connections, {})) {
    connections_.erase(id);
  }
  environment_.connection_count = connections_.size();
  return services_.stalled_connections.empty()
             ? deadline
             : std::min(deadline, loop_.get_time() + stall_retry_interval);
}

}  // namespace tandemkv::gateway
