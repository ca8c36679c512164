#include "wal/wal_reader.h"

namespace tandemkv {

std::optional<std::string_view> WalReader::read_batch() {
  batch_.clear_contents();
  WalBoundary next = end_;
  auto segment = segments_.find(next.position.segment);
  while (segment != segments_.end()) {
    if (next.position.offset >= segment->second) {
      ++segment;
      next.position.offset = 0;
      continue;
    }
    next.position.segment = segment->first;
    const std::string_view input = get_contents(segment).substr(next.position.offset);
    const auto header = decode_header(input, next.position);
    if (!header || header->batch_start != end_.position) {
      break;
    }
    const std::string_view payload = input.substr(sizeof *header, header->payload_bytes);
    next.checksum = extend_checksum(next.checksum, payload);
    if (next.checksum != header->checksum) {
      break;
    }
    next.position.offset += get_fragment_bytes(payload.size(), disk_.get_block_bytes());
    batch_.append_bytes(payload);
    if (header->is_last != 0) {
      end_ = next;
      return batch_.get_view();
    }
  }
  return std::nullopt;
}

bool WalReader::has_later_batch() {
  const std::uint32_t block_bytes = disk_.get_block_bytes();
  const auto contains_later_batch = [&](SegmentNumber segment, std::string_view contents) {
    for (std::uint32_t offset = 0; offset < contents.size(); offset += block_bytes) {
      const auto header = decode_header(contents.substr(offset), {segment, offset});
      if (header && header->batch_start > end_.position) {
        return true;
      }
    }
    return false;
  };
  // Spare segments may amount to a whole checkpoint cycle, so only their first two blocks are
  // searched, unless they follow a segment that is in use.
  bool is_predecessor_used = true;
  for (auto entry = segments_.lower_bound(end_.position.segment); entry != segments_.end();
       ++entry) {
    const auto [segment, byte_count] = *entry;
    const ByteBuffer start = disk_.read_segment(segment, std::min(2 * block_bytes, byte_count));
    const bool is_used =
        segment == end_.position.segment || decode_header(start.get_view(), {segment, 0});
    if (contains_later_batch(
            segment, is_used || is_predecessor_used ? get_contents(entry) : start.get_view())) {
      return true;
    }
    is_predecessor_used = is_used;
  }
  return false;
}

std::optional<FragmentHeader> WalReader::decode_header(std::string_view input,
                                                       WalPosition position) {
  const auto header = decode_fragment_header(input, end_.log_id, position);
  if (header && header->version != wal_format_version) {
    version_status_ = check_wal_version(header->version);
    return std::nullopt;
  }
  return header;
}

std::string_view WalReader::get_contents(SegmentMap::const_iterator segment) {
  if (loaded_segment_ != segment->first) {
    loaded_contents_ = disk_.read_segment(segment->first, segment->second);
    loaded_segment_ = segment->first;
  }
  return loaded_contents_.get_view();
}

}  // namespace tandemkv
