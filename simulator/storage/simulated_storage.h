#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>

#include "common/types.h"
#include "store/record_store.h"
#include "wal/wal.h"

namespace tandemkv {

// Runs a function after a delay. The caller may hold it back longer, to pause a process.
using ScheduleFunction = std::function<void(Duration, std::function<void()>)>;

struct SimulatedStorageOptions {
  std::uint64_t seed = 0;
  ScheduleFunction schedule;
  // Called from a scheduled function when a write has failed, which is when a real process exits.
  // May be empty. Call crash_process in it or later.
  std::function<void()> handle_failure;
  std::size_t segment_bytes = 4096;
  // Runs the production table store on simulated files, and checks each of its results.
  bool has_table_store = false;
  bool accepts_wal_damage = true;  // See SegmentedWal.
  // Each operation takes a uniformly distributed time in this range.
  Duration min_latency = std::chrono::microseconds(100);
  Duration max_latency = std::chrono::milliseconds(1);
  std::function<Instant()> get_time = [] { return Instant(); };  // For the marker's age.
};

enum class DiskOperation { Read, WalWrite, StoreWrite };

struct DiskImage;
struct SimulatedMachine;

// The disk and the runtime marker of one node. It outlives the node's processes.
class SimulatedStorage {
 public:
  explicit SimulatedStorage(SimulatedStorageOptions options);
  ~SimulatedStorage();

  // Call each once per process. The WAL is the production SegmentedWal.
  std::unique_ptr<Wal> open_wal();
  std::unique_ptr<RecordStore> open_store();

  // After either, no callback of the opened objects runs; they may only be destroyed.
  // Keeps the marker and unsynced writes. A write in progress is applied in part.
  void crash_process();
  // Also clears the marker, and keeps, drops or garbles each unsynced block.
  void lose_power();

  // At any time. The image is what a power loss would certainly keep.
  [[nodiscard]] std::shared_ptr<const DiskImage> copy_disk() const;
  // Precondition of these four: no process is running. They leave the marker unchanged.
  void restore_disk(const DiskImage& image);
  void wipe_disk();
  // Changes one byte in or near the most recent WAL writes. Without a marker, damage to the last
  // batch looks like a torn tail, so it counts as an undetected old disk.
  void corrupt_wal();
  // The next open_store returns an empty store whose has_lost_contents() is true.
  void corrupt_store();
  // The number of calls of these four.
  [[nodiscard]] std::uint64_t get_state_loss_count() const { return state_loss_count_; }

  // At any time. Returns the store's keys that start with prefix.
  [[nodiscard]] std::vector<std::string> list_keys(std::string_view prefix) const;
  // Every later read that passes key fails.
  void damage_key(const std::string& key);
  [[nodiscard]] bool has_damaged_key(std::string_view prefix) const;
  void clear_damage();
  // No read reports that key is gone.
  void lose_key(const std::string& key);
  // The share of the batches after which a compaction removes their deleted ranges, and meets any
  // damage. It is 100 at first.
  void set_compaction_percent(std::uint64_t percent);
  // These two cover the reads of the WAL after recovery. A faulty one fails or has a wrong bit.
  void set_wal_read_fault_percent(std::uint64_t percent);
  [[nodiscard]] std::uint64_t get_wal_read_bytes() const;
  [[nodiscard]] std::uint64_t get_created_segment_count() const;

  // While set, the next background write fails and no later callback of that process runs.
  void set_writes_failing(bool are_writes_failing);
  void set_latency(Duration min_latency, Duration max_latency);
  // Later operations of this kind take extra_latency longer, or until it is set to 0 again.
  void set_extra_latency(DiskOperation operation, Duration extra_latency);
  void clear_extra_latencies();
  SimulatedMachine& get_machine() { return *machine_; }

 private:
  std::shared_ptr<SimulatedMachine> machine_;
  std::uint64_t state_loss_count_ = 0;
};

}  // namespace tandemkv
