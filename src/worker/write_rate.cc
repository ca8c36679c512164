#include "worker/write_rate.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

std::size_t count_leader_nodes(const ReplicaSet& replicas) {
  absl::flat_hash_set<NodeId> nodes;
  for (const Replica* replica : replicas.get_replicas()) {
    nodes.insert(replica->get_raft_state().get_leader_node());
  }
  nodes.erase(NodeId::None);
  return std::max<std::size_t>(nodes.size(), 1);
}

// The highest rate that the followers of a majority can take. A slower minority falls behind, and
// catches up later.
std::uint64_t get_quorum_rate(const View& view, PeerChannel& peers) {
  absl::InlinedVector<std::uint64_t, 8> rates;
  for (const Member& member : view.members) {
    if (const PeerState& peer = peers.get_peer(member.node); member.is_voter && peer.is_alive) {
      rates.push_back(&peer == &peers.get_own_state() ? unlimited_write_rate : peer.write_rate);
    }
  }
  std::ranges::sort(rates, std::greater());
  const std::size_t index = view.get_voter_count() / 2;
  return index < rates.size() ? rates[index] : unlimited_write_rate;
}

}  // namespace

void distribute_write_rate(const CheckpointPacer& pacer, const ReplicaSet& replicas,
                           PeerChannel& peers, CheckpointSignals& signals) {
  std::uint64_t own_rate = pacer.get_write_rate(ReplicaRole::Leader);
  std::uint64_t follower_rate = unlimited_write_rate;
  if (own_rate != unlimited_write_rate) {
    const std::size_t leader_count = count_leader_nodes(replicas);
    own_rate /= leader_count;
    follower_rate = pacer.get_write_rate(ReplicaRole::Follower) / leader_count;
  }
  peers.set_write_rate(follower_rate);
  if (!peers.take_write_rate_notice() &&
      std::min(own_rate, signals.get_write_rate()) == unlimited_write_rate) {
    return;
  }
  std::uint64_t lowest_rate = unlimited_write_rate;
  std::vector<ShardId> limited_shards;
  for (const Replica* replica : replicas.get_replicas()) {
    if (replica->get_leader() == nullptr) {
      continue;
    }
    const std::uint64_t rate =
        std::min(own_rate, get_quorum_rate(replica->get_raft_state().get_last_view(), peers));
    if (rate != unlimited_write_rate) {
      COVER_BRANCH("B8_write_rate_limited");
      lowest_rate = std::min(lowest_rate, rate);
      limited_shards.push_back(replica->get_shard());
    }
  }
  signals.set_write_rate(lowest_rate, std::move(limited_shards));
}

}  // namespace tandemkv
