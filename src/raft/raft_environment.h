#pragma once

#include <array>

#include "common/config.h"
#include "common/random_source.h"
#include "raft/flush_schedule.h"
#include "raft/peer_channel.h"
#include "wire/cluster_version.h"

namespace tandemkv {

struct RaftCounters {
  std::uint64_t elections = 0;  // Started, after a successful pre-vote or a transfer.
  std::uint64_t won_elections = 0;
  std::uint64_t transfers = 0;  // The elections that a leader has asked for, which lose no write.
  std::uint64_t sent_wal_bytes = 0;  // W1: entries that followers got from the WAL.
  std::uint64_t bad_entries = 0;     // L4: copies that have failed a verification.
  // Entries that a later leader's log has replaced, by their kind.
  std::array<std::uint64_t, 256> truncated_entries{};
};

// The services that are injected into a Raft. They must outlive it.
struct RaftEnvironment {
  NodeId node_id;
  std::size_t replica_count;
  const Settings& settings;
  const Clock& clock;
  RandomSource& random;
  PeerChannel& peers;
  GroupCommit& group_commit;
  FlushSchedule& flush_schedule;
  RaftCounters& counters;
  const ClusterVersion& cluster_version;  // Of the node's current map.

  // J1: whether this node may create the entries and messages that version has added.
  [[nodiscard]] bool has_cluster_version(ClusterVersion version) const {
    return cluster_version >= version;
  }
};

}  // namespace tandemkv
