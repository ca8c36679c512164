#pragma once

#include <chrono>
#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "net/transport.h"
#include "simulator/environment/process.h"
#include "simulator/environment/scheduler.h"
#include "wire/messages.h"

namespace tandemkv::simulator {

class DatagramNetwork;
class Network;

// After a power loss, the other side of a connection is not notified, and unsynced writes are lost.
enum class Failure { ProcessCrash, PowerLoss };

struct NetworkConditions {
  Duration min_latency = std::chrono::microseconds(50);
  Duration max_latency = std::chrono::microseconds(200);
  Duration max_stall = std::chrono::milliseconds(500);
  // Per packet, on every connection.
  double stall_probability = 0;
  double reset_probability = 0;
  // Per frame, on replication links only.
  double loss_probability = 0;
  double duplication_probability = 0;
  double reordering_probability = 0;
  double entry_error_probability = 0;  // One bit of an Append's entries, if they have checksums.
  // If true, a partition loses the frames of replication links instead of stalling them.
  bool partitions_lose_frames = false;
};

// See DatagramNetwork. The probabilities are per packet.
struct DatagramOptions {
  double client_share = 1;  // Of the clients that prefer a datagram stream to TCP.
  bool is_authenticated = false;
  bool has_icmp = true;
  double loss_probability = 0;
  double duplication_probability = 0;
  double reordering_probability = 0;
  double corruption_probability = 0;
  double replay_probability = 0;     // Of the route's packets from its first on, up to 5 s later.
  double rebinding_probability = 0;  // Of a client's port, as by a NAT.
  double pause_probability = 0;      // The receiver discards its input for a while.
};

// The Transport of one machine. Its address is the name of its process.
class Host final : public Transport {
 public:
  Host(Network& network, Process& process) : network_(network), process_(process) {}

  ConnectionId open_connection(const std::string& address, TransportHandler& handler) override;
  ConnectionId open_client_connection(const std::string& address, NodeId target,
                                      TransportHandler& handler) override;
  void close_connection(ConnectionId connection) override;
  ByteBuffer* get_output(ConnectionId connection) override;
  [[nodiscard]] std::size_t get_queued_bytes(ConnectionId connection) const override;
  [[nodiscard]] bool is_output_delivered(ConnectionId connection) const override;
  [[nodiscard]] Rights get_rights(ConnectionId /*connection*/) const override { return {}; }
  void set_frame_limit(ConnectionId connection, std::size_t max_payload_bytes) override;
  bool admit_client(ConnectionId connection) override;
  void disable_send_timeout(ConnectionId connection) override;
  [[nodiscard]] bool is_handshaking(ConnectionId connection) const override;
  [[nodiscard]] std::size_t get_handshake_count() const override { return handshake_backlog_; }
  // While count is positive, the new connections of clients wait behind that many others.
  void set_handshake_backlog(std::size_t count);
  [[nodiscard]] std::size_t get_connect_count() const { return connect_count_; }
  // Returns the bytes that the clients of this host have not received yet.
  std::size_t measure_client_output();
  // Counts the open inbound connections that are no links between nodes.
  [[nodiscard]] std::size_t count_client_connections() const;

  [[nodiscard]] const std::string& get_name() const { return process_.get_name(); }
  void start_listening(TransportHandler& listener);
  // Call at the end of each loop iteration.
  void flush_output();
  // Ends every connection and the listener. Frames in flight may still arrive.
  void drop_connections(Failure failure);

 private:
  friend class DatagramNetwork;
  friend class Network;

  // The connection fails unless it is established within a timeout.
  ConnectionId add_connection(const std::string& address, TransportHandler& handler);
  void start_connecting(ConnectionId connection);

  Network& network_;
  Process& process_;
  TransportHandler* listener_ = nullptr;
  bool has_power_ = true;
  std::size_t connect_count_ = 0;  // Calls of open_connection.
  std::size_t handshake_backlog_ = 0;
  std::vector<ConnectionId> written_connections_;
  std::vector<ConnectionId> client_connections_;
};

// A frame at the moment of its delivery.
struct Envelope {
  const Host* source = nullptr;
  const Host* destination = nullptr;
  ConnectionId connection = ConnectionId::None;  // The destination's id.
  std::string_view payload;

  [[nodiscard]] MessageType get_type() const { return get_frame_type<MessageType>(payload); }
  // Returns nothing if the frame has another type.
  template <typename Message>
  [[nodiscard]] std::optional<Message> decode_message() const {
    Message message;
    return get_type() == Message::type && decode_frame(payload, message) ? std::optional(message)
                                                                         : std::nullopt;
  }
};

// Stall also holds back the later frames of the connection, until a filter is removed.
enum class FilterAction { Deliver, Drop, Stall };
enum class FilterId : std::uint64_t {};
using FrameFilter = std::function<FilterAction(const Envelope&)>;

// Connections between Hosts. A connection delivers a prefix of its frames in order, like TCP,
// except that a replication link may also lose, duplicate and reorder the frames after its Hello.
class Network {
 public:
  // Without datagram_options, all connections are like TCP.
  explicit Network(Scheduler& scheduler,
                   const std::optional<DatagramOptions>& datagram_options = {});
  ~Network();

  // Precondition: there were datagram_options.
  DatagramNetwork& get_datagrams() { return *datagrams_; }
  Host& add_host(Process& process);
  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  // Blocks one direction.
  void block_route(const Host& source, const Host& destination);
  void block_both_routes(const Host& first, const Host& second);
  void delay_route(const Host& source, const Host& destination, Duration extra_latency);
  // The replication links from source share one queue with this rate.
  void limit_replication_bandwidth(const Host& source, std::size_t bytes_per_second);
  // Removes every block, delay and bandwidth limit.
  void restore_routes();
  // Fails the connections between two hosts. Each side is notified after its own random delay.
  void reset_connections(const Host& first, const Host& second);
  // Closes the connections to other at host, at once. other is not notified.
  void abort_connections(const Host& host, const Host& other);

  // Filters run in the order of these calls, until one of them does not deliver the frame.
  FilterId add_filter(FrameFilter filter);
  void remove_filter(FilterId id);
  // Removes every filter, partition and route delay.
  void end_faults();
  // Resets the replication links' connections on which one side has a send timeout, as TCP does
  // with an idle one after a lost keepalive probe.
  void lose_keepalive_probes();
  // Delivers payload again or late, if connection is still open. Bypasses the filters.
  void inject_frame(ConnectionId connection, std::string payload);

 private:
  friend class DatagramNetwork;
  friend class Host;
  using Route = std::pair<const Host*, const Host*>;

  enum class PacketKind { Connect, Accept, Frames, Close };
  struct Packet {
    PacketKind kind = PacketKind::Frames;
    Instant arrival_time;
    std::string frames;
  };

  struct Bottleneck {
    std::size_t bytes_per_second = 0;
    Instant idle_time;  // When its queue will be empty.
  };

  // One side of a connection. The two sides have adjacent ids.
  struct Socket {
    ConnectionId id = ConnectionId::None;
    Host* host = nullptr;  // Null if the address is unknown.
    Socket* peer = nullptr;
    TransportHandler* handler = nullptr;  // Null until accepted and once closed.
    bool is_established = false;
    bool is_replication_link = false;
    bool uses_stream = false;  // Only its DatagramNetwork adds to inbound.
    bool has_received_frame = false;
    bool has_send_timeout = true;
    bool is_delivery_scheduled = false;
    bool is_severed = false;  // No further packet is added to inbound.
    std::size_t frame_limit = max_node_frame_bytes;
    ByteBuffer output;
    std::vector<Packet> inbound;
    std::size_t inbound_bytes = 0;
  };

  Socket& get_socket(ConnectionId connection) { return sockets_[to_integer(connection) - 1]; }
  Socket& add_socket(Host* host);
  Duration draw_latency(const Route& route);
  Duration draw_latency(const Socket& receiver) {
    return draw_latency({receiver.peer->host, receiver.host});
  }
  [[nodiscard]] bool is_blocked(const Socket& receiver) const;
  void send_output(Socket& sender);
  std::string apply_link_faults(Socket& receiver, std::string_view frames);
  void send_packet(Socket& receiver, PacketKind kind, std::string frames = {},
                   Duration queueing_delay = {});
  void queue_packet(Socket& receiver, PacketKind kind, std::string frames, Duration delay);
  void send_link_frames(Socket& receiver, std::string frames);
  void schedule_delivery(Socket& receiver);
  void deliver_packets(Socket& receiver);
  bool deliver_packet(Socket& receiver, Packet& packet);
  bool filter_frames(Socket& receiver, Packet& packet);
  void post_frames(Socket& receiver, std::string frames);
  void post_open(Socket& socket);
  void post_close(Socket& socket, Duration delay);
  void truncate_inbound(Socket& receiver);
  void reset_connection(Socket& socket);
  void resume_deliveries();

  Scheduler& scheduler_;
  NetworkConditions conditions_;
  std::map<std::string, Host> hosts_;
  std::deque<Socket> sockets_;
  std::set<Route> blocked_routes_;
  std::map<Route, Duration> route_delays_;
  std::map<const Host*, Bottleneck> bottlenecks_;
  std::map<FilterId, FrameFilter> filters_;
  FilterId last_filter_id_{};
  std::unique_ptr<DatagramNetwork> datagrams_;
};

}  // namespace tandemkv::simulator
