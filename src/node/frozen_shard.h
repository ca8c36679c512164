#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "execution/control_state.h"
#include "storage/record_store.h"

namespace tandemkv {

// A replica's committed state at a marker entry.
struct FrozenShard {
  ShardId shard{};
  Position position;
  std::string label;
  // False right after a snapshot installation or a restart, if cells may reflect later entries.
  bool is_exact = true;
  ControlState control_state;
  std::string generation_prefix;
  std::shared_ptr<const StoreSnapshot> snapshot;
};

// Scans the snapshot. Exact replicas at one position have equal hashes.
void compute_state_hash(RecordStore& store, const FrozenShard& frozen,
                        std::function<void(std::uint64_t)> callback);

}  // namespace tandemkv
