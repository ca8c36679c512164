#include "store/tables/merge_planner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tandemkv {
namespace {

constexpr Sample live_sample = 1000;

class MergePlannerTest : public testing::Test {
 protected:
  static std::string get_key(std::uint32_t shard, int index) {
    return fmt::format("{}c{:03}", get_generation_prefix(ShardId{shard}, 1), index);
  }

  // Adds a newer run with one table per item of garbage_percents. They divide the keys 0 to 120.
  std::vector<Slice> add_run(std::uint32_t shard, std::uint64_t table_bytes,
                             const std::vector<std::size_t>& garbage_percents,
                             Sample garbage_sample = overwritten_sample) {
    const RunNumber run = file_count_;
    const int key_count = 120 / static_cast<int>(garbage_percents.size());
    std::vector<Slice> slices;
    for (int first_index = 0; const std::size_t percent : garbage_percents) {
      TableInfo info{.file = ++file_count_, .file_bytes = table_bytes};
      info.samples.resize(percent, garbage_sample);
      info.samples.resize(100, live_sample);
      const auto table = std::make_shared<Table>(info);
      slices.push_back(
          {{run, table->file, get_key(shard, first_index), get_key(shard, first_index + key_count)},
           table});
      first_index += key_count;
    }
    add_slices(groups_, slices);
    return slices;
  }
  void add_runs(std::size_t run_count, std::uint64_t byte_count) {
    for (std::size_t index = 0; index < run_count; ++index) {
      add_run(0, byte_count, {0});
    }
  }
  [[nodiscard]] std::optional<MergePlan> get_plan() const {
    return planner_.plan_merge(groups_, disk_, 0);
  }

  FileNumber file_count_ = 0;
  GroupList groups_;
  DiskBudget disk_;
  MergePlanner planner_{StoreSizes()};
};

TEST_F(MergePlannerTest, ToleratesGarbageOfOneGroupUntilStoreHasTooMuch) {
  add_run(0, 8 * mebibyte, {5});
  add_run(1, 8 * mebibyte, {45});
  EXPECT_FALSE(get_plan());
  add_run(2, 8 * mebibyte, {40});
  EXPECT_EQ(get_plan().value().group, groups_[1]);
}

TEST_F(MergePlannerTest, PressureReachesOneBeforeStoreHasOneAndAHalfTimesItsData) {
  add_run(0, 100 * mebibyte, {28});
  EXPECT_LT(get_plan().value().pressure, 1);
  add_run(1, 100 * mebibyte, {36});
  EXPECT_GT(get_plan().value().pressure, 1);
}

TEST_F(MergePlannerTest, ReclaimsEarlierWhenSpaceIsLow) {
  add_run(0, 8 * mebibyte, {15});
  EXPECT_FALSE(get_plan());
  disk_ = {.free_bytes = 200 * mebibyte, .own_bytes = 800 * mebibyte};
  EXPECT_TRUE(get_plan());
}

TEST_F(MergePlannerTest, ReclaimsEarlierWhenDiskIsHalfFull) {
  add_run(0, 8 * mebibyte, {15});
  disk_ = {.free_bytes = 600 * mebibyte, .own_bytes = 400 * mebibyte};
  EXPECT_FALSE(get_plan());
  disk_ = {.free_bytes = 400 * mebibyte, .own_bytes = 600 * mebibyte};
  EXPECT_TRUE(get_plan());
}

TEST_F(MergePlannerTest, StartsNoMergeWhoseOutputDoesNotFit) {
  add_run(0, 8 * mebibyte, {50});
  disk_ = {.free_bytes = 6 * mebibyte, .own_bytes = 800 * mebibyte};
  EXPECT_FALSE(get_plan());
  add_run(1, 8 * mebibyte, {70});
  EXPECT_EQ(get_plan().value().group, groups_[1]);
}

TEST_F(MergePlannerTest, FullDiskLendsHalfOfItsFreeSpaceToLargeTable) {
  add_run(0, 15 * mebibyte, {60});
  disk_ = {.free_bytes = 16 * mebibyte, .own_bytes = 100 * mebibyte};
  EXPECT_TRUE(get_plan());
}

TEST_F(MergePlannerTest, SweepGoesRoundInKeyOrderAndSkipsKeysWithLittleGarbage) {
  add_run(0, 8 * mebibyte, {60, 0, 50, 90, 0, 70});
  for (const auto& [first_index, end_index] : {std::pair{40, 80}, {100, 120}}) {
    const MergePlan plan = get_plan().value();
    planner_.record_step(plan, plan.region.end_key);
    EXPECT_EQ(get_plan().value().region.first_key, get_key(0, first_index));
    EXPECT_EQ(get_plan().value().region.end_key, get_key(0, end_index));
  }
  planner_.record_step(get_plan().value(), get_key(0, 110));
  EXPECT_EQ(get_plan().value().region.first_key, get_key(0, 110));
  planner_.record_step(get_plan().value(), get_key(0, 120));
  EXPECT_EQ(get_plan().value().region.end_key, get_key(0, 20));
}

TEST_F(MergePlannerTest, SweepsDeletedKeysOfStoreWithLittleGarbage) {
  add_run(0, 8 * mebibyte, {0, 0, 30, 0, 10, 0}, deleted_sample);
  EXPECT_EQ(get_plan().value().region.first_key, get_key(0, 40));
  EXPECT_EQ(get_plan().value().region.end_key, get_key(0, 60));
}

TEST_F(MergePlannerTest, CleansKeyRangeOfGarbageWithoutMovingTheSweep) {
  const std::vector<Slice> slices = add_run(0, 20 * mebibyte, {0, 0, 90, 0, 0, 0});
  const MergePlan plan = get_plan().value();
  EXPECT_EQ(plan.region.first_key, get_key(0, 40));
  planner_.record_step(plan, plan.region.end_key);
  for (const Slice& slice : slices) {
    slice.table->set_samples({.samples = {overwritten_sample, live_sample}});
  }
  EXPECT_LE(get_plan().value().region.first_key, get_key(0, 0));
}

TEST_F(MergePlannerTest, SweepsGroupWithSnapshotOnlyIfThatFreesSpace) {
  add_run(0, 8 * mebibyte, {100})[0].table->snapshot_count = 1;
  add_run(0, 8 * mebibyte, {0});
  EXPECT_FALSE(get_plan());
  add_run(0, 4 * mebibyte, {100});
  EXPECT_TRUE(get_plan());
}

TEST_F(MergePlannerTest, SweepsScatteredRecordsUnlessDiskIsFull) {
  add_run(0, 100 * mebibyte, {0})[0].table->set_samples(
      {.samples = {live_sample}, .record_samples = {overwritten_sample, live_sample}});
  EXPECT_EQ(get_plan().value().pressure, 0);
  disk_ = {.free_bytes = 1000 * mebibyte, .own_bytes = 20000 * mebibyte};
  EXPECT_FALSE(get_plan());
}

TEST_F(MergePlannerTest, SweepsValueFilesWithLittlePressure) {
  add_run(0, mebibyte, {0, 0, 0})[1].table->value_files = {{100, mebibyte, mebibyte}};
  EXPECT_EQ(get_plan().value().region.first_key, get_key(0, 40));
  EXPECT_EQ(get_plan().value().pressure, 0.1);
}

TEST_F(MergePlannerTest, MergesManySmallRunsWithoutLargeOrUnreadableOnes) {
  add_runs(1, 100 * mebibyte);
  add_runs(min_tier_run_count - 1, mebibyte);
  EXPECT_FALSE(get_plan());
  add_runs(1, mebibyte);
  const MergePlan plan = get_plan().value();
  EXPECT_EQ(plan.region.first_run, 1);
  EXPECT_EQ(plan.pressure, 0);
  add_runs(min_tier_run_count, mebibyte);
  EXPECT_EQ(get_plan().value().pressure, 1);
  planner_.record_damage(plan);
  EXPECT_EQ(get_plan().value().region.first_run, min_tier_run_count + 1);
}

TEST_F(MergePlannerTest, FinishesStartedTierAlthoughItsRunsHaveShrunk) {
  add_runs(min_tier_run_count, mebibyte);
  planner_.record_step(get_plan().value(), get_key(0, 60));
  std::vector<std::shared_ptr<Table>> retired_tables;
  remove_region(groups_, {groups_[0]->prefix, 1, 3, get_key(0, 0), get_key(0, 120)},
                retired_tables);
  EXPECT_EQ(get_plan().value().region.last_run, min_tier_run_count - 1);
}

TEST_F(MergePlannerTest, BoundsRunsOfDissimilarSizes) {
  for (std::uint64_t byte_count = 4096 * mebibyte; !get_plan(); byte_count = byte_count / 4 * 3) {
    add_runs(1, byte_count);
  }
  EXPECT_EQ(groups_[0]->runs.size(), 32);
}

TEST_F(MergePlannerTest, TablesGrowWithStoreAndFitSmallDisk) {
  EXPECT_EQ(get_table_bytes(groups_, {}, disk_), 4 * mebibyte);
  add_runs(1, 7500 * mebibyte);
  EXPECT_EQ(get_table_bytes(groups_, {}, disk_), 16 * mebibyte);
  disk_ = {.free_bytes = 185 * mebibyte, .own_bytes = 7 * mebibyte};
  EXPECT_LE(2 * min_tier_run_count * get_table_bytes(groups_, {}, disk_), disk_.get_unit_bytes());
}

}  // namespace
}  // namespace tandemkv
