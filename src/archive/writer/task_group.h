#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <stop_token>
#include <string_view>
#include <thread>
#include <vector>

#include "common/types.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Threads that repeat their steps after any error that needs no operator.
class TaskGroup {
 public:
  TaskGroup() = default;
  TaskGroup(const TaskGroup&) = delete;
  ~TaskGroup() { stop_source_.request_stop(); }

  void start_thread(auto function) { threads_.emplace_back(std::move(function)); }

  // The remaining functions are thread-safe.
  // Calls run_step until the group ends. It returns true if the next call should not wait for
  // idle_interval.
  void repeat_step(std::string_view name, Duration idle_interval,
                   const std::function<Result<bool>()>& run_step);
  [[nodiscard]] std::stop_token get_stop_token() const { return stop_source_.get_token(); }
  // Returns the error that has ended the group.
  Status get_status() const;
  [[nodiscard]] std::uint64_t get_error_count() const { return error_count_; }

 private:
  std::stop_source stop_source_;
  mutable std::mutex mutex_;
  Status status_;
  std::atomic<std::uint64_t> error_count_ = 0;
  std::vector<std::jthread> threads_;  // They must end first.
};

}  // namespace tandemkv
