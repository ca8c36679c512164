#include "node/damage_handler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "storage/store_keys.h"

namespace tandemkv {
namespace {

constexpr Duration max_rewrite_delay = std::chrono::minutes(10);

}  // namespace

DamageHandler::DamageHandler(ReplicaHost& host, ReplicaSet& replicas, Checkpointer& checkpointer,
                             NodeIdentity& identity)
    : host_(host), replicas_(replicas), checkpointer_(checkpointer), identity_(identity) {
  host.store.damage_handler = std::bind_front(&DamageHandler::handle_failed_read, this);
}

void DamageHandler::mark_replica(Replica& replica, CellCondition condition,
                                 std::string_view cause) {
  if (replica.integrity.record_damage(condition)) {
    ++host_.counters.damaged_replicas;
    spdlog::error("the replica of shard {} on node {} is damaged: {}", replica.get_shard(),
                  host_.node_id, cause);
  }
}

void DamageHandler::handle_failed_read(std::string_view key, const Status& error) {
  const std::optional<KeyOwner> owner = find_key_owner(key);
  Replica* const replica = owner ? replicas_.find_replica(owner->shard) : nullptr;
  if (owner && owner->generation) {
    if (replica != nullptr && replica->state.get_generation() == owner->generation &&
        !IS_MUTATED("D1_keep_damaged_replica")) {
      COVER_BRANCH("D1_cells_unreadable");
      mark_replica(*replica, CellCondition::Unreadable, error.message);
    }
    return;
  }
  COVER_BRANCH("D1_metadata_unreadable");
  spdlog::error("node {} replaces damaged metadata from its memory: {}", host_.node_id,
                error.message);
  checkpointer_.request_all_metadata();
  if (replica != nullptr) {
    replica->integrity.write_to_store();
  } else {
    identity_.rewrite_stored_map();
  }
}

LiveKeys DamageHandler::list_live_keys() const {
  std::vector<Replica*> replicas = replicas_.get_replicas();
  // An attempt that will fail should fail early.
  std::ranges::stable_partition(
      replicas, [](const Replica* replica) { return replica->integrity.has_damage(); });
  LiveKeys live{.keys = list_metadata_keys(host_.config.get_metadata_shard())};
  for (const Replica* replica : replicas) {
    const ShardId shard = replica->get_shard();
    for (const std::uint32_t generation : replica->list_live_generations()) {
      live.ranges.push_back(get_prefix_range(get_generation_prefix(shard, generation)));
    }
  }
  return live;
}

void DamageHandler::run_timers() {
  if (is_rewriting_ || !host_.store.needs_rewrite() ||
      (host_.get_time() < retry_time_ && host_.counters.installed_snapshots == repair_count_)) {
    return;
  }
  COVER_BRANCH("store_rewrite_started");
  is_rewriting_ = true;
  repair_count_ = host_.counters.installed_snapshots;
  host_.store.rewrite_contents(list_live_keys(), [this](bool is_rewritten) {
    is_rewriting_ = false;
    retry_delay_ = is_rewritten
                       ? Duration{}
                       : std::min(2 * retry_delay_ + host_.get_shard_timeout(), max_rewrite_delay);
    retry_time_ = host_.get_time() + retry_delay_;
    if (is_rewritten) {
      spdlog::info("node {} has rewritten its record store without the damage", host_.node_id);
    }
  });
}

}  // namespace tandemkv
