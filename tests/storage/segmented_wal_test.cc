#include "wal/segmented_wal.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "simulator/storage/simulated_machine.h"
#include "simulator/storage/simulated_wal_disk.h"
#include "tests/storage/storage_support.h"
#include "wal/wal_format.h"

namespace tandemkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::size_t segment_bytes = 4096;

class SegmentedWalTest : public testing::Test {
 protected:
  SegmentedWalTest() {
    restart_process();
    cursor_ = wal_->start_checkpoint();
    commit_payload("first");
  }

  RecoveredWal restart_process() {
    storage_.crash_process();
    wal_ = storage_.open_wal();
    return recover_payloads(*wal_, cursor_, BootId{++boot_count_});
  }

  RecoveredWal reboot_with_disk(const DiskImage& image) {
    storage_.lose_power();
    storage_.restore_disk(image);
    return restart_process();
  }

  // Returns the position that precedes the batch.
  WalPosition commit_payload(std::string_view payload) {
    const WalPosition position = decode_cursor(wal_->start_checkpoint()).position;
    append_payload(*wal_, payload);
    wal_->start_write();
    tasks_.run_all_tasks();
    return position;
  }

  void run_checkpoint_cycle(int batch_count) {
    for (int batch = 0; batch < batch_count; ++batch) {
      commit_payload(std::string(900, 'x'));
    }
    cursor_ = wal_->start_checkpoint();
    commit_payload("checkpoint");
    wal_->release_segments(cursor_);
    tasks_.run_all_tasks();
  }

  void expect_refusal(const DiskImage& image, const std::string& message) {
    EXPECT_THAT(reboot_with_disk(image).status.message, HasSubstr(message));
    EXPECT_TRUE(storage_.copy_disk()->segments == image.segments);
  }

  [[nodiscard]] DiskImage copy_with_changed_byte(WalPosition position) const {
    DiskImage image = *storage_.copy_disk();
    image.segments.at(position.segment).at(position.offset) ^= 1;
    return image;
  }

  [[nodiscard]] std::size_t get_disk_bytes() const {
    const auto image = storage_.copy_disk();
    return std::accumulate(
        image->segments.begin(), image->segments.end(), std::size_t{0},
        [](std::size_t total, const auto& segment) { return total + segment.second.size(); });
  }

  TaskQueue tasks_;
  int failure_count_ = 0;
  SimulatedStorage storage_{{.schedule = tasks_.get_schedule_function(),
                             .handle_failure = [this] { ++failure_count_; },
                             .segment_bytes = segment_bytes}};
  std::unique_ptr<Wal> wal_;
  std::string cursor_;
  std::uint64_t boot_count_ = 0;
};

TEST_F(SegmentedWalTest, DamageToLastBatchIsDetectedOnlyByMarker) {
  const DiskImage image = copy_with_changed_byte(commit_payload("second"));
  storage_.restore_disk(image);
  EXPECT_EQ(restart_process().condition, WalCondition::Old);
  const RecoveredWal recovered = reboot_with_disk(image);
  EXPECT_EQ(recovered.condition, WalCondition::Unknown);
  EXPECT_THAT(recovered.payloads, ElementsAre("first"));
}

TEST_F(SegmentedWalTest, DetectsDamageToEveryBlockOfBatchThatSpansSegments) {
  const WalPosition start = commit_payload(std::string(5 * segment_bytes, 'x'));
  const WalPosition end = commit_payload("later");
  const DiskImage intact_image = *storage_.copy_disk();
  int block_count = 0;
  for (const auto& [segment, contents] : intact_image.segments) {
    for (std::uint32_t offset = 0; offset < contents.size(); offset += simulated_block_bytes) {
      if (const WalPosition position = {segment, offset}; position >= start && position < end) {
        storage_.restore_disk(intact_image);
        ASSERT_EQ(reboot_with_disk(copy_with_changed_byte(position)).condition,
                  WalCondition::Damaged)
            << "segment=" << segment << " offset=" << offset;
        ++block_count;
      }
    }
  }
  EXPECT_GT(block_count, 5 * segment_bytes / simulated_block_bytes);
}

TEST_F(SegmentedWalTest, RefusesMissingOrTruncatedSegmentWithoutWriting) {
  commit_payload(std::string(3 * segment_bytes, 'x'));
  const WalPosition end = commit_payload("later");
  const DiskImage intact_image = *storage_.copy_disk();
  for (SegmentNumber segment = 1; segment < end.segment; ++segment) {
    SCOPED_TRACE(segment);
    DiskImage image = intact_image;
    image.segments.at(segment).resize(100);
    expect_refusal(image, "put the right files back");
    image.segments.erase(segment);
    expect_refusal(image, "put the right files back");
  }
  expect_refusal({}, "the WAL has no batch at");
}

TEST_F(SegmentedWalTest, RefusesOtherLogAndCopyThatEndsBeforeCursorWithoutWriting) {
  const DiskImage old_image = *storage_.copy_disk();
  cursor_ = wal_->start_checkpoint();
  commit_payload("second");
  const DiskImage image = *storage_.copy_disk();
  expect_refusal(old_image, "the WAL has no batch at");
  WalBoundary other_cursor = decode_cursor(cursor_);
  ++other_cursor.log_id;
  cursor_ = encode_cursor(other_cursor);
  expect_refusal(image, "the WAL has no batch at");
}

TEST_F(SegmentedWalTest, TornTailIsNotCompletedByLaterWrite) {
  WalPosition last_block = commit_payload(std::string(3 * simulated_block_bytes, 'x'));
  last_block.offset += 3 * simulated_block_bytes;
  EXPECT_THAT(reboot_with_disk(copy_with_changed_byte(last_block)).payloads, ElementsAre("first"));
  // A later torn write happens to store the one block that the torn tail lacks.
  EXPECT_THAT(reboot_with_disk(copy_with_changed_byte(last_block)).payloads, ElementsAre("first"));
}

TEST_F(SegmentedWalTest, OldDiskStaysOldUntilItsFirstBatchIsDurable) {
  const auto old_image = storage_.copy_disk();
  commit_payload(std::string(8 * simulated_block_bytes, 'x'));
  storage_.restore_disk(*old_image);
  for (int start_count = 0; start_count < 20; ++start_count) {
    ASSERT_EQ(restart_process().condition, WalCondition::Old) << "start_count=" << start_count;
  }
  commit_payload("exclusions");
  storage_.lose_power();
  EXPECT_THAT(restart_process().payloads, ElementsAre("first", "exclusions"));
}

// Reads come from cache, as after a failed sync, while writes go to the disk.
class CachedWalDisk final : public SimulatedWalDisk {
 public:
  CachedWalDisk(std::shared_ptr<SimulatedMachine> machine, DiskImage cache)
      : SimulatedWalDisk(std::move(machine)), cache_(std::move(cache)) {}

  bool read_blocks(WalPosition position, std::span<char> blocks) override {
    cache_.segments.at(position.segment).copy(blocks.data(), blocks.size(), position.offset);
    return true;
  }

 private:
  DiskImage cache_;
};

TEST_F(SegmentedWalTest, RecoveryWritesUnacknowledgedBatchAgain) {
  const auto machine = std::make_shared<SimulatedMachine>(
      SimulatedStorageOptions{.schedule = tasks_.get_schedule_function()});
  machine->marker = SimulatedMarker{{wal_->get_durable_end(), BootId{1}}};
  const std::string payload(2 * segment_bytes, 'x');
  const WalPosition start = commit_payload(payload);
  const DiskImage cache = machine->durable = *storage_.copy_disk();
  for (auto& [segment, contents] : machine->durable.segments) {
    std::fill(contents.begin() + (segment == start.segment ? start.offset : 0), contents.end(), 0);
  }
  SegmentedWal wal(std::make_unique<CachedWalDisk>(machine, cache), segment_bytes);
  ASSERT_THAT(recover_payloads(wal, cursor_, BootId{2}).payloads, ElementsAre("first", payload));

  EXPECT_THAT(reboot_with_disk(machine->durable).payloads, ElementsAre("first", payload));
}

TEST_F(SegmentedWalTest, DiskUsageFollowsCheckpointCycle) {
  constexpr int batch_count = 100;
  for (int cycle = 0; cycle < 5; ++cycle) {
    run_checkpoint_cycle(batch_count);
  }
  EXPECT_GT(get_disk_bytes(), batch_count * 900);  // Recycled, not removed.
  EXPECT_LT(get_disk_bytes(), batch_count * 1024 + 5 * segment_bytes);
  EXPECT_EQ(wal_->get_live_bytes(), simulated_block_bytes);
  run_checkpoint_cycle(0);
  EXPECT_LE(get_disk_bytes(), 2 * segment_bytes);
}

TEST_F(SegmentedWalTest, UnevenReleasesWithinCycleCreateNoSegment) {
  constexpr std::size_t batch_count = 100;
  std::vector<std::string> cursors;
  std::uint64_t created_count = 0;
  for (int cycle = 0; cycle < 6; ++cycle) {
    created_count = cycle <= 3 ? storage_.get_created_segment_count() : created_count;
    wal_->start_checkpoint();
    for (std::size_t batch = 0; batch < batch_count; ++batch) {
      cursors.push_back(encode_cursor(wal_->get_durable_end()));
      append_payload(*wal_, std::string(900, 'x'));
      wal_->start_write();
      if (cycle > 0 && (batch == 0 || batch == 20 || batch == 45 || batch == 70 || batch == 98)) {
        wal_->release_segments(cursors[cursors.size() - batch_count]);
      }
      tasks_.run_all_tasks();
    }
  }
  EXPECT_EQ(storage_.get_created_segment_count(), created_count);
}

TEST_F(SegmentedWalTest, FailedWriteNeverBecomesDurable) {
  storage_.set_writes_failing(true);
  commit_payload("second");
  EXPECT_EQ(wal_->get_durable_batch(), 1);
  EXPECT_EQ(failure_count_, 1);
}

TEST_F(SegmentedWalTest, RefusesCursorOfAnotherFormatVersion) {
  cursor_[0] = 2;
  EXPECT_THAT(restart_process().status.message, HasSubstr("format version 2"));
}

TEST_F(SegmentedWalTest, RefusesFragmentOfAnotherFormatVersionWithoutWriting) {
  const WalPosition readable = commit_payload("second");
  const WalPosition end = decode_cursor(wal_->start_checkpoint()).position;
  const DiskImage original = *storage_.copy_disk();
  for (const WalPosition position :
       {readable, end, WalPosition{end.segment, end.offset + simulated_block_bytes}}) {
    DiskImage image = original;
    encode_fragment_header({.version = 255}, decode_cursor(cursor_).log_id, position,
                           &image.segments.at(position.segment).at(position.offset));
    EXPECT_THAT(reboot_with_disk(image).status.message, HasSubstr("format version 255"));
    EXPECT_EQ(storage_.copy_disk()->segments, image.segments) << "offset=" << position.offset;
  }
}

TEST(WalFormatTest, HeaderIsValidOnlyForItsLogAndPosition) {
  std::string block(sizeof(FragmentHeader), '\0');
  encode_fragment_header({}, 7, {3, 64}, block.data());
  EXPECT_TRUE(decode_fragment_header(block, 7, {3, 64}));
  EXPECT_FALSE(decode_fragment_header(block, 8, {3, 64}));
  EXPECT_FALSE(decode_fragment_header(block, 7, {4, 64}));
  EXPECT_FALSE(decode_fragment_header(block, 7, {3, 128}));
}

}  // namespace
}  // namespace tandemkv
