#include "raft/flush_schedule.h"

#include <algorithm>
#include <bit>

namespace tandemkv {
namespace {

// The appends of more replicas would make one iteration a large part of a causal request's latency.
constexpr std::size_t max_group_replica_count = 100;
// With a longer period, flushes are too rare for their alignment to matter.
constexpr Duration max_alignment_period = std::chrono::milliseconds(20);

std::size_t count_groups(const ClusterConfig& config) {
  const std::size_t replica_count = std::size_t{config.shard_count} * config.replica_count /
                                    std::max<std::size_t>(config.nodes.size(), 1);
  return std::bit_ceil((replica_count + max_group_replica_count - 1) / max_group_replica_count);
}

}  // namespace

FlushSchedule::FlushSchedule(const ClusterConfig& config, const Clock& clock,
                             GroupCommit& group_commit)
    : settings_(config.settings),
      clock_(clock),
      group_commit_(group_commit),
      groups_(count_groups(config)) {}

void FlushSchedule::schedule_flush(ShardId shard) {
  const std::size_t group_index = to_integer(shard) & (groups_.size() - 1);
  if (Group& group = groups_[group_index];
      group.shards.push_shard(shard) && group.flush_time == Instant::max()) {
    group.flush_time = find_window_end(group_index);
  }
}

Instant FlushSchedule::find_window_end(std::size_t group_index) const {
  const Duration max_delay = settings_.batch_window - group_commit_.get_max_write_delay();
  const Duration period = std::clamp(max_delay, Duration(1), max_alignment_period);
  const Duration phase = period * static_cast<Duration::rep>(group_index) / std::ssize(groups_);
  return clock_.get_time() + max_delay -
         std::chrono::abs(clock_.get_wall_time() + max_delay + phase) % period;
}

void FlushSchedule::schedule_urgent_flush(ShardId shard) {
  group_commit_.record_waiter(GroupCommit::own_connection);
  urgent_shards_.push_shard(shard);
}

void FlushSchedule::schedule_flush_on_stall(ShardId shard) {
  shards_awaiting_sync_.emplace_back(group_commit_.get_open_batch(), shard);
}

Instant FlushSchedule::get_urgent_flush_time() const {
  if (urgent_shards_.get_size() > 0) {
    return std::min(group_commit_.get_ready_time(), group_commit_.get_stall_time());
  }
  return shards_awaiting_sync_.empty() ? Instant::max() : group_commit_.get_stall_time();
}

Instant FlushSchedule::get_flush_time() const {
  return std::min(get_urgent_flush_time(),
                  std::ranges::min_element(groups_, {}, &Group::flush_time)->flush_time);
}

void FlushSchedule::take_due_shards(std::vector<ShardId>& shards) {
  shards.clear();
  const Instant now = clock_.get_time();
  const auto take_shards = [&](ShardQueue& queue) {
    while (queue.get_size() > 0) {
      shards.push_back(queue.pop_shard());
    }
  };
  for (; !shards_awaiting_sync_.empty(); shards_awaiting_sync_.pop_front()) {
    if (const auto [batch, shard] = shards_awaiting_sync_.front();
        !group_commit_.is_durable(batch)) {
      if (!group_commit_.is_stalled()) {
        break;
      }
      urgent_shards_.push_shard(shard);
    }
  }
  if (get_urgent_flush_time() <= now) {
    take_shards(urgent_shards_);
  }
  for (Group& group : groups_) {
    if (group.flush_time <= now) {
      take_shards(group.shards);
      group.flush_time = Instant::max();
    }
  }
}

}  // namespace tandemkv
