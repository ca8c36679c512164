#include "wal/segment_pool.h"

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

#include "common/check.h"

namespace tandemkv {
namespace {

constexpr std::uint64_t min_segment_blocks = 16;
constexpr std::uint64_t segment_size_ratio = 32;  // Largest to smallest.
constexpr std::uint64_t segment_limit_bytes = std::uint64_t{1} << 30;
// Filling the blocks of such a batch takes the disk longer than the metadata write that it saves.
constexpr std::uint64_t large_batch_bytes = max_fragment_bytes / 2;
constexpr WalPosition max_position = {std::numeric_limits<SegmentNumber>::max(), 0};

std::uint64_t round_to_blocks(std::uint64_t byte_count, const WalDisk& disk) {
  const std::uint64_t block_bytes = disk.get_block_bytes();
  return std::clamp(byte_count / block_bytes * block_bytes, min_segment_blocks * block_bytes,
                    segment_limit_bytes);
}

}  // namespace

SegmentPool::SegmentPool(WalDisk& disk, std::size_t max_segment_bytes,
                         std::function<void()> handle_growth)
    : disk_(disk),
      max_segment_bytes_(round_to_blocks(max_segment_bytes, disk)),
      min_segment_bytes_(round_to_blocks(max_segment_bytes_ / segment_size_ratio, disk)),
      handle_growth_(std::move(handle_growth)),
      segments_(disk.list_segments()) {
  for (auto& [segment, byte_count] : segments_) {
    byte_count -= byte_count % disk.get_block_bytes();
    next_segment_ = segment + 1;
  }
}

WalPosition SegmentPool::append_segment(SegmentNumber min_segment) {
  const SegmentNumber segment = std::max(next_segment_, min_segment + 1);
  next_segment_ = segment + 1;
  segments_[segment] = disk_.create_segment(segment, min_segment_bytes_);
  disk_.sync_directory();
  spare_bytes_ += segments_[segment];
  return {segment, 0};
}

void SegmentPool::set_live_range(WalPosition start, WalPosition end) {
  start_ = start;
  end_ = end;
  live_bytes_ = count_bytes(start, end);
  spare_bytes_ = count_bytes(end, max_position);
}

void SegmentPool::extend_live_range(WalPosition end, std::uint64_t byte_count) {
  end_ = end;
  is_last_batch_large_ = byte_count >= large_batch_bytes;
  live_bytes_ += byte_count;
  spare_bytes_ -= byte_count;
}

void SegmentPool::release_before(WalPosition start) {
  CHECK_INVARIANT(start <= end_, "released segment {} offset {} is past segment {} offset {}",
                  start.segment, start.offset, end_.segment, end_.offset);
  if (start > start_) {
    const std::uint64_t byte_count = count_bytes(start_, start);
    cycle_bytes_ = byte_count + (std::exchange(is_new_cycle_, false) ? 0 : cycle_bytes_);
    live_bytes_ -= byte_count;
    start_ = start;
  }
  is_recycling_due_ = true;
}

void SegmentPool::retain_segments(SegmentNumber first_segment) {
  is_recycling_due_ |= segments_.begin()->first < std::min(first_segment, start_.segment);
  first_retained_segment_ = first_segment;
}

void SegmentPool::limit_spare_bytes(std::uint64_t byte_count) {
  is_recycling_due_ |= spare_bytes_ / 4 > byte_count;
  max_spare_bytes_ = byte_count;
}

void SegmentPool::start_maintenance(std::uint64_t blocked_bytes) {
  // Filling doubles the WAL's bytes, and batches are large when the disk is saturated.
  disk_.set_creation_urgent(is_last_batch_large_ || blocked_bytes > 0 ||
                            spare_bytes_ < get_min_spare_bytes() / 4 * 3);
  if (!is_job_running_ && std::exchange(is_recycling_due_, false)) {
    start_recycling();
  }
  if (!is_job_running_ && (blocked_bytes > 0 || spare_bytes_ < get_min_spare_bytes())) {
    start_creation(blocked_bytes);
  }
}

std::uint64_t SegmentPool::count_bytes(WalPosition start, WalPosition end) const {
  std::uint64_t total_bytes = 0;
  for (auto entry = segments_.lower_bound(start.segment);
       entry != segments_.end() && entry->first <= end.segment; ++entry) {
    const auto [segment, byte_count] = *entry;
    total_bytes += segment == end.segment ? std::min(end.offset, byte_count) : byte_count;
    total_bytes -= segment == start.segment ? std::min(start.offset, byte_count) : 0;
  }
  return total_bytes;
}

std::uint64_t SegmentPool::get_demand_bytes() const { return std::max(live_bytes_, cycle_bytes_); }

std::uint64_t SegmentPool::get_min_spare_bytes() const {
  return std::min(
      std::clamp(2 * get_demand_bytes(), min_segment_bytes_ / 2, 2 * max_segment_bytes_),
      max_spare_bytes_);
}

// A removal discards blocks, which stalls every sync on the device, and the segment that later
// replaces it must be filled. So the WAL shrinks only once its demand has fallen by about half.
void SegmentPool::start_recycling() {
  const std::uint64_t target_bytes =
      std::min(get_demand_bytes() / 8 * 9, max_spare_bytes_) + get_min_spare_bytes();
  std::vector<SegmentNumber> removals;
  std::vector<std::pair<SegmentNumber, SegmentNumber>> renames;
  SegmentMap added_segments;
  for (auto last = std::prev(segments_.end());
       last->first > end_.segment && spare_bytes_ - last->second >= target_bytes;
       last = std::prev(segments_.erase(last))) {
    spare_bytes_ -= last->second;
    removals.push_back(last->first);
  }
  std::uint64_t expected_spare_bytes = spare_bytes_;
  for (auto first = segments_.begin();
       first->first < std::min(start_.segment, first_retained_segment_);
       first = segments_.erase(first)) {
    if (first->first >= first_recyclable_segment_ && expected_spare_bytes < target_bytes &&
        first->second >= min_segment_bytes_ &&
        first->second <= std::max(max_spare_bytes_, min_segment_bytes_)) {
      expected_spare_bytes += first->second;
      renames.emplace_back(first->first, next_segment_);
      added_segments[next_segment_++] = first->second;
    } else {
      removals.push_back(first->first);
    }
  }
  if (removals.empty() && renames.empty()) {
    return;
  }
  start_job([&disk = disk_, removals = std::move(removals), renames = std::move(renames),
             added_segments = std::move(added_segments)] {
    for (const auto& [old_number, new_number] : renames) {
      disk.rename_segment(old_number, new_number);
    }
    for (const SegmentNumber segment : removals) {
      disk.remove_segment(segment);
    }
    disk.sync_directory();
    return added_segments;
  });
}

void SegmentPool::start_creation(std::uint64_t blocked_bytes) {
  const auto byte_count = static_cast<std::uint32_t>(round_to_blocks(
      std::min(
          std::clamp(get_demand_bytes() + blocked_bytes, min_segment_bytes_, max_segment_bytes_),
          max_spare_bytes_ / 2 + blocked_bytes),
      disk_));
  const SegmentNumber segment = next_segment_++;
  start_job([&disk = disk_, segment, byte_count] {
    const std::uint32_t created_bytes = disk.create_segment(segment, byte_count);
    disk.sync_directory();
    return SegmentMap{{segment, created_bytes}};
  });
}

void SegmentPool::start_job(std::function<SegmentMap()> job) {
  is_job_running_ = true;
  const auto added_segments = std::make_shared<SegmentMap>();
  disk_.start_job(
      DiskQueue::Maintenance, [job = std::move(job), added_segments] { *added_segments = job(); },
      [this, added_segments] {
        for (const auto& [segment, byte_count] : *added_segments) {
          segments_[segment] = byte_count;
          spare_bytes_ += byte_count;
        }
        is_job_running_ = false;
        handle_growth_();
      });
}

}  // namespace tandemkv
