#pragma once

#include <optional>
#include <string_view>

#include "common/byte_buffer.h"
#include "wal/wal_disk.h"
#include "wal/wal_format.h"

namespace tandemkv {

// Reads the batches that follow a boundary. Accepts any segment contents.
class WalReader {
 public:
  WalReader(WalDisk& disk, const SegmentMap& segments, const WalBoundary& start)
      : disk_(disk), segments_(segments), end_(start) {}

  // Returns the next batch, valid until the next call, or nothing if it is not complete and intact.
  std::optional<std::string_view> read_batch();
  // The end of the last batch returned.
  [[nodiscard]] const WalBoundary& get_end() const { return end_; }
  // Call after read_batch returned nothing. A batch is written only after its predecessor is
  // durable, so any fragment of a later batch proves that the unreadable one is not a torn tail.
  bool has_later_batch();
  // An error once the reader has met an intact header of another format version. It skips those.
  [[nodiscard]] const Status& get_version_status() const { return version_status_; }

 private:
  std::optional<FragmentHeader> decode_header(std::string_view input, WalPosition position);
  std::string_view get_contents(SegmentMap::const_iterator segment);

  WalDisk& disk_;
  const SegmentMap& segments_;
  WalBoundary end_;
  std::optional<SegmentNumber> loaded_segment_;
  ByteBuffer loaded_contents_;
  ByteBuffer batch_;
  Status version_status_;
};

}  // namespace tandemkv
