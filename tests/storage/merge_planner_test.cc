#include "store/merge_planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/config.h"

namespace tandemkv {
namespace {

class MergePlannerTest : public testing::Test {
 protected:
  TableInfo make_table(std::uint64_t byte_count, std::uint32_t garbage_percent = 0) {
    return {.file = ++file_count_,
            .file_bytes = byte_count,
            .sample_count = 100,
            .live_samples = std::vector<std::uint32_t>(100 - garbage_percent)};
  }
  void add_value_file(TableInfo& table, std::uint64_t garbage_percent) {
    table.value_files.push_back(
        {++file_count_, mebibyte, mebibyte * (100 - garbage_percent) / 100});
    usage_[file_count_] = table.value_files.back().used_bytes;
  }
  void add_partition(std::vector<TableInfo> tables, std::size_t unmergeable_count = 0) {
    partitions_.push_back(std::make_shared<const Partition>(
        Partition{get_generation_prefix(static_cast<ShardId>(partitions_.size()), 1),
                  std::move(tables), unmergeable_count}));
  }
  [[nodiscard]] std::optional<MergePlan> get_plan() const {
    return plan_merge(partitions_, usage_, disk_);
  }

  FileNumber file_count_ = 0;
  PartitionList partitions_;
  ValueUsageMap usage_;
  DiskBudget disk_;
};

TEST_F(MergePlannerTest, ToleratesGarbageOfOnePartitionUntilStoreHasTooMuch) {
  add_partition({make_table(8 * mebibyte, 10)});
  add_partition({make_table(8 * mebibyte, 45)});
  EXPECT_FALSE(get_plan());
  add_partition({make_table(8 * mebibyte, 40)});
  EXPECT_EQ(get_plan().value().partition, partitions_[1]);
}

TEST_F(MergePlannerTest, ReclaimsEarlierWhenSpaceIsLow) {
  add_partition({make_table(8 * mebibyte, 20)});
  EXPECT_FALSE(get_plan());
  disk_ = {.free_bytes = 200 * mebibyte, .own_bytes = 800 * mebibyte};
  EXPECT_TRUE(get_plan());
}

TEST_F(MergePlannerTest, ReclaimsEarlierWhenDiskIsHalfFull) {
  add_partition({make_table(8 * mebibyte, 20)});
  disk_ = {.free_bytes = 600 * mebibyte, .own_bytes = 400 * mebibyte};
  EXPECT_FALSE(get_plan());
  disk_ = {.free_bytes = 400 * mebibyte, .own_bytes = 600 * mebibyte};
  EXPECT_TRUE(get_plan());
}

TEST_F(MergePlannerTest, StartsNoMergeWhoseOutputDoesNotFit) {
  add_partition({make_table(8 * mebibyte, 50)});
  disk_ = {.free_bytes = 6 * mebibyte, .own_bytes = 800 * mebibyte};
  EXPECT_FALSE(get_plan());
  add_partition({make_table(8 * mebibyte, 70)});
  EXPECT_EQ(get_plan().value().partition, partitions_[1]);
}

TEST_F(MergePlannerTest, FullDiskLendsHalfOfItsFreeSpaceToUnsplitPartition) {
  add_partition({make_table(15 * mebibyte, 60)});
  disk_ = {.free_bytes = 16 * mebibyte, .own_bytes = 100 * mebibyte};
  EXPECT_TRUE(get_plan());
}

TEST_F(MergePlannerTest, CopiesOnlySparseValueFiles) {
  TableInfo table = make_table(kibibyte);
  for (const std::uint64_t garbage_percent : {80, 10, 80}) {
    add_value_file(table, garbage_percent);
  }
  add_partition({table});
  EXPECT_THAT(get_plan().value().sparse_files,
              testing::UnorderedElementsAre(table.value_files[0].file, table.value_files[2].file));
}

TEST_F(MergePlannerTest, MergesManySmallTablesWithoutLargeOrUnreadableOnes) {
  std::vector<TableInfo> tables(max_table_count, make_table(kibibyte));
  tables.front() = make_table(mebibyte);
  add_partition(tables);
  EXPECT_EQ(get_plan().value().first_table, 1);
  EXPECT_TRUE(get_plan().value().is_urgent);
  partitions_.clear();
  add_partition(tables, 3);
  EXPECT_EQ(get_plan().value().first_table, 3);
}

TEST_F(MergePlannerTest, SplitsPartitionsSoThatTheirMergesFitOnFullDisk) {
  add_partition({make_table(6 * mebibyte), make_table(mebibyte)});
  EXPECT_FALSE(get_plan());
  disk_ = {.free_bytes = 185 * mebibyte, .own_bytes = 7 * mebibyte};
  EXPECT_LT(get_plan().value().split_bytes, disk_.get_unit_bytes() / 2);
}

}  // namespace
}  // namespace tandemkv
