#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "common/types.h"
#include "runtime/background_gate.h"
#include "runtime/file_descriptor.h"
#include "runtime/machine_id.h"
#include "runtime/polling_policy.h"

namespace tandemkv {

// A single-threaded epoll loop. One iteration waits for an event, updates the cached time, and runs
// descriptor handlers, posted tasks and work hooks, in that order, and then sends output.
// Descriptor handlers get a bounded time; the events that remain are those of the next iteration.
// Only post_task, wake_up and request_stop are thread-safe.
class EventLoop final : public Clock {
 public:
  // Receives the epoll events of one descriptor.
  class DescriptorHandler {
   public:
    virtual ~DescriptorHandler() = default;
    virtual void handle_events(int descriptor, std::uint32_t events) = 0;
    // Prefetches the state of descriptor that is depth pointers away, after that of lower depths.
    static constexpr int max_prefetch_depth = 1;
    virtual void prefetch_descriptor(int /*descriptor*/, int /*depth*/) {}
  };
  // The per-iteration steps of an I/O layer.
  class IoHook {
   public:
    virtual ~IoHook() = default;
    // Before the wait: returns the latest time for its end.
    [[nodiscard]] virtual Instant get_deadline() const = 0;
    // Before the work hooks.
    virtual void run_deferred_work() = 0;
    // After the work hooks.
    virtual void flush_output() = 0;
  };

  // The loop polls for at most poll_duration before it sleeps; see PollingPolicy.
  explicit EventLoop(Duration poll_duration = Duration::zero());

  // Both are cached for one iteration.
  [[nodiscard]] Instant get_time() const override { return time_; }
  [[nodiscard]] Duration get_wall_time() const override { return wall_time_; }
  void refresh_time() const override { update_time(); }
  [[nodiscard]] MachineId get_machine_id() const override { return machine_id_; }
  // Refreshes the cached times, for a caller that uses the clock between iterations.
  void update_time() const;

  // The time since the end of this iteration's wait.
  [[nodiscard]] Duration measure_iteration() { return read_monotonic_time() - iteration_start_; }
  // True if this iteration has not handled every descriptor that was ready when it began.
  [[nodiscard]] bool is_backlogged() const { return is_backlogged_; }

  // The total time for which the loop has had nothing to do, whether it polled or slept.
  [[nodiscard]] Duration get_idle_time() const { return idle_time_; }

  // Thread-safe.
  [[nodiscard]] BackgroundGate& get_background_gate() { return gate_; }

  // hook runs in every iteration and returns the latest time for the next one, or Instant::max().
  // Not callable from a hook.
  void add_work_hook(std::function<Instant()> hook);

  // An iteration that starts while predicate holds is not ended early by wake_up or post_task. A
  // hook's deadline must then be near.
  void defer_wake_ups_while(std::function<bool()> predicate) {
    defers_wake_ups_ = std::move(predicate);
  }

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
  void add_io_hook(IoHook& hook);
  void remove_io_hook(IoHook& hook);

 private:
  enum class State : std::uint8_t { Awake, Notified, Sleeping };

  struct Subscription {
    DescriptorHandler* handler = nullptr;
    // Distinguishes the events of a closed descriptor from those of its number's next use.
    std::uint32_t generation = 0;
  };

  int wait_for_events(Instant deadline);
  int sleep_until(Instant deadline, Instant now);
  // Without timeout, it waits for an event.
  int collect_events(std::optional<Duration> timeout);
  // Returns null if the descriptor of event has no handler, or has been closed since.
  [[nodiscard]] DescriptorHandler* find_handler(const epoll_event& event) const;
  void prefetch_events();
  void dispatch_events();
  Instant read_monotonic_time() const;
  void run_tasks();

  PollingPolicy polling_policy_;
  FileDescriptor epoll_;
  BackgroundGate gate_{epoll_.get_number()};
  FileDescriptor wake_event_;
  FileDescriptor timer_;
  Instant timer_deadline_;  // For which timer_ is set, if it is.
  Instant sleep_deadline_;  // Of the last sleep.
  mutable Instant time_;
  mutable Duration wall_time_{};
  mutable Instant last_clock_reading_;
  mutable Duration clock_correction_{};  // The sum of the backward steps of the monotonic clock.
  Duration idle_time_{};
  Instant hook_deadline_;
  Instant iteration_start_;
  std::function<bool()> defers_wake_ups_;
  std::array<epoll_event, 256> events_;
  std::span<const epoll_event> unhandled_events_;  // A part of events_.
  bool is_backlogged_ = false;
  std::vector<Subscription> subscriptions_;  // Indexed by descriptor.
  std::vector<std::function<Instant()>> work_hooks_;
  std::vector<IoHook*> io_hooks_;
  std::vector<std::function<void()>> running_tasks_;

  std::atomic<State> state_ = State::Notified;
  std::atomic<bool> is_stop_requested_ = false;
  std::mutex task_mutex_;
  std::vector<std::function<void()>> posted_tasks_;  // Guarded by task_mutex_.
  const MachineId machine_id_ = read_machine_id();
};

}  // namespace tandemkv
