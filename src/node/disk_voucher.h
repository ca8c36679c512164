#pragma once

#include <chrono>
#include <cstddef>
#include <map>
#include <optional>
#include <set>

#include "common/config.h"
#include "tandemkv/status.h"
#include "wal/wal.h"
#include "worker/replica_set.h"

namespace tandemkv {

struct VouchRequest {
  std::optional<ShardId> shard;  // Unset: all shards.
  bool is_former_machine_reset = false;
  // The caller has not checked the disk, so the node skips what it knows to be old or removed.
  bool is_unchecked = false;
  // Their latest logs name other voters. The map does not show that if a shard is moving back.
  std::set<ShardId> moved_shards;
};

struct VouchCounts {
  std::size_t vouched_count = 0;
  std::size_t excluded_count = 0;
  std::size_t moved_count = 0;  // V8: their shards have moved to other nodes.
};

// V7. After a reboot a replica cannot tell whether its disk is an old copy. If too few other voters
// can, only an operator's word verifies it: a command, or the setting trust_disks_after_reboot.
//
// V10. The node may have been verified on another machine, which no identity tells from this one.
// With the voters that are down, that machine would be a second verified majority. So a vouch takes
// effect only once this process has run for longer than the marker there can last.
//
// V8. A vouch accepts the loss of what this node has stored, not of what the later replicas of a
// moved shard have. So it covers only the replicas that the latest cluster map lists.
class DiskVoucher {
 public:
  static constexpr std::chrono::seconds min_run_time = marker_lifetime + marker_lifetime / 4;

  DiskVoucher(NodeId node_id, const Settings& settings, const Clock& clock, ReplicaSet& replicas)
      : settings_(settings),
        clock_(clock),
        replicas_(replicas),
        start_time_(clock.get_time()),
        node_id_(node_id) {}

  // Returns Unavailable if the vouch waits for min_run_time. A vouch that only waits for the other
  // nodes' maps succeeds, and takes effect once they have had the time to answer.
  Result<VouchCounts> vouch_for_replicas(const VouchRequest& request);
  [[nodiscard]] bool is_vouch_pending(ShardId shard) const {
    return pending_vouches_.contains(shard);
  }
  void run_timers();

 private:
  struct PendingVouch {
    Trust trust = Trust::Unverified;  // The replica's, at the command.
    bool is_former_machine_reset = false;
  };

  [[nodiscard]] Duration get_remaining_wait() const {
    return start_time_ + min_run_time - clock_.get_time();
  }
  [[nodiscard]] bool is_refused_by_map(Replica& replica) const;
  [[nodiscard]] bool is_listed_in_map(const Replica& replica) const;
  void verify_replica(Replica& replica);
  void revoke_unlisted_vouches();
  void apply_pending_vouches();
  void trust_waiting_replicas();

  const Settings& settings_;
  const Clock& clock_;
  ReplicaSet& replicas_;
  const Instant start_time_;
  std::optional<Instant> first_tick_time_;
  std::map<ShardId, PendingVouch> pending_vouches_;
  std::set<ShardId> vouched_shards_;  // In this process, while the map listed their replicas.
  const NodeId node_id_;
};

}  // namespace tandemkv
