#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>

#include "common/config.h"
#include "tandemkv/status.h"
#include "wal/wal.h"

namespace tandemkv {

class DiskSpace;
class EventLoop;

inline constexpr const char* wal_commit_thread_name = "wal-commit";

struct PosixWalOptions {
  std::filesystem::path directory;  // Holds only segments. Created if it is missing.
  // V4. Outside the data directory, on a file system that a reboot clears, and the same at every
  // start of this node. Its directory must exist.
  std::filesystem::path marker_file;
  std::size_t segment_bytes = Settings().wal_segment_bytes;
  DiskSpace* disk_space = nullptr;  // If set, it must outlive the WAL.
  bool accepts_damage = true;       // See SegmentedWal.
  // For the end record, without accepts_damage. Its directory must exist.
  std::filesystem::path end_file;
};

// Locks the directory. A write waits for disk space. Any other failed write is logged and exits the
// process with status 1. Destroy the result on the loop's thread, before the loop.
Result<std::unique_ptr<Wal>> open_posix_wal(const PosixWalOptions& options, EventLoop& loop);

}  // namespace tandemkv
