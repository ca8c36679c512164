#include "worker/replica_set.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "client/client_core.h"
#include "cluster/leader_placement.h"
#include "common/check.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// Logs with a lower value lose their retained entries first.
int get_retention_priority(const Replica& replica) {
  // A member that falls behind may be the only one that can replay these requests, and no damaged
  // leader can send it a snapshot (D7).
  if (replica.get_integrity().get_condition() == CellCondition::Unreadable &&
      !replica.get_state().get_committed().get_unreplayed().is_empty()) {
    return 3;
  }
  ShardLeader* const leader = replica.get_leader();
  if (leader == nullptr) {
    return 0;
  }
  return leader->get_snapshot_transfers().is_empty() ? 1 : 2;
}

}  // namespace

ReplicaSet::ReplicaSet(const ShardEnvironment& environment, const ClusterMap& map,
                       ShardTable& shards)
    : environment_(environment),
      map_(map),
      shards_(shards),
      initial_placement_(map_.placement),
      shard_numbers_(number_shards_by_leader(initial_placement_)),
      by_shard_(initial_placement_.size()) {}

Replica& ReplicaSet::open_replica(ShardId shard) {
  std::unique_ptr<Replica>& replica = by_shard_.at(to_integer(shard));
  if (!replica) {
    // A child's log does not start empty, so its empty replicas must never elect one another.
    replica = std::make_unique<Replica>(environment_, shard,
                                        to_integer(shard) < initial_placement_.size()
                                            ? initial_placement_[to_integer(shard)]
                                            : std::vector<NodeId>(),
                                        log_bytes_);
    apply_placement(*replica);
    const auto next =
        absl::c_find_if(replicas_, [&](Replica* other) { return other->get_shard() > shard; });
    replicas_.insert(next, replica.get());
  }
  return *replica;
}

void ReplicaSet::add_known_splits(const std::vector<KeyHash>& split_hashes) {
  if (split_hashes.size() > known_splits_.size()) {
    known_splits_ = split_hashes;
    environment_.client.add_splits(split_hashes, map_.placement);
  }
}

void ReplicaSet::add_stored_splits(const std::vector<KeyHash>& split_hashes) {
  add_known_splits(split_hashes);
  for (std::size_t index = shards_.get_split_hashes().size(); index < split_hashes.size();
       ++index) {
    const std::optional<ShardId> child = shards_.add_split(split_hashes[index]);
    CHECK_INVARIANT(child.has_value(), "a shard starts at split_hash={}", split_hashes[index]);
  }
  by_shard_.resize(shards_.get_id_count());
}

bool ReplicaSet::begin_creation(ShardId shard) {
  return find_replica(shard) == nullptr && unfinished_children_.insert(shard).second;
}

Replica& ReplicaSet::finish_creation(ShardId shard) {
  unfinished_children_.erase(shard);
  Replica& replica = open_replica(shard);
  // Z3: the parent's streams resume at the child's first entry.
  constexpr std::uint32_t retention_ms = 15000;
  replica.handle_message(environment_.node_id, RetentionNotice{shard, retention_ms});
  for (const auto& [connection, watched_shard] : std::exchange(child_watchers_, {})) {
    if (watched_shard == shard) {
      replica.watch_leader(connection);
    }
  }
  return replica;
}

// SP6. An empty replica would be excluded, and need a snapshot.
bool ReplicaSet::is_awaiting_parent(ShardId shard) const {
  if (shard <= shards_.get_metadata_shard() || unfinished_children_.contains(shard)) {
    return unfinished_children_.contains(shard);
  }
  const Replica* const parent = find_replica(shards_.get_parent(shard));
  if (parent == nullptr) {
    return is_awaiting_parent(shards_.get_parent(shard));
  }
  const RaftState& raft = parent->get_raft_state();
  const ShardState& state = parent->get_state();
  return (raft.get_trust() != Trust::Excluded || raft.get_log().get_last_index() > 0) &&
         (state.has_unstored_children() ||
          state.get_committed().get_split().split_hashes.size() < shards_.get_split_number(shard));
}

void ReplicaSet::prefetch_replicas(std::span<const ShardId> shards) const {
  for (int depth = 0; depth <= Replica::max_prefetch_depth; ++depth) {
    for (const ShardId shard : shards) {
      if (const Replica* replica = find_replica(shard)) {
        replica->prefetch_state(depth);
      }
    }
  }
}

void ReplicaSet::follow_placement() {
  add_known_splits(map_.split_hashes);
  for (std::uint32_t shard = 0; shard < by_shard_.size(); ++shard) {
    if (by_shard_[shard] || (shard < map_.placement.size() && may_open_replica(ShardId{shard}) &&
                             absl::c_linear_search(map_.placement[shard], environment_.node_id))) {
      apply_placement(open_replica(ShardId{shard}));
    }
  }
}

void ReplicaSet::apply_placement(Replica& replica) {
  const ShardId shard = replica.get_shard();
  Raft& raft = replica.get_raft();
  const std::uint32_t id = to_integer(shard);
  replica.set_placement(order_successors(map_.get_placement(shard, shards_),
                                         id < shard_numbers_.size() ? shard_numbers_[id] : id));
  bool is_removed = !raft.get_state().is_placed(environment_.node_id) &&
                    !map_.is_move_source(shard, environment_.node_id);
  // After a power loss, the map that added a replica of the metadata shard may exist only in that
  // shard's log, which then needs this replica's vote.
  if (shard == environment_.shards.get_metadata_shard()) {
    was_metadata_member_ |= !is_removed;
    is_removed &= was_metadata_member_;
  }
  MapVerdict verdict = MapVerdict::Member;
  if (is_removed) {
    verdict =
        map_.find_move(shard) == nullptr ? MapVerdict::Removed : MapVerdict::RemovedDuringMove;
  }
  raft.set_map_verdict(is_map_confirmed_ ? verdict : MapVerdict::Unconfirmed);
}

void ReplicaSet::confirm_map() {
  if (!std::exchange(is_map_confirmed_, true)) {
    follow_placement();
  }
}

bool ReplicaSet::has_suspended_replica() const {
  return !is_map_confirmed_ || absl::c_any_of(replicas_, [](Replica* replica) {
    return replica->get_raft().is_suspended() && !replica->get_raft_state().is_inactive();
  });
}

// Appends drive a follower that is receiving entries, and its link reports a failure of the leader.
void ReplicaSet::start_timers() {
  constexpr std::uint64_t ticks_per_follower_tick = 8;
  if (!due_replicas_.empty()) {
    return;
  }
  ++tick_count_;
  timer_slice_time_ = environment_.clock.get_time();
  for (std::size_t index = replicas_.size(); index-- > 0;) {
    if (!replicas_[index]->take_follower_progress() ||
        (index + tick_count_) % ticks_per_follower_tick == 0) {
      due_replicas_.push_back(replicas_[index]);
    }
  }
}

// A replica takes up to 10 us. Slices grow with the iterations, so that the timers of all replicas
// have run after about half a tick however busy the loop is.
bool ReplicaSet::run_timers() {
  constexpr std::size_t min_slice_replica_count = 8;
  if (due_replicas_.empty()) {
    return false;
  }
  const Instant now = environment_.clock.get_time();
  const auto elapsed_share = static_cast<std::size_t>(
      2 * std::ssize(replicas_) * (now - std::exchange(timer_slice_time_, now)) /
      environment_.settings.tick_interval);
  for (std::size_t count = std::max(min_slice_replica_count, elapsed_share);
       count > 0 && !due_replicas_.empty(); --count) {
    Replica& replica = *due_replicas_.back();
    due_replicas_.pop_back();
    for (int depth = 0; depth <= Replica::max_prefetch_depth; ++depth) {
      const std::size_t distance =
          2 * (Replica::max_prefetch_depth + 1 - static_cast<std::size_t>(depth));
      if (distance <= due_replicas_.size()) {
        due_replicas_[due_replicas_.size() - distance]->prefetch_state(depth);
      }
    }
    prefetch_object(&replica.get_state().get_cache());
    replica.run_timers();
    replica.get_state().get_cache().truncate_new_values();
    replica.get_state().get_cache().shrink_large_records();
  }
  return !due_replicas_.empty();
}

void ReplicaSet::send_shard_info(ConnectionId connection, ShardId shard, bool has_splits,
                                 std::uint32_t watcher_count) const {
  if (const Replica* replica = find_replica(shard)) {
    replica->send_shard_info(connection, has_splits, watcher_count);
  } else {
    environment_.info_sender.send_placement(connection, shard, has_splits);
  }
}

// The clients of the moved keys pause until they find the child's leader, so they must not poll.
std::uint32_t ReplicaSet::watch_leader(ConnectionId connection, ShardId shard) {
  constexpr std::size_t max_child_watcher_count = 65536;  // The others poll.
  if (Replica* const replica = find_replica(shard); replica == nullptr) {
    if (!may_open_replica(shard) && child_watchers_.size() < max_child_watcher_count) {
      child_watchers_[connection] = shard;
    }
  } else if (replica->get_leader() == nullptr) {
    return replica->watch_leader(connection);
  }
  return 0;
}

bool ReplicaSet::send_commit_notice(ConnectionId connection, const CommitNotice& write) const {
  const Replica& replica = *find_replica(write.shard);
  if (replica.get_leader() == nullptr || replica.get_term() != write.commit.term) {
    replica.send_shard_info(connection);
    return true;
  }
  const Position commit{write.commit.term, replica.get_raft_state().get_commit_index()};
  if (commit < write.commit) {
    return false;
  }
  environment_.transport.send_message(connection, CommitNotice{write.shard, commit});
  return true;
}

Status ReplicaSet::check_store_generations() {
  for (const Replica* replica : replicas_) {
    const HardState& hard_state = replica->get_raft_state().get_hard_state();
    if (const std::uint32_t generation = replica->get_state().get_generation();
        generation < hard_state.store_generation && !hard_state.is_excluded) {
      return make_error(ErrorCode::InvalidArgument,
                        "store/ is older than wal/: it has generation={} of shard {}, where the "
                        "WAL needs {}; put the current store/ back, or empty the data directory so "
                        "that the node rebuilds its replicas",
                        generation, replica->get_shard(), hard_state.store_generation);
    }
  }
  for (Replica* replica : replicas_) {
    replica->get_raft().get_state().set_store_generation(replica->get_state().get_generation());
  }
  return {};
}

void ReplicaSet::delete_partial_snapshots() {
  StoreBatch batch;
  for (const Replica* replica : replicas_) {
    const ShardId shard = replica->get_shard();
    batch.deleted_ranges.push_back(
        {get_generation_prefix(shard, replica->get_state().get_generation() + 1),
         get_generation_prefix(shard, UINT32_MAX)});
  }
  if (!replicas_.empty()) {
    environment_.store.write_batch(std::move(batch), [] {});
  }
}

void ReplicaSet::trim_logs() {
  const auto is_over_limit = [&] {
    return log_bytes_ > environment_.settings.retained_log_bytes +
                            environment_.memory_budget.get_used_bytes(MemoryPool::PendingEntries);
  };
  for (int priority = 0; priority <= 3; ++priority) {
    for (bool has_progress = true; has_progress && is_over_limit();) {
      has_progress = false;
      for (Replica* replica : replicas_) {
        const Log& log = replica->get_raft_state().get_log();
        const LogIndex retained_count =
            replica->get_state().get_cached_index() - log.get_base_index();
        if (retained_count > 0 && get_retention_priority(*replica) == priority) {
          replica->get_raft().get_state().trim_log(log.get_base_index() +
                                                   (retained_count + 63) / 64);
          has_progress = true;
        }
      }
    }
  }
}

// A follower reads no cell, so leaders lose records only after a round in which no follower did.
bool ReplicaSet::evict_records(std::size_t record_count) {
  constexpr std::size_t records_per_visit = 16;
  const auto is_over_limit = [&] {
    return environment_.cache_account.total_bytes > environment_.memory_budget.get_cache_limit();
  };
  bool has_progress = false;
  for (std::size_t count = 0; count < record_count && is_over_limit(); count += records_per_visit) {
    eviction_cursor_ = (eviction_cursor_ + 1) % replicas_.size();
    if (eviction_cursor_ == 0) {
      are_leaders_spared_ = std::exchange(has_follower_progress_, false);
    }
    const Replica& replica = *replicas_[eviction_cursor_];
    CellCache& cache = replica.get_state().get_cache();
    if (cache.shrink_large_records()) {
      return true;
    }
    if (replica.get_state().get_cells().is_leader_or_candidate()) {
      has_progress |= are_leaders_spared_ || cache.evict_records(records_per_visit);
    } else if (!cache.is_nearly_all_dirty() && cache.evict_records(records_per_visit)) {
      has_progress = has_follower_progress_ = true;
    }
  }
  return has_progress && is_over_limit();
}

}  // namespace tandemkv
