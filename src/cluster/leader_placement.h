#pragma once

// H7: which replica of a shard should lead it.

#include <cstdint>
#include <span>
#include <vector>

#include "cluster/cluster_map.h"

namespace tandemkv {

// A shard counts as at least this many requests per second. Below it, a move would free about 1% of
// an event loop, and shards are spread by their count.
inline constexpr std::uint64_t min_shard_load = 1000;

// Returns, for each shard, the number of earlier shards with the same preferred leader.
std::vector<std::uint32_t> number_shards_by_leader(const Placement& placement);
// Returns members in the order in which they lead. The preferred leader stays first. Consecutive
// shard numbers get different successors, which spreads the shards of failed nodes evenly.
std::vector<NodeId> order_successors(std::vector<NodeId> members, std::uint32_t shard_number);

struct LeaderCandidate {
  NodeId node = NodeId::None;
  std::uint64_t priority = 0;  // Its index in the order of succession.
  // Of the shards that the node leads: the requests per second, and the sum of their loads.
  std::uint64_t request_rate = 0;
  std::uint64_t load = 0;
  bool has_headroom = true;  // Neither its event loop nor its link is saturated.
};

struct LeaderChoice {
  NodeId node = NodeId::None;  // None if the leader stays.
  bool is_shedding = false;  // The leader's load causes the move, and not the order of succession.
};

// followers are the healthy ones. request_rate is that of the shard.
LeaderChoice choose_leader(const LeaderCandidate& leader,
                           std::span<const LeaderCandidate> followers, std::uint64_t request_rate);

}  // namespace tandemkv
