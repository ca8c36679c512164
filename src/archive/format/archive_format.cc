#include "archive/format/archive_format.h"

#include "common/check.h"

namespace tandemkv {
namespace {

std::string format_sequence_path(std::uint64_t number) {
  constexpr std::uint64_t directory_capacity = 4096;
  return fmt::format("{:013x}/{:016x}", number / directory_capacity, number);
}

}  // namespace

Status check_manifest(const ManifestIndex& manifest) {
  constexpr std::uint64_t hash_count = std::uint64_t{1} << 32;
  std::uint64_t next_hash = 0;
  for (const ManifestIndex::Shard& item : manifest.shards) {
    const ArchivedCut& cut = item.cut;
    if (manifest.epoch < cut.first_epoch || manifest.epoch > cut.last_epoch) {
      return make_error(ErrorCode::IoError, "the entry of shard {} does not close cut {}",
                        item.shard, manifest.epoch);
    }
    if (item.base_index == 0 || item.base_index >= cut.index) {
      return make_error(ErrorCode::IoError, "shard {} has no base before cut {}", item.shard,
                        manifest.epoch);
    }
    if (cut.hashes.begin != next_hash || cut.hashes.end <= next_hash) {
      return make_error(ErrorCode::IoError, "in cut {}, shard {} does not continue at hash {}",
                        manifest.epoch, item.shard, next_hash);
    }
    next_hash = cut.hashes.end;
  }
  return next_hash == hash_count
             ? Status()
             : make_error(ErrorCode::IoError, "the shards of cut {} end at hash {} instead of {}",
                          manifest.epoch, next_hash, hash_count);
}

std::string make_segment_name(SegmentId id) {
  return fmt::format("segments/{}-of-{}/{}", id.part_number, id.part_count,
                     format_sequence_path(id.sequence));
}

std::string make_manifest_name(std::uint64_t number) {
  return "manifests/" + format_sequence_path(number);
}

std::string make_base_name(ShardId shard, LogIndex index) {
  return fmt::format("bases/{}/{:016x}", shard, index);
}

std::string make_base_piece_name(ShardId shard, LogIndex index, std::size_t piece_number) {
  return fmt::format("cells/{}/{:016x}/{:08x}", shard, index, piece_number);
}

}  // namespace tandemkv
