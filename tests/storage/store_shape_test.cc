// The files, space and reads of a large replica.

#include <gtest/gtest.h>

#include <chrono>
#include <future>
#include <mutex>

#include "simulator/storage/simulated_files.h"
#include "store/tables/batch_writer.h"
#include "store/tables/store_reads.h"
#include "store/tables/table_merger.h"
#include "tests/storage/store_support.h"

namespace tandemkv {
namespace {

// One replica with the proportions of a large one, at 1/256 of its sizes. Merges keep up at once.
class StoreShapeTest : public testing::Test {
 protected:
  static constexpr std::size_t record_count = 20'000;
  static constexpr std::size_t value_bytes = 500;
  static constexpr std::size_t batch_record_count = 100;
  static constexpr StoreSizes sizes{.block_bytes = 128,
                                    .max_block_bytes = kibibyte,
                                    .min_table_bytes = 64 * kibibyte,
                                    .max_table_bytes = 64 * kibibyte,
                                    .min_garbage_bytes = 4 * kibibyte};

  static std::string get_prefix(std::size_t record) {
    return make_record_prefix(std::to_string(record_count * 10 + record));
  }

  void write_records(const auto& draw_record, bool has_saves = true) {
    Pairs pairs;
    for (std::size_t count = 0; count < batch_record_count; ++count) {
      const std::string prefix = get_prefix(draw_record());
      pairs.emplace_back(prefix + "profile", "1");
      if (has_saves) {
        pairs.emplace_back(prefix + "save", value_);
      }
    }
    const FileNumber old_file = store_.files.next_file;
    ASSERT_TRUE(writer_.write_batch(make_batch(pairs)));
    EXPECT_EQ(store_.files.next_file, old_file + 1);
    while (std::optional<MergePlan> plan = store_.plan_merge()) {
      // As WriteThreads does at the rate that saves cause.
      if (has_saves && plan->kind == MergeKind::Sweep && plan->pressure == 0) {
        break;
      }
      merger_.commit_step(merger_.write_step(std::move(*plan)));
      store_.catalog.release_unused_files();
    }
  }

  void load_records() {
    for (std::size_t record = 0; record < record_count;) {
      write_records([&] { return record++; });
    }
  }

  [[nodiscard]] RunSpan get_runs() const { return store_.catalog.get_groups()->at(0)->runs; }

  double count_reads_per_load() {
    double read_count = 0;
    const TransferHandler count_read = [&](std::size_t /*byte_count*/) { ++read_count; };
    for (std::size_t record = 0; record < record_count; record += 10) {
      const KeyRange range = get_prefix_range(get_prefix(record));
      MergingCursor cursor(
          store_.files, get_runs(),
          {range.begin, range.end, hash_bytes(range.begin), 0, {.handle_transfer = &count_read}});
      while (cursor.get_entry() != nullptr) {
        cursor.advance_entry();
      }
    }
    return 10 * read_count / record_count;
  }

  std::mt19937_64 random_;
  const std::string value_ = make_random_bytes(random_, value_bytes);
  SimulatedFiles files_;
  OpenedStore store_{make_simulated_directory(files_, random_, {[] { return true; }}), sizes, {}};
  std::size_t batch_bytes_ = 0;
  std::size_t merge_bytes_ = 0;  // Read and written.
  BatchWriter writer_{store_, [this](std::size_t byte_count) { batch_bytes_ += byte_count; }};
  TableMerger merger_{store_, [this](std::size_t byte_count) { merge_bytes_ += byte_count; }};
};

TEST_F(StoreShapeTest, SortedBatchesAreNotRewrittenAndLoadTakesOneRead) {
  store_.start_writing();
  load_records();
  EXPECT_EQ(merge_bytes_, 0);
  EXPECT_LT(get_runs().size(), 2 * min_tier_run_count);
  EXPECT_EQ(count_reads_per_load(), 1);
}

// The secret is a name, so its deletion and the catalog have it too. The batches during the rewrite
// form a tier with the run of that deletion.
TEST_F(StoreShapeTest, RewriteLeavesNoFileWithDeletedValue) {
  store_.start_writing();
  load_records();
  const std::string secret = make_random_bytes(random_, 32);
  const std::string key = get_prefix(record_count - 1) + secret;
  const auto count_copies = [&] {
    StoreDirectory& directory = *store_.files.directory;
    return std::ranges::count_if(directory.list_files(), [&](const std::string& name) {
      std::unique_ptr<StoreFile> file;
      EXPECT_FALSE(directory.open_file(name, FileMode::Read, file));
      std::string bytes(file->get_size(), '\0');
      std::span<char> buffer = bytes;
      EXPECT_FALSE(file->read_bytes(0, buffer));
      return bytes.find(secret) != std::string::npos;
    });
  };
  ASSERT_TRUE(writer_.write_batch(make_batch({{key, "1"}})));
  ASSERT_TRUE(writer_.write_batch(make_batch({{key, ""}})));
  ASSERT_GT(count_copies(), 0);

  SpareFiles& spare_files = store_.files.spare_files;
  spare_files.set_reusable(false);
  store_.start_rewrite();
  for (std::size_t step = 0; !store_.finish_rewrite(); ++step) {
    for (std::size_t run = 0; step == 10 && run < 2 * min_tier_run_count; ++run) {
      ASSERT_TRUE(writer_.write_batch(make_batch({{get_prefix(0) + "profile", "2"}})));
    }
    if (std::optional<MergePlan> plan = store_.plan_merge()) {
      merger_.commit_step(merger_.write_step(std::move(*plan)));
    } else {
      spare_files.delete_excess(0);
    }
  }
  EXPECT_EQ(count_copies(), 0);
  EXPECT_GE(count_reads_per_load(), 1);
}

TEST_F(StoreShapeTest, OnlyLoadsOfVeryLargeValuesWaitForEachOther) {
  store_.start_writing();
  const std::string result(10 * mebibyte, 'x');
  ASSERT_TRUE(writer_.write_batch(
      make_batch({{get_prefix(0) + "save", value_}, {get_prefix(1) + "result", result}})));
  const auto load_record = [&](std::size_t record) {
    return read_cells(store_.files, *store_.catalog.get_groups(),
                      get_prefix_range(get_prefix(record)), SIZE_MAX)
        ->pairs.get_size();
  };
  std::unique_lock other_read(store_.files.large_read_mutex);

  EXPECT_GT(load_record(0), value_.size());
  std::future<std::size_t> load = std::async(std::launch::async, load_record, 1);
  EXPECT_EQ(load.wait_for(std::chrono::seconds(1)), std::future_status::timeout);
  other_read.unlock();
  EXPECT_GT(load.get(), result.size());
}

TEST_F(StoreShapeTest, SortedBatchesAreNotRewrittenBecauseOfOverwritesBetweenThem) {
  store_.start_writing();
  for (std::size_t record = 0; record < record_count;) {
    write_records([&] { return record++; });
    if (record % (10 * batch_record_count) == 0) {
      write_records([&] { return random_() % record; });
    }
  }
  // The overwrites are 1/11 of the batches, and two tiers may read and write them.
  EXPECT_LT(merge_bytes_, batch_bytes_ * 4 / 11);
}

TEST_F(StoreShapeTest, RandomOverwritesKeepSpaceRunsAndReadsBounded) {
  store_.start_writing();
  load_records();
  const std::uint64_t live_bytes = count_run_bytes(get_runs());
  const FileNumber first_file = store_.files.next_file;
  constexpr std::size_t batch_count = 3 * record_count / batch_record_count;
  for (std::size_t batch = 0; batch < batch_count; ++batch) {
    write_records([&] { return random_() % record_count; });
    ASSERT_LT(count_run_bytes(get_runs()), live_bytes * 3 / 2);
    ASSERT_LT(get_runs().size(), 32);
  }
  EXPECT_LT(store_.files.next_file - first_file, 5 * batch_count);
  EXPECT_LT(count_reads_per_load(), 1.5);
}

TEST_F(StoreShapeTest, SweepsGatherRecordsThatSmallWritesHaveScattered) {
  store_.start_writing();
  load_records();
  for (std::size_t batch = 0; batch < record_count / batch_record_count; ++batch) {
    write_records([&] { return random_() % record_count; }, /*has_saves=*/false);
  }
  EXPECT_LT(count_reads_per_load(), 1.15);
}

TEST_F(StoreShapeTest, CompressesNameThatEachListElementRepeats) {
  store_.start_writing();
  Pairs pairs;
  for (int slot = 1000; slot < 2000; ++slot) {
    pairs.emplace_back(get_prefix(0) + std::to_string(slot) + value_.substr(0, 200), "1");
  }
  ASSERT_TRUE(writer_.write_batch(make_batch(pairs)));
  EXPECT_LT(batch_bytes_, 200 * pairs.size() * 2 / 3);
}

TEST_F(StoreShapeTest, MergesFreeDeletedHashesOnce) {
  store_.start_writing();
  load_records();
  const std::uint64_t old_bytes = count_store_bytes(*store_.catalog.get_groups());
  KeyRange range = get_prefix_range(get_generation_prefix({}, 1));
  range.hashes.last = INT32_MAX;
  // This step has copied all hashes, so its table must not count as filtered.
  store_.start_rewrite();
  ASSERT_FALSE(store_.finish_rewrite());
  const MergePlan early_plan = store_.plan_merge().value();
  store_.planner.start_rewrite({});
  ASSERT_TRUE(writer_.write_batch(make_batch({}, {range})));
  const MergeStep early_step = merger_.write_step(early_plan);
  const std::shared_ptr<const GroupList> groups = store_.catalog.get_groups();
  merger_.commit_step(early_step);
  EXPECT_EQ(store_.catalog.get_groups(), groups);

  for (int step_count = 0; std::optional<MergePlan> plan = store_.plan_merge(); ++step_count) {
    ASSERT_LT(step_count, 1000);
    merger_.commit_step(merger_.write_step(std::move(*plan)));
  }
  EXPECT_NEAR(static_cast<double>(count_store_bytes(*store_.catalog.get_groups())) /
                  static_cast<double>(old_bytes),
              0.5, 0.05);
  ASSERT_TRUE(writer_.write_batch(make_batch({}, {range})));
  EXPECT_FALSE(store_.plan_merge());
}

}  // namespace
}  // namespace tandemkv
