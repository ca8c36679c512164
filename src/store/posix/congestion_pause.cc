#include "store/posix/congestion_pause.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>

#include "runtime/background_gate.h"
#include "runtime/core_affinity.h"

namespace tandemkv {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds max_uncongested_time = std::chrono::milliseconds(2);
constexpr nanoseconds max_pause = std::chrono::milliseconds(200);

nanoseconds get_blocked_time(const ThreadClocks& clocks) {
  return clocks.elapsed_time - clocks.run_time - clocks.core_wait_time;
}

}  // namespace

// ThreadTimes::run_time of a running thread is up to a scheduler tick old.
ThreadClocks ThreadClocks::read_clocks() {
  const nanoseconds core_wait_time =
      read_thread_times(::gettid()).wait_time + BackgroundGate::get_parked_time();
  timespec run_time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &run_time);
  return {std::chrono::steady_clock::now().time_since_epoch(),
          std::chrono::seconds(run_time.tv_sec) + nanoseconds(run_time.tv_nsec), core_wait_time};
}

nanoseconds compute_congestion_pause(const ThreadClocks& start, const ThreadClocks& end) {
  return std::clamp(3 * (get_blocked_time(end) - get_blocked_time(start) - max_uncongested_time),
                    nanoseconds(0), max_pause);
}

}  // namespace tandemkv
