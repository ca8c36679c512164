#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace tandemkv::bench {

// The SplitMix64 finalizer: a bijection that spreads every input bit over the output.
constexpr std::uint64_t mix_bits(std::uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

constexpr std::uint64_t combine_hashes(std::uint64_t first, std::uint64_t second) {
  return mix_bits(mix_bits(first + 1) + second);
}

// SplitMix64. Unlike the standard distributions, a seed gives the same sequence on every platform.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(mix_bits(seed)) {}

  std::uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  // Uniform in [0, count).
  std::uint64_t draw_index(std::uint64_t count) {
    return static_cast<std::uint64_t>((static_cast<__uint128_t>(draw_bits()) * count) >> 64);
  }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  // Exponential with mean 1.
  double draw_exponential() { return -std::log(1 - draw_fraction()); }

 private:
  std::uint64_t state_;
};

// Draws index i of [0, count) with probability proportional to (i + 1) ^ -exponent, by
// rejection-inversion (Hörmann and Derflinger), which needs no table. Exponent 0 is uniform.
class ZipfDistribution {
 public:
  ZipfDistribution(std::uint64_t count, double exponent);
  std::uint64_t draw_index(Random& random) const;

 private:
  [[nodiscard]] double integrate_density(double rank) const;
  [[nodiscard]] double invert_integral(double area) const;

  std::uint64_t count_;
  double exponent_;
  double min_area_;
  double max_area_;
  double squeeze_threshold_;
};

// Draws an index with probability proportional to its weight.
class WeightedChoice {
 public:
  void add_weight(double weight) { cumulative_weights_.push_back(get_total_weight() + weight); }
  [[nodiscard]] double get_total_weight() const {
    return cumulative_weights_.empty() ? 0 : cumulative_weights_.back();
  }
  [[nodiscard]] double get_probability(std::size_t index) const;
  std::size_t draw_index(Random& random) const;

 private:
  std::vector<double> cumulative_weights_;
};

// A weighted mixture of byte ranges, each of them log-uniform.
class SizeDistribution {
 public:
  void add_range(std::size_t min_bytes, std::size_t max_bytes, double weight);
  [[nodiscard]] std::size_t get_max_bytes() const;
  std::size_t draw_size(Random& random) const;

 private:
  struct Range {
    std::size_t min_bytes;
    std::size_t max_bytes;
    double log_ratio;
  };
  std::vector<Range> ranges_;
  WeightedChoice choice_;
};

}  // namespace tandemkv::bench
