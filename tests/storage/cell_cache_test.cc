// The truncation and reload of large values, and the counters that caches share.

#include "store/cell_cache.h"

#include <gtest/gtest.h>

#include <optional>

#include "store/store_keys.h"
#include "tests/storage/storage_support.h"

namespace tandemkv {
namespace {

constexpr std::size_t large_value_bytes = 100;
const std::string large_value = bytes_value_tag + std::string(1000, 'x');

class CellCacheTest : public testing::Test {
 protected:
  CellCacheTest() { replace_cache(true); }

  // As a restart or the installation of a snapshot does.
  void replace_cache(bool is_store_empty = false) {
    cache_.emplace(*store_, account_, get_generation_prefix({}, 0), is_store_empty);
  }

  Record& get_record() { return cache_->get_record("key"); }
  void write_cell(std::string_view name, std::string_view value) {
    cache_->write_cell(get_record(), name, value);
  }
  std::string read_cell(std::string_view name) {
    const Cell* const cell = get_record().cells.find_cell(name);
    return cell == nullptr || cell->get_value().empty() ? "absent"
           : cell->is_truncated                         ? "truncated"
                                                        : std::string(cell->get_value());
  }

  // The batch reaches the store, and then durable_store_batch, in finish_write_back.
  void start_write_back() {
    cache_->begin_write_back();
    ASSERT_TRUE(cache_->write_back_records(batch_.pairs, SIZE_MAX));
    ++account_.open_store_batch;
  }
  void finish_write_back() {
    store_->write_batch(std::exchange(batch_, {}),
                        [this] { account_.durable_store_batch = account_.open_store_batch - 1; });
    tasks_.run_all_tasks();
  }
  void write_back_and_truncate() {
    start_write_back();
    finish_write_back();
    cache_->truncate_new_values();
  }
  void load_record() {
    cache_->load_cells({&get_record()}, {}, [](bool is_loaded) { EXPECT_TRUE(is_loaded); });
    tasks_.run_all_tasks();
  }
  // The record is referenced, so the clock hand does not erase it.
  void advance_clock_hand() {
    get_record();
    cache_->evict_records(1);
  }

  TaskQueue tasks_;
  SimulatedStorage storage_{{.schedule = tasks_.get_schedule_function()}};
  std::unique_ptr<RecordStore> store_ = storage_.open_store();
  CacheAccount account_{.large_value_bytes = large_value_bytes};
  std::optional<CellCache> cache_;
  StoreBatch batch_;
};

TEST_F(CellCacheTest, TruncatesOnlyLargeBytesFieldsAndReloadsThem) {
  const std::string limit_value = large_value.substr(0, large_value_bytes);
  const std::string list_header = "l" + large_value;
  write_cell("flarge", large_value);
  write_cell("flimit", limit_value);
  write_cell("flist", list_header);
  write_cell("element", large_value);
  const std::size_t full_bytes = account_.total_bytes;

  write_back_and_truncate();
  EXPECT_EQ(read_cell("flarge"), "truncated");
  EXPECT_EQ(read_cell("flimit"), limit_value);
  EXPECT_EQ(read_cell("flist"), list_header);
  EXPECT_EQ(read_cell("element"), large_value);
  EXPECT_EQ(account_.total_bytes, full_bytes - large_value.size() + 1);

  load_record();
  EXPECT_EQ(read_cell("flarge"), large_value);
  EXPECT_EQ(account_.total_bytes, full_bytes);
}

TEST_F(CellCacheTest, RecordThatIsAlwaysDirtyLosesItsStoredCellsOnceItIsLarge) {
  account_.max_record_bytes = 2 * large_value.size();
  write_cell("e1", large_value);
  write_back_and_truncate();
  EXPECT_FALSE(cache_->shrink_large_records());

  write_cell("e2", large_value);
  start_write_back();
  write_cell("e3", "new");
  EXPECT_FALSE(cache_->shrink_large_records());
  finish_write_back();
  RecordPins pins;
  pins.pin_record(get_record());
  EXPECT_FALSE(cache_->shrink_large_records());
  pins.release_records();
  EXPECT_TRUE(cache_->shrink_large_records());

  EXPECT_LT(account_.dirty_bytes, large_value.size());
  EXPECT_EQ(account_.total_bytes, account_.dirty_bytes);
  EXPECT_FALSE(cache_->is_loaded(get_record(), "e1"));
  load_record();
  EXPECT_EQ(read_cell("e1"), large_value);
  EXPECT_EQ(read_cell("e2"), large_value);
  EXPECT_EQ(read_cell("e3"), "new");
}

TEST_F(CellCacheTest, KeepsValueUntilStoreHasIt) {
  write_cell("fsave", large_value);
  advance_clock_hand();
  EXPECT_EQ(read_cell("fsave"), large_value);

  start_write_back();
  cache_->truncate_new_values();
  advance_clock_hand();
  EXPECT_EQ(read_cell("fsave"), large_value);

  write_cell("fsave", large_value + "2");
  finish_write_back();
  cache_->truncate_new_values();
  advance_clock_hand();
  EXPECT_EQ(read_cell("fsave"), large_value + "2");
}

TEST_F(CellCacheTest, TruncatesLoadedValueWhileOtherRecordAwaitsItsBatch) {
  write_cell("fsave", large_value);
  write_back_and_truncate();
  cache_->write_cell(cache_->get_record("other"), "fsave", large_value);
  start_write_back();

  load_record();
  cache_->truncate_new_values();
  EXPECT_EQ(read_cell("fsave"), "truncated");
}

TEST_F(CellCacheTest, TruncatesLoadedValueWhileOtherCellAwaitsItsBatch) {
  write_cell("fsave", large_value);
  write_back_and_truncate();
  write_cell("fposition", "bnew");
  start_write_back();

  load_record();
  cache_->truncate_new_values();
  EXPECT_EQ(read_cell("fsave"), "truncated");
  load_record();
  EXPECT_EQ(read_cell("fsave"), large_value);
  EXPECT_EQ(read_cell("fposition"), "bnew");
}

TEST_F(CellCacheTest, KeepsValueOfPinnedRecord) {
  write_cell("fsave", large_value);
  RecordPins pins;
  pins.pin_record(get_record());
  write_back_and_truncate();
  advance_clock_hand();
  EXPECT_EQ(read_cell("fsave"), large_value);

  pins.release_records();
  advance_clock_hand();
  EXPECT_EQ(read_cell("fsave"), "truncated");
}

TEST_F(CellCacheTest, KeepsRepeatedlyReadValueForOneRoundOfClockHand) {
  write_cell("fsave", large_value);
  for (int round = 0; round < 2; ++round) {
    get_record().large_read_count = 2;
    write_back_and_truncate();
    advance_clock_hand();
    EXPECT_EQ(read_cell("fsave"), large_value);
    advance_clock_hand();
    EXPECT_EQ(read_cell("fsave"), "truncated");
    load_record();
  }
}

TEST_F(CellCacheTest, ReloadRestoresNoOverwrittenOrDeletedValue) {
  for (const char* name : {"fdeleted", "fkept", "foverwritten"}) {
    write_cell(name, large_value);
  }
  write_back_and_truncate();
  write_cell("fdeleted", "");
  start_write_back();  // The cache forgets the deleted cell, which the store still has.
  ASSERT_EQ(get_record().cells.find_cell("fdeleted"), nullptr);

  cache_->load_cells({&get_record()}, {}, [](bool is_loaded) { EXPECT_TRUE(is_loaded); });
  write_cell("foverwritten", "bnew");
  tasks_.run_all_tasks();
  EXPECT_EQ(read_cell("fdeleted"), "absent");
  EXPECT_EQ(read_cell("fkept"), large_value);
  EXPECT_EQ(read_cell("foverwritten"), "bnew");
}

TEST_F(CellCacheTest, LoadsTruncatedValueOfIncompleteRecord) {
  write_cell("fold", "bold");
  write_back_and_truncate();
  replace_cache();
  write_cell("fsave", large_value);
  write_back_and_truncate();
  ASSERT_EQ(read_cell("fsave"), "truncated");
  ASSERT_FALSE(get_record().is_complete);

  load_record();
  EXPECT_EQ(read_cell("fold"), "bold");
  EXPECT_EQ(read_cell("fsave"), large_value);
}

TEST_F(CellCacheTest, EvictsRecordAfterTruncationAndReload) {
  write_cell("fsave", large_value);
  write_back_and_truncate();
  load_record();
  cache_->truncate_new_values();
  while (cache_->evict_records(1)) {
  }
  EXPECT_EQ(account_.total_bytes, 0);
  EXPECT_FALSE(get_record().is_complete);
}

TEST_F(CellCacheTest, CountsOverwrittenDirtyCellOnceInReplayBytes) {
  write_cell("fsave", large_value);
  const std::int64_t replay_bytes = account_.replay_bytes;
  EXPECT_GT(replay_bytes, std::ssize(large_value));
  write_cell("fsave", large_value + "2");
  EXPECT_EQ(account_.replay_bytes, replay_bytes + 1);
}

TEST_F(CellCacheTest, DestroyedCacheLeavesNoBytesAndNoLoadInAccount) {
  replace_cache();
  write_cell("fsave", large_value);
  const Instant start_time(std::chrono::seconds(1));
  for (int waiter = 0; waiter < 2; ++waiter) {
    cache_->load_cells({&get_record()}, start_time, [](bool /*is_loaded*/) { ADD_FAILURE(); });
  }
  EXPECT_EQ(account_.load_start_times, std::deque{start_time});

  replace_cache();
  tasks_.run_all_tasks();
  EXPECT_TRUE(account_.load_start_times.empty());
  EXPECT_EQ(account_.total_bytes, 0);
  EXPECT_EQ(account_.dirty_bytes, 0);
}

TEST_F(CellCacheTest, WritesBackTruncatesEvictsAndFreesLargeRecordInSlices) {
  const auto write_cells = [&] {
    for (int index = 0; index < 50'000; ++index) {
      write_cell("f" + std::to_string(index), "b");
    }
  };
  write_cells();
  write_cell("fsave", large_value);
  cache_->delete_slots(get_record(), "list", {0, 65536});
  cache_->begin_write_back();
  for (bool is_complete = false; !is_complete;) {
    const std::uint64_t written_count = account_.written_cell_count;
    is_complete = cache_->write_back_records(batch_.pairs, 32);
    ASSERT_LE(account_.written_cell_count - written_count, 1025);
  }
  EXPECT_EQ(account_.written_cell_count, 50'001 + 65536);
  ++account_.open_store_batch;
  finish_write_back();

  int slice_count = 0;
  for (; read_cell("fsave") != "truncated" && slice_count < 100; ++slice_count) {
    cache_->truncate_new_values();
  }
  EXPECT_EQ(slice_count, 6);  // Of 8,192 cells each. The first call runs two.
  for (std::size_t old_bytes = account_.total_bytes; cache_->evict_records(16);
       old_bytes = account_.total_bytes) {
    ASSERT_LT(old_bytes - account_.total_bytes, 64 * 1024);
  }
  EXPECT_EQ(account_.total_bytes, 0);

  write_cells();
  replace_cache();
  for (slice_count = 0; account_.free_discarded_records(CellList::max_chunk_cell_count);
       ++slice_count) {
  }
  EXPECT_GT(slice_count, 50);
}

TEST_F(CellCacheTest, LargestSliceWritesBackFewDeletedSlots) {
  cache_->delete_slots(get_record(), "list", {0, 65536});
  cache_->begin_write_back();

  EXPECT_FALSE(cache_->write_back_records(batch_.pairs, 512));
  EXPECT_GT(account_.written_cell_count, 0);
  EXPECT_LE(account_.written_cell_count, 512);
}

TEST_F(CellCacheTest, LargestSliceErasesFewDeletedCellsAndKeepsTheOthers) {
  const auto is_kept = [](int index) { return index / 1000 % 7 == 6 && index % 3 == 0; };
  constexpr int cell_count = 50'000;
  for (int index = 0; index < cell_count; ++index) {
    write_cell("f" + std::to_string(index), is_kept(index) ? "b" : "");
  }
  cache_->begin_write_back();
  for (bool is_complete = false; !is_complete;) {
    const std::size_t old_bytes = account_.total_bytes;
    is_complete = cache_->write_back_records(batch_.pairs, 512);
    ASSERT_LE(old_bytes - account_.total_bytes, 3000 * (sizeof(Cell) + 6));
  }

  for (int index = 0; index < cell_count; ++index) {
    ASSERT_EQ(get_record().cells.find_cell("f" + std::to_string(index)) != nullptr, is_kept(index))
        << "index=" << index;
  }
}

TEST_F(CellCacheTest, FreezeWritesValuesOfItsStartAndLaterWriteBackTheRest) {
  std::string element_name;
  make_element_cell_name(element_name, "list", 1);
  write_cell(element_name, "bdeleted");
  write_back_and_truncate();
  cache_->delete_slots(get_record(), "list", {0, 2});
  write_cell("fchanged", "bold");
  const auto read_stored_cell = [&](std::string_view name) {
    std::string key;
    append_record_prefix(key, cache_->get_generation_prefix(), "key");
    return store_->read_value(key.append(name)).value_or("absent");
  };

  cache_->begin_freeze();
  const std::array<std::string_view, 3> names = {"fchanged", "fcreated", element_name};
  for (const std::string_view name : names) {
    write_cell(name, "bnewer");
    write_cell(name, "bnewest");
  }
  ASSERT_TRUE(cache_->write_back_records(batch_.pairs, SIZE_MAX));
  finish_write_back();
  EXPECT_EQ(read_stored_cell("fchanged"), "bold");
  EXPECT_EQ(read_stored_cell("fcreated"), "absent");
  EXPECT_EQ(read_stored_cell(element_name), "absent");

  write_back_and_truncate();
  for (const std::string_view name : names) {
    EXPECT_EQ(read_stored_cell(name), "bnewest");
  }
}

}  // namespace
}  // namespace tandemkv
