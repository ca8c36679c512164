#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <string>
#include <vector>

#include "net/tcp_transport.h"

namespace tandemkv {

struct RecordingHandler : TransportHandler {
  void handle_open(ConnectionId connection) override {
    opened.push_back(connection);
    if (on_open) {
      on_open(connection);
    }
  }
  void handle_frame(ConnectionId connection, std::string_view payload) override {
    frames.emplace_back(payload);
    if (on_frame) {
      on_frame(connection, payload);
    }
  }
  void finish_client_frames() override {
    if (on_finish) {
      on_finish();
    }
  }
  void handle_close(ConnectionId, const Status& reason) override {
    close_reasons.push_back(reason);
  }

  std::function<void(ConnectionId)> on_open;
  std::function<void(ConnectionId, std::string_view)> on_frame;
  std::function<void()> on_finish;
  std::vector<ConnectionId> opened;
  std::vector<std::string> frames;
  std::vector<Status> close_reasons;
};

inline std::string make_frame(std::string_view payload) {
  const auto size = static_cast<std::uint32_t>(payload.size());
  return std::string(reinterpret_cast<const char*>(&size), sizeof size).append(payload);
}

inline void send_payload(Transport& transport, ConnectionId connection, std::string_view payload) {
  transport.get_output(connection)->append_bytes(make_frame(payload));
}

// Returns false if condition is still false after 30 s.
inline bool run_until(EventLoop& loop, const std::function<bool()>& condition) {
  const Instant deadline = loop.get_time() + std::chrono::seconds(30);
  while (!condition() && loop.get_time() < deadline) {
    loop.run_iteration(std::chrono::milliseconds(10));
  }
  return condition();
}

inline void run_for(EventLoop& loop, Duration duration) {
  loop.update_time();
  run_until(loop, [&, end = loop.get_time() + duration] { return loop.get_time() >= end; });
}

// A listening transport and a connecting one, on one loop.
struct TransportPair {
  explicit TransportPair(const Security& server_security = {}, const Security& client_security = {})
      : server(loop, server_security),
        client(loop, client_security),
        port(*server.start_listening("127.0.0.1:0", server_handler)) {}

  ConnectionId open_connection(const std::string& host = "127.0.0.1") {
    return client.open_connection(host + ":" + std::to_string(port), client_handler);
  }
  // The server accepts large frames and answers each with its payload.
  void enable_echo() {
    server_handler.on_open = [this](ConnectionId connection) {
      server.set_frame_limit(connection, max_client_frame_bytes);
    };
    server_handler.on_frame = [this](ConnectionId connection, std::string_view payload) {
      send_payload(server, connection, payload);
    };
  }

  EventLoop loop;
  RecordingHandler server_handler;
  RecordingHandler client_handler;
  TcpTransport server;
  TcpTransport client;
  std::uint16_t port;
};

}  // namespace tandemkv
