#include "wal/segmented_wal.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/check.h"
#include "common/config.h"
#include "common/yield_point.h"
#include "wal/wal_reader.h"
#include "wire/frame.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_retained_buffer_bytes = 8 * mebibyte;
// Each write has a sync, and on a saturated disk waits for a request of every other writer.
constexpr std::size_t max_write_bytes = 4 * mebibyte;
constexpr std::size_t recovery_readahead_bytes = 4 * mebibyte;

}  // namespace

SegmentedWal::SegmentedWal(std::unique_ptr<WalDisk> disk, std::size_t max_segment_bytes,
                           bool accepts_damage)
    : disk_(*disk),
      pool_(disk_, max_segment_bytes, [this] { start_pending_jobs(); }),
      block_bytes_(disk_.get_block_bytes()),
      accepts_damage_(accepts_damage),
      owned_disk_(std::move(disk)) {}

Result<WalRecovery> SegmentedWal::recover_frames(
    std::string_view cursor, WalPosition min_end, BootId fresh_boot_id,
    const std::function<void(std::string_view)>& handle_frame) {
  end_ = {.log_id = to_integer(fresh_boot_id)};
  Result<WalRecovery> recovery =
      cursor.empty() ? WalRecovery{.boot_id = fresh_boot_id, .has_unread_frames = has_any_frames()}
                     : replay_batches(cursor, min_end, fresh_boot_id, handle_frame);
  if (recovery.is_ok()) {
    condition_ = recovery->condition;
    boot_id_ = recovery->boot_id;
  }
  return recovery;
}

// Without a log id, no checksum can be verified. Only empty batches precede a segment's first
// frame.
bool SegmentedWal::has_any_frames() {
  const std::span<char> block = reserve_blocks(staging_buffer_, block_bytes_, block_bytes_);
  for (const auto& [segment, byte_count] : pool_.get_segments()) {
    for (std::uint32_t offset = 0; offset < byte_count; offset += block_bytes_) {
      if (!disk_.read_blocks({segment, offset}, block)) {
        return true;
      }
      FragmentHeader header;
      std::memcpy(&header, block.data(), sizeof header);
      if (header.magic != FragmentHeader().magic || header.version != wal_format_version) {
        break;
      }
      if (header.payload_bytes > 0) {
        return true;
      }
    }
  }
  return false;
}

std::string SegmentedWal::start_writing() {
  const bool starts_chain =
      condition_ == WalCondition::Empty || condition_ == WalCondition::Damaged;
  if (starts_chain) {  // In a new segment, which leaves the old contents intact.
    end_.position = pool_.append_segment(end_.position.segment);
    end_.checksum = to_integer(boot_id_);
  }
  const WalBoundary start = starts_chain ? end_ : recovery_start_;
  pool_.set_live_range((condition_ == WalCondition::Empty ? end_ : recovery_start_).position,
                       end_.position);
  // The marker is the only evidence against an old WAL until the caller's exclusions are durable.
  // So neither the marker nor the WAL's end moves before their batch.
  const bool is_old = condition_ == WalCondition::Old;
  if (!is_old) {
    // This overwrites the header of a torn tail. Otherwise a later torn write could supply the
    // missing blocks and restore a batch that this recovery has reported as absent.
    write_empty_batch();
  }
  if (starts_chain) {
    // Recovery from the old cursor finds either empty batch as a later one, so Damaged persists
    // without the marker, even if one of them is corrupted.
    write_empty_batch();
  }
  durable_end_ = end_;
  if (!is_old) {
    disk_.write_marker({end_, boot_id_});
  }
  start_pending_jobs();
  return encode_cursor(start);
}

void SegmentedWal::renew_marker() {
  if (condition_ != WalCondition::Old || durable_batch_ > 0) {
    disk_.write_marker({durable_end_, boot_id_});
  }
}

Result<WalRecovery> SegmentedWal::replay_batches(
    std::string_view cursor, WalPosition min_end, BootId fresh_boot_id,
    const std::function<void(std::string_view)>& handle_frame) {
  if (Status status = check_wal_version(cursor.front()); !status.is_ok()) {
    return status;
  }
  const WalBoundary start = decode_cursor(cursor);
  end_ = durable_end_ = recovery_start_ = start;
  const Result<WalBoundary> end_record =
      accepts_damage_ ? WalBoundary() : disk_.read_end_record(start.log_id);
  if (!end_record.is_ok()) {
    return end_record.get_status();
  }
  bool contains_end_record = end_record->position <= start.position;
  const std::optional<WalMarker> marker = disk_.read_marker();
  const bool is_marker_expired = disk_.get_marker_age() >= marker_lifetime;
  WalReader reader(disk_, pool_.get_segments(), end_, recovery_readahead_bytes);
  reader.enable_prefetching();
  bool has_cursor_batch = false;
  bool contains_marker = false;
  WalPosition last_batch_start;
  while (std::optional<std::string_view> batch = reader.read_batch()) {
    while (const std::optional<std::string_view> payload = take_frame(*batch)) {
      handle_frame(*payload);
    }
    CHECK_INVARIANT(batch->empty(), "a WAL batch ends with {} bytes of an incomplete frame",
                    batch->size());
    last_batch_start = end_.position;
    end_ = durable_end_ = reader.get_end();
    has_cursor_batch = true;
    contains_marker |= marker && marker->durable_end == end_;
    contains_end_record |= *end_record == end_;
  }
  const bool has_later_batch = reader.has_later_batch();
  if (!reader.get_status().is_ok()) {
    return reader.get_status();
  }
  const std::string_view remedy =
      accepts_damage_ ? "put the right files back, or empty both wal/ and store/ so that the other "
                        "replicas rebuild the node"
                      : "put the right files back, or restore a backup, since no other replica "
                        "can rebuild the node";
  if (!has_cursor_batch &&
      (!has_later_batch || !pool_.get_segments().contains(start.position.segment))) {
    return make_error(ErrorCode::IoError,
                      "the WAL has no batch at offset {} of segment {}, where the record store "
                      "continues, so one of them is incomplete, old or of another node; {}",
                      start.position.offset, start.position.segment, remedy);
  }
  if (reader.has_truncated_segment() || end_.position < min_end ||
      (has_later_batch && (reader.has_gap() || !accepts_damage_))) {
    return make_error(ErrorCode::IoError,
                      "the WAL is corrupt, incomplete or an old copy from offset {} of segment {} "
                      "on; {}",
                      end_.position.offset, end_.position.segment, remedy);
  }
  if (!contains_end_record) {
    return make_error(ErrorCode::IoError,
                      "the WAL is corrupt, incomplete or an old copy: it lacks the write at offset "
                      "{} of segment {} that the file wal-end notes; {}. To accept these files, "
                      "delete wal-end",
                      end_record->position.offset, end_record->position.segment, remedy);
  }
  if (has_later_batch) {
    return WalRecovery{WalCondition::Damaged, fresh_boot_id};
  }
  if (contains_marker) {
    // The sync of an unacknowledged batch may have failed, which leaves it only in a cache.
    if (end_ != marker->durable_end && !rewrite_blocks(last_batch_start, end_.position)) {
      return make_error(ErrorCode::IoError,
                        "cannot read the WAL batch at offset {} of segment {} again",
                        last_batch_start.offset, last_batch_start.segment);
    }
    return is_marker_expired ? WalRecovery{WalCondition::Unknown, fresh_boot_id}
                             : WalRecovery{WalCondition::Current, marker->boot_id};
  }
  // A marker of another log, or one that this WAL has passed, was left by a start on other files,
  // and does not tell which files are newer. Only a sole replica cannot leave that to a leader.
  const WalPosition max_ignored_marker = accepts_damage_ ? end_.position : start.position;
  const bool is_marker_ignored = !marker || marker->durable_end.log_id != start.log_id ||
                                 marker->durable_end.position <= max_ignored_marker;
  const std::optional<WalPosition> directory_end = disk_.read_directory_end(start.log_id);
  const bool has_lost_batches = marker && directory_end && end_.position < *directory_end;
  if (is_marker_ignored && !has_lost_batches) {
    return WalRecovery{WalCondition::Unknown, fresh_boot_id};
  }
  if (accepts_damage_) {
    return WalRecovery{WalCondition::Old, fresh_boot_id, marker->boot_id,
                       directory_end ? std::optional(has_lost_batches) : std::nullopt};
  }
  const WalPosition missing = has_lost_batches ? *directory_end : marker->durable_end.position;
  return make_error(ErrorCode::IoError,
                    "the WAL is corrupt, incomplete or an old copy: it lacks the write at offset "
                    "{} of segment {} that the runtime marker notes; {}. To accept these files, "
                    "delete the marker",
                    missing.offset, missing.segment, remedy);
}

bool SegmentedWal::rewrite_blocks(WalPosition start, WalPosition end) {
  const SegmentMap& segments = pool_.get_segments();
  for (auto segment = segments.find(start.segment); segment != segments.upper_bound(end.segment);
       ++segment) {
    const std::uint32_t end_offset = segment->first == end.segment ? end.offset : segment->second;
    for (WalPosition position = std::max(start, {segment->first, 0}); position.offset < end_offset;
         position.offset += max_write_bytes) {
      const std::span<char> blocks = reserve_blocks(
          staging_buffer_, std::min<std::size_t>(end_offset - position.offset, max_write_bytes),
          block_bytes_);
      if (!disk_.read_blocks(position, blocks)) {
        return false;
      }
      disk_.write_blocks(position, {blocks.data(), blocks.size()});
    }
  }
  return true;
}

void SegmentedWal::write_empty_batch() {
  while (!allocate_fragments()) {
    pool_.append_segment(end_.position.segment);
  }
  write_fragments();
}

void SegmentedWal::start_write() {
  CHECK_INVARIANT(!is_writing() && !open_buffer_.is_empty(),
                  "open_batch={} has {} bytes and durable_batch={}", open_batch_,
                  open_buffer_.get_size(), durable_batch_);
  std::swap(open_buffer_, closed_buffer_);
  ++open_batch_;
  is_waiting_for_space_ = true;
  start_pending_jobs();
}

std::string SegmentedWal::start_checkpoint() {
  CHECK_INVARIANT(!is_writing(), "batch {} is being written", open_batch_ - 1);
  pool_.start_cycle();
  return encode_cursor(end_);
}

void SegmentedWal::release_segments(std::string_view cursor) {
  pool_.release_before(decode_cursor(cursor).position);
  start_pending_jobs();
}

void SegmentedWal::retain_segments(WalPosition start) {
  pool_.retain_segments(start.segment);
  start_pending_jobs();
}

void SegmentedWal::read_slice(const WalBoundary& start, std::size_t max_bytes,
                              std::function<void(const WalSlice&)> callback) {
  const auto slice = std::make_shared<WalSlice>();
  // A segment that is recycled meanwhile fails the read or its checksums.
  auto read_batches = [&disk = disk_, segments = pool_.get_segments(), end = durable_end_.position,
                       start, max_bytes, slice] {
    WalReader reader(disk, segments, start, max_bytes / 8 * 9);
    slice->frames.reserve_tail(max_bytes / 8 * 9);
    for (std::size_t byte_count = 0; byte_count < max_bytes && reader.get_end().position < end;) {
      const std::optional<std::string_view> batch = reader.read_batch();
      if (!batch) {
        slice->is_next_unreadable = true;
        break;
      }
      slice->frames.append_bytes(*batch);
      yield_for_bytes(batch->size());
      byte_count += get_fragment_bytes(batch->size(), disk.get_block_bytes());
    }
    slice->end = reader.get_end();
  };
  disk_.start_job(DiskQueue::Read, std::move(read_batches),
                  [slice, callback = std::move(callback)] { callback(*slice); });
}

void SegmentedWal::start_pending_jobs() {
  if (is_waiting_for_space_ && allocate_fragments()) {
    is_waiting_for_space_ = false;
    disk_.start_job(
        DiskQueue::Commit, [this] { write_fragments(); },
        [this] {
          disk_.write_marker({end_, boot_id_});
          durable_end_ = end_;
          ++durable_batch_;
        });
  }
  pool_.start_maintenance(is_waiting_for_space_ ? closed_buffer_.get_size() : 0);
}

bool SegmentedWal::allocate_fragments() {
  fragments_.clear();
  const SegmentMap& segments = pool_.get_segments();
  std::uint64_t remaining_bytes = closed_buffer_.get_size();
  std::uint64_t allocated_bytes = 0;
  std::uint32_t offset = end_.position.offset;
  for (auto segment = segments.find(end_.position.segment); segment != segments.end();
       ++segment, offset = 0) {
    while (offset < segment->second) {
      const auto payload_bytes = static_cast<std::uint32_t>(std::min<std::uint64_t>(
          remaining_bytes,
          std::min(segment->second - offset, max_fragment_bytes) - sizeof(FragmentHeader)));
      fragments_.push_back({{segment->first, offset}, payload_bytes});
      const std::uint64_t fragment_bytes = get_fragment_bytes(payload_bytes, block_bytes_);
      offset += fragment_bytes;
      allocated_bytes += fragment_bytes;
      remaining_bytes -= payload_bytes;
      if (remaining_bytes == 0) {
        pool_.extend_live_range({segment->first, offset}, allocated_bytes);
        return true;
      }
    }
  }
  return false;
}

void SegmentedWal::encode_fragment(const Fragment& fragment, WalPosition batch_start,
                                   std::string_view& remainder, std::span<char> blocks) {
  const auto [position, payload_bytes] = fragment;
  char* const payload = blocks.data() + sizeof(FragmentHeader);
  std::fill(std::copy_n(remainder.data(), payload_bytes, payload), std::to_address(blocks.end()),
            '\0');
  remainder.remove_prefix(payload_bytes);
  end_.checksum = extend_checksum(end_.checksum, {payload, payload_bytes});
  encode_fragment_header({.is_last = remainder.empty(),
                          .payload_bytes = payload_bytes,
                          .batch_start = batch_start,
                          .checksum = end_.checksum},
                         end_.log_id, position, blocks.data());
  end_.position = {position.segment, static_cast<std::uint32_t>(position.offset + blocks.size())};
}

void SegmentedWal::write_fragments() {
  const WalPosition batch_start = end_.position;
  std::string_view remainder = closed_buffer_.get_view();
  const auto get_bytes = [&](const Fragment& fragment) {
    return get_fragment_bytes(fragment.payload_bytes, block_bytes_);
  };
  for (auto fragment = fragments_.begin(), end = fragment; fragment != fragments_.end();) {
    const WalPosition start = fragment->position;
    std::size_t byte_count = 0;
    for (; end != fragments_.end() && end->position.segment == start.segment &&
           byte_count < max_write_bytes;
         ++end) {
      byte_count += get_bytes(*end);
    }
    const std::span<char> blocks = reserve_blocks(staging_buffer_, byte_count, block_bytes_);
    for (; fragment != end; ++fragment) {
      encode_fragment(
          *fragment, batch_start, remainder,
          blocks.subspan(fragment->position.offset - start.offset, get_bytes(*fragment)));
    }
    disk_.write_blocks(start, {blocks.data(), blocks.size()});
  }
  // No leader would notice that the last batches are gone, and they would look like a torn write.
  if (!accepts_damage_) {
    disk_.write_end_record(end_);
  }
  closed_buffer_.clear_contents();
  if (closed_buffer_.get_capacity() > max_retained_buffer_bytes) {
    closed_buffer_ = {};
  }
}

}  // namespace tandemkv
