#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "wal/segment_pool.h"
#include "wal/wal.h"
#include "wal/wal_disk.h"

namespace tandemkv {

// The WAL of the server and of the simulator. See docs/disk-format.md.
class SegmentedWal final : public Wal {
 public:
  // Without accepts_damage, recovery fails instead of returning Old or Damaged, and a batch is
  // durable only with its end record.
  SegmentedWal(std::unique_ptr<WalDisk> disk, std::size_t max_segment_bytes,
               bool accepts_damage = true);

  Result<WalRecovery> recover_frames(
      std::string_view cursor, WalPosition min_end, BootId fresh_boot_id,
      const std::function<void(std::string_view)>& handle_frame) override;
  std::string start_writing() override;
  void renew_marker() override;
  ByteBuffer& get_open_buffer() override { return open_buffer_; }
  [[nodiscard]] BatchNumber get_open_batch() const override { return open_batch_; }
  [[nodiscard]] BatchNumber get_durable_batch() const override { return durable_batch_; }
  [[nodiscard]] bool is_writing() const override { return durable_batch_ + 1 != open_batch_; }
  void start_write() override;
  std::string start_checkpoint() override;
  void release_segments(std::string_view cursor) override;
  [[nodiscard]] std::uint64_t get_live_bytes() const override { return pool_.get_live_bytes(); }
  void limit_spare_bytes(std::uint64_t byte_count) override { pool_.limit_spare_bytes(byte_count); }
  [[nodiscard]] const WalBoundary& get_durable_end() const override { return durable_end_; }
  [[nodiscard]] std::uint64_t count_bytes_from(WalPosition start) const override {
    return pool_.count_bytes(start, durable_end_.position);
  }
  void retain_segments(WalPosition start) override;
  SegmentNumber retire_segments() override { return pool_.retire_segments(); }
  [[nodiscard]] bool has_retired_segments() const override { return pool_.has_retired_segments(); }
  void read_slice(const WalBoundary& start, std::size_t max_bytes,
                  std::function<void(const WalSlice&)> callback) override;

 private:
  struct Fragment {
    WalPosition position;
    std::uint32_t payload_bytes = 0;
  };

  // Sets end_ to the end of the readable batches that follow cursor.
  Result<WalRecovery> replay_batches(std::string_view cursor, WalPosition min_end,
                                     BootId fresh_boot_id,
                                     const std::function<void(std::string_view)>& handle_frame);
  // Blocks. Also true if a read fails.
  [[nodiscard]] bool has_any_frames();
  // Blocks. Returns false if a read fails.
  [[nodiscard]] bool rewrite_blocks(WalPosition start, WalPosition end);
  // Blocks.
  void write_empty_batch();
  // Submits the closed batch if it waits for space and now fits, and maintains the spare space.
  void start_pending_jobs();
  // Assigns space to closed_buffer_. Returns false, with no effect, if it does not fit.
  bool allocate_fragments();
  // Blocks. Writes closed_buffer_ and advances end_.
  void write_fragments();
  // Fills blocks with fragment, whose payload it removes from remainder, and advances end_.
  void encode_fragment(const Fragment& fragment, WalPosition batch_start,
                       std::string_view& remainder, std::span<char> blocks);

  WalDisk& disk_;
  SegmentPool pool_;
  const std::uint32_t block_bytes_;
  const bool accepts_damage_;
  BootId boot_id_ = BootId::None;
  WalCondition condition_ = WalCondition::Empty;
  WalBoundary recovery_start_;
  ByteBuffer open_buffer_;
  BatchNumber open_batch_ = 1;
  BatchNumber durable_batch_ = 0;
  bool is_waiting_for_space_ = false;
  WalBoundary durable_end_;

  // The commit job owns these while it runs.
  WalBoundary end_;
  ByteBuffer closed_buffer_;
  std::vector<Fragment> fragments_;
  ByteBuffer staging_buffer_;

  // Last, so that the jobs end before the other members are destroyed.
  const std::unique_ptr<WalDisk> owned_disk_;
};

}  // namespace tandemkv
