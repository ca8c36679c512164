#include "cluster/leader_placement.h"

#include <algorithm>
#include <map>

namespace tandemkv {
namespace {

// In percent of the mean load. The gap between them keeps noise from moving a shard back and forth.
constexpr std::uint64_t max_accepted_load_percent = 110;
constexpr std::uint64_t max_kept_load_percent = 120;

}  // namespace

std::vector<std::uint32_t> number_shards_by_leader(const Placement& placement) {
  std::map<NodeId, std::uint32_t> shard_counts;
  std::vector<std::uint32_t> numbers;
  for (const std::vector<NodeId>& members : placement) {
    numbers.push_back(shard_counts[members.front()]++);
  }
  return numbers;
}

std::vector<NodeId> order_successors(std::vector<NodeId> members, std::uint32_t shard_number) {
  // The subtraction wraps, so that each preferred leader starts with another node.
  std::ranges::sort(members, {}, [first = to_integer(members.front())](NodeId node) {
    return std::uint64_t{to_integer(node)} - first;
  });
  for (auto next = members.begin() + 1; next != members.end(); ++next) {
    std::rotate(next, next + shard_number % (members.end() - next), members.end());
  }
  return members;
}

LeaderChoice choose_leader(const LeaderCandidate& leader,
                           std::span<const LeaderCandidate> followers, std::uint64_t request_rate) {
  const LeaderCandidate* first = &leader;
  const LeaderCandidate* lightest = &leader;
  std::uint64_t total_load = leader.load;
  std::uint64_t node_count = 1;
  for (const LeaderCandidate& follower : followers) {
    first = follower.priority < first->priority ? &follower : first;
    // Clients withhold requests from a saturated node, so its load seems low.
    if (follower.has_headroom) {
      lightest = follower.load < lightest->load ? &follower : lightest;
      total_load += follower.load;
      ++node_count;
    }
  }
  const auto get_share = [&](std::uint64_t percent) {
    return total_load * percent / 100 / node_count;
  };
  const std::uint64_t shard_load = std::max(request_rate, min_shard_load);
  // An operator may prefer one node for many shards, so only real requests count against it.
  const std::uint64_t new_load =
      first->priority == 0 ? first->request_rate + request_rate : first->load + shard_load;
  if (first != &leader && new_load <= std::max(get_share(max_accepted_load_percent), leader.load)) {
    return {first->node};
  }
  if ((leader.priority == 0 ? leader.request_rate : leader.load) >
          get_share(max_kept_load_percent) &&
      lightest->load + shard_load * 3 / 2 <= leader.load) {
    return {lightest->node, true};
  }
  return {};
}

}  // namespace tandemkv
