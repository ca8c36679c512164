#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace tandemkv {

// H1: why a node should not lead. It selects among leaders, and no safety rule depends on it.
enum class Fitness : std::uint8_t {
  Fit,
  Unstable,  // It works now, and is in leader backoff after a fault, or has a backlog of
             // handshakes.
  Unreachable,
  SlowWal,
  SlowReads,
  SlowCheckpoint,
  ShortOfCpu,
  NoClockQuorum,
};
inline constexpr std::array fitness_names = {"fit",          "unstable",       "unreachable",
                                             "slow_wal",     "slow_reads",     "slow_checkpoint",
                                             "short_of_cpu", "no_clock_quorum"};

inline constexpr const char* unreachable_node_message =
    "clients cannot reach it, although its peers can";

// A node with a lower rank is the better leader.
constexpr int get_fitness_rank(Fitness fitness) {
  return fitness <= Fitness::Unstable ? static_cast<int>(fitness) : 2;
}

// The node's fault has not ended.
constexpr bool is_faulty(Fitness fitness) { return fitness > Fitness::Unstable; }

// H7: what a node has measured over the last few seconds.
struct NodeLoad {
  // Of the shards that it leads. See LeaderCandidate.
  std::uint64_t request_rate = 0;
  std::uint64_t leader_load = 0;
  // The share of the time in which its event loop had work, and in which it had work but no CPU.
  std::uint32_t busy_percent = 0;
  std::uint32_t cpu_wait_percent = 0;
  std::uint32_t peak_cpu_wait_percent = 0;  // It halves in about a minute.
  std::uint32_t stolen_percent = 0;         // Of its cores' time, by a hypervisor.

  [[nodiscard]] std::uint32_t get_cpu_percent() const {
    return busy_percent - std::min(cpu_wait_percent, busy_percent);
  }
  [[nodiscard]] bool is_saturated() const { return busy_percent >= 95; }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.request_rate, self.leader_load, self.busy_percent, self.peak_cpu_wait_percent,
          self.cpu_wait_percent, self.stolen_percent);
  }
};

}  // namespace tandemkv
