// Measures the network's round trip beside a benchmark: a TCP echo server, and an open-loop probe.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <random>
#include <stdexcept>

#include "bench/histogram.h"
#include "net/tcp_streams.h"

namespace tandemkv::bench {
namespace {

constexpr std::size_t message_bytes = 128;  // Starts with the time at which it was sent.
constexpr Duration reply_timeout = std::chrono::seconds(2);

class EchoServer final : public StreamHandler {
 public:
  explicit EchoServer(TcpStreams& streams) : streams_(streams) {}

  void handle_open(ConnectionId connection) override { streams_.admit_to_reserve(connection); }
  std::size_t handle_input(ConnectionId connection, std::string_view input) override {
    streams_.get_output(connection)->append_bytes(input);
    return input.size();
  }
  void handle_close(ConnectionId /*connection*/, const Status& /*reason*/) override {}

 private:
  TcpStreams& streams_;
};

class EchoProbe final : public StreamHandler {
 public:
  EchoProbe(EventLoop& loop, TcpStreams& streams, const std::vector<std::string>& addresses)
      : loop_(loop), streams_(streams) {
    for (const std::string& address : addresses) {
      connections_.push_back(streams_.open_connection(address, *this));
    }
    while (open_count_ < connections_.size()) {
      loop_.run_iteration();
    }
  }

  // A message without a reply counts as reply_timeout.
  FineHistogram measure_round_trips(double rate, Duration duration) {
    std::mt19937_64 random(std::random_device{}());
    std::exponential_distribution<double> gap_us(rate / 1e6);
    const Instant end_time = loop_.get_time() + duration;
    std::uint64_t sent_count = 0;
    for (Instant time = loop_.get_time(); time < end_time; ++sent_count) {
      while (loop_.get_time() < time) {
        loop_.run_iteration(time - loop_.get_time());
      }
      send_message(connections_[sent_count % connections_.size()]);
      time += Duration(static_cast<Duration::rep>(gap_us(random)));
    }
    while (round_trips_us_.get_count() < sent_count) {
      if (loop_.get_time() < end_time + reply_timeout) {
        loop_.run_iteration(end_time + reply_timeout - loop_.get_time());
      } else {
        round_trips_us_.add_value(reply_timeout.count());
      }
    }
    return round_trips_us_;
  }

 private:
  void send_message(ConnectionId connection) {
    std::string message(message_bytes, '\0');
    const Instant now = loop_.get_time();
    std::memcpy(message.data(), &now, sizeof now);
    if (ByteBuffer* output = streams_.get_output(connection)) {
      output->append_bytes(message);
    }
  }

  void handle_open(ConnectionId /*connection*/) override { ++open_count_; }
  std::size_t handle_input(ConnectionId /*connection*/, std::string_view input) override {
    std::size_t offset = 0;
    for (; offset + message_bytes <= input.size(); offset += message_bytes) {
      Duration::rep send_time_us = 0;
      std::memcpy(&send_time_us, input.data() + offset, sizeof send_time_us);
      round_trips_us_.add_value(loop_.get_time().time_since_epoch().count() - send_time_us);
    }
    return offset;
  }
  void handle_close(ConnectionId /*connection*/, const Status& reason) override {
    throw std::runtime_error("the connection to an echo server failed: " + reason.message);
  }

  EventLoop& loop_;
  TcpStreams& streams_;
  std::vector<ConnectionId> connections_;
  std::size_t open_count_ = 0;
  FineHistogram round_trips_us_;
};

int run_command(int argument_count, char** arguments) {
  CLI::App app("A TCP echo server, and a probe that prints its round trips in microseconds");
  app.require_subcommand(1);
  std::string listen_address;
  CLI::App* const serve = app.add_subcommand("serve", "Echoes all input, without TLS");
  serve->add_option("address", listen_address, "HOST:PORT to listen on")->required();
  std::vector<std::string> addresses;
  double rate = 500;
  int duration_seconds = 10;
  CLI::App* const probe = app.add_subcommand("probe", "Sends to the servers in turn");
  probe->add_option("addresses", addresses, "HOST:PORT of each echo server")->required();
  probe->add_option("--rate", rate, "Messages per second")->check(CLI::Range(1.0, 100000.0));
  probe->add_option("--duration", duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);

  EventLoop loop;
  TcpStreams streams(loop, {.is_network_trusted = true});
  if (*serve) {
    EchoServer server(streams);
    if (const auto port = streams.start_listening(listen_address, server); !port.is_ok()) {
      throw std::runtime_error(port.get_status().message);
    }
    loop.run_until_stopped();
    return 0;
  }
  const FineHistogram round_trips =
      EchoProbe(loop, streams, addresses)
          .measure_round_trips(rate, std::chrono::seconds(duration_seconds));
  fmt::print("{}\n", nlohmann::json{{"count", round_trips.get_count()},
                                    {"p50_us", round_trips.get_percentile(50)},
                                    {"p80_us", round_trips.get_percentile(80)},
                                    {"p99_us", round_trips.get_percentile(99)},
                                    {"max_us", round_trips.get_max()}}
                         .dump());
  return 0;
}

}  // namespace
}  // namespace tandemkv::bench

int main(int argument_count, char** arguments) try {
  return tandemkv::bench::run_command(argument_count, arguments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 2;
}
