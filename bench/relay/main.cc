// Forwards loopback TCP connections with a fixed delay in each direction, for kernels without
// netem. It has no flow control, so it suits only loads that the targets sustain.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <list>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "net/tcp_streams.h"

namespace tandemkv {
namespace {

// Connects each inbound connection to one target port.
class DelayingRelay final : public StreamHandler {
 public:
  DelayingRelay(EventLoop& loop, TcpStreams& streams, std::string target_address, Duration delay)
      : loop_(loop), streams_(streams), target_address_(std::move(target_address)), delay_(delay) {}

  void handle_open(ConnectionId connection) override {
    if (!destinations_.contains(connection)) {
      const ConnectionId outbound = streams_.open_connection(target_address_, *this);
      destinations_[connection] = outbound;
      destinations_[outbound] = connection;
    }
  }

  std::size_t handle_input(ConnectionId connection, std::string_view input) override {
    segments_.push_back({loop_.get_time() + delay_, connection, std::string(input)});
    return input.size();
  }

  void handle_close(ConnectionId connection, const Status& /*reason*/) override {
    handle_input(connection, {});
  }

  void forward_due_segments() {
    for (; !segments_.empty() && segments_.front().due_time <= loop_.get_time();
         segments_.pop_front()) {
      const Segment& segment = segments_.front();
      const auto route = destinations_.find(segment.source);
      if (route == destinations_.end()) {
        continue;
      }
      const ConnectionId destination = route->second;
      if (segment.bytes.empty()) {
        streams_.close_after_flush(destination);
        destinations_.erase(destination);
        destinations_.erase(segment.source);
      } else if (ByteBuffer* output = streams_.get_output(destination)) {
        output->append_bytes(segment.bytes);
      }
    }
  }

 private:
  struct Segment {
    Instant due_time;
    ConnectionId source;
    std::string bytes;  // Empty: source is closed.
  };

  EventLoop& loop_;
  TcpStreams& streams_;
  const std::string target_address_;
  const Duration delay_;
  std::map<ConnectionId, ConnectionId> destinations_;
  std::deque<Segment> segments_;  // In ascending order of due_time.
};

std::string format_loopback_address(int port) { return fmt::format("127.0.0.1:{}", port); }

int run_relay(int argument_count, char** arguments) {
  std::uint32_t round_trip_us = 0;
  std::vector<std::uint16_t> ports;
  std::uint16_t target_offset = 0;
  CLI::App program("Forwards loopback TCP connections with a delay. It occupies one core.");
  program.add_option("--round-trip-us", round_trip_us, "Half of it is added in each direction")
      ->required();
  program.add_option("--ports", ports, "To listen on")->required();
  program.add_option("--target-offset", target_offset, "From each port to its target")->required();
  CLI11_PARSE(program, argument_count, arguments);

  EventLoop loop;
  TcpStreams streams(loop);
  std::list<DelayingRelay> relays;
  for (const std::uint16_t port : ports) {
    DelayingRelay& relay = relays.emplace_back(
        loop, streams, format_loopback_address(port + target_offset), Duration(round_trip_us / 2));
    if (const auto result = streams.start_listening(format_loopback_address(port), relay);
        !result.is_ok()) {
      fmt::print(stderr, "error: {}\n", result.get_status().message);
      return 2;
    }
  }
  // The loop never sleeps, since each wake-up would add tens of microseconds to the delay.
  loop.add_work_hook([&] {
    std::for_each(relays.begin(), relays.end(), std::mem_fn(&DelayingRelay::forward_due_segments));
    return Instant();
  });
  loop.run_until_stopped();
  return 0;
}

}  // namespace
}  // namespace tandemkv

int main(int argument_count, char** arguments) {
  try {
    return tandemkv::run_relay(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 2;
  }
}
