#include "storage/wal_reader.h"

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
    const auto header = decode_fragment_header(input, next.log_id, next.position);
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
  // Spare segments may amount to a whole checkpoint cycle, so one is searched only if it or its
  // predecessor is known to be in use.
  bool is_predecessor_used = true;
  for (auto segment = segments_.lower_bound(end_.position.segment); segment != segments_.end();
       ++segment) {
    const bool is_used = segment->first == end_.position.segment || has_first_header(segment);
    if ((is_used || is_predecessor_used) && contains_later_batch(segment)) {
      return true;
    }
    is_predecessor_used = is_used;
  }
  return false;
}

bool WalReader::has_first_header(SegmentMap::const_iterator segment) {
  const ByteBuffer block =
      disk_.read_segment(segment->first, std::min(disk_.get_block_bytes(), segment->second));
  return decode_fragment_header(block.get_view(), end_.log_id, {segment->first, 0}).has_value();
}

bool WalReader::contains_later_batch(SegmentMap::const_iterator segment) {
  const std::string_view contents = get_contents(segment);
  for (std::uint32_t offset = 0; offset < contents.size(); offset += disk_.get_block_bytes()) {
    const auto header =
        decode_fragment_header(contents.substr(offset), end_.log_id, {segment->first, offset});
    if (header && header->batch_start > end_.position) {
      return true;
    }
  }
  return false;
}

std::string_view WalReader::get_contents(SegmentMap::const_iterator segment) {
  if (loaded_segment_ != segment->first) {
    loaded_contents_ = disk_.read_segment(segment->first, segment->second);
    loaded_segment_ = segment->first;
  }
  return loaded_contents_.get_view();
}

}  // namespace tandemkv
