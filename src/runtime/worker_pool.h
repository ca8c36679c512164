#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/thread_scheduling.h"

namespace tandemkv {

class EventLoop;

// Runs blocking jobs beside an event loop. Threads start on demand. With one thread, jobs and
// their completions run in the order of submission. Background threads are attached to the loop's
// BackgroundGate.
class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, const char* thread_name, std::size_t max_thread_count,
             ThreadPriority priority = ThreadPriority::Foreground,
             std::size_t max_result_bytes = SIZE_MAX);
  // Waits for running jobs and drops the others. No completion runs afterwards.
  ~WorkerPool();

  // Call on the loop's thread. completion runs there after job.
  void submit_job(std::function<void()> job, std::function<void()> completion);
  // As submit_job, for a job that returns the size of its result. No job starts while the results
  // that await their completions total max_result_bytes or more, so the pool holds at most that
  // plus one result per thread.
  void submit_sized_job(std::function<std::size_t()> job, std::function<void()> completion);

 private:
  struct Task {
    std::function<std::size_t()> job;
    std::function<void()> completion;
  };

  void run_tasks();
  void release_result(std::size_t byte_count);
  // Precondition: mutex_ is locked.
  [[nodiscard]] bool can_start_task() const {
    return !tasks_.empty() && result_bytes_ < max_result_bytes_;
  }
  // Unlocks lock, and wakes or starts a thread if a task waits and none is waking up already. That
  // thread wakes the next, so a burst of jobs costs the event loop one system call.
  void wake_thread(std::unique_lock<std::mutex>& lock);

  EventLoop& loop_;
  const char* const thread_name_;
  const std::size_t max_thread_count_;
  const ThreadPriority priority_;
  const std::size_t max_result_bytes_;
  // Read and written on the loop's thread, by completions that may outlive the pool.
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable condition_;
  std::deque<Task> tasks_;
  std::vector<std::thread> threads_;
  std::size_t idle_thread_count_ = 0;
  std::size_t result_bytes_ = 0;  // Of finished jobs whose completions have not started.
  bool is_wake_up_pending_ = false;
  bool is_stopping_ = false;
};

}  // namespace tandemkv
