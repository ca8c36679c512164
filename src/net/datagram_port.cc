#include "net/datagram_port.h"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "common/metric_list.h"
#include "runtime/random_seed.h"

namespace tandemkv {
namespace {

// In one iteration. A node takes as many packets as the loop takes events, so that its first
// replies do not wait for long. A client may run one iteration per frame of its game.
constexpr std::size_t max_node_batch_count = 4;
constexpr std::size_t max_client_batch_count = 128;

}  // namespace

DatagramPort::DatagramPort(EventLoop& loop, DatagramPortHandler& handler,
                           StreamAuthenticator* authenticator)
    : loop_(loop),
      handler_(handler),
      endpoint_(loop, *this, handler, make_random_seed, authenticator) {}

DatagramPort::~DatagramPort() {
  send_packets();
  for (const auto& socket : sockets_) {
    if (socket) {
      loop_.unwatch_descriptor(socket->get_descriptor());
    }
  }
}

Status DatagramPort::start_listening(const Endpoint& address) {
  Result<std::unique_ptr<DatagramSocket>> socket = DatagramSocket::open_for_node(address);
  if (!socket.is_ok()) {
    return socket.get_status();
  }
  if (!loop_.watch_descriptor((*socket)->get_descriptor(), EPOLLIN, *this)) {
    return make_socket_error("cannot watch the UDP socket", errno);
  }
  if (const std::size_t byte_count = (*socket)->get_receive_buffer_bytes();
      byte_count < DatagramSocket::buffer_bytes) {
    spdlog::warn(
        "the UDP socket has a receive buffer of {} bytes, so bursts of requests are lost and sent "
        "again; raise net.core.rmem_max and net.core.wmem_max to {}",
        byte_count, DatagramSocket::buffer_bytes);
  }
  sockets_[0] = std::move(*socket);
  is_listening_ = true;
  endpoint_.start_listening();
  return {};
}

bool DatagramPort::open_socket(const DatagramAddress& address) {
  std::unique_ptr<DatagramSocket>& socket = get_socket(address);
  if (!socket) {
    auto result = DatagramSocket::open_for_client(is_ipv4_address(address));
    if (result.is_ok() && loop_.watch_descriptor((*result)->get_descriptor(), EPOLLIN, *this)) {
      socket = std::move(*result);
    }
  }
  return socket != nullptr;
}

void DatagramPort::send_packets() {
  for (const auto& socket : sockets_) {
    if (socket) {
      socket->send_packets();
    }
  }
}

void DatagramPort::add_metrics(MetricList& list) const {
  const DatagramCounters& counters = endpoint_.get_counters();
  std::uint64_t dropped_count = 0;
  for (const auto& socket : sockets_) {
    dropped_count += socket ? socket->count_dropped_packets() : 0;
  }
  list.add_gauge("datagram_streams", "Connections over UDP", counters.stream_count);
  list.add_counter("datagram_sent_packets_total", "UDP packets sent", counters.sent_packet_count);
  list.add_counter("datagram_retransmitted_packets_total", "Those that repeat earlier bytes",
                   counters.retransmitted_packet_count);
  list.add_counter("datagram_ack_packets_total", "Those that carry only an acknowledgement",
                   counters.ack_packet_count);
  list.add_counter("datagram_received_packets_total", "UDP packets received",
                   counters.received_packet_count);
  list.add_counter("datagram_rejected_packets_total",
                   "Those that are malformed, outdated, forged or of no stream",
                   counters.rejected_packet_count);
  list.add_counter("datagram_dropped_packets_total", "UDP packets lost to a full receive buffer",
                   dropped_count);
}

std::span<char> DatagramPort::add_packet(const DatagramAddress& address, std::size_t byte_count) {
  return get_socket(address)->add_packet(address, byte_count);
}

void DatagramPort::handle_packets(const DatagramSocket& socket,
                                  std::span<const DatagramSocket::Packet> packets) {
  for (const DatagramSocket::Packet& packet : packets) {
    endpoint_.prefetch_stream(packet.bytes);
  }
  owners_.clear();
  for (const DatagramSocket::Packet& packet : packets) {
    if (const ConnectionId owner = endpoint_.prefetch_output(packet.bytes);
        owner != ConnectionId::None) {
      owners_.push_back(owner);
    }
  }
  handler_.prefetch_owners(owners_);
  for (const DatagramSocket::Packet& packet : packets) {
    // A client's IPv6 socket also receives from IPv4 addresses, to which it may have no socket.
    if (get_socket(packet.address).get() == &socket) {
      endpoint_.handle_packet(packet.address, packet.bytes);
    }
  }
}

void DatagramPort::handle_events(int descriptor, std::uint32_t events) {
  DatagramSocket& socket =
      *sockets_[sockets_[0] && sockets_[0]->get_descriptor() == descriptor ? 0 : 1];
  const std::size_t max_batch_count = is_listening_ ? max_node_batch_count : max_client_batch_count;
  for (std::size_t batch_count = 0; batch_count < max_batch_count; ++batch_count) {
    const std::span<DatagramSocket::Packet> packets = socket.receive_packets();
    handle_packets(socket, packets);
    if (packets.size() < DatagramSocket::batch_size) {
      break;
    }
  }
  // After the input, which the other side has sent before it ended.
  std::span<const char> sent_packet;
  for (std::size_t count = 0; (events & EPOLLERR) != 0 && count < DatagramSocket::batch_size &&
                              socket.take_error(sent_packet);
       ++count) {
    endpoint_.handle_unreachable(sent_packet);
  }
}

}  // namespace tandemkv
