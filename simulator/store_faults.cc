#include "simulator/store_faults.h"

#include <absl/algorithm/container.h>

#include "common/keys.h"
#include "store/store_keys.h"

namespace tandemkv::simulator {
namespace {

const std::string& get_prefix(const SimulatedNode& node, ShardId shard) {
  return node.get_state(shard).get_cache().get_generation_prefix();
}

// The present generation may be shared, and that of a snapshot being received is not.
std::vector<std::string> list_live_prefixes(const Replica& replica) {
  std::vector<std::string> prefixes;
  for (const std::uint32_t generation : replica.list_live_generations()) {
    prefixes.push_back(get_generation_prefix(replica.get_shard(), generation));
  }
  prefixes.front() = replica.get_state().get_cache().get_generation_prefix();
  return prefixes;
}

}  // namespace

void damage_replica(SimulatedCluster& cluster, SimulatedNode& node, ShardId shard) {
  Random& random = cluster.get_random();
  const std::string prefix = random.draw_item(list_live_prefixes(*node.find_replica(shard)));
  std::vector<std::string> keys = node.get_storage().list_keys(prefix);
  keys.push_back(prefix + cell_section);
  if (random.draw_boolean(0.2)) {
    keys = {get_shard_metadata_key(shard), get_integrity_key(shard), std::string(node_metadata_key),
            std::string(cluster_map_store_key)};
  }
  const std::string key = random.draw_item(keys);
  cluster.get_scheduler().write_trace("fault: {} cannot read store key {}", node.get_name(),
                                      quote_bytes(key));
  node.get_storage().damage_key(key);
}

void damage_cells_temporarily(SimulatedCluster& cluster, SimulatedNode& node, ShardId shard,
                              double probability, Duration duration) {
  cluster.get_scheduler().write_trace("fault: {} cannot read cells of shard={}", node.get_name(),
                                      shard);
  SimulatedStorage& storage = node.get_storage();
  for (const std::string& key : storage.list_keys(get_prefix(node, shard))) {
    if (cluster.get_random().draw_boolean(probability)) {
      storage.damage_key(key);
    }
  }
  node.stop_process(Failure::ProcessCrash);
  node.start_process();
  cluster.get_scheduler().schedule_action(duration, [&storage] { storage.clear_damage(); });
}

bool has_damaged_cells(SimulatedNode& node) {
  return absl::c_any_of(node.get_node().get_replicas(), [&](const Replica* replica) {
    return replica->get_integrity().has_damage() ||
           absl::c_any_of(list_live_prefixes(*replica), [&](const std::string& prefix) {
             return node.get_storage().has_damaged_key(prefix);
           });
  });
}

void check_repair_of_lost_cell(SimulatedCluster& cluster, Duration timeout) {
  Random& random = cluster.get_random();
  const auto shard = cluster.draw_data_shard();
  std::vector<NodeId> placement = cluster.get_map().placement[to_integer(shard)];
  random.shuffle_items(placement);
  SimulatedNode& node = cluster.get_node(placement.front());
  if (placement.size() == 1 || node.find_replica(shard) == nullptr) {
    return;
  }
  SimulatedStorage& storage = node.get_storage();
  const std::uint64_t checkpoint_count = node.get_counters().checkpoints;
  while (node.get_counters().checkpoints < checkpoint_count + 2 && !cluster.has_violation()) {
    node.request_checkpoint();
    cluster.run_for(cluster.get_config().settings.tick_interval);
  }
  std::vector<std::string> keys = storage.list_keys(get_prefix(node, shard) + cell_section);
  const HashRange hashes = cluster.get_map().make_shard_table().get_range(shard);
  // A later entry may delete a result record, or a record with a deadline, before any scrub.
  std::erase_if(keys, [&](const std::string& key) {
    return key.find(result_record_prefix) != std::string::npos || !has_stored_hash(hashes, key) ||
           !storage.list_keys(key.substr(0, get_record_prefix_size(key)).append(deadline_cell_name))
                .empty();
  });
  if (keys.empty()) {
    return;
  }
  const std::string key = random.draw_item(keys);
  cluster.get_scheduler().write_trace("fault: {} loses store key {}", node.get_name(),
                                      quote_bytes(key));
  storage.lose_key(key);
  // The empty replica may get the loss with its snapshot.
  if (placement.size() == 5 && random.draw_boolean(0.5)) {
    SimulatedNode& other = cluster.get_node(placement.back());
    other.stop_process(Failure::PowerLoss);
    other.get_storage().wipe_disk();
    other.start_process();
  }
  const auto is_repaired = [&] {
    // A split that was requested earlier may give the key to a child.
    const ShardId owner = cluster.get_map().make_shard_table().get_hash_shard(get_stored_hash(key));
    const Replica* const replica = node.find_replica(owner);
    return replica != nullptr && !key.starts_with(get_prefix(node, owner)) &&
           (replica->get_raft_state().is_inactive() ||
            !storage.list_keys(get_prefix(node, owner) + key.substr(generation_prefix_bytes))
                 .empty());
  };
  if (cluster.wait_until(is_repaired, timeout)) {
    cluster.check_convergence(timeout);
  } else {
    cluster.report_violation(fmt::format("{} still lacks {}", node.get_name(), quote_bytes(key)));
  }
}

}  // namespace tandemkv::simulator
