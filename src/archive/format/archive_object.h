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

  static void visit_fields(auto& self, auto& visit) {
    visit(self.offset, self.byte_count, self.checksum);
  }
};

class ArchiveObjectWriter {
 public:
  // Precondition: contents has at most max_object_bytes.
  ObjectBlock add_block(std::string_view contents);
  [[nodiscard]] std::size_t get_block_bytes() const { return blocks_.size(); }

  // As ObjectStore::create_object. The checksum of index also covers name and cluster_id, so an
  // object that was copied to another name or archive is invalid.
  Result<bool> create_object(ObjectStore& store, std::string_view name, ClusterId cluster_id,
                             const auto& index) const {
    return store.create_object(name, encode_object(name, cluster_id, encode_to_string(index)));
  }

 private:
  [[nodiscard]] std::string encode_object(std::string_view name, ClusterId cluster_id,
                                          std::string_view index) const;

  std::string blocks_;
};

// Returns only bytes that match their checksums. Every error names the object.
class ArchiveObjectReader {
 public:
  // With reads_whole_object, one request serves the index and all blocks.
  ArchiveObjectReader(ObjectStore& store, std::string name, ClusterId cluster_id,
                      bool reads_whole_object)
      : store_(store),
        name_(std::move(name)),
        cluster_id_(cluster_id),
        reads_whole_object_(reads_whole_object) {}

  // Returns nothing if the object is absent. Index must not have views.
  template <typename Index>
  Result<std::optional<Index>> read_index() {
    const Result<std::optional<std::string>> bytes = read_index_bytes();
    if (!bytes.is_ok()) {
      return bytes.get_status();
    }
    std::optional<Index> index;
    if (*bytes && !decode_fields(**bytes, index.emplace())) {
      return make_damage_error("its index is malformed");
    }
    return index;
  }
  // Precondition: block is of the index that read_index has returned.
  Result<std::string> read_block(const ObjectBlock& block);

 private:
  Result<std::optional<std::string>> read_index_bytes();
  // It is an error if the object has been deleted meanwhile.
  Result<std::string> read_range(ObjectRange range);
  [[nodiscard]] Status make_damage_error(std::string_view cause) const;

  ObjectStore& store_;
  const std::string name_;
  const ClusterId cluster_id_;
  const bool reads_whole_object_;
  std::string first_bytes_;  // The header, or the whole object.
  std::uint64_t block_offset_ = 0;
};

}  // namespace tandemkv
