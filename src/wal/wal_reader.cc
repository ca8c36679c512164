#include "wal/wal_reader.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace tandemkv {

std::optional<std::string_view> WalReader::read_batch() {
  batch_.clear_contents();
  has_gap_ = false;
  WalBoundary next = end_;
  auto segment = segments_.find(next.position.segment);
  while (segment != segments_.end()) {
    if (next.position.offset >= segment->second) {
      has_truncated_segment_ |= segment->second == 0;
      has_gap_ |= !segments_.contains(segment->first + 1);
      ++segment;
      next.position.offset = 0;
      continue;
    }
    next.position.segment = segment->first;
    const std::string_view input =
        read_bytes(*segment, next.position.offset, sizeof(FragmentHeader), readahead_bytes_);
    const auto header = decode_header(input, next.position);
    if (!header || header->batch_start != end_.position) {
      // A batch that names its own position starts a new chain, and has no predecessor.
      has_gap_ |= header && header->batch_start != next.position;
      break;
    }
    const std::string_view fragment = read_bytes(
        *segment, next.position.offset, sizeof *header + header->payload_bytes, readahead_bytes_);
    if (fragment.size() < sizeof *header + header->payload_bytes) {
      has_truncated_segment_ = status_.is_ok();
      break;
    }
    const std::string_view payload = fragment.substr(sizeof *header);
    next.checksum = extend_checksum(next.checksum, payload);
    if (next.checksum != header->checksum) {
      break;
    }
    next.position.offset += get_fragment_bytes(payload.size(), disk_.get_block_bytes());
    if (header->is_last != 0 && batch_.is_empty()) {
      end_ = next;
      return payload;
    }
    batch_.append_bytes(payload);
    if (header->is_last != 0) {
      end_ = next;
      return batch_.get_view();
    }
  }
  return std::nullopt;
}

bool WalReader::has_later_batch() {
  is_prefetching_ = false;
  wait_for_prefetch_ = nullptr;
  const std::uint32_t block_bytes = disk_.get_block_bytes();
  // Spare segments may amount to a whole checkpoint cycle, so only their first two blocks are
  // searched, unless they follow a segment that is in use.
  bool is_predecessor_used = true;
  for (auto entry = segments_.lower_bound(end_.position.segment); entry != segments_.end();
       ++entry) {
    const auto [segment, byte_count] = *entry;
    bool is_used = segment == end_.position.segment;
    for (std::uint32_t offset = 0;
         offset < byte_count && (offset < 2 * block_bytes || is_used || is_predecessor_used);
         offset += block_bytes) {
      const std::size_t readahead_bytes =
          offset == 0 ? std::size_t{2} * block_bytes : readahead_bytes_;
      const auto header = decode_header(read_bytes(*entry, offset, block_bytes, readahead_bytes),
                                        {segment, offset});
      if (header && header->batch_start > end_.position) {
        return true;
      }
      is_used |= header && offset == 0;
    }
    is_predecessor_used = is_used;
  }
  return false;
}

std::optional<FragmentHeader> WalReader::decode_header(std::string_view input,
                                                       WalPosition position) {
  const auto header = decode_fragment_header(input, end_.log_id, position);
  if (header && header->version != wal_format_version) {
    status_ = check_wal_version(header->version);
    return std::nullopt;
  }
  return header;
}

std::string_view WalReader::read_bytes(const SegmentMap::value_type& segment, std::uint32_t offset,
                                       std::size_t byte_count, std::size_t readahead_bytes) {
  const std::size_t remaining_bytes = segment.second - offset;
  byte_count = std::min(byte_count, remaining_bytes);
  const auto is_loaded = [&] {
    return segment.first == loaded_position_.segment && offset >= loaded_position_.offset &&
           offset + byte_count <= loaded_position_.offset + loaded_blocks_.size();
  };
  if (wait_for_prefetch_ && !is_loaded()) {
    take_prefetch({segment.first, offset});
  }
  if (!is_loaded()) {
    const std::size_t block_bytes = disk_.get_block_bytes();
    const std::size_t block_count = (std::max(byte_count, readahead_bytes) - 1) / block_bytes + 1;
    const std::span<char> blocks = reserve_blocks(
        read_buffer_, std::min(block_count * block_bytes, remaining_bytes), block_bytes);
    loaded_position_ = {segment.first, offset};
    loaded_blocks_ = {};
    if (!disk_.read_blocks(loaded_position_, blocks)) {
      status_ =
          make_error(ErrorCode::IoError, "cannot read {} bytes at offset {} of WAL segment {}",
                     blocks.size(), offset, segment.first);
      return {};
    }
    loaded_blocks_ = {blocks.data(), blocks.size()};
  }
  if (is_prefetching_ && !wait_for_prefetch_) {
    start_prefetch();
  }
  return loaded_blocks_.substr(offset - loaded_position_.offset, byte_count);
}

void WalReader::start_prefetch() {
  auto segment = segments_.find(loaded_position_.segment);
  auto offset = static_cast<std::uint32_t>(loaded_position_.offset + loaded_blocks_.size());
  if (offset >= segment->second) {
    ++segment;
    offset = 0;
  }
  if (segment != segments_.end() && offset < segment->second) {
    const std::size_t byte_count =
        std::min<std::size_t>(readahead_bytes_, segment->second - offset);
    prefetched_position_ = {segment->first, offset};
    prefetched_blocks_ =
        reserve_blocks(prefetch_buffer_, max_fragment_bytes + byte_count, disk_.get_block_bytes())
            .last(byte_count);
    wait_for_prefetch_ = disk_.start_read(prefetched_position_, prefetched_blocks_);
  }
}

// After a failure, the caller reads again and reports it.
void WalReader::take_prefetch(WalPosition position) {
  const bool is_read = std::exchange(wait_for_prefetch_, nullptr)();
  const std::size_t kept_bytes = prefetched_position_.offset - position.offset;
  if (!is_read || position.segment != prefetched_position_.segment ||
      position.offset > prefetched_position_.offset ||
      kept_bytes > std::min<std::size_t>(loaded_blocks_.size(), max_fragment_bytes)) {
    return;
  }
  char* const start = prefetched_blocks_.data() - kept_bytes;
  std::copy(loaded_blocks_.end() - kept_bytes, loaded_blocks_.end(), start);
  loaded_blocks_ = {start, kept_bytes + prefetched_blocks_.size()};
  loaded_position_ = position;
  std::swap(read_buffer_, prefetch_buffer_);
}

}  // namespace tandemkv
