#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "common/config.h"
#include "common/fitness.h"
#include "common/shard_queue.h"

namespace tandemkv {

// B9: while a node serves players, the snapshots that it sends and receives, and its scrubs, share
// a rate that follows the idle time of its event loop. They take turns of one small chunk, so that
// no request waits for a burst. A receiver spends its turn on an acknowledgement, which the sender
// answers with one chunk (journal/network/snapshot-pacing.md).
class SnapshotPacer {
 public:
  // A small chunk is that many times smaller than snapshot_chunk_bytes.
  static constexpr std::size_t chunk_divisor = 8;

  // load is this node's, and must outlive the pacer.
  SnapshotPacer(const ClusterConfig& config, const Clock& clock, const NodeLoad& load)
      : settings_(config.settings), clock_(clock), load_(load) {}

  [[nodiscard]] static bool is_serving_players(const NodeLoad& load);
  [[nodiscard]] std::size_t get_small_chunk_bytes() const;

  // Charges a chunk of byte_count bytes, or returns false, after which run_turns resumes shard.
  [[nodiscard]] bool take_turn(ShardId shard, std::size_t byte_count);
  // Call once per iteration. Returns the latest time for the next one.
  Instant run_turns(absl::FunctionRef<void(ShardId)> resume_shard);

 private:
  [[nodiscard]] Duration get_turn_duration(std::size_t byte_count) const;

  const Settings& settings_;
  const Clock& clock_;
  const NodeLoad& load_;
  ShardQueue waiting_shards_;
  std::optional<ShardId> resumed_shard_;  // Until it takes its turn.
  Instant next_turn_time_;
};

}  // namespace tandemkv
