#pragma once

#include <memory>

#include "simulator/storage/simulated_machine.h"
#include "wal/wal_disk.h"

namespace tandemkv {

// A job runs at once, but its changes reach the disk only when its completion is due, so that a
// crash in between can apply any part of them. Calls outside a job take effect at once.
class SimulatedWalDisk : public WalDisk {
 public:
  explicit SimulatedWalDisk(std::shared_ptr<SimulatedMachine> machine)
      : machine_(std::move(machine)) {}
  ~SimulatedWalDisk() override { *is_alive_ = false; }

  [[nodiscard]] std::uint32_t get_block_bytes() const override { return simulated_block_bytes; }
  SegmentMap list_segments() override;
  bool read_blocks(WalPosition position, std::span<char> blocks) override;
  void write_blocks(WalPosition position, std::string_view blocks) override {
    add_change(BlockWrite{position, std::string(blocks)});
  }
  std::uint32_t create_segment(SegmentNumber segment, std::uint32_t byte_count) override {
    ++machine_->created_segment_count;
    add_change(SegmentCreation{segment, byte_count});
    return byte_count;
  }
  void rename_segment(SegmentNumber old_number, SegmentNumber new_number) override {
    add_change(SegmentRename{old_number, new_number});
  }
  void remove_segment(SegmentNumber segment) override { add_change(SegmentRemoval{segment}); }
  void sync_directory() override { is_directory_synced_ = true; }
  void set_creation_urgent(bool /*is_urgent*/) override {}
  void start_job(DiskQueue queue, std::function<void()> job,
                 std::function<void()> completion) override;
  std::optional<WalMarker> read_marker() override { return machine_->marker; }
  Duration get_marker_age() override {
    return machine_->marker ? machine_->options.get_time() - machine_->marker->write_time
                            : Duration::zero();
  }
  void write_marker(const WalMarker& marker) override;
  std::optional<WalPosition> read_directory_end(std::uint64_t log_id) override;
  Result<WalBoundary> read_end_record(std::uint64_t log_id) override {
    return machine_->durable.wal_end.log_id == log_id ? machine_->durable.wal_end : WalBoundary();
  }
  void write_end_record(const WalBoundary& end) override { add_change(EndRecordWrite{end}); }

 private:
  void add_change(DiskChange change);

  const std::shared_ptr<SimulatedMachine> machine_;
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  std::vector<DiskChange>* job_changes_ = nullptr;  // Set while a job runs.
  bool is_directory_synced_ = true;
};

}  // namespace tandemkv
