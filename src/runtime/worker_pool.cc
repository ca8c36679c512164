#include "runtime/worker_pool.h"

#include <pthread.h>

#include <utility>

#include "runtime/core_affinity.h"
#include "runtime/event_loop.h"

namespace tandemkv {

WorkerPool::WorkerPool(EventLoop& loop, const char* thread_name, std::size_t max_thread_count,
                       ThreadPriority priority, std::size_t max_result_bytes)
    : loop_(loop),
      thread_name_(thread_name),
      max_thread_count_(max_thread_count),
      priority_(priority),
      max_result_bytes_(max_result_bytes) {}

WorkerPool::~WorkerPool() {
  *is_alive_ = false;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

void WorkerPool::submit_job(std::function<void()> job, std::function<void()> completion) {
  submit_sized_job(
      [job = std::move(job)] {
        job();
        return std::size_t{0};
      },
      std::move(completion));
}

void WorkerPool::submit_sized_job(std::function<std::size_t()> job,
                                  std::function<void()> completion) {
  std::unique_lock lock(mutex_);
  tasks_.push_back({std::move(job), std::move(completion)});
  wake_thread(lock);
}

void WorkerPool::release_result(std::size_t byte_count) {
  if (byte_count > 0) {
    std::unique_lock lock(mutex_);
    result_bytes_ -= byte_count;
    wake_thread(lock);
  }
}

void WorkerPool::wake_thread(std::unique_lock<std::mutex>& lock) {
  const bool is_needed = can_start_task() && !is_wake_up_pending_;
  const bool should_notify = is_needed && idle_thread_count_ > 0;
  if (should_notify) {
    is_wake_up_pending_ = true;
  } else if (is_needed && threads_.size() < max_thread_count_) {
    is_wake_up_pending_ = true;
    move_to_background_cores(threads_.emplace_back([this] { run_tasks(); }));
  }
  lock.unlock();
  if (should_notify) {
    condition_.notify_one();
  }
}

void WorkerPool::run_tasks() {
  pthread_setname_np(pthread_self(), thread_name_);
  if (priority_ == ThreadPriority::Background) {
    loop_.get_background_gate().attach_thread();
  } else {
    set_thread_priority(priority_);
  }
  std::unique_lock lock(mutex_);
  is_wake_up_pending_ = false;
  while (!is_stopping_) {
    if (!can_start_task()) {
      ++idle_thread_count_;
      condition_.wait(lock);
      --idle_thread_count_;
      is_wake_up_pending_ = false;
      continue;
    }
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    wake_thread(lock);
    const std::size_t byte_count = std::exchange(task.job, nullptr)();
    lock.lock();
    result_bytes_ += byte_count;
    lock.unlock();
    loop_.post_task(
        [this, byte_count, is_alive = is_alive_, completion = std::move(task.completion)] {
          if (*is_alive) {
            release_result(byte_count);  // First, since completion may destroy the pool.
            completion();
          }
        });
    lock.lock();
  }
}

}  // namespace tandemkv
