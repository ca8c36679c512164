// Seeded fuzzers of a pair of datagram endpoints. TANDEMKV_SEED_COUNT raises the number of seeds.

#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <vector>

#include "tests/simulator/datagram_pair.h"

namespace tandemkv::simulator {
namespace {

using namespace std::chrono_literals;

std::uint64_t get_fuzz_seed_count() {
  const char* const count = std::getenv("TANDEMKV_SEED_COUNT");
  return count != nullptr ? std::stoull(count) : 200;
}

// Writes in both directions through a hostile network, which then heals.
class DatagramFuzzer {
 public:
  DatagramFuzzer(std::uint64_t seed, bool is_authenticated, bool changes_packets)
      : pair_(seed, is_authenticated),
        loss_probability_(random_.draw_item({0.0, 0.05, 0.3})),
        change_probability_(changes_packets ? random_.draw_item({0.02, 0.3}) : 0),
        max_write_bytes_(random_.draw_item({100, 3000, 100000})) {
    pair_.node.on_input = [this](std::string_view /*bytes*/) {
      if (is_writing_ && random_.draw_boolean(0.7)) {
        write_bytes(pair_.node);
      }
    };
    pair_.start_opening(1h);
    write_bytes(pair_.client);
  }

  void run_faults() {
    for (int step = 0; step < 400; ++step) {
      DatagramSide& side = random_.draw_boolean(0.5) ? pair_.client : pair_.node;
      const std::size_t action = random_.draw_index(20);
      if (action < 2 && (&side == &pair_.client || action == 0)) {
        write_bytes(side);
      } else if (action == 2) {
        side.set_input_paused(!side.is_input_paused && random_.draw_boolean(0.3));
      } else if (action < 6) {
        pair_.time += random_.draw_duration(10us, 60ms);
      } else {
        deliver_some_packets(side);
      }
      side.finish_iteration();
    }
  }
  // Nothing more is written, so no later packet hides a stall.
  void heal_network() {
    is_writing_ = false;
    pair_.client.set_input_paused(false);
    pair_.node.set_input_paused(false);
    pair_.run_for(5s, 5ms);
  }

  DatagramPair& get_pair() { return pair_; }
  const std::string& get_output(const DatagramSide& side) { return outputs_[&side]; }

 private:
  void write_bytes(DatagramSide& side) {
    std::string& output = outputs_[&side];
    const std::size_t start = output.size();
    for (auto count = random_.draw_duration(1us, Duration(max_write_bytes_)).count();
         count > 0 && side.unsent_bytes.size() < 100000; --count) {
      output += static_cast<char>(output.size() * 2654435761 >> 16);
    }
    side.unsent_bytes.append(output, start);
  }

  void deliver_some_packets(DatagramSide& sender) {
    std::vector<std::string>& history = histories_[&sender];
    for (std::size_t count = random_.draw_index(sender.packets.size() + 1) + 1;
         count > 0 && !sender.packets.empty(); --count) {
      const std::size_t index =
          random_.draw_boolean(loss_probability_) ? random_.draw_index(sender.packets.size()) : 0;
      history.push_back(std::move(sender.packets[index]));
      sender.packets.erase(sender.packets.begin() + static_cast<std::ptrdiff_t>(index));
      if (!random_.draw_boolean(loss_probability_)) {
        deliver_packet(sender, history.back());
      }
      if (random_.draw_boolean(loss_probability_)) {
        deliver_packet(sender, history[random_.draw_index(history.size())]);
      }
    }
  }

  void deliver_packet(DatagramSide& sender, std::string packet) {
    while (random_.draw_boolean(change_probability_) && !packet.empty()) {
      if (random_.draw_boolean(0.2)) {
        packet.resize(random_.draw_index(max_packet_bytes + 10));
      } else {
        // Mostly in the headers.
        packet[random_.draw_index(std::min<std::size_t>(packet.size(), 70))] =
            static_cast<char>(random_.draw_item<std::uint64_t>({0, 255, random_.draw_bits()}));
      }
    }
    pair_.get_other(sender).endpoint.handle_packet(sender.address, packet);
  }

  DatagramPair pair_;
  Random& random_ = pair_.random;
  const double loss_probability_;
  const double change_probability_;
  const int max_write_bytes_;
  bool is_writing_ = true;
  std::map<const DatagramSide*, std::string> outputs_;
  std::map<const DatagramSide*, std::vector<std::string>> histories_;
};

TEST(DatagramFuzzScenario, DeliversEveryByteOnceUnderLossDuplicationAndReordering) {
  for (std::uint64_t seed = 1; seed <= get_fuzz_seed_count(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    DatagramFuzzer fuzzer(seed, /*is_authenticated=*/seed % 2 == 0, /*changes_packets=*/false);
    DatagramPair& pair = fuzzer.get_pair();
    fuzzer.run_faults();
    fuzzer.heal_network();
    ASSERT_TRUE(pair.client.is_open && pair.node.is_open);
    ASSERT_TRUE(pair.node.input == fuzzer.get_output(pair.client));
    ASSERT_TRUE(pair.client.input == fuzzer.get_output(pair.node));
    ASSERT_EQ(pair.run_for(3s, 5ms), 0);
  }
}

TEST(DatagramFuzzScenario, DeliversOnlyPrefixWhenAuthenticatedPacketsChange) {
  std::size_t byte_count = 0;
  for (std::uint64_t seed = 1; seed <= get_fuzz_seed_count(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    DatagramFuzzer fuzzer(seed, /*is_authenticated=*/true, /*changes_packets=*/true);
    DatagramPair& pair = fuzzer.get_pair();
    fuzzer.run_faults();
    fuzzer.heal_network();
    ASSERT_TRUE(fuzzer.get_output(pair.client).starts_with(pair.node.input));
    ASSERT_TRUE(fuzzer.get_output(pair.node).starts_with(pair.client.input));
    byte_count += pair.node.input.size();
  }
  EXPECT_GT(byte_count, 0);
}

// Without a cipher any header reaches the stream, as from a client that ignores the protocol.
TEST(DatagramFuzzScenario, FreesAllStreamsAfterArbitraryHeaders) {
  for (std::uint64_t seed = 1; seed <= get_fuzz_seed_count(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    DatagramFuzzer fuzzer(seed, /*is_authenticated=*/false, /*changes_packets=*/true);
    DatagramPair& pair = fuzzer.get_pair();
    fuzzer.run_faults();
    for (const Instant end = pair.time + DatagramEndpoint::idle_timeout + 1min; pair.time < end;
         pair.node.packets.clear()) {
      pair.time += 1s;
      pair.node.finish_iteration();
    }
    ASSERT_EQ(pair.node.endpoint.get_counters().stream_count, 0);
  }
}

}  // namespace
}  // namespace tandemkv::simulator
