#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "common/types.h"

namespace tandemkv {

// Counts durations in buckets that are at most 12.5% wide, up to 2^27 us.
struct LatencyHistogram {
  static constexpr std::size_t bucket_count = 200;

  std::array<std::uint64_t, bucket_count> counts{};
  std::uint64_t total_us = 0;

  void record_duration(Duration duration) {
    const auto microseconds = static_cast<std::uint64_t>(std::max(duration, Duration{}).count());
    const std::size_t shift = std::bit_width(microseconds | 8) - 4;
    ++counts[std::min(shift * 8 + (microseconds >> shift), bucket_count - 1)];
    total_us += microseconds;
  }

  // Every duration in bucket is less than the result.
  static Duration get_upper_bound(std::size_t bucket) {
    return Duration(bucket < 8 ? bucket + 1 : (bucket % 8 + 9) << (bucket / 8 - 1));
  }

  // Returns the upper bound for a fraction of the durations that were recorded after earlier, a
  // past copy of this histogram. Returns 0 if there are none.
  [[nodiscard]] Duration get_quantile(double fraction, const LatencyHistogram& earlier) const {
    std::array<std::uint64_t, bucket_count> cumulative_counts{};
    std::uint64_t count = 0;
    for (std::size_t bucket = 0; bucket < bucket_count; ++bucket) {
      count += counts[bucket] - std::min(counts[bucket], earlier.counts[bucket]);
      cumulative_counts[bucket] = count;
    }
    const auto* found = std::lower_bound(cumulative_counts.begin(), cumulative_counts.end(),
                                         fraction * static_cast<double>(count));
    return count == 0 ? Duration{} : get_upper_bound(found - cumulative_counts.begin());
  }
};

}  // namespace tandemkv
