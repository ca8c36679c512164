#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "net/datagram/datagram_endpoint.h"
#include "net/datagram_socket.h"
#include "runtime/event_loop.h"

namespace tandemkv {

class MetricList;

class DatagramPortHandler : public DatagramHandler {
 public:
  // Starts to load the state of the owners of a batch of packets.
  virtual void prefetch_owners(std::span<const ConnectionId> owners) = 0;
};

// Runs a DatagramEndpoint on UDP sockets: a node's one, or a client's one per address family.
class DatagramPort final : private PacketOutput, private EventLoop::DescriptorHandler {
 public:
  // authenticator may be null.
  DatagramPort(EventLoop& loop, DatagramPortHandler& handler, StreamAuthenticator* authenticator);
  ~DatagramPort() override;

  [[nodiscard]] DatagramEndpoint& get_endpoint() { return endpoint_; }
  // A port that listens opens no streams.
  Status start_listening(const Endpoint& address);
  // Call before a stream to address is opened. Returns false if there is no socket for it.
  [[nodiscard]] bool open_socket(const DatagramAddress& address);
  // Sends what the endpoint has queued.
  void send_packets();
  void add_metrics(MetricList& list) const;

 private:
  std::span<char> add_packet(const DatagramAddress& address, std::size_t byte_count) override;
  void handle_packets(const DatagramSocket& socket,
                      std::span<const DatagramSocket::Packet> packets);
  void handle_events(int descriptor, std::uint32_t events) override;
  [[nodiscard]] std::unique_ptr<DatagramSocket>& get_socket(const DatagramAddress& address) {
    return sockets_[is_listening_ || is_ipv4_address(address) ? 0 : 1];
  }

  EventLoop& loop_;
  DatagramPortHandler& handler_;
  DatagramEndpoint endpoint_;
  std::array<std::unique_ptr<DatagramSocket>, 2> sockets_;
  std::vector<ConnectionId> owners_;  // Of the present batch.
  bool is_listening_ = false;
};

}  // namespace tandemkv
