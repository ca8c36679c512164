#include "worker/damage_handler.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "common/instrumentation.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

constexpr Duration max_rewrite_delay = std::chrono::minutes(10);

}  // namespace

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

LiveKeys DamageHandler::list_live_keys() const {
  std::vector<Replica*> replicas = replicas_.get_replicas();
  // An attempt that will fail should fail early.
  absl::c_stable_partition(
      replicas, [](const Replica* replica) { return replica->get_integrity().has_damage(); });
  LiveKeys live{
      .keys = list_metadata_keys(static_cast<ShardId>(replicas_.get_map().placement.size() - 1))};
  for (const Replica* replica : replicas) {
    const ShardId shard = replica->get_shard();
    for (const std::uint32_t generation : replica->list_live_generations()) {
      live.ranges.push_back(get_prefix_range(get_generation_prefix(shard, generation)));
    }
  }
  return live;
}

void DamageHandler::run_timers(const DiskBudget& disk) {
  if (is_rewriting_ || !environment_.store.needs_rewrite() ||
      (environment_.clock.get_time() < retry_time_ &&
       environment_.counters.installed_snapshots == repair_count_)) {
    return;
  }
  if (disk.get_spare_bytes() < disk.own_bytes) {
    spdlog::error("node {} needs {} MiB more disk space to rewrite its damaged record store",
                  environment_.node_id, (disk.own_bytes - disk.get_spare_bytes()) / mebibyte + 1);
    retry_time_ = environment_.clock.get_time() + 4 * environment_.settings.get_shard_timeout();
    repair_count_ = environment_.counters.installed_snapshots;
    return;
  }
  COVER_BRANCH("store_rewrite_started");
  is_rewriting_ = true;
  repair_count_ = environment_.counters.installed_snapshots;
  environment_.store.rewrite_contents(list_live_keys(), [this](bool is_rewritten) {
    is_rewriting_ = false;
    retry_delay_ = is_rewritten
                       ? Duration{}
                       : std::min(2 * retry_delay_ + environment_.settings.get_shard_timeout(),
                                  max_rewrite_delay);
    retry_time_ = environment_.clock.get_time() + retry_delay_;
    if (is_rewritten) {
      spdlog::info("node {} has rewritten its record store without the damage",
                   environment_.node_id);
    }
  });
}

}  // namespace tandemkv
