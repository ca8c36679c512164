#include "simulator/network_faults.h"

#include <absl/algorithm/container.h>

#include <chrono>

namespace tandemkv::simulator {

using namespace std::chrono_literals;

NetworkFaults::NetworkFaults(SimulatedCluster& cluster,
                             const std::vector<SimulatedClient*>& clients)
    : cluster_(cluster),
      network_(cluster.get_network()),
      random_(cluster.get_random()),
      clients_(clients) {
  const auto draw_rate = [&](double max_rate) {
    return random_.draw_item({0.0, 0.0, 0.0, max_rate / 10, max_rate});
  };
  network_.set_conditions({.min_latency = 20us,
                           .max_latency = random_.draw_item<Duration>({100us, 500us, 3ms}),
                           .max_stall = random_.draw_item<Duration>({5ms, 100ms, 1s}),
                           .stall_probability = draw_rate(0.02),
                           .reset_probability = draw_rate(0.005),
                           .loss_probability = draw_rate(0.1),
                           .duplication_probability = draw_rate(0.2),
                           .reordering_probability = draw_rate(0.1),
                           .entry_error_probability = draw_rate(0.05),
                           .partitions_lose_frames = random_.draw_boolean(0.5)});
}

void NetworkFaults::inject_fault(Duration duration) {
  const std::vector<const Host*> hosts = get_hosts();
  const std::size_t kind = random_.draw_index(6);
  if (kind == 0) {
    split_hosts();
  } else if (kind <= 2) {
    filter_message_type(duration);
    return;
  }
  for (std::size_t count = kind > 2 ? random_.draw_index(2 * hosts.size()) : 0; count > 0;
       --count) {
    const Host& source = *random_.draw_item(hosts);
    const Host& destination = *random_.draw_item(hosts);
    if (kind == 3) {
      network_.block_route(source, destination);
    } else if (kind == 4) {
      network_.delay_route(source, destination, random_.draw_duration(100us, duration + 100us));
    } else {
      network_.reset_connections(source, destination);
    }
  }
  schedule_healing(duration);
}

void NetworkFaults::isolate_node(const SimulatedNode& node, Duration duration) {
  const std::size_t direction = random_.draw_index(4);
  for (const SimulatedNode& other : cluster_.get_nodes()) {
    if (&other != &node && direction != 0) {
      network_.block_route(node.get_host(), other.get_host());
    }
    if (&other != &node && direction != 1) {
      network_.block_route(other.get_host(), node.get_host());
    }
  }
  schedule_healing(duration);
}

void NetworkFaults::disconnect_silently(const SimulatedNode& node, Duration duration) {
  for (const SimulatedNode& other : cluster_.get_nodes()) {
    if (&other != &node) {
      network_.block_both_routes(node.get_host(), other.get_host());
      network_.abort_connections(other.get_host(), node.get_host());
    }
  }
  // These clients move on to the new leader.
  for (const SimulatedClient* client : clients_) {
    if (random_.draw_boolean(0.5)) {
      network_.block_both_routes(node.get_host(), client->get_host());
      network_.abort_connections(client->get_host(), node.get_host());
    }
  }
  schedule_healing(duration);
}

void NetworkFaults::withhold_appends(const SimulatedNode& leader, Duration duration) {
  add_filter(
      [source = &leader.get_host(),
       followers = draw_node_hosts(random_.draw_item({0.7, 1.0}))](const Envelope& envelope) {
        const bool is_lost = envelope.source == source &&
                             envelope.get_type() == MessageType::Append &&
                             absl::c_linear_search(followers, envelope.destination);
        return is_lost ? FilterAction::Drop : FilterAction::Deliver;
      },
      duration);
}

void NetworkFaults::isolate_from_clients(const SimulatedNode& node, Duration duration) {
  const bool is_one_way = random_.draw_boolean(0.3);
  for (const SimulatedClient* client : clients_) {
    network_.block_route(node.get_host(), client->get_host());
    if (!is_one_way) {
      network_.block_route(client->get_host(), node.get_host());
    }
  }
  schedule_healing(duration);
}

void NetworkFaults::limit_replication_bandwidth(const SimulatedNode& node, Duration duration) {
  network_.limit_replication_bandwidth(node.get_host(), random_.draw_item({30000, 100000, 500000}));
  schedule_healing(duration);
}

void NetworkFaults::skew_client_routes(Duration duration) {
  for (const SimulatedClient* client : clients_) {
    for (const Host* host : draw_node_hosts(0.4)) {
      network_.delay_route(client->get_host(), *host, random_.draw_duration(100us, duration));
    }
  }
  schedule_healing(duration);
}

// A host on neither side reaches both.
void NetworkFaults::split_hosts() {
  std::array<std::vector<const Host*>, 3> sides;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    sides.at(random_.draw_item({0, 0, 0, 0, 1, 1, 1, 1, 2})).push_back(&node.get_host());
  }
  for (const SimulatedClient* client : clients_) {
    sides.at(random_.draw_index(sides.size())).push_back(&client->get_host());
  }
  const bool is_one_way = random_.draw_boolean(0.3);
  for (const Host* first : sides[0]) {
    for (const Host* second : sides[1]) {
      network_.block_route(*first, *second);
      if (!is_one_way) {
        network_.block_route(*second, *first);
      }
    }
  }
}

// Loses one type of replication message, or stalls connections at one kind of request.
void NetworkFaults::filter_message_type(Duration duration) {
  using enum MessageType;
  using enum RequestKind;
  const MessageType type = random_.draw_item(
      {Append, Append, AppendReply, StreamReply, StreamReply, VoteRequest, VoteReply, SnapshotChunk,
       SnapshotReply, ShardSignal, StaleRecord, ScrubRequest, ScrubReply, Heartbeat,
       MessageType::ClientRequest, MessageType::ClientRequest, MessageType::ClientRequest,
       MessageType::ClientRequest});
  const RequestKind kind = random_.draw_item({StrongWrite, StrongWrite, Witness, Probe, Cancel,
                                              Prepare, CommitTransaction, AbortTransaction});
  cluster_.get_scheduler().write_trace("fault: filter type={} kind={}", type, kind);
  add_filter(
      [type, kind,
       destinations = draw_node_hosts(random_.draw_item({0.5, 1.0}))](const Envelope& envelope) {
        if (envelope.get_type() != type ||
            !absl::c_linear_search(destinations, envelope.destination)) {
          return FilterAction::Deliver;
        }
        const auto request = envelope.decode_message<tandemkv::ClientRequest>();
        if (!request) {
          return FilterAction::Drop;
        }
        return request->kind == kind ? FilterAction::Stall : FilterAction::Deliver;
      },
      duration);
}

void NetworkFaults::add_filter(FrameFilter filter, Duration duration) {
  cluster_.get_scheduler().schedule_action(
      duration,
      [this, id = network_.add_filter(std::move(filter))] { network_.remove_filter(id); });
}

void NetworkFaults::schedule_healing(Duration duration) {
  cluster_.get_scheduler().schedule_action(duration, [this] { network_.restore_routes(); });
}

std::vector<const Host*> NetworkFaults::get_hosts() const {
  std::vector<const Host*> hosts;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    hosts.push_back(&node.get_host());
  }
  for (const SimulatedClient* client : clients_) {
    hosts.push_back(&client->get_host());
  }
  return hosts;
}

std::vector<const Host*> NetworkFaults::draw_node_hosts(double probability) {
  std::vector<const Host*> hosts;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (random_.draw_boolean(probability)) {
      hosts.push_back(&node.get_host());
    }
  }
  return hosts;
}

}  // namespace tandemkv::simulator
