#include "bench/distributions.h"

#include <algorithm>

namespace tandemkv::bench {

ZipfDistribution::ZipfDistribution(std::uint64_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      min_area_(integrate_density(1.5) - 1),
      max_area_(integrate_density(static_cast<double>(count) + 0.5)),
      squeeze_threshold_(2 - invert_integral(integrate_density(2.5) - std::pow(2, -exponent))) {}

double ZipfDistribution::integrate_density(double rank) const {
  return exponent_ == 1 ? std::log(rank) : std::pow(rank, 1 - exponent_) / (1 - exponent_);
}

double ZipfDistribution::invert_integral(double area) const {
  return exponent_ == 1 ? std::exp(area) : std::pow(area * (1 - exponent_), 1 / (1 - exponent_));
}

std::uint64_t ZipfDistribution::draw_index(Random& random) const {
  if (exponent_ == 0) {
    return random.draw_index(count_);
  }
  while (true) {
    const double area = min_area_ + random.draw_fraction() * (max_area_ - min_area_);
    const double continuous_rank = invert_integral(area);
    const double rank =
        std::clamp(std::floor(continuous_rank + 0.5), 1.0, static_cast<double>(count_));
    if (rank - continuous_rank <= squeeze_threshold_ ||
        area >= integrate_density(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<std::uint64_t>(rank) - 1;
    }
  }
}

double WeightedChoice::get_probability(std::size_t index) const {
  const double lower_bound = index == 0 ? 0 : cumulative_weights_[index - 1];
  return (cumulative_weights_[index] - lower_bound) / get_total_weight();
}

std::size_t WeightedChoice::draw_index(Random& random) const {
  const double point = random.draw_fraction() * get_total_weight();
  return std::upper_bound(cumulative_weights_.begin(), cumulative_weights_.end() - 1, point) -
         cumulative_weights_.begin();
}

void SizeDistribution::add_range(std::size_t min_bytes, std::size_t max_bytes, double weight) {
  const double ratio = static_cast<double>(max_bytes + 1) / static_cast<double>(min_bytes);
  ranges_.push_back({min_bytes, max_bytes, std::log(ratio)});
  choice_.add_weight(weight);
}

std::size_t SizeDistribution::get_max_bytes() const {
  std::size_t max_bytes = 0;
  for (const Range& range : ranges_) {
    max_bytes = std::max(max_bytes, range.max_bytes);
  }
  return max_bytes;
}

std::size_t SizeDistribution::draw_size(Random& random) const {
  const Range& range = ranges_[choice_.draw_index(random)];
  const double size =
      static_cast<double>(range.min_bytes) * std::exp(random.draw_fraction() * range.log_ratio);
  return std::min(static_cast<std::size_t>(size), range.max_bytes);
}

}  // namespace tandemkv::bench
