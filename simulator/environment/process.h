#pragma once

#include <cstdint>
#include <functional>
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
  // Both clocks advance by rate_percent for each 100 units of true time. 0 stops them.
  void set_clock_rate(std::int64_t rate_percent);
  // As a reboot does. The wall clock keeps its value.
  void reset_monotonic_clock();
  // Makes the wall clock jump to the true time plus offset.
  void set_wall_clock_offset(Duration offset);
  [[nodiscard]] bool has_had_clock_fault() const { return has_had_clock_fault_; }
  // The sum of what the monotonic clock has gained and lost.
  [[nodiscard]] Duration get_total_drift() const;

  void start_loop(LoopBody loop_body);
  // Discards every queued and scheduled event. Must not be called from this process's loop.
  void stop_loop();
  [[nodiscard]] bool is_running() const { return loop_body_ != nullptr; }
  // Events accumulate while the process is paused.
  void set_paused(bool is_paused);
  [[nodiscard]] bool is_paused() const { return is_paused_; }

  // Runs event in the next iteration of the loop.
  void post_event(Action event);
  // Posts event after delay, unless the loop has been stopped by then.
  void schedule_event(Duration delay, Action event);

 private:
  void request_iteration(Instant true_time);
  void run_iteration();

  Scheduler& scheduler_;
  std::string name_;
  LoopBody loop_body_;
  std::uint64_t stop_count_ = 0;
  bool is_paused_ = false;
  std::vector<Action> events_;
  std::vector<Action> running_events_;
  Instant next_iteration_time_ = Instant::max();

  // The monotonic clock read clock_origin_ at the true time true_origin_.
  Instant clock_origin_;
  Instant true_origin_;
  std::int64_t rate_percent_ = 100;
  Duration boot_time_;     // The wall time at which the monotonic clock read 0.
  Duration past_drift_{};  // Before true_origin_.
  bool has_had_clock_fault_ = false;
};

}  // namespace tandemkv::simulator
