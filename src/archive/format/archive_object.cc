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

Result<std::string> read_existing_range(ObjectStore& store, const std::string& name,
                                        ObjectRange range) {
  Result<std::optional<std::string>> bytes = store.read_object(name, range);
  if (!bytes.is_ok() || !*bytes) {
    return bytes.is_ok() ? make_absence_error(name) : bytes.get_status();
  }
  return std::move(**bytes);
}

}  // namespace

ObjectBlock append_block(std::string& blocks, std::string_view contents) {
  CHECK_INVARIANT(contents.size() <= max_object_bytes,
                  "a block of {} bytes exceeds max_object_bytes={}", contents.size(),
                  max_object_bytes);
  // Creating a context costs as much as compressing a small block.
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const std::size_t offset = blocks.size();
  blocks.resize(offset + ZSTD_compressBound(contents.size()));
  const std::size_t byte_count =
      ZSTD_compressCCtx(context.get(), &blocks[offset], blocks.size() - offset, contents.data(),
                        contents.size(), /*compressionLevel=*/1);
  CHECK_INVARIANT(ZSTD_isError(byte_count) == 0, "cannot compress {} bytes: {}", contents.size(),
                  ZSTD_getErrorName(byte_count));
  blocks.resize(offset + byte_count);
  return {offset, byte_count, compute_checksum(std::string_view(blocks).substr(offset))};
}

std::string encode_object(std::string_view name, ClusterId cluster_id,
                          std::string_view encoded_index, std::string_view blocks) {
  const IndexHeader header{encoded_index.size(),
                           compute_index_checksum(name, cluster_id, encoded_index)};
  std::string bytes(archive_magic);
  bytes.append(reinterpret_cast<const char*>(&header), sizeof(header))
      .append(encoded_index)
      .append(blocks);
  return bytes;
}

Result<std::string> BlockRange::decode_block(const ObjectBlock& block) const {
  const std::string_view frame =
      std::string_view(bytes).substr(block.offset - offset, block.byte_count);
  // The error values of the size exceed the limit too.
  if (const std::uint64_t byte_count = ZSTD_getFrameContentSize(frame.data(), frame.size());
      compute_checksum(frame) == block.checksum && byte_count <= max_object_bytes) {
    std::string contents(byte_count, '\0');
    if (ZSTD_decompress(contents.data(), byte_count, frame.data(), frame.size()) == byte_count) {
      return contents;
    }
  }
  return make_damage_error(name, fmt::format("its block at offset={} is changed", block.offset));
}

Result<BlockRange> BlockLocation::read_blocks(ObjectStore& store, std::uint64_t begin,
                                              std::uint64_t end) const {
  Result<std::string> bytes = read_existing_range(store, name, {offset + begin, end - begin});
  return bytes.is_ok() ? Result(BlockRange{name, begin, std::move(*bytes)}) : bytes.get_status();
}

Result<std::optional<EncodedIndex>> read_encoded_index(ObjectStore& store, const std::string& name,
                                                       ClusterId cluster_id) {
  // That has most indexes, and so saves a round trip to a distant store.
  constexpr std::size_t start_bytes = std::size_t{32} << 10;
  const Result<std::optional<std::string>> start =
      store.read_object(name, ObjectRange{0, start_bytes, /*may_exceed_object=*/true});
  if (!start.is_ok() || !*start) {
    return start.is_ok() ? Result(std::optional<EncodedIndex>()) : start.get_status();
  }
  if ((*start)->size() < object_header_bytes || !(*start)->starts_with(archive_magic)) {
    return make_damage_error(name, "it does not start as archive format 1 does");
  }
  IndexHeader header;
  std::memcpy(&header, &(**start)[archive_magic.size()], sizeof(header));
  if (header.byte_count == 0 || header.byte_count > max_object_bytes - object_header_bytes) {
    return make_damage_error(name, "the size of its index is out of range");
  }
  Result<std::string> index =
      header.byte_count <= (*start)->size() - object_header_bytes
          ? (*start)->substr(object_header_bytes, header.byte_count)
          : read_existing_range(store, name, {object_header_bytes, header.byte_count});
  if (!index.is_ok()) {
    return index.get_status();
  }
  if (compute_index_checksum(name, cluster_id, *index) != header.checksum) {
    return make_damage_error(name, "its index is changed, or is of another name or cluster");
  }
  return std::optional(
      EncodedIndex{std::move(*index), {name, object_header_bytes + header.byte_count}});
}

Status make_damage_error(std::string_view name, std::string_view cause) {
  return make_error(ErrorCode::IoError, "object {} is damaged: {}", name, cause);
}

Status make_absence_error(std::string_view name) {
  return make_error(ErrorCode::IoError, "object {} is missing from the archive", name);
}

}  // namespace tandemkv
