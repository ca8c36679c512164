#include "shard/snapshot/snapshot_pacer.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"

namespace tandemkv {

bool SnapshotPacer::is_serving_players(const NodeLoad& load) {
  constexpr std::uint64_t min_request_rate = 100;
  return load.request_rate >= min_request_rate;
}

std::size_t SnapshotPacer::get_small_chunk_bytes() const {
  return std::max<std::size_t>(settings_.snapshot_chunk_bytes / chunk_divisor, 1);
}

Duration SnapshotPacer::get_turn_duration(std::size_t byte_count) const {
  // A saturated node must still finish its repairs.
  constexpr std::uint32_t max_busy_percent = 90;
  const std::uint64_t idle_percent = 100 - std::min(load_.busy_percent, max_busy_percent);
  const Duration duration(byte_count * std::micro::den * 100 /
                          (settings_.snapshot_bytes_per_second * idle_percent));
  // A sender repeats its chunks after failure_timeout without an acknowledgement.
  return std::min<Duration>(duration,
                            settings_.failure_timeout / 2 / (waiting_shards_.get_size() + 1));
}

bool SnapshotPacer::take_turn(ShardId shard, std::size_t byte_count) {
  if (!is_serving_players(load_)) {
    return true;
  }
  if (resumed_shard_ == shard) {
    resumed_shard_.reset();
  } else if (const Instant now = clock_.get_time();
             waiting_shards_.get_size() == 0 && next_turn_time_ <= now) {
    next_turn_time_ = now;
  } else {
    COVER_BRANCH("B9_snapshot_waits_for_turn");
    waiting_shards_.push_shard(shard);
    return false;
  }
  next_turn_time_ += get_turn_duration(byte_count);
  return true;
}

Instant SnapshotPacer::run_turns(absl::FunctionRef<void(ShardId)> resume_shard) {
  if (waiting_shards_.get_size() == 0) [[likely]] {
    return Instant::max();
  }
  // Long iterations keep the rate, but a pause of the loop earns no long burst.
  constexpr Duration max_credit = std::chrono::milliseconds(2);
  const Instant now = clock_.get_time();
  next_turn_time_ = std::max(next_turn_time_, now - max_credit);
  for (std::size_t count = waiting_shards_.get_size(); count > 0 && next_turn_time_ <= now;
       --count) {
    resumed_shard_ = waiting_shards_.pop_shard();
    resume_shard(*resumed_shard_);
    resumed_shard_.reset();
  }
  return waiting_shards_.get_size() > 0 ? next_turn_time_ : Instant::max();
}

}  // namespace tandemkv
