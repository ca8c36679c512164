#pragma once

#include <array>
#include <cstdint>

namespace tandemkv {

// H1: why a node should not lead. It selects among leaders, and no safety rule depends on it.
enum class Fitness : std::uint8_t {
  Fit,
  Unstable,  // It works now, and is in probation after a fault.
  Unreachable,
  SlowWal,
  SlowReads,
  SlowCheckpoint,
};
inline constexpr std::array fitness_names = {"fit",      "unstable",   "unreachable",
                                             "slow_wal", "slow_reads", "slow_checkpoint"};

inline constexpr const char* unreachable_node_message =
    "clients cannot reach it, although its peers can";

// A node with a lower rank is the better leader.
constexpr int get_fitness_rank(Fitness fitness) {
  return fitness <= Fitness::Unstable ? static_cast<int>(fitness) : 2;
}

// The node's fault has not ended.
constexpr bool is_faulty(Fitness fitness) { return fitness > Fitness::Unstable; }

}  // namespace tandemkv
