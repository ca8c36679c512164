#pragma once

#include <cstdint>
#include <memory>

#include "worker/wal_history.h"

namespace tandemkv {

// Replaces all files of a node's WAL and record store, so that none has a value which its replicas'
// last checkpoints lack. Recycled segments, spare files and tables that are never merged would
// otherwise keep such values for ever.
class FilePurger {
 public:
  enum class Phase : std::uint8_t {
    NotStarted,
    LeavingSegments,
    Checkpointing,
    Rewriting,
    Finished
  };

  FilePurger(const ShardEnvironment& environment, Wal& wal, WalHistory& history)
      : environment_(environment), wal_(wal), history_(history) {}

  // Also if an earlier purge is unfinished, which this one then replaces.
  void start_purge();
  // Does one step. So the rate of these calls limits the writes that it adds to the WAL.
  Phase continue_purge();

 private:
  const ShardEnvironment& environment_;
  Wal& wal_;
  WalHistory& history_;
  Phase phase_ = Phase::NotStarted;
  SegmentNumber first_new_segment_ = 0;
  std::uint64_t min_checkpoint_count_ = 0;
  std::shared_ptr<bool> is_store_rewritten_;
};

}  // namespace tandemkv
