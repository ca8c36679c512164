#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/types.h"
#include "simulator/environment/scheduler.h"

namespace tandemkv::simulator {

// The event loop and the clocks of one machine, which runs one node or one client at a time.
class Process final : public Clock {
 public:
  // Runs after each batch of events, and returns the latest time for its next call.
  using LoopBody = std::function<Instant()>;

  Process(Scheduler& scheduler, std::string name);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] Instant get_time() const override;
  [[nodiscard]] Duration get_wall_time() const override;
  void refresh_time() const override { cached_time_.reset(); }
  [[nodiscard]] MachineId get_machine_id() const override { return machine_id_; }
  // Initially, it follows from the name.
  void set_machine_id(MachineId id) { machine_id_ = id; }
  // Both clocks advance by rate_percent for each 100 units of true time. 0 stops them.
  void set_clock_rate(std::int64_t rate_percent);
  // As a reboot does. The wall clock keeps its value.
  void reset_monotonic_clock();
  // Makes the wall clock jump to the true time plus offset.
  void set_wall_clock_offset(Duration offset);
  [[nodiscard]] bool has_had_clock_fault() const { return has_had_clock_fault_; }
  // The sum of what the monotonic clock has gained and lost while the machine was not suspended.
  [[nodiscard]] Duration get_total_drift() const;
  [[nodiscard]] bool may_have_been_ahead() const { return may_have_been_ahead_; }

  // As EventLoop::get_idle_time. Each iteration counts as a fixed CPU time.
  [[nodiscard]] Duration get_idle_time() const { return idle_time_; }
  [[nodiscard]] Duration get_cpu_time() const { return cpu_time_; }

  void start_loop(LoopBody loop_body);
  // Discards every queued and scheduled event. Must not be called from this process's loop.
  void stop_loop();
  [[nodiscard]] bool is_running() const { return loop_body_ != nullptr; }
  // Events accumulate while the process is paused.
  void set_paused(bool is_paused);
  // A pause during which both clocks stand still, as in a suspended virtual machine.
  void suspend_machine();
  // A pause that begins just after the loop has cached its time, and before it receives input.
  void stall_loop();
  [[nodiscard]] bool is_paused() const { return is_paused_; }

  // Runs event in the next iteration of the loop.
  void post_event(Action event);
  // Posts event after delay, unless the loop has been stopped by then.
  void schedule_event(Duration delay, Action event);

 private:
  void request_iteration(Instant true_time);
  void run_iteration();
  void end_suspension();

  Scheduler& scheduler_;
  std::string name_;
  MachineId machine_id_;
  LoopBody loop_body_;
  std::uint64_t stop_count_ = 0;
  bool is_paused_ = false;
  std::vector<Action> events_;
  std::vector<Action> running_events_;
  Instant next_iteration_time_ = Instant::max();
  Instant sleep_start_time_;
  Duration sleep_time_{};  // That the last iteration asked for.
  Duration idle_time_{};
  Duration cpu_time_{};

  // The monotonic clock read clock_origin_ at the true time true_origin_.
  Instant clock_origin_;
  Instant true_origin_;
  std::int64_t rate_percent_ = 100;
  Duration boot_time_;     // The wall time at which the monotonic clock read 0.
  Duration past_drift_{};  // Before true_origin_.
  bool has_had_clock_fault_ = false;
  bool may_have_been_ahead_ = false;
  std::optional<Instant> suspension_time_;  // These three are of the monotonic clock.
  std::optional<Instant> stall_time_;
  mutable std::optional<Instant> cached_time_;
};

}  // namespace tandemkv::simulator
