#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string_view>

#include "common/byte_buffer.h"
#include "wal/wal_disk.h"
#include "wal/wal_format.h"

namespace tandemkv {

// Reads the batches that follow a boundary. Accepts any segment contents.
class WalReader {
 public:
  // Each read of the disk asks for at least readahead_bytes, within one segment.
  WalReader(WalDisk& disk, const SegmentMap& segments, const WalBoundary& start,
            std::size_t readahead_bytes)
      : disk_(disk), segments_(segments), readahead_bytes_(readahead_bytes), end_(start) {}

  // From now on, each read starts the next one, so that the disk and the caller work in parallel.
  void enable_prefetching() { is_prefetching_ = true; }
  // Returns the next batch, valid until the next call, or nothing if it is not complete and intact.
  std::optional<std::string_view> read_batch();
  // The end of the last batch returned.
  [[nodiscard]] const WalBoundary& get_end() const { return end_; }
  // Call after read_batch returned nothing. A batch is written only after its predecessor is
  // durable, so any fragment of a later batch proves that the unreadable one is not a torn tail.
  bool has_later_batch();
  // Segments have their full size before any write, so no torn write can cause this.
  [[nodiscard]] bool has_truncated_segment() const { return has_truncated_segment_; }
  // Call after read_batch returned nothing. True if a missing segment or a missing end of a segment
  // could have caused that.
  [[nodiscard]] bool has_gap() const { return has_gap_; }
  // An error once a read has failed, or has met an intact header of another format version.
  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  std::optional<FragmentHeader> decode_header(std::string_view input, WalPosition position);
  // Returns byte_count bytes from offset on, or fewer at the segment's end or after an error. They
  // are valid until the next call.
  std::string_view read_bytes(const SegmentMap::value_type& segment, std::uint32_t offset,
                              std::size_t byte_count, std::size_t readahead_bytes);
  // Starts to read what follows loaded_blocks_.
  void start_prefetch();
  // Makes the prefetched blocks the loaded ones, if they continue the bytes from position on.
  void take_prefetch(WalPosition position);

  WalDisk& disk_;
  const SegmentMap& segments_;
  const std::size_t readahead_bytes_;
  WalBoundary end_;
  ByteBuffer read_buffer_;
  std::string_view loaded_blocks_;  // In read_buffer_.
  WalPosition loaded_position_;
  ByteBuffer batch_;
  Status status_;
  bool has_truncated_segment_ = false;
  bool has_gap_ = false;
  bool is_prefetching_ = false;
  ByteBuffer prefetch_buffer_;
  std::span<char> prefetched_blocks_;  // In prefetch_buffer_, after room for one fragment.
  WalPosition prefetched_position_;
  std::function<bool()> wait_for_prefetch_;  // Last, so that the read ends before its buffer.
};

}  // namespace tandemkv
