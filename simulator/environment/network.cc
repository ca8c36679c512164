#include "simulator/environment/network.h"

#include <algorithm>

#include "common/check.h"
#include "raft/entry_checksum.h"
#include "raft/messages.h"
#include "simulator/environment/datagram_network.h"
#include "simulator/environment/frame_description.h"

namespace tandemkv::simulator {
namespace {

using namespace std::chrono_literals;

constexpr Duration connect_timeout = 1s;
constexpr Duration max_keepalive_timeout = 3s;

// Removes the first frame from frames and returns it with its header.
std::string_view take_whole_frame(std::string_view& frames) {
  const std::string_view start = frames;
  CHECK_INVARIANT(take_frame(frames), "the output ends with an incomplete frame of {} bytes",
                  frames.size());
  return start.substr(0, start.size() - frames.size());
}

bool starts_with_peer_hello(std::string_view frames) {
  const std::string_view payload = take_whole_frame(frames).substr(frame_header_bytes);
  Hello hello;
  return get_frame_type<MessageType>(payload) == MessageType::Hello &&
         decode_frame(payload, hello) && hello.sender != NodeId::None;
}

}  // namespace

ConnectionId Host::open_connection(const std::string& address, TransportHandler& handler) {
  const ConnectionId connection = add_connection(address, handler);
  start_connecting(connection);
  return connection;
}

ConnectionId Host::open_client_connection(const std::string& address, NodeId /*target*/,
                                          TransportHandler& handler) {
  const ConnectionId connection = add_connection(address, handler);
  if (network_.datagrams_ && network_.datagrams_->open_stream(*this, connection)) {
    network_.get_socket(connection).uses_stream = true;
  } else {
    start_connecting(connection);
  }
  return connection;
}

void Host::start_connecting(ConnectionId connection) {
  if (Network::Socket& remote = *network_.get_socket(connection).peer; remote.host != nullptr) {
    network_.send_packet(remote, Network::PacketKind::Connect);
  }
}

ConnectionId Host::add_connection(const std::string& address, TransportHandler& handler) {
  const auto target = network_.hosts_.find(address);
  Network::Socket& local = network_.add_socket(this);
  Network::Socket& remote =
      network_.add_socket(target == network_.hosts_.end() ? nullptr : &target->second);
  ++connect_count_;
  local.peer = &remote;
  local.handler = &handler;
  remote.peer = &local;
  remote.frame_limit = max_hello_frame_bytes;
  process_.schedule_event(connect_timeout, [this, &local] {
    if (!local.is_established && local.handler != nullptr && !is_handshaking(local.id)) {
      TransportHandler* const timed_out_handler = local.handler;
      close_connection(local.id);
      timed_out_handler->handle_close(local.id, {ErrorCode::IoError, "connect timed out"});
    }
  });
  return local.id;
}

bool Host::is_handshaking(ConnectionId connection) const {
  const Network::Socket& socket = network_.get_socket(connection);
  return !socket.is_established && listener_ == nullptr && socket.peer->host != nullptr &&
         socket.peer->host->handshake_backlog_ > 0;
}

void Host::set_handshake_backlog(std::size_t count) {
  handshake_backlog_ = count;
  network_.resume_deliveries();
}

void Host::close_connection(ConnectionId connection) {
  if (get_output(connection) == nullptr) {
    return;
  }
  Network::Socket& socket = network_.get_socket(connection);
  network_.send_output(socket);
  socket.handler = nullptr;
  if (socket.uses_stream) {
    network_.datagrams_->close_stream(connection);
  } else if (socket.peer->host != nullptr) {
    network_.send_packet(*socket.peer, Network::PacketKind::Close);
  }
}

ByteBuffer* Host::get_output(ConnectionId connection) {
  if (connection == ConnectionId::None || network_.get_socket(connection).handler == nullptr) {
    return nullptr;
  }
  ByteBuffer& output = network_.get_socket(connection).output;
  if (output.is_empty()) {
    written_connections_.push_back(connection);
  }
  return &output;
}

std::size_t Host::get_queued_bytes(ConnectionId connection) const {
  if (connection == ConnectionId::None) {
    return 0;
  }
  const Network::Socket& socket = network_.get_socket(connection);
  if (socket.handler == nullptr) {
    return 0;
  }
  return socket.output.get_size() + socket.peer->inbound_bytes +
         (socket.uses_stream ? network_.datagrams_->count_unsent_bytes(connection) : 0);
}

bool Host::is_output_delivered(ConnectionId connection) const {
  const Network::Socket& socket = network_.get_socket(connection);
  if (socket.uses_stream) {
    return get_queued_bytes(connection) == 0 &&
           !network_.datagrams_->awaits_acknowledgement(connection);
  }
  return socket.peer->handler != nullptr && get_queued_bytes(connection) == 0 &&
         !network_.is_blocked(socket);
}

void Host::set_frame_limit(ConnectionId connection, std::size_t max_payload_bytes) {
  network_.get_socket(connection).frame_limit = max_payload_bytes;
}

void Host::disable_send_timeout(ConnectionId connection) {
  network_.get_socket(connection).has_send_timeout = false;
}

bool Host::admit_client(ConnectionId connection) {
  client_connections_.push_back(connection);
  return true;
}

// A severed connection does not count, since TcpStreams closes one that stalls.
std::size_t Host::measure_client_output() {
  std::erase_if(client_connections_, [this](ConnectionId connection) {
    const Network::Socket& socket = network_.get_socket(connection);
    return socket.handler == nullptr || socket.peer->is_severed;
  });
  std::size_t byte_count = 0;
  for (const ConnectionId connection : client_connections_) {
    byte_count += get_queued_bytes(connection);
  }
  return byte_count;
}

std::size_t Host::count_client_connections() const {
  return std::ranges::count_if(network_.sockets_, [this](const Network::Socket& socket) {
    return socket.host == this && socket.handler != nullptr && socket.handler == listener_ &&
           !socket.is_replication_link;
  });
}

void Host::start_listening(TransportHandler& listener) {
  listener_ = &listener;
  has_power_ = true;
  if (network_.datagrams_) {
    network_.datagrams_->start_listening(*this);
  }
}

void Host::flush_output() {
  for (const ConnectionId connection : written_connections_) {
    network_.send_output(network_.get_socket(connection));
  }
  written_connections_.clear();
  if (network_.datagrams_) {
    network_.datagrams_->finish_iteration(*this);
  }
}

void Host::drop_connections(Failure failure) {
  listener_ = nullptr;
  has_power_ = failure != Failure::PowerLoss;
  written_connections_.clear();
  if (network_.datagrams_) {
    network_.datagrams_->stop_endpoint(*this);
  }
  Random& random = network_.scheduler_.get_random();
  for (Network::Socket& socket : network_.sockets_) {
    if (socket.host != this || socket.handler == nullptr) {
      continue;
    }
    socket.handler = nullptr;
    if (socket.peer->host == nullptr || socket.uses_stream) {
      continue;
    }
    if (random.draw_boolean(0.5)) {
      network_.truncate_inbound(*socket.peer);
    }
    if (!has_power_) {
      network_.post_close(*socket.peer, random.draw_duration(1s, max_keepalive_timeout));
    } else {
      network_.send_packet(*socket.peer, Network::PacketKind::Close);
    }
  }
}

Network::Network(Scheduler& scheduler, const std::optional<DatagramOptions>& datagram_options)
    : scheduler_(scheduler),
      datagrams_(datagram_options ? std::make_unique<DatagramNetwork>(*this, *datagram_options)
                                  : nullptr) {}

Network::~Network() = default;

Host& Network::add_host(Process& process) {
  return hosts_.try_emplace(process.get_name(), *this, process).first->second;
}

void Network::block_route(const Host& source, const Host& destination) {
  scheduler_.write_trace("fault: {} cannot reach {}", source.get_name(), destination.get_name());
  blocked_routes_.emplace(&source, &destination);
}

void Network::block_both_routes(const Host& first, const Host& second) {
  block_route(first, second);
  block_route(second, first);
}

void Network::restore_routes() {
  scheduler_.write_trace("fault: all routes are open");
  blocked_routes_.clear();
  route_delays_.clear();
  bottlenecks_.clear();
  resume_deliveries();
}

void Network::delay_route(const Host& source, const Host& destination, Duration extra_latency) {
  route_delays_[{&source, &destination}] = extra_latency;
}

void Network::limit_replication_bandwidth(const Host& source, std::size_t bytes_per_second) {
  scheduler_.write_trace("fault: {} replicates {} bytes per second", source.get_name(),
                         bytes_per_second);
  bottlenecks_[&source].bytes_per_second = bytes_per_second;
}

void Network::reset_connections(const Host& first, const Host& second) {
  for (Socket& socket : sockets_) {
    if (socket.host == &first && socket.peer->host == &second && socket.handler != nullptr) {
      reset_connection(socket);
    }
  }
}

void Network::abort_connections(const Host& host, const Host& other) {
  scheduler_.write_trace("fault: {} loses its connections to {}", host.get_name(),
                         other.get_name());
  for (Socket& socket : sockets_) {
    if (socket.host == &host && socket.peer->host == &other && socket.handler != nullptr) {
      post_close(socket, Duration::zero());
    }
  }
}

FilterId Network::add_filter(FrameFilter filter) {
  last_filter_id_ = get_successor(last_filter_id_);
  filters_[last_filter_id_] = std::move(filter);
  return last_filter_id_;
}

void Network::remove_filter(FilterId id) {
  filters_.erase(id);
  resume_deliveries();
}

void Network::end_faults() {
  conditions_ = {};
  filters_.clear();
  if (datagrams_) {
    datagrams_->end_faults();
  }
  restore_routes();
}

void Network::lose_keepalive_probes() {
  for (Socket& socket : sockets_) {
    if (socket.is_replication_link && socket.handler != nullptr && socket.has_send_timeout) {
      reset_connection(socket);
    }
  }
}

void Network::inject_frame(ConnectionId connection, std::string payload) {
  const auto size = static_cast<std::uint32_t>(payload.size());
  payload.insert(0, reinterpret_cast<const char*>(&size), sizeof size);
  post_frames(get_socket(connection), std::move(payload));
}

Network::Socket& Network::add_socket(Host* host) {
  return sockets_.emplace_back(Socket{.id = ConnectionId{sockets_.size() + 1}, .host = host});
}

Duration Network::draw_latency(const Route& route) {
  Random& random = scheduler_.get_random();
  Duration latency = random.draw_duration(conditions_.min_latency, conditions_.max_latency);
  if (const auto delay = route_delays_.find(route); delay != route_delays_.end()) {
    latency += delay->second;
  }
  if (random.draw_boolean(conditions_.stall_probability)) {
    latency += random.draw_duration(1ms, conditions_.max_stall);
  }
  return latency;
}

bool Network::is_blocked(const Socket& receiver) const {
  return blocked_routes_.contains({receiver.peer->host, receiver.host});
}

void Network::send_output(Socket& sender) {
  if (!sender.is_established || sender.handler == nullptr || sender.output.is_empty()) {
    return;
  }
  Socket& receiver = *sender.peer;
  const std::string_view frames = sender.output.get_view();
  if (sender.uses_stream) {
    datagrams_->send_output(sender.id, frames);
  } else if (sender.is_replication_link) {
    send_link_frames(receiver, apply_link_faults(receiver, frames));
  } else {
    sender.is_replication_link = receiver.is_replication_link = starts_with_peer_hello(frames);
    send_packet(receiver, PacketKind::Frames, std::string(frames));
  }
  sender.output.clear_contents();
  if (scheduler_.get_random().draw_boolean(conditions_.reset_probability)) {
    reset_connection(sender);
  }
}

// Returns the frames that are delivered in order, and schedules the delivery of the others.
namespace {

// L4. Returns frame unchanged unless it is an Append with entries.
std::string change_entry_bit(std::string frame, Random& random) {
  std::string_view frames = frame;
  const auto append = Envelope{.payload = *take_frame(frames)}.decode_message<Append>();
  if (append && !append->run.entries.empty()) {
    const std::string_view entries = append->run.entries;
    char& byte = frame[entries.data() - frame.data() + random.draw_index(entries.size())];
    byte = static_cast<char>(byte ^ (1 << random.draw_index(8)));
  }
  return frame;
}

}  // namespace

std::string Network::apply_link_faults(Socket& receiver, std::string_view frames) {
  Random& random = scheduler_.get_random();
  std::string ordered_frames;
  if (conditions_.partitions_lose_frames && is_blocked(receiver)) {
    return ordered_frames;
  }
  while (!frames.empty()) {
    const std::string_view frame = take_whole_frame(frames);
    if (random.draw_boolean(conditions_.loss_probability)) {
      continue;
    }
    if (random.draw_boolean(conditions_.entry_error_probability)) {
      ordered_frames += change_entry_bit(std::string(frame), random);
      continue;
    }
    const bool is_reordered = random.draw_boolean(conditions_.reordering_probability);
    if (is_reordered || random.draw_boolean(conditions_.duplication_probability)) {
      const Duration delay = random.draw_duration(conditions_.min_latency, conditions_.max_stall);
      scheduler_.schedule_action(delay, [this, &receiver, copy = std::string(frame)]() mutable {
        if (receiver.has_received_frame && !is_blocked(receiver)) {
          post_frames(receiver, std::move(copy));
        }
      });
    }
    if (!is_reordered) {
      ordered_frames += frame;
    }
  }
  return ordered_frames;
}

void Network::send_link_frames(Socket& receiver, std::string frames) {
  const auto item = bottlenecks_.find(receiver.peer->host);
  if (item == bottlenecks_.end()) {
    send_packet(receiver, PacketKind::Frames, std::move(frames));
    return;
  }
  Bottleneck& bottleneck = item->second;
  const Instant now = scheduler_.get_time();
  for (std::string_view input = frames; !input.empty();) {
    const std::string_view frame = take_whole_frame(input);
    bottleneck.idle_time = std::max(bottleneck.idle_time, now) +
                           Duration(frame.size() * std::micro::den / bottleneck.bytes_per_second);
    send_packet(receiver, PacketKind::Frames, std::string(frame), bottleneck.idle_time - now);
  }
}

void Network::send_packet(Socket& receiver, PacketKind kind, std::string frames,
                          Duration queueing_delay) {
  if (!receiver.uses_stream && !receiver.is_severed &&
      (kind != PacketKind::Frames || !frames.empty())) {
    queue_packet(receiver, kind, std::move(frames), queueing_delay + draw_latency(receiver));
  }
}

void Network::queue_packet(Socket& receiver, PacketKind kind, std::string frames, Duration delay) {
  if (kind == PacketKind::Frames && (receiver.is_severed || frames.empty())) {
    return;
  }
  receiver.inbound_bytes += frames.size();
  receiver.inbound.push_back({kind, scheduler_.get_time() + delay, std::move(frames)});
  schedule_delivery(receiver);
}

void Network::schedule_delivery(Socket& receiver) {
  if (receiver.inbound.empty() || std::exchange(receiver.is_delivery_scheduled, true)) {
    return;
  }
  scheduler_.schedule_action(receiver.inbound.front().arrival_time - scheduler_.get_time(),
                             [this, &receiver] { deliver_packets(receiver); });
}

void Network::deliver_packets(Socket& receiver) {
  receiver.is_delivery_scheduled = false;
  if (is_blocked(receiver)) {
    return;
  }
  auto packet = receiver.inbound.begin();
  bool is_stalled = false;
  while (packet != receiver.inbound.end() && packet->arrival_time <= scheduler_.get_time() &&
         !is_stalled) {
    receiver.inbound_bytes -= packet->frames.size();
    is_stalled = !deliver_packet(receiver, *packet);
    if (is_stalled) {
      receiver.inbound_bytes += packet->frames.size();
    } else {
      ++packet;
    }
  }
  receiver.inbound.erase(receiver.inbound.begin(), packet);
  if (!is_stalled) {
    schedule_delivery(receiver);
  }
}

// Returns false if the filter stalls a frame. packet then holds the remaining frames.
bool Network::deliver_packet(Socket& receiver, Packet& packet) {
  if (packet.kind == PacketKind::Connect) {
    if (receiver.peer->host->is_handshaking(receiver.peer->id)) {
      return false;
    }
    receiver.handler = receiver.is_severed ? nullptr : receiver.host->listener_;
  }
  if (receiver.handler == nullptr) {
    if (receiver.host->has_power_ && packet.kind != PacketKind::Close) {
      send_packet(*receiver.peer, PacketKind::Close);
    }
    return true;
  }
  switch (packet.kind) {
    case PacketKind::Connect:
      send_packet(*receiver.peer, PacketKind::Accept);
      [[fallthrough]];
    case PacketKind::Accept:
      post_open(receiver);
      break;
    case PacketKind::Frames:
      if (!filters_.empty()) {
        return filter_frames(receiver, packet);
      }
      post_frames(receiver, std::move(packet.frames));
      break;
    case PacketKind::Close:
      post_close(receiver, Duration::zero());
      break;
  }
  return true;
}

bool Network::filter_frames(Socket& receiver, Packet& packet) {
  while (!packet.frames.empty()) {
    std::string_view frames = packet.frames;
    const std::string_view frame = take_whole_frame(frames);
    const Envelope envelope{receiver.peer->host, receiver.host, receiver.id,
                            frame.substr(frame_header_bytes)};
    FilterAction action = FilterAction::Deliver;
    for (const auto& [id, filter] : filters_) {
      action = action == FilterAction::Deliver ? filter(envelope) : action;
    }
    if (action == FilterAction::Stall) {
      return false;
    }
    if (action == FilterAction::Deliver) {
      post_frames(receiver, std::string(frame));
    }
    packet.frames.erase(0, frame.size());
  }
  return true;
}

void Network::post_frames(Socket& receiver, std::string frames) {
  if (receiver.handler == nullptr) {
    return;
  }
  receiver.has_received_frame = true;
  scheduler_.extend_fingerprint(frames);
  receiver.host->process_.post_event([this, &receiver, frames = std::move(frames)] {
    for (std::string_view input = frames; !input.empty() && receiver.handler != nullptr;) {
      const std::string_view payload = take_whole_frame(input).substr(frame_header_bytes);
      CHECK_INVARIANT(payload.size() <= receiver.frame_limit,
                      "a payload of {} bytes exceeds frame_limit={}", payload.size(),
                      receiver.frame_limit);
      if (scheduler_.is_tracing()) {
        scheduler_.write_trace("{} -> {} {}", receiver.peer->host->get_name(),
                               receiver.host->get_name(), describe_frame(payload));
      }
      receiver.handler->handle_frame(receiver.id, payload);
    }
  });
}

void Network::post_open(Socket& socket) {
  socket.host->process_.post_event([&socket] {
    if (socket.handler != nullptr) {
      socket.is_established = true;
      socket.host->written_connections_.push_back(socket.id);
      socket.handler->handle_open(socket.id);
    }
  });
}

void Network::post_close(Socket& socket, Duration delay) {
  socket.host->process_.schedule_event(delay, [this, &socket] {
    if (TransportHandler* const handler = std::exchange(socket.handler, nullptr)) {
      scheduler_.write_trace("{} closed its connection to {}", socket.peer->host->get_name(),
                             socket.host->get_name());
      if (socket.uses_stream) {
        datagrams_->close_stream(socket.id);
      }
      handler->handle_close(socket.id, {ErrorCode::IoError, "the connection was closed"});
    }
  });
}

// Loses a random suffix of the frames in flight.
void Network::truncate_inbound(Socket& receiver) {
  Random& random = scheduler_.get_random();
  receiver.inbound.resize(random.draw_index(receiver.inbound.size() + 1));
  if (!receiver.inbound.empty()) {
    std::string& frames = receiver.inbound.back().frames;
    std::string_view lost_frames = frames;
    while (!lost_frames.empty() && random.draw_boolean(0.7)) {
      take_whole_frame(lost_frames);
    }
    frames.resize(frames.size() - lost_frames.size());
  }
  receiver.inbound_bytes = 0;
  for (const Packet& packet : receiver.inbound) {
    receiver.inbound_bytes += packet.frames.size();
  }
}

// One side can reconnect while the other still receives delayed frames of this connection.
void Network::reset_connection(Socket& socket) {
  Random& random = scheduler_.get_random();
  for (Socket* const side : {&socket, socket.peer}) {
    truncate_inbound(*side);
    side->is_severed = true;
    const Duration close_delay = random.draw_duration(10us, conditions_.max_stall);
    for (Packet& packet : side->inbound) {
      packet.arrival_time += Duration(random.draw_integer(0, close_delay.count()));
    }
    post_close(*side, close_delay);
  }
}

void Network::resume_deliveries() {
  for (Socket& socket : sockets_) {
    // TCP retransmits after a backoff, so the stalled connections resume at different times.
    if (!socket.inbound.empty() && !socket.is_delivery_scheduled) {
      socket.inbound.front().arrival_time = scheduler_.get_time() + draw_latency(socket);
      schedule_delivery(socket);
    }
  }
}

}  // namespace tandemkv::simulator
