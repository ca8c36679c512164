#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "wal/wal_disk.h"
#include "wal/wal_format.h"

namespace tandemkv {

// The segment files of a WAL: released ones, the live range, and spare space after it. Creates,
// recycles and removes files in the background. Segment sizes and spare space follow the amount
// written per checkpoint, so that a small node uses little disk.
class SegmentPool {
 public:
  // Lists the segments. handle_growth is called after a background job has ended.
  SegmentPool(WalDisk& disk, std::size_t max_segment_bytes, std::function<void()> handle_growth);

  [[nodiscard]] const SegmentMap& get_segments() const { return segments_; }
  [[nodiscard]] std::uint64_t get_live_bytes() const { return live_bytes_; }
  [[nodiscard]] std::uint64_t count_bytes(WalPosition start, WalPosition end) const;

  // Blocks. Creates a segment whose number exceeds all others and min_segment.
  WalPosition append_segment(SegmentNumber min_segment);
  // Call once, before the functions below.
  void set_live_range(WalPosition start, WalPosition end);

  // Moves the end of the live range forward to end, across byte_count bytes.
  void extend_live_range(WalPosition end, std::uint64_t byte_count);
  // The releases from now on belong to another checkpoint.
  void start_cycle() { is_new_cycle_ = true; }
  // Moves the start of the live range forward.
  void release_before(WalPosition start);
  // Keeps the released segments from first_segment on.
  void retain_segments(SegmentNumber first_segment);
  // See Wal for these two.
  SegmentNumber retire_segments() { return first_recyclable_segment_ = next_segment_; }
  [[nodiscard]] bool has_retired_segments() const {
    return is_job_running_ || segments_.begin()->first < first_recyclable_segment_;
  }
  void limit_spare_bytes(std::uint64_t byte_count);
  // Starts a background job if one is needed. blocked_bytes is the size of a batch that does not
  // fit in the spare space, or 0.
  void start_maintenance(std::uint64_t blocked_bytes);

 private:
  [[nodiscard]] std::uint64_t get_demand_bytes() const;
  [[nodiscard]] std::uint64_t get_min_spare_bytes() const;
  void start_recycling();
  void start_creation(std::uint64_t blocked_bytes);
  // job returns the segments that it has added.
  void start_job(std::function<SegmentMap()> job);

  WalDisk& disk_;
  const std::uint64_t max_segment_bytes_;
  const std::uint64_t min_segment_bytes_;
  const std::function<void()> handle_growth_;
  SegmentMap segments_;  // Without those that the running job changes.
  SegmentNumber next_segment_ = 1;
  SegmentNumber first_retained_segment_ = UINT32_MAX;
  SegmentNumber first_recyclable_segment_ = 0;
  WalPosition start_;
  WalPosition end_;
  std::uint64_t live_bytes_ = 0;
  std::uint64_t spare_bytes_ = 0;
  std::uint64_t max_spare_bytes_ = UINT64_MAX;
  std::uint64_t cycle_bytes_ = 0;  // Freed by the last checkpoint that has freed any.
  bool is_new_cycle_ = true;
  bool is_recycling_due_ = false;
  bool is_last_batch_large_ = false;
  bool is_job_running_ = false;
};

}  // namespace tandemkv
