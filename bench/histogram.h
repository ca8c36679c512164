#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

namespace tandemkv::bench {

// A mergeable log-linear histogram. A percentile is the upper bound of its bucket, so it is never
// too low, and too high by less than 2 ^ -precision_bits.
template <int precision_bits>
class BasicHistogram {
 public:
  void add_value(std::uint64_t value) {
    const std::size_t index = get_index(value);
    if (index >= bucket_counts_.size()) {
      bucket_counts_.resize(index + 1);
    }
    ++bucket_counts_[index];
    ++value_count_;
    max_value_ = std::max(max_value_, value);
  }

  void merge_from(const BasicHistogram& other) {
    bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
    for (std::size_t index = 0; index < other.bucket_counts_.size(); ++index) {
      bucket_counts_[index] += other.bucket_counts_[index];
    }
    value_count_ += other.value_count_;
    max_value_ = std::max(max_value_, other.max_value_);
  }

  [[nodiscard]] std::uint64_t get_count() const { return value_count_; }
  [[nodiscard]] std::uint64_t get_max() const { return max_value_; }

  // Returns 0 if the histogram is empty.
  [[nodiscard]] std::uint64_t get_percentile(double percent) const {
    const double rank = std::ceil(static_cast<double>(value_count_) * percent / 100);
    std::uint64_t cumulative_count = 0;
    for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
      cumulative_count += bucket_counts_[index];
      if (static_cast<double>(cumulative_count) >= rank) {
        return std::min(get_upper_bound(index), max_value_);
      }
    }
    return max_value_;
  }

  // The upper bound and the count of each bucket that has a value.
  [[nodiscard]] std::vector<std::pair<std::uint64_t, std::uint64_t>> list_buckets() const {
    std::vector<std::pair<std::uint64_t, std::uint64_t>> buckets;
    for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
      if (bucket_counts_[index] > 0) {
        buckets.emplace_back(get_upper_bound(index), bucket_counts_[index]);
      }
    }
    return buckets;
  }

  // An array of the maximum, and of the index and the count of each bucket that has a value. Most
  // buckets are empty, and one machine decodes the timelines of hundreds of workers.
  friend void to_json(nlohmann::json& numbers, const BasicHistogram& histogram) {
    numbers = nlohmann::json::array({histogram.max_value_});
    for (std::size_t index = 0; index < histogram.bucket_counts_.size(); ++index) {
      if (histogram.bucket_counts_[index] > 0) {
        numbers.push_back(index);
        numbers.push_back(histogram.bucket_counts_[index]);
      }
    }
  }

  friend void from_json(const nlohmann::json& numbers, BasicHistogram& histogram) {
    histogram = {};
    histogram.max_value_ = numbers.at(0);
    histogram.bucket_counts_.resize(get_index(histogram.max_value_) + 1);
    for (std::size_t offset = 1; offset < numbers.size(); offset += 2) {
      const std::uint64_t count = numbers.at(offset + 1);
      histogram.bucket_counts_.at(numbers[offset]) = count;
      histogram.value_count_ += count;
    }
  }

 private:
  static std::size_t get_index(std::uint64_t value) {
    const int shift = std::max(static_cast<int>(std::bit_width(value)) - precision_bits - 1, 0);
    return (static_cast<std::size_t>(shift) << precision_bits) + (value >> shift);
  }

  static std::uint64_t get_upper_bound(std::size_t index) {
    const std::size_t shift = std::max<std::size_t>(index >> precision_bits, 1) - 1;
    return ((index - (shift << precision_bits) + 1) << shift) - 1;
  }

  std::vector<std::uint64_t> bucket_counts_;
  std::uint64_t value_count_ = 0;
  std::uint64_t max_value_ = 0;
};

using FineHistogram = BasicHistogram<6>;
// For tables with thousands of histograms: one per timeline bucket or shard.
using CoarseHistogram = BasicHistogram<3>;

}  // namespace tandemkv::bench
