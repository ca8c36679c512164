#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <vector>

#include "common/types.h"
#include "net/file_descriptor.h"

namespace tandemkv {

// A single-threaded epoll loop. One iteration waits for an event, updates the cached time, and runs
// descriptor handlers, posted tasks, work hooks and flush hooks, in that order.
// Only post_task, wake_up and request_stop are thread-safe.
class EventLoop final : public Clock {
 public:
  // Receives the epoll events of one descriptor. It may be called spuriously.
  class DescriptorHandler {
   public:
    virtual ~DescriptorHandler() = default;
    virtual void handle_events(int descriptor, std::uint32_t events) = 0;
  };
  // Sends the output that an iteration produced.
  class FlushHook {
   public:
    virtual ~FlushHook() = default;
    virtual void flush_output() = 0;
  };

  // The loop polls for at most poll_duration before it sleeps, and only while events are frequent.
  explicit EventLoop(Duration poll_duration = Duration::zero());

  // Both are cached for one iteration.
  [[nodiscard]] Instant get_time() const override { return time_; }
  [[nodiscard]] Duration get_wall_time() const override { return wall_time_; }
  // Refreshes the cached times, for a caller that uses the clock between iterations.
  void update_time();

  // hook runs in every iteration and returns the latest time for the next one, or Instant::max().
  // Not callable from a hook.
  void add_work_hook(std::function<Instant()> hook);

  // Waits at most timeout. The first iteration, and the one after wake_up, do not wait.
  void run_iteration(Duration timeout = Duration::max());
  // Runs iterations until request_stop.
  void run_until_stopped();
  void request_stop();

  // Tasks run in the order of the calls. Neither function makes a system call unless the loop
  // sleeps. Writes before wake_up are visible to the work hooks of the iteration that it causes.
  void post_task(std::function<void()> task);
  void wake_up();

  // Starts or changes the level-triggered subscription of descriptor. Returns false, with errno
  // set, if the kernel refuses it.
  [[nodiscard]] bool watch_descriptor(int descriptor, std::uint32_t events,
                                      DescriptorHandler& handler);
  // Call before closing a watched descriptor.
  void unwatch_descriptor(int descriptor);
  void add_flush_hook(FlushHook& hook);
  void remove_flush_hook(FlushHook& hook);

 private:
  enum class State : std::uint8_t { Awake, Notified, Sleeping };

  void dispatch_events(Instant deadline);
  int poll_descriptors(Duration timeout);
  void run_tasks();

  const Duration poll_duration_;
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  Instant time_;
  Duration wall_time_{};
  Instant hook_deadline_;
  Duration average_wait_{};  // Moving average of the time from the start of a wait to an event.
  std::vector<DescriptorHandler*> handlers_;  // Indexed by descriptor.
  std::vector<std::function<Instant()>> work_hooks_;
  std::vector<FlushHook*> flush_hooks_;
  std::vector<std::function<void()>> running_tasks_;

  std::atomic<State> state_ = State::Notified;
  std::atomic<bool> is_stop_requested_ = false;
  std::mutex task_mutex_;
  std::vector<std::function<void()>> posted_tasks_;  // Guarded by task_mutex_.
};

}  // namespace tandemkv
