#include "node/replica_set.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "replication/leader.h"

namespace tandemkv {
namespace {

// Logs with a lower value lose their retained entries first.
int get_retention_priority(const Replica& replica) {
  const Leader* leader = replica.get_leader();
  if (leader == nullptr) {
    return 0;
  }
  return leader->is_sending_snapshot() ? 2 : 1;
}

}  // namespace

ReplicaSet::ReplicaSet(ReplicaHost& host)
    : host_(host),
      map_(make_initial_map(host.config)),
      initial_placement_(map_.placement),
      by_shard_(initial_placement_.size()) {}

Replica& ReplicaSet::open_replica(ShardId shard) {
  std::unique_ptr<Replica>& replica = by_shard_.at(to_integer(shard));
  if (!replica) {
    replica = std::make_unique<Replica>(host_, shard, initial_placement_[to_integer(shard)]);
    replica->set_placement(map_.placement[to_integer(shard)]);
    const auto next =
        absl::c_find_if(replicas_, [&](Replica* other) { return other->get_shard() > shard; });
    replicas_.insert(next, replica.get());
  }
  return *replica;
}

void ReplicaSet::set_map(ClusterMap map) {
  map_ = std::move(map);
  for (std::uint32_t shard = 0; shard < by_shard_.size(); ++shard) {
    if (by_shard_[shard] || absl::c_linear_search(map_.placement[shard], host_.node_id)) {
      open_replica(ShardId{shard}).set_placement(map_.placement[shard]);
    }
  }
}

bool ReplicaSet::run_timers() {
  constexpr std::size_t replicas_per_call = 40;
  for (std::size_t count = 0; count < replicas_per_call && timer_count_ > 0; ++count) {
    --timer_count_;
    timer_cursor_ = (timer_cursor_ + 1) % replicas_.size();
    replicas_[timer_cursor_]->run_timers();
    replicas_[timer_cursor_]->state.get_cache().truncate_new_values();
  }
  return timer_count_ > 0;
}

void ReplicaSet::schedule_flush(Replica& replica, bool is_urgent) {
  if (!std::exchange(is_urgent ? replica.has_urgent_flush : replica.has_scheduled_flush, true)) {
    (is_urgent ? urgent_replicas_ : scheduled_replicas_).push_back(&replica);
    batch_deadline_ = std::min(batch_deadline_, host_.get_time() + host_.settings.batch_window);
  }
}

void ReplicaSet::flush_replicas(std::vector<Replica*>& replicas, bool Replica::*is_listed) {
  std::swap(flushing_replicas_, replicas);
  for (Replica* replica : flushing_replicas_) {
    replica->*is_listed = false;
    if (Leader* leader = replica->get_leader()) {
      leader->flush_log();
    }
  }
  flushing_replicas_.clear();
}

// Urgent flushes follow the rhythm of the group commit: at once on an idle node, and on a busy one
// once per WAL write, which batches the packets to the followers as well.
Instant ReplicaSet::flush_logs() {
  const bool is_window_over = host_.get_time() >= batch_deadline_;
  if (is_window_over) {
    batch_deadline_ = Instant::max();
    flush_replicas(scheduled_replicas_, &Replica::has_scheduled_flush);
  }
  if (is_window_over || !host_.group_commit.is_writing()) {
    flush_replicas(urgent_replicas_, &Replica::has_urgent_flush);
  }
  return batch_deadline_;
}

void ReplicaSet::trim_logs() {
  const auto is_over_limit = [&] {
    return host_.log_bytes > host_.settings.retained_log_bytes + host_.pending_bytes;
  };
  for (int priority = 0; priority <= 2; ++priority) {
    for (bool has_progress = true; has_progress && is_over_limit();) {
      has_progress = false;
      for (Replica* replica : replicas_) {
        Log& log = replica->state.log;
        const LogIndex retained_count = replica->state.get_commit_index() - log.get_base_index();
        if (retained_count > 0 && get_retention_priority(*replica) == priority) {
          log.trim_through(log.get_base_index() + (retained_count + 63) / 64);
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
    return host_.cache_account.total_bytes > host_.settings.cache_bytes;
  };
  bool has_progress = false;
  for (std::size_t count = 0; count < record_count && is_over_limit(); count += records_per_visit) {
    eviction_cursor_ = (eviction_cursor_ + 1) % replicas_.size();
    if (eviction_cursor_ == 0) {
      are_leaders_spared_ = std::exchange(has_follower_progress_, false);
    }
    const Replica& replica = *replicas_[eviction_cursor_];
    CellCache& cache = replica.state.get_cache();
    if (replica.get_leader() != nullptr) {
      has_progress |= are_leaders_spared_ || cache.evict_records(records_per_visit);
    } else if (!cache.is_nearly_all_dirty() && cache.evict_records(records_per_visit)) {
      has_progress = has_follower_progress_ = true;
    }
  }
  return has_progress && is_over_limit();
}

}  // namespace tandemkv
