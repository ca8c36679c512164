#include "worker/damage_handler.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "common/instrumentation.h"
#include "store/store_keys.h"

namespace tandemkv {

DamageHandler::DamageHandler(const ShardEnvironment& environment, ReplicaSet& replicas,
                             Checkpointer& checkpointer)
    : environment_(environment), replicas_(replicas), checkpointer_(checkpointer) {
  environment.store.damage_handler = std::bind_front(&DamageHandler::handle_failed_read, this);
}

void DamageHandler::mark_replica(Replica& replica, CellCondition condition,
                                 std::string_view cause) {
  if (replica.get_integrity().record_damage(condition)) {
    ++environment_.counters.damaged_replicas;
    spdlog::error("the replica of shard {} on node {} is damaged: {}", replica.get_shard(),
                  environment_.node_id, cause);
  }
}

void DamageHandler::handle_failed_read(std::string_view key, const Status& error) {
  const std::optional<KeyOwner> owner = find_key_owner(key);
  Replica* const replica = owner ? replicas_.find_replica(owner->shard) : nullptr;
  if (owner && owner->generation) {
    if (replica != nullptr && replica->get_state().get_generation() == owner->generation) {
      COVER_BRANCH("D1_cells_unreadable");
      mark_replica(*replica, CellCondition::Unreadable, error.message);
    }
    return;
  }
  COVER_BRANCH("D1_metadata_unreadable");
  spdlog::error("node {} replaces damaged metadata from its memory: {}", environment_.node_id,
                error.message);
  checkpointer_.request_all_metadata();
  if (replica != nullptr) {
    replica->get_integrity().write_to_store();
  } else {
    has_node_key_damage_ = true;
  }
}

}  // namespace tandemkv
