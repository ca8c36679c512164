#pragma once

#include <chrono>
#include <cstddef>
#include <map>
#include <optional>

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
};

struct VouchCounts {
  std::size_t vouched_count = 0;
  std::size_t excluded_count = 0;
};

// V7. After a reboot a replica cannot tell whether its disk is an old copy. If too few other voters
// can, only an operator's word verifies it: a command, or the setting trust_disks_after_reboot.
//
// V10. The node may have been verified on another machine, which no identity tells from this one.
// With the voters that are down, that machine would be a second verified majority. So a vouch takes
// effect only once this process has run for longer than the marker there can last.
class DiskVoucher {
 public:
  static constexpr std::chrono::seconds min_run_time = marker_lifetime + marker_lifetime / 4;

  DiskVoucher(const Settings& settings, const Clock& clock, ReplicaSet& replicas)
      : settings_(settings), clock_(clock), replicas_(replicas), start_time_(clock.get_time()) {}

  // Returns Unavailable if the vouch takes effect later.
  Result<VouchCounts> vouch_for_replicas(const VouchRequest& request);
  [[nodiscard]] bool is_vouch_pending(ShardId shard) const {
    return pending_vouches_.contains(shard);
  }
  void run_timers();

 private:
  [[nodiscard]] Duration get_remaining_wait() const {
    return start_time_ + min_run_time - clock_.get_time();
  }
  void apply_pending_vouches();
  void trust_waiting_replicas();

  const Settings& settings_;
  const Clock& clock_;
  ReplicaSet& replicas_;
  const Instant start_time_;
  std::optional<Instant> first_tick_time_;
  std::map<ShardId, Trust> pending_vouches_;  // With the replica's trust at the command.
};

}  // namespace tandemkv
