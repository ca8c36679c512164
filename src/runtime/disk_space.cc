#include "runtime/disk_space.h"

#include <fcntl.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <random>
#include <tuple>
#include <utility>
#include <vector>

#include "common/config.h"
#include "runtime/background_gate.h"
#include "runtime/file_operations.h"
#include "runtime/random_seed.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* reserve_file_name = "reserve";
constexpr std::uint64_t release_step_bytes = 256 * kibibyte;
// Measurements are frequent enough for a disk that fills at this rate.
constexpr std::uint64_t max_written_bytes_per_ms = 8 * mebibyte;

// Adds the number of files to file_count.
std::uint64_t count_file_bytes(const fs::path& directory, std::int64_t& file_count) {
  std::uint64_t byte_count = 0;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    constexpr std::size_t units_per_file = 32;
    yield_if_due(units_per_file);
    if (struct stat file = {}; entry->path().filename() != reserve_file_name &&
                               ::stat(entry->path().c_str(), &file) == 0) {
      byte_count += file.st_size;
      ++file_count;
    }
  }
  return byte_count;
}

// All members have their highest value after an error, which then limits nothing.
fs::space_info get_space(const fs::path& directory) {
  std::error_code ignored_error;
  return fs::space(directory, ignored_error);
}

// The remaining inodes are for the files that a deletion needs.
bool lacks_inodes(const fs::path& directory) {
  struct statvfs file_system = {};
  return ::statvfs(directory.c_str(), &file_system) == 0 &&
         file_system.f_favail < std::min<fsfilcnt_t>(file_system.f_files / 16, 1024);
}

// Returns 0 for a file with holes, whose truncation would free no space.
std::uint64_t get_allocated_size(int file) {
  constexpr off_t stat_block_bytes = 512;
  struct stat attributes = {};
  return ::fstat(file, &attributes) == 0 &&
                 attributes.st_blocks * stat_block_bytes >= attributes.st_size
             ? attributes.st_size
             : 0;
}

// Empties a file with holes, as a sparse copy leaves it.
std::uint64_t measure_reserve(const FileDescriptor& file) {
  const std::uint64_t byte_count = get_allocated_size(file.get_number());
  std::ignore = ::ftruncate(file.get_number(), static_cast<off_t>(byte_count));
  return byte_count;
}

// On OpenZFS, fallocate succeeds and allocates nothing, and zeros are compressed to nothing. So the
// range gets random bytes if it still has holes.
bool extend_reserve(int file, std::uint64_t old_size, std::uint64_t new_size) {
  if (::posix_fallocate(file, static_cast<off_t>(old_size),
                        static_cast<off_t>(new_size - old_size)) != 0) {
    return false;
  }
  if (get_allocated_size(file) == new_size) {
    return true;
  }
  std::vector<std::uint64_t> words(release_step_bytes / sizeof(std::uint64_t));
  std::mt19937_64 generator(make_random_seed());
  for (std::uint64_t offset = old_size; offset < new_size;) {
    std::ranges::generate(words, std::ref(generator));
    const ssize_t byte_count =
        ::pwrite(file, words.data(), std::min(release_step_bytes, new_size - offset),
                 static_cast<off_t>(offset));
    if (byte_count <= 0) {
      std::ignore = ::ftruncate(file, static_cast<off_t>(old_size));
      return false;
    }
    offset += byte_count;
  }
  return ::fdatasync(file) == 0;
}

// Frees one step of the bytes beyond target_bytes, and updates byte_count.
void shrink_reserve(const FileDescriptor& file, std::uint64_t& byte_count,
                    std::uint64_t target_bytes) {
  const std::uint64_t new_count =
      byte_count - std::min<std::uint64_t>(byte_count - target_bytes, max_freed_bytes);
  if (::ftruncate(file.get_number(), static_cast<off_t>(new_count)) == 0) {
    byte_count = new_count;
  }
}

// A directory that does not exist yet will be on the device of its parent.
dev_t get_device(const fs::path& directory) {
  struct stat attributes = {};
  if (::stat(directory.c_str(), &attributes) != 0) {
    ::stat(directory.parent_path().c_str(), &attributes);
  }
  return attributes.st_dev;
}

}  // namespace

FileSystems open_file_systems(const fs::path& data_directory, BackgroundGate* gate) {
  const fs::path wal = data_directory / "wal";
  const fs::path store = data_directory / "store";
  const auto get_reserve_directory = [&](const fs::path& directory) {
    return get_device(directory) == get_device(data_directory) ? data_directory : directory;
  };
  if (get_device(wal) == get_device(store)) {
    const auto space = std::make_shared<DiskSpace>(get_reserve_directory(store), wal, store, gate);
    return {space, space};
  }
  return {std::make_shared<DiskSpace>(get_reserve_directory(wal), wal, fs::path(), gate),
          std::make_shared<DiskSpace>(get_reserve_directory(store), fs::path(), store, gate)};
}

DiskSpace::DiskSpace(const fs::path& directory, fs::path wal_directory, fs::path store_directory,
                     BackgroundGate* gate)
    : directory_(directory),
      wal_directory_(std::move(wal_directory)),
      store_directory_(std::move(store_directory)),
      reserve_file_(
          ::open((directory / reserve_file_name).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)),
      reserve_bytes_(measure_reserve(reserve_file_)) {
  measure_budget();
  thread_ = std::jthread([this, gate](const std::stop_token& stop) {
    if (gate != nullptr) {
      gate->attach_thread();
    }
    run_measurements(stop);
  });
}

DiskBudget DiskSpace::get_budget() const {
  const std::lock_guard lock(budget_mutex_);
  return budget_;
}

void DiskSpace::run_measurements(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "disk-space");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (std::condition_variable_any condition; !stop.stop_requested();) {
    const std::chrono::milliseconds interval(measure_budget().get_spare_bytes() /
                                             max_written_bytes_per_ms);
    condition.wait_for(lock, stop, std::clamp(interval, 10ms, 1000ms), [] { return false; });
  }
}

DiskBudget DiskSpace::measure_budget() {
  const std::lock_guard file_lock(file_mutex_);
  const fs::space_info space = get_space(directory_);
  const std::uint64_t available_bytes =
      std::min<std::uint64_t>(space.available, DiskBudget().free_bytes);
  DiskBudget budget{.free_bytes = available_bytes + reserve_bytes_};
  // Counting takes a system call per file, so a store of many files is counted less often.
  const std::uint64_t changed_bytes = std::max(budget.free_bytes, counted_free_bytes_) -
                                      std::min(budget.free_bytes, counted_free_bytes_);
  if (const auto now = std::chrono::steady_clock::now();
      now - count_time_ > 10s ||
      (changed_bytes > own_bytes_ / 64 && now - count_time_ >= file_count_ / 1000 * 500ms)) {
    file_count_ = 0;
    count_time_ = now;
    counted_free_bytes_ = budget.free_bytes;
    wal_bytes_ = count_file_bytes(wal_directory_, file_count_);
    own_bytes_ = wal_bytes_ + count_file_bytes(store_directory_, file_count_);
  }
  const std::uint64_t used_bytes = space.capacity - space.free;
  budget.own_bytes = own_bytes_;
  budget.other_bytes = used_bytes - std::min(used_bytes, own_bytes_ + reserve_bytes_);
  target_reserve_bytes_ = budget.get_reserve_file_bytes(wal_bytes_);
  max_reserve_bytes_ = budget.get_max_reserve_file_bytes(wal_bytes_);
  resize_reserve(refill_reserve(available_bytes));
  budget.is_exhausted = is_exhausted_;
  const std::lock_guard budget_lock(budget_mutex_);
  return budget_ = budget;
}

void DiskSpace::reserve_freed_space() {
  if (get_budget().get_spare_bytes() == 0) {
    const std::lock_guard lock(file_mutex_);
    refill_reserve(get_space(directory_).available);
  }
}

// A retained WAL lowers the target below what the checkpoint needs. The node deletes that WAL when
// the disk fills, and this keeps its space. A write that has just released a step can still use it.
std::uint64_t DiskSpace::refill_reserve(std::uint64_t available_bytes) {
  constexpr std::uint64_t unreserved_bytes = 2 * release_step_bytes;
  if (!is_exhausted_ || reserve_bytes_ >= max_reserve_bytes_ ||
      available_bytes < unreserved_bytes + release_step_bytes) {
    return available_bytes;
  }
  const std::uint64_t byte_count =
      std::min(max_reserve_bytes_ - reserve_bytes_, available_bytes - unreserved_bytes);
  if (!extend_reserve(reserve_file_.get_number(), reserve_bytes_, reserve_bytes_ + byte_count)) {
    return available_bytes;
  }
  reserve_bytes_ += byte_count;
  return available_bytes - byte_count;
}

void DiskSpace::resize_reserve(std::uint64_t available_bytes) {
  if (available_bytes < release_step_bytes || lacks_inodes(directory_)) {
    record_exhaustion();
  }
  // The WAL for which refill_reserve took this space is gone. Without the surplus, a disk whose
  // other files stay could never leave its exhaustion.
  if (is_exhausted_ && reserve_bytes_ > max_reserve_bytes_ + 2 * mebibyte) {
    shrink_reserve(reserve_file_, reserve_bytes_, max_reserve_bytes_);
  }
  const std::uint64_t missing_bytes =
      target_reserve_bytes_ - std::min(target_reserve_bytes_, reserve_bytes_);
  if (available_bytes < missing_bytes + 2 * mebibyte ||
      std::chrono::steady_clock::now() < exhaustion_time_ + 1s) {
    return;
  }
  is_exhausted_ = false;
  const int file = reserve_file_.get_number();
  if (missing_bytes > target_reserve_bytes_ / 16 &&
      extend_reserve(file, reserve_bytes_, target_reserve_bytes_)) {
    reserve_bytes_ = target_reserve_bytes_;
  } else if (reserve_bytes_ > target_reserve_bytes_ / 8 * 9) {
    shrink_reserve(reserve_file_, reserve_bytes_, target_reserve_bytes_);
  }
}

void DiskSpace::record_exhaustion() {
  exhaustion_time_ = std::chrono::steady_clock::now();
  if (!std::exchange(is_exhausted_, true)) {
    spdlog::error(
        "{}: No space left on device; writes use the {} bytes of the reserve file, and then wait",
        directory_.native(), reserve_bytes_);
  }
}

// Small steps leave little to a program that takes whatever becomes free.
bool DiskSpace::release_reserve(SpacePriority priority) {
  const std::lock_guard lock(file_mutex_);
  record_exhaustion();
  if (reserve_bytes_ < target_reserve_bytes_ / 8 * to_integer(priority) + release_step_bytes ||
      ::ftruncate(reserve_file_.get_number(),
                  static_cast<off_t>(reserve_bytes_ - release_step_bytes)) != 0) {
    return false;
  }
  reserve_bytes_ -= release_step_bytes;
  return true;
}

void wait_for_disk_space(DiskSpace* space, SpacePriority priority) {
  if (space == nullptr || !space->release_reserve(priority)) {
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace tandemkv
