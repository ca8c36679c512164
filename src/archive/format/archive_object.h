#pragma once

// Every object of an archive is the 19 bytes "TandemKV archive 1\n", the size and the checksum of
// its index as two little-endian 64-bit integers, the index, and blocks. The index precedes the
// blocks, so that a reader finds it without knowing the object's size.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "archive/objects/object_store.h"
#include "common/types.h"
#include "wire/codec.h"

namespace tandemkv {

// A Zstandard frame.
struct ObjectBlock {
  std::uint64_t offset = 0;  // From the end of the index.
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;

  [[nodiscard]] std::uint64_t get_end() const { return offset + byte_count; }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.offset, self.byte_count, self.checksum);
  }
};

// Appends the frame of contents to blocks. Precondition: contents has at most max_object_bytes.
ObjectBlock append_block(std::string& blocks, std::string_view contents);

// The checksum of encoded_index also covers name and cluster_id, so an object that was copied to
// another name or archive is invalid.
std::string encode_object(std::string_view name, ClusterId cluster_id,
                          std::string_view encoded_index, std::string_view blocks);

// Some of an object's blocks, in memory.
struct BlockRange {
  std::string name;  // Of the object, for errors.
  std::uint64_t offset = 0;
  std::string bytes;

  // Fails unless the block matches its checksum. Precondition: it is within the range.
  [[nodiscard]] Result<std::string> decode_block(const ObjectBlock& block) const;
};

// Where the blocks of an object are.
struct BlockLocation {
  std::string name;
  std::uint64_t offset = 0;  // The end of the index.

  // Reads from the offset of one block to the end of another, in one request.
  Result<BlockRange> read_blocks(ObjectStore& store, std::uint64_t begin, std::uint64_t end) const;
};

struct EncodedIndex {
  std::string bytes;
  BlockLocation blocks;
};

// Returns nothing if the object is absent, and else only bytes that match their checksum.
Result<std::optional<EncodedIndex>> read_encoded_index(ObjectStore& store, const std::string& name,
                                                       ClusterId cluster_id);

Status make_damage_error(std::string_view name, std::string_view cause);
Status make_absence_error(std::string_view name);

}  // namespace tandemkv
