#pragma once

#include <cstddef>
#include <optional>

#include "common/config.h"
#include "tandemkv/status.h"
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
class DiskVoucher {
 public:
  DiskVoucher(const Settings& settings, const Clock& clock, ReplicaSet& replicas)
      : settings_(settings), clock_(clock), replicas_(replicas) {}

  Result<VouchCounts> vouch_for_replicas(const VouchRequest& request);
  void run_timers();

 private:
  void trust_waiting_replicas();

  const Settings& settings_;
  const Clock& clock_;
  ReplicaSet& replicas_;
  std::optional<Instant> first_tick_time_;
};

}  // namespace tandemkv
