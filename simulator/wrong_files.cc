#include "simulator/wrong_files.h"

#include <utility>

#include "simulator/storage/simulated_machine.h"
#include "store/store_keys.h"
#include "worker/node_metadata.h"

namespace tandemkv::simulator {
namespace {

bool has_wal_cursor(const DiskImage& disk) {
  const auto metadata = disk.store.find(node_metadata_key);
  return metadata != disk.store.end() &&
         !decode_trusted<NodeMetadata>(metadata->second).wal_cursor.empty();
}

}  // namespace

void recover_wrong_files(SimulatedCluster& cluster, SimulatedNode& node,
                         const std::vector<std::shared_ptr<const DiskImage>>& old_disks) {
  Random& random = cluster.get_random();
  SimulatedMachine& machine = node.get_storage().get_machine();
  const std::optional<WalMarker> marker = machine.marker;
  const std::vector<DiskChange> unsynced_changes = std::exchange(machine.unsynced_changes, {});
  const DiskImage own_disk = std::exchange(machine.durable, {});
  const bool has_wrong_wal = has_wal_cursor(own_disk) && random.draw_boolean(0.3);
  const bool has_old_disk = !has_wrong_wal && !old_disks.empty() && random.draw_boolean(0.5);
  if (has_wrong_wal) {
    SimulatedNode& other = cluster.get_nodes()[random.draw_index(cluster.get_nodes().size())];
    auto segments = other.get_storage().copy_disk()->segments;  // Empty if that is node.
    machine.durable = own_disk;
    machine.durable.segments = std::move(segments);
  } else if (has_old_disk) {
    machine.durable = *random.draw_item(old_disks);
  }
  cluster.get_scheduler().write_trace(
      "fault: {} recovers with has_wrong_wal={} and has_old_disk={}", node.get_name(),
      has_wrong_wal, has_old_disk);
  if (node.try_start_process().is_ok()) {
    node.stop_process(Failure::ProcessCrash);
    if (has_wrong_wal) {
      cluster.report_violation(fmt::format("node {} accepts a foreign WAL", node.get_id()));
    }
  }
  // The marker now shows that the copy ran last, so the operator must delete it.
  if (has_old_disk && machine.marker &&
      (!marker || marker->durable_end != machine.marker->durable_end)) {
    machine.marker.reset();
  }
  machine.durable = own_disk;
  machine.unsynced_changes = unsynced_changes;
}

}  // namespace tandemkv::simulator
