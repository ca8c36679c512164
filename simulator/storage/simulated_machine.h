#pragma once

// The state that SimulatedStorage shares with the simulated disk and store.

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "common/hash_range.h"
#include "simulator/storage/simulated_files.h"
#include "simulator/storage/simulated_storage.h"
#include "wal/wal_disk.h"

namespace tandemkv {

inline constexpr std::uint32_t simulated_block_bytes = 64;

using StoreContents = std::map<std::string, std::string, std::less<>>;

// A read fails if it passes one of these keys, whether or not that has a value.
using DamagedKeys = std::set<std::string, std::less<>>;

// Generation prefixes, each with a range of its hashes.
using DeletedHashSet = std::set<std::pair<std::string, HashRange>>;

struct DiskImage {
  std::map<SegmentNumber, std::string> segments;
  std::uint64_t directory_id = 0;  // Change it for a copy in another directory.
  WalBoundary wal_end;             // The end record.
  StoreContents store;
  DeletedHashSet deleted_hashes;
  DamagedKeys damaged_keys;
  bool has_lost_store = false;
  // With has_table_store: its files, and a batch that they may have although store does not.
  SimulatedFiles table_files;
  std::shared_ptr<const StoreBatch> interrupted_batch;
  bool has_table_files = false;  // Otherwise the table store starts with a copy of store.
};

struct BlockWrite {
  WalPosition position;
  std::string blocks;
};
struct SegmentCreation {
  SegmentNumber segment = 0;
  std::uint32_t byte_count = 0;
};
struct SegmentRename {
  SegmentNumber old_number = 0;
  SegmentNumber new_number = 0;
};
struct SegmentRemoval {
  SegmentNumber segment = 0;
};
struct EndRecordWrite {
  WalBoundary end;
};
using DiskChange =
    std::variant<BlockWrite, SegmentCreation, SegmentRename, SegmentRemoval, EndRecordWrite>;

struct SimulatedMarker : WalMarker {
  std::map<std::pair<std::uint64_t, std::uint64_t>, WalPosition>
      directory_ends;  // By directory id and log id.
  Instant write_time;
};

class SimulatedTables;

struct SimulatedMachine {
  explicit SimulatedMachine(SimulatedStorageOptions machine_options)
      : options(std::move(machine_options)), random(options.seed) {}

  std::uint64_t draw_below(std::uint64_t limit) { return random() % limit; }
  // Runs completion after a random latency, unless the process has stopped by then.
  void schedule_completion(DiskOperation operation, std::function<void()> completion);
  // The same, but fails the process instead if writes are failing.
  void schedule_write_completion(DiskOperation operation, std::function<void()> completion);
  // Runs completion once waited_time has reached the extra latency of operation.
  void await_extra_latency(DiskOperation operation, Duration waited_time,
                           std::function<void()> completion);
  // Cancels every scheduled completion.
  void stop_process() { *std::exchange(is_running, std::make_shared<bool>(true)) = false; }

  void apply_change(const DiskChange& change);

  SimulatedStorageOptions options;
  std::mt19937_64 random;
  DiskImage durable;
  std::optional<SimulatedMarker> marker;
  WalPosition last_write_end;
  std::map<DiskOperation, Duration> extra_latencies;
  bool are_writes_failing = false;
  bool has_failed = false;
  std::uint64_t compaction_percent = 100;
  std::uint64_t wal_read_fault_percent = 0;
  std::uint64_t wal_read_bytes = 0;
  std::uint64_t created_segment_count = 0;
  std::shared_ptr<bool> is_running = std::make_shared<bool>(true);
  // By DiskQueue, the changes of the running job.
  std::map<DiskQueue, std::vector<DiskChange>> job_changes;
  // Changes of crashed processes that a read sees and a power loss may undo.
  std::vector<DiskChange> unsynced_changes;
  std::shared_ptr<const StoreBatch> unfinished_batch;
  std::shared_ptr<SimulatedTables> tables;  // Of the running process, with has_table_store.
};

}  // namespace tandemkv
