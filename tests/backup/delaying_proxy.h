#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <string>
#include <thread>

#include "net/tcp_streams.h"
#include "runtime/event_loop.h"

namespace tandemkv {

// Forwards loopback connections to target_address, and delays what it forwards in each direction.
// edit_bytes may change that in place.
class DelayingProxy final : private StreamHandler {
 public:
  DelayingProxy(
      std::string target_address, Duration delay,
      std::function<void(std::string&)> edit_bytes = [](std::string&) {})
      : target_address_(std::move(target_address)),
        delay_(delay),
        edit_bytes_(std::move(edit_bytes)),
        port_(*streams_.start_listening("127.0.0.1:0", *this)),
        thread_([this] { loop_.run_until_stopped(); }) {}
  ~DelayingProxy() override { loop_.request_stop(); }

  [[nodiscard]] std::string get_address() const { return fmt::format("127.0.0.1:{}", port_); }

 private:
  void handle_open(ConnectionId connection) override {
    if (!counterparts_.contains(connection)) {
      const ConnectionId target = streams_.open_connection(target_address_, *this);
      counterparts_.insert({{connection, target}, {target, connection}});
    }
  }
  std::size_t handle_input(ConnectionId connection, std::string_view input) override {
    std::this_thread::sleep_for(delay_);
    if (ByteBuffer* output = streams_.get_output(counterparts_.at(connection))) {
      std::string bytes(input);
      edit_bytes_(bytes);
      output->append_bytes(bytes);
    }
    return input.size();
  }
  void handle_close(ConnectionId connection, const Status& /*reason*/) override {
    streams_.close_connection(counterparts_.at(connection));
  }

  const std::string target_address_;
  const Duration delay_;
  const std::function<void(std::string&)> edit_bytes_;
  EventLoop loop_;
  TcpStreams streams_{loop_};
  std::map<ConnectionId, ConnectionId> counterparts_;
  const std::uint16_t port_;
  std::jthread thread_;
};

}  // namespace tandemkv
