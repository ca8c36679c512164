#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "net/datagram/datagram_endpoint.h"
#include "simulator/environment/checked_authenticator.h"
#include "simulator/environment/network.h"

namespace tandemkv::simulator {

// Carries connections of a Network over the production DatagramEndpoint. It aborts unless the bytes
// that a stream delivers are a prefix of those that were written to it. Whole frames then take the
// path of the others, so filters apply to them too.
class DatagramNetwork {
 public:
  // Returns whether the packet is delivered.
  using PacketFilter =
      std::function<bool(const Host& source, const Host& destination, std::string_view packet)>;

  DatagramNetwork(Network& network, const DatagramOptions& options);

  // Before the options' faults. An empty filter delivers everything.
  void set_packet_filter(PacketFilter filter) { filter_ = std::move(filter); }
  // Sends all packets of source to destination again, in their order.
  void replay_packets(const Host& source, const Host& destination);
  // Keeps only is_authenticated and has_icmp of the options.
  void end_faults();

  // For Host.
  void start_listening(Host& host);
  // Returns false if host uses TCP.
  bool open_stream(Host& host, ConnectionId connection);
  void send_output(ConnectionId connection, std::string_view frames);
  void close_stream(ConnectionId connection);
  [[nodiscard]] std::size_t count_unsent_bytes(ConnectionId connection) const;
  [[nodiscard]] bool awaits_acknowledgement(ConnectionId connection) const;
  void finish_iteration(Host& host);
  void stop_endpoint(const Host& host);

 private:
  // The side of a connection.
  struct Stream {
    const DatagramStream* stream = nullptr;  // Null before the accept and after the end.
    std::string unsent_bytes;
    std::string undelivered_bytes;  // Written, and not yet delivered to the other side.
    std::string partial_frame;
    bool is_input_paused = false;
  };

  struct Packet {
    DatagramAddress address;
    std::string bytes;
  };

  // The endpoint of one Host.
  struct Port final : PacketOutput, DatagramHandler {
    Port(DatagramNetwork& owner, Host& host, std::uint32_t index)
        : owner(owner), host(host), address{.scope_id = index} {}

    std::span<char> add_packet(const DatagramAddress& destination, std::size_t byte_count) override;
    ConnectionId accept_stream(const DatagramStream& stream) override;
    void handle_stream_open(ConnectionId connection) override;
    bool accepts_stream_input(ConnectionId connection) override;
    void handle_stream_input(ConnectionId connection, std::string_view bytes) override;
    void handle_stream_writable(ConnectionId connection) override;
    void handle_stream_stall(ConnectionId connection) override;
    void handle_stream_end(ConnectionId connection, StreamEnd reason) override;

    DatagramNetwork& owner;
    Host& host;
    DatagramAddress address;  // scope_id is the index in ports_. A rebinding changes the port.
    bool prefers_streams = false;
    std::optional<DatagramEndpoint> endpoint;  // While the process runs.
    std::deque<Packet> output;
    std::vector<ConnectionId> writable_connections;
    Instant wake_time = Instant::max();
  };

  struct Route {
    Instant arrival_time;  // Of the last packet that is in order.
    std::vector<std::pair<DatagramAddress, Packet>> history;  // With the source address.
  };

  Port& get_port(Host& host);
  void start_endpoint(Port& port);
  void write_stream(ConnectionId connection);
  void send_packet(Port& source, Packet packet);
  void schedule_arrival(const DatagramAddress& source, Packet packet, Duration delay);
  void deliver_packet(const DatagramAddress& source, Packet packet);

  Network& network_;
  Scheduler& scheduler_;
  Random& random_;
  DatagramOptions options_;
  CheckedAuthenticator authenticator_;
  PacketFilter filter_;
  std::deque<Port> ports_;
  std::map<const Host*, Port*> ports_by_host_;
  std::map<std::pair<const Host*, const Host*>, Route> routes_;
  std::map<ConnectionId, Stream> streams_;
  std::map<StreamId, ConnectionId> client_connections_;
};

}  // namespace tandemkv::simulator
