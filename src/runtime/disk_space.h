#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <thread>

#include "common/disk_budget.h"
#include "common/priority_mutex.h"
#include "runtime/file_descriptor.h"

namespace tandemkv {

class BackgroundGate;

// The eighths of the reserve file that a kind of write must leave to more important ones.
enum class SpacePriority : std::uint8_t { Batch = 4, Compaction = 2, WalSegment = 1, Metadata = 0 };

// Measures one file system of a node, and keeps a reserve file there. Its space lets the
// node start and delete records after another program has filled the disk. Thread-safe.
class DiskSpace {
 public:
  // The reserve file is in directory. The other two are empty unless they are on its file system,
  // and need not exist yet. gate, if set, must outlive this.
  DiskSpace(const std::filesystem::path& directory, std::filesystem::path wal_directory,
            std::filesystem::path store_directory, BackgroundGate* gate = nullptr);

  // The latest measurement, which is more frequent the fuller the disk is. Does no I/O.
  [[nodiscard]] DiskBudget get_budget() const;
  // Blocks.
  DiskBudget measure_budget();
  // Call after ENOSPC. Frees a part of the reserve file, or returns false if priority allows none.
  bool release_reserve(SpacePriority priority);
  // Call after deleting a file, so that a program that fills the disk cannot take its space.
  // Blocks.
  void reserve_freed_space();

 private:
  void run_measurements(const std::stop_token& stop);
  // Precondition of these three: file_mutex_ is locked.
  void resize_reserve(std::uint64_t available_bytes);
  // Returns the bytes that remain available.
  std::uint64_t refill_reserve(std::uint64_t available_bytes);
  void record_exhaustion();

  const std::filesystem::path directory_;
  const std::filesystem::path wal_directory_;
  const std::filesystem::path store_directory_;

  PriorityMutex file_mutex_;  // Guards the members below, and is held during I/O.
  FileDescriptor reserve_file_;
  std::uint64_t reserve_bytes_ = 0;
  std::uint64_t target_reserve_bytes_ = 0;
  std::uint64_t max_reserve_bytes_ = 0;
  std::uint64_t own_bytes_ = 0;
  std::uint64_t wal_bytes_ = 0;
  std::int64_t file_count_ = 0;
  std::uint64_t counted_free_bytes_ = 0;  // When own_bytes_ was counted.
  std::chrono::steady_clock::time_point count_time_;
  std::chrono::steady_clock::time_point exhaustion_time_;  // The latest.
  bool is_exhausted_ = false;

  mutable std::mutex budget_mutex_;
  DiskBudget budget_;
  std::jthread thread_;  // Last, so that it ends first.
};

// The file systems of a data directory. Both members are equal if there is one.
struct FileSystems {
  std::shared_ptr<DiskSpace> wal;
  std::shared_ptr<DiskSpace> store;
};

// Blocks.
FileSystems open_file_systems(const std::filesystem::path& data_directory,
                              BackgroundGate* gate = nullptr);

// Call after ENOSPC, before the next attempt. space may be null.
void wait_for_disk_space(DiskSpace* space, SpacePriority priority);

}  // namespace tandemkv
