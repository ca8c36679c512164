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
      groups_(count_groups(config), {ShardQueue(config.get_metadata_shard())}),
      urgent_group_{ShardQueue(config.get_metadata_shard())} {}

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
  urgent_group_.shards.push_shard(shard);
  // The followers can commit without this node's disk, which may hang.
  urgent_group_.flush_time =
      std::min(urgent_group_.flush_time, clock_.get_time() + settings_.batch_window);
}

Instant FlushSchedule::get_urgent_flush_time() const {
  return urgent_group_.shards.get_size() == 0
             ? Instant::max()
             : std::min(urgent_group_.flush_time, group_commit_.get_ready_time());
}

Instant FlushSchedule::get_flush_time() const {
  return std::min(get_urgent_flush_time(),
                  std::ranges::min_element(groups_, {}, &Group::flush_time)->flush_time);
}

void FlushSchedule::take_due_shards(std::vector<ShardId>& shards) {
  shards.clear();
  const auto take_if_due = [&, now = clock_.get_time()](Group& group, Instant flush_time) {
    if (flush_time <= now) {
      while (group.shards.get_size() > 0) {
        shards.push_back(group.shards.pop_shard());
      }
      group.flush_time = Instant::max();
    }
  };
  take_if_due(urgent_group_, get_urgent_flush_time());
  for (Group& group : groups_) {
    take_if_due(group, group.flush_time);
  }
}

}  // namespace tandemkv
