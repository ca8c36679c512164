#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "net/credentials.h"
#include "net/tcp_streams.h"
#include "net/transport.h"
#include "runtime/event_loop.h"

namespace tandemkv {

// Frames over TcpStreams. With TLS, an outbound connection opens only if the other side holds a
// peer certificate.
class TcpTransport final : public Transport, private StreamHandler {
 public:
  // loop and budget, which bounds the inbound connections, must outlive this object. Destruction
  // closes all connections without a callback.
  explicit TcpTransport(EventLoop& loop, Security security = {}, MemoryBudget* budget = nullptr);

  // Later outbound connections wait for the budget before they receive a long frame. One that
  // stalls within it while others wait is closed. The budget must limit only the pools for input.
  void require_outbound_reservations() { requires_outbound_reservations_ = true; }

  // Call at most once. See TcpStreams::start_listening.
  Result<std::uint16_t> start_listening(const std::string& address, TransportHandler& handler);

  // Call at most one of these two, once. The first makes open_client_connection prefer a datagram
  // stream. The second accepts such streams for node_id on the UDP port of address.
  void enable_datagrams() { datagrams_ = &streams_.enable_datagrams(NodeId::None); }
  Status accept_datagrams(const std::string& address, NodeId node_id, TransportHandler& handler);
  void add_metrics(MetricList& list) const;

  ConnectionId open_connection(const std::string& address, TransportHandler& handler) override;
  ConnectionId open_client_connection(const std::string& address, NodeId target,
                                      TransportHandler& handler) override;
  void close_connection(ConnectionId connection) override;
  ByteBuffer* get_output(ConnectionId connection) override;
  ByteBuffer* get_timed_output(ConnectionId connection, Duration max_delay) override {
    return streams_.get_timed_output(connection, max_delay);
  }
  void set_batch_timing(ConnectionId connection, BatchTiming timing) override {
    streams_.set_batch_timing(connection, timing);
  }
  [[nodiscard]] bool has_waiting_batch() const { return streams_.has_waiting_batch(); }
  void send_waiting_batches() { streams_.send_waiting_batches(); }
  void adopt_output(ConnectionId connection, ByteBuffer bytes) override {
    streams_.adopt_output(connection, std::move(bytes));
  }
  [[nodiscard]] std::size_t get_queued_bytes(ConnectionId connection) const override;
  [[nodiscard]] std::size_t get_partial_frame_bytes(ConnectionId connection) const override {
    return streams_.get_unconsumed_bytes(connection);
  }
  [[nodiscard]] bool is_handshaking(ConnectionId connection) const override {
    return streams_.is_handshaking(connection);
  }
  [[nodiscard]] std::size_t get_handshake_count() const override {
    return streams_.get_handshake_count();
  }
  [[nodiscard]] Rights get_rights(ConnectionId connection) const override;
  [[nodiscard]] std::string describe_remote(ConnectionId connection) const override;
  [[nodiscard]] bool is_output_delivered(ConnectionId connection) const override {
    return streams_.is_output_delivered(connection);
  }
  void disable_send_timeout(ConnectionId connection) override {
    streams_.disable_send_timeout(connection);
  }
  void set_frame_limit(ConnectionId connection, std::size_t max_payload_bytes) override;
  bool admit_client(ConnectionId connection) override { return streams_.admit_client(connection); }
  void admit_to_reserve(ConnectionId connection) override { streams_.admit_to_reserve(connection); }

 private:
  struct Framing {
    ConnectionId connection = ConnectionId::None;
    TransportHandler* handler = nullptr;
    std::size_t max_payload_bytes = 0;
  };

  void handle_open(ConnectionId connection) override;
  void prefetch_connection(ConnectionId connection) override;
  std::size_t handle_input(ConnectionId connection, std::string_view input) override;
  void finish_input() override;
  void handle_stall(ConnectionId connection) override {
    get_framing(connection).handler->handle_stall(connection);
  }
  void handle_close(ConnectionId connection, const Status& reason) override;
  ConnectionId start_framing(ConnectionId connection, TransportHandler& handler);
  Framing& get_framing(ConnectionId connection);

  TcpStreams streams_;
  DatagramConnections* datagrams_ = nullptr;
  bool requires_outbound_reservations_ = false;
  TransportHandler* inbound_handler_ = nullptr;
  std::vector<Framing> framings_;  // Indexed by get_slot_index.
};

}  // namespace tandemkv
