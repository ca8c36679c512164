#include "data/hash_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace tandemkv {
namespace {

TEST(HashIndexTest, MatchesAModelThroughGrowthAndShrinking) {
  std::mt19937 random(1);
  HashIndex index;
  std::map<HashIndex::Hash, std::set<std::uint32_t>> model;
  for (std::uint32_t step = 0; step < 60000; ++step) {
    // Few distinct low bits make long runs, also across the end of the array.
    const HashIndex::Hash hash = random() % 40 * 4096 + random() % 9 - 4;
    std::set<std::uint32_t>& values = model[hash];
    const bool is_growing = step / 2000 % 3 == 0;
    if (is_growing && random() % 4 != 0) {
      index.insert_pair(hash, *values.insert(step).first);
    } else if (!values.empty() && random() % 8 == 0) {
      index.replace_value(hash, values.extract(values.begin()).value(), step);
      values.insert(step);
    } else if (!values.empty()) {
      index.erase_pair(hash, values.extract(values.begin()).value());
    }
    std::set<std::uint32_t> found_values;
    index.visit_values(hash,
                       [&](std::uint32_t value) { return found_values.insert(value).second; });
    ASSERT_EQ(found_values, values) << "step=" << step;
  }
}

}  // namespace
}  // namespace tandemkv
