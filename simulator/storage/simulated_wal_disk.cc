#include "simulator/storage/simulated_wal_disk.h"

#include <utility>

#include "common/check.h"

namespace tandemkv {

SegmentMap SimulatedWalDisk::list_segments() {
  for (const DiskChange& change : std::exchange(machine_->unsynced_changes, {})) {
    machine_->apply_change(change);
  }
  SegmentMap segments;
  for (const auto& [segment, contents] : machine_->durable.segments) {
    segments[segment] = contents.size();
  }
  return segments;
}

bool SimulatedWalDisk::read_blocks(WalPosition position, std::span<char> blocks) {
  machine_->durable.segments.at(position.segment)
      .copy(blocks.data(), blocks.size(), position.offset);
  if (job_changes_ == nullptr) {
    return true;
  }
  machine_->wal_read_bytes += blocks.size();
  if (machine_->draw_below(100) >= machine_->wal_read_fault_percent) {
    return true;
  }
  blocks[machine_->draw_below(blocks.size())] ^= 1;
  return machine_->draw_below(4) > 0;
}

void SimulatedWalDisk::start_job(DiskQueue queue, std::function<void()> job,
                                 std::function<void()> completion) {
  job_changes_ = &machine_->job_changes[queue];
  CHECK_INVARIANT(job_changes_->empty(), "queue {} already has a job", queue);
  job();
  job_changes_ = nullptr;
  CHECK_INVARIANT(is_directory_synced_, "a job of queue {} left the directory unsynced", queue);
  machine_->schedule_write_completion(
      DiskOperation::WalWrite,
      [this, is_alive = is_alive_, queue, completion = std::move(completion)] {
        if (!*is_alive) {
          return;
        }
        for (const DiskChange& change : std::exchange(machine_->job_changes[queue], {})) {
          machine_->apply_change(change);
        }
        completion();
      });
}

void SimulatedWalDisk::write_marker(const WalMarker& marker) {
  SimulatedMarker& file = machine_->marker ? *machine_->marker : machine_->marker.emplace();
  static_cast<WalMarker&>(file) = marker;
  file.write_time = machine_->options.get_time();
  file.directory_ends[{machine_->durable.directory_id, marker.durable_end.log_id}] =
      marker.durable_end.position;
}

std::optional<WalPosition> SimulatedWalDisk::read_directory_end(std::uint64_t log_id) {
  const auto ends = machine_->marker.value_or(SimulatedMarker()).directory_ends;
  const auto end = ends.find({machine_->durable.directory_id, log_id});
  return end != ends.end() ? std::optional(end->second) : std::nullopt;
}

void SimulatedWalDisk::add_change(DiskChange change) {
  is_directory_synced_ = is_directory_synced_ && (std::holds_alternative<BlockWrite>(change) ||
                                                  std::holds_alternative<EndRecordWrite>(change));
  if (job_changes_ != nullptr) {
    job_changes_->push_back(std::move(change));
  } else {
    machine_->apply_change(change);
  }
}

}  // namespace tandemkv
