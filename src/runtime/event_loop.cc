#include "runtime/event_loop.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include "common/check.h"
#include "common/prefetch.h"
#include "runtime/file_operations.h"

namespace tandemkv {
namespace {

constexpr Duration max_sleep = std::chrono::hours(1);
// Keeps timers and output on schedule when input arrives faster than it is handled.
constexpr Duration max_dispatch_duration = std::chrono::milliseconds(10);

timespec to_timespec(Duration duration) {
  return {duration.count() / 1000000, duration.count() % 1000000 * 1000};
}

}  // namespace

EventLoop::EventLoop(Duration poll_duration)
    : polling_policy_(poll_duration),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)) {
  // Edge-triggered, so their counters never have to be read. Their subscriptions have no handler.
  for (const int descriptor : {wake_event_.get_number(), timer_.get_number()}) {
    epoll_event event{EPOLLIN | EPOLLET, {.u64 = static_cast<std::uint32_t>(descriptor)}};
    if (!epoll_.is_open() || descriptor < 0 ||
        ::epoll_ctl(epoll_.get_number(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot create an event loop");
    }
  }
  subscriptions_.resize(std::max(wake_event_.get_number(), timer_.get_number()) + 1);
  update_time();
}

// A step back, as libfaketime or a faulty clock source makes, would otherwise stop every timer.
Instant EventLoop::read_monotonic_time() const {
  const Instant reading = std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
  clock_correction_ += std::max(std::exchange(last_clock_reading_, reading) - reading, Duration(0));
  return reading + clock_correction_;
}

// A stall between the two readings would look like a jump of the wall clock, so a change of their
// difference counts only when the next readings repeat it.
void EventLoop::update_time() const {
  constexpr Duration max_offset_change = std::chrono::microseconds(500);
  constexpr int max_attempt_count = 4;
  for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
    const Duration previous_offset = wall_time_ - time_.time_since_epoch();
    time_ = read_monotonic_time();
    wall_time_ =
        std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
    if (abs(wall_time_ - time_.time_since_epoch() - previous_offset) <= max_offset_change) {
      return;
    }
  }
}

void EventLoop::add_work_hook(std::function<Instant()> hook) {
  work_hooks_.push_back(std::move(hook));
  hook_deadline_ = Instant();
}

void EventLoop::run_iteration(Duration timeout) {
  time_ = read_monotonic_time();
  Instant deadline = std::min(hook_deadline_, time_ + std::min(timeout, max_sleep));
  for (const IoHook* hook : io_hooks_) {
    deadline = std::min(deadline, hook->get_deadline());
  }
  const bool has_old_events = !unhandled_events_.empty();
  if (!has_old_events) {
    unhandled_events_ = std::span(events_).first(wait_for_events(deadline));
  }
  const std::size_t event_count = unhandled_events_.size();
  const bool is_notified = state_.exchange(State::Awake) == State::Notified;
  const Instant wait_start = time_;
  update_time();
  iteration_start_ = time_;
  idle_time_ += std::clamp(deadline, wait_start, time_) - wait_start;
  // Work that is already due says nothing about how soon input arrives.
  if (deadline > wait_start || event_count > 0) {
    polling_policy_.record_wait(time_ - wait_start, event_count);
  }

  halt_after_storage_error();
  dispatch_events();
  is_backlogged_ = has_old_events || event_count == events_.size() || !unhandled_events_.empty();
  if (is_notified) {
    run_tasks();
  }
  // Handlers may add hooks, which invalidates iterators.
  for (std::size_t index = 0; index < io_hooks_.size(); ++index) {
    io_hooks_[index]->run_deferred_work();
  }
  hook_deadline_ = Instant::max();
  for (const auto& hook : work_hooks_) {
    hook_deadline_ = std::min(hook_deadline_, hook());
  }
  halt_after_storage_error();
  for (IoHook* hook : io_hooks_) {
    hook->flush_output();
  }
  gate_.grant_due_slice();
}

void EventLoop::run_until_stopped() {
  do {
    run_iteration();
  } while (!is_stop_requested_.load());
  is_stop_requested_ = false;
}

void EventLoop::request_stop() {
  is_stop_requested_ = true;
  wake_up();
}

void EventLoop::post_task(std::function<void()> task) {
  {
    const std::lock_guard lock(task_mutex_);
    posted_tasks_.push_back(std::move(task));
  }
  wake_up();
}

void EventLoop::wake_up() {
  if (state_.exchange(State::Notified) == State::Sleeping) {
    ::eventfd_write(wake_event_.get_number(), 1);
  }
}

bool EventLoop::watch_descriptor(int descriptor, std::uint32_t events, DescriptorHandler& handler) {
  if (static_cast<std::size_t>(descriptor) >= subscriptions_.size()) {
    subscriptions_.resize(descriptor + 1);
  }
  Subscription& subscription = subscriptions_[descriptor];
  epoll_event event{events, {.u64 = std::uint64_t{subscription.generation} << 32 | descriptor}};
  const int operation = subscription.handler != nullptr ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
  if (::epoll_ctl(epoll_.get_number(), operation, descriptor, &event) != 0) {
    return false;
  }
  subscription.handler = &handler;
  return true;
}

void EventLoop::unwatch_descriptor(int descriptor) {
  if (::epoll_ctl(epoll_.get_number(), EPOLL_CTL_DEL, descriptor, nullptr) == 0) {
    subscriptions_[descriptor] = {nullptr, subscriptions_[descriptor].generation + 1};
  }
}

void EventLoop::add_io_hook(IoHook& hook) { io_hooks_.push_back(&hook); }

void EventLoop::remove_io_hook(IoHook& hook) { std::erase(io_hooks_, &hook); }

int EventLoop::wait_for_events(Instant deadline) {
  Instant now = time_;
  if (defers_wake_ups_ && defers_wake_ups_()) {
    return collect_events(std::max(deadline, now) - now);
  }
  const Instant poll_deadline = std::min(deadline, now + polling_policy_.choose_poll_duration(now));
  while (now < poll_deadline && !gate_.has_parked_threads()) {
    const int event_count = collect_events(Duration::zero());
    if (event_count > 0 || state_.load() == State::Notified) {
      return event_count;
    }
    now = read_monotonic_time();
  }
  State expected = State::Awake;
  const bool may_sleep =
      now < deadline && state_.compare_exchange_strong(expected, State::Sleeping);
  return may_sleep ? sleep_until(deadline, now) : collect_events(Duration::zero());
}

// A timeout of epoll programs the hardware timer at the start and at the end of a sleep, which is
// slow in a virtual machine. So a deadline that outlasts one sleep gets timer_, which stays set
// (journal/network/small-nodes.md).
int EventLoop::sleep_until(Instant deadline, Instant now) {
  if (std::exchange(sleep_deadline_, deadline) == deadline && timer_deadline_ != deadline) {
    const itimerspec setting{.it_value = to_timespec(deadline - now)};
    ::timerfd_settime(timer_.get_number(), 0, &setting, nullptr);
    timer_deadline_ = deadline;
  }
  gate_.begin_wait(deadline - now);
  const int event_count =
      collect_events(timer_deadline_ == deadline ? std::nullopt : std::optional(deadline - now));
  gate_.end_wait();
  return event_count;
}

int EventLoop::collect_events(std::optional<Duration> timeout) {
  const timespec limit = to_timespec(timeout.value_or(Duration::zero()));
  const int event_count =
      ::epoll_pwait2(epoll_.get_number(), events_.data(), static_cast<int>(events_.size()),
                     timeout ? &limit : nullptr, nullptr);
  CHECK_INVARIANT(event_count >= 0 || errno == EINTR,
                  "epoll_pwait2, which needs Linux 5.11, failed with errno={}", errno);
  const auto events = std::span(events_).first(std::max(event_count, 0));
  const auto new_end =
      std::remove_if(events.begin(), events.end(), [this](const epoll_event& event) {
        return static_cast<int>(event.data.u64) == timer_.get_number();
      });
  if (new_end != events.end()) {
    timer_deadline_ = Instant();  // The clock of this process may not have reached it yet.
  }
  return static_cast<int>(new_end - events.begin());
}

EventLoop::DescriptorHandler* EventLoop::find_handler(const epoll_event& event) const {
  const Subscription& subscription = subscriptions_[static_cast<int>(event.data.u64)];
  return subscription.generation == event.data.u64 >> 32 ? subscription.handler : nullptr;
}

// With thousands of connections, the state of each is outside the CPU cache. This overlaps the
// misses of all events (journal/network/request-path.md).
void EventLoop::prefetch_events() {
  for (const epoll_event& event : unhandled_events_) {
    prefetch_line(&subscriptions_[static_cast<int>(event.data.u64)]);
  }
  for (int depth = 0; depth <= DescriptorHandler::max_prefetch_depth; ++depth) {
    for (const epoll_event& event : unhandled_events_) {
      if (DescriptorHandler* const handler = find_handler(event)) {
        handler->prefetch_descriptor(static_cast<int>(event.data.u64), depth);
      }
    }
  }
}

void EventLoop::dispatch_events() {
  prefetch_events();
  const Instant deadline = time_ + max_dispatch_duration;
  while (!unhandled_events_.empty()) {
    const epoll_event event = unhandled_events_.front();
    unhandled_events_ = unhandled_events_.subspan(1);
    if (DescriptorHandler* const handler = find_handler(event)) {
      handler->handle_events(static_cast<int>(event.data.u64), event.events);
    }
    if (!unhandled_events_.empty() && read_monotonic_time() >= deadline) {
      return;
    }
  }
}

void EventLoop::run_tasks() {
  {
    const std::lock_guard lock(task_mutex_);
    running_tasks_.swap(posted_tasks_);
  }
  for (const auto& task : running_tasks_) {
    task();
  }
  running_tasks_.clear();
}

}  // namespace tandemkv
