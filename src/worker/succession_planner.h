#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "worker/cache_warmer.h"

namespace tandemkv {

// H11: from a leader to its followers, with cluster version 5.
struct SuccessionNotice {
  static constexpr MessageType type = MessageType::SuccessionNotice;
  ShardId shard{};
  Term term = Term::None;
  std::vector<NodeId> successors;    // The first goes first. Empty for the order of the placement.
  NodeId substitute = NodeId::None;  // It keeps a cache too.

  bool operator==(const SuccessionNotice&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.successors, self.substitute);
  }
};

// Whether node could take over from replica now. Precondition: replica leads.
bool is_follower_ready(const Replica& replica, NodeId node);

// H11: decides which follower takes over if a leader fails, and keeps that follower's cache warm.
//
// The placement names a successor, which keeps a cache (A1). But that node may be down, faulty or
// just restarted, or may lead the shards of another node that is. The leader then warms a
// substitute. Followers would rank each other differently, and know nothing of each other's caches,
// so the leader announces one order to all of them.
class SuccessionPlanner {
 public:
  SuccessionPlanner(const ShardEnvironment& environment, ReplicaSet& replicas, CacheWarmer& warmer)
      : environment_(environment), replicas_(replicas), warmer_(warmer) {}

  // Call a few times per second while replica leads. request starts the passes of the warmer.
  void prepare_successors(const Replica& replica, const WarmRequest& request);
  void handle_notice(NodeId sender, const SuccessionNotice& notice);

 private:
  // A follower that the leader keeps warm.
  struct CachingFollower {
    NodeId node = NodeId::None;
    Instant pass_time;     // When the last pass ended.
    bool is_warm = false;  // That pass was complete.
  };

  // Of one term.
  struct Plan {
    CachingFollower successor;
    CachingFollower substitute;
    // The follower that should be next, whatever its cache holds, and since when.
    NodeId best_node = NodeId::None;
    Instant best_node_time;
    SuccessionNotice notice;  // The last one that was sent.
    bool has_notice = false;  // One was sent, so the followers may hold an outdated one.
    Instant notice_time;
  };

  struct Follower {
    NodeId node = NodeId::None;
    int fitness_rank = 0;
    std::uint64_t load = 0;
    bool is_warm = false;
    bool is_crowded = false;  // Its node leads much more than those of the other followers.
  };

  // In the order of the placement.
  [[nodiscard]] std::vector<Follower> list_followers(const Replica& replica,
                                                     const Plan& plan) const;
  void choose_substitute(Plan& plan, const std::vector<Follower>& followers) const;
  void announce_order(Plan& plan, std::vector<Follower> followers);
  void warm_follower(const Replica& replica, const WarmRequest& request, CachingFollower& follower);

  const ShardEnvironment& environment_;
  ReplicaSet& replicas_;
  CacheWarmer& warmer_;
  absl::node_hash_map<ShardId, Plan> plans_;
};

}  // namespace tandemkv
