// Random writes, checkpoints and faults on the simulated disk, checked against a reference model.

#include <gmock/gmock.h>

#include <algorithm>
#include <optional>

#include "simulator/storage/simulated_machine.h"
#include "tests/storage/storage_support.h"

namespace tandemkv {
namespace {

// What the node knows, and would find in its record store.
struct WalModel {
  std::string cursor;
  std::vector<std::string> payloads;  // One per batch from cursor on, the unfinished one included.
  std::size_t durable_count = 0;
  bool is_damaged = false;  // Reported for cursor, which must therefore stay Damaged.
};

class WalCrashRun {
 public:
  WalCrashRun(std::uint64_t seed, std::map<WalCondition, int>& condition_counts)
      : random_(seed),
        storage_({.seed = seed,
                  .schedule = tasks_.get_schedule_function(),
                  .segment_bytes = std::size_t{1024} << seed % 7}),
        condition_counts_(condition_counts) {}

  void run_process() {
    wal_ = storage_.open_wal();
    ASSERT_NO_FATAL_FAILURE(check_recovery());
    // After Empty or Damaged, a node's batches count only once it has stored a new cursor.
    const bool needs_checkpoint = model_.cursor.empty() || model_.is_damaged;
    std::optional<WalModel> checkpoint;
    for (std::uint64_t count = random_() % 30; count > 0; --count) {
      if (!checkpoint && (needs_checkpoint || random_() % 6 == 0)) {
        checkpoint = WalModel{wal_->start_checkpoint()};
      }
      std::vector<WalModel*> models;
      if (checkpoint) {
        models.push_back(&*checkpoint);
      }
      if (!model_.cursor.empty() && !model_.is_damaged) {
        models.push_back(&model_);
      }
      if (!write_batch(models, count == 1)) {
        break;
      }
      if (checkpoint && random_() % 3 == 0) {
        model_ = *std::exchange(checkpoint, std::nullopt);
        wal_->release_segments(model_.cursor);
      }
      if (random_() % 20 == 0) {
        backup_ = {storage_.copy_disk(), model_, wal_->get_durable_batch(), boot_count_,
                   wal_->get_durable_end().position};
      }
    }
    inject_fault();
  }

 private:
  struct Backup {
    std::shared_ptr<const DiskImage> image;
    WalModel model;
    BatchNumber durable_batch = 0;
    int boot_count = 0;
    WalPosition end;
  };

  // A flipped byte may cause a refusal only where missing files would look the same.
  void check_refusal(const RecoveredWal& recovered, const DiskImage& image) {
    ASSERT_TRUE(is_corrupted_ || model_.is_damaged);
    ASSERT_TRUE(storage_.copy_disk()->segments == image.segments);
    if (recovered.status.message.starts_with("the WAL has no batch")) {
      ASSERT_TRUE(recovered.payloads.empty());
      ASSERT_LE(model_.durable_count, 1);
      return;
    }
    ASSERT_THAT(recovered.status.message, testing::HasSubstr("incomplete or an old copy from"));
    // The unreadable batch must reach a gap in the segment numbers.
    const WalPosition start = wal_->get_durable_end().position;
    std::size_t byte_count = 0;
    for (SegmentNumber segment = start.segment; image.segments.contains(segment); ++segment) {
      byte_count += image.segments.at(segment).size();
    }
    const std::size_t index = recovered.payloads.size();
    const std::size_t payload_bytes =
        index < model_.payloads.size() ? model_.payloads[index].size() : 0;
    ASSERT_LE(byte_count - start.offset, 2 * (payload_bytes + simulated_block_bytes));
  }

  void check_recovery() {
    const BootId fresh_boot_id{random_()};
    const auto image = storage_.copy_disk();
    const RecoveredWal recovered = recover_payloads(*wal_, model_.cursor, fresh_boot_id);
    if (!recovered.status.is_ok()) {
      ASSERT_NO_FATAL_FAILURE(check_refusal(recovered, *image)) << recovered.status.message;
      storage_.crash_process();
      storage_.wipe_disk();
      model_ = {};
      wal_ = storage_.open_wal();
      return check_recovery();
    }
    ++condition_counts_[recovered.condition];
    ++boot_count_;
    ASSERT_LE(recovered.payloads.size(), model_.payloads.size());
    ASSERT_TRUE(
        std::equal(recovered.payloads.begin(), recovered.payloads.end(), model_.payloads.begin()));

    const WalCondition undamaged = marker_ ? WalCondition::Current : WalCondition::Unknown;
    if (model_.cursor.empty()) {
      ASSERT_EQ(recovered.condition, WalCondition::Empty);
    } else if (model_.is_damaged) {
      ASSERT_EQ(recovered.condition, WalCondition::Damaged);
    } else if (is_disk_old_ && marker_) {
      const bool is_marker_later = marked_ends_[decode_cursor(model_.cursor).log_id] > disk_end_;
      ASSERT_EQ(recovered.condition, is_marker_later ? WalCondition::Old : WalCondition::Unknown);
    } else if (!is_corrupted_) {
      ASSERT_EQ(recovered.condition, undamaged);
    }
    if (!is_corrupted_) {
      ASSERT_GE(recovered.payloads.size(), model_.durable_count);
    } else if (recovered.condition != WalCondition::Damaged &&
               recovered.condition != WalCondition::Old) {
      // Only the last batch can be lost unnoticed, and only without a marker.
      ASSERT_GE(recovered.payloads.size() + (marker_ ? 0 : 1), model_.durable_count);
    }
    ASSERT_EQ(recovered.boot_id,
              recovered.condition == WalCondition::Current ? boot_id_ : fresh_boot_id);

    model_.payloads = recovered.payloads;
    model_.durable_count = model_.payloads.size();
    model_.is_damaged = recovered.condition == WalCondition::Damaged;
    boot_id_ = recovered.boot_id;
    is_disk_old_ = false;
    is_corrupted_ = false;
    if (recovered.condition == WalCondition::Old) {
      write_batch({&model_}, false);  // A node's exclusions.
    }
  }

  // Returns false if it leaves the batch unfinished.
  bool write_batch(const std::vector<WalModel*>& models, bool can_stop_early) {
    const std::size_t byte_count = random_() % (std::size_t{8} << random_() % 11);
    // Equal blocks in different batches give a torn tail the chance to be completed later.
    const std::string payload =
        random_() % 2 == 0 ? std::string(byte_count, 'x') : make_random_bytes(random_, byte_count);
    append_payload(*wal_, payload);
    const BatchNumber batch = wal_->get_open_batch();
    wal_->start_write();
    for (WalModel* model : models) {
      model->payloads.push_back(payload);
    }
    while (wal_->get_durable_batch() < batch) {
      if (can_stop_early && random_() % 2 == 0) {
        return false;
      }
      if (!tasks_.run_next_task()) {
        ADD_FAILURE() << "batch " << batch << " never completes";
        return false;
      }
    }
    for (WalModel* model : models) {
      model->durable_count = model->payloads.size();
    }
    return true;
  }

  void inject_fault() {
    const BatchNumber durable_batch = wal_->get_durable_batch();
    marker_ = wal_->get_durable_end();
    marked_ends_[marker_->log_id] = marker_->position;
    storage_.crash_process();
    wal_.reset();
    if (random_() % 2 == 0) {
      storage_.lose_power();
      marker_.reset();
      marked_ends_.clear();
    }
    const std::uint64_t fault = random_() % 16;
    if (fault == 0) {
      storage_.wipe_disk();
      model_ = {};
    } else if (fault == 1 && backup_.image) {
      storage_.restore_disk(*backup_.image);
      model_ = backup_.model;
      disk_end_ = backup_.end;
      is_disk_old_ = backup_.boot_count != boot_count_ || backup_.durable_batch != durable_batch;
    } else if (fault <= 3) {
      storage_.corrupt_wal();
      is_corrupted_ = true;
    }
  }

  std::mt19937_64 random_;
  TaskQueue tasks_;
  SimulatedStorage storage_;
  std::map<WalCondition, int>& condition_counts_;
  std::unique_ptr<Wal> wal_;
  WalModel model_;
  Backup backup_;
  BootId boot_id_ = BootId::None;
  int boot_count_ = 0;
  std::optional<WalBoundary> marker_;
  std::map<std::uint64_t, WalPosition> marked_ends_;  // By log id, since the last power loss.
  WalPosition disk_end_;                              // If is_disk_old_.
  bool is_disk_old_ = false;
  bool is_corrupted_ = false;
};

TEST(WalCrashTest, RecoveryMatchesReferenceModel) {
  std::map<WalCondition, int> condition_counts;
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    WalCrashRun run(seed, condition_counts);
    for (int process = 0; process < 25; ++process) {
      ASSERT_NO_FATAL_FAILURE(run.run_process()) << "seed=" << seed << " process=" << process;
    }
  }
  EXPECT_EQ(condition_counts.size(), 5);
}

}  // namespace
}  // namespace tandemkv
