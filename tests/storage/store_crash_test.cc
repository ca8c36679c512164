// Crashes the table store before each of its syncs, and compares what remains with a model.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <mutex>

#include "common/check.h"
#include "common/files.h"
#include "tests/storage/store_support.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using Model = std::map<std::string, std::string>;
using Entries = std::map<std::string, ino_t>;

// A directory at one instant, and the part of it that is durable.
struct DiskState {
  struct File {
    std::string synced_contents;
    std::string contents;
  };

  std::map<ino_t, File> files;
  Entries synced_entries;
  Entries entries;
};

ino_t get_inode(int descriptor) {
  struct stat attributes = {};
  CHECK_INVARIANT(fstat(descriptor, &attributes) == 0, "descriptor={} is not open", descriptor);
  return attributes.st_ino;
}

// Follows the syncs within one directory. Thread-safe.
class SyncRecorder {
 public:
  // Replaces the directory's contents with state.
  SyncRecorder(fs::path directory, const DiskState& state) : directory_(std::move(directory)) {
    remove_all(directory_);
    create_directory(directory_);
    std::map<ino_t, ino_t> new_inodes;
    for (const auto& [inode, file] : state.files) {
      std::ofstream(directory_ / "new") << file.contents;
      new_inodes[inode] = open_file(directory_ / "new");
      state_.files[new_inodes[inode]] = file;
      for (const auto& [name, target] : state.entries) {
        if (target == inode) {
          create_hard_link(directory_ / "new", directory_ / name);
        }
      }
      remove(directory_ / "new");
    }
    for (const auto& [name, inode] : state.synced_entries) {
      state_.synced_entries[name] = new_inodes.at(inode);
    }
  }

  // Records the state before the sync.
  void handle_sync(int descriptor) {
    const fs::path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
    if (path != directory_ && path.parent_path() != directory_) {
      return;
    }
    const std::lock_guard lock(mutex_);
    state_.entries.clear();
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
      if (std::error_code error; entry.is_regular_file(error)) {
        record_file(entry.path());
      }
    }
    std::erase_if(state_.files, [&](const auto& file) {
      const auto is_link = [&](const auto& entry) { return entry.second == file.first; };
      return std::ranges::none_of(state_.entries, is_link) &&
             std::ranges::none_of(state_.synced_entries, is_link);
    });
    states_.push_back(state_);
    if (path == directory_) {
      state_.synced_entries = state_.entries;
    } else {
      DiskState::File& file = state_.files.at(get_inode(descriptor));
      file.synced_contents = file.contents;
    }
  }

  std::vector<DiskState> take_states() {
    const std::lock_guard lock(mutex_);
    return std::exchange(states_, {});
  }

  DiskState get_state() {
    const std::lock_guard lock(mutex_);
    return state_;
  }

 private:
  // The store's other thread may rename or remove the file meanwhile.
  void record_file(const fs::path& path) {
    if (const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC)); file.is_open()) {
      const fs::path stable_path = fmt::format("/proc/self/fd/{}", file.get_number());
      const ino_t inode = state_.entries[path.filename()] = open_file(stable_path);
      state_.files[inode].contents = *read_file(stable_path, 64 * mebibyte);
    }
  }

  // The file stays open, so that no other gets its inode.
  ino_t open_file(const fs::path& path) {
    FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    const ino_t inode = get_inode(file.get_number());
    descriptors_.try_emplace(inode, std::move(file));
    return inode;
  }

  const fs::path directory_;
  std::mutex mutex_;
  DiskState state_;
  std::vector<DiskState> states_;
  std::map<ino_t, FileDescriptor> descriptors_;
};

std::atomic<SyncRecorder*> active_recorder = nullptr;

// Each unsynced entry is kept or reverted. Each unsynced write is kept, torn or lost.
void write_after_power_loss(const DiskState& state, const fs::path& directory,
                            std::mt19937_64& random) {
  remove_all(directory);
  create_directory(directory);
  Entries names = state.entries;
  names.insert(state.synced_entries.begin(), state.synced_entries.end());
  for (const auto& [name, ignored_inode] : names) {
    const Entries& entries = random() % 2 == 0 ? state.entries : state.synced_entries;
    if (entries.contains(name)) {
      const auto& [synced, current] = state.files.at(entries.at(name));
      const std::size_t torn_size =
          current.size() -
          random() % (current.size() - std::min(synced.size(), current.size()) + 1);
      const std::array<std::string_view, 3> outcomes = {
          synced, current, {current.data(), torn_size}};
      std::ofstream(directory / name) << outcomes[random() % outcomes.size()];
    }
  }
}

class StoreCrashTest : public testing::Test {
 protected:
  StoreCrashTest() {
    driver_.options.can_quarantine_corrupt_store = false;
    survivor_.options.can_quarantine_corrupt_store = false;
  }
  ~StoreCrashTest() override {
    driver_.store.reset();
    active_recorder = nullptr;
  }

  // As after a crash of the process, which leaves the unsynced writes to the kernel.
  void restart_store(const DiskState& state) {
    driver_.store.reset();
    active_recorder = nullptr;
    recorder_.emplace(weakly_canonical(driver_.options.directory), state);
    active_recorder = &*recorder_;
    driver_.reopen_store();
  }

  static Model read_model(StoreDriver& driver) {
    const Result<ScanResult> result = driver.try_scan(get_all_keys());
    if (!result.is_ok()) {
      throw std::runtime_error(result.get_status().message);
    }
    const Pairs pairs = decode_pairs(*result);
    return {pairs.begin(), pairs.end()};
  }

  Model read_after_power_loss(const DiskState& state) {
    write_after_power_loss(state, survivor_.options.directory, random_);
    survivor_.reopen_store();
    Model model = read_model(survivor_);
    survivor_.store.reset();  // Its merges must not sync while the recorder is replaced.
    return model;
  }

  // A fifth of the pairs are deletions, and a fifth have max_value_bytes.
  void write_random_batch(Model& model, std::size_t max_value_bytes) {
    std::vector<KeyRange> deleted_ranges;
    if (random_() % 3 == 0) {
      const KeyRange range = get_prefix_range(get_generation_prefix(ShardId{1}, generation_++));
      model.erase(model.lower_bound(range.begin), model.lower_bound(range.end));
      deleted_ranges.push_back(range);
    }
    Pairs pairs = {{std::string(node_metadata_key), make_random_bytes(random_, 8)}};
    for (int count = 0; count < 12; ++count) {
      const std::string key = std::to_string(random_() % 10);
      const std::array<std::size_t, 5> sizes = {0, 20, 20, 300, max_value_bytes};
      pairs.emplace_back(
          count == 0 ? make_record_prefix(key, ShardId{1}, generation_) : make_record_prefix(key),
          make_random_bytes(random_, sizes[random_() % sizes.size()]));
    }
    for (const auto& [key, value] : pairs) {
      model[key] = value;
    }
    std::erase_if(model, [](const auto& pair) { return pair.second.empty(); });
    driver_.write_pairs(pairs, deleted_ranges);
  }

  const ScopedErrorLog error_log_;
  std::mt19937_64 random_{1};
  std::uint32_t generation_ = 1;
  std::optional<SyncRecorder> recorder_;
  TableStoreDriver driver_;
  TableStoreDriver survivor_;
};

TEST_F(StoreCrashTest, PowerLossKeepsAcknowledgedBatchesAndAllOrNothingOfTheNext) {
  restart_store({});
  Model model;
  for (int step = 0; step < 40; ++step) {
    SCOPED_TRACE("step=" + std::to_string(step));
    const Model old_model = model;
    write_random_batch(model, StoreSizes().max_block_bytes);
    const std::vector<DiskState> states = recorder_->take_states();
    ASSERT_TRUE(read_after_power_loss(recorder_->get_state()) == model);
    ASSERT_FALSE(states.empty());
    for (const DiskState& state : states) {
      const Model recovered = read_after_power_loss(state);
      ASSERT_TRUE(recovered == old_model || recovered == model);
    }
  }
}

TEST_F(StoreCrashTest, PowerLossDuringTheStartAfterAProcessCrashKeepsAcknowledgedBatches) {
  restart_store({});
  Model model;
  for (int step = 0; step < 14; ++step) {
    SCOPED_TRACE("step=" + std::to_string(step));
    const Model old_model = model;
    write_random_batch(model, StoreSizes().max_block_bytes);
    driver_.store.reset();
    const DiskState last_state = recorder_->get_state();
    for (const DiskState& crash_state : recorder_->take_states()) {
      restart_store(crash_state);
      const Model visible = read_model(driver_);
      ASSERT_TRUE(visible == old_model || visible == model);
      for (const DiskState& state : recorder_->take_states()) {
        const Model recovered = read_after_power_loss(state);
        ASSERT_TRUE(recovered == old_model || recovered == visible);
      }
      // The node deletes WAL segments on the basis of what it has read.
      ASSERT_TRUE(read_after_power_loss(recorder_->get_state()) == visible);
    }
    restart_store(last_state);
  }
}

int sync_file(int descriptor, long system_call) {
  SyncRecorder* const recorder = active_recorder;
  if (recorder == nullptr) {
    return static_cast<int>(syscall(system_call, descriptor));
  }
  recorder->handle_sync(descriptor);
  return 0;
}

}  // namespace
}  // namespace tandemkv

// These replace the C library's functions in the whole test program.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) { return tandemkv::sync_file(descriptor, SYS_fsync); }
extern "C" int fdatasync(int descriptor) { return tandemkv::sync_file(descriptor, SYS_fdatasync); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
