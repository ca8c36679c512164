#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "net/datagram/datagram_endpoint.h"
#include "simulator/environment/checked_authenticator.h"

namespace tandemkv::simulator {

// One DatagramEndpoint with at most one stream, and what has happened to that.
struct DatagramSide final : PacketOutput, DatagramHandler {
  DatagramSide(const Clock& clock, Random& random, StreamAuthenticator* authenticator,
               std::uint32_t port)
      : address{.port = port},
        endpoint(
            clock, *this, *this, [&random] { return random.draw_bits(); }, authenticator) {}

  // Ends an iteration, in which it writes as much of unsent_bytes as the window permits.
  void finish_iteration() {
    endpoint.run_timers();
    if (is_open && !unsent_bytes.empty() && (!is_blocked || std::exchange(is_writable, false))) {
      unsent_bytes.erase(0, endpoint.write_bytes(*stream, unsent_bytes));
      is_blocked = !unsent_bytes.empty();
    }
    endpoint.finish_iteration();
  }
  void set_input_paused(bool is_paused) {
    is_input_paused = is_paused;
    if (!is_paused && is_open && stream->has_discarded_input()) {
      endpoint.resume_input(*stream);
    }
  }

  std::span<char> add_packet(const DatagramAddress& destination, std::size_t byte_count) override {
    last_destination = destination;
    return packets.emplace_back(byte_count, 0);
  }
  ConnectionId accept_stream(const DatagramStream& accepted_stream) override {
    stream = &accepted_stream;
    return ConnectionId{++accept_count};
  }
  void handle_stream_open(ConnectionId /*owner*/) override { is_open = true; }
  bool accepts_stream_input(ConnectionId /*owner*/) override { return !is_input_paused; }
  void handle_stream_input(ConnectionId /*owner*/, std::string_view bytes) override {
    input += bytes;
    if (on_input) {
      on_input(bytes);
    }
  }
  void handle_stream_writable(ConnectionId /*owner*/) override { is_writable = true; }
  void handle_stream_stall(ConnectionId /*owner*/) override {}
  void handle_stream_end(ConnectionId /*owner*/, StreamEnd reason) override {
    end = reason;
    is_open = false;
  }

  const DatagramAddress address;
  DatagramEndpoint endpoint;
  const DatagramStream* stream = nullptr;
  std::deque<std::string> packets;  // Sent, and not yet delivered or lost.
  DatagramAddress last_destination;
  std::string unsent_bytes;
  std::string input;
  std::function<void(std::string_view)> on_input;
  std::optional<StreamEnd> end;
  std::uint64_t accept_count = 0;
  bool is_open = false;
  bool is_input_paused = false;
  bool is_blocked = false;
  bool is_writable = false;
};

// A client's endpoint and a node's, whose packets and time the test moves.
struct DatagramPair final : Clock {
  explicit DatagramPair(std::uint64_t seed = 1, bool is_authenticated = false)
      : random(seed),
        client(*this, random, is_authenticated ? &authenticator : nullptr, 1),
        node(*this, random, is_authenticated ? &authenticator : nullptr, 2) {
    node.endpoint.start_listening();
  }

  [[nodiscard]] Instant get_time() const override { return time; }
  [[nodiscard]] Duration get_wall_time() const override { return {}; }

  void start_opening(Duration timeout = std::chrono::seconds(1)) {
    client.stream = client.endpoint.open_stream(node.address, NodeId{1}, ConnectionId{1}, timeout);
    client.finish_iteration();
  }
  DatagramSide& get_other(const DatagramSide& side) { return &side == &client ? node : client; }
  // Delivers the packets of sender as one iteration of the other side. Returns their number.
  std::size_t deliver_packets(DatagramSide& sender) {
    std::deque<std::string> packets = std::exchange(sender.packets, {});
    for (std::string& packet : packets) {
      get_other(sender).endpoint.handle_packet(sender.address, packet);
    }
    get_other(sender).finish_iteration();
    return packets.size();
  }
  void advance_time(Duration duration) {
    time += duration;
    client.finish_iteration();
    node.finish_iteration();
  }
  // Without loss, and with a round trip of step. Returns the number of packets.
  std::size_t run_for(Duration duration, Duration step = std::chrono::milliseconds(1)) {
    std::size_t packet_count = 0;
    for (const Instant end = time + duration; time < end;) {
      advance_time(step);
      packet_count += deliver_packets(client);
      packet_count += deliver_packets(node);
    }
    return packet_count;
  }

  Instant time{std::chrono::hours(1)};
  Random random;
  CheckedAuthenticator authenticator{random};
  DatagramSide client;
  DatagramSide node;
};

}  // namespace tandemkv::simulator
