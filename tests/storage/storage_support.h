#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <functional>
#include <map>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "simulator/storage/simulated_storage.h"
#include "wal/wal.h"
#include "wire/frame.h"

namespace tandemkv {

// Runs the scheduled functions of simulated storage in virtual time.
class TaskQueue {
 public:
  ScheduleFunction get_schedule_function() {
    return [this](Duration delay, std::function<void()> task) {
      tasks_.emplace(time_ + delay, std::move(task));
    };
  }

  // Returns false if there is no task.
  bool run_next_task() {
    if (tasks_.empty()) {
      return false;
    }
    const auto task = tasks_.extract(tasks_.begin());
    time_ = task.key();
    task.mapped()();
    return true;
  }

  void run_all_tasks() {
    while (run_next_task()) {
    }
  }

 private:
  Duration time_{};
  std::multimap<Duration, std::function<void()>> tasks_;
};

inline std::string make_random_bytes(std::mt19937_64& random, std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  for (std::size_t offset = 0; offset < byte_count; offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = random();
    std::memcpy(&bytes[offset], &word, std::min(sizeof word, byte_count - offset));
  }
  return bytes;
}

inline void append_payload(Wal& wal, std::string_view payload) {
  const auto size = static_cast<std::uint32_t>(payload.size());
  wal.get_open_buffer().append_bytes({reinterpret_cast<const char*>(&size), frame_header_bytes});
  wal.get_open_buffer().append_bytes(payload);
}

struct RecoveredWal : WalRecovery {
  std::vector<std::string> payloads;
  Status status;
};

inline RecoveredWal recover_payloads(Wal& wal, std::string_view cursor, BootId fresh_boot_id,
                                     WalPosition min_end = {}) {
  std::vector<std::string> payloads;
  const Result<WalRecovery> recovery =
      wal.recover_frames(cursor, min_end, fresh_boot_id,
                         [&](std::string_view payload) { payloads.emplace_back(payload); });
  if (recovery.is_ok()) {
    wal.start_writing();
  }
  return {recovery.is_ok() ? *recovery : WalRecovery(), std::move(payloads), recovery.get_status()};
}

}  // namespace tandemkv
