#pragma once

#include "cluster/address_book.h"
#include "cluster/cluster_map.h"
#include "net/transport.h"
#include "raft/raft_state.h"
#include "shard/time/cluster_clock.h"
#include "wire/messages.h"

namespace tandemkv {

// Tells clients where the replicas and the leader of a shard are.
class ShardInfoSender {
 public:
  // config, map, shards and addresses refer to the node's current ones.
  ShardInfoSender(Transport& transport, const ClusterConfig& config, const ClusterMap& map,
                  const ShardTable& shards, const AddressBook& addresses,
                  const ClusterClock& cluster_clock)
      : transport_(transport),
        config_(config),
        map_(map),
        shards_(shards),
        addresses_(addresses),
        cluster_clock_(cluster_clock) {}

  // For a shard of which this node has no replica, or which it does not know yet. has_splits adds
  // those of the table.
  void send_placement(ConnectionId connection, ShardId shard, bool has_splits = false) const;
  void send_replica_info(ConnectionId connection, const RaftState& replica, ClientId client_floor,
                         bool has_splits = false, std::uint32_t watcher_count = 0) const;
  [[nodiscard]] StrongOnlyFields get_strong_only_fields() const {
    return {map_.settings.version, config_.strong_only_fields};
  }
  // R13: the version of the settings that each shard must log, or 0 if they protect no field.
  [[nodiscard]] std::uint64_t get_enforced_settings_version() const {
    return map_.cluster_version >= 5 && !config_.strong_only_fields.empty() ? map_.settings.version
                                                                            : 0;
  }
  [[nodiscard]] bool has_unconverted_shard() const { return !map_.unconverted_shards.empty(); }

 private:
  void send_info(ConnectionId connection, ShardInfo info, const std::vector<NodeId>& voters,
                 bool has_splits) const;

  Transport& transport_;
  const ClusterConfig& config_;
  const ClusterMap& map_;
  const ShardTable& shards_;
  const AddressBook& addresses_;
  const ClusterClock& cluster_clock_;
};

}  // namespace tandemkv
