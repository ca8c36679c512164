#include "archive/format/archive_object.h"

#include <zstd.h>

#include <cstring>

#include "common/check.h"
#include "common/checksum.h"

namespace tandemkv {
namespace {

constexpr std::string_view archive_magic = "TandemKV archive 1\n";

struct IndexHeader {
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;
};

constexpr std::size_t object_header_bytes = archive_magic.size() + sizeof(IndexHeader);

std::uint64_t compute_index_checksum(std::string_view name, ClusterId cluster_id,
                                     std::string_view index) {
  return compute_checksum(index, compute_checksum(name, to_integer(cluster_id)));
}

}  // namespace

ObjectBlock ArchiveObjectWriter::add_block(std::string_view contents) {
  CHECK_INVARIANT(contents.size() <= max_object_bytes,
                  "a block of {} bytes exceeds max_object_bytes={}", contents.size(),
                  max_object_bytes);
  const std::size_t offset = blocks_.size();
  blocks_.resize(offset + ZSTD_compressBound(contents.size()));
  const std::size_t byte_count =
      ZSTD_compress(&blocks_[offset], blocks_.size() - offset, contents.data(), contents.size(),
                    /*compressionLevel=*/1);
  CHECK_INVARIANT(ZSTD_isError(byte_count) == 0, "cannot compress {} bytes: {}", contents.size(),
                  ZSTD_getErrorName(byte_count));
  blocks_.resize(offset + byte_count);
  return {offset, byte_count, compute_checksum(std::string_view(blocks_).substr(offset))};
}

std::string ArchiveObjectWriter::encode_object(std::string_view name, ClusterId cluster_id,
                                               std::string_view index) const {
  const IndexHeader header{index.size(), compute_index_checksum(name, cluster_id, index)};
  return std::string(archive_magic)
      .append(reinterpret_cast<const char*>(&header), sizeof(header))
      .append(index)
      .append(blocks_);
}

Result<std::optional<std::string>> ArchiveObjectReader::read_index_bytes() {
  Result<std::optional<std::string>> bytes = store_.read_object(
      name_,
      reads_whole_object_ ? std::nullopt : std::optional(ObjectRange{0, object_header_bytes}));
  if (!bytes.is_ok() || !*bytes) {
    return bytes;
  }
  first_bytes_ = std::move(**bytes);
  if (first_bytes_.size() < object_header_bytes || !first_bytes_.starts_with(archive_magic)) {
    return make_error(ErrorCode::IoError, "object {} is damaged, or is not of archive format 1",
                      name_);
  }
  IndexHeader header;
  std::memcpy(&header, &first_bytes_[archive_magic.size()], sizeof(header));
  if (header.byte_count == 0 || header.byte_count > max_object_bytes - object_header_bytes) {
    return make_damage_error("the size of its index is out of range");
  }
  Result<std::string> index = read_range({object_header_bytes, header.byte_count});
  if (!index.is_ok()) {
    return index.get_status();
  }
  if (compute_index_checksum(name_, cluster_id_, *index) != header.checksum) {
    return make_damage_error("its index is changed, or is of another name or cluster");
  }
  block_offset_ = object_header_bytes + header.byte_count;
  return std::optional(std::move(*index));
}

Result<std::string> ArchiveObjectReader::read_block(const ObjectBlock& block) {
  const Result<std::string> frame = read_range({block_offset_ + block.offset, block.byte_count});
  if (!frame.is_ok()) {
    return frame.get_status();
  }
  // The error values of the size exceed the limit too.
  if (const std::uint64_t byte_count = ZSTD_getFrameContentSize(frame->data(), frame->size());
      compute_checksum(*frame) == block.checksum && byte_count <= max_object_bytes) {
    std::string contents(byte_count, '\0');
    if (ZSTD_decompress(contents.data(), byte_count, frame->data(), frame->size()) == byte_count) {
      return contents;
    }
  }
  return make_damage_error(fmt::format("its block at offset={} is changed", block.offset));
}

Result<std::string> ArchiveObjectReader::read_range(ObjectRange range) {
  if (reads_whole_object_) {
    if (range.offset > first_bytes_.size() ||
        range.byte_count > first_bytes_.size() - range.offset) {
      return make_damage_error("it is truncated");
    }
    return first_bytes_.substr(range.offset, range.byte_count);
  }
  Result<std::optional<std::string>> bytes = store_.read_object(name_, range);
  if (!bytes.is_ok()) {
    return bytes.get_status();
  }
  if (!*bytes) {
    return make_error(ErrorCode::IoError, "object {} was deleted during its read", name_);
  }
  return std::move(**bytes);
}

Status ArchiveObjectReader::make_damage_error(std::string_view cause) const {
  return make_error(ErrorCode::IoError, "object {} is damaged: {}", name_, cause);
}

}  // namespace tandemkv
