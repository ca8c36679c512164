#pragma once

#include <boost/intrusive/list.hpp>
#include <chrono>
#include <functional>
#include <map>
#include <utility>

#include "common/types.h"

namespace tandemkv {

// A member of at most one IntrusiveList, which it leaves on unlink() or destruction.
using ListHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename Item>
using IntrusiveList = boost::intrusive::list<Item, boost::intrusive::constant_time_size<false>>;

// Precondition: list is not empty.
template <typename Item>
Item& take_front(IntrusiveList<Item>& list) {
  Item& item = list.front();
  list.pop_front();
  return item;
}

// Scheduled while is_linked(); unlink() cancels it.
struct QueuedTimer : ListHook {
  std::function<void()> callback;
};

// Timers in buckets of one millisecond. Scheduling allocates only for a new bucket.
class TimerQueue {
 public:
  using Resolution = std::chrono::milliseconds;

  // handler learns of each timer before the time that it or run_due_timers last reported.
  void set_wake_handler(std::function<void(Instant)> handler) {
    wake_handler_ = std::move(handler);
  }

  // Replaces an earlier schedule. The timer runs at time, rounded up to the resolution.
  void schedule_at(QueuedTimer& timer, Instant time) {
    schedule_exactly(timer, std::chrono::ceil<Resolution>(time));
  }

  // Like schedule_at, but without rounding. Each distinct time needs a bucket.
  void schedule_exactly(QueuedTimer& timer, Instant time) {
    timer.unlink();
    buckets_[time].push_back(timer);
    advance_next_time(time);
  }

  // Replaces an earlier schedule. The timer runs in the next call of run_due_timers.
  void schedule_now(QueuedTimer& timer) {
    timer.unlink();
    immediate_timers_.push_back(timer);
    advance_next_time(Instant::min());
  }

  // Returns the time of the next timer, or Instant::max(). A timer that a callback schedules waits
  // for the next call, so that callbacks cannot starve the event loop.
  Instant run_due_timers(Instant now) {
    next_time_ = Instant::min();
    IntrusiveList<QueuedTimer> due_timers;
    due_timers.swap(immediate_timers_);
    for (; !buckets_.empty() && buckets_.begin()->first <= now; buckets_.erase(buckets_.begin())) {
      due_timers.splice(due_timers.end(), buckets_.begin()->second);
    }
    while (!due_timers.empty()) {
      take_front(due_timers).callback();
    }
    while (!buckets_.empty() && buckets_.begin()->second.empty()) {
      buckets_.erase(buckets_.begin());
    }
    if (!immediate_timers_.empty()) {
      return now;
    }
    next_time_ = buckets_.empty() ? Instant::max() : buckets_.begin()->first;
    return next_time_;
  }

 private:
  void advance_next_time(Instant time) {
    if (time < next_time_ && wake_handler_) {
      next_time_ = time;
      wake_handler_(time);
    }
  }

  std::function<void(Instant)> wake_handler_;
  Instant next_time_ = Instant::max();
  IntrusiveList<QueuedTimer> immediate_timers_;
  std::map<Instant, IntrusiveList<QueuedTimer>> buckets_;
};

}  // namespace tandemkv
