#include "archive/format/archive_format.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

#include "common/check.h"

namespace tandemkv {
namespace {

constexpr std::size_t number_digit_count = 16;

std::int64_t get_cut_time_ms(const ManifestIndex::Shard& item) { return item.cut.detail.time_ms; }

}  // namespace

const SegmentChunk* SegmentIndex::find_chunk(ShardId shard) const {
  const auto chunk = std::ranges::lower_bound(chunks, shard, {}, &SegmentChunk::shard);
  return chunk != chunks.end() && chunk->shard == shard ? &*chunk : nullptr;
}

std::int64_t ManifestIndex::get_earliest_time_ms() const {
  return get_cut_time_ms(*std::ranges::min_element(shards, {}, get_cut_time_ms));
}

std::int64_t ManifestIndex::get_latest_time_ms() const {
  return get_cut_time_ms(*std::ranges::max_element(shards, {}, get_cut_time_ms));
}

bool ManifestIndex::is_time_precise() const {
  return std::ranges::all_of(shards,
                             [](const Shard& item) { return item.cut.detail.is_time_precise; });
}

std::pair<std::uint64_t, std::uint64_t> ManifestIndex::find_sequences(SegmentStream stream) const {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  for (const Shard& item : shards) {
    if (item.segment.stream == stream) {
      first = first == 0 ? item.segment.sequence : std::min(first, item.segment.sequence);
      last = std::max(last, item.segment.sequence);
    }
  }
  return {first, last};
}

bool ManifestIndex::is_fenced() const {
  return std::ranges::all_of(shards, [](const Shard& item) { return item.cut.detail.is_fenced; });
}

const ManifestIndex::Shard& ManifestIndex::get_source_shard(const Shard& later_item) const {
  return *std::ranges::lower_bound(shards, later_item.cut.detail.hashes.first, {},
                                   [](const Shard& item) { return item.cut.detail.hashes.last; });
}

Status check_manifest(const ManifestIndex& manifest) {
  constexpr std::uint64_t hash_count = std::uint64_t{1} << 32;
  std::uint64_t next_hash = 0;
  for (const ManifestIndex::Shard& item : manifest.shards) {
    const CutDetail& cut = item.cut.detail;
    if (manifest.epoch < cut.first_epoch || manifest.epoch > cut.last_epoch) {
      return make_error(ErrorCode::IoError, "the entry of shard {} does not close cut {}",
                        item.shard, manifest.epoch);
    }
    if (!item.base.is_set() || item.base.id.index >= item.cut.index) {
      return make_error(ErrorCode::IoError, "shard {} has no base before cut {}", item.shard,
                        manifest.epoch);
    }
    if (cut.hashes.first != next_hash || cut.hashes.last < next_hash) {
      return make_error(ErrorCode::IoError, "in cut {}, shard {} does not continue at hash {}",
                        manifest.epoch, item.shard, next_hash);
    }
    next_hash = std::uint64_t{cut.hashes.last} + 1;
  }
  return next_hash == hash_count
             ? Status()
             : make_error(ErrorCode::IoError, "the shards of cut {} end at hash {} instead of {}",
                          manifest.epoch, next_hash, hash_count);
}

std::string make_numbered_name(std::string_view directory, std::uint64_t number) {
  constexpr std::uint64_t directory_capacity = 4096;
  return fmt::format("{}/{:013x}/{:016x}", directory, number / directory_capacity, number);
}

std::optional<std::uint64_t> parse_name_number(std::string_view component) {
  std::uint64_t number = 0;
  component = component.substr(0, component.find('-'));
  const char* const end = component.data() + component.size();
  return component.size() == number_digit_count &&
                 std::from_chars(component.data(), end, number, 16).ptr == end
             ? std::optional(number)
             : std::nullopt;
}

std::string make_stream_directory(SegmentStream stream) {
  return fmt::format("{}/{}-{}-of-{}", segment_directory, stream.partitioning.generation,
                     stream.part_number, stream.partitioning.part_count);
}

std::optional<SegmentStream> parse_stream_directory(std::string_view component) {
  const std::vector<std::string> words = absl::StrSplit(std::string(component), '-');
  SegmentStream stream;
  return words.size() == 4 && absl::SimpleAtoi(words[0], &stream.partitioning.generation) &&
                 absl::SimpleAtoi(words[1], &stream.part_number) && words[2] == "of" &&
                 absl::SimpleAtoi(words[3], &stream.partitioning.part_count)
             ? std::optional(stream)
             : std::nullopt;
}

std::string make_segment_name(SegmentId id) {
  return make_numbered_name(make_stream_directory(id.stream), id.sequence);
}

std::string make_base_directory(BaseId id) {
  return fmt::format("{}/{}/{:016x}-{:016x}", base_directory, id.shard, id.index, id.nonce);
}

std::string make_base_name(BaseId id) { return make_base_directory(id) + "/index"; }

std::string make_base_piece_name(BaseId id, std::size_t piece_number) {
  return fmt::format("{}/{:08x}", make_base_directory(id), piece_number);
}

}  // namespace tandemkv
