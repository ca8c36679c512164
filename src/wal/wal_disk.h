#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string_view>

#include "common/byte_buffer.h"
#include "wal/wal_format.h"

namespace tandemkv {

// The size in bytes of each segment.
using SegmentMap = std::map<SegmentNumber, std::uint32_t>;

// Jobs of different queues may run concurrently.
enum class DiskQueue : std::uint8_t { Commit, Maintenance };

// The files of one WAL and its runtime marker. File operations block, so after recovery they are
// called only from jobs. None returns an error: a failure stops the process, and the completion of
// its job never runs.
class WalDisk {
 public:
  // Waits for running jobs. No completion runs afterwards.
  virtual ~WalDisk() = default;

  // The unit and alignment of writes. An interrupted write damages no block outside its range.
  [[nodiscard]] virtual std::uint32_t get_block_bytes() const = 0;

  // Both make what they return durable.
  virtual SegmentMap list_segments() = 0;
  virtual ByteBuffer read_segment(SegmentNumber segment, std::size_t byte_count) = 0;

  // Durable on return. The address and the size of blocks are aligned.
  virtual void write_blocks(WalPosition position, std::string_view blocks) = 0;

  // Each is atomic, and durable after sync_directory. A created segment reads as zeros. An urgent
  // creation is quick, but may make the first write of each block slower.
  virtual void create_segment(SegmentNumber segment, std::uint32_t byte_count, bool is_urgent) = 0;
  virtual void rename_segment(SegmentNumber old_number, SegmentNumber new_number) = 0;
  virtual void remove_segment(SegmentNumber segment) = 0;
  virtual void sync_directory() = 0;

  // Runs job beside the event loop, then completion on it. At most one job per queue at a time.
  virtual void start_job(DiskQueue queue, std::function<void()> job,
                         std::function<void()> completion) = 0;

  // Neither blocks. A write is atomic and survives the process but not a reboot.
  virtual std::optional<WalMarker> read_marker() = 0;
  virtual void write_marker(const WalMarker& marker) = 0;
};

}  // namespace tandemkv
