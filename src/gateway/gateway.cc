#include "gateway/gateway.h"

#include <algorithm>
#include <random>
#include <utility>

namespace tandemkv::gateway {
namespace {

constexpr Duration stall_retry_interval = std::chrono::milliseconds(5);
constexpr Duration maintenance_interval = std::chrono::milliseconds(50);
// Below the default socket timeout of every stock client that resends.
constexpr Duration min_process_pause = std::chrono::seconds(2);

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
                .spills_output = true}),
      environment_{config, loop, client, budget, options.requires_idempotency_key, make_run_id()},
      services_{environment_, streams_,
                HistoryStore(environment_.run_id, config.shard_count, client, loop)} {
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

bool Gateway::is_drained() const {
  return connections_.empty() && !services_.histories.has_pending_request();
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
  detect_process_pause();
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
    connections_.try_emplace(id, id, ++last_session_id_, services_);
    environment_.connection_count = connections_.size();
    return;
  }
  if (ByteBuffer* output = streams_.get_output(id); output != nullptr && !error.empty()) {
    RespWriter(*output, Protocol::Resp2).write_error(error);
  }
  streams_.close_connection(id);
}

std::size_t Gateway::handle_input(ConnectionId id, std::string_view input) {
  detect_process_pause();
  return connections_.at(id).handle_input(input);
}

void Gateway::handle_close(ConnectionId id, const Status& /*reason*/) {
  connections_.at(id).handle_close();
}

// While there are connections, maintenance makes the loop iterate.
void Gateway::detect_process_pause() {
  const Instant time = loop_.get_time();
  if (time - std::exchange(iteration_time_, time) >= min_process_pause) {
    for (auto& [id, connection] : connections_) {
      connection.handle_process_pause();
    }
  }
}

Instant Gateway::run_pending_work() {
  detect_process_pause();
  const Instant time = loop_.get_time();
  if (time >= maintenance_time_) {
    maintenance_time_ = time + maintenance_interval;
    for (auto& [id, connection] : connections_) {
      connection.run_maintenance();
    }
    services_.histories.run_maintenance();
  }
  for (const ConnectionId id : std::exchange(services_.stalled_connections, {})) {
    if (const auto entry = connections_.find(id); entry != connections_.end()) {
      entry->second.resume_after_stall();
    }
  }
  services_.histories.submit_requests();
  Instant deadline = environment_.client.run_pending_work();
  for (const ConnectionId id : std::exchange(services_.finished_connections, {})) {
    connections_.erase(id);
  }
  environment_.connection_count = connections_.size();
  if (services_.histories.needs_maintenance()) {
    deadline = std::min(deadline, maintenance_time_);
  }
  if (!services_.stalled_connections.empty()) {
    deadline = std::min(deadline, time + stall_retry_interval);
  }
  return services_.histories.has_scheduled_request() ? time : deadline;
}

}  // namespace tandemkv::gateway
