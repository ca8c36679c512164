#pragma once

#include <atomic>
#include <filesystem>
#include <fstream>
#include <memory>
#include <mutex>

#include "bench/backend.h"
#include "checker/history.h"

namespace tandemkv::bench {

// Records what the sessions of several threads send and receive, for tandemkv-check.
class HistoryFile {
 public:
  // Timestamps come from the wall clock if header.max_clock_error is set, and otherwise from the
  // monotonic clock. Throws std::runtime_error.
  HistoryFile(const std::filesystem::path& path, checker::HistoryHeader header);

  // Thread-safe. The backend must not outlive this object.
  std::unique_ptr<Backend> open_recorded_backend(Target& target, BackendOptions options);
  // Throws std::runtime_error if any write failed.
  void close_file();

 private:
  class RecordedBackend;

  std::filesystem::path path_;
  checker::HistoryHeader header_;
  std::atomic<std::uint64_t> next_client_number_ = 0;
  std::mutex stream_mutex_;
  std::ofstream stream_;
};

}  // namespace tandemkv::bench
