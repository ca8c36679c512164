#include "worker/shard_freezer.h"

#include <absl/algorithm/container.h>

#include "store/store_keys.h"

namespace tandemkv {

void ShardFreezer::handle_marker(ShardId shard, std::string_view label) {
  const auto subscriber =
      absl::c_find_if(subscribers_, [&](const auto& item) { return item.first(shard, label); });
  if (subscriber == subscribers_.end()) {
    return;
  }
  Replica& replica = *replicas_.find_replica(shard);
  const ShardState& state = replica.get_state();
  FrozenShard frozen{shard,
                     replica.get_raft_state().get_log().get_position(state.get_applied_index()),
                     std::string(label),
                     state.is_exact(),
                     state.get_committed(),
                     state.get_cache().get_generation_prefix(),
                     replica.get_integrity().get_condition(),
                     replica.get_hash_mismatch().is_set()};
  auto handle_snapshot = [handler = subscriber->second, frozen = std::move(frozen)](
                             std::shared_ptr<const StoreSnapshot> snapshot) mutable {
    frozen.snapshot = std::move(snapshot);
    handler(std::move(frozen));
  };
  checkpointer_.freeze_replica(
      replica, [this, range = get_prefix_range(state.get_cache().get_generation_prefix()),
                handle_snapshot = std::move(handle_snapshot)]() mutable {
        store_.open_snapshot(std::move(range), std::move(handle_snapshot));
      });
}

}  // namespace tandemkv
