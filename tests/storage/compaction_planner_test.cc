#include "store/compaction_planner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "common/config.h"

namespace tandemkv {
namespace {

// Executes the steps on sets of keys, with RocksDB's rule for further inputs.
class CompactionPlannerTest : public testing::Test {
 protected:
  static constexpr std::uint64_t value_bytes = mebibyte;
  using Keys = std::set<std::string>;

  TableFile make_file(const Keys& keys) {
    const std::string name = std::to_string(++file_count_);
    contents_[name] = keys;
    return {name, *keys.begin(), *keys.rbegin(), keys.size() * value_bytes, keys.size()};
  }

  Keys take_inputs(const CompactionStep& step) {
    Keys keys;
    const auto take_files = [&](std::size_t level, const auto& is_input) {
      Keys taken_keys;
      std::erase_if(levels_[level], [&](const TableFile& file) {
        return is_input(file) && (taken_keys.merge(contents_.extract(file.name).mapped()), true);
      });
      keys.merge(taken_keys);
    };
    const auto is_overlapping = [&](const TableFile& file) {
      return !keys.empty() && file.first_key <= *keys.rbegin() && file.last_key >= *keys.begin();
    };
    for (std::size_t level = 0; level <= step.output_level; ++level) {
      take_files(level, [&](const TableFile& file) {
        return std::ranges::count(step.file_names, file.name) > 0;
      });
      if (level > 0) {
        take_files(level, is_overlapping);
      }
    }
    return keys;
  }

  void execute_step(const CompactionStep& step) {
    const Keys keys = take_inputs(step);
    written_count_ += keys.size();
    max_step_count_ = std::max(max_step_count_, keys.size());
    std::vector<TableFile>& output = levels_[step.output_level];
    Keys file_keys;
    for (const std::string& key : keys) {
      if (!file_keys.empty() &&
          (file_keys.size() * value_bytes >= step.max_file_bytes ||
           std::ranges::upper_bound(step.split_keys, key) !=
               std::ranges::upper_bound(step.split_keys, *file_keys.begin()))) {
        output.push_back(make_file(std::exchange(file_keys, {})));
      }
      file_keys.insert(key);
    }
    output.push_back(make_file(file_keys));
    std::ranges::sort(output, {}, &TableFile::first_key);
  }

  TableLevels levels_;
  std::map<std::string, Keys> contents_;
  std::size_t file_count_ = 0;
  std::size_t written_count_ = 0;
  std::size_t max_step_count_ = 0;
};

TEST_F(CompactionPlannerTest, BoundsTemporarySpaceAndWriteAmplification) {
  constexpr std::size_t key_count = 40000;
  constexpr std::size_t batch_size = 32;
  constexpr std::size_t batch_count = 8000;
  CompactionPlanner planner;
  std::mt19937_64 random;
  std::size_t max_file_count = 0;
  for (std::size_t batch = 0; batch < batch_count; ++batch) {
    Keys keys;
    while (keys.size() < batch_size) {
      keys.insert(fmt::format("{:05}", random() % key_count));
    }
    levels_[0].insert(levels_[0].begin(), make_file(keys));
    while (const auto step = planner.plan_step(levels_, {92, 100 * key_count * value_bytes})) {
      execute_step(*step);
    }
    max_file_count = std::max(max_file_count, contents_.size());
  }
  EXPECT_LT(max_step_count_, key_count / 4);
  EXPECT_LT(written_count_, 4 * batch_count * batch_size);
  EXPECT_LT(max_file_count, 600);
}

}  // namespace
}  // namespace tandemkv
