#include "simulator/environment/process.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "common/keys.h"

namespace tandemkv::simulator {
namespace {

using namespace std::chrono_literals;

constexpr Duration initial_wall_time = 1'800'000'000s;
constexpr Duration min_iteration_time = 5us;
constexpr Duration max_wakeup_latency = 60us;
constexpr Duration max_sleep_time = 1h;

}  // namespace

Process::Process(Scheduler& scheduler, std::string name)
    : scheduler_(scheduler),
      name_(std::move(name)),
      machine_id_(static_cast<MachineId>(hash_bytes(name_) % max_machine_id + 1)),
      clock_origin_(scheduler.get_random().draw_duration(1s, 1000h)),
      true_origin_(scheduler.get_time()),
      boot_time_(initial_wall_time + (true_origin_ - clock_origin_)) {}

Instant Process::get_time() const {
  if (suspension_time_ || cached_time_) {
    return suspension_time_ ? *suspension_time_ : *cached_time_;
  }
  return clock_origin_ + (scheduler_.get_time() - true_origin_) * rate_percent_ / 100;
}

Duration Process::get_wall_time() const { return boot_time_ + get_time().time_since_epoch(); }

void Process::set_wall_clock_offset(Duration offset) {
  scheduler_.write_trace("fault: {} wall_clock_offset_us={}", name_, offset.count());
  boot_time_ = initial_wall_time + (scheduler_.get_time() - get_time()) + offset;
  has_had_clock_fault_ |= offset != Duration::zero();
  may_have_been_ahead_ |= offset > Duration::zero();
}

Duration Process::get_total_drift() const {
  if (suspension_time_) {
    return past_drift_;
  }
  return past_drift_ + abs((get_time() - clock_origin_) - (scheduler_.get_time() - true_origin_));
}

void Process::suspend_machine() {
  if (is_running() && !is_paused_) {
    set_clock_rate(rate_percent_);  // Moves both origins to the present.
    scheduler_.write_trace("fault: {} is suspended", name_);
    has_had_clock_fault_ = true;
    suspension_time_ = get_time();
    set_paused(true);
  }
}

void Process::end_suspension() {
  if (std::exchange(suspension_time_, std::nullopt)) {
    true_origin_ = scheduler_.get_time();
  }
}

void Process::stall_loop() {
  if (is_running() && !is_paused_) {
    scheduler_.write_trace("fault: the loop of {} stalls", name_);
    stall_time_ = get_time();
    set_paused(true);
  }
}

void Process::reset_monotonic_clock() {
  const Duration uptime = get_time().time_since_epoch() - 1s;
  clock_origin_ -= uptime;
  boot_time_ += uptime;
}

void Process::set_clock_rate(std::int64_t rate_percent) {
  scheduler_.write_trace("fault: {} rate_percent={}", name_, rate_percent);
  has_had_clock_fault_ |= rate_percent != 100;
  may_have_been_ahead_ |= rate_percent > 100;
  end_suspension();
  past_drift_ = get_total_drift();
  clock_origin_ = get_time();
  true_origin_ = scheduler_.get_time();
  rate_percent_ = rate_percent;
  request_iteration(scheduler_.get_time());
}

void Process::start_loop(LoopBody loop_body) {
  loop_body_ = std::move(loop_body);
  request_iteration(scheduler_.get_time());
}

void Process::stop_loop() {
  loop_body_ = nullptr;
  ++stop_count_;
  is_paused_ = false;
  end_suspension();
  stall_time_.reset();
  events_.clear();
}

void Process::set_paused(bool is_paused) {
  scheduler_.write_trace("fault: {} is_paused={}", name_, is_paused);
  is_paused_ = is_paused && is_running();
  if (!is_paused_) {
    end_suspension();
  }
  request_iteration(scheduler_.get_time());
}

void Process::post_event(Action event) {
  if (events_.empty()) {
    request_iteration(scheduler_.get_time() +
                      scheduler_.get_random().draw_duration(1us, max_wakeup_latency));
  }
  events_.push_back(std::move(event));
}

void Process::schedule_event(Duration delay, Action event) {
  scheduler_.schedule_action(delay,
                             [this, stop_count = stop_count_, event = std::move(event)]() mutable {
                               if (stop_count == stop_count_) {
                                 post_event(std::move(event));
                               }
                             });
}

void Process::request_iteration(Instant true_time) {
  if (true_time >= next_iteration_time_) {
    return;
  }
  next_iteration_time_ = true_time;
  scheduler_.schedule_action(true_time - scheduler_.get_time(), [this] {
    if (next_iteration_time_ == scheduler_.get_time()) {
      next_iteration_time_ = Instant::max();
      run_iteration();
    }
  });
}

void Process::run_iteration() {
  if (!is_running() || is_paused_) {
    return;
  }
  cached_time_ = std::exchange(stall_time_, std::nullopt);
  std::swap(events_, running_events_);
  for (const Action& event : running_events_) {
    event();
  }
  running_events_.clear();
  const Instant deadline = loop_body_();
  refresh_time();
  const Instant now = get_time();
  idle_time_ += std::clamp(now - std::exchange(sleep_start_time_, now), Duration(0), sleep_time_);
  cpu_time_ += min_iteration_time;
  sleep_time_ = std::clamp(deadline, now, now + max_sleep_time) - now;
  if (rate_percent_ > 0 || sleep_time_ == Duration::zero()) {
    request_iteration(scheduler_.get_time() + min_iteration_time +
                      sleep_time_ * 100 / std::max<std::int64_t>(rate_percent_, 1));
  }
}

}  // namespace tandemkv::simulator
