#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "cluster/cluster_map.h"
#include "shard/replica.h"

namespace tandemkv {

// The replicas of one node: their creation, their timers, and the trimming of their logs and
// caches.
class ReplicaSet {
 public:
  // map refers to the node's current cluster map, which is still the initial one. shards is the
  // table of environment.
  ReplicaSet(const ShardEnvironment& environment, const ClusterMap& map, ShardTable& shards);

  // Sorted by shard. A replica is never removed; it may become inactive.
  [[nodiscard]] const std::vector<Replica*>& get_replicas() const { return replicas_; }
  // Returns null if the node has no replica of shard, or there is no such shard.
  [[nodiscard]] Replica* find_replica(ShardId shard) const {
    return to_integer(shard) < by_shard_.size() ? by_shard_[to_integer(shard)].get() : nullptr;
  }
  // Creates an empty replica if there is none. Precondition: the shard exists.
  Replica& open_replica(ShardId shard);

  // SP5. The table gets a split only once NodeMetadata has it, so recovery knows every shard.
  // These are the longest list so far, which the next NodeMetadata stores.
  [[nodiscard]] const std::vector<KeyHash>& get_known_splits() const { return known_splits_; }
  void add_known_splits(const std::vector<KeyHash>& split_hashes);
  void add_stored_splits(const std::vector<KeyHash>& split_hashes);
  // The store writes a child's first metadata between these two, and no message may open its
  // replica. The first returns false, with no effect, if the replica exists.
  bool begin_creation(ShardId shard);
  Replica& finish_creation(ShardId shard);
  [[nodiscard]] bool may_open_replica(ShardId shard) const {
    return find_replica(shard) != nullptr ||
           (shards_.has_shard(shard) && !is_awaiting_parent(shard));
  }

  // A node has too many replicas for the CPU cache. This overlaps the misses for all of shards.
  void prefetch_replicas(std::span<const ShardId> shards) const;

  [[nodiscard]] const ShardTable& get_shard_table() const { return shards_; }
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  // Call after the map has changed.
  void follow_placement();
  // V8: call when other nodes have had the time to report a later map.
  void confirm_map();
  [[nodiscard]] bool is_map_confirmed() const { return is_map_confirmed_; }
  [[nodiscard]] bool has_suspended_replica() const;
  void send_shard_info(ConnectionId connection, ShardId shard, bool has_splits = false,
                       std::uint32_t watcher_count = 0) const;
  // H8, also for the child that this node is about to create. Returns ShardInfo::watcher_count.
  std::uint32_t watch_leader(ConnectionId connection, ShardId shard);
  // SP8: the ids below it exist, or are about to.
  [[nodiscard]] std::uint32_t count_known_shard_ids() const {
    return to_integer(shards_.get_metadata_shard()) + 1 +
           static_cast<std::uint32_t>(std::max(
               known_splits_.size(), map_.split_hashes.size() + (map_.split.is_set() ? 1 : 0)));
  }
  // See CommitNotices::Sender.
  [[nodiscard]] bool send_commit_notice(ConnectionId connection, const CommitNotice& write) const;
  [[nodiscard]] const Placement& get_initial_placement() const { return initial_placement_; }

  // A tick runs the timers of a few replicas per call, so that requests pass in between.
  void start_timers();
  // Returns true if more remain.
  bool run_timers();

  [[nodiscard]] std::size_t get_log_bytes() const { return log_bytes_; }
  // Trims committed entries until the logs fit into retained_log_bytes.
  void trim_logs();
  // V11: fails if the store is older than the WAL. Call after the WAL has been read.
  Status check_store_generations();
  // W6: deletes what the transfers of an earlier process have left. Call after the recovery.
  void delete_partial_snapshots();
  // Evicts about record_count records if the cache is over its limit. Returns true if more remain.
  bool evict_records(std::size_t record_count);

 private:
  // True if the node's replica of an ancestor of shard has yet to create the one of shard.
  // Precondition: there is none.
  [[nodiscard]] bool is_awaiting_parent(ShardId shard) const;
  void apply_placement(Replica& replica);

  const ShardEnvironment& environment_;
  const ClusterMap& map_;
  ShardTable& shards_;
  std::vector<KeyHash> known_splits_;
  std::set<ShardId> unfinished_children_;
  // They have asked for the leader of a child of which this node had no replica.
  std::map<ConnectionId, ShardId> child_watchers_;
  std::size_t log_bytes_ = 0;
  const Placement initial_placement_;
  // From the initial placement, so that the move of one shard changes no other's successor.
  const std::vector<std::uint32_t> shard_numbers_;
  std::vector<std::unique_ptr<Replica>> by_shard_;
  std::vector<Replica*> replicas_;
  bool is_map_confirmed_ = false;
  bool was_metadata_member_ = false;  // In any map that this process has followed.
  std::size_t eviction_cursor_ = 0;
  bool has_follower_progress_ = false;  // In this round of the eviction cursor.
  bool are_leaders_spared_ = false;
  std::uint64_t tick_count_ = 0;
  Instant timer_slice_time_;
  std::vector<Replica*> due_replicas_;  // Their timers have yet to run, the last one's first.
};

}  // namespace tandemkv
