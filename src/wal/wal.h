#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "common/byte_buffer.h"
#include "common/types.h"
#include "tandemkv/status.h"
#include "wal/wal_format.h"

namespace tandemkv {

// Numbers the group commits of one process from 1.
using BatchNumber = std::uint64_t;

// V4. A machine cannot tell whether the node has run elsewhere since, so an older marker no longer
// shows that the WAL is current. It still shows that one is old.
inline constexpr std::chrono::seconds marker_lifetime{120};

enum class WalCondition : std::uint8_t {
  Empty,    // There was no cursor.
  Current,  // V4: the WAL contains the position in the runtime marker, which has not expired.
  Unknown,  // V1: the WAL is intact up to at most a torn tail, and no marker applies to it.
  Old,      // V4: the WAL is intact, but ends before the marker of its log.
  Damaged,  // V3: the WAL is corrupt.
};

struct WalRecovery {
  WalCondition condition = WalCondition::Empty;
  BootId boot_id = BootId::None;         // The marker's if Current, or else fresh_boot_id.
  BootId marker_boot_id = BootId::None;  // Only if Old.
  // Only if Old: whether the WAL lacks a batch that was written to its own directory. Unset if the
  // marker does not know the directory.
  std::optional<bool> has_lost_batches;
  bool has_unread_frames = false;  // Only if Empty: the segments have frames of some log.
};

// Consecutive batches whose checksums are verified.
struct WalSlice {
  ByteBuffer frames;
  WalBoundary end;
  bool is_next_unreadable = false;  // The batch after end is damaged or recycled.
};

// The write-ahead log that all shards of a node share: a sequence of atomic batches of frames
// (wire/frame.h). Used on the event-loop thread, which it never blocks after start_writing.
// After an I/O error no further batch becomes durable and the process stops.
class Wal {
 public:
  virtual ~Wal() = default;

  // Call once, first. Passes the payload of every frame from cursor on to handle_frame, up to the
  // end or the first damage, makes those frames durable, and changes no file. cursor is empty, from
  // start_writing or start_checkpoint, or a durable end that a batch follows. Fails if cursor or a
  // fragment has another format version, if a read fails, if the files are incomplete or not those
  // of cursor, or if the batches end before min_end.
  virtual Result<WalRecovery> recover_frames(
      std::string_view cursor, WalPosition min_end, BootId fresh_boot_id,
      const std::function<void(std::string_view)>& handle_frame) = 0;
  // Call once, after recover_frames has succeeded. Returns a valid cursor that precedes the new
  // batches. After Empty or Damaged, they are not reachable from the recovered cursor, which keeps
  // giving the same condition until release_segments. After Old, the marker stays unchanged until
  // the first batch is durable.
  virtual std::string start_writing() = 0;
  // Restarts marker_lifetime, as each durable batch does.
  virtual void renew_marker() = 0;

  // The contents of the open batch, to which the caller appends whole frames.
  virtual ByteBuffer& get_open_buffer() = 0;
  [[nodiscard]] virtual BatchNumber get_open_batch() const = 0;
  // Every batch up to this one is durable and is covered by the runtime marker (V4).
  [[nodiscard]] virtual BatchNumber get_durable_batch() const = 0;
  [[nodiscard]] virtual bool is_writing() const = 0;
  // Closes the open batch and starts to write it. Completion wakes the event loop.
  // Precondition: !is_writing() and the open buffer is not empty.
  virtual void start_write() = 0;

  // Returns a cursor from which recovery starts with the open batch. It is valid once that batch
  // is durable. Precondition: !is_writing().
  virtual std::string start_checkpoint() = 0;
  // Recycles the segments that recovery from cursor does not need.
  virtual void release_segments(std::string_view cursor) = 0;
  // The disk space from the last released cursor, or else the recovery cursor, to the end.
  [[nodiscard]] virtual std::uint64_t get_live_bytes() const = 0;
  // Limits the space that is allocated ahead of the writes, and with it the size of new segments.
  virtual void limit_spare_bytes(std::uint64_t byte_count) = 0;

  // The end of the last durable batch. During recover_frames, the start of the current batch.
  [[nodiscard]] virtual const WalBoundary& get_durable_end() const = 0;
  // The disk space from start to the durable end.
  [[nodiscard]] virtual std::uint64_t count_bytes_from(WalPosition start) const = 0;
  // Keeps the segments from start on although they are released. Replaces the previous call.
  virtual void retain_segments(WalPosition start) = 0;
  // From now on, the present segments are deleted instead of recycled. Returns the number of the
  // first that is not among them.
  virtual SegmentNumber retire_segments() = 0;
  // True until the files of those segments are gone.
  [[nodiscard]] virtual bool has_retired_segments() const = 0;
  // Reads about max_bytes of durable batches beside the event loop. A failed read does not stop the
  // process. Precondition: start precedes the durable end.
  virtual void read_slice(const WalBoundary& start, std::size_t max_bytes,
                          std::function<void(const WalSlice&)> callback) = 0;
};

}  // namespace tandemkv
