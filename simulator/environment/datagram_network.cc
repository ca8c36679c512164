#include "simulator/environment/datagram_network.h"

#include <algorithm>

#include "common/check.h"

namespace tandemkv::simulator {
namespace {

using namespace std::chrono_literals;

constexpr Duration stream_open_timeout = 300ms;
// From the first, so that a replay starts with the Open.
constexpr std::size_t max_history_count = 64;

}  // namespace

DatagramNetwork::DatagramNetwork(Network& network, const DatagramOptions& options)
    : network_(network),
      scheduler_(network.scheduler_),
      random_(scheduler_.get_random()),
      options_(options),
      authenticator_(random_) {}

void DatagramNetwork::replay_packets(const Host& source, const Host& destination) {
  scheduler_.write_trace("fault: the packets from {} to {} are replayed", source.get_name(),
                         destination.get_name());
  Duration delay{};
  for (const auto& [address, packet] : routes_[{&source, &destination}].history) {
    schedule_arrival(address, packet, delay += 100us);
  }
}

void DatagramNetwork::end_faults() {
  filter_ = {};
  options_ = {.client_share = options_.client_share,
              .is_authenticated = options_.is_authenticated,
              .has_icmp = options_.has_icmp};
}

void DatagramNetwork::start_listening(Host& host) {
  Port& port = get_port(host);
  port.prefers_streams = false;
  start_endpoint(port);
  port.endpoint->start_listening();
}

bool DatagramNetwork::open_stream(Host& host, ConnectionId connection) {
  Port& port = get_port(host);
  Host* const target = network_.get_socket(connection).peer->host;
  if (!port.prefers_streams || target == nullptr) {
    return false;
  }
  if (!port.endpoint) {
    start_endpoint(port);
  }
  const DatagramStream* const stream = port.endpoint->open_stream(
      get_port(*target).address, NodeId::None, connection, stream_open_timeout);
  streams_[connection].stream = stream;
  client_connections_[stream->get_id()] = connection;
  return true;
}

void DatagramNetwork::send_output(ConnectionId connection, std::string_view frames) {
  streams_.at(connection).unsent_bytes += frames;
  write_stream(connection);
}

void DatagramNetwork::close_stream(ConnectionId connection) {
  if (const auto item = streams_.find(connection);
      item != streams_.end() && item->second.stream != nullptr) {
    get_port(*network_.get_socket(connection).host)
        .endpoint->close_stream(*std::exchange(item->second.stream, nullptr));
  }
}

std::size_t DatagramNetwork::count_unsent_bytes(ConnectionId connection) const {
  return streams_.at(connection).unsent_bytes.size();
}

bool DatagramNetwork::awaits_acknowledgement(ConnectionId connection) const {
  const DatagramStream* const stream = streams_.at(connection).stream;
  return stream == nullptr || stream->awaits_acknowledgement();
}

void DatagramNetwork::finish_iteration(Host& host) {
  Port& port = get_port(host);
  if (!port.endpoint) {
    return;
  }
  for (const ConnectionId connection : std::exchange(port.writable_connections, {})) {
    write_stream(connection);
  }
  port.endpoint->run_timers();
  port.endpoint->finish_iteration();
  for (Packet& packet : std::exchange(port.output, {})) {
    send_packet(port, std::move(packet));
  }
  const Instant now = host.process_.get_time();
  if (const Instant deadline = std::max(port.endpoint->get_deadline(), now + 1us);
      deadline < port.wake_time) {
    port.wake_time = deadline;
    // The clock may be slow or stand still. The next iteration then asks again.
    host.process_.schedule_event(std::max<Duration>(deadline - now, 100us), [&port, deadline] {
      port.wake_time = port.wake_time == deadline ? Instant::max() : port.wake_time;
    });
  }
}

void DatagramNetwork::stop_endpoint(const Host& host) {
  for (auto& [connection, stream] : streams_) {
    stream.stream = network_.get_socket(connection).host == &host ? nullptr : stream.stream;
  }
  if (const auto item = ports_by_host_.find(&host); item != ports_by_host_.end()) {
    item->second->endpoint.reset();
    item->second->output.clear();
    item->second->wake_time = Instant::max();
  }
}

DatagramNetwork::Port& DatagramNetwork::get_port(Host& host) {
  Port*& port = ports_by_host_[&host];
  if (port == nullptr) {
    port = &ports_.emplace_back(*this, host, ports_.size());
    port->prefers_streams = random_.draw_boolean(options_.client_share);
  }
  return *port;
}

void DatagramNetwork::start_endpoint(Port& port) {
  port.endpoint.emplace(
      port.host.process_, port, port, [this] { return random_.draw_bits(); },
      options_.is_authenticated ? &authenticator_ : nullptr);
}

void DatagramNetwork::write_stream(ConnectionId connection) {
  Stream& stream = streams_.at(connection);
  if (stream.stream != nullptr && !stream.unsent_bytes.empty()) {
    const std::size_t byte_count = get_port(*network_.get_socket(connection).host)
                                       .endpoint->write_bytes(*stream.stream, stream.unsent_bytes);
    stream.undelivered_bytes.append(stream.unsent_bytes, 0, byte_count);
    stream.unsent_bytes.erase(0, byte_count);
  }
}

void DatagramNetwork::send_packet(Port& source, Packet packet) {
  const Host& destination = ports_[packet.address.scope_id].host;
  if (source.prefers_streams && random_.draw_boolean(options_.rebinding_probability)) {
    scheduler_.write_trace("fault: {} gets another port", source.host.get_name());
    ++source.address.port;
  }
  Route& route = routes_[{&source.host, &destination}];
  if (route.history.size() < max_history_count) {
    route.history.emplace_back(source.address, packet);
  }
  if (random_.draw_boolean(options_.replay_probability)) {
    scheduler_.schedule_action(random_.draw_duration(1ms, 5s), [this, &source, &destination] {
      replay_packets(source.host, destination);
    });
  }
  if (random_.draw_boolean(options_.duplication_probability)) {
    schedule_arrival(source.address, packet, random_.draw_duration(20us, 1s));
  }
  // Without a cipher, the checksum of UDP makes such a packet a lost one.
  if (options_.is_authenticated && random_.draw_boolean(options_.corruption_probability)) {
    char& byte = packet.bytes[random_.draw_index(packet.bytes.size())];
    byte = static_cast<char>(byte ^ (1 << random_.draw_index(8)));
  }
  if ((filter_ && !filter_(source.host, destination, packet.bytes)) ||
      random_.draw_boolean(options_.loss_probability)) {
    return;
  }
  const Instant now = scheduler_.get_time();
  Instant arrival_time = now + network_.draw_latency({&source.host, &destination});
  if (random_.draw_boolean(options_.reordering_probability)) {
    arrival_time += random_.draw_duration(20us, 100ms);
  } else {
    arrival_time = route.arrival_time = std::max(route.arrival_time, arrival_time);
  }
  schedule_arrival(source.address, std::move(packet), arrival_time - now);
}

void DatagramNetwork::schedule_arrival(const DatagramAddress& source, Packet packet,
                                       Duration delay) {
  scheduler_.schedule_action(delay, [this, source, packet = std::move(packet)]() mutable {
    deliver_packet(source, std::move(packet));
  });
}

void DatagramNetwork::deliver_packet(const DatagramAddress& source, Packet packet) {
  Port& sender = ports_[source.scope_id];
  Port& receiver = ports_[packet.address.scope_id];
  if (network_.blocked_routes_.contains({&sender.host, &receiver.host}) ||
      receiver.address != packet.address) {
    return;
  }
  if (receiver.endpoint) {
    receiver.host.process_.post_event([&receiver, source, bytes = packet.bytes]() mutable {
      receiver.endpoint->handle_packet(source, bytes);
    });
  } else if (options_.has_icmp && receiver.host.has_power_ && sender.endpoint &&
             !network_.blocked_routes_.contains({&receiver.host, &sender.host})) {
    sender.host.process_.schedule_event(
        network_.draw_latency({&receiver.host, &sender.host}),
        [&sender, bytes = packet.bytes] { sender.endpoint->handle_unreachable(bytes); });
  }
}

std::span<char> DatagramNetwork::Port::add_packet(const DatagramAddress& destination,
                                                  std::size_t byte_count) {
  return output.emplace_back(Packet{destination, std::string(byte_count, 0)}).bytes;
}

ConnectionId DatagramNetwork::Port::accept_stream(const DatagramStream& stream) {
  Network::Socket& socket =
      *owner.network_.get_socket(owner.client_connections_.at(stream.get_remote_id())).peer;
  CHECK_INVARIANT(!socket.is_established, "connection={} is accepted twice", socket.id);
  socket.handler = host.listener_;
  socket.uses_stream = true;
  owner.streams_[socket.id].stream = &stream;
  return socket.id;
}

void DatagramNetwork::Port::handle_stream_open(ConnectionId connection) {
  Network::Socket& socket = owner.network_.get_socket(connection);
  socket.is_established = true;
  host.written_connections_.push_back(connection);
  socket.handler->handle_open(connection);
}

bool DatagramNetwork::Port::accepts_stream_input(ConnectionId connection) {
  Stream& stream = owner.streams_.at(connection);
  if (!stream.is_input_paused && owner.random_.draw_boolean(owner.options_.pause_probability)) {
    stream.is_input_paused = true;
    host.process_.schedule_event(owner.random_.draw_duration(100us, 100ms), [this, &stream] {
      stream.is_input_paused = false;
      if (stream.stream != nullptr) {
        endpoint->resume_input(*stream.stream);
      }
    });
  }
  return !stream.is_input_paused;
}

void DatagramNetwork::Port::handle_stream_input(ConnectionId connection, std::string_view bytes) {
  Network::Socket& socket = owner.network_.get_socket(connection);
  std::string& expected_bytes = owner.streams_.at(socket.peer->id).undelivered_bytes;
  CHECK_INVARIANT(expected_bytes.starts_with(bytes),
                  "connection={} delivers {} bytes that are not the next of its stream", connection,
                  bytes.size());
  expected_bytes.erase(0, bytes.size());
  std::string& input = owner.streams_.at(connection).partial_frame;
  std::string_view rest = input += bytes;
  while (take_frame(rest)) {
  }
  const std::size_t frame_bytes = input.size() - rest.size();
  owner.network_.queue_packet(socket, Network::PacketKind::Frames, input.substr(0, frame_bytes),
                              Duration::zero());
  input.erase(0, frame_bytes);
}

void DatagramNetwork::Port::handle_stream_writable(ConnectionId connection) {
  writable_connections.push_back(connection);
}

void DatagramNetwork::Port::handle_stream_stall(ConnectionId connection) {
  host.process_.post_event([&socket = owner.network_.get_socket(connection)] {
    if (socket.handler != nullptr) {
      socket.handler->handle_stall(socket.id);
    }
  });
}

void DatagramNetwork::Port::handle_stream_end(ConnectionId connection, StreamEnd /*reason*/) {
  owner.streams_.at(connection).stream = nullptr;
  Network::Socket& socket = owner.network_.get_socket(connection);
  if (socket.is_established) {
    owner.network_.queue_packet(socket, Network::PacketKind::Close, {}, Duration::zero());
  } else {
    socket.uses_stream = false;
    owner.network_.send_packet(*socket.peer, Network::PacketKind::Connect);
  }
}

}  // namespace tandemkv::simulator
