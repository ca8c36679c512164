#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "common/byte_buffer.h"
#include "common/types.h"
#include "wal/wal_format.h"

namespace tandemkv {

// The size in bytes of each segment.
using SegmentMap = std::map<SegmentNumber, std::uint32_t>;

// Returns byte_count bytes in the spare capacity of buffer, aligned to block_bytes.
inline std::span<char> reserve_blocks(ByteBuffer& buffer, std::size_t byte_count,
                                      std::size_t block_bytes) {
  std::size_t capacity = byte_count + block_bytes;
  void* storage = buffer.reserve_tail(capacity);
  return {static_cast<char*>(std::align(block_bytes, byte_count, storage, capacity)), byte_count};
}

// Jobs of different queues may run concurrently.
enum class DiskQueue : std::uint8_t { Commit, Maintenance, Read };

// The files of one WAL and its runtime marker. File operations block, so after recovery they are
// called only from jobs. A failure, except in read_blocks, stops the process, and the completion of
// its job never runs.
class WalDisk {
 public:
  // Waits for running jobs. No completion runs afterwards.
  virtual ~WalDisk() = default;

  // The unit and alignment of writes. An interrupted write damages no block outside its range.
  [[nodiscard]] virtual std::uint32_t get_block_bytes() const = 0;

  // Makes the segments and their contents durable.
  virtual SegmentMap list_segments() = 0;
  // Returns false after an error. The address and the size of blocks are aligned.
  [[nodiscard]] virtual bool read_blocks(WalPosition position, std::span<char> blocks) = 0;

  // Starts read_blocks beside the caller, if it can. The returned function waits for the result,
  // and may be called once. Its destruction waits too.
  virtual std::function<bool()> start_read(WalPosition position, std::span<char> blocks) {
    return [this, position, blocks] { return read_blocks(position, blocks); };
  }

  // Durable on return. The address and the size of blocks are aligned.
  virtual void write_blocks(WalPosition position, std::string_view blocks) = 0;

  // Each is atomic, and durable after sync_directory. A created segment reads as zeros. On a full
  // disk, a creation waits for space, and returns a size below byte_count.
  virtual std::uint32_t create_segment(SegmentNumber segment, std::uint32_t byte_count) = 0;
  virtual void rename_segment(SegmentNumber old_number, SegmentNumber new_number) = 0;
  virtual void remove_segment(SegmentNumber segment) = 0;
  virtual void sync_directory() = 0;
  // An urgent creation is quick, but may make the first write of each block slower. Does not block,
  // and also applies to a creation that is running.
  virtual void set_creation_urgent(bool is_urgent) = 0;

  // Runs job beside the event loop, then completion on it. At most one job per queue at a time.
  virtual void start_job(DiskQueue queue, std::function<void()> job,
                         std::function<void()> completion) = 0;

  // Neither blocks. A write is atomic and survives the process but not a reboot.
  virtual std::optional<WalMarker> read_marker() = 0;
  virtual void write_marker(const WalMarker& marker) = 0;
  // The time since the last write, suspensions included.
  virtual Duration get_marker_age() = 0;
  // The position of the last marker of log_id that was written for this directory, as opposed to a
  // copy of it.
  virtual std::optional<WalPosition> read_directory_end(std::uint64_t log_id) = 0;

  // V4: the end record is a durable end that is stored outside the WAL's directory. An interrupted
  // write leaves the previous one. A read that finds none of log_id returns an unset boundary.
  virtual Result<WalBoundary> read_end_record(std::uint64_t log_id) = 0;
  // Durable on return.
  virtual void write_end_record(const WalBoundary& end) = 0;
};

}  // namespace tandemkv
